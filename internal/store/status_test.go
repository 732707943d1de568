package store_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/store"
)

func TestStatusReportsUnreadableNewestRounds(t *testing.T) {
	t.Parallel()
	rounds, genesis := store.OpenWithUnreadableTail(t)
	server, err := api.New(api.Options{Genesis: genesis, Store: rounds, Status: func() api.Status { return api.Status{} }})
	require.NoError(t, err)
	require.HTTPBodyContains(t, server.ServeHTTP, http.MethodGet, "/v1/status", nil, `"has_unreadable_rounds":true`)
}

package restore_test

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/home/restore"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func runOverrideWithStatus(t *testing.T, isWritingCommittee *bool) error {
	network := apitest.NewNetwork(4, 3, time.Now().Add(-time.Minute))
	node := network.StartNode(t, apitest.NodeOptions{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			response := httptest.NewRecorder()
			request.Header.Del("Accept-Encoding")
			next.ServeHTTP(response, request)
			var status client.Status
			assert.NoError(t, json.Unmarshal(response.Body.Bytes(), &status))
			status.IsWritingCommittee = isWritingCommittee
			assert.NoError(t, json.NewEncoder(writer).Encode(status))
		})
	}})
	h := newHome(t, network)
	h.Key = chaintest.NewKey(0)
	return restore.OverrideLostVotes(t.Context(), h, 0, []string{node.URL}, slog.New(slog.DiscardHandler))
}

func TestOverrideIsRefusedWhileAURLIsWritingACommittee(t *testing.T) {
	require.ErrorContains(t, runOverrideWithStatus(t, new(true)), "still writing a committee")
}

func TestOverrideIsRefusedByAURLOfAnEarlierRelease(t *testing.T) {
	require.ErrorContains(t, runOverrideWithStatus(t, nil), "upgrade it first")
	require.NoError(t, runOverrideWithStatus(t, new(false)))
}

package node

import (
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/chaintest"
)

func TestExpiredGenesisNeedsTheOptOut(t *testing.T) {
	f := newMemberFixture(t, chaintest.NewBuilder(4, 3, time.Now().Add(-client.DefaultMaxCheckpointAge-time.Hour).UnixMilli()), 0)
	options := Options{Logger: slog.New(slog.DiscardHandler), Dial: refuseDial}
	require.ErrorIs(t, Run(t.Context(), f.home, options), client.ErrCheckpointExpired)
	options.TrustExpiredCheckpoint = true
	defer f.runInBackground(options)()
	f.waitForResponse(f.home.Config.API.Listen, "/v1/status", http.StatusOK, "syncing")
}

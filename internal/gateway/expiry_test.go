package gateway

import (
	"bytes"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const roundsPerDay = 86_400

// After a suspension or a partition of 30 days, the committee of the stored chain may have retired and lost its keys.
// A halt of that length gives the gateway the same bytes.
func TestRunningGatewayDoesNotExtendAnExpiredChain(t *testing.T) {
	t.Parallel()
	network := newNetwork(3)
	upstream := network.StartNode(t, apitest.NodeOptions{})
	logFile, err := os.Create(filepath.Join(t.TempDir(), "gateway.log"))
	require.NoError(t, err)
	t.Cleanup(func() { logFile.Close() })
	gateway := newGateway(t, network, upstream.URL)
	gateway.options.Logger = slog.New(slog.NewTextHandler(logFile, nil))
	gateway.start().waitForTip()

	network.AddRound(chaintest.Options{Round: 30 * roundsPerDay})
	upstream.Sync(t)
	require.Eventually(t, func() bool {
		logText, err := os.ReadFile(logFile.Name())
		return err == nil && bytes.Contains(logText, []byte("stores no further round"))
	}, testTimeout, pollInterval)
	status, body := gateway.get("/v1/rounds/latest")
	require.Equal(t, http.StatusOK, status)
	require.Contains(t, body, `"round":3,`)
	require.Contains(t, body, `"stale":true`)
	gateway.waitForResponse("/v1/status", http.StatusOK, "root of trust has expired")

	gateway.stop()
	require.ErrorIs(t, Run(t.Context(), gateway.home, gateway.options), trust.ErrCheckpointExpired)
	gateway.options.CheckpointFile = filepath.Join(t.TempDir(), "checkpoint.json")
	reader, err := client.New(client.Options{
		Genesis: network.Genesis, Endpoints: []string{upstream.URL}, Now: network.Now, RequestTimeout: testTimeout,
		CheckpointFile: gateway.options.CheckpointFile, TrustExpiredCheckpoint: true,
	})
	require.NoError(t, err)
	_, err = reader.GetLatestRound(t.Context())
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	gateway.start().requireHistory(1)
}

func TestRunningGatewayResumesAfterHaltsWithinTheAgeLimit(t *testing.T) {
	t.Parallel()
	network := newNetwork(3)
	upstream := network.StartNode(t, apitest.NodeOptions{})
	gateway := newGateway(t, network, upstream.URL).start()
	gateway.waitForTip()

	for range 2 {
		network.AddRound(chaintest.Options{Round: network.Tip.Header.Round + 13*roundsPerDay})
		upstream.Sync(t)
		gateway.waitForTip()
	}
}

func TestTrustOfAnExpiredRootEndsWithTheFirstCurrentRound(t *testing.T) {
	t.Parallel()
	network := newNetwork(0)
	network.AddRound(chaintest.Options{Round: 30 * roundsPerDay})
	upstream := network.StartNode(t, apitest.NodeOptions{})
	gateway := newGateway(t, network, upstream.URL)
	gateway.options.TrustExpiredCheckpoint = true
	gateway.start().requireHistory(1)
	// The gateway has finished the first batch once it serves a second one.
	network.AddRounds(1)
	upstream.Sync(t)
	gateway.waitForTip()

	network.AdvanceClock(30 * 24 * time.Hour)
	gateway.waitForResponse("/v1/status", http.StatusOK, "root of trust has expired")
}

package gateway

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// damageRound flips one bit of the round with the given position among roundCount rounds in the only segment.
func damageRound(t *testing.T, gateway *testGateway, position, roundCount int) {
	paths, err := filepath.Glob(filepath.Join(gateway.home.DataDirectory, "rounds", "*.rounds"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[len(content)/roundCount*position+100] ^= 1
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))
}

func waitForSuccess(gateway *testGateway, path string, timeout time.Duration) (status int, body string) {
	for deadline := time.Now().Add(timeout); status != http.StatusOK && time.Now().Before(deadline); time.Sleep(pollInterval) {
		status, body = gateway.get(path)
	}
	return status, body
}

func TestLongRetiredKeysCannotReplaceADamagedRound(t *testing.T) {
	t.Parallel()
	network := newNetwork(12)
	branch := newBranch(network)
	branch.AddRounds(3)
	forged := branch.AddRound(chaintest.Options{Price: func(int, int) chain.Price { return chain.MinPrice }})
	network.HandOver(4, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 30 * 86_400})
	network.AddRounds(3)
	honest := network.StartNode(t, apitest.NodeOptions{}).URL
	gateway := newGateway(t, network, honest)
	gateway.home.Config.Storage.RevealRetention.Duration = 0
	gateway.options.TrustExpiredCheckpoint = true
	gateway.start().requireHistory(1)
	gateway.stop()

	// The genesis committee retired 30 days ago. The first upstream answers the repair of round 5 with its keys.
	dishonest := network.StartNode(t, apitest.NodeOptions{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if query := r.URL.Query(); query.Get("from") == "5" && !query.Has("transcripts") {
				_, _ = w.Write(schema.AppendFrame(nil, schema.FrameRound, forged.Encode()))
			} else {
				next.ServeHTTP(w, r)
			}
		})
	}}).URL
	gateway.options.TrustExpiredCheckpoint, gateway.home.Config.Gateway.Upstreams = false, []string{dishonest, honest}
	damageRound(t, gateway, 4, len(network.Rounds))
	_, body := waitForSuccess(gateway.start(), "/v1/rounds/5", testTimeout)
	assert.NotContains(t, body, forged.Header.Hash().String(), "round 5 after the repair")
	assert.Contains(t, body, network.Rounds[5].Header.Hash().String(), "round 5 after the repair")

	// The next scrub runs at a start, or 24 h after the last one.
	gateway.stop()
	gateway.start()
	time.Sleep(time.Second)
	status, body := waitForSuccess(gateway, "/v1/rounds/latest", 5*time.Second)
	assert.Equal(t, http.StatusOK, status, body)
}

func TestLostCommitteeDocumentDoesNotPreventAStart(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	network.HandOver(1, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 15 * 86_400})
	gateway := newGateway(t, network, network.StartNode(t, apitest.NodeOptions{}).URL)
	gateway.options.TrustExpiredCheckpoint = true
	gateway.start().waitForTip()
	gateway.stop()
	for _, suffix := range []string{".0", ".1"} {
		require.NoError(t, os.Remove(filepath.Join(gateway.home.DataDirectory, "committees", network.Tip.Committee.Hash().String()+suffix)))
	}
	gateway.options.TrustExpiredCheckpoint = false
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.NoError(t, Run(ctx, gateway.home, gateway.options), "the newest stored round is intact and fresh")
	gateway.start().requireHistory(1)
}

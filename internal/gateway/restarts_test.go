package gateway

import (
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const baseRound = 6

// copyPrefix returns another chain of the same network, which shares its rounds up to baseRound.
func copyPrefix(network *apitest.Network) *apitest.Network {
	prefix := newBranch(network)
	prefix.AddRounds(baseRound - 1)
	return prefix
}

// startReplaceableUpstream forwards to node, until replace stops that node and names its successor.
func startReplaceableUpstream(t *testing.T, node *apitest.Node) (upstreamURL string, replace func(*apitest.Node)) {
	var current atomic.Pointer[apitest.Node]
	current.Store(node)
	proxy := &httputil.ReverseProxy{FlushInterval: -1, Rewrite: func(request *httputil.ProxyRequest) {
		target, _ := url.Parse(current.Load().URL)
		request.SetURL(target)
	}}
	return startServer(t, proxy.ServeHTTP), func(next *apitest.Node) { current.Swap(next).Stop() }
}

// switchNetwork makes the waits of gateways expect network, and moves their clock, which is that of previous, to its tip.
func switchNetwork(previous, network *apitest.Network, gateways ...*testGateway) {
	previous.AdvanceClock(network.Now().Sub(previous.Now()))
	for _, gateway := range gateways {
		gateway.network = network
	}
}

func TestGatewaysFollowATruncationAndKeepTheOrphans(t *testing.T) {
	t.Parallel()
	const lastDroppedRound, restartRound = 40, 50
	// The restarted chain is shorter than the dropped one, or so much longer that its rounds need the transcript backfill.
	for _, laterCount := range []int{0, 80} {
		t.Run(fmt.Sprint("laterCount=", laterCount), func(t *testing.T) {
			t.Parallel()
			dropped := newNetwork(lastDroppedRound)
			restarted := copyPrefix(dropped).AddRestart(restartRound, true)
			restarted.AddRounds(laterCount)
			upstreamURL, replace := startReplaceableUpstream(t, dropped.StartNode(t, apitest.NodeOptions{}))
			// The second upstream never learns of the restart.
			root := newGateway(t, dropped, upstreamURL, dropped.StartNode(t, apitest.NodeOptions{}).URL).start()
			leaf := newGateway(t, dropped, root.url).start()
			leaf.requireHistory(1)

			switchNetwork(dropped, restarted, root, leaf)
			replace(restarted.StartNode(t, apitest.NodeOptions{}))
			leaf.waitForTip()
			root.stop()
			for _, gateway := range []*testGateway{root.start(), leaf} {
				gateway.requireHistory(1)
				for number := uint64(baseRound + 1); number <= lastDroppedRound; number++ {
					orphan := dropped.Rounds[number]
					gateway.waitForResponse(fmt.Sprint("/v1/rounds/", number), http.StatusGone, `"code":"unknown"`)
					gateway.waitForResponse("/v1/orphans/"+orphan.Header.Hash().String(), http.StatusOK, string(schema.AppendFrame(
						schema.AppendFrame(nil, schema.FrameRound, orphan.Encode()),
						schema.FrameTranscript, dropped.Transcripts[number].Encode())))
				}
				gateway.waitForResponse("/v1/forks", http.StatusOK, `"forks":[]`)
			}
		})
	}
}

func TestGatewayFollowsARestartThatHasDroppedItsCheckpoint(t *testing.T) {
	t.Parallel()
	for name, hasStartedBefore := range map[string]bool{"stored": true, "empty": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dropped := newNetwork(20)
			node := dropped.StartNode(t, apitest.NodeOptions{})
			upstreamURL, replace := startReplaceableUpstream(t, node)
			gateway := newGateway(t, dropped, upstreamURL)
			gateway.options.CheckpointFile = writeCheckpoint(t, dropped, node)
			if hasStartedBefore {
				gateway.start().waitForTip()
				gateway.stop()
			}
			restarted := copyPrefix(dropped).AddRestart(30, true)
			switchNetwork(dropped, restarted, gateway)
			replace(restarted.StartNode(t, apitest.NodeOptions{}))
			// The second start compares the stored chain with the checkpoint.
			for range 2 {
				gateway.start().requireHistory(31)
				gateway.stop()
			}
		})
	}
}

func TestGatewayServesABaseOnlyWithItsOwnCertificate(t *testing.T) {
	t.Parallel()
	certified := newNetwork(6)
	restarted := copyPrefix(certified).AddRestart(30, false)
	upstream := restarted.StartNode(t, apitest.NodeOptions{})
	gateway := newGateway(t, restarted, upstream.URL).start()
	gateway.waitForTip()
	gateway.waitForResponse("/v1/rounds/6", http.StatusGone, `"code":"unknown"`)

	base := certified.Rounds[6]
	require.NoError(t, upstream.Store.PutCertificate(&base.Header, &base.Certificate))
	restarted.Rounds[6] = base
	gateway.requireHistory(1)
}

func TestForkBeforeARestartRaisesTheAlarmAtAGateway(t *testing.T) {
	t.Parallel()
	network := newNetwork(20)
	upstreamURL, replace := startReplaceableUpstream(t, network.StartNode(t, apitest.NodeOptions{}))
	gateway := newGateway(t, network, upstreamURL).start()
	gateway.waitForTip()
	forked := copyPrefix(network)
	forked.AddRound(chaintest.Options{Price: func(int, int) chain.Price { return chain.MinPrice }})
	replace(forked.AddRestart(30, true).StartNode(t, apitest.NodeOptions{}))
	gateway.waitForResponse("/v1/rounds/latest", http.StatusServiceUnavailable, `"fork"`)
	gateway.waitForResponse("/v1/rounds/20", http.StatusOK, network.Tip.Header.Hash().String())
}

func TestGatewayThatIsFarBehindServesTheNewestRoundBeforeItsBackfill(t *testing.T) {
	t.Parallel()
	network, isReleased := newNetwork(3), make(chan struct{})
	// The backfill is paged, so every range that can include round 20 is held back.
	upstream := network.StartNode(t, apitest.NodeOptions{Wrap: func(next http.Handler) http.Handler {
		for from := 4; from <= 20; from++ {
			next = delayRequests(fmt.Sprintf("from=%d&", from), isReleased)(next)
		}
		return next
	}})
	gateway := newGateway(t, network, upstream.URL).start()
	gateway.waitForTip()
	gateway.stop()
	handover := network.HandOver(1, chaintest.NewPairs(3))
	network.AddRound(chaintest.Options{Round: 20})
	network.AddRounds(verification.MinJumpRounds)
	upstream.Sync(t)

	gateway.start().waitForTip()
	// A client that starts at genesis needs the handover's proof, whose leaves are backfilled before any round.
	proofPath := fmt.Sprintf("/v1/history/%d/%d", network.Tip.Header.HistorySize(), handover.Header.HistorySize())
	gateway.waitForResponse(proofPath, http.StatusOK, "")
	_, err := gateway.newClient("").GetPrice(t.Context(), "BTC-USD")
	require.NoError(t, err)
	for _, path := range []string{"/v1/rounds/19", "/v1/rounds/20"} {
		gateway.waitForResponse(path, http.StatusServiceUnavailable, `"syncing"`)
	}
	close(isReleased)
	gateway.requireHistory(1)
	gateway.waitForResponse("/v1/rounds/19", http.StatusGone, `"skipped"`)
}

// The restart also drops the stored round at the height of its first one, which alone would prove no fork.
func TestRestartThatDropsAHandoverRaisesTheAlarmAtAGateway(t *testing.T) {
	t.Parallel()
	for _, laterCount := range []int{0, 3} {
		t.Run(fmt.Sprint("laterCount=", laterCount), func(t *testing.T) {
			t.Parallel()
			network := newNetwork(12)
			network.HandOver(1, chaintest.NewPairs(3))
			network.AddRounds(laterCount)
			upstreamURL, replace := startReplaceableUpstream(t, network.StartNode(t, apitest.NodeOptions{}))
			gateway := newGateway(t, network, upstreamURL).start()
			gateway.waitForTip()

			restarted := copyPrefix(network).AddRestart(60, true)
			network.AdvanceClock(restarted.Now().Sub(network.Now()))
			replace(restarted.StartNode(t, apitest.NodeOptions{}))
			gateway.waitForResponse("/v1/rounds/latest", http.StatusServiceUnavailable, `"fork"`)
		})
	}
}

// The validators start from one snapshot, publish one round, and then start from a later snapshot of the first chain.
func TestGatewayFollowsARestartOnRoundsThatAnEarlierRestartHadDropped(t *testing.T) {
	t.Parallel()
	const firstRestart, secondRestart = 30, 40
	second := newNetwork(20)
	first := copyPrefix(second)
	first.Restart(firstRestart)
	first.AddRound(chaintest.Options{Round: firstRestart})
	upstreamURL, replace := startReplaceableUpstream(t, first.StartNode(t, apitest.NodeOptions{}))
	gateway := newGateway(t, first, upstreamURL).start()
	gateway.waitForTip()

	switchNetwork(first, second.AddRestart(secondRestart, true), gateway)
	replace(second.StartNode(t, apitest.NodeOptions{}))
	gateway.requireHistory(1)
	gateway.waitForResponse("/v1/orphans", http.StatusOK, first.Tip.Header.Hash().String())
}

func TestGatewayJumpsOverTheFewRoundsThatItsUpstreamLacks(t *testing.T) {
	t.Parallel()
	for name, hasHashes := range map[string]bool{"with a proof": true, "without a proof": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := newNetwork(5)
			upstreamURL, replace := startReplaceableUpstream(t, network.StartNode(t, apitest.NodeOptions{}))
			gateway := newGateway(t, network, upstreamURL).start()
			gateway.waitForTip()
			network.AddRounds(10)
			upstream := network.StartNode(t, apitest.NodeOptions{FirstRound: 12})
			if hasHashes {
				upstream.Backfill(t)
			}
			replace(upstream)
			gateway.waitForTip()
			gateway.waitForRounds(1, 5)
			gateway.waitForRounds(12, 15)
		})
	}
}

func TestGatewayLeavesADroppedBranchBesideAnUpstreamThatStartedAfterTheRestart(t *testing.T) {
	t.Parallel()
	dropped := newNetwork(20)
	restarted := copyPrefix(dropped).AddRestart(30, true)
	upstreamURL, replace := startReplaceableUpstream(t, dropped.StartNode(t, apitest.NodeOptions{}))
	gateway := newGateway(t, dropped, upstreamURL).start()
	gateway.waitForTip()

	upstream := restarted.StartNode(t, apitest.NodeOptions{FirstRound: 33})
	upstream.Backfill(t)
	require.NoError(t, upstream.Store.PutRestart(new(chain.NewCertifiedHeader(restarted.Rounds[30])), 0))
	switchNetwork(dropped, restarted, gateway)
	replace(upstream)
	gateway.waitForTip()
	gateway.waitForRounds(1, baseRound)
	gateway.waitForResponse("/v1/orphans/"+dropped.Rounds[20].Header.Hash().String(), http.StatusOK, "")
	gateway.waitForResponse("/v1/restarts", http.StatusOK, restarted.Rounds[30].Header.Hash().String())
}

// The upstream has neither the restart nor any hash before its first round, as after the loss of every disk that held them.
func TestGatewayLeavesABranchWhoseRestartEveryUpstreamHasLost(t *testing.T) {
	t.Parallel()
	for name, laterCount := range map[string]int{"to a lower height": 0, "to a greater height": 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dropped := newNetwork(20)
			restarted := copyPrefix(dropped).AddRestart(30, true)
			restarted.AddRounds(laterCount)
			upstreamURL, replace := startReplaceableUpstream(t, dropped.StartNode(t, apitest.NodeOptions{}))
			gateway := newGateway(t, dropped, upstreamURL).start()
			gateway.waitForTip()

			switchNetwork(dropped, restarted, gateway)
			replace(restarted.StartNode(t, apitest.NodeOptions{FirstRound: restarted.Tip.Header.Round - 1}))
			gateway.waitForTip()
			// Nothing shows which of its earlier rounds the restart has dropped.
			for _, round := range []int{baseRound, baseRound + 1, 20} {
				gateway.waitForResponse(fmt.Sprint("/v1/rounds/", round), http.StatusServiceUnavailable, "")
			}
			gateway.waitForResponse("/v1/forks", http.StatusOK, `"forks":[]`)

			replace(restarted.StartNode(t, apitest.NodeOptions{}))
			gateway.waitForRounds(1, baseRound)
			for _, round := range []uint64{baseRound + 1, 20} {
				gateway.waitForResponse("/v1/orphans/"+dropped.Rounds[round].Header.Hash().String(), http.StatusOK, "")
			}
		})
	}
}

func TestGatewayLeavesADroppedBranchAfterItsCommitteeHasHandedOver(t *testing.T) {
	t.Parallel()
	for name, hasHashes := range map[string]bool{"with a proof": true, "without a proof": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dropped := newNetwork(20)
			restarted := copyPrefix(dropped).AddRestart(30, true)
			handover := chain.NewCertifiedHeader(restarted.HandOver(4, chaintest.NewPairs(3)))
			restarted.AddRounds(4)
			upstreamURL, replace := startReplaceableUpstream(t, dropped.StartNode(t, apitest.NodeOptions{}))
			gateway := newGateway(t, dropped, upstreamURL).start()
			gateway.waitForTip()

			upstream := restarted.StartNode(t, apitest.NodeOptions{FirstRound: restarted.Tip.Header.Round - 1})
			require.NoError(t, upstream.Store.PutHandover(&handover, restarted.Genesis.Committee, restarted.Tip.Committee))
			if hasHashes {
				upstream.Backfill(t)
			}
			switchNetwork(dropped, restarted, gateway)
			replace(upstream)
			gateway.waitForTip()
			if hasHashes {
				gateway.waitForRounds(1, baseRound)
			}
			gateway.waitForResponse("/v1/orphans/"+dropped.Rounds[20].Header.Hash().String(), http.StatusOK, "")
		})
	}
}

// The gateway has started at round 20, and the restart continues from baseRound.
func TestGatewayLeavesABranchOfWhichALostRestartKeepsNoStoredRound(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hasHashes  bool
		laterCount int
	}{
		"with hashes, to a lower height":   {hasHashes: true},
		"with hashes, to a greater height": {hasHashes: true, laterCount: 20},
		"without hashes":                   {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dropped := newNetwork(20)
			restarted := copyPrefix(dropped).AddRestart(30, true)
			restarted.AddRounds(test.laterCount)
			node := dropped.StartNode(t, apitest.NodeOptions{FirstRound: 20})
			upstreamURL, replace := startReplaceableUpstream(t, node)
			gateway := newGateway(t, dropped, upstreamURL)
			gateway.options.CheckpointFile = writeCheckpoint(t, dropped, node)
			gateway.start().waitForTip()

			upstream := restarted.StartNode(t, apitest.NodeOptions{FirstRound: restarted.Tip.Header.Round - 1})
			if test.hasHashes {
				upstream.Backfill(t)
			}
			switchNetwork(dropped, restarted, gateway)
			replace(upstream)
			gateway.waitForTip()
			gateway.stop()
			gateway.start().waitForTip()
			gateway.waitForResponse("/v1/orphans/"+dropped.Rounds[20].Header.Hash().String(), http.StatusOK, "")
			gateway.waitForResponse("/v1/forks", http.StatusOK, `"forks":[]`)
		})
	}
}

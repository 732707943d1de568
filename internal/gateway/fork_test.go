package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// newBranch returns another chain of the same network, which shares its first round.
func newBranch(network *apitest.Network) *apitest.Network {
	branch := apitest.NewNetwork(4, 3, time.UnixMilli(network.Genesis.GenesisTimeMs))
	branch.AddRounds(1)
	return branch
}

func TestAnyOtherBranchRaisesTheAlarmDurablyAndDownstream(t *testing.T) {
	t.Parallel()
	for name, extend := range map[string]func(*apitest.Network){
		"behind":                        func(branch *apitest.Network) { branch.AddRound(chaintest.Options{Round: 3}) },
		"later round at a lower height": func(branch *apitest.Network) { branch.AddRound(chaintest.Options{Round: 30}) },
		"ahead": func(branch *apitest.Network) {
			branch.AddRound(chaintest.Options{Round: 3})
			branch.AddRounds(20)
		},
		"under another committee": func(branch *apitest.Network) { branch.HandOver(7, chaintest.NewPairs(3)); branch.AddRounds(20) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, isReleased := newNetwork(12), make(chan struct{})
			branch := newBranch(network)
			extend(branch)
			forked := branch.StartNode(t, apitest.NodeOptions{Wrap: delayRequests("/v1/", isReleased)})
			gateway := newGateway(t, network, network.StartNode(t, apitest.NodeOptions{}).URL, forked.URL).start()
			downstream := newGateway(t, network, gateway.url).start()
			downstream.waitForTip()
			close(isReleased)
			for _, alarmed := range []*testGateway{gateway, downstream} {
				alarmed.waitForResponse("/v1/rounds/latest", http.StatusServiceUnavailable, `"fork"`)
				_, metrics := alarmed.get("/metrics")
				require.Regexp(t, `\noracle_gateway_conflicts_total [1-9]`, metrics)
			}
			forked.Stop()
			gateway.stop()
			gateway.start().waitForResponse("/v1/rounds/latest", http.StatusServiceUnavailable, `"fork"`)
			gateway.waitForResponse("/v1/rounds/12", http.StatusOK, network.Tip.Header.Hash().String())
		})
	}
}

func TestClaimedForkWithoutACertificateRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	network, isAsked := newNetwork(3), make(chan struct{}, 100)
	forged := *newBranch(network).AddRound(chaintest.Options{Round: 3})
	forged.Certificate = network.Rounds[3].Certificate
	faulty := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/v1/status":
			fmt.Fprintf(w, `{"state":"active","latest_round":3,"fork_round":3,"network_id":%q}`, forged.Header.NetworkID)
		case "/v1/forks":
			header := chain.NewCertifiedHeader(&forged)
			_ = json.NewEncoder(w).Encode(schema.ForkList{Forks: []schema.Fork{{Stored: header, Conflicting: header}}})
		case "/v1/evidence":
			isAsked <- struct{}{}
		default:
			_, _ = w.Write(schema.AppendFrame(nil, schema.FrameRound, forged.Encode()))
		}
	})
	gateway := newGateway(t, network, network.StartNode(t, apitest.NodeOptions{}).URL, faulty).start()
	gateway.waitForTip()
	// Evidence is the last request of an inspection, and the second one from now began after the tip was stored.
	for range len(isAsked) + 2 {
		<-isAsked
	}
	status, body := gateway.get("/v1/rounds/latest")
	require.Equal(t, http.StatusOK, status, body)
}

func TestGatewayTakesOverAForkFromBeforeItsCheckpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork(12)
	alarmed, current := network.StartNode(t, apitest.NodeOptions{}), network.StartNode(t, apitest.NodeOptions{})
	require.ErrorIs(t, alarmed.Store.RecordFork(newBranch(network).AddRound(chaintest.Options{Round: 3})), store.ErrFork)
	gateway := newGateway(t, network, alarmed.URL, current.URL)
	gateway.options.CheckpointFile = writeCheckpoint(t, network, current)
	network.AddRounds(1)
	current.Sync(t)
	gateway.start().waitForResponse("/v1/rounds/latest", http.StatusServiceUnavailable, `"fork"`)
}

func TestGatewayTakesOverAForkAfterItsNewestRound(t *testing.T) {
	t.Parallel()
	network := newNetwork(1)
	upstream := network.StartNode(t, apitest.NodeOptions{})
	gateway := newGateway(t, network, upstream.URL).start()
	gateway.waitForTip()
	gateway.stop()
	network.AddRounds(3)
	upstream.Sync(t)
	require.ErrorIs(t, upstream.Store.RecordFork(newBranch(network).AddRound(chaintest.Options{Round: 3})), store.ErrFork)
	gateway.start().waitForResponse("/v1/rounds/latest", http.StatusServiceUnavailable, `"fork"`)
}

// The retired keys have signed one of the two handovers after their term. The gateway cannot tell which, so it may be on the forged branch.
func TestSecondHandoverOfARetiredCommitteeStopsLatestValuesOnEitherBranch(t *testing.T) {
	t.Parallel()
	genuine := newNetwork(1)
	forged := newBranch(genuine)
	for firstID, branch := range map[int]*apitest.Network{1: genuine, 7: forged} {
		branch.HandOver(firstID, chaintest.NewPairs(3))
		branch.AddRounds(10)
	}
	for _, branches := range [][2]*apitest.Network{{genuine, forged}, {forged, genuine}} {
		first, second, isReleased := branches[0], branches[1], make(chan struct{})
		late := second.StartNode(t, apitest.NodeOptions{Wrap: delayRequests("/v1/", isReleased)})
		gateway := newGateway(t, first, first.StartNode(t, apitest.NodeOptions{}).URL, late.URL).start()
		gateway.waitForTip()
		close(isReleased)
		gateway.waitForResponse("/v1/rounds/latest", http.StatusServiceUnavailable, `"fork"`)
	}
}

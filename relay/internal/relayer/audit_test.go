package relayer_test

import (
	"encoding/json"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/relay/internal/contract"
	"github.com/pico-markets/oracle/relay/internal/relayer"
)

// runWithBothVersions runs test with the current verifier, and with one of version 1.
func runWithBothVersions(t *testing.T, test func(*testing.T, *fixture)) {
	t.Run("current", func(t *testing.T) { test(t, newFixture(t)) })
	t.Run("version 1", func(t *testing.T) {
		f := newFixture(t)
		f.useVersion1()
		test(t, f)
	})
}

// switchBranch returns a relayer whose checkpoint is on the present chain, and whose endpoint has the branch that build adds to tip.
func (f *fixture) switchBranch(tip chain.Tip, build func()) *testRelayer {
	checkpointFile := filepath.Join(f.t.TempDir(), "checkpoint.json")
	keepCheckpoint := func(options *relayer.Options) { options.Oracle.CheckpointFile = checkpointFile }
	r := f.newRelayer(keepCheckpoint)
	r.settle()
	require.NoError(f.t, r.Close())
	require.Equal(f.t, f.network.Tip.Header.Round, f.readState().Round)
	for round := range f.network.Rounds {
		if round > tip.Header.Round {
			delete(f.network.Rounds, round)
		}
	}
	f.network.Tip = tip
	build()
	f.oracle = f.network.StartNode(f.t, apitest.NodeOptions{})
	return f.newRelayer(keepCheckpoint)
}

func (r *testRelayer) requireForkProven() {
	r.step()
	require.EqualValues(r.f.t, 1, r.readMetric("diverged"))
	r.f.mineBlock()
	require.Equal(r.f.t, contract.Forked, r.f.readState().Status, "%s", &r.log)
}

func TestRollbackAcrossAHandoverStopsTheVerifier(t *testing.T) {
	runWithBothVersions(t, func(_ *testing.T, f *fixture) {
		tip := f.network.Tip
		f.network.HandOver(10, tip.Committee.Pairs)
		f.publishRound(time.Second, "100")
		f.switchBranch(tip, func() {
			f.network.Restart(20)
			f.network.AddRounds(2)
		}).requireForkProven()
	})
}

func TestEvidenceIsTakenFromAnEndpointWithTheForkAlarm(t *testing.T) {
	f := newFixture(t)
	branch := f.branchChain()
	handover := f.network.HandOver(10, f.network.Tip.Committee.Pairs)
	f.publishRound(time.Second, "100")
	branch.Restart(20)
	conflicting, _ := branch.Extend(chaintest.Options{})
	var hasAlarm atomic.Bool
	f.oracle = f.network.StartNode(t, apitest.NodeOptions{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.URL.Path == "/v1/forks":
				fork := schema.Fork{Stored: chain.NewCertifiedHeader(handover), Conflicting: chain.NewCertifiedHeader(conflicting)}
				_ = json.NewEncoder(writer).Encode(schema.ForkList{Forks: []schema.Fork{fork}})
			case request.URL.Path == "/v1/rounds/latest" && hasAlarm.Load():
				http.Error(writer, `{"error": {"code": "fork", "message": "the chain has forked"}}`, http.StatusServiceUnavailable)
			default:
				next.ServeHTTP(writer, request)
			}
		})
	}})
	r := f.newRelayer()
	require.Equal(t, []string{"handover", "update"}, r.settle())
	hasAlarm.Store(true)
	r.requireForkProven()
}

func TestForkIsProvenAfterTheOtherBranchHasChanged(t *testing.T) {
	for name, change := range map[string]func(*apitest.Network){
		"a restart": func(network *apitest.Network) {
			network.AddRounds(12)
			network.Restart(20)
		},
		"a handover after the tip": func(network *apitest.Network) {
			network.AddRounds(12)
			network.HandOver(10, network.Tip.Committee.Pairs)
		},
		"a handover before the tip": func(network *apitest.Network) { network.HandOver(10, network.Tip.Committee.Pairs) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithBothVersions(t, func(_ *testing.T, f *fixture) {
				tip := f.network.Tip
				f.publishRound(10*time.Second, "100")
				f.switchBranch(tip, func() {
					change(f.network)
					f.network.AddRounds(10)
				}).requireForkProven()
			})
		})
	}
}

func TestForgedHandoverThatStaysAheadIsChallenged(t *testing.T) {
	runWithBothVersions(t, func(_ *testing.T, f *fixture) {
		committee, branch := f.network.Tip.Committee, f.branchChain()
		options := chaintest.Options{Approve: branch.NewCommittee(20, 4, committee.Pairs)}
		forged, _ := branch.Extend(options)
		for !forged.Header.IsHandover() {
			forged, _ = branch.Extend(options)
		}
		f.network.AddRounds(8)
		f.oracle.Sync(f.t)
		signed := contract.SignedHeader{CertifiedHeader: new(chain.NewCertifiedHeader(forged)), Committee: committee}
		f.submit(must(contract.EncodeHandover(signed, options.Approve)))
		ahead, _ := branch.Extend(chaintest.Options{Round: 20})
		f.submit(must(evm.NewUpdate(ahead, options.Approve, committee.Pairs, evm.Options{IncludeKeys: true})).Calldata)
		f.newRelayer().requireForkProven()
	})
}

func TestForgedRoundIsProvenAfterARealOneHasReplacedTheTip(t *testing.T) {
	for name, realRound := range map[string]uint64{"the chain has that round": 2, "the chain has skipped it": 3} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			forged, _ := f.branchChain().Extend(newPriceOptions("1"))
			f.network.AddRound(chaintest.Options{Round: realRound})
			f.submitRound(forged)
			f.submitRound(f.publishRound(time.Second, "100"))
			f.newRelayer().requireForkProven()
		})
	}
}

func TestHungEndpointDoesNotPreventAComparison(t *testing.T) {
	f := newFixture(t)
	forged, _ := f.branchChain().Extend(newPriceOptions("1"))
	f.publishRound(time.Second, "100")
	f.publishRound(time.Second, "100")
	f.submitRound(forged)
	// The only endpoint with the verifier's round answers after the relayer has replaced that tip.
	release, proxy := make(chan struct{}), httputil.NewSingleHostReverseProxy(must(url.Parse(f.oracle.URL)))
	hung := f.network.StartNode(t, apitest.NodeOptions{Wrap: func(http.Handler) http.Handler {
		return http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	}})
	slow := f.network.StartNode(t, apitest.NodeOptions{Wrap: func(http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/rounds/2" {
				select {
				case <-release:
				case <-request.Context().Done():
				}
			}
			proxy.ServeHTTP(writer, request)
		})
	}})
	r := f.newRelayer(func(options *relayer.Options) {
		options.Oracle.Endpoints, options.AuditWait = []string{hung.URL, slow.URL}, time.Millisecond
	})
	require.Equal(t, []string{"update"}, r.settle())
	close(release)
	for deadline := time.Now().Add(time.Minute); f.readState().Status == contract.Active; time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "%s", &r.log)
		r.settle()
	}
	require.Equal(t, contract.Forked, f.readState().Status)
}

// startPrunedNode returns a node that refuses past rounds while the result is true.
func (f *fixture) startPrunedNode() *atomic.Bool {
	isPruned := new(atomic.Bool)
	isPruned.Store(true)
	f.oracle = f.network.StartNode(f.t, apitest.NodeOptions{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if isPruned.Load() && request.URL.Path == "/v1/rounds/1" {
				http.Error(writer, `{"error": {"code": "pruned", "message": "removed"}}`, http.StatusGone)
				return
			}
			next.ServeHTTP(writer, request)
		})
	}})
	return isPruned
}

func TestHeaderThatCannotBeComparedIsReported(t *testing.T) {
	f := newFixture(t)
	isPruned, r := f.startPrunedNode(), f.newRelayer(func(options *relayer.Options) { options.Policy.Pairs = nil })
	for _, expectedSeconds := range []float64{0, 200} {
		f.publishRound(200*time.Second, "100")
		r.step()
		require.Equal(t, expectedSeconds, r.readMetric("uncompared_seconds"))
	}
	isPruned.Store(false)
	r.step()
	require.Zero(t, r.readMetric("uncompared_seconds"))
}

func TestPrunedTipBlocksNeitherARenewalNorARestart(t *testing.T) {
	for name, expectedActions := range map[string][]string{"renewal": {"update"}, "restart": {"history"}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.startPrunedNode()
			f.network.AddRounds(2)
			if name == "restart" {
				f.network.Restart(10)
			}
			round := f.publishRound(25*time.Hour, "100")
			f.mineBlock()
			require.Equal(t, expectedActions, f.newRelayer(func(options *relayer.Options) { options.Policy.Pairs = nil }).settle())
			require.True(t, f.readState().IsHeader(&round.Header))
		})
	}
}

func TestBriefFailureOfHistoryVoidsNoResult(t *testing.T) {
	f := newFixture(t)
	f.network.AddRounds(2)
	f.network.Restart(10)
	f.network.AddRounds(1)
	f.oracle = f.network.StartNode(t, apitest.NodeOptions{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/rounds/1" {
				http.Error(writer, "unavailable", http.StatusBadGateway)
				return
			}
			next.ServeHTTP(writer, request)
		})
	}})
	r := f.newRelayer()
	require.Error(t, r.Step(t.Context()))
	f.publishRound(replaceAfter, "100")
	require.Equal(t, []string{"history", "update"}, r.settle())
}

func TestLimitsOfEventQueriesStopNeitherPricesNorTheSearch(t *testing.T) {
	f := newFixture(t)
	f.callAnvil("anvil_mine", 50, 0)
	proxy, fault := f.startProxy()
	fault.Store(new(rpcFault(func(writer http.ResponseWriter, body string, forward func(http.ResponseWriter)) {
		var request struct {
			Params []struct{ FromBlock, ToBlock hexutil.Uint64 }
		}
		if strings.Contains(body, "eth_getLogs") && json.Unmarshal([]byte(body), &request) == nil &&
			request.Params[0].ToBlock-request.Params[0].FromBlock >= 10 {
			http.Error(writer, "too many blocks", http.StatusBadRequest)
			return
		}
		forward(writer)
	})))
	r := f.newRelayer(useNodes(proxy), func(options *relayer.Options) { options.Policy.Pairs = nil })
	f.publishRound(time.Second, "100")
	for range 12 {
		r.step()
	}
	require.Zero(t, r.readMetric("uncompared_seconds"))

	fault.Store(new(rpcFault(func(writer http.ResponseWriter, body string, forward func(http.ResponseWriter)) {
		if strings.Contains(body, "eth_getLogs") {
			writer.Header().Set("Retry-After", "60")
			writer.WriteHeader(http.StatusTooManyRequests)
			return
		}
		forward(writer)
	})))
	require.Equal(t, []string{"update"}, f.newRelayer(useNodes(proxy)).settle())
}

func TestPriceOfAHandoverRoundIsRelayed(t *testing.T) {
	runWithBothVersions(t, func(t *testing.T, f *fixture) {
		handover := f.network.HandOver(10, f.network.Tip.Committee.Pairs)
		f.oracle.Sync(t)
		r := f.newRelayer()
		require.Equal(t, []string{"update", "handover"}, r.settle())
		f.requireRelayed(handover)
		require.Equal(t, strings.Contains(t.Name(), "version_1"), strings.Contains(r.log.String(), "deploy a new one"))
	})
	t.Run("another account has submitted the handover", func(t *testing.T) {
		f := newFixture(t)
		handover := f.network.HandOver(10, f.network.Tip.Committee.Pairs)
		f.oracle.Sync(t)
		require.Equal(t, []string{"handover"}, f.newRelayer(func(options *relayer.Options) { options.Policy.Pairs = nil }).settle())
		require.Equal(t, []string{"update"}, f.newRelayer().settle())
		f.requireRelayed(handover)
	})
}

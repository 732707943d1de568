package relayer_test

import (
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/relay/internal/contract"
	"github.com/pico-markets/oracle/relay/internal/relayer"
)

// branchChain returns a builder that continues the chain without any node.
func (f *fixture) branchChain() *chaintest.Builder { return new(*f.network.Builder) }

func (f *fixture) submitRound(round *chain.Round) {
	committee := f.network.Committees[round.Header.CommitteeHash]
	f.submit(must(evm.NewUpdate(round, committee, []string{"BTC-USD"}, evm.Options{IncludeKeys: true})).Calldata)
}

func (f *fixture) requireStopped(r *testRelayer, expected contract.Status) {
	require.Equal(f.t, expected, f.readState().Status)
	require.EqualValues(f.t, 1, r.readMetric("verifier_status", expected.String()))
	require.EqualValues(f.t, 1, r.readMetric("verifier_status"))
}

func TestMissedHandoversAndRestartsAreSubmittedInOrder(t *testing.T) {
	f := newFixture(t)
	pairs := f.network.Tip.Committee.Pairs
	f.network.HandOver(10, pairs)
	f.network.Restart(f.network.Tip.MinRound() + 2)
	f.network.AddRounds(2)
	handover, tip := f.network.HandOver(20, pairs), f.network.Tip
	handover.Certificate = f.network.Restart(tip.MinRound())
	f.network.Tip = tip
	base := f.network.AddRound(chaintest.Options{})
	base.Certificate = f.network.Restart(base.Header.Round + 2)
	round := f.publishRound(time.Second, "100")

	r := f.newRelayer(func(options *relayer.Options) { options.Policy.StoresKeys = true })
	require.Equal(t, []string{"handover", "history", "handover", "history", "update", "keys"}, r.settle())
	f.requireRelayed(round)
	require.Zero(t, r.readMetric("transactions_total", "reverted"))
}

func TestHandoverIsSubmittedAtOnceAndDuringAHalt(t *testing.T) {
	f := newFixture(t)
	r := f.newRelayer()
	handover := f.network.HandOver(10, []string{"T1-USD"})
	f.oracle.Sync(t)
	f.network.AdvanceClock(time.Minute)
	r.step()
	f.mineBlock()
	require.Equal(t, handover.Header.NextCommitteeHash, f.readState().CommitteeHash)

	f.publishRound(time.Minute, "100")
	require.Equal(t, []string{"update"}, r.settle())
	require.Zero(t, f.readPrice(0).Estimate.Sign(), "BTC-USD is delisted")
}

func TestRelayerWaitsForOracleNodesThatAreBehindTheVerifier(t *testing.T) {
	f := newFixture(t)
	r := f.newRelayer()
	f.network.HandOver(10, f.network.Tip.Committee.Pairs)
	f.network.Restart(f.network.Tip.MinRound())
	f.network.AddRounds(1)
	current := f.network.StartNode(t, apitest.NodeOptions{})
	f.newRelayer(func(options *relayer.Options) { options.Oracle.Endpoints = []string{current.URL} }).settle()

	require.Empty(t, r.settle())
	require.Zero(t, r.readMetric("diverged"))
	round := f.publishRound(time.Second, "100")
	require.Equal(t, []string{"update"}, r.settle())
	f.requireRelayed(round)
}

func TestTruncationStopsOnlyAVerifierOfVersion1ThatHasAcceptedALostRound(t *testing.T) {
	for name, price := range map[string]string{"relayed": "200", "only read": "100", "1, relayed": "200", "1, only read": "100"} {
		t.Run(name, func(t *testing.T) {
			f, checkpointFile := newFixture(t), filepath.Join(t.TempDir(), "checkpoint.json")
			if strings.HasPrefix(name, "1") {
				f.useVersion1()
			}
			r := f.newRelayer(func(options *relayer.Options) { options.Oracle.CheckpointFile = checkpointFile })
			f.publishRound(time.Second, "100")
			r.settle()
			tip := f.network.Tip
			lost := f.publishRound(time.Second, price)
			r.settle()

			f.network.Tip = tip
			delete(f.network.Rounds, lost.Header.Round)
			require.NoError(t, f.oracle.Store.Truncate(tip.Header.Height))
			f.network.Restart(10)
			f.network.AddRounds(3)
			round := f.publishRound(time.Second, "110")
			if actions := r.settle(); name == "1, relayed" {
				require.Equal(t, []string{"history"}, actions)
				f.requireStopped(r, contract.Truncated)
			} else {
				require.Equal(t, []string{"history", "update"}, actions)
				f.requireRelayed(round)
			}
			require.Zero(t, r.readMetric("diverged"))

			require.NoError(t, r.Close())
			reader := must(client.New(r.Oracle))
			defer reader.Close()
			require.NotNil(t, reader.GetTruncation(), "another reader of the checkpoint must still learn of the truncation")
		})
	}
}

func TestForgedRoundInTheVerifierStopsIt(t *testing.T) {
	f := newFixture(t)
	r := f.newRelayer()
	forged, _ := f.branchChain().Extend(newPriceOptions("1"))
	f.network.AddRounds(3)
	f.submitRound(forged)
	f.oracle.Sync(t)
	r.step()
	require.EqualValues(t, 1, r.readMetric("diverged"))
	f.mineBlock()
	r.step()
	f.requireStopped(r, contract.Forked)
}

func TestForgedHandoverIsChallenged(t *testing.T) {
	for name, test := range map[string]struct {
		isRealHandover, hasRealSuccessor bool
		delay                            time.Duration
	}{
		"the committee is still active": {}, "another successor": {true, false, 0}, "the real successor": {true, true, 0},
		"it is too late, which must not stop updates": {true, true, 25 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			committee, branch := f.network.Tip.Committee, f.branchChain()
			next := branch.NewCommittee(map[bool]int{true: 10, false: 20}[test.hasRealSuccessor], 4, committee.Pairs)
			options := newPriceOptions("1")
			options.Approve = next
			forged, _ := branch.Extend(options)
			for !forged.Header.IsHandover() {
				forged, _ = branch.Extend(options)
			}
			if test.isRealHandover {
				f.network.HandOver(10, committee.Pairs)
			}
			f.network.AddRounds(6)
			f.oracle.Sync(t)
			signed := contract.SignedHeader{CertifiedHeader: new(chain.NewCertifiedHeader(forged)), Committee: committee}
			f.submit(must(contract.EncodeHandover(signed, next)))

			r := f.newRelayer()
			if test.delay == 0 {
				require.Equal(t, []string{"challenge"}, r.settle())
				f.requireStopped(r, contract.Forked)
				return
			}
			// A relayer has followed the real successor, which makes the forged header no longer the tip.
			f.submitRound(f.network.Rounds[f.network.Tip.Header.Round])
			round := f.publishRound(test.delay, "100")
			require.Equal(t, []string{"update"}, r.settle())
			f.requireRelayed(round)
		})
	}
}

func TestForkBetweenOracleNodesStopsTheVerifier(t *testing.T) {
	f := newFixture(t)
	tip := f.network.Tip
	f.publishRound(time.Second, "100")
	f.network.Tip = tip
	f.network.AddRound(newPriceOptions("200"))
	f.network.AddRounds(4)
	other := f.network.StartNode(t, apitest.NodeOptions{})
	r := f.newRelayer(func(options *relayer.Options) { options.Oracle.Endpoints = []string{f.oracle.URL, other.URL} })
	require.Equal(t, []string{"fork"}, r.settle())
	f.requireStopped(r, contract.Forked)
}

func TestEndpointWithoutHistoryStopsNoUpdateAndNoHandover(t *testing.T) {
	f := newFixture(t)
	f.network.AddRounds(5)
	f.oracle = f.network.StartNode(t, apitest.NodeOptions{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasPrefix(request.URL.Path, "/v1/history/") {
				http.Error(writer, "no history", http.StatusInternalServerError)
				return
			}
			next.ServeHTTP(writer, request)
		})
	}})
	round := f.publishRound(time.Second, "100")
	require.Equal(t, []string{"update"}, f.newRelayer().settle())
	f.requireRelayed(round)

	f.network.HandOver(10, f.network.Tip.Committee.Pairs)
	round = f.publishRound(time.Second, "110")
	complete := f.network.StartNode(t, apitest.NodeOptions{})
	checkpointFile := filepath.Join(t.TempDir(), "checkpoint.json")
	r := f.newRelayer(func(options *relayer.Options) {
		options.Oracle.Endpoints, options.Oracle.CheckpointFile = []string{f.oracle.URL, complete.URL}, checkpointFile
	})
	require.Equal(t, []string{"handover", "update"}, r.settle())
	f.requireRelayed(round)

	require.NoError(t, r.Close())
	f.network.AddRounds(5)
	round = f.publishRound(time.Second, "120")
	r = f.newRelayer(func(options *relayer.Options) { options.Oracle.CheckpointFile = checkpointFile })
	require.Equal(t, []string{"update"}, r.settle())
	f.requireRelayed(round)
	require.NotContains(t, r.log.String(), "could not be compared", "a comparison needs no proof of history")
}

func TestForgedRestartStopsTheVerifier(t *testing.T) {
	f := newFixture(t)
	r, branch, tip := f.newRelayer(), f.branchChain(), f.network.Tip.Header
	branch.Restart(3)
	forged, _ := branch.Extend(newPriceOptions("1"))
	signed := contract.SignedHeader{CertifiedHeader: new(chain.NewCertifiedHeader(forged)), Committee: branch.Tip.Committee}
	f.submit(must(contract.SubmitHistory.Encode(signed, tip, &chain.HistoryProof{Leaf: forged.Header.ParentLeaf()})))
	f.submitRound(forged)
	f.publishRound(time.Second, "100")
	require.Empty(t, r.settle())
	f.publishRound(time.Second, "100")
	require.Equal(t, []string{"history"}, r.settle())
	f.requireStopped(r, contract.Forked)
}

// Version 1 has no events, so only a pinned tip proves the branch.
func TestBranchThatStaysAheadOfTheOracleStopsTheVerifier(t *testing.T) {
	f := newFixture(t)
	f.useVersion1()
	r, branch := f.newRelayer(), f.branchChain()
	for _, expectedActions := range [][]string{nil, {"pin"}, {"challenge"}} {
		options := newPriceOptions("1")
		options.Round = f.network.Tip.Header.Round + 15
		forged, _ := branch.Extend(options)
		f.submitRound(forged)
		require.Equal(t, contract.Active, f.readState().Status)
		f.publishRound(12*time.Second, "100")
		require.Equal(t, expectedActions, r.settle())
		require.Equal(t, slices.Contains(expectedActions, "pin"), r.readMetric("diverged") == 1)
	}
	f.requireStopped(r, contract.Forked)
}

func TestRelayerThatStaysBehindAnotherSendsNothing(t *testing.T) {
	f := newFixture(t)
	r := f.newRelayer()
	for range 5 {
		f.oracle.Sync(t)
		f.submitRound(f.network.AddRound(chaintest.Options{}))
		require.Empty(t, r.settle())
		require.Zero(t, r.readMetric("diverged"))
	}
}

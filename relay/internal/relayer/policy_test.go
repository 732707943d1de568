package relayer_test

import (
	"math/big"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/relay/internal/evmtest"
	"github.com/pico-markets/oracle/relay/internal/relayer"
)

func TestUpdateIsDueAfterADeviationAHeartbeatOrAChangeOfUsability(t *testing.T) {
	f := newFixture(t)
	r := f.newRelayer()
	wide, old := chain.Bounds{Upper: 51}, chain.Bounds{Age: 181}
	for _, step := range []struct {
		name, price string
		delay       time.Duration
		bounds      chain.Bounds
		isDue       bool
	}{
		{"first price", "100", time.Second, chain.Bounds{}, true},
		{"49 bps", "100.49", time.Second, chain.Bounds{}, false},
		{"50 bps down", "99.5", time.Second, chain.Bounds{}, true},
		{"before the heartbeat", "99.5", 599 * time.Second, chain.Bounds{}, false},
		{"heartbeat", "99.5", time.Second, chain.Bounds{}, true},
		{"bounds at the limits", "99.5", time.Second, chain.Bounds{Lower: 50, Age: 180}, false},
		{"bounds beyond the tolerance", "99.5", time.Second, wide, true},
		{"still unusable", "99.5", time.Second, old, false},
		{"a crash with wide bounds", "90", time.Second, wide, true},
		{"no estimate", "", time.Second, chain.Bounds{}, true},
		{"still no estimate", "", time.Second, chain.Bounds{}, false},
		{"usable again", "90", time.Second, chain.Bounds{}, true},
		{"old evidence", "90", time.Second, old, true},
	} {
		options := newPriceOptions(step.price)
		options.Round = f.network.Tip.Header.Round + uint64(step.delay/time.Second)
		options.Bounds = func(int, int) chain.Bounds { return step.bounds }
		round := f.publishOptions(options)
		require.Equal(t, step.isDue, len(r.settle()) == 1, step.name)
		if step.isDue {
			f.requireRelayed(round)
		}
	}
}

func TestNearlyDuePairsJoinAnUpdate(t *testing.T) {
	f := newFixture(t)
	r := f.newRelayer(func(options *relayer.Options) { options.Policy.Pairs = []string{"BTC-USD", "T4-USD", "T8-USD"} })
	first := f.publishRound(time.Second, "100")
	r.settle()
	prices := []string{"100.5", "100.25", "100.24"}
	second := f.publishOptions(chaintest.Options{Price: func(_, pair int) chain.Price { return must(chain.ParsePrice(prices[pair/4])) }})
	require.Equal(t, []string{"update"}, r.settle())
	f.requireRelayed(second)
	require.Equal(t, second.Header.TimestampMs/1000, f.readPrice(4).Time.Int64())
	require.Equal(t, first.Header.TimestampMs/1000, f.readPrice(8).Time.Int64())
}

func TestKeysAreStoredAlthoughAnUpdateIsAlwaysDue(t *testing.T) {
	f := newFixture(t)
	r := f.newRelayer(func(options *relayer.Options) { options.Policy.StoresKeys = true })
	for _, price := range []string{"100", "110"} {
		f.publishRound(time.Second, price)
		r.step()
		f.mineBlock()
	}
	require.Equal(t, []string{"update"}, r.settle())
	require.Zero(t, f.readState().MissingKeyCount)
	require.EqualValues(t, 2, r.readMetric("transactions_total", "update", "succeeded"))
	require.EqualValues(t, 1, r.readMetric("transactions_total", "keys", "succeeded"))
}

func TestRelayerWithoutPairsKeepsTheVerifierFromExpiring(t *testing.T) {
	f := newFixture(t)
	r := f.newRelayer(func(options *relayer.Options) { options.Policy.Pairs = nil })
	f.publishRound(24*time.Hour, "100")
	require.Empty(t, r.settle())
	round := f.publishRound(time.Second, "100")
	f.mineBlock()
	require.Equal(t, []string{"update"}, r.settle())
	require.True(t, f.readState().IsHeader(&round.Header))
}

func TestStaleRoundIsNotRelayed(t *testing.T) {
	f := newFixture(t)
	r := f.newRelayer()
	f.network.AdvanceClock(time.Minute)
	require.ErrorContains(t, r.Step(t.Context()), "stale")
	require.Zero(t, r.readMetric("transactions_total"))
	require.EqualValues(t, 1, r.readMetric("errors_total", "oracle"))
}

func TestWrongConfigurationEndsTheRelayer(t *testing.T) {
	f := newFixture(t)
	err := f.newRelayer(func(options *relayer.Options) { options.Policy.Pairs = []string{"BTX-USD"} }).Run(t.Context(), time.Second)
	require.ErrorIs(t, err, evm.ErrUnknownPair)
	other := apitest.NewNetwork(4, 1, time.Unix(1, 0)).Genesis
	err = f.newRelayer(func(options *relayer.Options) {
		options.Oracle.Genesis, options.Oracle.TrustExpiredCheckpoint = other, true
	}).Run(t.Context(), time.Second)
	require.ErrorContains(t, err, "the verifier follows another network")
	err = f.newRelayer(func(options *relayer.Options) { options.Verifier = otherAccount.Address }).Step(t.Context())
	require.ErrorContains(t, err, "has no contract")
}

func TestLowBalanceIsReported(t *testing.T) {
	f := newFixture(t)
	r := f.newRelayer()
	r.settle()
	require.Greater(t, r.readMetric("balance_ether"), r.readMetric("min_balance_ether"))
	require.NotContains(t, r.log.String(), "balance is low")

	f.callAnvil("anvil_setBalance", r.Account.Address, (*hexutil.Big)(big.NewInt(params.GWei)))
	round := f.publishRound(time.Second, "100")
	for range 30 {
		require.ErrorContains(t, r.Step(t.Context()), "nsufficient funds")
	}
	require.InDelta(t, 1e-9, r.readMetric("balance_ether"), 1e-18)
	require.EqualValues(t, 1, r.readMetric("min_balance_ether"))
	require.Len(t, regexp.MustCompile("the balance is low").FindAllString(r.log.String(), -1), 1)

	// This balance suffices only if the refusals have not raised the fees.
	f.callAnvil("anvil_setBalance", r.Account.Address, (*hexutil.Big)(big.NewInt(params.Ether/500)))
	r.settle()
	f.requireRelayed(round)
}

func TestEveryDocumentedMetricIsExported(t *testing.T) {
	f := newFixture(t)
	r := f.newRelayer()
	r.settle()
	f.network.AdvanceClock(time.Minute)
	require.Error(t, r.Step(t.Context()))
	var exported []string
	for _, family := range must(r.registry.Gather()) {
		exported = append(exported, family.GetName())
	}
	findNames := func(path string) []string {
		return regexp.MustCompile(`oracle_relay_\w+`).FindAllString(string(must(os.ReadFile(evmtest.GetRepositoryPath(path)))), -1)
	}
	require.Subset(t, exported, append(findNames("docs/guides/contracts.md"), findNames("deploy/relay-alerts.yml")...))
	require.Subset(t, findNames("docs/guides/contracts.md"), exported)
}

func TestLastRoundBeforeAHaltIsRelayedWhileTheVerifierAcceptsIt(t *testing.T) {
	f := newFixture(t)
	round := f.publishRound(time.Second, "70")
	f.network.AdvanceClock(40 * time.Second)
	f.newRelayer().step()
	f.mineBlock()
	f.requireRelayed(round)
}

func TestManyPairsAreSplitIntoSeveralUpdates(t *testing.T) {
	f := newFixtureWithPairs(t, 1200)
	round, r := f.publishRound(time.Second, "100"), f.newRelayer(func(options *relayer.Options) {
		options.Policy.Pairs = f.network.Tip.Committee.Pairs
	})
	require.Equal(t, []string{"update", "update"}, r.settle())
	f.requireRelayed(round)
	require.Equal(t, round.Header.TimestampMs/1000, f.readPrice(1199).Time.Int64())
}

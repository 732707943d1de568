package feed_test

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

var allVendors = []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}

// marketTest connects one validator's feed to the simulator, on synctest's clock.
type marketTest struct {
	market *market.Market
	feed   *feed.Feed
	pairs  []string
}

func startMarketTest(t *testing.T, period time.Duration, validatorIndex int, faults ...market.Fault) *marketTest {
	config := market.DefaultConfig()
	config.Faults = faults
	simulator, err := market.New(config)
	require.NoError(t, err)
	options := feed.Options{Period: period, Transport: feed.HandlerTransport{Handler: simulator.NewHandler()}}
	return &marketTest{
		simulator, feed.StartFeed(t, config.FeedConfig("http://127.0.0.1", validatorIndex), options), market.Pairs(config.Pairs),
	}
}

// requireRound requires an abstention on exactly the pairs at abstainedIndexes, and all other
// prices within 20 bps of the truth, which is the simulator's largest noise plus 200 ms of drift.
func (m *marketTest) requireRound(t *testing.T, abstainedIndexes ...int) {
	t.Helper()
	prices := feed.SampleNextRound(m.feed, m.pairs...)
	for index, truth := range m.market.TruePrices(time.Now()) {
		if slices.Contains(abstainedIndexes, index) {
			require.Equal(t, chain.NoPrice, prices[index], m.pairs[index])
		} else if !(math.Abs(prices[index].Float64()/truth.Float64()-1) < 20e-4) {
			require.Failf(t, "wrong price", "expected %s, got %+v", truth, m.feed.Inspect().Pairs[index])
		}
	}
}

// requireRoundOrBounds is requireRound without abstentions, but a pair for which mayBeUncertain holds needs only bounds around the truth.
func (m *marketTest) requireRoundOrBounds(t *testing.T, mayBeUncertain func(index int) bool) {
	t.Helper()
	feed.SampleNextRound(m.feed, m.pairs...)
	statuses := m.feed.Inspect().Pairs
	for index, truth := range m.market.TruePrices(time.Now()) {
		status := statuses[index]
		if status.Price != chain.NoPrice || !mayBeUncertain(index) {
			require.InEpsilon(t, truth.Float64(), status.Price.Float64(), 20e-4, "%+v", status)
			continue
		}
		require.InEpsilon(t, truth.Float64(), status.Estimate.Float64(), 0.032, "%+v", status)
		isMissed := status.LowerBound.Float64() > truth.Float64()*1.002 || status.UpperBound.Float64() < truth.Float64()/1.002
		require.False(t, isMissed, "expected %s, got %+v", truth, status)
	}
}

func TestPairsFrozenAtEveryVendorAreAbstainedWithinAPeriod(t *testing.T) {
	t.Parallel()
	for validatorIndex, period := range feed.TestPeriods {
		synctest.Test(t, func(t *testing.T) {
			// The second sample is 1 ms more than 4/5 of a period into the freeze.
			start := time.Now().Add(2*period - period*4/5 - time.Millisecond)
			test := startMarketTest(t, period, validatorIndex, market.Fault{
				Kind: market.KindVendorFreeze, Vendors: allVendors, Timestamps: market.TimestampsFresh, PairFraction: 0.3,
				Start: start, Duration: tomlfile.Duration{Duration: 20 * period},
			})
			require.Len(t, test.market.FaultPairs(0), 120)
			frozenIndexes := test.market.FaultPairs(0)
			test.requireRound(t)
			for range 20 {
				test.requireRound(t, frozenIndexes...)
			}
			test.requireRound(t)
		})
	}
}

func TestCrashAndDepegAreReportedInTheNextRound(t *testing.T) {
	t.Parallel()
	for validatorIndex, period := range feed.TestPeriods {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now().Add(2*period - 250*time.Millisecond)
			test := startMarketTest(t, period, validatorIndex,
				market.Fault{Kind: market.KindPriceJump, Start: start, Factor: 1e-6, PairFraction: 0.5},
				market.Fault{Kind: market.KindPriceJump, Start: start, Factor: 0.87, PairFraction: 0.5, Pegged: true})
			test.requireRound(t)
			// A jump by a factor over 3 awaits two later orders.
			for range 3 {
				test.requireRoundOrBounds(t, func(index int) bool { return slices.Contains(test.market.FaultPairs(0), index) })
			}
			for range 3 {
				test.requireRound(t)
			}
		})
	}
}

// listPairsWithoutFinalOrders returns the pegged pairs in which a right vendor has no new order between the last two polls of the next
// round. If the earlier of these polls is the first to show a bias, such a book cannot be told from one that froze before a depeg.
func (m *marketTest) listPairsWithoutFinalOrders(wrongVendor int) (indexes []int) {
	finalPollAt := time.Now().Add(30*time.Second - 200*time.Millisecond)
	for _, vendor := range m.market.ValidatorVendors(0) {
		earlierQuotes := m.market.NewView(vendor, 0).ComputeQuotes(finalPollAt.Add(-time.Second))
		for index, quote := range m.market.NewView(vendor, 0).ComputeQuotes(finalPollAt) {
			hasNewOrder := quote.BidSize > earlierQuotes[index].BidSize || quote.AskSize > earlierQuotes[index].AskSize
			if vendor != wrongVendor && m.market.IsPegged(index) && !hasNewOrder {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

func TestOneFaultyVendorDoesNotMoveTheReport(t *testing.T) {
	t.Parallel()
	for _, fault := range []market.Fault{
		{Kind: market.KindVendorOutage, Mode: market.ModeError},
		{Kind: market.KindVendorOutage, Mode: market.ModeHang},
		{Kind: market.KindVendorOutage, Mode: market.ModeGarbage},
		{Kind: market.KindVendorFreeze, Timestamps: market.TimestampsFresh},
		{Kind: market.KindVendorFreeze, Timestamps: market.TimestampsFrozen},
		{Kind: market.KindVendorOutlier, Probability: 0.5, Factor: 1000},
		{Kind: market.KindVendorBias, BiasBps: 500},
	} {
		for _, vendor := range market.DefaultConfig().ValidatorVendors(0) {
			synctest.Test(t, func(t *testing.T) {
				fault.Vendors, fault.Start = []int{vendor}, time.Now().Add(40*time.Second)
				test := startMarketTest(t, 30*time.Second, 0, fault)
				test.requireRound(t)
				for round := range 9 {
					switch {
					case fault.Kind == market.KindVendorBias && round == 0:
						test.requireRound(t, test.listPairsWithoutFinalOrders(vendor)...)
					case fault.Kind == market.KindVendorOutlier:
						// Only a pegged book can lack a recent order.
						test.requireRoundOrBounds(t, test.market.IsPegged)
					default:
						test.requireRound(t)
					}
				}
				require.NotZero(t, test.market.FaultStatuses()[0].ResponseCount)
			})
		}
	}
}

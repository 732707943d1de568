package feed_test

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/support/tomlfile"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const (
	// The first faultyMemberCount members are faulty under an attack. All weights are equal.
	faultyMemberCount = 39
	quorumMemberCount = 81
	// warmUpRoundCount rounds precede the faults, and are not scored.
	warmUpRoundCount = 10
	// maxUsableWidth is the ratio of the bounds up to which a result counts as bounded.
	maxUsableWidth = 1.05
)

var (
	networkPairCount  = flag.Int("network-pairs", 100, "number of pairs of TestNetworkAccuracy")
	networkRoundCount = flag.Int("network-rounds", 20, "number of scored rounds of TestNetworkAccuracy")
	networkSeedCount  = flag.Uint64("network-seeds", 1, "number of seeds of TestNetworkAccuracy")
)

// truthRange holds the extremes of a true price in the instants that count as simultaneous with a sample.
type truthRange struct{ low, high float64 }

func listTruths(simulator *market.Market, window time.Duration) []truthRange {
	truths := slices.Repeat([]truthRange{{low: math.Inf(1)}}, len(simulator.Pairs()))
	for age := time.Duration(0); age <= window; age += 50 * time.Millisecond {
		for index, price := range simulator.TruePrices(time.Now().Add(-age)) {
			truths[index] = truthRange{min(truths[index].low, price.Float64()), max(truths[index].high, price.Float64())}
		}
	}
	return truths
}

// measureMissBps returns the distance from the bounds of result to r, or 0 if they overlap.
func (r truthRange) measureMissBps(result chain.Result) float64 {
	lower, upper := feed.GetBounds(result)
	return 1e4 * max(0, 1-upper/r.low, lower/r.high-1)
}

// networkScore accumulates the certified results of one scenario and attack.
type networkScore struct {
	accuracy
	// widthsBps has the bounded results.
	widthsBps  []float64
	maxMissBps float64
	// wrongfulCount and missedCount are liquidations of an accountLadder.
	wrongfulCount, missedCount int
}

func (s *networkScore) addLiquidations(ladder *accountLadder, result chain.Result, truth truthRange) {
	ladder.openingPrice = cmp.Or(ladder.openingPrice, truth.low)
	wrongfulCount, missedCount := ladder.liquidateAccounts(result, truth)
	s.wrongfulCount += wrongfulCount
	s.missedCount += missedCount
}

func (s *networkScore) addCertifiedResult(result chain.Result, truth truthRange) {
	s.addResult(result.Price, truth.low, truth.high)
	s.maxMissBps = max(s.maxMissBps, truth.measureMissBps(result))
	if width := result.UpperBound().Float64() / result.LowerBound().Float64(); result.HasBounds() && width <= maxUsableWidth {
		s.widthsBps = append(s.widthsBps, 1e4*(width-1))
	}
}

func (s *networkScore) getBoundedShare() float64 {
	return float64(len(s.widthsBps)) / float64(len(s.errorsBps)+s.unpricedCount)
}

func (s *networkScore) countWrongPrices() int {
	return len(slices.DeleteFunc(slices.Clone(s.errorsBps), func(errorBps float64) bool { return errorBps <= maxErrorBps }))
}

func (s *networkScore) String() string {
	widths := accuracy{errorsBps: s.widthsBps}
	return fmt.Sprintf("results=%d firm=%.2f%% bounded=%.2f%% wrong=%d error_bps=%.1f/%.0f miss_bps=%.0f width_bps=%.0f/%.0f "+
		"wrongful=%d missed=%d",
		len(s.errorsBps)+s.unpricedCount, 100*s.getPricedShare(), 100*s.getBoundedShare(), s.countWrongPrices(),
		s.getErrorBps(0.99), s.getErrorBps(1), s.maxMissBps, widths.getErrorBps(0.5), widths.getErrorBps(0.99),
		s.wrongfulCount, s.missedCount)
}

// attack overwrites the members' reports of one pair. The zero Result is an abstention or an excluded reveal.
// It knows the truth and all honest reports, which a real attacker does not.
type attack func(reports []chain.Result, truth truthRange)

var attacks = []struct {
	name  string
	apply attack
}{
	{"none", func([]chain.Result, truthRange) {}},
	{"abstain", func(reports []chain.Result, _ truthRange) { clear(reports[:faultyMemberCount]) }},
	{"push", pushToExtremeReport},
	{"select_high", func(reports []chain.Result, truth truthRange) { selectReports(reports, truth.high, 1) }},
	{"select_low", func(reports []chain.Result, truth truthRange) { selectReports(reports, truth.low, -1) }},
}

// forgeReports lets the faulty members report estimate with exact bounds, and excludes all but a bare quorum.
func forgeReports(reports []chain.Result, estimate chain.Price) {
	copy(reports, slices.Repeat([]chain.Result{{Estimate: estimate}}, faultyMemberCount))
	clear(reports[quorumMemberCount:])
}

// pushToExtremeReport repeats the honest estimate whose bounds are furthest from the truth.
func pushToExtremeReport(reports []chain.Result, truth truthRange) {
	forgeReports(reports, slices.MaxFunc(reports[faultyMemberCount:], func(first, second chain.Result) int {
		return cmp.Or(cmp.Compare(truth.measureMissBps(first), truth.measureMissBps(second)),
			cmp.Compare(first.LowerBound(), second.LowerBound()))
	}).Estimate)
}

// selectReports forges the nearest wrong price in direction, and excludes the honest reports that support it least.
func selectReports(reports []chain.Result, truth, direction float64) {
	measureSupport := func(report chain.Result) float64 {
		lower, upper := feed.GetBounds(report)
		switch {
		case report.Estimate == chain.NoPrice:
			return math.Inf(-1)
		case direction > 0:
			return lower * report.Estimate.Float64()
		}
		return -upper * report.Estimate.Float64()
	}
	slices.SortFunc(reports[faultyMemberCount:], func(first, second chain.Result) int {
		return cmp.Compare(measureSupport(second), measureSupport(first))
	})
	forged, _ := chain.PriceFromFloat(truth * (1 + direction*(maxErrorBps+1)/1e4))
	forgeReports(reports, forged)
}

func computeAttackedResults(committee *chain.Committee, reports []chain.Report, truths []truthRange, apply attack) []chain.Result {
	reveals, column := make([]*chain.Reveal, len(reports)), make([]chain.Result, len(reports))
	for member := range reveals {
		reveals[member] = &chain.Reveal{Member: member, Report: chain.NewReport(len(truths))}
	}
	for pairIndex, truth := range truths {
		for member, report := range reports {
			column[member] = feed.GetResult(report, pairIndex)
		}
		apply(column, truth)
		for member, reveal := range reveals {
			reveal.Prices[pairIndex], reveal.Bounds[pairIndex] = column[member].Estimate, column[member].Bounds
		}
	}
	return chain.ComputeResults(committee, reveals)
}

// newScenarioConfig starts the faults 5 s before the first scored sample.
func newScenarioConfig(name string, seed uint64) market.Config {
	config := market.NewStreamingConfig()
	config.Seed, config.Pairs, config.MaxQuietMs = int64(seed), *networkPairCount, 1000
	start := time.Now().Add((warmUpRoundCount+1)*networkPeriod - 5*time.Second)
	newFall := func(delay time.Duration, factor float64, duration time.Duration) market.Fault {
		return market.Fault{
			Kind: market.KindPriceJump, Start: start.Add(delay), Factor: factor, Duration: tomlfile.Duration{Duration: duration},
		}
	}
	trend := newFall(time.Minute, 0.8, 15*time.Minute)
	freeze := market.Fault{Kind: market.KindVendorFreeze, Start: start, Vendors: allVendors[:3], Timestamps: market.TimestampsFresh}
	switch name {
	case "frozen_real_rates":
		config.MaxQuietMs = 0
		fallthrough
	case "frozen":
		outlier := market.Fault{Kind: market.KindVendorOutlier, Start: start, Vendors: allVendors[:4], Probability: 0.01, Factor: 1000}
		config.Faults = []market.Fault{freeze, outlier, trend}
	case "one_wrong":
		// Consecutive seeds make each kind of venue wrong in turn.
		config.Faults = []market.Fault{{Kind: market.KindVendorBias, Start: start, Vendors: []int{int(seed % 5)}, BiasBps: -300}, trend}
	case "dispersed_crash":
		config.Faults = []market.Fault{{Kind: market.KindVendorDispersion, Start: start, Vendors: allVendors, SpreadBps: 300}, trend}
	case "wide_crash":
		spread := market.Fault{Kind: market.KindVendorSpread, Start: start, Vendors: allVendors, SpreadBps: 150}
		config.Faults = []market.Fault{spread, newFall(0, 0.7, 5*time.Minute)}
	case "depeg":
		depeg := newFall(time.Minute, 0.88, 5*time.Minute)
		depeg.Pegged = true
		config.USDTVendors, config.Faults = []int{0, 1, 4, 8}, []market.Fault{depeg}
	}
	return config
}

// scoreScenario returns a score for each of attacks.
func scoreScenario(t *testing.T, name string, hasSameVendors bool) []networkScore {
	committee := chaintest.NewBuilder(networkMemberCount, *networkPairCount, 1).Tip.Committee
	scores := make([]networkScore, len(attacks))
	for seed := *firstSeed; seed < *firstSeed+*networkSeedCount; seed++ {
		synctest.Test(t, func(t *testing.T) {
			n := startNetwork(t, newScenarioConfig(name, seed), hasSameVendors)
			for range warmUpRoundCount {
				n.sampleRound()
			}
			ladders := make([]accountLadder, len(attacks)**networkPairCount)
			for range *networkRoundCount {
				reports := n.sampleRound()
				truths := listTruths(n.market, 400*time.Millisecond)
				for attackIndex, current := range attacks {
					for pairIndex, result := range computeAttackedResults(committee, reports, truths, current.apply) {
						scores[attackIndex].addCertifiedResult(result, truths[pairIndex])
						scores[attackIndex].addLiquidations(&ladders[attackIndex*len(truths)+pairIndex], result, truths[pairIndex])
					}
				}
			}
		})
	}
	return scores
}

// minFirmShares are just below the least shares of the measured seeds. The default seed makes the busiest vendor wrong.
var minFirmShares = map[string]float64{"healthy": 0.98, "frozen": 0.89, "frozen_real_rates": 0.81, "one_wrong": 0.95, "depeg": 0.95}

// TestNetworkAccuracy streams simulated books to the feeds of 120 members, and certifies their reports with chain.ComputeResults.
func TestNetworkAccuracy(t *testing.T) {
	if !*isLong {
		t.Skip("needs -long")
	}
	for _, name := range []string{"healthy", "frozen", "frozen_real_rates", "one_wrong", "depeg", "wide_crash", "dispersed_crash"} {
		for _, hasSameVendors := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/same_vendors=%t", name, hasSameVendors), func(t *testing.T) {
				t.Parallel()
				scores := scoreScenario(t, name, hasSameVendors)
				for index := range scores {
					t.Logf("%s/%s: %s", t.Name(), attacks[index].name, &scores[index])
					assert.Zero(t, scores[index].countWrongPrices(), attacks[index].name)
					assert.Less(t, scores[index].maxMissBps, float64(maxErrorBps), attacks[index].name)
					assert.Zero(t, scores[index].wrongfulCount, attacks[index].name)
				}
				assert.GreaterOrEqual(t, scores[0].getBoundedShare(), map[bool]float64{false: 0.995, true: 0.95}[hasSameVendors])
				if !hasSameVendors {
					assert.GreaterOrEqual(t, scores[0].getPricedShare(), minFirmShares[name])
				}
				if name == "wide_crash" && *networkRoundCount >= 20 {
					// The target is 3,000 in 4,000 results.
					assert.LessOrEqual(t, float64(scores[0].missedCount), 0.75*float64(len(scores[0].errorsBps)+scores[0].unpricedCount))
				}
				if name == "healthy" {
					assert.LessOrEqual(t, scores[0].getErrorBps(0.99), 5.0)
				}
			})
		}
	}
}

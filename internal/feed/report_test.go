package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed/stream"
)

func TestCrashWithWideSpreadsHasBoundsInEveryRound(t *testing.T) {
	getPrice := func(elapsed time.Duration) float64 { return interpolate(100, 70, time.Minute, 5*time.Minute, elapsed) }
	for _, spreadBps := range []float64{150, 400} {
		synctest.Test(t, func(t *testing.T) {
			g := startGapTest(t, func(_ int, elapsed time.Duration) stream.Quote { return newBook(getPrice(elapsed), spreadBps, elapsed) })
			for elapsed := gapPeriod; elapsed <= 20*gapPeriod; elapsed += gapPeriod {
				requirePrice(t, 0, g.sampleAt(elapsed))
				requireBounds(t, g.feed, getPrice(elapsed), 1.05*spreadBps)
			}
		})
	}
}

// An estimate from fewer than two vendors would count toward the quorum for a frozen price.
func TestMemberWithAtMostOneLiveVendorGivesNoEstimate(t *testing.T) {
	for liveCount := range 3 {
		synctest.Test(t, func(t *testing.T) {
			g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
				if vendorIndex >= liveCount {
					elapsed = min(elapsed, time.Minute)
				}
				return newStreamQuote(100, elapsed)
			})
			g.sampleAt(3 * time.Minute)
			report := g.feed.Sample([]string{"X-USD"})
			require.Equal(t, liveCount == 2, report.Prices[0] != chain.NoPrice, "%d live vendors", liveCount)
			require.False(t, report.Closed.Has(0))
		})
	}
}

// Two quiet books freeze at 100, and still look live. The third falls.
func TestEstimateFollowsAMoveThatStoppedBooksMayHaveMissed(t *testing.T) {
	for _, truth := range []float64{99.4, 85} {
		synctest.Test(t, func(t *testing.T) {
			g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
				if vendorIndex == 2 {
					return newStreamQuote(interpolate(100, truth, ambiguousFaultAt+time.Second, 1, elapsed), elapsed)
				}
				return newStreamQuote(100, min(elapsed, ambiguousFaultAt).Truncate(time.Minute))
			})
			requirePrice(t, 0, g.sampleAt(ambiguousFaultAt+gapPeriod))
			requirePrice(t, truth, g.feed.Inspect().Pairs[0].Estimate)
		})
	}
}

func TestBusyWideBooksDoNotDateTheBoundsOfQuietNarrowOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wide := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"X-USD": newBook(100, 150, elapsed)} })
		s := startScriptedTest(t, wide, wide, newQuietVendor(), newQuietVendor())
		requirePrice(t, 100, s.sampleUntil(2*time.Minute))
		require.InDelta(t, 7500, *s.feed.Inspect().Pairs[0].EvidenceAgeMs, 500)
	})
}

func TestInspectionCountsTheFailuresThatEachPairSurvives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const converted = "\nconvert_via = 'USDT-USD'"
		config := ParseConfig(t,
			"[feed.pairs.USDT-USD]\nmin_sources = 1\n"+FormatSources("a"+converted, "b"+converted, "c"+converted, "rate"))
		tether := serveMoving(map[string]float64{"BTC-USDT": 100, "ETH-BTC": 0.04})
		f := StartMockFeed(t, time.Second, config, MockVendors{
			"a": tether, "b": tether, "c": tether, "rate": serveMoving(map[string]float64{"USDT-USD": 1, "ETH-BTC": 0.04}),
		})
		f.SetPairs([]string{"BTC-USD", "ETH-BTC"})
		// The second pair is pending, so it is shown although it is not sampled.
		SampleNextRound(f, "BTC-USD")
		inspection := f.Inspect()
		require.Equal(t, []any{0, []string{"rate"}}, []any{inspection.Pairs[0].SurvivedFailures, inspection.Pairs[0].DependsOn})
		require.Equal(t, 2, inspection.Pairs[1].SurvivedFailures)
		require.Contains(t, inspection.Warnings[1], "convert_via USDT-USD depends on rate")
	})
}

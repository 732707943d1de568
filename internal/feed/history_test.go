package feed

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed/liveness"
)

// In these tests, an earlier event once changed the judgment of a later one.

// serveBetween serves special from start to end after virtualStart, and normal at other times.
func serveBetween(start, end time.Duration, normal, special http.HandlerFunc) http.HandlerFunc {
	return switchAfter(start, normal, switchAfter(end, special, normal))
}

// computeBusyQuotes returns prices that differ for each value of elapsed.
func computeBusyQuotes(pairs []string, elapsed time.Duration) map[string]any {
	quotes := map[string]any{}
	for _, pair := range pairs {
		quotes[pair] = 100 + elapsed.Seconds()*1e-3
	}
	return quotes
}

// requireRepeatedFreezesUnpriced runs cycles that are healthy for their first half. In the last cycle, only one pair freezes.
func requireRepeatedFreezesUnpriced(t *testing.T, period, halfCycle time.Duration) {
	const cycleCount = 5
	pairs := generatePairs(20)
	vendor := serveQuotes(func() map[string]any {
		elapsed := time.Since(virtualStart)
		frozenAt := min(elapsed, (elapsed-1).Truncate(2*halfCycle)+halfCycle)
		if elapsed <= 2*(cycleCount-1)*halfCycle {
			return computeBusyQuotes(pairs, frozenAt)
		}
		quotes := computeBusyQuotes(pairs, elapsed)
		quotes[pairs[0]] = computeBusyQuotes(pairs, frozenAt)[pairs[0]]
		return quotes
	})
	f := StartMockFeed(t, period, Config{}, MockVendors{"a": vendor, "b": vendor, "c": vendor})
	for half := range 2 * cycleCount {
		for round := range halfCycle / period {
			isPriced := SampleNextRound(f, pairs...)[0] != chain.NoPrice
			require.Equal(t, half%2 == 0, isPriced, "cycle %d, round %d", half/2, round)
		}
	}
}

func TestRepeatedFreezesAreNotLearnedAsUsualSilence(t *testing.T) {
	runAtEachPeriod(t, func(t *testing.T, period time.Duration) { requireRepeatedFreezesUnpriced(t, period, time.Minute) })
}

// One quote alone cannot tell a freeze of 24 s from a lull.
func TestShortFreezesOfAWholeSourceAreNotLearned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { requireRepeatedFreezesUnpriced(t, 4*time.Second, 24*time.Second) })
}

// serveThinPair serves a pair that trades once in 5 minutes, at offset.
func serveThinPair(symbol string, offset time.Duration) http.HandlerFunc {
	return serveWithMovingPair(func() map[string]any {
		return map[string]any{symbol: 100 + float64((time.Since(virtualStart)+5*time.Minute-offset)/(5*time.Minute))*1e-4}
	})
}

func TestTradeJustBeforeACrashOutvotesItForOneRoundAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period, crashAt = 30 * time.Second, 10*time.Minute + 15*time.Second
		thin := serveThinPair("BTC-USD", 12*time.Second)
		f := StartMockFeed(t, period, Config{}, MockVendors{
			"a": thin, "b": thin, "c": switchAfter(crashAt, serveBitcoin(100), serveBitcoin(80)),
		})
		for range crashAt / period {
			SampleNextRound(f, "BTC-USD")
		}
		requireRounds(t, f, "BTC-USD", 0, 0, 0, 0, 0)
	})
}

func TestThinConvertedQuotesDoNotOutvoteADirectOneAfterADepeg(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period, depegAt = 30 * time.Second, 12*time.Minute + 15*time.Second
		const converted, rateOnly = "\nconvert_via = 'USDT-USD'\nexclude_pairs = ['USDT-USD']", "\npairs = ['USDT-USD']"
		tether := serveThinPair("X-USDT", time.Minute)
		rate := switchAfter(depegAt, serveMoving(map[string]float64{"USDT-USD": 1}), serveMoving(map[string]float64{"USDT-USD": 0.9}))
		f := StartMockFeed(t, period, ParseConfig(t, FormatSources("a"+converted, "b"+converted, "c", "x"+rateOnly, "y"+rateOnly)),
			MockVendors{"a": tether, "b": tether, "c": serveThinPair("X-USD", 0), "x": rate, "y": rate})
		for range depegAt/period - 1 {
			SampleNextRound(f, "X-USD")
		}
		requireRounds(t, f, "X-USD", 100, 0, 0, 0)
	})
}

func TestDissentOnOnePairDoesNotDateItOnAnotherPairOfTheSameSymbol(t *testing.T) {
	for _, pairs := range [][]string{{"X-USDT", "X-USD"}, {"X-USD", "X-USDT"}} {
		synctest.Test(t, func(t *testing.T) {
			// Source c is always wrong on X-USDT, and the two quiet sources trade after that has begun.
			// Its converted quote agrees on X-USD.
			const period = 30 * time.Second
			const direct = "\npairs = ['X-USD', 'USDT-USD']"
			quiet, busy := serveThinPair("X-USDT", time.Minute), serveMoving(map[string]float64{"X-USD": 110, "USDT-USD": 1})
			f := StartMockFeed(t, period, ParseConfig(t, FormatSources("a", "b", "c\nconvert_via = 'USDT-USD'", "x"+direct, "y"+direct)),
				MockVendors{"a": quiet, "b": quiet, "c": serveMoving(map[string]float64{"X-USDT": 110}), "x": busy, "y": busy})
			for range 14 {
				SampleNextRound(f, pairs...)
			}
			require.NotContains(t, SampleNextRound(f, pairs...), chain.NoPrice, pairs)
		})
	}
}

func TestEndOfOneVendorsFreezeLeavesQuietPairsPriced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period, freezeAt, freezeEnd = 4 * time.Second, 11 * time.Minute, 12 * time.Minute
		pairs := generatePairs(21)
		newVendor := func(frozenPairs []string) http.HandlerFunc {
			return serveQuotes(func() map[string]any {
				quotes := computeBusyQuotes(pairs, time.Since(virtualStart))
				quotes[pairs[0]] = 100 + float64(time.Since(virtualStart)/(5*time.Minute))*1e-4
				for _, pair := range frozenPairs {
					quotes[pair] = 100
				}
				return quotes
			})
		}
		healthy := newVendor(nil)
		f := StartMockFeed(t, period, Config{}, MockVendors{
			"a": serveBetween(freezeAt, freezeEnd, healthy, newVendor(pairs[1:15])), "b": healthy, "c": healthy,
		})
		for range freezeAt / period {
			SampleNextRound(f, pairs...)
		}
		for round := range 30 {
			require.NotContains(t, SampleNextRound(f, pairs...), chain.NoPrice, "round %d", round)
		}
	})
}

func TestRepeatedFreezesOfOneBusyPairAreNotLearnedAsUsualSilence(t *testing.T) {
	runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
		const cycleCount, healthyDuration, cycleDuration = 5, 2 * time.Minute, 3 * time.Minute
		vendor := serveWithMovingPair(func() map[string]any {
			elapsed := time.Since(virtualStart)
			return computeBusyQuotes([]string{"BTC-USD"}, min(elapsed, (elapsed-1).Truncate(cycleDuration)+healthyDuration))
		})
		f := StartMockFeed(t, period, Config{}, MockVendors{"a": vendor, "b": vendor, "c": vendor})
		for cycle := range cycleCount {
			for round := range cycleDuration / period {
				isPriced := SampleNextRound(f, "BTC-USD")[0] != chain.NoPrice
				require.Equal(t, round < healthyDuration/period, isPriced, "cycle %d, round %d", cycle, round)
			}
		}
	})
}

func TestThinConvertedQuotesAreNotMultipliedByALaterRate(t *testing.T) {
	const period, depegAt = 30 * time.Second, 12*time.Minute + 15*time.Second
	const converted, rateOnly = "\nconvert_via = 'USDT-USD'\nexclude_pairs = ['USDT-USD']", "\npairs = ['USDT-USD']"
	for name, tradeOffset := range map[string]time.Duration{
		"trade in an earlier round": time.Minute,
		"trade in the same round":   2*time.Minute + 10*time.Second,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				tether := serveThinPair("X-USDT", tradeOffset)
				rate := switchAfter(depegAt, serveMoving(map[string]float64{"USDT-USD": 1}),
					serveMoving(map[string]float64{"USDT-USD": 0.9}))
				config := ParseConfig(t,
					"feed.max_unchanged = '10m'\n"+FormatSources("a"+converted, "b"+converted, "x"+rateOnly, "y"+rateOnly))
				f := StartMockFeed(t, period, config,
					MockVendors{"a": tether, "b": tether, "x": rate, "y": rate})
				for range depegAt/period - 1 {
					SampleNextRound(f, "X-USD")
				}
				requirePrice(t, 100, SampleNextReport(f, "X-USD").Prices[0])
				requireRounds(t, f, "X-USD", 0, 0, 0, 0, 0, 0)
				require.Contains(t, listStates(f), liveness.StateRateMoved)
				time.Sleep(2 * time.Minute)
				SampleNextRound(f, "X-USD")
				requireRounds(t, f, "X-USD", 90, 90)
			})
		})
	}
}

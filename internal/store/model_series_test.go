package store

import (
	"math"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

// checkSeries compares ScanPair and ScanCandles, in all of time and in a random part, with a walk over the branch.
func (c storeChecker) checkSeries() {
	genesis, pair := c.Tip.Genesis, modelPairs[c.random.IntN(len(modelPairs))]
	durationMs := genesis.SampleTimeMs(c.store.LatestHeader().Round+3) - genesis.GenesisTimeMs
	startMs := genesis.GenesisTimeMs + c.random.Int64N(durationMs)/500*500
	for _, limits := range [][2]int64{{genesis.GenesisTimeMs - 1000, math.MaxInt64}, {startMs, startMs + 1 + c.random.Int64N(durationMs)}} {
		c.checkSamples(pair, limits[0], limits[1])
		c.checkCandles(pair, limits[0], limits[1], []int64{700, 5000, 21_000, math.MaxInt64}[c.random.IntN(4)])
	}
}

// getResult returns the zero result for an uncertified round.
func (c storeChecker) getResult(round *chain.Round, pair string) (result chain.Result, isListed bool) {
	pairIndex := c.Committees[round.Header.CommitteeHash].FindPair(pair)
	if pairIndex >= 0 && round.IsCertified() {
		result = round.Results[pairIndex]
	}
	return result, pairIndex >= 0
}

// listRoundsBetween returns the stored rounds in a range of time, and nil for each one that is not stored.
func (c storeChecker) listRoundsBetween(fromMs, lastMs int64) (rounds []*chain.Round) {
	for position, round := range c.branch {
		if fromMs <= round.Header.TimestampMs && round.Header.TimestampMs <= lastMs {
			rounds = append(rounds, c.stored[uint64(position+1)])
		}
	}
	return rounds
}

func (c storeChecker) checkSamples(pair string, fromMs, toMs int64) {
	var samples, expected []PairSample
	err := c.store.ScanPair(c.t.Context(), pair, fromMs, toMs, func(sample PairSample) bool {
		samples = append(samples, sample)
		return true
	})
	isRefused := c.isRefused(err)
	require.True(c.t, err == nil || isRefused, err)
	for _, round := range c.listRoundsBetween(fromMs, toMs-1) {
		if round == nil {
			require.Error(c.t, err)
			break
		}
		if result, isListed := c.getResult(round, pair); isListed && (!isRefused || len(expected) < len(samples)) {
			h := &round.Header
			expected = append(expected, PairSample{h.Round, h.PreviousRound, h.Height, h.TimestampMs, h.Incarnation,
				round.IsCertified(), result})
		}
	}
	require.Equal(c.t, expected, samples)
}

func (c storeChecker) checkCandles(pair string, fromMs, toMs, intervalMs int64) {
	nextMs, newestMs := fromMs, c.store.LatestHeader().TimestampMs
	err := c.store.ScanCandles(c.t.Context(), pair, fromMs, toMs, intervalMs, func(candle Candle) bool {
		require.Equal(c.t, nextMs, candle.StartMs)
		nextMs += min(intervalMs, toMs-nextMs)
		rounds := c.listRoundsBetween(candle.StartMs, nextMs-1)
		expected := c.computeCandle(pair, rounds, candle.StartMs, nextMs-1)
		mayChange := slices.ContainsFunc(rounds, func(round *chain.Round) bool { return round == nil || !round.IsCertified() })
		expected.IsComplete = !mayChange && nextMs-1 <= newestMs
		if !c.isComplete && !candle.IsComplete {
			expected.IsComplete, expected.HasUnknownRounds, expected.SkippedCount = false, candle.HasUnknownRounds, candle.SkippedCount
		}
		require.Equal(c.t, expected, candle)
		return true
	})
	if !c.isRefused(err) {
		require.NoError(c.t, err)
		require.True(c.t, nextMs == toMs || nextMs > newestMs || len(c.branch) == 0, "the candles end at %d", nextMs)
	}
}

func (c storeChecker) computeCandle(pair string, rounds []*chain.Round, startMs, lastMs int64) Candle {
	candle := Candle{StartMs: startMs}
	var prices []CandlePrice
	for _, round := range slices.DeleteFunc(slices.Clone(rounds), func(round *chain.Round) bool { return round == nil }) {
		switch result, isListed := c.getResult(round, pair); {
		case !round.IsCertified():
			candle.HasUnknownRounds = true
		case !isListed:
			candle.UnlistedCount++
		case !result.IsPriced():
			candle.UnpricedCount++
		default:
			prices = append(prices, CandlePrice{Price: result.Price, Round: round.Header.Round})
		}
	}
	if candle.PricedCount = uint64(len(prices)); len(prices) > 0 {
		comparePrices := func(a, b CandlePrice) int { return int(a.Price) - int(b.Price) }
		candle.Open, candle.Close = prices[0], prices[len(prices)-1]
		candle.High, candle.Low = slices.MaxFunc(prices, comparePrices), slices.MinFunc(prices, comparePrices)
	}
	var previousMs int64
	for _, round := range c.branch {
		for number := max(round.Header.PreviousRound+1, round.Header.Incarnation); number < round.Header.Round; number++ {
			timeMs := min(max(c.Tip.Genesis.SampleTimeMs(number), previousMs), round.Header.TimestampMs)
			if startMs <= timeMs && timeMs <= lastMs {
				candle.SkippedCount++
			}
		}
		previousMs = round.Header.TimestampMs
		if header := &round.Header; header.IsUnknown(header.PreviousRound + 1) {
			firstDueMs, lastDueMs := c.Tip.Genesis.SampleTimeMs(header.PreviousRound+1), c.Tip.Genesis.SampleTimeMs(header.Incarnation-1)
			candle.HasUnknownRounds = candle.HasUnknownRounds || firstDueMs <= lastMs && startMs <= lastDueMs
		}
	}
	return candle
}

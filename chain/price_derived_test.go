package chain_test

import (
	"encoding/json"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func drawPrice(random *rand.Rand) chain.Price {
	return chain.MinPrice + chain.Price(random.Uint32N(uint32(chain.MaxPrice)))
}

// requireVectors compares vectors with a file in testdata, against which other SDKs test too.
func requireVectors(t *testing.T, name string, vectors any) {
	t.Helper()
	data, err := json.Marshal(vectors)
	require.NoError(t, err)
	path := filepath.Join("testdata", name)
	if *updateVectors {
		require.NoError(t, os.WriteFile(path, append(data, '\n'), 0o644))
	}
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.JSONEq(t, string(stored), string(data))
}

// requireRounded checks that decimal is within half a unit of the 18th digit of exact.
func requireRounded(t *testing.T, exact *big.Rat, decimal chain.Decimal) {
	t.Helper()
	difference := new(big.Rat).Sub(exact, decimal.Rat())
	require.LessOrEqual(t, difference.Abs(difference).Quo(difference, exact).Cmp(big.NewRat(5, 1e18)), 0, "%s for %s", decimal, exact)
}

func TestDecimalsCompareAndConvertExactly(t *testing.T) {
	random, previous := rand.New(rand.NewPCG(1, 0)), chain.Decimal{}
	for range 2000 {
		value := drawPrice(random).Value()
		exact, _ := new(big.Rat).SetString(value.String())
		require.Zero(t, exact.Cmp(value.Rat()))
		require.Equal(t, value, chain.MustParseDecimal(value.String()))
		require.Equal(t, exact.Cmp(previous.Rat()), value.Cmp(previous))
		approximation, _ := exact.Float64()
		require.InEpsilon(t, approximation, value.Float64(), 1e-15)
		previous = value
	}
	price, err := chain.ParsePrice("49998.995")
	require.NoError(t, err)
	for threshold, expected := range map[string]int{"80000": -1, "0": 1, "4.9998995e4": 0, "49998.9950000000001": -1,
		"049998.9949999999999000": 1} {
		require.Equal(t, expected, price.Value().Cmp(chain.MustParseDecimal(threshold)), threshold)
	}
	for _, text := range []string{"", ".", "-1", "1/3", "0x10", "1,000", "1e999", "NaN", "1.000000000000000001", strings.Repeat("1", 300)} {
		_, err := chain.ParseDecimal(text)
		require.Error(t, err, text)
	}
}

func TestRatesFollowTheListing(t *testing.T) {
	pairs := []string{"BTC-USD", "ETH-USD", "USD-JPY", "SOL-ETH", "SOL-BTC", "ETH-EUR", "BTC-EUR", "XAU-CHF"}
	committee := chaintest.NewBuilder(4, 1, 1).NewCommittee(0, 4, pairs)
	results := make([]chain.Result, len(pairs))
	for index, value := range []float64{60000, 2000, 150.12345, 0.05, 0.002, 1800, 54000, 0} {
		if price, err := chain.PriceFromFloat(value); err == nil {
			results[committee.FindPair(pairs[index])] = chain.Result{Price: price, Low: price - 1, High: price + 1}
		}
	}
	inputs, rates := map[string]format1Result{}, map[string]*chain.Rate{}
	for index, pair := range committee.Pairs {
		inputs[pair] = newFormat1Result(results[index])
	}
	for pair, expected := range map[string]string{
		"BTC-USD": "60000", "USD-ETH": "0.0005", "ETH-BTC": "0.0333333333333333333", "BTC-JPY": "9007407",
		"JPY-ETH": "0.00000333059225590672210", "SOL-USD": "120", "USD-EUR": "0.9",
	} {
		rate, _ := committee.ComputeRate(results, pair)
		rates[pair] = rate
		requireRounded(t, rate.Rat(), rate.Value)
		require.Equal(t, chain.MustParseDecimal(expected), rate.Value, "%s is %s", pair, rate.Value)
		require.Equal(t, []int{-1, 1}, []int{rate.Low.Cmp(rate.Value), rate.High.Cmp(rate.Value)}, pair)
	}
	for pair, expected := range map[string]string{"CHF-XAU": "XAU-CHF", "SOL-JPY": "", "BTC-BTC": "", "NOPE-USD": ""} {
		rate, unpricedPair := committee.ComputeRate(results, pair)
		require.Nil(t, rate)
		require.Equal(t, expected, unpricedPair, pair)
	}
	requireVectors(t, "rates.json", map[string]any{"results": inputs, "rates": rates})
}

// The reference looks up the price of every millisecond on its own.
func TestAverageMatchesReference(t *testing.T) {
	genesis, random := &chain.Genesis{GenesisTimeMs: 1000, PeriodMs: 10, MaxClockSkewMs: 5}, rand.New(rand.NewPCG(1, 0))
	seenReasons := map[chain.GapReason]bool{}
	var vectors []any
	for range 200 {
		headers, prices, isListed := drawRounds(random, genesis)
		fromMs, toMs := 1000+random.Int64N(40), headers[9].TimestampMs-random.Int64N(40)
		averager := chain.NewAverager(genesis, "BTC-USD", fromMs, toMs)
		var rounds []any
		for index := 0; !averager.IsComplete(); index++ {
			rounds = append(rounds, map[string]any{"round": headers[index].Round, "timestamp_ms": headers[index].TimestampMs,
				"price": prices[index], "listed": isListed[index]})
			averager.AddRound(&headers[index], prices[index], isListed[index])
		}
		average, uncoveredTimes := averager.ComputeAverage(), map[int64]bool{}
		vectors = append(vectors, map[string]any{"rounds": rounds, "expected": average})
		for _, gap := range average.Gaps {
			for seenReasons[gap.Reason] = true; gap.FromMs < gap.ToMs; gap.FromMs++ {
				uncoveredTimes[gap.FromMs] = true
			}
		}
		sum := new(big.Rat)
		for timeMs, index := fromMs, -1; timeMs < toMs; timeMs++ {
			for headers[index+1].TimestampMs <= timeMs {
				index++
			}
			isCovered := index >= 0 && prices[index] != chain.NoPrice && !genesis.IsStale(genesis.QuoteTimeMs(&headers[index]), timeMs+1) &&
				(headers[index+1].Round == headers[index].Round+1 || timeMs < headers[index].TimestampMs+genesis.PeriodMs)
			if require.Equal(t, !isCovered, uncoveredTimes[timeMs]); isCovered {
				sum.Add(sum, prices[index].Value().Rat())
			}
		}
		if require.Equal(t, toMs-fromMs, average.CoveredMs+int64(len(uncoveredTimes))); average.CoveredMs > 0 {
			requireRounded(t, sum.Quo(sum, big.NewRat(average.CoveredMs, 1)), average.Value)
		}
	}
	require.Len(t, seenReasons, 5)
	requireVectors(t, "averages.json", map[string]any{"genesis_time_ms": genesis.GenesisTimeMs, "period_ms": genesis.PeriodMs,
		"max_clock_skew_ms": genesis.MaxClockSkewMs, "cases": vectors[:12]})
}

func drawRounds(random *rand.Rand, genesis *chain.Genesis) ([]chain.Header, []chain.Price, []bool) {
	headers, prices, isListed := make([]chain.Header, 10), make([]chain.Price, 10), make([]bool, 10)
	for index, previous := 0, (chain.Header{}); index < len(headers); index++ {
		round := previous.Round + []uint64{1, 1, 1, 5}[random.IntN(4)]
		headers[index] = chain.Header{Round: round,
			TimestampMs: max(previous.TimestampMs+1, genesis.SampleTimeMs(round)+[]int64{0, -3, 2, 40}[random.IntN(4)])}
		if previous, isListed[index] = headers[index], random.IntN(8) > 0; isListed[index] && random.IntN(6) > 0 {
			prices[index] = drawPrice(random)
		}
	}
	return headers, prices, isListed
}

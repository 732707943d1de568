package market

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

var testTime = time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC)

func newTestMarket(t testing.TB, faults ...Fault) *Market {
	config := DefaultConfig()
	config.Faults = faults
	m, err := New(config)
	require.NoError(t, err)
	return m
}

type quoteSet struct {
	prices       []float64
	timestampsMs []int64
}

func getQuotes(m *Market, vendor int, node uint64, at time.Time) (quotes quoteSet) {
	for _, quote := range m.NewView(vendor, node).ComputeQuotes(at) {
		quotes.prices = append(quotes.prices, quote.Last)
		quotes.timestampsMs = append(quotes.timestampsMs, quote.TimestampMs)
	}
	return quotes
}

// sumSquaredBps adds up the squared log ratios of the floating pairs, and requires equal pegged ones.
func sumSquaredBps(t *testing.T, m *Market, first, second []float64) (sum float64) {
	for index := range first {
		if m.IsPegged(index) {
			require.Equal(t, first[index], second[index])
		} else {
			sum += math.Pow(1e4*math.Log(first[index]/second[index]), 2)
		}
	}
	return sum
}

func TestPairsAreValidAndDistinctInEveryShape(t *testing.T) {
	pairs := Pairs(chain.MaxPairs)
	assert.Equal(t, "BTC-USD", pairs[0])
	assert.Equal(t, pairs[:400], Pairs(400))
	symbols := map[string]bool{}
	for index, pair := range pairs {
		normalized, err := chain.NormalizePair(pair)
		require.NoError(t, err)
		require.Equal(t, pair, normalized)
		require.NoError(t, tomlfile.CheckRange(pair, getListing(index).basePrice, 1e-9, 1e9))
		symbols[strings.Replace(pair, "-", "", 1)] = true
	}
	assert.Len(t, symbols, len(pairs))
}

func TestTruePricesDependOnlyOnSeedAndTime(t *testing.T) {
	first := newTestMarket(t)
	second := newTestMarket(t)
	second.TruePrices(testTime.Add(time.Hour))
	assert.Equal(t, first.TruePrices(testTime), second.TruePrices(testTime))
	config := DefaultConfig()
	config.Seed++
	reseeded, err := New(config)
	require.NoError(t, err)
	assert.NotEqual(t, first.TruePrices(testTime)[0], reseeded.TruePrices(testTime)[0])
}

func TestVolatilityGrowsWithTheSquareRootOfTime(t *testing.T) {
	m := newTestMarket(t)
	// The last start is one tick before a boundary of the walk's top level.
	boundary := time.UnixMilli(int64(getTick(testTime)>>walkLevels<<walkLevels-1) * tickMs)
	for _, interval := range []time.Duration{200 * time.Millisecond, 30 * time.Second, time.Hour} {
		sum := sumSquaredBps(t, m, m.computeTruePrices(boundary), m.computeTruePrices(boundary.Add(interval)))
		for index := range 49 {
			start := testTime.Add(time.Duration(index) * 3701 * time.Second)
			sum += sumSquaredBps(t, m, m.computeTruePrices(start), m.computeTruePrices(start.Add(interval)))
		}
		assert.InEpsilon(t, 10*math.Sqrt(interval.Seconds()/30), math.Sqrt(sum/(50*380)), 0.03, interval)
	}
}

func TestNoiseIsIndependentBetweenNodesAndVendors(t *testing.T) {
	m := newTestMarket(t)
	var truthSum, nodeSum, vendorSum float64
	for node := range uint64(50) {
		prices := getQuotes(m, 0, node, testTime).prices
		truthSum += sumSquaredBps(t, m, prices, m.computeTruePrices(testTime))
		nodeSum += sumSquaredBps(t, m, prices, getQuotes(m, 0, node+1, testTime).prices)
		vendorSum += sumSquaredBps(t, m, prices, getQuotes(m, 1, node, testTime).prices)
	}
	assert.InEpsilon(t, 25, truthSum/(50*380), 0.05)
	assert.InEpsilonSlice(t, []float64{50, 50}, []float64{nodeSum / (50 * 380), vendorSum / (50 * 380)}, 0.05)
}

func TestPriceJumpMovesTheSelectedPairsAndStays(t *testing.T) {
	healthy := newTestMarket(t)
	for isPegged, expectedCount := range map[bool]int{false: 95, true: 5} {
		m := newTestMarket(
			t,
			Fault{
				Kind:         KindPriceJump,
				Start:        testTime,
				Duration:     tomlfile.Duration{Duration: 10 * time.Second},
				Factor:       0.01,
				PairFraction: 0.25,
				Pegged:       isPegged,
			},
		)
		require.Len(t, m.FaultPairs(0), expectedCount)
		for elapsed, factor := range map[time.Duration]float64{-time.Second: 1, 5 * time.Second: 0.1, time.Hour: 0.01} {
			expected := healthy.computeTruePrices(testTime.Add(elapsed))
			for _, index := range m.FaultPairs(0) {
				require.Equal(t, isPegged, m.IsPegged(index))
				expected[index] *= factor
			}
			assert.InEpsilonSlice(t, expected, m.computeTruePrices(testTime.Add(elapsed)), 1e-9)
		}
	}
}

func TestFreezeIsIdenticalOnEveryHostAndEnds(t *testing.T) {
	for _, timestamps := range []string{TimestampsFrozen, TimestampsFresh} {
		freeze := Fault{
			Kind:         KindVendorFreeze,
			Start:        testTime,
			Duration:     tomlfile.Duration{Duration: time.Hour},
			Vendors:      []int{1, 2},
			Timestamps:   timestamps,
			PairFraction: 0.3,
		}
		outliers := Fault{Kind: KindVendorOutlier, Start: testTime, Vendors: []int{2}, Probability: 1, Factor: 10}
		m := newTestMarket(t, freeze)
		later := testTime.Add(59 * time.Minute)
		first := getQuotes(m, 1, 0, testTime.Add(time.Second))
		second := getQuotes(newTestMarket(t, freeze, outliers), 2, 7, later)
		for index := range first.prices {
			isFrozen := slices.Contains(m.FaultPairs(0), index)
			require.Equal(t, isFrozen, first.prices[index] == second.prices[index])
			require.Equal(t, isFrozen && timestamps == TimestampsFrozen, second.timestampsMs[index] != later.UnixMilli())
		}
		healthy := newTestMarket(t)
		assert.Equal(t, getQuotes(healthy, 0, 0, later), getQuotes(m, 0, 0, later))
		assert.Equal(t, getQuotes(healthy, 1, 0, testTime.Add(time.Hour)), getQuotes(m, 1, 0, testTime.Add(time.Hour)))
		assert.Equal(t, []FaultStatus{{KindVendorFreeze, 1}}, m.FaultStatuses())
	}
}

func TestBiasAndOutliersScaleQuotes(t *testing.T) {
	m := newTestMarket(t,
		Fault{Kind: KindVendorBias, Start: testTime, Vendors: []int{0}, BiasBps: -100},
		Fault{Kind: KindVendorOutlier, Start: testTime, Vendors: []int{1}, Probability: 0.2, Factor: 10})
	healthy := newTestMarket(t)
	counts := map[string]int{}
	for node := range uint64(20) {
		for vendor := range 2 {
			expected := getQuotes(healthy, vendor, node, testTime).prices
			for index, price := range getQuotes(m, vendor, node, testTime).prices {
				counts[strconv.FormatFloat(price/expected[index], 'f', 2, 64)]++
			}
		}
	}
	assert.InDeltaMapValues(t, map[string]int{"0.99": 8000, "1.00": 6400, "10.00": 800, "0.10": 800}, counts, 100)
}

func TestVendorsAreAssignedEvenly(t *testing.T) {
	useCounts := make([]int, 10)
	for validatorIndex := range 120 {
		vendors := DefaultConfig().ValidatorVendors(validatorIndex)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(vendors))), 3)
		for _, vendor := range vendors {
			useCounts[vendor]++
		}
	}
	assert.Equal(t, slices.Repeat([]int{36}, 10), useCounts)
}

func TestAppendDecimalKeepsEightDigits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := math.Pow(10, rapid.Float64Range(-30, 30).Draw(t, "exponent"))
		parsed, err := strconv.ParseFloat(string(appendDecimal(nil, value)), 64)
		require.NoError(t, err)
		require.InEpsilon(t, value, parsed, 1e-8)
	})
}

func TestConfigFileRoundTrips(t *testing.T) {
	config := DefaultConfig()
	path := filepath.Join(t.TempDir(), "market.toml")
	config.NoiseBps = 0
	config.Faults = []Fault{
		{
			Kind:     KindVendorOutage,
			Start:    testTime.Add(time.Millisecond),
			Duration: tomlfile.Duration{Duration: time.Minute},
			Vendors:  []int{0},
			Mode:     ModeHang,
		},
	}
	require.NoError(t, config.WriteFile(path))
	loaded, err := ReadConfig(path)
	require.NoError(t, err)
	assert.Equal(t, config, loaded)
}

func TestInvalidConfigNamesTheKey(t *testing.T) {
	const fault = "[[fault]]\nstart = 2027-01-07T12:00:00Z\n"
	for text, expected := range map[string]string{
		"version = 2":                              "version is 2",
		"pears = 4":                                `unknown key "pears"`,
		"spreads = 'wide'":                         `spreads is "wide"`,
		"usdt_vendors = [10]":                      "usdt_vendors is 10, expected 0 to 9",
		"usdt_vendors = [0]\npairs = 9":            "needs USDT-USD",
		"pairs = 0":                                "pairs is 0",
		"vendors = 2":                              "sources_per_validator is 3, expected 1 to 2",
		"noise_bps = nan":                          "noise_bps is NaN",
		fault + "kind = 'meteor'":                  `fault[0]: kind is "meteor"`,
		fault + "kind = 'price_jump'":              "price_jump needs a non-zero value for factor",
		fault + "kind = 'price_jump'\nfactor = -2": "factor is -2",
		fault + "kind = 'price_jump'\nfactor = 2\nvendors = [1]":                             "price_jump does not take the key vendors",
		fault + "kind = 'vendor_outage'\nvendors = [10]\nmode = 'hang'":                      "vendors is 10, expected 0 to 9",
		fault + "kind = 'vendor_outage'\nvendors = [1]\nmode = 'slow'":                       `mode is "slow"`,
		"[[fault]]\nkind = 'price_jump'\nfactor = 2":                                         "price_jump needs start",
		"[[fault]]\nkind = 'price_jump'\nfactor = 2\nstart = 2027-01-07T12:00:00":            "needs a UTC offset",
		"pegged_fraction = 0.0\n" + fault + "kind = 'price_jump'\nfactor = 2\npegged = true": "0 of 400 pairs are pegged",
	} {
		path := filepath.Join(t.TempDir(), "market.toml")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		_, err := ReadConfig(path)
		assert.ErrorContains(t, err, expected, text)
	}
}

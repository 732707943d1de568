package feed_test

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/tomlfile"
)

const (
	propertyPairCount  = 40
	propertyRoundCount = 24
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the property test, and the offset of the healthy market's seed")
	seedCount = flag.Uint64("seeds", 30, "number of seeds of the property test")
)

// drawBias is log-uniform from 10 bps to a factor of 20,000, and every second one is near the agreement limit.
func drawBias(random *rand.Rand) float64 {
	magnitude := math.Pow(10, 4*random.Float64()-3)
	if random.IntN(2) == 0 {
		magnitude = 0.002 + 0.012*random.Float64()
	}
	return math.Exp(magnitude * float64(1-2*random.IntN(2)))
}

// drawVendorFault returns a fault without its vendors and times.
func drawVendorFault(random *rand.Rand, period time.Duration) market.Fault {
	fraction, timestamps := 0.1+0.9*random.Float64(), []string{market.TimestampsFresh, market.TimestampsFrozen}[random.IntN(2)]
	delay := tomlfile.Duration{Duration: time.Duration(float64(period) * (0.2 + 10*random.Float64()))}
	faults := []market.Fault{
		{Kind: market.KindVendorFreeze, PairFraction: fraction, Timestamps: timestamps},
		{Kind: market.KindVendorHalt, PairFraction: fraction},
		{Kind: market.KindVendorDelist, PairFraction: fraction},
		{Kind: market.KindVendorOutlier, Probability: fraction, Factor: drawBias(random)},
		{Kind: market.KindVendorSpread, PairFraction: fraction, SpreadBps: 1000 * random.Float64()},
		{Kind: market.KindVendorLag, Delay: delay, Timestamps: timestamps},
		{Kind: market.KindVendorCache, Delay: delay, Timestamps: timestamps},
		{Kind: market.KindVendorFlap, Delay: delay, Timestamps: timestamps},
		{Kind: market.KindVendorClock, Delay: delay},
	}
	return faults[random.IntN(len(faults))]
}

// drawMarket returns a market with real moves, including depegs, and with faults of one vendor.
func drawMarket(random *rand.Rand, period time.Duration, wrongVendor int) market.Config {
	config := market.NewStreamingConfig()
	config.Seed, config.Pairs = random.Int64(), propertyPairCount
	drawTime := func() time.Time {
		return time.Now().Add(time.Duration(random.Int64N(propertyRoundCount * int64(period))))
	}
	for index := range 4 {
		config.Faults = append(config.Faults, market.Fault{
			Kind: market.KindPriceJump, Start: drawTime(), Factor: 0.8 + 0.4*random.Float64(), PairFraction: 0.5 + 0.5*random.Float64(), Pegged: index == 0,
		})
	}
	for range random.IntN(4) {
		fault := drawVendorFault(random, period)
		fault.Vendors, fault.Start, fault.Duration.Duration = []int{wrongVendor}, drawTime().Add(-4*period), time.Duration(random.IntN(20))*period
		config.Faults = append(config.Faults, fault)
	}
	return config
}

// newDeception returns a function that biases some pairs from some time on, or holds their price while
// the sizes move. With isCoordinated, all prices in USD have the same bias, so they are consistent.
func newDeception(random *rand.Rand, period time.Duration) func(index int, quote *market.Quote) {
	start, isCoordinated, commonBias := time.Now().Add(time.Duration(random.IntN(12))*period), random.IntN(3) == 0, drawBias(random)
	biases, heldQuotes := make([]float64, propertyPairCount), make([]market.Quote, propertyPairCount)
	for index := range biases {
		if biases[index] = []float64{1, 0, drawBias(random), drawBias(random)}[random.IntN(4)]; isCoordinated {
			biases[index] = commonBias
		}
	}
	return func(index int, quote *market.Quote) {
		switch bias := biases[index]; {
		case !time.Now().After(start):
			heldQuotes[index] = *quote
		case bias == 0:
			quote.Bid, quote.Ask, quote.BidSize = heldQuotes[index].Bid, heldQuotes[index].Ask, float64(time.Now().UnixMilli())
		default:
			quote.Bid, quote.Ask = quote.Bid*bias, quote.Ask*bias
		}
	}
}

// startRandomFeed gives a validator 3 to 5 vendors, each of which may lack pairs and may quote in USDT.
// The wrong vendor may be listed twice.
func startRandomFeed(t *testing.T, random *rand.Rand, period time.Duration) *bookTest {
	vendorCount := 3 + random.IntN(3)
	wrongVendor := random.IntN(vendorCount)
	test := newBookTest(t, drawMarket(random, period, wrongVendor))
	rateIndex, deceive := slices.Index(test.pairs, "USDT-USD"), newDeception(random, period)
	text, handlers := "", feed.MockVendors{}
	for vendor := range vendorCount {
		name, keys, symbols := fmt.Sprint("v", vendor), bookFormat, slices.Clone(test.pairs)
		if random.IntN(2) == 0 {
			keys += "convert_via = 'USDT-USD'\n"
			for index, pair := range symbols {
				if strings.HasSuffix(pair, "-USD") && index != rateIndex {
					symbols[index] += "T"
				}
			}
		}
		isUnlisted := make([]bool, len(symbols))
		for index := range isUnlisted {
			isUnlisted[index] = random.IntN(5) == 0
		}
		rate, rateView := 1.0, test.market.NewView(vendor, 0)
		alter := func(index int, quote *market.Quote) {
			if index == 0 {
				rateQuote := rateView.ComputeQuotes(time.Now())[rateIndex]
				rate = cmp.Or((rateQuote.Bid+rateQuote.Ask)/2, rate)
			}
			if symbols[index] != test.pairs[index] {
				quote.Bid, quote.Ask = quote.Bid/rate, quote.Ask/rate
			}
			if vendor == wrongVendor {
				deceive(index, quote)
			}
			if isUnlisted[index] {
				*quote = market.Quote{}
			}
		}
		text += feed.FormatSources(name + "\n" + keys)
		handlers[name] = serveView(test.market.NewView(vendor, 0), symbols, alter)
		if vendor == wrongVendor && random.IntN(3) == 0 {
			text += fmt.Sprintf("[[feed.sources]]\nname = 'again'\nurl = 'http://127.0.0.1/%s/?again'\n%s", name, keys)
			handlers[name] = feed.Serialize(handlers[name])
		}
	}
	test.startConfiguredFeed(t, period, text, handlers)
	return test
}

// Validators that share their vendors report the same prices, so one report stands for the certified one.
func TestOneWrongVendorMovesNoPriceBy50Bps(t *testing.T) {
	t.Parallel()
	var total accuracy
	wrongCount := 0
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		synctest.Test(t, func(t *testing.T) {
			test := startRandomFeed(t, rand.New(rand.NewPCG(seed, 0)), accuracyPeriods[seed%3])
			for round := range propertyRoundCount {
				prices := feed.SampleNextRound(test.feed, test.pairs...)
				// A move after the final poll, or within a vendor's normal lag before it, is simultaneous with the sample.
				low, high := test.market.TruePrices(time.Now()), test.market.TruePrices(time.Now())
				for age := 50 * time.Millisecond; age <= 400*time.Millisecond; age += 50 * time.Millisecond {
					for index, truth := range test.market.TruePrices(time.Now().Add(-age)) {
						low[index], high[index] = min(low[index], truth), max(high[index], truth)
					}
				}
				for index, price := range prices {
					var single accuracy
					single.addResult(price, low[index].Float64(), high[index].Float64())
					if total.addResult(price, low[index].Float64(), high[index].Float64()); single.getErrorBps(1) > 50 {
						if wrongCount++; wrongCount <= 5 {
							t.Logf("seed %d, round %d: expected %s to %s, got %+v", seed, round, low[index], high[index], test.feed.Inspect().Pairs[index])
						}
					}
				}
			}
		})
	}
	t.Logf("%s; %d over 50 bps", &total, wrongCount)
	require.Zero(t, wrongCount)
	require.Greater(t, total.getPricedShare(), 0.5)
}

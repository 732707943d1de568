package feed_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/market/markettest"
	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

// dispersedCrash falls by 20% in 2 minutes. Three busy venues are rangeBps apart from its start.
type dispersedCrash struct {
	spreads  string
	rangeBps float64
	isStream bool
}

func TestBusyVenuesThatDisperseInACrashGiveAnEstimateWithinTheirRange(t *testing.T) {
	for _, crash := range []dispersedCrash{
		{market.SpreadsNarrow, 100, false}, {market.SpreadsNarrow, 300, false}, {market.SpreadsNarrow, 300, true},
		{market.SpreadsReal, 100, false}, {market.SpreadsReal, 200, false}, {market.SpreadsReal, 300, false},
		{market.SpreadsReal, 100, true}, {market.SpreadsReal, 300, true},
	} {
		t.Run(fmt.Sprintf("%s/%vbps/stream=%t", crash.spreads, crash.rangeBps, crash.isStream), func(t *testing.T) {
			if crash.isStream && !*isLong {
				t.Skip("needs -long")
			}
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				result := crash.measure(t)
				t.Logf("%s: %s", t.Name(), result)
				require.GreaterOrEqual(t, result.getPricedShare(), 0.99)
				require.LessOrEqual(t, result.getErrorBps(1), 1.0)
			})
		})
	}
}

// The crash of scenarios/market-manual.toml. The five exchanges are 75 bps apart, and the third is at the true price.
// An account's health is a ratio of two prices, and a liquidation is wrongful if that ratio is 200 bps off.
func TestFiveDispersedVenuesGiveBoundsAroundTheMarket(t *testing.T) {
	for _, isStream := range []bool{false, true} {
		t.Run(fmt.Sprintf("stream=%t", isStream), func(t *testing.T) {
			if isStream && !*isLong {
				t.Skip("needs -long")
			}
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				start := time.Now().Add(100 * time.Second)
				duration := tomlfile.Duration{Duration: 90 * time.Second}
				config := market.NewStreamingConfig()
				config.Seed = 49 + int64(*firstSeed)
				config.Streams = isStream
				config.Vendors = 6
				config.SourcesPerValidator = 6
				config.USDTVendors = []int{0, 1, 4}
				config.RateVendors = []int{5}
				config.Faults = []market.Fault{
					{Kind: market.KindPriceJump, Start: start, Duration: duration, Factor: 0.7},
					{Kind: market.KindVendorDispersion, Start: start, Duration: duration, Vendors: []int{0, 1, 2, 3, 4}, SpreadBps: 300},
				}

				test := newBookTest(t, config)
				test.startSimulatedSources(t, config, 30*time.Second)
				test.measureRounds(3)
				var score networkScore
				for range 3 {
					report := feed.SampleNextReport(test.feed, test.pairs...)
					prices := feed.ListFirmPrices(report)
					for index, truth := range listTruths(test.market, 400*time.Millisecond) {
						result := feed.GetResult(report, index)
						result.Price = prices[index]
						score.addCertifiedResult(result, truth)
					}
					require.GreaterOrEqual(t, float64(countPriced(report.Prices)), 0.98*float64(len(prices)))
				}
				t.Logf("%s: %s", t.Name(), &score)
				require.Zero(t, score.countWrongPrices())
				require.Less(t, score.maxMissBps, float64(maxErrorBps))
			})
		})
	}
}

// startSimulatedSources reads the simulator's own endpoints, with the sources that config gives the first validator.
func (b *bookTest) startSimulatedSources(t *testing.T, config market.Config, period time.Duration) {
	b.feed = feed.StartFeed(t, config.FeedConfig("http://127.0.0.1", 0),
		feed.Options{Period: period, Transport: markettest.NewTransport(t, b.market.NewHandler())})
	b.feed.SetPairs(b.pairs)
}

// measure takes errors from the range of the venues' books, between the final poll and the sample.
func (c dispersedCrash) measure(t *testing.T) *accuracy {
	const period, vendorCount = 30 * time.Second, 3
	start := time.Now().Add(3*time.Minute + period/2)
	config := market.NewStreamingConfig()
	config.Seed += int64(*firstSeed)
	config.Pairs = 100
	config.Vendors = vendorCount
	config.MaxQuietMs = 1000
	config.Spreads = c.spreads
	config.Faults = []market.Fault{
		{Kind: market.KindPriceJump, Start: start, Duration: tomlfile.Duration{Duration: 2 * time.Minute}, Factor: 0.8},
		{Kind: market.KindVendorDispersion, Start: start, Vendors: []int{0, 1, 2}, SpreadBps: c.rangeBps},
	}

	test := newBookTest(t, config)
	if c.isStream {
		test.startSimulatedSources(t, config, period)
	} else {
		test.startFeed(t, period, vendorCount, false)
	}
	test.measureRounds(int(time.Until(start) / period))

	result := &accuracy{}
	for range 10 {
		prices := feed.SampleNextReport(test.feed, test.pairs...).Prices
		var views [][]market.Quote
		for vendor := range vendorCount {
			for _, at := range []time.Time{time.Now().Add(-200 * time.Millisecond), time.Now()} {
				views = append(views, test.market.NewView(vendor, 0).ComputeQuotes(at))
			}
		}
		for index, price := range prices {
			low, high := views[0][index].Bid, views[0][index].Ask
			for _, view := range views {
				low = min(low, view[index].Bid)
				high = max(high, view[index].Ask)
			}
			result.addResult(price, low, high)
		}
	}
	return result
}

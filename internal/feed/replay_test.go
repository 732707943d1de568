package feed_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/examples/liquidator/engine"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/market/markettest"
	"github.com/pico-markets/oracle/internal/market/recording"
)

var marketDataDirectory = flag.String("market-data", "", "directory of the recordings to replay in virtual time")

const bookFormat = "bid_path = 'bid'\nask_path = 'ask'\nactivity_paths = ['size']\ntimestamp_path = 'time'\n"

// tickSeries is one vendor's recorded quotes of one pair.
type tickSeries []recording.Tick

// findTick returns the last tick at or before an instant, or nil.
func (s tickSeries) findTick(at time.Time) *recording.Tick {
	if index := sort.Search(len(s), func(index int) bool { return s[index].At.After(at) }); index > 0 {
		return &s[index-1]
	}
	return nil
}

// recordedVendor maps a pair to its quotes.
type recordedVendor map[string]tickSeries

// readRecording also returns the interval that all series cover.
func readRecording(t *testing.T, name string) (vendors map[string]recordedVendor, start, end time.Time) {
	if *marketDataDirectory == "" {
		t.Skip("needs -market-data")
	}
	recorded, err := recording.Read(filepath.Join(*marketDataDirectory, name))
	require.NoError(t, err)
	vendors = map[string]recordedVendor{}
	for _, tick := range recorded.Ticks {
		if vendors[tick.Vendor] == nil {
			vendors[tick.Vendor] = recordedVendor{}
		}
		vendors[tick.Vendor][tick.Pair] = append(vendors[tick.Vendor][tick.Pair], tick)
	}
	end = recorded.Ticks[len(recorded.Ticks)-1].At
	for _, vendor := range vendors {
		for _, series := range vendor {
			if first := series[0].At; first.After(start) {
				start = first
			}
			if last := series[len(series)-1].At; last.Before(end) {
				end = last
			}
		}
	}
	return vendors, start, end
}

// serveDelayed serves the vendor's quotes of delay ago, multiplied by factor.
func (v recordedVendor) serveDelayed(delay time.Duration, factor float64) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		var entries []string
		for pair, series := range v {
			if tick := series.findTick(time.Now().Add(-delay)); tick != nil {
				entries = append(entries, fmt.Sprintf(`%q:{"bid":%v,"ask":%v,"size":%v,"time":%d}`, pair, tick.Bid*factor, tick.Ask*factor,
					tick.BidSize, tick.At.UnixMilli()))
			}
		}
		fmt.Fprintf(writer, "{%s}", strings.Join(entries, ","))
	}
}

// accuracy accumulates the results of samples that should all have a price.
type accuracy struct {
	errorsBps     []float64
	unpricedCount int
}

// addResult measures the distance of price from the range between low and high.
func (a *accuracy) addResult(price chain.Price, low, high float64) {
	if price == chain.NoPrice {
		a.unpricedCount++
		return
	}
	a.errorsBps = append(a.errorsBps, 1e4*max(0, 1-price.Float64()/low, price.Float64()/high-1))
}

func (a *accuracy) getPricedShare() float64 {
	return float64(len(a.errorsBps)) / float64(len(a.errorsBps)+a.unpricedCount)
}

func (a *accuracy) getErrorBps(quantile float64) float64 {
	if len(a.errorsBps) == 0 {
		return 0
	}
	slices.Sort(a.errorsBps)
	return a.errorsBps[int(quantile*float64(len(a.errorsBps)-1))]
}

func (a *accuracy) String() string {
	return fmt.Sprintf("%.3f%% of %d priced, error p99 %.1f bps, max %.1f bps",
		100*a.getPricedShare(), len(a.errorsBps)+a.unpricedCount, a.getErrorBps(0.99), a.getErrorBps(1))
}

// findLongestGap returns the ticks around the longest pause of a series.
func (s tickSeries) findLongestGap() (start, end time.Time) {
	for index := 1; index < len(s); index++ {
		if s[index].At.Sub(s[index-1].At) > end.Sub(start) {
			start, end = s[index-1].At, s[index].At
		}
	}
	return start, end
}

// fxReplay is the recording of two brokers, with the weekend of the one that closes first and reopens last.
type fxReplay struct {
	vendors                        map[string]recordedVendor
	start, end, closedAt, openedAt time.Time
}

// findRange returns the range of both brokers' quotes, from the final poll to the sample.
func (r *fxReplay) findRange(pair string) (low, high float64) {
	low = math.Inf(1)
	for _, vendor := range r.vendors {
		for _, at := range []time.Time{time.Now().Add(-200 * time.Millisecond), time.Now()} {
			if tick := vendor[pair].findTick(at); tick != nil {
				low = min(low, tick.Bid, tick.Ask)
				high = max(high, tick.Bid, tick.Ask)
			}
		}
	}
	return low, high
}

func (r *fxReplay) measure(t *testing.T, period time.Duration, policy string) (open accuracy, pricedAfterClose time.Duration) {
	pairs := []string{"EUR-USD", "NZD-USD"}
	f := feed.StartMockFeed(t, period, feed.ParseConfig(t, policy+feed.FormatSources("fxcm\n"+bookFormat, "oanda\n"+bookFormat)),
		feed.MockVendors{"fxcm": r.vendors["fxcm"].serveDelayed(0, 1), "oanda": r.vendors["oanda"].serveDelayed(0, 1)})
	for time.Until(r.end) > period {
		for index, price := range feed.SampleNextRound(f, pairs...) {
			if now := time.Now(); !now.After(r.closedAt) || !now.Before(r.openedAt) {
				low, high := r.findRange(pairs[index])
				open.addResult(price, low, high)
			} else if price != chain.NoPrice && r.openedAt.Sub(now) > time.Minute {
				pricedAfterClose = now.Sub(r.closedAt)
			}
		}
	}
	return open, pricedAfterClose
}

func TestReplayOfTheFXRecording(t *testing.T) {
	const hours = `[feed.schedules.fx]
		time_zone = "America/New_York"
		open = ["Sun 17:00-Fri 17:00"]
		[feed.pairs]
		EUR-USD.schedule = "fx"
		NZD-USD.schedule = "fx"
	`
	var replay fxReplay
	replay.vendors, replay.start, replay.end = readRecording(t, "fx-2014-05-02-to-05.csv.gz")
	replay.closedAt, replay.openedAt = replay.vendors["oanda"]["EUR-USD"].findLongestGap()
	for _, test := range []struct {
		period time.Duration
		policy string
		// offset varies which lulls the samples meet.
		offset time.Duration
	}{
		{time.Second, hours, 0}, {4 * time.Second, hours, 0}, {30 * time.Second, "", 0}, {30 * time.Second, hours, 0},
		{30 * time.Second, hours, 5 * time.Second}, {30 * time.Second, hours, 11 * time.Second},
		{30 * time.Second, hours, 17 * time.Second}, {30 * time.Second, hours, 23 * time.Second},
	} {
		t.Run(fmt.Sprintf("%s/hours=%t/offset=%s", test.period, test.policy != "", test.offset), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(replay.start) + test.offset)
				open, pricedAfterClose := replay.measure(t, test.period, test.policy)
				t.Logf("%s: open: %s; last price %s after the last tick of Friday", t.Name(), &open, pricedAfterClose.Round(time.Second))
				require.GreaterOrEqual(t, open.getPricedShare(), 0.999)
				require.LessOrEqual(t, open.getErrorBps(1), 2.0)
				require.LessOrEqual(t, pricedAfterClose,
					map[bool]time.Duration{true: time.Minute, false: 4 * time.Minute}[test.policy != ""])
			})
		})
	}
}

// depegReplay derives three venues from the recording's one, 0, 1 and 2 s late and 1 bps apart.
type depegReplay struct {
	venue recordedVendor
	// rates has the convert_via pair of each venue's BTC-USD.
	rates [3]string
}

var depegPairs = []string{"BTC-USD", "USDC-USD", "USDT-USD"}

func (r depegReplay) startFeed(t *testing.T, period time.Duration) *feed.Feed {
	var config string
	handlers := feed.MockVendors{}
	for index, rate := range r.rates {
		config += feed.FormatSources(fmt.Sprintf("v%d\n%ssymbols.BTC-USD.convert_via = %q", index, bookFormat, rate))
		handlers[fmt.Sprint("v", index)] = r.venue.serveDelayed(time.Duration(index)*time.Second, 1+float64(index-1)*1e-4)
	}
	return feed.StartMockFeed(t, period, feed.ParseConfig(t, config), handlers)
}

func (r depegReplay) findBar(pair string) *recording.Tick {
	return r.venue[pair].findTick(time.Now().Add(-3 * time.Second))
}

func (r depegReplay) listTruths(t *testing.T) (truths []chain.Decimal) {
	for _, pair := range depegPairs {
		value := r.findBar(pair).Bid
		if pair == "BTC-USD" && r.rates[0] != "" {
			value = r.findBar("BTC-USDC").Bid * r.findBar("USDC-USD").Bid
		}
		price, err := chain.PriceFromFloat(value)
		require.NoError(t, err)
		truths = append(truths, price.Value())
	}
	return truths
}

// hasRecentChange reports whether the bar of pair differs from an earlier one within the limit for a pair frozen at every vendor.
func (r depegReplay) hasRecentChange(pair string) bool {
	const maxFreezeDuration = 4 * time.Minute
	last := r.findBar(pair)
	for age := time.Minute; age <= maxFreezeDuration; age += time.Minute {
		earlier := r.venue[pair].findTick(time.Now().Add(-age))
		if earlier == nil || earlier.Bid != last.Bid || earlier.BidSize != last.BidSize {
			return true
		}
	}
	return false
}

// depegResult has the accuracy of each of depegPairs, and that of USDC-USD while it is over 50 bps from its peg.
type depegResult struct {
	pairs         [3]accuracy
	depegged      accuracy
	lowestUSDC    chain.Price
	wrongfulCount int
	// In changedUSDCCount of sampleCount samples USDC-USD has a recent change, and in changedBothCount BTC-USDC has one too.
	sampleCount, changedUSDCCount, changedBothCount float64
}

func (d *depegResult) countChanges(replay depegReplay) {
	d.sampleCount++
	if !replay.hasRecentChange("USDC-USD") {
		return
	}
	d.changedUSDCCount++
	if replay.hasRecentChange("BTC-USDC") {
		d.changedBothCount++
	}
}

func (r depegReplay) measure(t *testing.T, start, end time.Time) *depegResult {
	const period = 30 * time.Second
	time.Sleep(time.Until(start.Add(period / 2)))
	f := r.startFeed(t, period)
	book, err := engine.GenerateBook(engine.BookConfig{
		Seed: 1, AccountCount: 20_000, PairZipf: 1.1, Pairs: depegPairs, OpeningPrices: r.listTruths(t),
	})
	require.NoError(t, err)

	result := &depegResult{lowestUSDC: chain.MaxPrice}
	for number := uint64(1); time.Until(end) > period; number++ {
		prices := feed.SampleNextRound(f, depegPairs...)
		result.countChanges(r)
		truths := r.listTruths(t)
		round := engine.Round{Number: number, Pairs: depegPairs}
		for index, truth := range truths {
			result.pairs[index].addResult(prices[index], truth.Float64(), truth.Float64())
			round.Prices = append(round.Prices, prices[index].Value())
		}
		if usdc := truths[1].Float64(); usdc < 0.995 {
			result.depegged.addResult(prices[1], usdc, usdc)
		}
		if prices[1] != chain.NoPrice {
			result.lowestUSDC = min(result.lowestUSDC, prices[1])
		}

		liquidations, err := book.Remargin(round)
		require.NoError(t, err)
		count, _ := book.Audit(round, liquidations, 50, truths)
		result.wrongfulCount += count
	}
	return result
}

// Changed requirement: the floors were 99.9% for USDC, and 99.9% and 95% for BTC, while a pegged pair needed no evidence. Before the
// depeg, USDC-USD often has no trade for over 4 minutes, and in bars that equals a freeze at every vendor.
//
// The floor of 83.9% for BTC from USDC alone was measured with that exemption, and contradicts the limit of 4 minutes: fewer samples
// than that have a change of both USDC-USD and BTC-USDC within it. In some of those, the rate has moved since the last trade of
// BTC-USDC, which is the input of TestThinConvertedQuotesAreNotMultipliedByALaterRate.
func TestReplayOfTheDepegRecording(t *testing.T) {
	vendors, start, end := readRecording(t, "depeg-2023-03.csv.gz")
	require.Len(t, vendors, 1)
	venue := slices.Collect(maps.Values(vendors))[0]
	for name, test := range map[string]struct {
		rates          [3]string
		minPricedShare float64
	}{
		"three markets": {[3]string{"", "USDT-USD", "USDC-USD"}, 0.989},
		"only USDC":     {[3]string{"USDC-USD", "USDC-USD", "USDC-USD"}, 0.77},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				result := depegReplay{venue, test.rates}.measure(t, start, end)
				t.Logf("BTC: %s; USDC: %s; while depegged: %s; USDT: %s",
					&result.pairs[0], &result.pairs[1], &result.depegged, &result.pairs[2])
				require.Zero(t, result.wrongfulCount)
				require.InDelta(t, 0.8633, result.lowestUSDC.Float64(), 1e-4)
				require.Less(t, result.pairs[0].getErrorBps(1), 50.0)
				require.Greater(t, result.pairs[0].getPricedShare(), test.minPricedShare)
				maxUSDCShare := result.changedUSDCCount / result.sampleCount
				maxConvertedShare := result.changedBothCount / result.sampleCount
				t.Logf("changed within 4 minutes: USDC-USD %.1f%%, with BTC-USDC %.1f%%", 100*maxUSDCShare, 100*maxConvertedShare)
				require.Greater(t, result.pairs[1].getPricedShare(), 0.99*maxUSDCShare)
				require.Less(t, maxConvertedShare, 0.839)
				require.Greater(t, result.depegged.getPricedShare(), 0.97)
			})
		})
	}
}

// The raw messages pass through the stream adapters. The simulator derives two more venues, 20 and 50 ms late, with 0.5 bps of noise.
func TestReplayOfTheStreamRecordings(t *testing.T) {
	for _, name := range []string{"binance-2024-08-08.log.gz", "bybit-2025-09-26.log.gz"} {
		t.Run(name, func(t *testing.T) {
			_, start, end := readRecording(t, name)
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				config := market.NewStreamingConfig()
				config.Recordings, config.ReplayStart = []market.Recording{{Path: filepath.Join(*marketDataDirectory, name)}}, time.Now()
				test := newBookTest(t, config)
				test.feed = feed.StartFeed(t, test.market.FeedConfig("http://127.0.0.1", 0),
					feed.Options{Period: time.Second, Transport: markettest.NewTransport(t, test.market.NewHandler())})
				test.feed.SetPairs(test.pairs)
				test.measureRounds(3)
				result := test.measureRounds(int(end.Sub(start).Seconds()) - 3)
				t.Logf("%s: %s", t.Name(), result)
				require.GreaterOrEqual(t, result.getPricedShare(), 0.999)
				require.Less(t, result.getErrorBps(0.99), 10.0)
			})
		})
	}
}

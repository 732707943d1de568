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

// recordDelayed passes the quotes of serveDelayed to model.
func (v recordedVendor) recordDelayed(
	model *safetyModel, vendorIndex int, pairs []string, delay time.Duration, factor float64,
) http.HandlerFunc {
	serve := v.serveDelayed(delay, factor)
	return func(writer http.ResponseWriter, request *http.Request) {
		for index, pair := range pairs {
			if tick := v[pair].findTick(time.Now().Add(-delay)); tick != nil {
				model.recordBook(vendorIndex, index, &market.Quote{Bid: tick.Bid * factor, Ask: tick.Ask * factor, BidSize: tick.BidSize})
			}
		}
		serve(writer, request)
	}
}

// accuracy accumulates the results of samples that should all have a price.
type accuracy struct {
	errorsBps     []float64
	unpricedCount int
	// unsafeCount is the number of further abstentions, for which the test's model has no safe price.
	unsafeCount int
}

// addResult measures the distance of price from the range between low and high.
func (a *accuracy) addResult(price chain.Price, low, high float64) {
	if price == chain.NoPrice {
		a.unpricedCount++
		return
	}
	a.errorsBps = append(a.errorsBps, 1e4*max(0, 1-price.Float64()/low, price.Float64()/high-1))
}

// addResultIfSafe is addResult, except for an abstention on a pair without a safe price.
func (a *accuracy) addResultIfSafe(price chain.Price, low, high float64, hasSafePrice func() bool) {
	if price == chain.NoPrice && !hasSafePrice() {
		a.unsafeCount++
	} else {
		a.addResult(price, low, high)
	}
}

func (a *accuracy) getPricedShare() float64 {
	return float64(len(a.errorsBps)) / float64(len(a.errorsBps)+a.unpricedCount)
}

// getUnsafeShare lets a test bound the abstentions that its model exempts.
func (a *accuracy) getUnsafeShare() float64 {
	return float64(a.unsafeCount) / float64(len(a.errorsBps)+a.unpricedCount+a.unsafeCount)
}

func (a *accuracy) getErrorBps(quantile float64) float64 {
	if len(a.errorsBps) == 0 {
		return 0
	}
	slices.Sort(a.errorsBps)
	return a.errorsBps[int(quantile*float64(len(a.errorsBps)-1))]
}

func (a *accuracy) String() string {
	return fmt.Sprintf("%.3f%% of %d priced, error p99 %.1f bps, max %.1f bps, %d more without a safe price",
		100*a.getPricedShare(), len(a.errorsBps)+a.unpricedCount, a.getErrorBps(0.99), a.getErrorBps(1), a.unsafeCount)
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
	model := newSafetyModel(2, len(pairs), period)
	model.silenceFactor = 3
	f := feed.StartMockFeed(t, period, feed.ParseConfig(t, policy+feed.FormatSources("fxcm\n"+bookFormat, "oanda\n"+bookFormat)),
		feed.MockVendors{
			"fxcm":  r.vendors["fxcm"].recordDelayed(model, 0, pairs, 0, 1),
			"oanda": r.vendors["oanda"].recordDelayed(model, 1, pairs, 0, 1),
		})
	for time.Until(r.end) > period {
		for index, price := range feed.SampleNextRound(f, pairs...) {
			if now := time.Now(); !now.After(r.closedAt) || !now.Before(r.openedAt) {
				books := model.listBooks(index, allVendors[:2])
				books.requireSafeOrUnpriced(t, price)
				low, high := r.findRange(pairs[index])
				open.addResultIfSafe(price, low, high, func() bool { return books.hasSafePrice(books) })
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
				require.Less(t, open.getUnsafeShare(), 0.006)
				expectShareBelowFloor(t, &open, 0.999, 0.9935)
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
	// model is indexed like depegMarkets.
	model *safetyModel
}

var (
	depegMarkets = []string{"BTC-USD", "USDC-USD", "USDT-USD", "BTC-USDC", "BTC-USDT"}
	depegPairs   = depegMarkets[:3]
)

func (r depegReplay) startFeed(t *testing.T, period time.Duration) *feed.Feed {
	var config string
	handlers := feed.MockVendors{}
	for index, rate := range r.rates {
		config += feed.FormatSources(fmt.Sprintf("v%d\n%ssymbols.BTC-USD.convert_via = %q", index, bookFormat, rate))
		delay := time.Duration(index) * time.Second
		handlers[fmt.Sprint("v", index)] = r.venue.recordDelayed(r.model, index, depegMarkets, delay, 1+float64(index-1)*1e-4)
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

// hasSafePrice requires for BTC-USD that all venues agree, and that two have a safe price.
func (r depegReplay) hasSafePrice(pairIndex int) bool {
	if pairIndex > 0 {
		return r.findBook(depegPairs[pairIndex]).isSafe
	}
	var values []float64
	safeCount := 0
	for _, rate := range r.rates {
		book := r.convertBook(rate)
		values = append(values, book.Bid)
		if book.isSafe {
			safeCount++
		}
	}
	return safeCount >= 2 && slices.Max(values)/slices.Min(values) < maxAgreedRatio
}

// depegBook is the book of the first venue. isSafe applies to those of all three.
type depegBook struct {
	servedBook
	isSafe bool
}

func (r depegReplay) findBook(name string) depegBook {
	books := r.model.listBooks(slices.Index(depegMarkets, name), allVendors[:3])
	return depegBook{books[0], books.hasSafePrice(books)}
}

// convertBook returns BTC-USD through ratePair, which may be empty. That is safe if neither factor has moved since the other's last order.
func (r depegReplay) convertBook(ratePair string) depegBook {
	if ratePair == "" {
		return r.findBook("BTC-USD")
	}
	name := "BTC-" + strings.TrimSuffix(ratePair, "-USD")
	book, rate := r.findBook(name), r.findBook(ratePair)
	earlier := r.venue[name].findTick(rate.orderedAt)
	book.isSafe = book.isSafe && rate.isSafe && book.orderedAt.After(rate.priceChangedAt) &&
		earlier != nil && computeRatio(earlier.Bid, book.Bid) < 1.001
	book.Bid *= rate.Bid
	return book
}

// listConvertedBooks returns each venue's book of a pair of depegPairs. A converted one is as old as the older of its factors.
func (r depegReplay) listConvertedBooks(pairIndex int) bookSet {
	books := r.model.listBooks(pairIndex, allVendors[:3])
	for venue, ratePair := range r.rates {
		if pairIndex > 0 || ratePair == "" {
			continue
		}
		rate := r.model.listBooks(slices.Index(depegMarkets, ratePair), allVendors[:3])[venue]
		book := r.model.listBooks(slices.Index(depegMarkets, "BTC-"+strings.TrimSuffix(ratePair, "-USD")), allVendors[:3])[venue]
		books[venue] = servedBook{
			Quote:           market.Quote{Bid: book.Bid * rate.Bid, Ask: book.Ask * rate.Ask},
			possibleOrderAt: slices.MinFunc([]time.Time{book.possibleOrderAt, rate.possibleOrderAt}, time.Time.Compare),
		}
	}
	return books
}

// depegResult has the accuracy of each of depegPairs, and that of USDC-USD while it is over 50 bps from its peg.
type depegResult struct {
	pairs         [3]accuracy
	depegged      accuracy
	lowestUSDC    chain.Price
	wrongfulCount int
}

func (r depegReplay) measure(t *testing.T, start, end time.Time) *depegResult {
	const period = 30 * time.Second
	time.Sleep(time.Until(start.Add(period / 2)))
	f := r.startFeed(t, period)
	book, err := engine.GenerateBook(engine.BookConfig{
		Seed: 1, AccountCount: 20_000, PairZipf: 1.1, Pairs: depegPairs, OpeningPrices: convertToFloats(r.listTruths(t)),
	})
	require.NoError(t, err)

	result := &depegResult{lowestUSDC: chain.MaxPrice}
	for number := uint64(1); time.Until(end) > period; number++ {
		prices := feed.SampleNextRound(f, depegPairs...)
		truths := r.listTruths(t)
		round := engine.Round{Number: number, Pairs: depegPairs}
		for index, truth := range truths {
			result.pairs[index].addResultIfSafe(prices[index], truth.Float64(), truth.Float64(),
				func() bool { return r.hasSafePrice(index) })
			r.listConvertedBooks(index).requireSafeOrUnpriced(t, prices[index])
			price := prices[index].Value().Float64()
			round.Quotes = append(round.Quotes, engine.Quote{Estimate: price, Lower: price, Upper: price})
		}
		if usdc := truths[1].Float64(); usdc < 0.995 {
			result.depegged.addResultIfSafe(prices[1], usdc, usdc, func() bool { return r.hasSafePrice(1) })
		}
		if prices[1] != chain.NoPrice {
			result.lowestUSDC = min(result.lowestUSDC, prices[1])
		}

		liquidations, err := book.Remargin(round)
		require.NoError(t, err)
		count, _ := book.Audit(liquidations.Liquidated, 50, convertToFloats(truths))
		result.wrongfulCount += count
	}
	return result
}

// Bars often have no safe price. USDC-USD has no trade for over 4 minutes, which equals a freeze at every vendor, and a rate and the
// quote that it converts move in an unknown order within their minute.
func TestReplayOfTheDepegRecording(t *testing.T) {
	vendors, start, end := readRecording(t, "depeg-2023-03.csv.gz")
	require.Len(t, vendors, 1)
	venue := slices.Collect(maps.Values(vendors))[0]
	for name, test := range map[string]struct {
		rates                                           [3]string
		minPricedShare, maxUnsafeShare, minOverallShare float64
	}{
		"three markets": {[3]string{"", "USDT-USD", "USDC-USD"}, 0.999, 0.053, 0.989},
		"only USDC":     {[3]string{"USDC-USD", "USDC-USD", "USDC-USD"}, 0.95, 0.353, 0.77},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				result := depegReplay{venue, test.rates, newSafetyModel(3, len(depegMarkets), 30*time.Second)}.measure(t, start, end)
				t.Logf("BTC: %s; USDC: %s; while depegged: %s; USDT: %s",
					&result.pairs[0], &result.pairs[1], &result.depegged, &result.pairs[2])
				require.Zero(t, result.wrongfulCount)
				require.InDelta(t, 0.8633, result.lowestUSDC.Float64(), 1e-4)
				require.Less(t, result.pairs[0].getErrorBps(1), 50.0)
				if name == "three markets" {
					feed.ExpectShareBelowTarget(t, "SO280", result.pairs[0].getPricedShare(), test.minPricedShare, 0.997)
				} else {
					require.Greater(t, result.pairs[0].getPricedShare(), test.minPricedShare)
				}
				require.Less(t, result.pairs[0].getUnsafeShare(), test.maxUnsafeShare)
				feed.ExpectShareBelowTarget(t, "SO280", result.pairs[1].getPricedShare(), 0.999, 0.995)
				require.Less(t, result.pairs[1].getUnsafeShare(), 0.19)
				require.Less(t, result.depegged.getUnsafeShare(), 0.081)
				require.Greater(t, result.depegged.getPricedShare(), 0.97)
				expectShareBelowFloor(t, &result.pairs[0], test.minOverallShare, 0.998-test.maxUnsafeShare)
				expectShareBelowFloor(t, &result.pairs[1], 0.86, 0.81)
				expectShareBelowFloor(t, &result.depegged, 0.97, 0.917)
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

func convertToFloats(prices []chain.Decimal) (values []float64) {
	for _, price := range prices {
		values = append(values, price.Float64())
	}
	return values
}

package feed_test

import (
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market"
)

var (
	isLong          = flag.Bool("long", false, "run the accuracy tests at every period")
	accuracyPeriods = []time.Duration{time.Second, 4 * time.Second, 30 * time.Second}
)

// serveView serves a simulated vendor's books, after alter has seen each.
func serveView(view *market.View, pairs []string, alter func(index int, quote *market.Quote)) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		body := []byte(`{"":0`)
		for index, quote := range view.ComputeQuotes(time.Now()) {
			if alter(index, &quote); !quote.IsListed() {
				continue
			}
			body = append(append(append(body, `,"`...), pairs[index]...), `":{"bid":`...)
			body = append(strconv.AppendFloat(body, quote.Bid, 'e', 8, 64), `,"ask":`...)
			body = append(strconv.AppendFloat(body, quote.Ask, 'e', 8, 64), `,"size":`...)
			body = append(strconv.AppendInt(body, int64(quote.BidSize*100), 10), `,"time":`...)
			body = append(strconv.AppendInt(body, quote.TimestampMs, 10), '}')
		}
		_, _ = writer.Write(append(body, '}'))
	}
}

// bookTest connects a feed with default settings to venues with 1, 1/5 and 1/40 of Binance's update rates.
type bookTest struct {
	market *market.Market
	feed   *feed.Feed
	pairs  []string
	// model has the books that startFeed serves.
	model *safetyModel
}

func newBookTest(t *testing.T, config market.Config) *bookTest {
	simulator, err := market.New(config)
	require.NoError(t, err)
	return &bookTest{market: simulator, pairs: simulator.Pairs()}
}

func (b *bookTest) startFeed(t *testing.T, period time.Duration, vendorCount int, isLastTrade bool) {
	text, handlers := "", feed.MockVendors{}
	b.model = newSafetyModel(vendorCount, len(b.pairs), period)
	for vendor := range vendorCount {
		text += feed.FormatSources(fmt.Sprintf("v%d\n%s", vendor, bookFormat))
		handlers[fmt.Sprint("v", vendor)] = serveView(b.market.NewView(vendor, 0), b.pairs, func(index int, quote *market.Quote) {
			// Only its sizes show that a pegged market is active.
			if isLastTrade && !b.market.IsPegged(index) {
				quote.Bid, quote.Ask, quote.BidSize = quote.Last, quote.Last, 0
			}
			quote.AskSize = 0
			b.model.recordBook(vendor, index, quote)
		})
	}
	b.startConfiguredFeed(t, period, text, handlers)
}

func (b *bookTest) startConfiguredFeed(t *testing.T, period time.Duration, text string, handlers feed.MockVendors) {
	b.feed = feed.StartMockFeed(t, period, feed.ParseConfig(t, text), handlers)
}

func (b *bookTest) measureRounds(count int) *accuracy {
	result := &accuracy{}
	for range count {
		prices := feed.SampleNextRound(b.feed, b.pairs...)
		for index, truth := range b.market.TruePrices(time.Now()) {
			result.addResult(prices[index], truth.Float64(), truth.Float64())
		}
	}
	return result
}

// measureSafeRounds follows startFeed, and requires that no price is unsafe. An abstention counts as unpriced if rightVendors have a
// safe price, whatever the others show.
func (b *bookTest) measureSafeRounds(t *testing.T, count int, rightVendors []int) *accuracy {
	result := &accuracy{}
	for range count {
		prices := feed.SampleNextRound(b.feed, b.pairs...)
		for index, truth := range b.market.TruePrices(time.Now()) {
			books := b.model.listBooks(index, allVendors[:len(b.model.books)])
			books.requireSafeOrUnpriced(t, prices[index])
			result.addResultIfSafe(prices[index], truth.Float64(), truth.Float64(), func() bool {
				return b.model.listBooks(index, rightVendors).hasSafePrice(books)
			})
		}
	}
	return result
}

// TestHealthyPairsArePricedAtRealUpdateRates asserts no error bound for last trades, which are too old for one.
func TestHealthyPairsArePricedAtRealUpdateRates(t *testing.T) {
	for _, isLastTrade := range []bool{false, true} {
		for _, period := range accuracyPeriods {
			t.Run(fmt.Sprintf("last_trade=%t/%s", isLastTrade, period), func(t *testing.T) {
				if !*isLong && (isLastTrade || period != 30*time.Second) {
					t.Skip("needs -long")
				}
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					config := market.NewStreamingConfig()
					config.Seed += int64(*firstSeed)
					if isLastTrade {
						config.Spreads = market.SpreadsNarrow
					}
					test := newBookTest(t, config)
					test.startFeed(t, period, 3, isLastTrade)
					start := test.measureSafeRounds(t, int(5*time.Minute/period), allVendors[:3])
					steady := test.measureSafeRounds(t, map[bool]int{true: 1200, false: 40}[*isLong], allVendors[:3])
					t.Logf("%s: first 5 minutes: %s; then: %s", t.Name(), start, steady)
					minPricedShare := 0.999
					if isLastTrade && period == 30*time.Second {
						minPricedShare = 0.998
					}
					feed.ExpectShareBelowTarget(t, "SO280", steady.getPricedShare(), minPricedShare,
						map[bool]float64{false: 0.97, true: 0.99}[isLastTrade])
					expectShareBelowFloor(t, steady, map[bool]float64{false: 0.999, true: 0.9913}[isLastTrade],
						map[bool]float64{false: 0.825, true: 0.92}[isLastTrade])
					if !isLastTrade {
						require.LessOrEqual(t, steady.getErrorBps(0.99), 10.0)
					}
				})
			})
		}
	}
}

// measureFreeze returns how long the frozen pairs of each quarter, from the busiest, stay priced.
func measureFreeze(t *testing.T, period time.Duration, fraction float64, isLastTrade bool) (longest [4]time.Duration) {
	start := time.Now().Add(10 * time.Minute)
	config := market.NewStreamingConfig()
	config.Faults = []market.Fault{{
		Kind: market.KindVendorFreeze, Vendors: []int{0, 1, 2}, Timestamps: market.TimestampsFresh, PairFraction: fraction, Start: start,
	}}
	test := newBookTest(t, config)
	test.startFeed(t, period, 3, isLastTrade)
	test.measureRounds(int(time.Until(start) / period))

	for time.Since(start) < 11*time.Minute {
		prices := feed.SampleNextRound(test.feed, test.pairs...)
		for _, index := range test.market.FaultPairs(0) {
			if prices[index] != chain.NoPrice {
				longest[index/100] = time.Since(start)
			}
		}
	}
	return longest
}

func TestFreezeAtEveryVendorIsDetected(t *testing.T) {
	for _, freeze := range []struct {
		fraction    float64
		isLastTrade bool
		// limit applies if it exceeds the period.
		limit time.Duration
	}{{1, false, 0}, {0.3, false, 4 * time.Second}, {0.03, false, 4 * time.Minute}, {1, true, 0}, {0.3, true, time.Minute}} {
		for _, period := range accuracyPeriods {
			t.Run(fmt.Sprintf("fraction=%v/last_trade=%t/%s", freeze.fraction, freeze.isLastTrade, period), func(t *testing.T) {
				if !*isLong && (freeze.isLastTrade || period != 30*time.Second) {
					t.Skip("needs -long")
				}
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					longest := measureFreeze(t, period, freeze.fraction, freeze.isLastTrade)
					t.Logf("%s: last priced after %v", t.Name(), longest)
					require.Less(t, slices.Max(longest[:]), max(period, freeze.limit))
				})
			})
		}
	}
}

// Vendor 0 is the busiest, so the other four have often not changed since its fault began.
func TestOnsetOfOneVendorsFaultLeavesQuietPairsPriced(t *testing.T) {
	t.Parallel()
	knownUnsafeShares := map[[2]string]float64{
		{market.KindVendorBias, market.SpreadsNarrow}:    0.425,
		{market.KindVendorBias, market.SpreadsReal}:      0.626,
		{market.KindVendorOutlier, market.SpreadsNarrow}: 0.433,
		{market.KindVendorOutlier, market.SpreadsReal}:   0.517,
	}
	// maxAbstentionCounts is indexed like the faults.
	maxAbstentionCounts := map[string][]int{market.SpreadsNarrow: {682, 693}, market.SpreadsReal: {1008, 831, 162, 114}}
	var unpricedCountAtRealSpreads int
	for faultIndex, fault := range []market.Fault{
		{Kind: market.KindVendorBias, BiasBps: 300},
		{Kind: market.KindVendorOutlier, Probability: 0.5, Factor: 1.03},
		{Kind: market.KindVendorFreeze, Timestamps: market.TimestampsFresh},
		{Kind: market.KindVendorFreeze, Timestamps: market.TimestampsFresh, PairFraction: 0.5},
	} {
		for _, spreads := range []string{market.SpreadsNarrow, market.SpreadsReal} {
			synctest.Test(t, func(t *testing.T) {
				const period, healthyRoundCount = 3 * time.Second, 30
				fault.Vendors = []int{0}
				fault.Start = time.Now().Add(healthyRoundCount * period)
				config := market.NewStreamingConfig()
				config.MaxQuietMs = 10_000
				config.Spreads = spreads
				config.Faults = []market.Fault{fault}

				books := newBookTest(t, config)
				books.startFeed(t, period, 5, false)
				books.measureRounds(healthyRoundCount)
				// A few pairs lack a price without any fault, when a busy book pauses and its history is short.
				result := books.measureSafeRounds(t, 4, allVendors[1:5])
				t.Logf("%s, %s spreads: %s", fault.Kind, spreads, result)
				if spreads == market.SpreadsReal {
					unpricedCountAtRealSpreads += result.unpricedCount
				} else {
					require.LessOrEqual(t, result.unpricedCount, 5, "%+v", fault)
				}
				// A quiet pair awaits two new orders after a vendor's jump, and a thin one lacks two narrow books.
				maxUnsafeShare := map[bool]float64{false: 0.3, true: 0.002}[fault.Kind == market.KindVendorFreeze]
				maxUnsafeShare += map[string]float64{market.SpreadsReal: 0.11}[spreads]
				if knownShare, isKnown := knownUnsafeShares[[2]string{fault.Kind, spreads}]; isKnown {
					feed.ExpectShareBelowTarget(t, "SO280", 1-result.getUnsafeShare(), 1-maxUnsafeShare, 1-knownShare)
					maxUnsafeShare = knownShare
				}
				require.Less(t, result.getUnsafeShare(), maxUnsafeShare, "%s spreads, %+v", spreads, fault)
				switch abstentionCount := result.unpricedCount + result.unsafeCount; {
				case spreads == market.SpreadsReal:
					feed.ExpectExcessAbstentions(t, "KE22", abstentionCount, 4, maxAbstentionCounts[spreads][faultIndex])
				case fault.Kind != market.KindVendorFreeze:
					feed.ExpectExcessAbstentions(t, "SO61", abstentionCount, 4, maxAbstentionCounts[spreads][faultIndex])
				default:
					require.LessOrEqual(t, abstentionCount, 4, "%s spreads, %+v", spreads, fault)
				}
			})
		}
	}
	feed.ExpectExcessAbstentions(t, "SO280", unpricedCountAtRealSpreads, 4*4, 46)
}

// expectShareBelowFloor counts every missing firm price, also those that safetyModel exempts.
func expectShareBelowFloor(t *testing.T, result *accuracy, targetShare, minShare float64) {
	t.Helper()
	feed.ExpectShareBelowTarget(t, "KE22", result.getPricedShare()*(1-result.getUnsafeShare()), targetShare, minShare)
}

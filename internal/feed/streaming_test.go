package feed_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/market/markettest"
	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

const streamPeriod = 4 * time.Second

// startStreamTest connects a feed to three busy streaming vendors. faults start after the third sample.
func startStreamTest(t *testing.T, registry prometheus.Registerer, faults ...market.Fault) *bookTest {
	config := market.NewStreamingConfig()
	config.Pairs, config.Vendors, config.Activity, config.PeggedFraction = 8, 3, 20, 0
	for _, fault := range faults {
		fault.Start = time.Now().Add(3*streamPeriod + fault.Start.Sub(time.Time{}))
		config.Faults = append(config.Faults, fault)
	}
	test := newBookTest(t, config)
	test.feed = feed.StartFeed(t, config.FeedConfig("http://127.0.0.1", 0),
		feed.Options{Period: streamPeriod, Registry: registry, Transport: markettest.NewTransport(t, test.market.NewHandler())})
	test.feed.SetPairs(test.pairs)
	test.measureRounds(2)
	feed.ExpectExcessAbstentions(t, "KE22", len(test.pairs)-test.requirePricedRounds(t, 1, 3), 0, 2)
	return test
}

// requirePricedRounds requires a price for each pair that has a safe one at the first vendorCount vendors, which most pairs must.
// It returns the number of prices in the last round.
func (b *bookTest) requirePricedRounds(t *testing.T, count, vendorCount int) (pricedCount int) {
	t.Helper()
	var result accuracy
	for range count {
		prices := feed.SampleNextRound(b.feed, b.pairs...)
		pricedCount = countPriced(prices)
		truePrices := b.market.TruePrices(time.Now())
		for index, books := range b.listBusyBooks(allVendors[:vendorCount]) {
			books.requireSafeOrUnpriced(t, prices[index])
			truth := truePrices[index].Float64()
			result.addResultIfSafe(prices[index], truth, truth, func() bool { return books.hasSafePrice(books) })
		}
	}
	require.Zero(t, result.unpricedCount)
	require.LessOrEqual(t, result.getUnsafeShare(), 0.25)
	require.Less(t, result.getErrorBps(1), 10.0)
	return pricedCount
}

func TestMoveJustBeforeTheSampleIsStreamedIntoTheReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		test := startStreamTest(t, nil, market.Fault{
			Kind: market.KindPriceJump, Factor: 0.5, Start: time.Time{}.Add(streamPeriod - 100*time.Millisecond),
		})
		require.Len(t, test.pairs, test.requirePricedRounds(t, 1, 3))
	})
}

func TestFrozenStreamsHaveNoPriceAlsoAfterAReconnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		vendors := []int{0, 1, 2}
		test := startStreamTest(t, nil,
			market.Fault{
				Kind: market.KindVendorFreeze, Vendors: vendors, Timestamps: market.TimestampsFresh,
				Duration: tomlfile.Duration{Duration: 6 * streamPeriod},
			},
			market.Fault{
				Kind: market.KindVendorOutage, Vendors: vendors, Mode: market.ModeError, Start: time.Time{}.Add(streamPeriod),
				Duration: tomlfile.Duration{Duration: time.Second},
			})
		require.Empty(t, test.measureRounds(5).errorsBps)
		test.measureRounds(1)
		test.requirePricedRounds(t, 1, 3)
	})
}

func TestFailedStreamIsShownAndOutvoted(t *testing.T) {
	for _, mode := range []string{market.ModeError, market.ModeHang, market.ModeGarbage} {
		synctest.Test(t, func(t *testing.T) {
			registry := prometheus.NewRegistry()
			test := startStreamTest(t, registry, market.Fault{Kind: market.KindVendorOutage, Vendors: []int{2}, Mode: mode})
			pricedCount := test.requirePricedRounds(t, 4, 2)
			feed.ExpectExcessAbstentions(t, "KE22", len(test.pairs)-pricedCount, 0, 1)
			inspection := test.feed.Inspect()
			require.Len(t, inspection.ListFailedSources(), 1, mode)
			require.Equal(t, []string{"vendor-2"}, []string{inspection.ListFailedSources()[0].Name}, mode)
			require.Zero(t, inspection.Pairs[0].SurvivedFailures)
			require.NoError(t, testutil.GatherAndCompare(registry, strings.NewReader(fmt.Sprintf(
				"# HELP %s %s\n# TYPE %[1]s gauge\n%[1]s %[3]d\n", "oracle_feed_fragile_pairs",
				"Pairs of the last sample that the outage of one vendor would leave without an estimate.", len(test.pairs))),
				"oracle_feed_fragile_pairs"))
		})
	}
}

func TestRelistedPairIsSubscribedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		test := startStreamTest(t, nil)
		test.feed.SetPairs(test.pairs[1:])
		feed.SampleNextRound(test.feed, test.pairs[1:]...)
		test.feed.SetPairs(test.pairs)
		require.Equal(t, chain.NoPrice, feed.SampleFirmPrices(test.feed, test.pairs)[0])
		test.measureRounds(1)
		test.requirePricedRounds(t, 1, 3)
	})
}

func TestThirdFreezeOfStreamsIsDetected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, vendors := market.NewStreamingConfig(), []int{0, 1, 2}
		config.Pairs, config.Vendors, config.MaxQuietMs, config.PeggedFraction = 12, 3, 1000, 0
		for _, startRound := range []time.Duration{8, 19, 30} {
			config.Faults = append(config.Faults, market.Fault{
				Kind: market.KindVendorFreeze, Vendors: vendors, Timestamps: market.TimestampsFresh,
				Start: time.Now().Add(startRound * streamPeriod), Duration: tomlfile.Duration{Duration: 5 * streamPeriod},
			})
		}
		test := newBookTest(t, config)
		test.feed = feed.StartFeed(t, config.FeedConfig("http://127.0.0.1", 0),
			feed.Options{Period: streamPeriod, Transport: markettest.NewTransport(t, test.market.NewHandler())})
		test.feed.SetPairs(test.pairs)
		test.measureRounds(29)
		test.requirePricedRounds(t, 1, 3)
		test.measureRounds(1)
		require.Empty(t, test.measureRounds(3).errorsBps)
	})
}

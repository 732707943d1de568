package market

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

func newBookMarket(t testing.TB, faults ...Fault) *Market {
	config := NewStreamingConfig()
	config.Faults = faults
	m, err := New(config)
	require.NoError(t, err)
	return m
}

func TestEventClockHasItsMeanRate(t *testing.T) {
	clock := newEventClock(key(1), 2)
	eventCount := 0
	for atMs := testTime.UnixMilli(); atMs > testTime.Add(-10*time.Hour).UnixMilli(); eventCount++ {
		interval := clock.findInterval(atMs)
		require.True(t, interval.contains(atMs))
		require.Equal(t, interval.fromMs, clock.findLastEvent(interval.untilMs-1))
		require.Equal(t, interval.untilMs, clock.findLastEvent(interval.untilMs))
		atMs = interval.fromMs - 1
	}
	assert.InEpsilon(t, 2*36_000, eventCount, 0.1)
}

func TestCachedQuotesEqualThoseOfANewView(t *testing.T) {
	m := newBookMarket(t, Fault{Kind: KindPriceJump, Start: testTime.Add(time.Second), Factor: 0.9})
	view := m.NewView(0, 0)
	for _, offsetMs := range []int{0, 10, 20, 500, 999, 1000, 1010, 400, 60_000, 60_010} {
		at := testTime.Add(time.Duration(offsetMs) * time.Millisecond)
		require.Equal(t, m.NewView(0, 0).ComputeQuotes(at), view.ComputeQuotes(at), "offsetMs is %d", offsetMs)
	}
}

func TestBooksAreOftenUnchangedAndEncloseTheTruth(t *testing.T) {
	m := newBookMarket(t)
	var updateCounts, constantCounts [3]int
	for vendor := range updateCounts {
		view := m.NewView(vendor, 0)
		previous := slices.Clone(view.ComputeQuotes(testTime))
		for step := range 100 {
			at := testTime.Add(time.Duration(step+1) * time.Second)
			quotes := view.ComputeQuotes(at)
			truths := m.computeTruePrices(at.Add(-m.vendors[vendor].lag))
			for index, quote := range quotes {
				require.True(t, quote.Bid < quote.Ask && quote.Ask < 1.02*quote.Bid, "%+v", quote)
				require.True(t, quote.Bid <= truths[index] && truths[index] <= quote.Ask, "%+v, %v", quote, truths[index])
				if quote.revision != previous[index].revision {
					updateCounts[vendor]++
				}
				if quote.Bid == previous[index].Bid {
					constantCounts[vendor]++
				}
			}
			copy(previous, quotes)
		}
		assert.Greater(t, constantCounts[vendor], 100*400*3/4)
		// A view's memory must not change its result.
		assert.Equal(t, m.NewView(vendor, 0).ComputeQuotes(testTime), view.ComputeQuotes(testTime))
	}
	assert.IsDecreasing(t, updateCounts[:])
}

// listSpreadsBps returns the sorted spreads of five vendors.
func listSpreadsBps(t *testing.T, config Config) (spreadsBps []float64) {
	m, err := New(config)
	require.NoError(t, err)
	for vendor := range len(venues) {
		for _, quote := range m.NewView(vendor, 0).ComputeQuotes(testTime) {
			spreadsBps = append(spreadsBps, 1e4*(quote.Ask/quote.Bid-1))
		}
	}
	slices.Sort(spreadsBps)
	return spreadsBps
}

func TestSpreadsHaveTheQuantilesOfARealExchange(t *testing.T) {
	config := NewStreamingConfig()
	config.Pairs = 4000
	spreadsBps := listSpreadsBps(t, config)
	assert.InDelta(t, 29, spreadsBps[len(spreadsBps)/2], 1.5)
	assert.InDelta(t, 80, spreadsBps[len(spreadsBps)*3/4], 4)

	config.Spreads = SpreadsNarrow
	assert.Less(t, slices.Max(listSpreadsBps(t, config)), 40.0)
}

func TestDispersedVendorsSpanTheRangeAroundTheTruth(t *testing.T) {
	healthy := newBookMarket(t)
	dispersed := newBookMarket(t, Fault{Kind: KindVendorDispersion, Start: testTime, Vendors: []int{0, 1, 2}, SpreadBps: 300})
	factors := make([][]float64, len(healthy.pairs))
	for vendor := range 3 {
		expected := healthy.NewView(vendor, 0).ComputeQuotes(testTime)
		for index, quote := range dispersed.NewView(vendor, 0).ComputeQuotes(testTime) {
			factors[index] = append(factors[index], quote.Bid/expected[index].Bid)
		}
	}

	lowestCounts := make([]int, 3)
	for _, index := range dispersed.FaultPairs(0) {
		byVendor := factors[index]
		lowestCounts[slices.Index(byVendor, slices.Min(byVendor))]++
		require.InEpsilonSlice(t, []float64{1 / math.Sqrt(1.03), 1, math.Sqrt(1.03)}, slices.Sorted(slices.Values(byVendor)), 1e-9)
	}
	assert.Greater(t, slices.Min(lowestCounts), 100)
}

func TestUSDTVendorsQuoteInUSDTAndOmitTheRate(t *testing.T) {
	config := NewStreamingConfig()
	config.USDTVendors = []int{0}
	config.Faults = []Fault{{Kind: KindPriceJump, Start: testTime, Factor: 0.8, Pairs: []string{ratePair}}}
	m, err := New(config)
	require.NoError(t, err)

	at := testTime.Add(time.Second)
	truths := m.computeTruePrices(at)
	quotes := m.NewView(0, 0).ComputeQuotes(at)
	assert.False(t, quotes[ratePairIndex].IsListed())
	assert.InEpsilon(t, truths[0]/0.8, quotes[0].Bid, 1e-3)
	assert.InEpsilon(t, truths[4], quotes[4].Bid, 1e-3)
	assert.Equal(t, []string{"BTCUSDT", "ETHUSDT", "SOLUSDT", "EURUSDT", "USDJPY"}, m.formatSymbols(true, "")[:5])
}

func TestMaxQuietBoundsTheTimeBetweenUpdates(t *testing.T) {
	config := NewStreamingConfig()
	config.MaxQuietMs = 1000
	m, err := New(config)
	require.NoError(t, err)
	view := m.NewView(2, 0)
	previous := slices.Clone(view.ComputeQuotes(testTime))
	for index, quote := range view.ComputeQuotes(testTime.Add(time.Second)) {
		require.NotEqual(t, previous[index].revision, quote.revision)
	}
}

func TestEachFaultAltersTheQuoteAsDocumented(t *testing.T) {
	minute := tomlfile.Duration{Duration: time.Minute}
	at := testTime.Add(90 * time.Second)
	getQuote := func(m *Market, at time.Time) Quote {
		quote := m.NewView(0, 0).ComputeQuotes(at)[0]
		quote.sequence = 0
		return quote
	}
	healthy := newBookMarket(t)
	alter := func(at time.Time, change func(*Quote)) Quote {
		quote := getQuote(healthy, at)
		change(&quote)
		return quote
	}
	current := getQuote(healthy, at)
	for _, test := range []struct {
		fault    Fault
		expected Quote
	}{
		{Fault{Kind: KindVendorDelist, Pairs: []string{"btc-usd"}}, Quote{}},
		{Fault{Kind: KindVendorDelist, Pairs: []string{"ETH-USD"}}, current},
		{Fault{Kind: KindVendorHalt}, alter(testTime, func(q *Quote) { q.IsHalted = true })},
		{Fault{Kind: KindVendorCancelOnly}, alter(testTime, func(q *Quote) {
			q.IsCancelOnly = true
			q.BidSize /= 20
			q.revision += 19
			q.TimestampMs = current.TimestampMs
		})},
		{Fault{Kind: KindVendorFreeze, Timestamps: TimestampsFresh}, alter(testTime, func(q *Quote) {
			q.TimestampMs = current.TimestampMs
			q.revision = current.revision
		})},
		{Fault{Kind: KindVendorLag, Delay: minute}, getQuote(healthy, at.Add(-time.Minute))},
		{Fault{Kind: KindVendorLag, Delay: minute, Timestamps: TimestampsFresh}, alter(at.Add(-time.Minute), func(q *Quote) {
			q.TimestampMs = current.TimestampMs
		})},
		{Fault{Kind: KindVendorCache, Delay: minute}, getQuote(healthy, testTime.Add(time.Minute))},
		{Fault{Kind: KindVendorClock, Delay: minute}, alter(at, func(q *Quote) { q.TimestampMs -= 60_000 })},
	} {
		test.fault.Start = testTime
		test.fault.Vendors = []int{0}
		assert.Equal(t, test.expected, getQuote(newBookMarket(t, test.fault), at), "%+v", test.fault)
	}

	wide := getQuote(newBookMarket(t, Fault{Kind: KindVendorSpread, Start: testTime, Vendors: []int{0}, SpreadBps: 1160}), at)
	assert.InEpsilonSlice(t, []float64{1.116, current.Bid + current.Ask}, []float64{wide.Ask / wide.Bid, wide.Bid + wide.Ask}, 1e-12)

	flapping := newBookMarket(t, Fault{Kind: KindVendorFlap, Start: testTime, Vendors: []int{0}, Delay: minute})
	seen := map[Quote]bool{}
	for step := range 20 {
		seen[getQuote(flapping, at.Add(time.Duration(step)*time.Second))] = true
	}
	assert.Equal(t, map[Quote]bool{getQuote(healthy, testTime): true, getQuote(healthy, testTime.Add(-time.Minute)): true}, seen)
}

func TestProbeDatesAPriceOnBothSlopes(t *testing.T) {
	config := DefaultConfig()
	config.Probe = true
	m, err := New(config)
	require.NoError(t, err)
	for _, sampledAt := range []time.Time{testTime.Add(time.Minute), testTime.Add(61 * time.Minute)} {
		quotedAt, ok := m.FindProbeTime(m.TruePrices(sampledAt.Add(-17*time.Millisecond)), sampledAt)
		require.True(t, ok)
		assert.Equal(t, 17*time.Millisecond, sampledAt.Sub(quotedAt))
		_, ok = m.FindProbeTime(newTestMarket(t).TruePrices(sampledAt), sampledAt)
		assert.False(t, ok)
	}
}

// BenchmarkBookStep is the cost of one step of one vendor's stream.
func BenchmarkBookStep(b *testing.B) {
	view := newBookMarket(b).NewView(0, 0)
	updateCount := 0
	previous := slices.Clone(view.ComputeQuotes(testTime))
	for at := testTime; b.Loop(); at = at.Add(10 * time.Millisecond) {
		for index, quote := range view.ComputeQuotes(at) {
			if quote.revision != previous[index].revision {
				updateCount++
				previous[index] = quote
			}
		}
	}
	b.ReportMetric(math.Round(100*float64(updateCount)/float64(b.N)), "updates/s")
}

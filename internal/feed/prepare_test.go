package feed

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

// startLargeFeed returns a feed that counts as large with any number of pairs.
func startLargeFeed(t *testing.T, period time.Duration, vendors MockVendors) *Feed {
	f := StartMockFeed(t, period, Config{}, vendors)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.minLargeInputCount = 1
	return f
}

// waitUntilNextSample sleeps until offset after the next announced sample, and returns the prepared result or nil.
func waitUntilNextSample(offset time.Duration, f *Feed, others ...*Feed) *sampleResult {
	sampleAt := time.Now().Add(f.schedule.period)
	for _, current := range append(others, f) {
		current.RecordPublication(time.Now())
		current.ExpectSample(sampleAt)
	}
	time.Sleep(time.Until(sampleAt) + offset)
	synctest.Wait()
	f.sampleMutex.Lock()
	defer f.sampleMutex.Unlock()
	return f.prepared.result
}

func isPreparedReport(prepared *sampleResult, report chain.Report) bool {
	return prepared != nil && &prepared.report.Prices[0] == &report.Prices[0]
}

// The market falls, half of one vendor's quotes freeze, and another vendor fails for a while.
func TestPreparedSamplesEqualUnpreparedOnes(t *testing.T) {
	pairs := generatePairs(40)
	for _, period := range []time.Duration{time.Second, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			servePairs := func(price float64, frozenCount int) http.HandlerFunc {
				return serveQuotes(func() map[string]any {
					quotes := map[string]any{}
					for index, pair := range pairs {
						if quotes[pair] = addJitter(price); index < frozenCount {
							quotes[pair] = price
						}
					}
					return quotes
				})
			}
			falling := switchAfter(25*period+period/2, servePairs(100, 0), servePairs(90, 0))
			vendors := MockVendors{
				"a": addLatency(20*time.Millisecond, falling),
				"b": switchAfter(20*period, falling, servePairs(100, len(pairs)/2)),
				"c": switchAfter(10*period, falling, switchAfter(15*period, serveStatus(http.StatusBadGateway), falling)),
			}
			f, reference := startLargeFeed(t, period, vendors), StartMockFeed(t, period, Config{}, vendors)

			preparedCount := 0
			for round := range 40 {
				prepared := waitUntilNextSample(0, f, reference)
				report := f.Sample(pairs)
				require.Equal(t, reference.Sample(pairs), report, "round %d at a period of %s", round, period)
				if isPreparedReport(prepared, report) {
					preparedCount++
				}
			}
			require.GreaterOrEqual(t, preparedCount, 36)
		})
	}
}

func TestOutdatedPreparedSampleIsDiscarded(t *testing.T) {
	pairs := []string{"BTC-USD"}
	for name, test := range map[string]struct {
		offset time.Duration
		change func(*Feed)
		pairs  []string
		isUsed bool
	}{
		"slightly late":  {offset: maxPreparedLag, isUsed: true},
		"late":           {offset: maxPreparedLag + time.Millisecond},
		"early":          {offset: -maxPreparedLead - time.Millisecond},
		"other pairs":    {pairs: []string{"BTC-USD", "BTC-USD"}},
		"new plan":       {change: func(f *Feed) { f.SetPairs([]string{"BTC-USD", "ETH-USD"}) }},
		"later response": {change: func(f *Feed) { f.pollSource(context.Background(), f.sources[0], time.Now()) }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startLargeFeed(t, time.Second, MockVendors{"a": serveBitcoin(100), "b": serveBitcoin(100)})
				requireRounds(t, f, "BTC-USD", 100, 100)
				prepared := waitUntilNextSample(test.offset, f)
				require.NotNil(t, prepared)
				if test.change != nil {
					test.change(f)
				}
				if test.pairs == nil {
					test.pairs = pairs
				}
				require.Equal(t, test.isUsed, isPreparedReport(prepared, f.Sample(test.pairs)))
			})
		})
	}
}

func TestLargeFeedPollsOnlyOnceDuringASlowRound(t *testing.T) {
	for roundDuration, expectedCount := range map[time.Duration]int64{500 * time.Millisecond: 2, 700 * time.Millisecond: 1} {
		t.Run(fmt.Sprint(roundDuration), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var pollCount atomic.Int64
				f := startLargeFeed(t, time.Second, MockVendors{"b": serveBitcoin(100), "a": func(w http.ResponseWriter, r *http.Request) {
					pollCount.Add(1)
					serveBitcoin(100)(w, r)
				}})
				requireRounds(t, f, "BTC-USD", 100, 100)
				time.Sleep(time.Second)
				for range 10 {
					requirePrice(t, 100, SampleFirmPrices(f, []string{"BTC-USD"})[0])
					pollCount.Store(0)
					time.Sleep(roundDuration)
					f.RecordPublication(time.Now())
					time.Sleep(time.Second - roundDuration)
					require.Equal(t, expectedCount, pollCount.Load())
				}
			})
		})
	}
}

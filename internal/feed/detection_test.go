package feed

import (
	"math/rand/v2"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func TestStalenessDetectionAndFalseAbstentions(t *testing.T) {
	t.Parallel()
	for _, period := range []time.Duration{time.Second, 30 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			detection := measureDetection(t, period)
			late := measureAbstentions(t, period, func(handler http.HandlerFunc) http.HandlerFunc {
				random := rand.New(rand.NewPCG(1, 0))
				return func(writer http.ResponseWriter, request *http.Request) {
					if random.Float64() < 0.05 {
						time.Sleep(300 * time.Millisecond)
					}
					handler(writer, request)
				}
			})
			t.Logf("period %s: frozen quotes last sampled after %.2f periods; "+
				"false abstentions: %.2f%% with 5%% of the responses 300 ms late",
				period, float64(detection)/float64(period), 100*late)
			require.LessOrEqual(t, detection, period*4/5)
			require.Less(t, late, 0.01)
		})
	}
}

// measureDetection freezes 100 pairs at evenly spaced phases of a round, and returns the longest
// time from a freeze to a sample that used the pair.
func measureDetection(t *testing.T, period time.Duration) (longest time.Duration) {
	pairs, startedAt := generatePairs(100), time.Now()
	getFreezeTime := func(index int) time.Time { return startedAt.Add(2*period + period*time.Duration(index)/100) }
	f := StartMockFeed(t, period, Config{}, MockVendors{"a": serveQuotes(func() map[string]any {
		quotes := map[string]any{}
		for index, pair := range pairs {
			quotes[pair] = 1 + min(time.Since(startedAt), getFreezeTime(index).Sub(startedAt)).Seconds()
		}
		return quotes
	})})
	for range 20 {
		for index, price := range SampleNextRound(f, pairs...) {
			if price != chain.NoPrice {
				longest = max(longest, time.Since(getFreezeTime(index)))
			}
		}
	}
	return longest
}

// measureAbstentions returns the share of samples without a price for one source whose prices change at every poll.
func measureAbstentions(t *testing.T, period time.Duration, wrap func(http.HandlerFunc) http.HandlerFunc) float64 {
	const roundCount = 1000
	pairs, quotes, tradeCount := generatePairs(10), map[string]any{}, 0
	vendor := wrap(serveQuotes(func() map[string]any {
		for _, pair := range pairs {
			tradeCount++
			quotes[pair] = 1e6 + tradeCount
		}
		return quotes
	}))
	f := StartMockFeed(t, period, Config{}, MockVendors{"a": vendor})
	abstainedCount := 0
	for range roundCount {
		for _, price := range SampleNextRound(f, pairs...) {
			if price == chain.NoPrice {
				abstainedCount++
			}
		}
	}
	return float64(abstainedCount) / float64(roundCount*len(pairs))
}

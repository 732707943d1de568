package feed

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

// Two quiet books without timestamps have their last order 2 s before a fall to 80, which only the third vendor shows.
// That vendor dates its changes by a clock that is clockLead behind the local one.
func TestFallIsNotDatedBeforeEarlierOrdersBesideAFastClock(t *testing.T) {
	for _, clockLead := range []time.Duration{0, 5 * time.Second, 15 * time.Second} {
		for _, lastOrderAt := range []time.Duration{10*time.Minute + 2*time.Second, 10*time.Minute + 11*time.Second} {
			t.Run(fmt.Sprint(clockLead, "/", lastOrderAt), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					formatEntry := func(price float64, orderedAt time.Duration) map[string]any {
						return map[string]any{"price": price + orderedAt.Seconds()*1e-6, "time": virtualStart.Add(orderedAt - clockLead)}
					}
					quiet := serveWithMovingPair(func() map[string]any {
						orderedAt := min(lastOrderAt, time.Since(virtualStart).Truncate(lastOrderAt/7))
						return map[string]any{"BTC-USD": 100 + orderedAt.Seconds()*1e-6}
					})
					dated := serveQuotes(func() map[string]any {
						elapsed := time.Since(virtualStart)
						fallAt := lastOrderAt + 2*time.Second
						bitcoin := formatEntry(100, elapsed.Truncate(time.Minute))
						if elapsed >= fallAt {
							bitcoin = formatEntry(80, fallAt+(elapsed-fallAt).Truncate(20*time.Second))
						}
						return map[string]any{"BTC-USD": bitcoin, "OTHER-USD": formatEntry(5, elapsed)}
					})

					config := ParseConfig(t, FormatSources("a", "b", "c\nprice_path = 'price'\ntimestamp_path = 'time'"))
					f := StartMockFeed(t, gapPeriod, config, MockVendors{"a": quiet, "b": quiet, "c": dated})
					for range lastOrderAt/gapPeriod - 1 {
						SampleNextRound(f, "BTC-USD")
					}
					requireRounds(t, f, "BTC-USD", 100)
					requireRounds(t, f, "BTC-USD", 0, 0, 0)
				})
			})
		}
	}
}

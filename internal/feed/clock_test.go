package feed

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pico-markets/oracle/internal/feed/stream"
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

// The local clock is 10 s slow. Two streams are 10 s late in their first minute, recover, and are then 8 s late.
func TestRecoveryOfALateStreamHidesNoLaterLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clockError, lagsAt, crashAt = 10 * time.Second, 3 * time.Minute, 5 * time.Minute
		g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
			if vendorIndex < 2 && elapsed > lagsAt {
				elapsed -= 8 * time.Second
			} else if vendorIndex < 2 && elapsed <= time.Minute {
				elapsed -= clockError
			}
			quote := newStreamQuote(map[bool]float64{false: 100, true: 80}[elapsed > crashAt], elapsed+time.Minute)
			quote.Timestamp = virtualStart.Add(elapsed + clockError)
			return quote
		})
		requirePrice(t, 100, g.sampleAt(lagsAt))
		requirePrice(t, 0, g.sampleAt(crashAt+5*time.Second))
	})
}

// Two USDT books have their last order 2 s before a depeg, whose timestamp is 5 s behind the local clock.
func TestDepegIsNotDatedBeforeEarlierOrdersBesideAFastClock(t *testing.T) {
	const clockLead, lastOrderAt, depegAt = 5 * time.Second, 10*time.Minute + 12*time.Second, 10*time.Minute + 14*time.Second
	synctest.Test(t, func(t *testing.T) {
		serveDated := func(symbol string, before, after float64, changedAt, timestampLag time.Duration) http.HandlerFunc {
			formatEntry := func(price float64, orderedAt time.Duration) map[string]any {
				return map[string]any{"price": price * (1 + orderedAt.Seconds()*1e-7), "time": virtualStart.Add(orderedAt - timestampLag)}
			}
			return serveQuotes(func() map[string]any {
				elapsed := time.Since(virtualStart)
				findOrder := func(interval time.Duration) time.Duration {
					return (elapsed + interval - 22*time.Second).Truncate(interval) - interval + 22*time.Second
				}
				entry := formatEntry(before, findOrder(2*time.Minute))
				if elapsed >= changedAt {
					entry = formatEntry(after, changedAt)
				}
				return map[string]any{symbol: entry, "OTHER-USD": formatEntry(5, findOrder(gapPeriod))}
			})
		}

		const paths, rateOnly = "\nprice_path = 'price'\ntimestamp_path = 'time'", "\npairs = ['USDT-USD']"
		tether := serveDated("BTC-USDT", 100, 100, lastOrderAt, 0)
		rate := serveDated("USDT-USD", 1, 0.9, depegAt, clockLead)
		config := ParseConfig(t, FormatSources("a"+paths+convertedKeys, "b"+paths+convertedKeys, "x"+paths+rateOnly, "y"+paths+rateOnly))
		f := StartMockFeed(t, gapPeriod, config, MockVendors{"a": tether, "b": tether, "x": rate, "y": rate})
		requirePricedAt(t, f, 10*time.Minute)
		requireRounds(t, f, "BTC-USD", 0, 0, 0)
	})
}

package feed

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/disk"
)

// maxWrongDuration is the bound of docs/guarantees.md on a price of two frozen books.
const maxWrongDuration = 4 * time.Minute

// serveUntilLastOrder changes BTC-USD near 100 every orderInterval, and for the last time at lastOrderAt.
func serveUntilLastOrder(lastOrderAt, orderInterval time.Duration) http.HandlerFunc {
	return serveWithMovingPair(func() map[string]any {
		orderedAt := time.Since(virtualStart).Truncate(orderInterval)
		if time.Since(virtualStart) >= lastOrderAt {
			orderedAt = lastOrderAt + time.Second
		}
		return map[string]any{"BTC-USD": 100 + orderedAt.Seconds()*1e-5}
	})
}

// requireBoundedWrongPrice samples for 8 minutes after a fall at fellAt. Only if isListed is the stale 100 reported meanwhile.
func requireBoundedWrongPrice(t *testing.T, f *Feed, fellAt time.Duration, isListed bool) {
	t.Helper()
	var wrongDuration time.Duration
	for range 2 * maxWrongDuration / gapPeriod {
		if price := SampleNextRound(f, "BTC-USD")[0]; price != chain.NoPrice {
			requirePrice(t, 100, price)
			wrongDuration = time.Since(virtualStart) - fellAt
		}
	}
	require.LessOrEqual(t, wrongDuration, maxWrongDuration)
	require.Equal(t, isListed, wrongDuration > 0, "wrongDuration is %s", wrongDuration)
}

// requirePricedAt samples until elapsed, where the price must be 100.
func requirePricedAt(t *testing.T, f *Feed, elapsed time.Duration) {
	for time.Since(virtualStart) < elapsed-gapPeriod {
		SampleNextRound(f, "BTC-USD")
	}
	requireRounds(t, f, "BTC-USD", 100)
}

// Two books have their last order 50 ms after the reference poll has started. The third vendor falls to 80 another 50 ms later,
// and its response to that poll shows the fall if the request takes 150 ms to arrive.
func TestLatencyDatesNoMoveBeforeEarlierOrders(t *testing.T) {
	const lastOrderAt = 10*time.Minute + 8450*time.Millisecond
	const fellAt = lastOrderAt + 50*time.Millisecond
	for _, latency := range []time.Duration{0, 150 * time.Millisecond} {
		for _, orderInterval := range []time.Duration{100 * time.Millisecond, 70 * time.Second} {
			t.Run(fmt.Sprint(latency, "/", orderInterval), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					frozen := serveUntilLastOrder(lastOrderAt, orderInterval)
					falling := switchAfter(fellAt, serveBitcoin(100), serveBitcoin(80))
					delayed := func(writer http.ResponseWriter, request *http.Request) {
						time.Sleep(latency)
						falling(writer, request)
					}
					f := StartMockFeed(t, gapPeriod, Config{}, MockVendors{"a": frozen, "b": frozen, "c": delayed})
					requirePricedAt(t, f, 10*time.Minute)
					requireBoundedWrongPrice(t, f, fellAt, false)
				})
			})
		}
	}
}

// Vendor c has no update within clockLead after a poll, so no timestamp shows that the local clock is fast.
func TestMoveThatAClockErrorMisdatesIsOutvotedForAtMostFourMinutes(t *testing.T) {
	const clockLead, lastOrderAt, fellAt = 5 * time.Second, 10*time.Minute + 12*time.Second, 10*time.Minute + 14*time.Second
	synctest.Test(t, func(t *testing.T) {
		formatEntry := func(price float64, orderedAt time.Duration) map[string]any {
			return map[string]any{"price": price + orderedAt.Seconds()*1e-5, "time": virtualStart.Add(orderedAt - clockLead)}
		}
		serveDated := func(priceAfterFall float64, changedAt, timestampShift time.Duration) http.HandlerFunc {
			return serveQuotes(func() map[string]any {
				elapsed := time.Since(virtualStart)
				findOrder := func(interval time.Duration) time.Duration {
					return (elapsed + interval - 22*time.Second).Truncate(interval) - interval + 22*time.Second
				}
				bitcoin := formatEntry(100, findOrder(2*time.Minute)+timestampShift)
				if elapsed >= changedAt {
					bitcoin = formatEntry(priceAfterFall, changedAt+timestampShift)
				}
				return map[string]any{"BTC-USD": bitcoin, "OTHER-USD": formatEntry(5, findOrder(gapPeriod)+timestampShift)}
			})
		}

		// The clocks of a and b are as fast as the local one.
		frozen := serveDated(100, lastOrderAt, clockLead)
		const paths = "\nprice_path = 'price'\ntimestamp_path = 'time'"
		config := ParseConfig(t, FormatSources("a"+paths, "b"+paths, "c"+paths))
		f := StartMockFeed(t, gapPeriod, config, MockVendors{"a": frozen, "b": frozen, "c": serveDated(80, fellAt, 0)})
		requirePricedAt(t, f, 10*time.Minute)
		requireBoundedWrongPrice(t, f, fellAt, false)
	})
}

// Vendor c shows a fall to 80 after the last save. Only a crash together with a failure of c loses that evidence.
func TestMoveThatACrashForgetsIsOutvotedForAtMostFourMinutes(t *testing.T) {
	const fellAt, restartAt = 10*time.Minute + 20*time.Second, 10*time.Minute + 30*time.Second
	for _, c := range []struct{ isCrash, hasFailed bool }{{false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				falling := switchAfter(fellAt, serveBitcoin(100), serveBitcoin(80))
				if c.hasFailed {
					falling = switchAfter(restartAt, falling, serveStatus(http.StatusBadGateway))
				}
				frozen := serveUntilLastOrder(10*time.Minute+5*time.Second, 70*time.Second)
				config := ParseConfig(t, FormatSources("a", "b", "c"))
				options := Options{
					Period: gapPeriod, StateDirectory: t.TempDir(),
					Transport: HandlerTransport{MockVendors{"a": frozen, "b": frozen, "c": falling}},
				}
				f, stop := StartStoppableFeed(t, config, options)
				requirePricedAt(t, f, 10*time.Minute)
				requireRounds(t, f, "BTC-USD", 0)

				path := filepath.Join(options.StateDirectory, stateFileName)
				saved, err := os.ReadFile(path)
				require.NoError(t, err)
				stop()
				if c.isCrash {
					require.NoError(t, os.WriteFile(path, saved, disk.FileMode))
				}

				requireBoundedWrongPrice(t, StartFeed(t, config, options), fellAt, false)
			})
		})
	}
}

// The rate of a converted pair rises by 50 bps between the reference poll and the backup poll of each round.
func TestLatencyUnpricesNoPairWhoseRateMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serveMarket := serveQuotes(func() map[string]any {
			rate := 1 + 0.005*float64((time.Since(virtualStart)+gapPeriod/2)/gapPeriod)
			return map[string]any{"USDT-USD": addJitter(rate), "BTC-USDT": addJitter(100 / rate)}
		})
		delayed := addLatency(150*time.Millisecond, serveMarket)
		vendors := MockVendors{"a": delayed, "b": delayed, "c": delayed}
		const convertVia = "\nconvert_via = 'USDT-USD'"
		f := StartMockFeed(t, gapPeriod, ParseConfig(t, FormatSources("a"+convertVia, "b"+convertVia, "c"+convertVia)), vendors)
		requireRounds(t, f, "BTC-USD", 100, 100, 100, 100, 100, 100)
	})
}

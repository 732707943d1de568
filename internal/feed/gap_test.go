package feed

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed/stream"
	"github.com/pico-markets/oracle/internal/store/disk"
)

const (
	gapPeriod = 30 * time.Second
	gapStep   = 500 * time.Millisecond
)

// gapTest passes the books of three streams to successive feeds of one state directory.
type gapTest struct {
	t    *testing.T
	feed *Feed
	// getQuote returns the book of X-USD, and optionally its Timestamp.
	getQuote       func(vendorIndex int, elapsed time.Duration) stream.Quote
	stateDirectory string
	// peggedPairs may keep the constant prices of newStreamQuote for over 10 minutes.
	peggedPairs []string
}

func startGapTest(t *testing.T, getQuote func(vendorIndex int, elapsed time.Duration) stream.Quote) *gapTest {
	g := &gapTest{t: t, getQuote: getQuote, stateDirectory: t.TempDir(), peggedPairs: []string{"X-USD", "BUSY-USD"}}
	g.startFeed()
	return g
}

func (g *gapTest) startFeed() {
	config := Config{Rules: Rules{PeggedPairs: g.peggedPairs}}
	for _, name := range []string{"a", "b", "c"} {
		config.Sources = append(config.Sources, SourceConfig{Name: name, Vendor: name, Stream: "okx", URL: "ws://127.0.0.1/" + name})
	}
	var err error
	g.feed, err = New(config, Options{Period: gapPeriod, StateDirectory: g.stateDirectory})
	require.NoError(g.t, err)
	g.feed.SetPairs([]string{"X-USD", "BUSY-USD"})
}

func (g *gapTest) restartAt(elapsed time.Duration) {
	g.feed.saveState()
	time.Sleep(elapsed - time.Since(virtualStart))
	g.startFeed()
}

// sampleAt streams until elapsed, and returns the price of X-USD.
func (g *gapTest) sampleAt(elapsed time.Duration) chain.Price {
	for time.Since(virtualStart) < elapsed {
		time.Sleep(gapStep)
		for index, current := range g.feed.sources {
			quote := g.getQuote(index, time.Since(virtualStart))
			quote.Symbol = "X-USD"
			quote.ReceivedAt = time.Now()
			current.table.HandleQuote(quote)

			busy := newStreamQuote(5, time.Since(virtualStart))
			busy.Symbol = "BUSY-USD"
			busy.ReceivedAt = time.Now()
			current.table.HandleQuote(busy)
			current.table.HandleHeartbeat(time.Now())
		}
	}
	return SampleFirmPrices(g.feed, []string{"X-USD", "BUSY-USD"})[0]
}

// newStreamQuote returns a narrow book whose last new order was at orderedAt.
func newStreamQuote(price float64, orderedAt time.Duration) stream.Quote {
	return stream.Quote{Bid: price * 0.9999, Ask: price * 1.0001, BidSize: 1 + orderedAt.Seconds(), AskSize: 1}
}

// During a downtime, two quiet books follow a fall to 90 and freeze. The busy third then falls further, or recovers.
func TestBooksThatFrozeDuringADowntimeDoNotOutvoteABusyOne(t *testing.T) {
	for _, truePrice := range []float64{85, 100} {
		t.Run(fmt.Sprint(truePrice), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const stopAt = 10 * time.Minute
				g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
					switch {
					case vendorIndex == 2 && elapsed <= stopAt:
						return newStreamQuote(100, elapsed)
					case vendorIndex == 2:
						return newStreamQuote(truePrice, elapsed)
					case elapsed <= stopAt:
						return newStreamQuote(100, elapsed.Truncate(time.Minute))
					}
					return newStreamQuote(90, stopAt)
				})
				requirePrice(t, 100, g.sampleAt(stopAt))
				g.restartAt(stopAt + time.Minute)
				requirePrice(t, 0, g.sampleAt(stopAt+time.Minute+gapPeriod))
			})
		})
	}
}

// Between two polls, two quiet books follow a fall to 90 and freeze. The busy third falls on to 85.
func TestBooksThatFrozeBetweenTwoPollsDoNotOutvoteABusyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		quiet := switchAfter(fallAt, serveEachMinute(time.Hour), serveConstant("BTC-USD", 90))
		busy := switchAfter(fallAt, serveBitcoin(100), serveBitcoin(85))
		requireRounds(t, startBeforeFall(t, MockVendors{"a": quiet, "b": quiet, "c": busy}), "BTC-USD", 0, 0, 0)
	})
}

// The price drifts by 4% in a downtime of an hour. Then one vendor quotes the bid of a wide book, against a narrow right one.
func TestDriftDuringADowntimeIsNoCrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
			if elapsed < time.Hour {
				return newStreamQuote(96, elapsed)
			}
			quote := newStreamQuote(100, elapsed)
			quote.Bid *= []float64{1, 0.982, 0.982}[vendorIndex]
			quote.Ask *= []float64{1, 1, 0.982}[vendorIndex]
			return quote
		})
		requirePrice(t, 96, g.sampleAt(time.Minute))
		g.restartAt(time.Hour)
		if price := g.sampleAt(time.Hour + gapPeriod); price != chain.NoPrice {
			require.InEpsilon(t, 100, price.Float64(), 50e-4)
		}
	})
}

// A busy pair changes once more after the last save, and freezes at every vendor.
func TestRestartDoesNotExtendTheTimeoutOfABusyPair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stopAt = 10 * time.Minute
		g := startGapTest(t, func(_ int, elapsed time.Duration) stream.Quote {
			return newStreamQuote(100, min(elapsed.Truncate(4*time.Second), stopAt+time.Second))
		})
		requirePrice(t, 100, g.sampleAt(stopAt))
		g.restartAt(stopAt + 20*time.Second)
		requirePrice(t, 0, g.sampleAt(stopAt+time.Second+gapPeriod))
	})
}

func TestEarlyStallOfABusyPairDoesNotExtendItsTimeout(t *testing.T) {
	const stallAt = 20 * time.Second
	for name, test := range map[string]struct{ stallEnd, freezeAt time.Duration }{
		"stall of 40 s": {time.Minute, 110 * time.Second},
		"stall of 10 s": {30 * time.Second, 80 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := startGapTest(t, func(_ int, elapsed time.Duration) stream.Quote {
					if stallAt < elapsed && elapsed < test.stallEnd {
						elapsed = stallAt
					}
					return newStreamQuote(100, min(elapsed, test.freezeAt))
				})
				requirePrice(t, 100, g.sampleAt(test.freezeAt))
				requirePrice(t, 0, g.sampleAt(test.freezeAt+gapPeriod))
			})
		})
	}
}

// The local clock is 10 s slow. Two streams become late, and still show 100 when the third has fallen to 80.
func TestLateStreamsDoNotOutvoteACrashBesideASlowClock(t *testing.T) {
	const clockError, lagsAt, crashAt = 10 * time.Second, 5 * time.Minute, 10 * time.Minute
	for name, test := range map[string]struct{ initialLag, lag time.Duration }{
		"lag equal to the error": {0, clockError},
		"late first update":      {20 * time.Second, 8 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
					if vendorIndex < 2 && elapsed > lagsAt {
						elapsed -= test.lag
					} else if vendorIndex < 2 && elapsed <= 2*gapStep {
						elapsed -= test.initialLag
					}
					quote := newStreamQuote(map[bool]float64{false: 100, true: 80}[elapsed > crashAt], elapsed+time.Minute)
					quote.Timestamp = virtualStart.Add(elapsed + clockError)
					return quote
				})
				requirePrice(t, 100, g.sampleAt(lagsAt))
				requirePrice(t, 0, g.sampleAt(crashAt+5*time.Second))
			})
		})
	}
}

const fallAt = 10*time.Minute + 10*time.Second

// startBeforeFall returns after the last sample before fallAt.
func startBeforeFall(t *testing.T, vendors MockVendors) *Feed {
	f := StartMockFeed(t, gapPeriod, Config{}, vendors)
	for range fallAt/gapPeriod - 1 {
		SampleNextRound(f, "BTC-USD")
	}
	requireRounds(t, f, "BTC-USD", 100)
	return f
}

// Two quiet books freeze at 90 in a fall to 85. The busy third is sampled at 85, and then recovers.
func TestCrossedBooksDoNotOutvoteARecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		quiet := switchAfter(fallAt, serveEachMinute(time.Hour), serveConstant("BTC-USD", 90))
		busy := serveBetween(fallAt, fallAt+gapPeriod, serveBitcoin(100), serveBitcoin(85))
		requireRounds(t, startBeforeFall(t, MockVendors{"a": quiet, "b": quiet, "c": busy}), "BTC-USD", 0, 0, 0)
	})
}

// Two quiet books freeze at 97 in a fall to 95, which two busy ones show.
func TestTwoBusyBooksSetTheEstimateBesideTwoThatFrozeInAFall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		quiet := switchAfter(fallAt, serveEachMinute(time.Hour), serveConstant("BTC-USD", 97))
		busy := switchAfter(fallAt, serveBitcoin(100), serveBitcoin(95))
		f := startBeforeFall(t, MockVendors{"a": quiet, "b": quiet, "c": busy, "d": busy})
		for range 3 {
			require.NoError(t, findPriceError(SampleNextRound(f, "BTC-USD")[0], 95))
			requirePrice(t, 95, f.Inspect().Pairs[0].Estimate)
		}
	})
}

// The polls of the busy vendor fail for two minutes, in which the price falls to 90 and recovers. The quiet books freeze at 90.
func TestBooksThatFrozeDuringFailedPollsDoNotOutvoteABusyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		quiet := switchAfter(fallAt+gapPeriod, serveEachMinute(time.Hour), serveConstant("BTC-USD", 90))
		busy := serveBetween(fallAt, fallAt+2*time.Minute, serveBitcoin(100), serveStatus(503))
		requireRounds(t, startBeforeFall(t, MockVendors{"a": quiet, "b": quiet, "c": busy}), "BTC-USD", 100, 90, 90, 90, 0, 0)
	})
}

// A busy pair changes once at the start of a pause of 5 minutes, and freezes at every vendor. The messages have no timestamps.
func TestBacklogWithoutTimestampsIsDatedAtThePause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pauseAt, resumeAt = 10 * time.Minute, 15 * time.Minute
		g := startGapTest(t, func(_ int, elapsed time.Duration) stream.Quote {
			return newStreamQuote(100, min(elapsed, pauseAt+time.Second))
		})
		requirePrice(t, 100, g.sampleAt(pauseAt))
		time.Sleep(resumeAt - pauseAt)
		requirePrice(t, 0, g.sampleAt(resumeAt+2*time.Second))
	})
}

const lastOrderAt = 10*time.Minute + 16*time.Second

// startBeforeLastOrder returns 16 s before the last order of two quiet books, which date it by a clock that is 15 s ahead of the
// local one. The busy third falls to 80 two seconds after that order.
func startBeforeLastOrder(t *testing.T) *restartTest {
	formatEntry := func(price float64, orderedAt time.Duration) map[string]any {
		return map[string]any{"price": price + orderedAt.Seconds()*1e-6, "time": virtualStart.Add(orderedAt + 15*time.Second)}
	}
	quiet := serveQuotes(func() map[string]any {
		elapsed := time.Since(virtualStart)
		orderedAt := min(lastOrderAt, elapsed.Truncate(lastOrderAt/7))
		return map[string]any{"BTC-USD": formatEntry(100, orderedAt), "OTHER-USD": formatEntry(5, elapsed)}
	})
	vendors := MockVendors{"a": quiet, "b": quiet, "c": switchAfter(lastOrderAt+2*time.Second, serveBitcoin(100), serveBitcoin(80))}

	const keys = "\nprice_path = 'price'\ntimestamp_path = 'time'"
	r := &restartTest{t: t, config: ParseConfig(t, FormatSources("a"+keys, "b"+keys, "c"))}
	r.options = Options{Period: gapPeriod, Transport: HandlerTransport{vendors}, StateDirectory: t.TempDir()}
	r.startFeed()
	r.sampleUntil(10*time.Minute - gapPeriod)
	requireRounds(t, r.feed, "BTC-USD", 100)
	return r
}

func TestOrdersBeforeAFallDoNotOutvoteItBesideASlowClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requireRounds(t, startBeforeLastOrder(t).feed, "BTC-USD", 0, 0, 0)
	})
}

func TestOrdersInADowntimeDoNotOutvoteALaterFallBesideASlowClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startBeforeLastOrder(t)
		r.restartFeed(20 * time.Second)
		requireRounds(t, r.feed, "BTC-USD", 0, 0, 0)
	})
}

// The local clock is 10 s slow, which hides from a new process that two streams are 8 s late.
func TestRestartDoesNotHideALagBesideASlowClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lagsAt, restartAt, crashAt = 5 * time.Minute, 7 * time.Minute, 10 * time.Minute
		g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
			if vendorIndex < 2 && elapsed > lagsAt {
				elapsed -= 8 * time.Second
			}
			quote := newStreamQuote(map[bool]float64{false: 100, true: 80}[elapsed > crashAt], elapsed)
			quote.Timestamp = virtualStart.Add(elapsed + 10*time.Second)
			return quote
		})
		g.sampleAt(restartAt)
		RequireLateBounds(t, g.feed, 100, 8*time.Second)

		// The uptime is not virtual. Without the syncs of saveState, it advances by far less than maxDowntimeError.
		data := g.feed.encodeState(nil, time.Now())
		require.NoError(t, os.WriteFile(filepath.Join(g.stateDirectory, stateFileName), disk.AppendFrame(nil, data), disk.FileMode))
		g.startFeed()
		requirePrice(t, 0, g.sampleAt(crashAt+5*time.Second))
	})
}

// Two quiet books have their last order before a restart, after which the third vendor is down.
func TestOnlyACrashMakesQuietBooksAwaitAnOrder(t *testing.T) {
	for name, test := range map[string]struct {
		// betweenStarts receives the path of the file that the first stop has saved, and a function that starts a feed.
		betweenStarts func(t *testing.T, path string, start func() (*Feed, func()))
		expected      float64
	}{
		"stop": {func(*testing.T, string, func() (*Feed, func())) {}, 100},
		"stop, start and crash": {func(t *testing.T, path string, start func() (*Feed, func())) {
			_, stop := start()
			synctest.Wait()
			saved, err := os.ReadFile(path)
			require.NoError(t, err)
			stop()
			require.NoError(t, os.WriteFile(path, saved, 0o600))
		}, 0},
		"stop, failed save and crash": {func(t *testing.T, path string, start func() (*Feed, func())) {
			require.NoError(t, os.Mkdir(path+".tmp", 0o700))
			_, stop := start()
			stop()
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const stopAt = 10*time.Minute + gapPeriod
				quiet := serveUntilLastOrder(stopAt-gapPeriod, 100*time.Second)
				vendors := MockVendors{"a": quiet, "b": quiet, "c": switchAfter(stopAt, serveBitcoin(100), serveOutage)}
				options := Options{Period: gapPeriod, Transport: HandlerTransport{vendors}, StateDirectory: t.TempDir()}
				start := func() (*Feed, func()) {
					return StartStoppableFeed(t, ParseConfig(t, FormatSources("a", "b", "c")), options)
				}

				f, stop := start()
				requirePricedAt(t, f, stopAt)
				stop()
				test.betweenStarts(t, filepath.Join(options.StateDirectory, stateFileName), start)
				f, _ = start()
				requireRounds(t, f, "BTC-USD", test.expected)
			})
		})
	}
}

package feed

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/stream"
	"github.com/pico-markets/oracle/internal/market/markettest"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

func TestCancellationRenewsNoLockedBook(t *testing.T) {
	locked := map[string]any{"bid": 100, "ask": 100, "size": 7}
	requireNoRenewal(t, locked, locked, map[string]any{"bid": 99.99, "ask": 100, "size": 3})
}

func TestReturnOfAMissingSizeIsNoOrder(t *testing.T) {
	newEntry := func(size any) map[string]any { return map[string]any{"bid": 99.99, "ask": 100.01, "size": size} }
	requireNoRenewal(t, newEntry(7), newEntry(nil), newEntry(6))
	requireNoRenewal(t, newEntry(7), map[string]any{"bid": 99.99, "ask": 100.01}, newEntry(6))
}

// requireNoRenewal freezes two vendors at first before a fall. They serve second from 100 s, and third from 130 s.
func requireNoRenewal(t *testing.T, first, second, third map[string]any) {
	synctest.Test(t, func(t *testing.T) {
		const keys = "\nbid_path = 'bid'\nask_path = 'ask'\nprice_path = 'last'\nactivity_paths = ['size']"
		frozen := serveQuotes(func() map[string]any {
			entry := third
			switch elapsed := time.Since(virtualStart); {
			case elapsed < scriptedFreezeAt:
				entry = map[string]any{"bid": 99.99, "ask": 100.01, "size": elapsed.Minutes()}
			case elapsed < 100*time.Second:
				entry = first
			case elapsed < 130*time.Second:
				entry = second
			}
			return map[string]any{"BTC-USD": entry}
		})
		f := StartMockFeed(t, gapPeriod, ParseConfig(t, FormatSources("a"+keys, "b"+keys, "c")),
			MockVendors{"a": frozen, "b": frozen, "c": switchAfter(scriptedFallAt, serveBitcoin(100), serveBitcoin(85))})
		requireRounds(t, f, "BTC-USD", 100, 100, 0, 0, 0, 0)
	})
}

// Two books widen just before a step from 95 to 100, and freeze after it. The third is wide, and later falls to 98.1.
func TestWideningBeforeAStepHidesNoLaterMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s *scriptedTest
		newFrozenVendor := func(index int) scriptedVendor {
			return newDirectVendor(func(elapsed time.Duration) bookMap {
				if elapsed < scriptedFreezeAt {
					return bookMap{"X-USD": newStreamQuote(95, elapsed.Truncate(9*time.Second))}
				}
				if elapsed == scriptedFreezeAt {
					sendBooks(&s.feed.sources[index].table, bookMap{"X-USD": newBook(95, 52, 0)})
				}
				return bookMap{"X-USD": newStreamQuote(100, scriptedFreezeAt)}
			})
		}
		wide := newPhasedVendor("X-USD", []sidesPhase{{0, 93, 97}, {scriptedFreezeAt, 98, 102}, {scriptedFallAt, 96.1, 100.1}}...)
		s = startScriptedTest(t, newFrozenVendor(0), newFrozenVendor(1), wide)
		requirePrice(t, 95, s.sampleUntil(time.Minute))
		requirePrice(t, 0, s.sampleUntil(90*time.Second))
	})
}

// Two frozen books shift by 10 bps after a fall, and keep their sizes.
func TestErrorWithTheSameSizesHidesNoEarlierMove(t *testing.T) {
	narrow := []sidesPhase{{0, 99.99, 100.01}, {scriptedFallAt, 84.99, 85.01}, {80 * time.Second, 70, 100.2}}
	for name, test := range map[string]struct {
		frozenAt time.Duration
		phases   []sidesPhase
	}{
		"the third book widens":  {scriptedFreezeAt, narrow},
		"the third book is wide": {scriptedFreezeAt, []sidesPhase{{0, 98, 102}, {scriptedFallAt, 96.2, 100.2}}},
		"no earlier order":       {0, narrow[:2]},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				frozen := newDirectVendor(func(elapsed time.Duration) bookMap {
					price := interpolate(100, 100.1, 83*time.Second, 1, elapsed)
					return bookMap{"X-USD": newStreamQuote(price, min(elapsed, test.frozenAt).Truncate(9*time.Second))}
				})
				s := startScriptedTest(t, frozen, frozen, newPhasedVendor("X-USD", test.phases...))
				requirePrice(t, 0, s.sampleUntil(90*time.Second))
			})
		})
	}
}

// The first two sources have one vendor. After the first reports a halt, its server closes each connection after the handshake.
func TestHandshakeConfirmsNoHalt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		active := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"X-USD": newStreamQuote(100, elapsed)} })
		s := startScriptedTest(t, failAfter(time.Minute, active), active, active)
		inputs := s.feed.plan.pairs[0].inputs
		inputs[1].vendor = inputs[0].vendor
		requirePrice(t, 100, s.sampleUntil(time.Minute))
		table := &s.feed.sources[0].table

		const halt = `{"channel":"instrument","type":"snapshot","data":{"pairs":[{"symbol":"X-USD","status":"post_only"}]}}`
		var firstConnection sync.Once
		transport := markettest.NewTransport(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if socket, err := websocket.Accept(writer, request, nil); err == nil {
				_, _, _ = socket.Read(t.Context())
				firstConnection.Do(func() {
					go func() { _, _, _ = socket.Read(t.Context()) }()
					_ = socket.Write(t.Context(), websocket.MessageText, []byte(halt))
				})
				ctxtime.Sleep(t.Context(), 100*time.Millisecond)
				_ = socket.CloseNow()
			}
		}))
		client, err := stream.New(stream.Config{Protocol: "kraken", URL: "ws://127.0.0.1/v0", Transport: transport}, table)
		require.NoError(t, err)
		client.SetSymbols([]string{"X-USD"})
		var running sync.WaitGroup
		running.Go(func() { client.Run(t.Context()) })
		t.Cleanup(running.Wait)

		requirePrice(t, 0, s.sampleUntil(5*time.Minute))
		requirePrice(t, 100, s.sampleUntil(8*time.Minute))
	})
}

func TestTwoHaltedVendorsResumeOnlyBesideAThird(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { requirePriceAfterTwoHalts(t, 0) })
	synctest.Test(t, func(t *testing.T) { requirePriceAfterTwoHalts(t, 100, newConstantBusyVendor()) })
}

func newConstantBusyVendor() scriptedVendor {
	return newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"X-USD": newStreamQuote(100, elapsed)} })
}

// Two vendors report a halt on streams that then fail. Their other sources show new orders, as post-only markets do.
func requirePriceAfterTwoHalts(t *testing.T, expected float64, others ...scriptedVendor) {
	active := newConstantBusyVendor()
	failed := failAfter(time.Minute, active)
	s := startScriptedTest(t, append([]scriptedVendor{failed, failed, active, active}, others...)...)
	inputs := s.feed.plan.pairs[0].inputs
	inputs[2].vendor, inputs[3].vendor = inputs[0].vendor, inputs[1].vendor
	requirePrice(t, 100, s.sampleUntil(time.Minute))
	for _, halted := range s.feed.sources[:2] {
		halted.table.HandleWithdrawal("X-USD", stream.ReasonHalted)
	}
	requirePrice(t, expected, s.sampleUntil(8*time.Minute))
}

// Two quiet books freeze at 100, and the third falls to 80. Both then show errors, and return to the frozen book.
func TestErrorsThatEndNearAFrozenBookDoNotRenewIt(t *testing.T) {
	const frozenAt, errorsAt = 5 * time.Minute, 5*time.Minute + 20*time.Second
	for _, errors := range [][]float64{{100.3}, {110, 100.3}, {110, 111, 112, 113, 113.1, 113.2, 113.3, 113.4, 100.3}} {
		t.Run(fmt.Sprint(errors), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
					errorIndex := int((elapsed - errorsAt) / gapStep)
					switch {
					case vendorIndex == 2 && elapsed > frozenAt+10*time.Second:
						return newStreamQuote(80, elapsed)
					case vendorIndex < 2 && errorIndex >= 0 && errorIndex < len(errors):
						return newStreamQuote(errors[errorIndex], frozenAt)
					}
					return newStreamQuote(100, min(elapsed, frozenAt).Truncate(20*time.Second))
				})
				requirePrice(t, 100, g.sampleAt(frozenAt))
				requirePrice(t, 0, g.sampleAt(frozenAt+gapPeriod))
			})
		})
	}
}

// Two books freeze at 100, and the third falls to 80. Both then show 100.3 once, and return with equal or smaller sizes.
func TestSmallOutliersDoNotRenewAFrozenQuote(t *testing.T) {
	const frozenAt, outlierAt = 5 * time.Minute, 5*time.Minute + 20*time.Second
	for _, hasSizes := range []bool{false, true} {
		t.Run(fmt.Sprint("hasSizes=", hasSizes), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
					if vendorIndex == 2 {
						return newStreamQuote(map[bool]float64{false: 100, true: 80}[elapsed > frozenAt+10*time.Second], elapsed)
					}
					quote := newStreamQuote(100+min(elapsed, frozenAt).Truncate(20*time.Second).Minutes()/1000, 0)
					if elapsed == outlierAt {
						quote = newStreamQuote(100.3, 0)
					}
					quote.BidSize, quote.AskSize = 0, 0
					if hasSizes {
						quote.BidSize = 1000 - max(frozenAt, elapsed).Truncate(10*time.Second).Seconds()
					}
					return quote
				})
				require.NotZero(t, g.sampleAt(frozenAt))
				requirePrice(t, 0, g.sampleAt(frozenAt+gapPeriod))
			})
		})
	}
}

package feed

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/stream"
)

// Two streams freeze before a fall. Both then send outliers, and return to their frozen prices.
func TestOutliersDoNotRenewAFrozenQuote(t *testing.T) {
	const frozenAt, outliersAt = 2 * time.Minute, 3 * time.Minute
	for _, outlierCount := range []time.Duration{1, 12} {
		for _, canceledPerSecond := range []float64{0, 0.1} {
			t.Run(fmt.Sprintf("%d/%v", outlierCount, canceledPerSecond), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
						switch {
						case elapsed <= frozenAt:
							return newStreamQuote(100, elapsed)
						case vendorIndex == 2:
							return newStreamQuote(85, elapsed)
						case elapsed > outliersAt && elapsed <= outliersAt+outlierCount*gapStep:
							return newStreamQuote(500+50*(elapsed-outliersAt).Seconds(), elapsed)
						}
						quote := newStreamQuote(100, frozenAt)
						quote.BidSize -= canceledPerSecond * (elapsed - frozenAt).Seconds()
						return quote
					})
					requirePrice(t, 100, g.sampleAt(frozenAt))
					requirePrice(t, 0, g.sampleAt(outliersAt+10*time.Second))
				})
			})
		}
	}
}

// After a fall, two streams show a replica that is stuck at 100 for the last second of every 10.
func TestStuckReplicasSetNoPrice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
			if elapsed <= time.Minute || vendorIndex < 2 && (elapsed+time.Second)%(10*time.Second) <= time.Second {
				return newStreamQuote(100, min(elapsed, time.Minute))
			}
			return newStreamQuote(90, elapsed)
		})
		for elapsed := 70 * time.Second; elapsed < 3*time.Minute; elapsed += 10 * time.Second {
			requirePrice(t, 0, g.sampleAt(elapsed))
			requirePrice(t, 90, g.sampleAt(elapsed+5*time.Second))
		}
	})
}

func TestEarlierJumpDoesNotDisableTheDisputeOfALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
			switch {
			case elapsed <= time.Minute:
				return newStreamQuote(100, elapsed)
			case vendorIndex < 2 && elapsed > 3*time.Minute:
				return newStreamQuote(150, elapsed)
			}
			return newStreamQuote(60, elapsed)
		})
		requirePrice(t, 60, g.sampleAt(2*time.Minute))
		g.restartAt(2*time.Minute + time.Second)
		requirePrice(t, 0, g.sampleAt(4*time.Minute))
	})
}

func TestCancellationsDoNotKeepABusyPairPriced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const haltedAt = 2 * time.Minute
		g := startGapTest(t, func(_ int, elapsed time.Duration) stream.Quote {
			return newStreamQuote(100, haltedAt-(elapsed-haltedAt).Abs()*7/9+min(elapsed, haltedAt))
		})
		requirePrice(t, 100, g.sampleAt(haltedAt))
		requirePrice(t, 0, g.sampleAt(haltedAt+gapPeriod))
	})
}

// Two quiet streams freeze. The third falls to 85, and then loses its asks up to 101.
func TestWideningDoesNotRetractAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frozenAt = 4 * time.Minute
		g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
			if vendorIndex < 2 || elapsed <= frozenAt+5*time.Second {
				return newStreamQuote(100, min(elapsed, frozenAt).Truncate(time.Minute))
			}
			quote := newStreamQuote(85, elapsed)
			if elapsed > frozenAt+10*time.Second {
				quote.Ask = 101
			}
			return quote
		})
		requirePrice(t, 100, g.sampleAt(frozenAt))
		requirePrice(t, 0, g.sampleAt(frozenAt+gapPeriod))
	})
}

// Each vendor has one outlier. All books then lose their bids down to 98.1.
func TestPastOutliersLetNoWideBooksSetAPrice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
			quote := newStreamQuote(100, elapsed)
			if elapsed == time.Duration(vendorIndex+1)*10*time.Second {
				quote = newStreamQuote(1000, elapsed)
			} else if elapsed > time.Minute {
				quote.Bid = 98.1
			}
			return quote
		})
		requirePrice(t, 100, g.sampleAt(time.Minute))
		requirePrice(t, 0, g.sampleAt(2*time.Minute))
	})
}

// From lagsAt on, all streams run at a tenth of real time. Only BUSY-USD has updates, whose timestamps show that.
func TestQuietQuoteOfALateStreamSetsNoPrice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lagsAt = 4 * time.Minute
		f := startGapTest(t, nil).feed
		for elapsed := gapStep; elapsed <= lagsAt+time.Minute; elapsed += gapStep {
			time.Sleep(gapStep)
			sentAt := min(elapsed, lagsAt+(elapsed-lagsAt)/10)
			for _, current := range f.sources {
				for index, orderedAt := range []time.Duration{sentAt.Truncate(time.Minute), sentAt} {
					quote := newStreamQuote(100, orderedAt)
					quote.Symbol = []string{"X-USD", "BUSY-USD"}[index]
					quote.Timestamp, quote.ReceivedAt = virtualStart.Add(orderedAt), time.Now()
					current.table.HandleQuote(quote)
				}
				current.table.HandleHeartbeat(time.Now())
			}
			if elapsed == lagsAt {
				requirePrice(t, 100, SampleFirmPrices(f, []string{"X-USD"})[0])
			}
		}
		requirePrice(t, 0, SampleFirmPrices(f, []string{"X-USD"})[0])
	})
}

// The books change every 5 s, and never between the last two polls.
func TestPolledUpdatesThatAre45SecondsOldSetNoPrice(t *testing.T) {
	for _, key := range []string{"response_timestamp_path", "timestamp_path"} {
		for lag, expected := range map[time.Duration]float64{15 * time.Second: 100, 45 * time.Second: 0} {
			synctest.Test(t, func(t *testing.T) {
				vendor := serveQuotes(func() map[string]any {
					price := 100 + 1e-4*math.Floor((time.Since(virtualStart).Seconds()+3)/5)
					timestamp := time.Now().Add(-lag)
					entry := map[string]any{"price": price, "time": timestamp}
					return map[string]any{"time": timestamp, "rates": map[string]any{"BTC-USD": entry}}
				})
				keys := "\nquotes_path = 'rates'\nprice_path = 'price'\n" + key + " = 'time'"
				f := StartMockFeed(t, gapPeriod, ParseConfig(t, FormatSources("a"+keys, "b"+keys)), MockVendors{"a": vendor, "b": vendor})
				requireRounds(t, f, "BTC-USD", expected, expected, expected)
			})
		}
	}
}

// requireNoRenewalByACache caches each response for 5 s. From frozenAt on, two replicas of BTC-USD alternate.
// The constant entry is the first. Another stalls with its timestamp from 20 s until stallEnd.
func requireNoRenewalByACache(t *testing.T, stallEnd time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const frozenAt = 2 * time.Minute
		vendor := serveQuotes(func() map[string]any {
			cachedAt := time.Since(virtualStart).Truncate(5 * time.Second)
			formatEntry := func(orderedAt time.Duration) map[string]any {
				return map[string]any{"price": 100 + orderedAt.Seconds()*1e-4, "time": virtualStart.Add(cachedAt)}
			}
			stalled := formatEntry(cachedAt)
			if cachedAt > 20*time.Second && cachedAt < stallEnd {
				stalled = map[string]any{"price": 7, "time": virtualStart.Add(25 * time.Second)}
			}
			return map[string]any{
				"STALLED-USD": stalled,
				"BTC-USD":     formatEntry(min(cachedAt, frozenAt-cachedAt%(10*time.Second))),
				"BUSY-USD":    formatEntry(cachedAt),
				"AAA-USD":     formatEntry(min(cachedAt, 10*time.Second)),
			}
		})
		const keys = "\nprice_path = 'price'\ntimestamp_path = 'time'"
		f := StartMockFeed(t, 4*time.Second, ParseConfig(t, FormatSources("a"+keys, "b"+keys)), MockVendors{"a": vendor, "b": vendor})
		requirePricedAt(t, f, frozenAt)
		sampleUntil(f, frozenAt+time.Minute)
		requireRounds(t, f, "BTC-USD", 0, 0, 0, 0, 0)
	})
}

func TestTimestampsOfACacheDoNotRenewAlternatingReplicas(t *testing.T) {
	for _, stallEnd := range []time.Duration{0, 80 * time.Second, time.Hour} {
		t.Run(fmt.Sprint("stallEnd=", stallEnd), func(t *testing.T) { requireNoRenewalByACache(t, stallEnd) })
	}
}

func TestMaxUnchangedBelowAPeriodApplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		vendor := switchAfter(45*time.Second, serveBitcoin(100), serveConstant("BTC-USD", 100))
		config := ParseConfig(t, "feed.max_unchanged = '10s'\n"+FormatSources("a", "b"))
		requireRounds(t, StartMockFeed(t, gapPeriod, config, MockVendors{"a": vendor, "b": vendor}), "BTC-USD", 100, 0)
	})
}

func TestMaxSpreadOfASourceAppliesOnlyToItsBooks(t *testing.T) {
	const keys, spreadLimit = "\nbid_path = 'bid'\nask_path = 'ask'\nactivity_paths = ['size']", "\nmax_spread_bps = 150"
	for ownLimit, expected := range map[string]Outcome{"": "wide_spread", spreadLimit: "no_live_quote"} {
		synctest.Test(t, func(t *testing.T) {
			wide := serveQuotes(func() map[string]any {
				return map[string]any{"X-USD": map[string]any{"bid": 98.1, "ask": 100.01, "size": time.Now().UnixMilli()}}
			})
			config := ParseConfig(t, FormatSources("a"+keys+ownLimit, "b"+keys+ownLimit, "c"+spreadLimit))
			f := StartMockFeed(t, gapPeriod, config, MockVendors{"a": wide, "b": wide, "c": serveBitcoin(100)})
			requireRounds(t, f, "X-USD", 0, 0)
			require.Equal(t, expected, f.Inspect().Pairs[0].Outcome)
		})
	}
}

// Vendor a has a second source, which reports no halt.
func TestHaltAppliesToEverySourceOfItsVendor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startGapTest(t, func(_ int, elapsed time.Duration) stream.Quote { return newStreamQuote(100, elapsed) })
		inputs := g.feed.plan.pairs[0].inputs
		inputs[1].vendor = inputs[0].vendor
		requirePrice(t, 100, g.sampleAt(time.Minute))
		g.feed.sources[0].table.HandleWithdrawal("X-USD", stream.ReasonHalted)
		requirePrice(t, 0, g.sampleAt(time.Minute))
	})
}

// As above, but the source that reported the halt then fails.
func TestHaltOutlastsTheFailureOfItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		active := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"X-USD": newStreamQuote(100, elapsed)} })
		s := startScriptedTest(t, failAfter(time.Minute, active), active, active)
		inputs := s.feed.plan.pairs[0].inputs
		inputs[1].vendor = inputs[0].vendor
		requirePrice(t, 100, s.sampleUntil(time.Minute))
		s.feed.sources[0].table.HandleWithdrawal("X-USD", stream.ReasonHalted)
		requirePrice(t, 0, s.sampleUntil(90*time.Second))
		requirePrice(t, 0, s.sampleUntil(5*time.Minute))
		requirePrice(t, 100, s.sampleUntil(8*time.Minute))
	})
}

// The first two sources have one vendor, and the first reports a halt after a minute. The third holds 100 with new orders.
func TestHaltLastsWithoutEvidenceOfItsEnd(t *testing.T) {
	newVendor := func(lastPrice float64, lastOrderAt time.Duration) scriptedVendor {
		return newDirectVendor(func(elapsed time.Duration) bookMap {
			price := interpolate(100, lastPrice, 6*time.Minute, gapStep, elapsed)
			return bookMap{"X-USD": newStreamQuote(price, min(elapsed, lastOrderAt).Truncate(time.Minute))}
		})
	}
	active, falling := newVendor(100, time.Hour), newVendor(80, time.Hour)
	failed := failAfter(time.Minute, active)
	connected := newDirectVendor(func(elapsed time.Duration) bookMap {
		if elapsed > time.Minute {
			return bookMap{}
		}
		return active.getBooks(elapsed)
	})
	for name, vendors := range map[string][]scriptedVendor{
		"the stream confirms it":         {connected, active, active},
		"no late order":                  {failed, newVendor(100, 5*time.Minute), active},
		"another vendor dissents":        {failed, active, active, falling},
		"a dissenting vendor has failed": {failed, active, active, failAfter(6*time.Minute+time.Second, falling)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startScriptedTest(t, vendors...)
				inputs := s.feed.plan.pairs[0].inputs
				inputs[1].vendor = inputs[0].vendor
				requirePrice(t, 100, s.sampleUntil(time.Minute))
				s.feed.sources[0].table.HandleWithdrawal("X-USD", stream.ReasonHalted)
				requirePrice(t, 0, s.sampleUntil(8*time.Minute))
			})
		})
	}
}

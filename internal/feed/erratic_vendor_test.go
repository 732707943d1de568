package feed

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed/stream"
)

// sendThirdVendor delivers a book of X-USD from the last vendor only.
func (g *gapTest) sendThirdVendor(bid, ask float64) {
	time.Sleep(time.Millisecond)
	g.feed.sources[2].table.HandleQuote(stream.Quote{Symbol: "X-USD", Bid: bid, Ask: ask, BidSize: 1, AskSize: 1, ReceivedAt: time.Now()})
}

func TestVendorWithVaryingErrorsUnpricesNoBusyPair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
			if vendorIndex == 2 && elapsed > gapPeriod {
				return newStreamQuote(102+18*random.Float64(), elapsed)
			}
			return newStreamQuote(100, elapsed)
		})
		for round := range time.Duration(18) {
			requirePrice(t, 100, g.sampleAt((1+round)*gapPeriod))
		}
	})
}

func TestWideBookWithAFlickeringAskUnpricesNoBusyPair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startGapTest(t, func(_ int, elapsed time.Duration) stream.Quote { return newStreamQuote(100, elapsed) })
		g.sampleAt(gapPeriod)
		for index := range 40 {
			g.sendThirdVendor(99.9, 103+float64(index%2))
		}
		requirePrice(t, 100, g.sampleAt(gapPeriod))
	})
}

func TestWideBookThatFailsAfterManyMovesRestoresNoFrozenBooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fallsAt = 5*time.Minute + 10*time.Second
		g := startGapTest(t, func(_ int, elapsed time.Duration) stream.Quote {
			return newStreamQuote(100, elapsed.Truncate(time.Minute))
		})
		requirePrice(t, 100, g.sampleAt(fallsAt))
		g.sendThirdVendor(80, 80.01)
		for index := range 40 {
			g.sendThirdVendor(80, 101+float64(index%2))
		}
		g.feed.sources[2].table.HandleWithdrawal("X-USD", stream.ReasonInvalidQuote)
		requirePrice(t, 0, g.sampleAt(fallsAt))
	})
}

func TestPolledVendorWithVaryingErrorsUnpricesNoBusyPair(t *testing.T) {
	var unpricedCount int
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 2))
			erratic := serveQuotes(func() map[string]any { return map[string]any{"BTC-USD": 110 + 140*random.Float64()} })
			right := serveBitcoin(100)
			vendors := MockVendors{"a": right, "b": right, "c": switchAfter(35*time.Second, right, erratic)}
			f := StartMockFeed(t, gapPeriod, Config{}, vendors)
			requireRounds(t, f, "BTC-USD", 100)
			if SampleNextRound(f, "BTC-USD")[0] == chain.NoPrice {
				unpricedCount++
			}
			require.NoError(t, findPriceError(f.Inspect().Pairs[0].Price, 100))
			requireRounds(t, f, "BTC-USD", 100, 100, 100, 100)
		})
	}
	ExpectExcessAbstentions(t, "SO280", unpricedCount, 0, 18)
}

func TestWideBookThatFailsAfterAGapRestoresNoFrozenBooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fallsAt = 5*time.Minute + 10*time.Second
		g := startGapTest(t, func(_ int, elapsed time.Duration) stream.Quote {
			return newStreamQuote(100, elapsed.Truncate(time.Minute))
		})
		requirePrice(t, 100, g.sampleAt(fallsAt))
		g.sendThirdVendor(80, 80.01)
		g.sendThirdVendor(80, 101)
		g.feed.sources[2].table.HandleWithdrawal("X-USD", stream.ReasonDisconnected)
		g.sendThirdVendor(80, 101)
		g.feed.sources[2].table.HandleWithdrawal("X-USD", stream.ReasonInvalidQuote)
		requirePrice(t, 0, g.sampleAt(fallsAt))
	})
}

// All vendors follow six swings of 1%. Two then freeze 1 s before the sample, and the third falls to 80.
func TestSwingsOfTheWholeMarketMakeNoVendorErratic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frozenAt = 5 * time.Minute
		g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
			if vendorIndex == 2 && elapsed > frozenAt {
				return newStreamQuote(80, elapsed)
			}
			elapsed = min(elapsed, frozenAt)
			price := 100 + elapsed.Minutes()/1000
			if elapsed > 2*time.Minute && elapsed < 4*time.Minute && elapsed/(20*time.Second)%2 == 0 {
				price += elapsed.Minutes()/100 - 1
			}
			return newStreamQuote(price, elapsed)
		})
		requirePrice(t, 100, g.sampleAt(frozenAt))
		requirePrice(t, 0, g.sampleAt(frozenAt+time.Second))
	})
}

// The third vendor lists another asset.
func TestPastOutlierDisputesNoHealthyVendor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
			if vendorIndex == 2 || vendorIndex == 0 && elapsed == time.Minute {
				return newStreamQuote(1000, elapsed)
			}
			return newStreamQuote(100, elapsed)
		})
		requirePrice(t, 100, g.sampleAt(3*time.Minute))
	})
}

// Two narrow books have an order every 20 s. The bid of the third alternates, and its book always contains the price.
func TestFlickeringWideBookLeavesAPairPriced(t *testing.T) {
	for lowestAsk, expected := range map[float64]float64{100.05: 100, 99.5: 0} {
		synctest.Test(t, func(t *testing.T) {
			g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
				quote := newStreamQuote(100, elapsed.Truncate(20*time.Second))
				if vendorIndex == 2 {
					quote.Bid, quote.Ask, quote.BidSize = 99.5-float64(elapsed/gapStep%2)/2, 100.5, elapsed.Seconds()
					if elapsed == 5*time.Minute+2*time.Second {
						quote.Bid, quote.Ask = lowestAsk-0.1, lowestAsk
					}
				}
				return quote
			})
			requirePrice(t, expected, g.sampleAt(5*time.Minute+15*time.Second))
		})
	}
}

// sendNoisyBooks streams two narrow books with an order every 10 s. The third vendor is 2 to 6% high on all pairs,
// with a new error in each message. The true price rises by drift per second.
func sendNoisyBooks(f *Feed, pairs []string, random *rand.Rand, halfSpread, drift float64) {
	elapsed := time.Since(virtualStart)
	for vendorIndex, current := range f.sources {
		for index, pair := range pairs {
			orderedAt := (elapsed + time.Duration(index)*time.Second).Truncate(10 * time.Second)
			quote := newStreamQuote(100+drift*orderedAt.Seconds(), orderedAt)
			if vendorIndex == 2 {
				price := (100 + drift*elapsed.Seconds()) * (1.02 + 0.04*random.Float64())
				quote.Bid, quote.Ask = price*(1-halfSpread), price*(1+halfSpread)
			}
			quote.Symbol, quote.ReceivedAt = pair, time.Now()
			current.table.HandleQuote(quote)
		}
		current.table.HandleHeartbeat(time.Now())
	}
}

func countAbstentionsBesideNoise(t *testing.T, halfSpread, drift float64) (abstentionCount int) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		var pairs []string
		for index := range 10 {
			pairs = append(pairs, fmt.Sprintf("T%d-USD", index))
		}
		f := startGapTest(t, nil).feed
		f.SetPairs(pairs)
		for elapsed := gapStep; elapsed < 8*time.Minute; elapsed += gapStep {
			time.Sleep(gapStep)
			sendNoisyBooks(f, pairs, random, halfSpread, drift)
			if elapsed <= time.Minute || elapsed%gapPeriod != 0 {
				continue
			}
			for index, price := range SampleFirmPrices(f, pairs) {
				if price == chain.NoPrice {
					abstentionCount++
					requireStatusBounds(t, f.Inspect().Pairs[index], 800, 100+drift*elapsed.Seconds())
				} else {
					require.InDelta(t, 100+drift*elapsed.Seconds(), price.Float64(), 1e-6+10*drift)
				}
			}
		}
	})
	return abstentionCount
}

func TestKnownNoisyVendorUnpricesBooksWithFewOrders(t *testing.T) {
	ExpectExcessAbstentions(t, "SO83", countAbstentionsBesideNoise(t, 1e-4, 0)+countAbstentionsBesideNoise(t, 25e-4, 0), 0, 227)
}

func TestKnownNoisyVendorUnpricesBooksWithFewOrdersInATrend(t *testing.T) {
	ExpectExcessAbstentions(t, "SO83", countAbstentionsBesideNoise(t, 1e-4, 0.03), 0, 125)
}

// A wide book alternates between two ticks. The two quiet ones freeze, and it falls to 80.
func TestTicksOfAWideBookMakeItNoNoisyVendor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frozenAt = 5 * time.Minute
		g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
			switch {
			case vendorIndex < 2:
				return newStreamQuote(100, min(elapsed, frozenAt).Truncate(20*time.Second))
			case elapsed > frozenAt+time.Second:
				return newStreamQuote(80, elapsed)
			}
			shift := 0.6 * float64(elapsed/(7*time.Second)%2)
			return stream.Quote{Bid: 99.2 + shift, Ask: 100.2 + shift, BidSize: elapsed.Seconds(), AskSize: 1}
		})
		requirePrice(t, 100, g.sampleAt(frozenAt))
		requirePrice(t, 0, g.sampleAt(frozenAt+10*time.Second))
	})
}

// sampleBesideFlicker has two narrow books with an order every 20 s, whose price falls by drift per second. The third always
// contains that price, and its bid alternates.
func sampleBesideFlicker(t *testing.T, drift float64) (price chain.Price) {
	synctest.Test(t, func(t *testing.T) {
		price = startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
			if vendorIndex < 2 {
				elapsed = elapsed.Truncate(20 * time.Second)
			}
			quote := newStreamQuote(100-drift*elapsed.Seconds(), elapsed)
			if vendorIndex == 2 {
				quote.Bid, quote.Ask = quote.Bid-float64(elapsed/gapStep%2)/2, quote.Ask+0.6
			}
			return quote
		}).sampleAt(5*time.Minute + 15*time.Second)
	})
	return price
}

func TestFlickeringWideBookLeavesADriftingPairPriced(t *testing.T) {
	requirePrice(t, 99.4, sampleBesideFlicker(t, 0.002))
}

func TestFlickeringWideBookLeavesAPairInATrendPriced(t *testing.T) {
	require.InDelta(t, 95.275, sampleBesideFlicker(t, 0.015).Float64(), 0.25)
}

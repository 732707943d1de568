package feed_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed"
)

func getBusyBook(_ string, elapsed time.Duration) mockBook { return newBook(100, elapsed, time.Second) }

// generatePairs returns pairCount pairs, and a fixed random subset of listedCount.
func generatePairs(pairCount, listedCount int) (pairs, listedPairs []string) {
	for index := range pairCount {
		pairs = append(pairs, fmt.Sprintf("T%03d-USD", index))
	}
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(pairCount)[:listedCount] {
		listedPairs = append(listedPairs, pairs[index])
	}
	return pairs, listedPairs
}

// measureGap samples every 100 ms for duration. It returns the lowest number of priced pairs, and the time below expectedCount.
func measureGap(f *feed.Feed, pairs []string, expectedCount int, duration time.Duration) (lowestCount int, gap time.Duration) {
	const interval = 100 * time.Millisecond
	lowestCount = expectedCount
	for range duration / interval {
		time.Sleep(interval)
		if count := countPriced(feed.SampleFirmPrices(f, pairs)); count < expectedCount {
			lowestCount = min(lowestCount, count)
			gap += interval
		}
	}
	return lowestCount, gap
}

func TestRenewalWithUnlistedSymbolsKeepsTheListedQuotes(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"binance", "bybit", "coinbase", "kraken", "okx"} {
		for _, cause := range []string{"added_pair", "hourly_retry"} {
			t.Run(protocol+"/"+cause, func(t *testing.T) {
				if cause == "hourly_retry" && (protocol != "bybit" || !*isLong) {
					t.Skip("runs only for bybit, with -long")
				}
				synctest.Test(t, func(t *testing.T) {
					pairs, listedPairs := generatePairs(400, 280)
					f := startExchangeFeed(t, pairs, &mockExchange{protocol: protocol, markets: listedPairs, getBook: getBusyBook})
					_, startupTime := measureGap(f, pairs, len(listedPairs), 40*time.Second)
					if cause == "added_pair" {
						f.SetPairs(append(slices.Clone(pairs), "NEW-USD"))
					} else {
						time.Sleep(59 * time.Minute)
					}
					lowestCount, gap := measureGap(f, pairs, len(listedPairs), time.Minute)
					t.Logf("all listed pairs were priced %s after the start", startupTime)
					require.Zero(t, gap, "priced pairs fell from %d to %d, for %s", len(listedPairs), lowestCount, gap)
				})
			})
		}
	}
}

func TestSlowReplacementConnectionDoesNotExpireTheHealthyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pairs, _ := generatePairs(20, 0)
		exchange := &mockExchange{protocol: "okx", markets: pairs, getBook: getBusyBook}
		exchange.getResponseDelay = func(connectionNumber int32) time.Duration {
			return time.Duration(min(1, connectionNumber-1)) * 8 * time.Second
		}
		f := startExchangeFeed(t, pairs, exchange)
		time.Sleep(time.Minute)
		f.SetPairs(append(slices.Clone(pairs), "NEW-USD"))
		lowestCount, gap := measureGap(f, pairs, len(pairs), 30*time.Second)
		require.Zero(t, gap, "priced pairs fell from %d to %d, for %s", len(pairs), lowestCount, gap)
	})
}

func TestInvalidLevelInOneCoinbaseSnapshotWithdrawsOnlyThatProduct(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		pairs, _ := generatePairs(200, 0)
		exchange := &mockExchange{
			protocol:  "coinbase",
			markets:   pairs,
			getBook:   getBusyBook,
			extraBids: map[string]string{pairs[50]: `,["90","0.-25"]`},
		}
		f := startExchangeFeed(t, pairs, exchange)
		time.Sleep(10 * time.Minute)
		pricedCount := countPriced(feed.SampleNextRound(f, pairs...))
		require.GreaterOrEqual(t, pricedCount, len(pairs)-1, "priced pairs after %d connections", exchange.connectionCount.Load())
	})
}

func TestUnansweredSubscriptionRequestIsRepeated(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"bybit", "coinbase", "kraken", "okx"} {
		t.Run(protocol, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pairs, _ := generatePairs(120, 0)
				exchange := &mockExchange{
					protocol: protocol,
					markets:  pairs,
					getBook:  func(_ string, elapsed time.Duration) mockBook { return newBook(100, elapsed, 5*time.Second) },
				}
				exchange.isRequestDropped = func(connectionNumber int32, requestNumber int) bool {
					return connectionNumber == 1 && requestNumber == 1
				}
				f := startExchangeFeed(t, pairs, exchange)
				time.Sleep(10 * time.Minute)
				require.Equal(t, len(pairs), countPriced(feed.SampleNextRound(f, pairs...)), "priced pairs after 10 minutes")
			})
		})
	}
}

// Bybit repeats an unchanged level 1 book every 3 s, so a longer silence is a lost subscription.
func TestBybitQuoteWithoutRepeatedSnapshotsIsWithdrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startExchangeFeed(t, []string{"X-USD", "BUSY-USD"}, newExchange("bybit", "X-USD", func(elapsed time.Duration) mockBook {
			if elapsed > 10*time.Minute {
				return mockBook{}
			}
			return newBook(100, elapsed, 45*time.Second)
		}))
		collectPrices(f, 20, "X-USD")
		prices := slices.DeleteFunc(collectPrices(f, 30, "X-USD"), func(price float64) bool { return price == 0 })
		require.Zero(t, len(prices), "rounds of 30 s with a price after the last message of the symbol")
	})
}

// OKX and Kraken pass, and show the expected behavior.
func TestUpdatesThatAreTwoMinutesOldAreStale(t *testing.T) {
	for _, protocol := range []string{"bybit", "coinbase", "kraken", "okx"} {
		t.Run(protocol, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startExchangeFeed(
					t,
					[]string{"X-USD", "BUSY-USD"},
					newExchange(protocol, "X-USD", func(elapsed time.Duration) mockBook {
						book := newBook(100, elapsed, time.Second)
						book.engineLag = min(elapsed/2, 2*time.Minute).Truncate(time.Second)
						return book
					}),
				)
				collectPrices(f, 10, "X-USD")
				require.Equal(t, feed.StateStaleTimestamp, f.Inspect().Pairs[0].Quotes[0].State)
			})
		})
	}
}

// Cancellations change the sizes of a book that matches no orders.
func TestCancelOnlyMarketsDoNotVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const haltAt = 5 * time.Minute
		getHaltedBook := func(elapsed time.Duration) mockBook {
			book := newBook(100, elapsed, 10*time.Second)
			book.size = 1000 - book.size
			book.isCancelOnly = elapsed > haltAt
			return book
		}
		f := startExchangeFeed(
			t,
			[]string{"X-USD", "BUSY-USD"},
			newExchange("kraken", "X-USD", getHaltedBook),
			newExchange("coinbase", "X-USD", getHaltedBook),
			newExchange("binance", "X-USD", func(elapsed time.Duration) mockBook {
				if elapsed > haltAt+5*time.Second {
					return newBook(80, elapsed, time.Second)
				}
				return newBook(100, elapsed, time.Second)
			}),
		)
		collectPrices(f, 10, "X-USD")
		requireCorrectOrUnpriced(t, 80, collectPrices(f, 40, "X-USD"))
	})
}

package feed

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

// virtualStart is the time at which a synctest bubble begins, a Saturday.
var virtualStart = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

func runAtEachPeriod(t *testing.T, test func(t *testing.T, period time.Duration)) {
	for _, period := range TestPeriods {
		t.Run(period.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, period) })
		})
	}
}

func TestFrozenSourcesAreExcludedAndTheLastOneCausesAbstention(t *testing.T) {
	runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
		frozen := serveText(`{"BTC-USD": "2473.17"}`)
		freezeAt := period + period/10
		f := StartMockFeed(t, period, Config{}, MockVendors{
			"a": switchAfter(freezeAt, serveBitcoin(2473), frozen),
			"b": switchAfter(freezeAt, serveBitcoin(2473), switchAfter(freezeAt+period, serveBitcoin(2406), frozen)),
			"c": switchAfter(freezeAt, serveBitcoin(2473), switchAfter(freezeAt+2*period, serveBitcoin(2408), frozen)),
		})
		for _, expected := range []float64{2473, 2407, 0} {
			requirePrice(t, expected, SampleNextRound(f, "BTC-USD")[0])
		}
		for range 200 {
			requirePrice(t, 0, SampleNextRound(f, "BTC-USD")[0])
		}
	})
}

func TestQuoteIsNotLiveBeforeItsFirstChange(t *testing.T) {
	runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
		f := StartMockFeed(t, period, Config{Rules: Rules{PeggedPairs: []string{"USDT-USD"}}}, MockVendors{
			"a": switchAfter(3*period, serveText(`{"BTC-USD": 5, "USDT-USD": 1}`), serveBitcoin(6)),
		})
		for range 20 {
			time.Sleep(period / 10)
			prices := SampleFirmPrices(f, []string{"BTC-USD", "USDT-USD"})
			requirePrice(t, 0, prices[0])
			requirePrice(t, 0, prices[1])
		}
		SampleNextRound(f)
		requirePrice(t, 6, SampleNextRound(f, "BTC-USD")[0])
	})
}

func TestFrozenQuoteIsNotRevivedByAnInterruption(t *testing.T) {
	for name, interruption := range map[string]http.HandlerFunc{
		"error": http.NotFound, "hang": serveHang, "invalid": serveText(`{"BTC-USD": 0}`), "unlisted": serveText(`{"ETH-USD": 1}`),
	} {
		t.Run(name, func(t *testing.T) {
			runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
				// The vendor returns just before a sample, with a frozen price that this member has not seen.
				f := StartMockFeed(t, period, Config{}, MockVendors{
					"a": switchAfter(period, serveBitcoin(100),
						switchAfter(10*period-250*time.Millisecond, interruption, serveText(`{"BTC-USD": 90}`))),
				})
				requirePrice(t, 100, SampleNextRound(f, "BTC-USD")[0])
				SampleNextRound(f)
				for range 20 {
					requirePrice(t, 0, SampleNextRound(f, "BTC-USD")[0])
				}
			})
		})
	}
}

// A restart makes every quote constant since its first observation.
func TestPeggedPairNeedsEvidenceLikeAnyOther(t *testing.T) {
	frozen := serveConstant("USDC-USD", 0.99998)
	for name, third := range map[string]http.HandlerFunc{
		"frozen at three vendors": frozen,
		"depeg at the third":      serveMoving(map[string]float64{"USDC-USD": 0.88}),
		"small move at the third": serveMoving(map[string]float64{"USDC-USD": 0.9925}),
	} {
		t.Run(name, func(t *testing.T) {
			runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
				config := Config{Rules: Rules{PeggedPairs: []string{"USDC-USD"}}}
				f := StartMockFeed(t, period, config, MockVendors{"a": frozen, "b": frozen, "c": third})
				requireRounds(t, f, "USDC-USD", make([]float64, 20)...)
			})
		})
	}
}

func TestTimestampsMustBeCurrent(t *testing.T) {
	for name, test := range map[string]struct {
		formatTimestamp func(pollNumber int) any
		expected        float64
	}{
		"milliseconds":      {func(int) any { return time.Now().UnixMilli() }, 100},
		"seconds as text":   {func(int) any { return fmt.Sprint(time.Now().Unix()) }, 100},
		"RFC 3339":          {func(int) any { return time.Now() }, 100},
		"clock 15 s behind": {func(int) any { return time.Now().Add(-15 * time.Second) }, 100},
		"clock 15 s ahead":  {func(int) any { return time.Now().Add(15 * time.Second) }, 100},
		"nanoseconds":       {func(int) any { return time.Now().UnixNano() }, 100},
		"one far-future value": {func(number int) any { return map[bool]int64{true: 1e15 * 4, false: time.Now().Unix()}[number == 2] },
			100},
		"5 minutes old":       {func(int) any { return time.Now().Add(-5 * time.Minute) }, 0},
		"an hour old":         {func(int) any { return time.Now().Add(-time.Hour).UnixMilli() }, 0},
		"an hour ahead":       {func(int) any { return time.Now().Add(time.Hour) }, 0},
		"frozen":              {func(int) any { return virtualStart }, 0},
		"two frozen replicas": {func(number int) any { return virtualStart.Unix() + int64(number%2) }, 0},
		"missing":             {func(int) any { return nil }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source := newMockSource("a")
				source.QuotesPath, source.ResponseTimestampPath = "rates", "time"
				pollNumber := 0
				f := StartMockFeed(t, 30*time.Second, Config{Sources: []SourceConfig{source}},
					MockVendors{"a": serveQuotes(func() map[string]any {
						pollNumber++
						return map[string]any{"time": test.formatTimestamp(pollNumber), "rates": map[string]any{"BTC-USD": addJitter(100)}}
					})})
				SampleNextRound(f)
				for range 5 {
					requirePrice(t, test.expected, SampleNextRound(f, "BTC-USD")[0])
				}
			})
		})
	}
}

// newTradingVendor serves a BTC-USD that changes at random with a mean interval, until freezeAt, beside a moving pair.
func newTradingVendor(seed uint64, meanInterval time.Duration, freezeAt time.Time) http.HandlerFunc {
	random, nextTrade, price := rand.New(rand.NewPCG(seed, 0)), time.Now(), 100.0
	return serveWithMovingPair(func() map[string]any {
		for nextTrade.Before(time.Now()) && nextTrade.Before(freezeAt) {
			nextTrade, price = nextTrade.Add(time.Duration(random.ExpFloat64()*float64(meanInterval))), 100+random.Float64()/100
		}
		return map[string]any{"BTC-USD": price}
	})
}

// Only one pair freezes, so no other pair gives evidence. Two of its three venues are thin.
func TestPairThatChangesEverySecondIsUnpricedSoonAfterItFreezes(t *testing.T) {
	for period, limit := range map[time.Duration]time.Duration{30 * time.Second: 30 * time.Second, 4 * time.Second: 40 * time.Second} {
		var longest time.Duration
		for seed := range uint64(12) {
			synctest.Test(t, func(t *testing.T) {
				freezeAt := time.Now().Add(10*time.Minute + period*time.Duration(seed)/12)
				f := StartMockFeed(t, period, Config{}, MockVendors{
					"a": newTradingVendor(seed, time.Second, freezeAt), "b": newTradingVendor(seed, 5*time.Second, freezeAt),
					"c": newTradingVendor(seed, 40*time.Second, freezeAt),
				})
				for time.Since(freezeAt) < 2*time.Minute {
					if price := SampleNextRound(f, "BTC-USD")[0]; price != chain.NoPrice {
						longest = max(longest, time.Since(freezeAt))
					} else {
						require.False(t, time.Since(virtualStart) > time.Minute && time.Now().Before(freezeAt),
							"seed %d abstained before the freeze", seed)
					}
				}
			})
		}
		t.Logf("period %s: last priced after %s", period, longest)
		require.Less(t, longest, limit)
	}
}

func TestOverdueQuoteConfirmsOnlyANearbyPriceAndOnlyBriefly(t *testing.T) {
	for laterPrice, expectedPrices := range map[float64][]float64{100.3: {100.3, 100.3, 100.3, 0}, 100.5: {0}} {
		synctest.Test(t, func(t *testing.T) {
			const period = 30 * time.Second
			f := StartMockFeed(t, period, Config{}, MockVendors{
				"a": switchAfter(period, serveBitcoin(100), serveConstant("BTC-USD", 100)),
				"b": switchAfter(period, serveBitcoin(100), serveBitcoin(laterPrice)),
			})
			requireRounds(t, f, "BTC-USD", 100)
			requireRounds(t, f, "BTC-USD", expectedPrices...)
		})
	}
}

func TestPairFrozenBeforeARestartHasNoPrice(t *testing.T) {
	for name, third := range map[string]http.HandlerFunc{
		"all vendors": serveConstant("BTC-USD", 100), "two vendors, during a fall": serveBitcoin(80),
	} {
		t.Run(name, func(t *testing.T) {
			runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
				f := StartMockFeed(t, period, Config{}, MockVendors{
					"a": serveConstant("BTC-USD", 100), "b": serveConstant("BTC-USD", 100), "c": third,
				})
				requireRounds(t, f, "BTC-USD", 0, 0, 0, 0, 0)
			})
		})
	}
}

func TestThinVenuesDoNotOutvoteAMoveThatTheyHaveNotSeen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period, crashAfter = 4 * time.Second, 10*time.Minute + 22*time.Second
		thin := serveWithMovingPair(func() map[string]any {
			lastTrade := time.Since(virtualStart).Truncate(time.Minute)
			return map[string]any{"BTC-USD": map[bool]float64{false: 100, true: 80}[lastTrade > crashAfter] + lastTrade.Minutes()/1000}
		})
		f := StartMockFeed(t, period, Config{}, MockVendors{
			"a": switchAfter(crashAfter, serveBitcoin(100), serveBitcoin(80)), "b": thin, "c": thin,
		})
		for range 11*time.Minute/period + 2 {
			price, elapsed := SampleNextRound(f, "BTC-USD")[0], time.Since(virtualStart)
			switch {
			case elapsed <= time.Minute:
				// The thin venues have had no trade yet.
				requirePrice(t, 0, price)
			case elapsed < crashAfter:
				requirePrice(t, 100, price)
			case elapsed <= 11*time.Minute:
				requirePrice(t, 0, price)
			default:
				requirePrice(t, 80, price)
			}
		}
	})
}

func TestOneTradeDoesNotOutvoteQuietVenues(t *testing.T) {
	for name, test := range map[string]struct {
		settings   string
		quietAfter int
	}{
		"quiet from the start": {"", 0},
		"quiet after trading":  {"", 3},
		"min_sources of 1":     {"[feed]\nmin_sources = 1\n", 0},
	} {
		t.Run(name, func(t *testing.T) {
			runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
				delay, trading := period*time.Duration(test.quietAfter), serveMoving(map[string]float64{"UMEE-USD": 1.05, "OTHER-USD": 5})
				quiet := switchAfter(delay, trading, serveConstant("UMEE-USD", 1.05))
				f := StartMockFeed(t, period, ParseConfig(t, test.settings+FormatSources("a", "b", "c")), MockVendors{
					"a": quiet, "b": quiet, "c": switchAfter(delay, trading, serveMoving(map[string]float64{"UMEE-USD": 105})),
				})
				for range 15 {
					if price := SampleNextRound(f, "UMEE-USD")[0]; price != chain.NoPrice {
						requirePrice(t, 1.05, price)
					}
				}
			})
		})
	}
}

func TestLongMaxUnchangedDoesNotHideAFreeze(t *testing.T) {
	for expected, otherVendors := range map[float64][]string{80: {"c", "slow"}, 0: {"slow"}} {
		runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
			frozen := switchAfter(5*period, serveBitcoin(100), serveText(`{"BTC-USD": 100}`))
			falling := switchAfter(5*period, serveBitcoin(100), serveBitcoin(80))
			config := ParseConfig(t, "[feed]\nmax_unchanged = '1h'\n"+FormatSources("a", "b")+FormatSources(otherVendors...))
			f := StartMockFeed(t, period, config, MockVendors{"a": frozen, "b": frozen, "c": falling, "slow": falling})
			requireRounds(t, f, "BTC-USD", 100, 100, 100, 100, 100, expected, expected)
		})
	}
}

package feed

import (
	"bytes"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

const convertedKeys = "\nconvert_via = 'USDT-USD'\nexclude_pairs = ['USDT-USD']"

var serveOutage = serveStatus(http.StatusServiceUnavailable)

// serveDirect serves BTC-USD and its rate.
func serveDirect(price, rate float64) http.HandlerFunc {
	return serveMoving(map[string]float64{"BTC-USD": price, "USDT-USD": rate})
}

func serveTether(price float64) http.HandlerFunc {
	return serveMoving(map[string]float64{"BTC-USDT": price})
}

// The second vendor of the rate fails after two rounds, and the case begins after four.
func TestOneVendorContinuesARateOnlyNearTheLastAgreement(t *testing.T) {
	const period = 30 * time.Second
	for name, test := range map[string]struct {
		direct, converted http.HandlerFunc
		expected          float64
	}{
		"small move":                      {serveDirect(100.2, 1.002), serveTether(100), 100.2},
		"crash":                           {serveDirect(80, 1), serveTether(80), 0},
		"consistent error of the vendor":  {serveDirect(101, 1.01), serveTether(100), 0},
		"stuck rate, right direct quote":  {serveDirect(100, 1), serveTether(111), 0},
		"depeg that one vendor only sees": {serveDirect(100, 0.9), serveTether(111.1), 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				converted := switchAfter(4*period, serveTether(100), test.converted)
				config := ParseConfig(t, FormatSources("left", "failed", "a"+convertedKeys, "b"+convertedKeys))
				f := StartMockFeed(t, period, config, MockVendors{
					"left":   switchAfter(4*period, serveDirect(100, 1), test.direct),
					"failed": switchAfter(2*period, serveDirect(100, 1), serveOutage), "a": converted, "b": converted,
				})
				requireRounds(t, f, "BTC-USD", 100, 100, 100, 100)
				require.Contains(t, f.Inspect().Warnings[0], "convert_via USDT-USD depends on left, which may continue it")
				require.Equal(t, []string{"BTC-USD"}, f.Inspect().ListFragilePairs())
				require.Equal(t, 1.0, f.countFragilePairs())
				requireRounds(t, f, "BTC-USD", test.expected, test.expected)
				if name == "crash" {
					// A rise of USDT to 1.25, which the last vendor of the rate hides, is the same input.
					requireBounds(t, f, 80, 2700)
					requireBounds(t, f, 100, 2700)
				}
			})
		})
	}
}

// The manual's sixth source is a third vendor of the rate, so no history is needed.
func TestThreeVendorsOfARateSurviveAStartDuringAnyOutage(t *testing.T) {
	for _, failed := range []string{"kraken", "coinbase", "binance", "okx", "bybit", "bitstamp"} {
		synctest.Test(t, func(t *testing.T) {
			config := ParseConfig(t, FormatSources(
				"kraken", "coinbase", "binance"+convertedKeys, "okx"+convertedKeys, "bybit"+convertedKeys,
				"bitstamp\npairs = ['USDT-USD']"))
			vendors := MockVendors{
				"kraken": serveDirect(90, 0.9), "coinbase": serveDirect(90, 0.9), "bitstamp": serveDirect(90, 0.9),
				"binance": serveTether(100), "okx": serveTether(100), "bybit": serveTether(100),
			}
			vendors[failed] = serveOutage
			prices := SampleNextRound(StartMockFeed(t, 30*time.Second, config, vendors), "BTC-USD", "USDT-USD")
			requirePrice(t, 90, prices[0])
			requirePrice(t, 0.9, prices[1])
		})
	}
}

// An operator trusts the only vendor of a rate, and that vendor is wrong.
func TestTrustedRateDoesNotOutvoteADirectQuote(t *testing.T) {
	for rate, expected := range map[float64]float64{1: 100, 0.5: 0} {
		runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
			config := ParseConfig(t,
				"[feed.pairs.USDT-USD]\nmin_sources = 1\n"+FormatSources("kraken", "a"+convertedKeys, "b"+convertedKeys))
			f := StartMockFeed(t, period, config, MockVendors{
				"kraken": serveDirect(100, rate), "a": serveTether(100), "b": serveTether(100),
			})
			requireRounds(t, f, "BTC-USD", expected, expected, expected)
		})
	}
}

// The vendor is 70 bps high on the rate, which moves the other's converted quote by 35, and another 70 on the pair.
func TestVendorDoesNotAddItsInfluenceOnARateToThatOnAPair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := ParseConfig(t, FormatSources("wrong", "rate\npairs = ['USDT-USD']", "a"+convertedKeys))
		f := StartMockFeed(t, 30*time.Second, config, MockVendors{
			"wrong": serveDirect(101.05, 1.007), "rate": serveDirect(100, 1), "a": serveTether(100),
		})
		requireRounds(t, f, "BTC-USD", 0, 0)
	})
}

// USDT falls to 0.90 while its rate is frozen at both vendors. A quiet rate stays live for minutes.
func TestFrozenRateDoesNotOutvoteDirectQuotes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period, freezeAt = 30 * time.Second, 10 * time.Minute
		direct := serveQuotes(func() map[string]any {
			rate := 1 + min(time.Since(virtualStart), freezeAt).Truncate(40*time.Second).Seconds()*1e-7
			return map[string]any{"BTC-USD": addJitter(100), "USDT-USD": rate}
		})
		converted := switchAfter(freezeAt+10*time.Second, serveTether(100), serveTether(111.1))
		config := ParseConfig(t, FormatSources("x", "y", "a"+convertedKeys, "b"+convertedKeys, "c"+convertedKeys))
		f := StartMockFeed(t, period, config, MockVendors{"x": direct, "y": direct, "a": converted, "b": converted, "c": converted})
		for range 2 * freezeAt / period {
			requireRounds(t, f, "BTC-USD", 100)
		}
	})
}

func TestSlowVendorIsNotFrozen(t *testing.T) {
	for _, period := range TestPeriods {
		for _, latency := range []time.Duration{300, 350, 900, 1600, 4500} {
			synctest.Test(t, func(t *testing.T) {
				slow := addLatency(latency*time.Millisecond, serveBitcoin(100))
				f := StartMockFeed(t, period, Config{}, MockVendors{"a": slow, "b": slow, "c": slow})
				for time.Since(virtualStart) < 2*latency*time.Millisecond {
					SampleNextRound(f, "BTC-USD")
				}
				for round := range 15 {
					if price := SampleNextRound(f, "BTC-USD")[0]; latency < 400 {
						require.NotEqual(t, chain.NoPrice, price, "period %s, %d ms, round %d", period, latency, round)
					} else {
						// A poll that is longer than the period may end just after a sample.
						RequireLateBounds(t, f, 100, min(period, time.Second)+2*latency*time.Millisecond)
						require.Less(t, *f.Inspect().Pairs[0].EvidenceAgeMs, chain.MaxFirmEvidenceAge.Milliseconds())
					}
				}
			})
		}
	}
}

func TestOneSlowResponseLeavesLaterRoundsPriced(t *testing.T) {
	for _, stall := range []time.Duration{1500 * time.Millisecond, 4800 * time.Millisecond} {
		runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
			stallEnd := virtualStart.Add(3*period + stall)
			vendor := switchAfter(3*period, serveBitcoin(100), func(writer http.ResponseWriter, request *http.Request) {
				addLatency(time.Until(stallEnd), serveBitcoin(100))(writer, request)
			})
			f := StartMockFeed(t, period, Config{}, MockVendors{"a": vendor, "b": vendor, "c": vendor})
			for time.Now().Before(stallEnd) {
				SampleNextRound(f, "BTC-USD")
			}
			requireRounds(t, f, "BTC-USD", 100, 100, 100, 100, 100, 100, 100, 100)
		})
	}
}

// The price changes twice a second, so two polls in quick succession show no change.
func TestFirstSampleAfterAnOutageIsPriced(t *testing.T) {
	const period, outage, sampleAt = 2500 * time.Millisecond, 6 * time.Second, 25 * time.Second
	for phase := time.Duration(0); phase < 500*time.Millisecond; phase += 100 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			healthy := serveQuotes(func() map[string]any {
				return computeBusyQuotes([]string{"BTC-USD"}, (time.Since(virtualStart) + phase).Truncate(500*time.Millisecond))
			})
			end := sampleAt - 1300*time.Millisecond
			vendor := serveBetween(end-outage, end, healthy, serveOutage)
			f := StartMockFeed(t, period, Config{}, MockVendors{"a": vendor, "b": vendor, "c": vendor})
			for range sampleAt/period - 1 {
				SampleNextRound(f, "BTC-USD")
			}
			require.NotEqual(t, chain.NoPrice, SampleNextRound(f, "BTC-USD")[0], "phase %s", phase)
		})
	}
}

func TestLongAbstentionIsLoggedWithoutThePair(t *testing.T) {
	var logs bytes.Buffer
	synctest.Test(t, func(t *testing.T) {
		vendor := serveBetween(time.Minute, 6*time.Minute, serveMoving(map[string]float64{"BTC-USD": 100, "ETH-USD": 1}),
			serveMoving(map[string]float64{"ETH-USD": 1}))
		f := StartFeed(t, ParseConfig(t, FormatSources("a", "b")),
			Options{Period: 30 * time.Second, Logger: slog.New(slog.NewTextHandler(&logs, nil)), Transport: HandlerTransport{vendor}})
		for range 16 {
			SampleNextRound(f, "BTC-USD", "ETH-USD")
		}
	})
	for text, expectedCount := range map[string]int{"abstains on some pairs": 2, "has a price again": 1, "BTC": 0} {
		require.Equal(t, expectedCount, strings.Count(logs.String(), text), text)
	}
}

func TestAbstentionOnMostPairsIsLoggedAtOnceWithItsCause(t *testing.T) {
	var logs bytes.Buffer
	synctest.Test(t, func(t *testing.T) {
		vendors := MockVendors{"a": serveBitcoin(100), "b": switchAfter(40*time.Second, serveBitcoin(100), serveConstant("ETH-USD", 1))}
		f := StartFeed(t, ParseConfig(t, FormatSources("a", "b")),
			Options{Period: 30 * time.Second, Logger: slog.New(slog.NewTextHandler(&logs, nil)), Transport: HandlerTransport{vendors}})
		requireRounds(t, f, "BTC-USD", 100, 0, 0)
	})
	require.Equal(t, 1, strings.Count(logs.String(), `pair_count=1 duration=0s quotes="a: 1 live; b: 1 unlisted"`), logs.String())
	require.Equal(t, 1, strings.Count(logs.String(), "abstains on some pairs"))
}

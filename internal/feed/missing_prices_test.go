package feed

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/liveness"
)

// The inputs in this file once left a healthy pair without a price, or without a warning.

func TestCachedAggregatorIsPricedWithinItsAge(t *testing.T) {
	for keys, maxAge := range map[string]time.Duration{
		"": 5 * time.Minute, "min_interval = '60s'": 5 * time.Minute, "min_interval = '60s'\nmax_age = '150s'": 150 * time.Second,
	} {
		for _, period := range []time.Duration{4 * time.Second, 30 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				const freezeAfter = 20 * time.Minute
				pairs := generatePairs(20)
				config := ParseConfig(t, FormatSources("a\nquotes_path = 'rates'\nresponse_timestamp_path = 'time'\n"+keys))
				var polls pollRecorder
				f := StartMockFeed(t, period, config, MockVendors{"a": polls.wrap(serveQuotes(func() map[string]any {
					cacheAge, rates := min(time.Since(virtualStart), freezeAfter).Truncate(time.Minute), map[string]any{}
					for _, pair := range pairs {
						rates[pair] = 100 + cacheAge.Minutes()/1000
					}
					return map[string]any{"time": virtualStart.Add(cacheAge), "rates": rates}
				}))})
				if source := config.Sources[0]; source.MinInterval.Duration > 0 && source.MaxAge.Duration == 0 {
					// A poll at the instant of a sample could precede or follow it.
					time.Sleep(time.Microsecond)
				}
				for elapsed := time.Duration(0); elapsed < freezeAfter+12*time.Minute; {
					price := SampleNextRound(f, pairs...)[0]
					switch elapsed = time.Since(virtualStart); {
					case config.Sources[0].MaxAge.Duration == 0 &&
						max(polls.getAge(), (elapsed-polls.getAge())%time.Minute) > 30*time.Second:
						requirePrice(t, 0, price)
					case elapsed > 90*time.Second && elapsed <= freezeAfter:
						requirePrice(t, 100, price)
					case elapsed > freezeAfter+maxAge:
						requirePrice(t, 0, price)
					}
				}
			})
		}
	}
}

// The second poll sees the only trade. Without it, the quote may have frozen before the start.
func TestMaxAgeBoundsTheTimestampOfAQuietQuote(t *testing.T) {
	for tradeAt, expected := range map[time.Duration]float64{time.Millisecond: 1, 0: 0} {
		synctest.Test(t, func(t *testing.T) {
			config := ParseConfig(t, FormatSources("a\nprice_path = 'p'\ntimestamp_path = 't'\nmax_age = '100s'", "b"))
			quiet := serveQuotes(func() map[string]any {
				price := 1 + min(time.Since(virtualStart), tradeAt).Seconds()/100
				return map[string]any{
					"X-USD": map[string]any{"p": price, "t": virtualStart}, "OTHER-USD": map[string]any{"p": addJitter(5), "t": time.Now()},
				}
			})
			f := StartMockFeed(t, 30*time.Second, config, MockVendors{"a": quiet, "b": serveMoving(map[string]float64{"X-USD": 1})})
			requireRounds(t, f, "X-USD", expected, expected, expected, 0)
			require.Equal(t, []State{StateStaleTimestamp, StateLive}, listStates(f))
		})
	}
}

func TestBackupPollReplacesAFailedFinalPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period = 30 * time.Second
		f := StartMockFeed(t, period, Config{}, MockVendors{"a": func(writer http.ResponseWriter, request *http.Request) {
			if isFinalPoll() {
				writer.WriteHeader(http.StatusBadGateway)
			} else {
				serveBitcoin(100)(writer, request)
			}
		}})
		requireRounds(t, f, "BTC-USD", 100, 100, 100)
		require.Equal(t, "HTTP status 502", f.Inspect().Sources[0].Error)
	})
}

func TestBackoffIsBoundedAndShown(t *testing.T) {
	for status, limit := range map[int]time.Duration{
		http.StatusServiceUnavailable: maxRetryAfter, http.StatusTooManyRequests: maxRateLimitRetryAfter,
	} {
		synctest.Test(t, func(t *testing.T) {
			const period = 10 * time.Second
			f := StartMockFeed(t, period, Config{},
				MockVendors{"a": switchAfter(time.Second, func(writer http.ResponseWriter, _ *http.Request) {
					writer.Header().Set("Retry-After", "86400")
					writer.WriteHeader(status)
				}, serveBitcoin(100))})
			requireRounds(t, f, "BTC-USD", 0)
			expected := SourceStatus{
				Name: "a", State: StateFailed, Error: fmt.Sprint("HTTP status ", status), RetryInMs: (limit - period).Milliseconds(),
			}
			require.Equal(t, []SourceStatus{expected}, f.Inspect().Sources)
			for range limit/period - 1 {
				requireRounds(t, f, "BTC-USD", 0)
			}
			requireRounds(t, f, "BTC-USD", 100)
		})
	}
}

func TestInspectionCountsTheFailuresThatEachPairSurvives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const converted = "\nconvert_via = 'USDT-USD'"
		config := ParseConfig(t,
			"[feed.pairs.USDT-USD]\nmin_sources = 1\n"+FormatSources("a"+converted, "b"+converted, "c"+converted, "rate"))
		tether := serveMoving(map[string]float64{"BTC-USDT": 100, "ETH-BTC": 0.04})
		f := StartMockFeed(t, time.Second, config, MockVendors{
			"a": tether, "b": tether, "c": tether, "rate": serveMoving(map[string]float64{"USDT-USD": 1, "ETH-BTC": 0.04}),
		})
		f.SetPairs([]string{"BTC-USD", "ETH-BTC"})
		// The second pair is pending, so it is shown although it is not sampled.
		SampleNextRound(f, "BTC-USD")
		inspection := f.Inspect()
		require.Equal(t, []any{0, []string{"rate"}}, []any{inspection.Pairs[0].SurvivedFailures, inspection.Pairs[0].DependsOn})
		require.Equal(t, 2, inspection.Pairs[1].SurvivedFailures)
		require.Contains(t, inspection.Warnings[0], "convert_via USDT-USD depends on rate")
	})
}

func TestSymbolFormatMayOmitACurrency(t *testing.T) {
	for format, rates := range map[string]map[string]float64{"{BASE}": {"EUR": 1.25, "JPY": 0.00625}, "{quote}": {"eur": 0.8, "jpy": 160}} {
		synctest.Test(t, func(t *testing.T) {
			config := ParseConfig(t, FormatSources(fmt.Sprintf("a\nsymbol_format = %q\nimplied_currency = 'usd'", format)))
			prices := SampleNextRound(StartMockFeed(t, time.Second, config, MockVendors{"a": serveMoving(rates)}), "EUR-USD", "USD-JPY",
				"EUR-JPY")
			for index, expected := range []float64{1.25, 160, 0} {
				requirePrice(t, expected, prices[index])
			}
		})
	}
}

// The quote of b may have frozen before the start.
func TestQuietQuoteWithoutATradeIsNoSecondVendor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := ParseConfig(t, "[feed]\nmax_unchanged = '100s'\n"+FormatSources("a", "b"))
		f := StartMockFeed(t, 30*time.Second, config, MockVendors{"a": serveBitcoin(100), "b": serveConstant("BTC-USD", 100.2)})
		requireRounds(t, f, "BTC-USD", 0, 0, 0)
		require.Equal(t, []State{StateLive, liveness.StateQuiet}, listStates(f))
		requireRounds(t, f, "BTC-USD", 0)
	})
}

func TestQuoteWithoutAnOrderIsQuietUntilMaxUnchanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := ParseConfig(t, "[feed]\nmax_unchanged = '100s'\n"+FormatSources("a", "b", "c"))
		f := StartMockFeed(t, 30*time.Second, config,
			MockVendors{"a": serveBitcoin(100), "b": serveConstant("BTC-USD", 100.2), "c": serveBitcoin(100.2)})
		requireRounds(t, f, "BTC-USD", 100.1, 100.1, 100.1)
		require.Equal(t, []State{StateLive, liveness.StateQuiet, StateLive}, listStates(f))
		requireRounds(t, f, "BTC-USD", 100.1)
		require.Equal(t, liveness.StateUnchanged, listStates(f)[1])
	})
}

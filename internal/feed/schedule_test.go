package feed

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPollsPrecedeTheSampleAndAvoidAgreement(t *testing.T) {
	runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
		var recorder pollRecorder
		f := StartMockFeed(t, period, Config{}, MockVendors{"a": recorder.wrap(addLatency(3*time.Millisecond, serveBitcoin(100)))})
		SampleNextRound(f)
		recorder.takeOffsets(time.Now())
		for range 5 {
			previousSample := time.Now()
			requirePrice(t, 100, SampleNextRound(f, "BTC-USD")[0])
			// A node may announce a sample just after it has taken it.
			f.ExpectSample(time.Now())
			offsets := recorder.takeOffsets(previousSample)
			require.Len(t, offsets, map[time.Duration]int{
				time.Second: 2, 2 * time.Second: 2, 3 * time.Second: 2, 10 * time.Second: 4, 30 * time.Second: 5,
			}[period])
			require.GreaterOrEqual(t, offsets[0], 600*time.Millisecond)
			require.InDelta(t, period-200*time.Millisecond, offsets[len(offsets)-1], float64(10*time.Millisecond))
		}
	})
}

func TestSourcesAreLiveSoonAfterTheStart(t *testing.T) {
	runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
		startedAt := time.Now()
		f := StartMockFeed(t, period, Config{}, MockVendors{"a": addLatency(20*time.Millisecond, serveBitcoin(100))})
		synctest.Wait()
		f.WaitUntilRefreshed()
		require.Less(t, time.Since(startedAt), 150*time.Millisecond)
		requirePrice(t, 100, SampleFirmPrices(f, []string{"BTC-USD"})[0])
	})
}

func TestUnannouncedAndMovedSamplesArePriced(t *testing.T) {
	runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
		f := StartMockFeed(t, period, Config{}, MockVendors{"a": addLatency(5*time.Millisecond, serveBitcoin(100))})
		for step := 1; step < 60; step++ {
			f.ExpectSample(time.Now().Add(period))
			interval := period * time.Duration(step) / 11
			// An early tick quorum gives 300 ms of notice, and a late one none.
			if notice := min(interval, 300*time.Millisecond); interval < period {
				time.Sleep(interval - notice)
				f.ExpectSample(time.Now().Add(notice))
				interval = notice
			}
			time.Sleep(interval)
			if step > 1 {
				requirePrice(t, 100, SampleFirmPrices(f, []string{"BTC-USD"})[0])
			}
		}
	})
}

// Late rounds catch up at a fraction of the period, and each one announces the next a whole period ahead.
func TestRunOfEarlySamplesIsPriced(t *testing.T) {
	runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
		for _, interval := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond, 550 * time.Millisecond} {
			f := StartMockFeed(t, period, Config{}, MockVendors{"a": addLatency(5*time.Millisecond, serveBitcoin(100))})
			SampleNextRound(f)
			SampleNextRound(f)
			for range 10 * time.Second / interval {
				f.ExpectSample(time.Now().Add(period))
				time.Sleep(interval)
				requirePrice(t, 100, SampleFirmPrices(f, []string{"BTC-USD"})[0])
			}
		}
	})
}

// Rounds that queue and catch up are sampled at irregular intervals, often before the only poll of their period.
func TestIrregularSamplesOfABusyQuoteArePriced(t *testing.T) {
	// The jitter of serveBitcoin can repeat a recent value, which is no change.
	serveRising := serveQuotes(func() map[string]any {
		return map[string]any{"BTC-USD": 100 + float64(time.Since(virtualStart).Milliseconds())*1e-6}
	})
	for _, latencyMs := range []time.Duration{5, 60, 150, 300} {
		for _, meanIntervalMs := range []int{500, 700, 1000} {
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(1, 2))
				f := StartMockFeed(t, time.Second, Config{}, MockVendors{"a": addLatency(latencyMs*time.Millisecond, serveRising)})
				SampleNextRound(f)
				SampleNextRound(f)
				for index := range 300 {
					f.ExpectSample(time.Now().Add(time.Duration(900+random.IntN(100)) * time.Millisecond))
					time.Sleep(time.Duration(meanIntervalMs/2+random.IntN(meanIntervalMs)) * time.Millisecond)
					require.NotZero(t, SampleFirmPrices(f, []string{"BTC-USD"})[0], "sample %d, latency %d ms, mean interval %d ms",
						index, latencyMs, meanIntervalMs)
				}
			})
		}
	}
}

// A node that is still busy with the previous round announces the next sample before it takes the current one.
func TestSampleAfterTheNextAnnouncementIsPriced(t *testing.T) {
	runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
		for step := 1; step < 10; step++ {
			f := StartMockFeed(t, period, Config{}, MockVendors{
				"a": switchAfter(3*period-250*time.Millisecond, serveBitcoin(100), serveBitcoin(50)),
			})
			SampleNextRound(f)
			f.ExpectSample(time.Now().Add(period))
			time.Sleep(period + time.Millisecond)
			nextSample := time.Now().Add(period - time.Millisecond)
			f.ExpectSample(nextSample)
			time.Sleep(period * time.Duration(step) / 13)
			requirePrice(t, 100, SampleFirmPrices(f, []string{"BTC-USD"})[0])
			time.Sleep(time.Until(nextSample))
			requirePrice(t, 50, SampleFirmPrices(f, []string{"BTC-USD"})[0])
		}
	})
}

func TestHungSourceDoesNotDelayTheSample(t *testing.T) {
	runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
		f := StartMockFeed(t, period, Config{}, MockVendors{"a": serveBitcoin(100), "b": serveBitcoin(100.2), "c": serveHang})
		for range 20 {
			startedAt := time.Now()
			requirePrice(t, 100.1, SampleNextRound(f, "BTC-USD")[0])
			f.WaitUntilRefreshed()
			require.Equal(t, period, time.Since(startedAt))
		}
	})
}

func TestQuoteFromBeforeAHangExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newMockSource("a")
		source.Timeout.Duration = time.Hour
		f := StartMockFeed(t, 30*time.Second, Config{Sources: []SourceConfig{source}}, MockVendors{
			"a": switchAfter(45*time.Second, serveBitcoin(100), serveHang),
		})
		requirePrice(t, 100, SampleNextRound(f, "BTC-USD")[0])
		requirePrice(t, 0, SampleNextRound(f, "BTC-USD")[0])
	})
}

func TestSlowSourceIsPolledEarlyEnough(t *testing.T) {
	for period, latency := range map[time.Duration]time.Duration{
		time.Second: 250 * time.Millisecond, 2 * time.Second: 500 * time.Millisecond, 30 * time.Second: 2300 * time.Millisecond,
	} {
		synctest.Test(t, func(t *testing.T) {
			crashAt := 5*period + period/4
			f := StartMockFeed(t, period, Config{}, MockVendors{
				"a": addLatency(latency, switchAfter(crashAt, serveBitcoin(100), serveBitcoin(1))),
			})
			requireLateRounds := func(expectedPrices ...float64) {
				for _, expected := range expectedPrices {
					if price := SampleNextRound(f, "BTC-USD")[0]; latency < time.Second {
						requirePrice(t, expected, price)
					} else {
						RequireLateBounds(t, f, expected, maxBaseLead+latency)
					}
				}
			}
			requireLateRounds(100, 100, 100, 100, 100)
			// The jump is not firm before two later orders, but the next round must estimate it.
			SampleNextRound(f, "BTC-USD")
			requirePrice(t, 1, f.Inspect().Pairs[0].Estimate)
			SampleNextRound(f, "BTC-USD")
			requireLateRounds(1, 1)
		})
	}
}

func TestMinIntervalIsHonoredAndTheSourceStaysLive(t *testing.T) {
	runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
		var recorder pollRecorder
		source := newMockSource("a")
		source.MinInterval.Duration = period * 3 / 4
		f := StartMockFeed(t, period, Config{Sources: []SourceConfig{source}}, MockVendors{"a": recorder.wrap(serveBitcoin(100))})
		SampleNextRound(f)
		SampleNextRound(f)
		for range 20 {
			requirePrice(t, 100, SampleNextRound(f, "BTC-USD")[0])
		}
		offsets := recorder.takeOffsets(time.Now())
		for index := 1; index < len(offsets); index++ {
			require.GreaterOrEqual(t, offsets[index]-offsets[index-1], source.MinInterval.Duration)
		}
	})
}

func TestRetryAfterIsHonored(t *testing.T) {
	serverTime := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for status, header := range map[int]http.Header{
		http.StatusTooManyRequests: {"Retry-After": {"45"}},
		http.StatusTeapot:          {"Retry-After": {"45"}},
		http.StatusOK:              {"Retry-After": {"45"}},
		http.StatusServiceUnavailable: {"Date": {serverTime.Format(http.TimeFormat)},
			"Retry-After": {serverTime.Add(45 * time.Second).Format(http.TimeFormat)}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var recorder pollRecorder
			startedAt := time.Now()
			refuse := func(writer http.ResponseWriter, _ *http.Request) {
				for name := range header {
					writer.Header().Set(name, header.Get(name))
				}
				writer.WriteHeader(status)
				_, _ = writer.Write([]byte(`{"error": "rate limit exceeded"}`))
			}
			f := StartMockFeed(t, 10*time.Second, Config{}, MockVendors{
				"a": recorder.wrap(switchAfter(time.Second, refuse, serveBitcoin(100))),
			})
			for _, expected := range []float64{0, 0, 0, 0, 100} {
				requirePrice(t, expected, SampleNextRound(f, "BTC-USD")[0])
			}
			require.Equal(t, []time.Duration{0, 45 * time.Second}, recorder.takeOffsets(startedAt)[:2])
		})
	}
}

func TestSampleAfterAProcessPauseHasCurrentPrices(t *testing.T) {
	runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
		vendors := MockVendors{
			"a": addLatency(10*time.Millisecond, switchAfter(2*period, serveBitcoin(100), serveBitcoin(50))), "b": serveHang,
		}
		f, err := New(Config{
			Rules: Rules{Limits: Limits{MinSources: 1}}, Sources: []SourceConfig{newMockSource("a"), newMockSource("b")},
		}, Options{Period: period, Transport: HandlerTransport{vendors}})
		require.NoError(t, err)
		// Stopping the pollers without touching their state stands in for SIGSTOP.
		resumePollers := func() (pause func()) {
			ctx, cancel := context.WithCancel(t.Context())
			var pollers sync.WaitGroup
			for _, polled := range f.sources {
				pollers.Go(func() { f.runPoller(ctx, polled) })
			}
			return func() {
				cancel()
				pollers.Wait()
			}
		}
		pause := resumePollers()
		requirePrice(t, 100, SampleNextRound(f, "BTC-USD")[0])
		pause()
		time.Sleep(period + 12*time.Second)
		resumedAt := time.Now()
		defer resumePollers()()
		f.WaitUntilRefreshed()
		require.LessOrEqual(t, time.Since(resumedAt), maxRefreshWait)
		requirePrice(t, 50, SampleFirmPrices(f, []string{"BTC-USD"})[0])
	})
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
		requireRounds(t, f, "BTC-USD", 100)
		for range 2 {
			SampleNextRound(f, "BTC-USD")
			RequireLateBounds(t, f, 100, backupLead+maxBaseLead)
		}
		require.Equal(t, "HTTP status 502", f.Inspect().Sources[0].Error)
	})
}

func TestBackoffIsBoundedAndShown(t *testing.T) {
	for status, limit := range map[int]time.Duration{
		http.StatusServiceUnavailable: maxRetryAfter, http.StatusTooManyRequests: 10 * time.Minute,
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

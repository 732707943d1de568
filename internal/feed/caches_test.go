package feed

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAlternatingCachesAreNoEvidence(t *testing.T) {
	for _, cacheCount := range []int{2, 7} {
		runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
			newVendor := func() http.HandlerFunc {
				pollCount := 0
				return switchAfter(period, serveBitcoin(60000), serveWithMovingPair(func() map[string]any {
					pollCount++
					return map[string]any{"BTC-USD": 60000 + pollCount%cacheCount}
				}))
			}
			f := StartMockFeed(t, period, Config{}, MockVendors{
				"a": newVendor(), "b": newVendor(), "c": switchAfter(6*period, serveBitcoin(60000), serveBitcoin(48000)),
			})
			for range 6 {
				SampleNextRound(f, "BTC-USD")
			}
			requireRounds(t, f, "BTC-USD", 0, 0, 0, 0)
		})
	}
}

func TestCachesThatBeginToAlternateDuringAFallLoseTheirVote(t *testing.T) {
	for _, healthyRoundCount := range []time.Duration{0, 5} {
		runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
			newVendor := func() http.HandlerFunc {
				pollCount := 0
				return switchAfter(healthyRoundCount*period, serveBitcoin(60000), serveWithMovingPair(func() map[string]any {
					pollCount++
					return map[string]any{"BTC-USD": 60000 + pollCount%2}
				}))
			}
			f := StartMockFeed(t, period, Config{}, MockVendors{
				"a": newVendor(), "b": newVendor(), "c": switchAfter(healthyRoundCount*period, serveBitcoin(60000), serveBitcoin(48000)),
			})
			// For one round both cached values are new, so the two vendors look healthy.
			for range healthyRoundCount + 1 {
				SampleNextRound(f, "BTC-USD")
			}
			requireRounds(t, f, "BTC-USD", 0, 0, 0, 0)
		})
	}
}

// isFinalPoll tells whether a poll is the last one before a sample of SampleNextRound, after the first round.
func isFinalPoll() bool {
	elapsed := time.Since(virtualStart)
	return elapsed > gapPeriod && elapsed%gapPeriod > gapPeriod-250*time.Millisecond
}

func TestOlderCacheDoesNotReplaceANewerQuote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period = gapPeriod
		config := ParseConfig(t, FormatSources("a\nquotes_path = 'rates'\nresponse_timestamp_path = 'time'"))
		f := StartMockFeed(t, period, config, MockVendors{"a": serveQuotes(func() map[string]any {
			if isFinalPoll() {
				return map[string]any{"time": time.Now().Add(-10 * time.Minute), "rates": map[string]any{"BTC-USD": addJitter(50)}}
			}
			return map[string]any{"time": time.Now(), "rates": map[string]any{"BTC-USD": addJitter(100)}}
		})})
		requireRounds(t, f, "BTC-USD", 100)
		for range 2 {
			SampleNextRound(f, "BTC-USD")
			RequireLateBounds(t, f, 100, backupLead+maxBaseLead)
		}
	})
}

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
					case elapsed > 90*time.Second && elapsed <= freezeAfter &&
						config.Sources[0].MaxAge.Duration == 0 && polls.getAge() > time.Second:
						RequireLateBounds(t, f, 100+elapsed.Minutes()/1000, polls.getAge())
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

package feed

import (
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed/liveness"
)

func TestErrorBodyOfAnySizeFailsThePoll(t *testing.T) {
	rates := `"rates": {` + strings.Repeat(`"A-USD": 1, `, 1000) + `"B-USD": 1}`
	for _, body := range []string{
		`{"status": "error", ` + rates + `}`, `{` + rates + `, "status": "ERROR"}`, `{"success": false, ` + rates + `}`,
	} {
		_, failure := (&ResponseFormat{QuotesPath: "rates"}).parseEntries(nil, []byte(body))
		require.NotNil(t, failure, "%.30s", body)
		require.Equal(t, "vendor_error", failure.reason)
	}
}

func TestCrossedPolledBookIsDropped(t *testing.T) {
	for bid, expected := range map[string]State{
		"101.9": liveness.StateInvalidBook, "100.06": liveness.StateInvalidBook, "100.03": liveness.StateNone,
	} {
		entries, failure := (&ResponseFormat{BidPath: "b", AskPath: "a"}).parseEntries(nil, []byte(`{"A": {"a": 100, "b": `+bid+`}}`))
		require.Nil(t, failure)
		assert.Equal(t, expected, entries[0].dropReason, bid)
	}
}

func TestBitstampUpdatesThatAreDatedMinutesBackDoNotVote(t *testing.T) {
	for lag, expected := range map[time.Duration]float64{0: 100, 10 * time.Minute: 0} {
		synctest.Test(t, func(t *testing.T) {
			config := ParseConfig(t, FormatSources("a\npreset = 'bitstamp'"))
			f := StartMockFeed(t, 30*time.Second, config, MockVendors{"a": func(writer http.ResponseWriter, _ *http.Request) {
				fmt.Fprintf(writer, `[{"timestamp": "%d", "pair": "BTC/USD", "bid": "%v", "ask": "100.02"}]`,
					time.Now().Add(-lag).Unix(), addJitter(100))
			}})
			requireRounds(t, f, "BTC-USD", expected, expected, expected)
		})
	}
}

// The key is that of a release whose preset had no timestamp_path.
func TestBitstampKeepsItsSavedHistory(t *testing.T) {
	f, err := New(ParseConfig(t, FormatSources("a\npreset = 'bitstamp'")), Options{Period: time.Second})
	require.NoError(t, err)
	require.Equal(t, "1a56bf55e8f51325a1dc0e73877f764875935f0c04bb65c204c9f6d6c43eb24c", fmt.Sprintf("%x", f.sources[0].computeStateKey()))
}

// getAge returns the time since the last poll.
func (r *pollRecorder) getAge() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Since(r.times[len(r.times)-1])
}

func TestMinIntervalExtendsNoAgeLimit(t *testing.T) {
	t.Run("response", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			config := ParseConfig(t, FormatSources("a\nmin_interval = '75s'"))
			var polls pollRecorder
			f := StartMockFeed(t, 20*time.Second, config, MockVendors{"a": polls.wrap(serveBitcoin(100))})
			for range 30 {
				price := SampleNextRound(f, "BTC-USD")[0]
				switch {
				case polls.getAge() > 30*time.Second:
					require.False(t, f.Inspect().Pairs[0].HasEstimate())
				case time.Since(virtualStart) <= time.Minute:
				case polls.getAge() > time.Second:
					RequireLateBounds(t, f, 100, polls.getAge())
				default:
					requirePrice(t, 100, price)
				}
			}
		})
	})
	t.Run("change", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			frozen := switchAfter(time.Second, serveConstant("BTC-USD", 100), serveConstant("BTC-USD", 100.1))
			f := StartMockFeed(t, 30*time.Second, ParseConfig(t, FormatSources("a\nmin_interval = '20m'")), MockVendors{"a": frozen})
			requireRounds(t, f, "BTC-USD", make([]float64, 45)...)
		})
	})
}

func TestMembersBeyondTheEntryLimitAreNotParsed(t *testing.T) {
	parsedCount := 0
	gjson.AddModifier("countCalls", func(text, _ string) string {
		parsedCount++
		return text
	})
	format := ResponseFormat{SymbolPath: "id", PricePath: "@countCalls"}
	_, failure := format.parseEntries(nil, []byte("["+strings.Repeat("0,", 4*maxEntryCount)+"0]"))
	require.LessOrEqual(t, parsedCount, maxEntryCount)
	require.Equal(t, "too_large", failure.reason)
}

func TestSlowParsingIsNoPauseOfTheProcess(t *testing.T) {
	gjson.AddModifier("delayParsing", func(text, _ string) string {
		time.Sleep(2 * defaultTimeout)
		return text
	})
	synctest.Test(t, func(t *testing.T) {
		config := ParseConfig(t, FormatSources("a\nprice_path = '@delayParsing'"))
		f := StartMockFeed(t, 30*time.Second, config, MockVendors{"a": serveBitcoin(100)})
		time.Sleep(defaultTimeout + 2*suspensionThreshold)
		startedAt := time.Now()
		f.WaitUntilRefreshed()
		require.Zero(t, time.Since(startedAt))
	})
}

func TestErrorCodeIsNoQuote(t *testing.T) {
	for body, expected := range map[string]string{
		`{"code": 429, "msg": "Too many requests"}`: "rate_limited", `{"error": "expired key", "status": 401}`: "vendor_error",
	} {
		_, failure := (&ResponseFormat{}).parseEntries(nil, []byte(body))
		require.NotNil(t, failure, body)
		require.Equal(t, expected, failure.reason)
	}
}

// The return of a member with a fast clock can move a round's start forward by twice the skew.
func TestSampleThatComesEarlyHasAPrice(t *testing.T) {
	const period = 30 * time.Second
	for lead := time.Second; lead < period; lead += time.Second {
		synctest.Test(t, func(t *testing.T) {
			f := StartMockFeed(t, period, Config{}, MockVendors{"a": addLatency(400*time.Millisecond, serveBitcoin(100))})
			requireRounds(t, f, "BTC-USD", 100, 100)
			f.ExpectSample(time.Now().Add(period))
			time.Sleep(period - lead)
			requirePrice(t, 100, SampleFirmPrices(f, []string{"BTC-USD"})[0])
		})
	}
}

func TestVendorThatIsNamedByItsDomainHasOneVote(t *testing.T) {
	for vendor, isSame := range map[string]bool{"exchange": true, "Exchange.test": true, "api.exchange.test": true, "other.test": false} {
		f, err := New(Config{Sources: []SourceConfig{
			{Name: "a", URL: "http://api.exchange.test/"}, {Name: "b", URL: "http://127.0.0.1/", Vendor: vendor},
		}}, Options{Period: time.Second})
		require.NoError(t, err)
		assert.Equal(t, isSame, f.settings.sources[0].vendor == f.settings.sources[1].vendor, vendor)
	}
}

func TestSourceThatCannotAnswerInTimeIsNotAwaitedAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := StartMockFeed(t, 30*time.Second, Config{}, MockVendors{"a": addLatency(500*time.Millisecond, serveBitcoin(100))})
		requireRounds(t, f, "BTC-USD", 100)
		resumedAt := time.Now()
		f.mutex.Lock()
		f.resumedAt = resumedAt
		f.mutex.Unlock()
		f.WaitUntilRefreshed()
		require.Zero(t, time.Since(resumedAt))
	})
}

func TestDistinctExplicitVendorsHaveOneVoteEach(t *testing.T) {
	f, err := New(ParseConfig(t, FormatSources("a\nvendor = 'binance'", "b\nvendor = 'binance.us'")), Options{Period: time.Second})
	require.NoError(t, err)
	assert.NotEqual(t, f.settings.sources[0].vendor, f.settings.sources[1].vendor)
}

// A placeholder that replaced the size of a frozen book would otherwise be a new order.
func TestPlaceholderIsNoSize(t *testing.T) {
	format := ResponseFormat{PricePath: "price", ActivityPaths: []string{"size"}}
	for size, isCounted := range map[string]bool{
		`null`: false, `""`: false, `"N/A"`: false, `"NaN"`: false, `"\u2014"`: false, `false`: false, `{}`: false,
		`"trade-7f"`: true, `["1.5", "2"]`: true,
	} {
		entries, failure := format.parseEntries(nil, []byte(`{"A": {"price": 100, "size": `+size+`}}`))
		require.Nil(t, failure)
		assert.Equal(t, isCounted, entries[0].Sizes[0] > 0, size)
	}
}

// Two vendors freeze with equal bids and asks before a fall, and later serve only a last trade.
func TestLastTradeRenewsNoLockedBook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys = "\nbid_path = 'bid'\nask_path = 'ask'\nprice_path = 'last'"
		frozen := serveQuotes(func() map[string]any {
			entry := map[string]any{"bid": 100, "ask": 100}
			if elapsed := time.Since(virtualStart); elapsed < scriptedFreezeAt {
				entry = map[string]any{"bid": addJitter(99.99), "ask": addJitter(100.01)}
			} else if elapsed > 100*time.Second {
				entry = map[string]any{"last": 100.01}
			}
			return map[string]any{"BTC-USD": entry}
		})
		f := StartMockFeed(t, gapPeriod, ParseConfig(t, FormatSources("a"+keys, "b"+keys, "c")),
			MockVendors{"a": frozen, "b": frozen, "c": switchAfter(scriptedFallAt, serveBitcoin(100), serveBitcoin(85))})
		requireRounds(t, f, "BTC-USD", 100, 100, 0, 0, 0)
	})
}

// Two of three vendors are behind a cache, and have no timestamps. The price falls by 10 bps a second.
func TestCachedResponsesSetNoLatePrice(t *testing.T) {
	serveLate := func(ageSeconds int) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			assert.Equal(t, "no-cache", request.Header.Get("Cache-Control"))
			writer.Header().Set("Age", fmt.Sprint(ageSeconds))
			serveBitcoin(100*math.Pow(0.999, time.Since(virtualStart).Seconds()-float64(ageSeconds)))(writer, request)
		}
	}
	for _, ageSeconds := range []int{0, 8, 25, 45} {
		runAtEachPeriod(t, func(t *testing.T, period time.Duration) {
			f := StartMockFeed(t, period, Config{}, MockVendors{"a": serveLate(ageSeconds), "b": serveLate(ageSeconds), "c": serveLate(0)})
			for range 60 {
				price := SampleNextRound(f, "BTC-USD")[0]
				require.NoError(t, findPriceError(price, 100*math.Pow(0.999, time.Since(virtualStart).Seconds())), "Age: %d", ageSeconds)
				require.Equal(t, ageSeconds == 0, price != chain.NoPrice, "Age: %d", ageSeconds)
			}
			require.Equal(t, ageSeconds > 30, listStates(f)[0] == StateStaleTimestamp, "Age: %d", ageSeconds)
		})
	}
}

func TestAgeHeaderIsParsed(t *testing.T) {
	for value, expectedSeconds := range map[string]time.Duration{
		"": 0, "45": 45, "3, 45": 45, "-5": 0, "soon": 0, "99999999999999999999999": 1<<cacheAgeBits - 1,
	} {
		assert.Equal(t, expectedSeconds*time.Second, parseCacheAge(http.Header{"Age": {value}}), value)
	}
}

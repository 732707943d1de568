package feed_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/market/markettest"
)

const testAPIKey = "s3cret-key"

// newAPIConfig returns a market of 45 busy books in which a validator reads one vendor for each of apis.
func newAPIConfig(t *testing.T, apis ...string) market.Config {
	t.Setenv(market.APIKeyVariable, testAPIKey)
	config := market.DefaultConfig()
	config.Model, config.Spreads, config.MaxQuietMs, config.Pairs = market.ModelBook, market.SpreadsNarrow, 1000, 45
	config.APIs, config.Vendors, config.SourcesPerValidator = apis, len(apis), len(apis)
	return config
}

func newSimulator(t *testing.T, config market.Config) *market.Market {
	simulator, err := market.New(config)
	require.NoError(t, err)
	return simulator
}

// requireTruePrices runs a feed for 40 rounds. Each firm price must be within 50 bps of the truth, and each of pairs must have one in
// most rounds. A book without sizes shows no order between two ticks, and is then overdue.
// A preset with a cache has no firm price, so its estimates are checked instead, within the bounds that its age explains.
func requireTruePrices(t *testing.T, config market.Config, period time.Duration, pairs []string) {
	toleranceBps := chain.DefaultToleranceBps
	if !config.Streams {
		toleranceBps = cmp.Or(map[string]int{"gate": 1200, "kucoin": 250}[config.APIs[0]], toleranceBps)
	}
	synctest.Test(t, func(t *testing.T) {
		simulator := newSimulator(t, config)
		options := feed.Options{Period: period, Transport: markettest.NewTransport(t, simulator.NewHandler())}
		f := feed.StartFeed(t, simulator.FeedConfig("http://127.0.0.1", 0), options)
		f.SetPairs(simulator.Pairs())
		priceCounts := map[string]int{}
		for range 40 {
			report := feed.SampleNextReport(f, simulator.Pairs()...)
			for index, truth := range simulator.TruePrices(time.Now()) {
				price := feed.GetResult(report, index).PriceWithin(toleranceBps, chain.MaxFirmEvidenceAge)
				if pair := simulator.Pairs()[index]; price != chain.NoPrice {
					require.InEpsilon(t, truth.Float64(), price.Float64(), 50e-4, pair)
					priceCounts[pair]++
				}
			}
		}
		for _, pair := range pairs {
			require.Greater(t, priceCounts[pair], 20, pair)
		}
	})
}

func TestEachPresetPricesItsSimulatedVendor(t *testing.T) {
	tokens, currencies := []string{"BTC-USD", "ETH-BTC", "PEPE-USD", "USDT-USD"}, []string{"EUR-USD", "USD-JPY"}
	for api, pairs := range map[string][]string{
		"gate": tokens, "mexc": tokens, "htx": tokens, "kucoin": tokens, "oanda": currencies, "tiingo": currencies, "massive": currencies,
	} {
		for _, period := range []time.Duration{time.Second, 30 * time.Second} {
			t.Run(fmt.Sprint(api, " ", period), func(t *testing.T) { requireTruePrices(t, newAPIConfig(t, api, api), period, pairs) })
		}
	}
}

func TestEachNumberedStreamPricesItsSimulatedVendor(t *testing.T) {
	for _, api := range []string{"gate", "htx", "kucoin"} {
		config := newAPIConfig(t, api, api)
		config.Streams, config.Pairs = true, 12
		t.Run(api, func(t *testing.T) {
			requireTruePrices(t, config, time.Second, []string{"BTC-USD", "ETH-BTC", "USDT-USD"})
		})
	}
}

func TestEvidenceOfKuCoinIncludesTheAgeOfItsSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serve := func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"code":"200000","data":{"time":%d,"ticker":[`+
				`{"symbol":"BTC-USD","buy":"99.99","sell":"100.01","bestBidSize":"%[1]d","bestAskSize":"1"}]}}`, time.Now().UnixMilli())
		}
		const keys = "\npreset = 'kucoin'\nmin_interval = '100ms'"
		config := feed.ParseConfig(t, feed.FormatSources("a"+keys, "b"+keys))
		f := feed.StartMockFeed(t, time.Second, config, feed.MockVendors{"a": serve, "b": serve})
		for range 5 {
			feed.SampleNextRound(f, "BTC-USD")
		}
		status := f.Inspect().Pairs[0]
		feed.RequireLateBounds(t, f, 100, 2200*time.Millisecond)
		require.Greater(t, *status.EvidenceAgeMs, int64(2000))
	})
}

// newCurrencyFeedConfig returns the sources of simulator with the trading hours of their presets.
func newCurrencyFeedConfig(simulator *market.Market) feed.Config {
	config := simulator.FeedConfig("http://127.0.0.1", 0)
	for index := range config.Sources {
		config.Sources[index].Schedule = ""
	}
	return config
}

func TestCurrencyVendorsAreNotPolledOnWeekends(t *testing.T) {
	config := newAPIConfig(t, "oanda", "massive", "tiingo")
	synctest.Test(t, func(t *testing.T) {
		simulator := newSimulator(t, config)
		handler := simulator.NewHandler()
		var requestCount atomic.Int64
		// The clock starts on Saturday, 1 January 2000, and New York opens at 22:00 UTC on Sunday.
		time.Sleep(46*time.Hour - 2*time.Minute)
		f := feed.StartFeed(t, newCurrencyFeedConfig(simulator), feed.Options{Period: 30 * time.Second, Transport: feed.HandlerTransport{
			Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				require.NotContains(t, request.URL.Path, "tiingo", "Tiingo opens three hours later")
				requestCount.Add(1)
				handler.ServeHTTP(writer, request)
			}),
		}})
		f.SetPairs([]string{"EUR-USD"})
		for range 3 {
			require.Equal(t, chain.NoPrice, feed.SampleNextRound(f, "EUR-USD")[0])
		}
		require.Zero(t, requestCount.Load())
		require.Equal(t, feed.OutcomeClosed, f.Inspect().Pairs[0].Outcome)
		require.Empty(t, f.Inspect().ListFailedSources())

		feed.SampleNextRound(f, "EUR-USD")
		require.InEpsilon(t, 1.08, feed.SampleNextRound(f, "EUR-USD")[0].Float64(), 0.1)
	})
}

func TestQuoteThatOANDADoesNotTradeIsNoEvidence(t *testing.T) {
	config := newAPIConfig(t, "oanda", "massive")
	synctest.Test(t, func(t *testing.T) {
		config.Faults = []market.Fault{
			{Kind: market.KindVendorCancelOnly, Vendors: []int{0}, Pairs: []string{"EUR-USD"}, Start: time.Now()},
		}
		simulator := newSimulator(t, config)
		options := feed.Options{Period: 30 * time.Second, Transport: feed.HandlerTransport{Handler: simulator.NewHandler()}}
		f := feed.StartFeed(t, simulator.FeedConfig("http://127.0.0.1", 0), options)
		f.SetPairs([]string{"EUR-USD", "USD-JPY"})
		require.NotEqual(t, chain.NoPrice, feed.SampleNextRound(f, "EUR-USD", "USD-JPY")[1])
		for _, quote := range f.Inspect().Pairs[0].Quotes {
			require.Equal(t, quote.Source == "vendor-0", quote.State.String() == "unlisted")
		}
	})
}

func TestRefusalsOfCurrencyVendorsNeverShowTheKey(t *testing.T) {
	config := newAPIConfig(t, "oanda", "massive", "tiingo")
	for status, expected := range map[int]string{
		200: "response reports an error", 401: "requires a valid API key", 403: "refuses this region", 451: "does not serve this region",
	} {
		synctest.Test(t, func(t *testing.T) {
			var output strings.Builder
			f, stop := feed.StartStoppableFeed(t, newSimulator(t, config).FeedConfig("http://127.0.0.1", 0), feed.Options{
				Period: time.Second, Logger: slog.New(slog.NewTextHandler(&output, nil)),
				Transport: feed.HandlerTransport{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					require.NotContains(t, request.URL.String(), testAPIKey)
					require.Contains(t, request.Header.Get("Authorization"), testAPIKey)
					writer.WriteHeader(status)
					fmt.Fprintf(writer, `{"error":%q}`, request.Header.Get("Authorization"))
				})},
			})
			f.SetPairs([]string{"EUR-USD"})
			for range 3 {
				feed.SampleNextRound(f, "EUR-USD")
			}
			stop()
			require.NoError(t, json.NewEncoder(&output).Encode(f.Inspect()))
			require.Contains(t, output.String(), expected)
			require.NotContains(t, output.String(), testAPIKey)
		})
	}
}

func TestIncompleteCurrencySourceIsRefused(t *testing.T) {
	for source, expected := range map[string]string{
		"preset = 'oanda'\napi_key_env = 'KEY'":   "with your account ID in place of ACCOUNT_ID",
		"preset = 'tiingo'\npairs = ['EUR-USD']":  `preset "tiingo" needs api_key_file or api_key_env`,
		"preset = 'massive'\napi_key_env = 'KEY'": "a vendor of currency rates needs pairs",
	} {
		config := feed.ParseConfig(t, "[[feed.sources]]\n"+source)
		require.ErrorContains(t, config.Validate(), expected)
	}
}

func TestBannedPollerWaitsForTheEndOfTheBan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int64
		feed.StartMockFeed(t, time.Hour, feed.Config{}, feed.MockVendors{"a": func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			writer.Header().Set("Retry-After", "7200")
			writer.WriteHeader(http.StatusTeapot)
		}})
		time.Sleep(2*time.Hour - time.Second)
		require.EqualValues(t, 1, requestCount.Load())
		time.Sleep(2 * time.Second)
		require.EqualValues(t, 2, requestCount.Load())
	})
}

// Gate's bulk ticker is 15 s behind the market, and so is one wrong vendor. The market falls to 90.
func TestCachedTickerOfGateOutvotesNoFall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fallAt := time.Now().Add(61 * time.Second)
		getCachedTime := func() time.Time { return time.Now().Add(-15 * time.Second) }
		serve := func(format string, getTime func() time.Time) http.HandlerFunc {
			return func(writer http.ResponseWriter, _ *http.Request) {
				price := map[bool]float64{false: 100, true: 90}[getTime().After(fallAt)]
				fmt.Fprintf(writer, format, price-0.01, price+0.01, getTime().UnixMilli())
			}
		}
		const book = `[{"symbol":"BTCUSD","bidPrice":"%v","askPrice":"%v","bidQty":"%d","askQty":"1"}]`
		config := feed.ParseConfig(t, feed.FormatSources("a\npreset = 'gate'", "b\npreset = 'mexc'", "c\npreset = 'mexc'"))
		f := feed.StartMockFeed(t, 2*time.Second, config, feed.MockVendors{
			"a": serve(`[{"currency_pair":"BTC_USD","highest_bid":"%v","lowest_ask":"%v","base_volume":"%d"}]`, getCachedTime),
			"b": serve(book, getCachedTime),
			"c": serve(book, time.Now),
		})
		for time.Since(fallAt) < 30*time.Second {
			price := feed.SampleNextRound(f, "BTC-USD")[0]
			if time.Now().After(fallAt) && price != chain.NoPrice {
				require.InEpsilon(t, 90, price.Float64(), 1e-4, time.Since(fallAt))
			}
		}
		require.InEpsilon(t, 90, feed.SampleNextRound(f, "BTC-USD")[0].Float64(), 1e-4)
	})
}

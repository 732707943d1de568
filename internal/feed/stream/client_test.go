package stream_test

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/stream"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

// vendorTest connects a client to a simulated vendor, whose quotes change every 25 ms by default.
type vendorTest struct {
	*recorder
	client   *stream.Client
	market   *market.Market
	protocol string
	symbols  []string
}

func newVendorTest(t *testing.T, protocol string, pairCount int, configure func(*market.Config)) *vendorTest {
	config := market.DefaultConfig()
	config.Pairs = pairCount
	config.NoiseBps = 0
	config.PeggedFraction = 0
	configure(&config)
	simulator, err := market.New(config)
	require.NoError(t, err)

	test := &vendorTest{market: simulator, protocol: protocol}
	vendor, _ := stream.Describe(protocol)
	for _, pair := range simulator.Pairs() {
		test.symbols = append(test.symbols, formatSymbol(vendor, pair))
	}
	return test
}

func formatSymbol(vendor stream.Vendor, pair string) string {
	base, quote, _ := strings.Cut(pair, "-")
	return strings.NewReplacer("{BASE}", base, "{QUOTE}", quote, "{base}", strings.ToLower(base), "{quote}", strings.ToLower(quote)).
		Replace(vendor.SymbolFormat)
}

func (v *vendorTest) start(t *testing.T, server http.Handler) {
	config := stream.Config{Protocol: v.protocol, URL: market.GetStreamURL("http://vendor/vendors/0", v.protocol), MaxMessageRate: 1000}
	v.client, v.recorder = startClient(t, config, server, v.symbols)
}

func startVendorTest(t *testing.T, protocol string, pairCount int, configure func(*market.Config)) *vendorTest {
	test := newVendorTest(t, protocol, pairCount, configure)
	test.start(t, test.market.NewHandler())
	return test
}

// requireQuotes requires a current quote for exactly the given symbols, and a recent heartbeat.
func (v *vendorTest) requireQuotes(t *testing.T, symbols ...string) {
	t.Helper()
	state := v.getState()
	require.Equal(t, slices.Sorted(slices.Values(symbols)), slices.Sorted(maps.Keys(state.quotes)))
	for index, truth := range v.market.TruePrices(time.Now()) {
		if quote, ok := state.quotes[v.symbols[index]]; ok {
			require.InEpsilon(t, truth.Float64(), (quote.Bid+quote.Ask)/2, 15e-4, quote.Symbol)
		}
	}
	require.WithinDuration(t, time.Now(), state.heartbeatAt, time.Second)
	require.True(t, v.client.Status().IsConnected)
}

func runForEachProtocol(t *testing.T, run func(t *testing.T, protocol string)) {
	for _, protocol := range stream.Protocols() {
		runForProtocol(t, protocol, run)
	}
}

func runForProtocol(t *testing.T, protocol string, run func(t *testing.T, protocol string)) {
	t.Run(protocol, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { run(t, protocol) }) })
}

func newOutage(mode string, after, duration time.Duration) market.Fault {
	return market.Fault{
		Kind:     market.KindVendorOutage,
		Mode:     mode,
		Vendors:  []int{0},
		Start:    time.Now().Add(after),
		Duration: tomlfile.Duration{Duration: duration},
	}
}

// The simulator disconnects a client that exceeds a limit of requests or topics.
func TestMoreSymbolsThanOneConnectionHoldsFollowAMove(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, protocol string) {
		test := startVendorTest(t, protocol, 1001, func(config *market.Config) {
			config.Model = market.ModelBook
			config.Activity = 0.01
			config.Faults = []market.Fault{{Kind: market.KindPriceJump, Start: time.Now().Add(6 * time.Second), Factor: 0.5}}
		})
		time.Sleep(6*time.Second + 70*time.Millisecond)
		test.requireQuotes(t, test.symbols...)
		assert.Greater(t, test.client.Status().ConnectCount, uint64(1))
		assert.Empty(t, test.getState().withdrawals)
	})
}

func TestUnlistedSymbolsDoNotBlockTheOthers(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, protocol string) {
		test := startVendorTest(t, protocol, 4, func(config *market.Config) {
			config.Faults = []market.Fault{
				{
					Kind:    market.KindVendorDelist,
					Start:   time.Now().Add(-time.Hour),
					Vendors: []int{0},
					Pairs:   []string{"BTC-USD", "ETH-USD"},
				},
			}
		})
		time.Sleep(3 * time.Second)
		test.requireQuotes(t, test.symbols[2:]...)
		if protocol != "binance" {
			assert.Equal(
				t,
				map[string]stream.Reason{test.symbols[0]: stream.ReasonRejected, test.symbols[1]: stream.ReasonRejected},
				test.getState().withdrawals,
			)
		}
	})
}

func TestFaultyStreamIsDroppedCountedAndResumed(t *testing.T) {
	for mode, reason := range map[string]stream.Reason{
		market.ModeError: stream.ReasonDisconnected, market.ModeHang: stream.ReasonDisconnected, market.ModeGarbage: stream.ReasonMalformed,
		market.ModeOversized: stream.ReasonTooLarge, market.ModeFlood: stream.ReasonFlood,
	} {
		t.Run(mode, func(t *testing.T) {
			runForEachProtocol(t, func(t *testing.T, protocol string) {
				duration := 12 * time.Second
				if mode == market.ModeOversized || mode == market.ModeFlood {
					duration = 100 * time.Millisecond
				}
				test := startVendorTest(t, protocol, 1, func(config *market.Config) {
					config.Faults = []market.Fault{newOutage(mode, time.Second, duration)}
				})
				time.Sleep(time.Second - time.Millisecond)
				test.requireQuotes(t, test.symbols...)
				time.Sleep(duration)
				assert.Empty(t, test.getState().quotes)
				assert.NotZero(t, test.client.Status().DropCounts[reason])
				time.Sleep(17 * time.Second)
				test.requireQuotes(t, test.symbols...)
			})
		})
	}
}

func TestHungStreamHasNoHeartbeat(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, protocol string) {
		outage := newOutage(market.ModeHang, 1500*time.Millisecond, time.Hour)
		test := startVendorTest(t, protocol, 1, func(config *market.Config) { config.Faults = []market.Fault{outage} })
		time.Sleep(5 * time.Second)
		assert.WithinRange(t, test.getState().heartbeatAt, outage.Start.Add(-time.Second), outage.Start)
	})
}

// A frozen pair stands for a quiet one, which Binance would not send again on a new connection.
func TestAnnouncedRestartWithdrawsNothing(t *testing.T) {
	for _, protocol := range []string{"binance", "okx"} {
		synctest.Test(t, func(t *testing.T) {
			test := startVendorTest(t, protocol, 2, func(config *market.Config) {
				config.Faults = []market.Fault{
					newOutage(market.ModeRestart, 2*time.Second, time.Hour),
					{
						Kind:       market.KindVendorFreeze,
						Start:      time.Now().Add(time.Second),
						Vendors:    []int{0},
						Timestamps: market.TimestampsFrozen,
						Pairs:      []string{"ETH-USD"},
					},
				}
			})
			time.Sleep(13 * time.Second)
			test.requireQuotes(t, test.symbols...)
			assert.Empty(t, test.getState().withdrawals, protocol)
			assert.EqualValues(t, 2, test.client.Status().ConnectCount)
		})
	}
}

func TestQuoteOfASilentConnectionIsNotHandedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		test := startVendorTest(t, "binance", 1, func(config *market.Config) {
			config.Faults = []market.Fault{{Kind: market.KindVendorHalt, Start: time.Now().Add(time.Second), Vendors: []int{0}}}
		})
		time.Sleep(90 * time.Second)
		assert.Len(t, test.getState().quotes, 1)
		time.Sleep(10 * time.Second)
		assert.Empty(t, test.getState().quotes)
	})
}

func TestChangingSymbolsKeepsTheOthersQuoted(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, protocol string) {
		test := startVendorTest(t, protocol, 3, func(*market.Config) {})
		for _, symbols := range [][]string{test.symbols[:2], test.symbols[1:]} {
			test.client.SetSymbols(symbols)
			time.Sleep(7 * time.Second)
			test.requireQuotes(t, symbols...)
		}
		assert.NotContains(t, test.getState().withdrawals, test.symbols[1])
		test.client.SetSymbols(nil)
		time.Sleep(time.Second)
		assert.Empty(t, test.getState().quotes)
	})
}

func TestSilentConnectionIsReplacedAndPingsAreAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pongCount atomic.Int64
		client, _ := startClient(
			t,
			stream.Config{Protocol: "binance", URL: "ws://vendor"},
			http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				socket, err := websocket.Accept(writer, request, nil)
				if !assert.NoError(t, err) {
					return
				}
				defer func() { _ = socket.CloseNow() }()
				_, subscription, _ := socket.Read(request.Context())
				assert.JSONEq(t, `{"method":"SUBSCRIBE","params":["btcusdt@bookTicker"],"id":1}`, string(subscription))
				// The client repeats its request, because no quote answers it.
				ctx := discardMessages(request.Context(), socket)
				if ctxtime.Sleep(ctx, 20500*time.Millisecond) && socket.Ping(ctx) == nil {
					pongCount.Add(1)
				}
				<-ctx.Done()
			}),
			[]string{"BTCUSDT"},
		)
		time.Sleep(100 * time.Second)
		assert.EqualValues(t, 2, client.Status().ConnectCount)
		assert.EqualValues(t, 1, pongCount.Load())
	})
}

func TestRefusedHandshakesBackOffAndHideTheURL(t *testing.T) {
	for retryAfter, maxCount := range map[string]int64{"": 80, "86400": 2} {
		synctest.Test(t, func(t *testing.T) {
			var attemptCount atomic.Int64
			client, _ := startClient(
				t,
				stream.Config{Protocol: "kraken", URL: "ws://vendor/?key=secret"},
				http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
					attemptCount.Add(1)
					writer.Header().Set("Retry-After", retryAfter)
					http.Error(writer, "secret", http.StatusTooManyRequests)
				}),
				[]string{"BTC/USD"},
			)
			time.Sleep(11 * time.Minute)
			assert.True(t, attemptCount.Load() >= 2 && attemptCount.Load() <= maxCount, "%d attempts", attemptCount.Load())
			status := client.Status()
			assert.Equal(t, "false WebSocket handshake failed with HTTP status 429", fmt.Sprint(status.IsConnected, " ", status.Error))
			assert.WithinRange(t, status.RetryAt, time.Now(), time.Now().Add(10*time.Minute))
		})
	}
}

func TestInvalidConfigIsRefused(t *testing.T) {
	for expected, config := range map[string]stream.Config{
		`stream is "bitmex"`: {Protocol: "bitmex"},
		"ws:// or wss://":    {Protocol: "okx", URL: "https://vendor"},
		"-1 per second":      {Protocol: "okx", MaxMessageRate: -1},
	} {
		_, err := stream.New(config, newRecorder())
		assert.ErrorContains(t, err, expected)
	}
}

package stream_test

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/stream"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/market/markettest"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/support/tomlfile"
)

// messageFilter returns the message to forward, or nil. It may sleep. Connections are numbered from 1.
type messageFilter func(ctx context.Context, connectionNumber int32, message []byte) []byte

// newProxy relays each WebSocket to vendor, through the filters that are not nil.
func newProxy(t *testing.T, vendor http.Handler, filterRequest, filterResponse messageFilter) http.Handler {
	options := &websocket.DialOptions{HTTPClient: &http.Client{Transport: markettest.NewTransport(t, vendor)}}
	var connectionCount atomic.Int32
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			vendor.ServeHTTP(writer, request)
			return
		}
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		upstream, _, err := websocket.Dial(ctx, "ws://vendor"+request.URL.RequestURI(), options) //nolint:bodyclose // Dial closes it.
		if err != nil {
			return
		}
		defer func() { _ = upstream.CloseNow() }()
		upstream.SetReadLimit(-1)
		downstream, err := websocket.Accept(writer, request, nil)
		if err != nil {
			return
		}
		defer func() { _ = downstream.CloseNow() }()

		connectionNumber := connectionCount.Add(1)
		go func() {
			defer cancel()
			relayMessages(ctx, downstream, upstream, connectionNumber, filterRequest)
		}()
		relayMessages(ctx, upstream, downstream, connectionNumber, filterResponse)
	})
}

func relayMessages(ctx context.Context, source, target *websocket.Conn, connectionNumber int32, filter messageFilter) {
	for {
		messageType, message, err := source.Read(ctx)
		if err != nil {
			return
		}
		if filter != nil {
			message = filter(ctx, connectionNumber, message)
		}
		if message != nil && target.Write(ctx, messageType, message) != nil {
			return
		}
	}
}

func configureQuietBooks(config *market.Config) {
	config.Model = market.ModelBook
	config.Spreads = market.SpreadsNarrow
	config.Activity = 0.01
	config.MaxQuietMs = 1000
}

func TestEachDroppedRequestIsRepeated(t *testing.T) {
	for droppedNumber := range int32(2) {
		runForEachProtocol(t, func(t *testing.T, protocol string) {
			test := newVendorTest(t, protocol, 3, func(config *market.Config) {
				configureQuietBooks(config)
				config.Faults = []market.Fault{
					{Kind: market.KindVendorCancelOnly, Start: time.Now(), Vendors: []int{0}, Pairs: []string{"BTC-USD"}},
				}
			})
			var requestCount atomic.Int32
			test.start(t, newProxy(t, test.market.NewHandler(), func(_ context.Context, _ int32, message []byte) []byte {
				if bytes.Contains(bytes.ToLower(message), []byte("sub")) && requestCount.Add(1) == droppedNumber+1 {
					return nil
				}
				return message
			}, nil))

			time.Sleep(12 * time.Second)
			if protocol == "kraken" || protocol == "coinbase" {
				test.requireQuotes(t, test.symbols[1:]...)
			} else {
				test.requireQuotes(t, test.symbols...)
			}
			assert.EqualValues(t, 1, test.client.Status().ConnectCount)
		})
	}
}

// The second connection delivers its first snapshots at once, and its pongs only after a backlog of 8 s.
// The proxy answers ping frames itself, so only the protocols with text pings apply.
func TestReplacementWithABacklogDelaysNoHeartbeat(t *testing.T) {
	for _, protocol := range []string{"bybit", "kraken", "okx"} {
		runForProtocol(t, protocol, func(t *testing.T, protocol string) {
			test := newVendorTest(t, protocol, 8, configureQuietBooks)
			var responseCount atomic.Int32
			delayResponse := func(ctx context.Context, connectionNumber int32, message []byte) []byte {
				if connectionNumber == 2 && responseCount.Add(1) == 6 {
					ctxtime.Sleep(ctx, 8*time.Second)
				}
				return message
			}
			test.start(t, newProxy(t, test.market.NewHandler(), nil, delayResponse))
			time.Sleep(6 * time.Second)

			test.client.SetSymbols(test.symbols[1:])
			for range 150 {
				time.Sleep(100 * time.Millisecond)
				require.WithinDuration(t, time.Now(), test.getState().heartbeatAt, 2*time.Second)
			}
			test.requireQuotes(t, test.symbols[1:]...)
			assert.Equal(t, map[string]stream.Reason{test.symbols[0]: stream.ReasonDisconnected}, test.getState().withdrawals)
		})
	}
}

func TestPersistentlyMalformedSymbolBacksOffAndAffectsNoOther(t *testing.T) {
	runForProtocol(t, "coinbase", func(t *testing.T, protocol string) {
		test := newVendorTest(t, protocol, 2, configureQuietBooks)
		test.start(t, newProxy(t, test.market.NewHandler(), nil, func(_ context.Context, _ int32, message []byte) []byte {
			return bytes.Replace(message, []byte(`"BTC-USD","asks":[`), []byte(`"BTC-USD","asks":[["0.-25","1"],`), 1)
		}))

		time.Sleep(5 * time.Minute)
		test.requireQuotes(t, test.symbols[1])
		assert.Equal(t, map[string]stream.Reason{test.symbols[0]: stream.ReasonMalformed}, test.getState().withdrawals)
		assert.InDelta(t, 8, test.client.Status().ConnectCount, 1)
	})
}

// Bybit names one symbol for each refused request, and needs 9 s for these at the first connection.
func TestReconnectionIsNotDelayedByUnlistedSymbols(t *testing.T) {
	runForProtocol(t, "bybit", func(t *testing.T, protocol string) {
		outage := newOutage(market.ModeError, 20*time.Second, 50*time.Millisecond)
		test := startVendorTest(t, protocol, 100, func(config *market.Config) {
			configureQuietBooks(config)
			config.Faults = []market.Fault{
				{Kind: market.KindVendorDelist, Start: time.Unix(1, 0), Vendors: []int{0}, PairFraction: 0.7},
				outage,
			}
		})
		time.Sleep(time.Until(outage.Start) + 900*time.Millisecond)
		assert.Len(t, test.getState().quotes, 30)
		assert.EqualValues(t, 2, test.client.Status().ConnectCount)
	})
}

func TestHaltedMarketIsWithdrawnAndResumes(t *testing.T) {
	for protocol, reason := range map[string]stream.Reason{
		"kraken": stream.ReasonHalted, "coinbase": stream.ReasonHalted, "bybit": stream.ReasonSilent,
	} {
		runForProtocol(t, protocol, func(t *testing.T, protocol string) {
			halt := market.Fault{
				Kind: market.KindVendorHalt, Start: time.Now().Add(time.Second), Duration: tomlfile.Duration{Duration: 10 * time.Second},
				Vendors: []int{0}, Pairs: []string{"BTC-USD"},
			}
			test := startVendorTest(t, protocol, 2, func(config *market.Config) { config.Faults = []market.Fault{halt} })
			time.Sleep(10 * time.Second)
			assert.Equal(t, map[string]stream.Reason{test.symbols[0]: reason}, test.getState().withdrawals)
			time.Sleep(1500 * time.Millisecond)
			test.requireQuotes(t, test.symbols...)
		})
	}
}

func TestRefusalThatNamesNoSymbolEndsOnlyAConnectionWithoutQuotes(t *testing.T) {
	const refusal = `{"event":"error","code":"60014","msg":"Requests too frequent."}`
	for _, replacedTexts := range [][]string{{`"subscribe"`}, {`"subscribe"`, `"data"`}} {
		runForProtocol(t, "okx", func(t *testing.T, protocol string) {
			test := newVendorTest(t, protocol, 2, configureQuietBooks)
			test.start(t, newProxy(t, test.market.NewHandler(), nil, func(_ context.Context, _ int32, message []byte) []byte {
				if slices.ContainsFunc(replacedTexts, func(text string) bool { return bytes.Contains(message, []byte(text)) }) {
					return []byte(refusal)
				}
				return message
			}))

			time.Sleep(20 * time.Second)
			if len(replacedTexts) == 1 {
				test.requireQuotes(t, test.symbols...)
				assert.EqualValues(t, 1, test.client.Status().ConnectCount)
			} else {
				assert.Greater(t, test.client.Status().ConnectCount, uint64(2))
			}
		})
	}
}

// The second of two connections hangs for 8 s, or until its ping times out.
func TestHungConnectionExpiresOnlyItsOwnQuotes(t *testing.T) {
	for hangDuration, expectedConnectCount := range map[time.Duration]uint64{8 * time.Second: 2, time.Hour: 3} {
		runForProtocol(t, "okx", func(t *testing.T, protocol string) {
			test := newVendorTest(t, protocol, 401, configureQuietBooks)
			hangAt := time.Now().Add(4 * time.Second)
			test.start(t, newProxy(t, test.market.NewHandler(), nil, func(ctx context.Context, number int32, message []byte) []byte {
				if number == 2 && time.Now().After(hangAt) {
					ctxtime.Sleep(ctx, time.Until(hangAt.Add(hangDuration)))
				}
				return message
			}))
			time.Sleep(time.Until(hangAt))
			require.Len(t, test.getState().quotes, len(test.symbols))

			for range 70 {
				time.Sleep(100 * time.Millisecond)
				state := test.getState()
				require.Less(t, time.Since(state.heartbeatAt), 3*time.Second)
				if state.heartbeatAt.After(hangAt) {
					require.Contains(t, []int{1, 400}, len(state.quotes))
				}
			}
			time.Sleep(9 * time.Second)
			test.requireQuotes(t, test.symbols...)
			assert.Equal(t, expectedConnectCount, test.client.Status().ConnectCount)
		})
	}
}

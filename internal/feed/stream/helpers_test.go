package stream_test

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/stream"
	"github.com/pico-markets/oracle/internal/market/markettest"
)

// recorder is a Handler that keeps the current state of each symbol.
type recorder struct {
	mutex sync.Mutex
	state recordedState
}

type recordedState struct {
	quotes map[string]stream.Quote
	// withdrawals holds the last reason of each symbol that was ever withdrawn.
	withdrawals map[string]stream.Reason
	heartbeatAt time.Time
}

func newRecorder() *recorder {
	return &recorder{state: recordedState{quotes: map[string]stream.Quote{}, withdrawals: map[string]stream.Reason{}}}
}

func (r *recorder) HandleQuote(quote stream.Quote) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.state.quotes[quote.Symbol] = quote
}

func (r *recorder) HandleWithdrawal(symbol string, reason stream.Reason) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.state.quotes, symbol)
	r.state.withdrawals[symbol] = reason
}

func (r *recorder) HandleHeartbeat(at time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.state.heartbeatAt = at
}

func (r *recorder) HandleConnection(at time.Time) { r.HandleHeartbeat(at) }

func (r *recorder) HandleSubscription() {}

func (r *recorder) getState() recordedState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return recordedState{maps.Clone(r.state.quotes), maps.Clone(r.state.withdrawals), r.state.heartbeatAt}
}

// startClient connects a client to an in-memory server until the test ends.
func startClient(t *testing.T, config stream.Config, server http.Handler, symbols []string) (*stream.Client, *recorder) {
	config.Transport = markettest.NewTransport(t, server)
	handler := newRecorder()
	client, err := stream.New(config, handler)
	require.NoError(t, err)
	client.SetSymbols(symbols)
	var running sync.WaitGroup
	running.Go(func() { client.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return client, handler
}

// discardMessages reads socket in the background, and returns a context that ends with it.
func discardMessages(ctx context.Context, socket *websocket.Conn) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for {
			if _, _, err := socket.Read(ctx); err != nil {
				return
			}
		}
	}()
	return ctx
}

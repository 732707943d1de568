package feed_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market/markettest"
)

// slowContext delays its caller, so that the goroutines of derived contexts see the timeout first.
type slowContext struct{ context.Context }

func (c slowContext) Done() <-chan struct{} {
	time.Sleep(time.Second)
	return c.Context.Done()
}

// Binance never answers for the unlisted pair, so the probe lasts until its timeout.
func TestProbeShowsItsStreamsBeforeItClosesThem(t *testing.T) {
	config := newAPIConfig(t, "binance", "okx")
	config.Streams = true
	synctest.Test(t, func(t *testing.T) {
		simulator := newSimulator(t, config)
		options := feed.Options{Period: time.Second, Transport: markettest.NewTransport(t, simulator.NewHandler())}
		ctx, cancel := context.WithTimeout(t.Context(), 6750*time.Millisecond)
		defer cancel()
		inspection, err := feed.Probe(slowContext{ctx}, simulator.FeedConfig("http://127.0.0.1", 0), options,
			[]string{"BTC-USD", "UNLISTED-USD"}, simulator.Pairs())
		require.NoError(t, err)
		require.Len(t, inspection.Pairs[0].Quotes, 2)
		for _, quote := range inspection.Pairs[0].Quotes {
			require.Equal(t, "live", quote.State.String())
		}
	})
}

package market

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market/markettest"
)

// sampleBesideOutage returns the first validator's fifth report, while the busiest of its five vendors fails.
func sampleBesideOutage(t *testing.T, widensThinPairs bool) []chain.Price {
	return sampleFifthReport(t, func(config *Config) {
		config.Pairs, config.Vendors, config.SourcesPerValidator, config.MaxQuietMs = 100, 5, 5, 250
		config.WidenThinPairs = widensThinPairs
		config.Faults = []Fault{{Kind: KindVendorOutage, Vendors: []int{0}, Mode: ModeError, Start: time.Now()}}
	})
}

func sampleFifthReport(t *testing.T, configure func(*Config)) (prices []chain.Price) {
	const period = 2 * time.Second
	synctest.Test(t, func(t *testing.T) {
		config := NewStreamingConfig()
		configure(&config)
		m, err := New(config)
		require.NoError(t, err)
		feedConfig := m.FeedConfig("http://127.0.0.1", 0)
		require.NotContains(t, feedConfig.Pairs, "BTC-USD")
		sampled, err := feed.New(feedConfig, feed.Options{Period: period, Transport: markettest.NewTransport(t, m.NewHandler())})
		require.NoError(t, err)
		sampled.SetPairs(m.Pairs())
		var running sync.WaitGroup
		running.Go(func() { sampled.Run(t.Context()) })
		t.Cleanup(running.Wait)
		for range 5 {
			sampled.ExpectSample(time.Now().Add(period))
			time.Sleep(period)
			prices = sampled.Sample(m.Pairs())
		}
	})
	return prices
}

func TestWidenedThinPairsSurviveTheOutageOfOneVendor(t *testing.T) {
	require.Contains(t, sampleBesideOutage(t, false), chain.NoPrice)
	require.Equal(t, -1, slices.Index(sampleBesideOutage(t, true), chain.NoPrice))
}

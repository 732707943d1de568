package market

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market/markettest"
)

func sampleFifthReport(t *testing.T, configure func(*Config)) (report chain.Report) {
	const period = 2 * time.Second
	synctest.Test(t, func(t *testing.T) {
		config := NewStreamingConfig()
		configure(&config)
		m, err := New(config)
		require.NoError(t, err)
		feedConfig := m.FeedConfig("http://127.0.0.1", 0)
		require.Empty(t, feedConfig.Pairs)
		sampled, err := feed.New(feedConfig, feed.Options{Period: period, Transport: markettest.NewTransport(t, m.NewHandler())})
		require.NoError(t, err)
		sampled.SetPairs(m.Pairs())
		var running sync.WaitGroup
		running.Go(func() { sampled.Run(t.Context()) })
		t.Cleanup(running.Wait)
		for range 5 {
			sampled.ExpectSample(time.Now().Add(period))
			time.Sleep(period)
			report = sampled.Sample(m.Pairs())
		}
	})
	return report
}

// requireBounds requires bounds within 2.5% of each estimate, and returns the share of the pairs with a firm price.
func requireBounds(t *testing.T, report chain.Report) (firmShare float64) {
	for index, estimate := range report.Prices {
		result := chain.Result{Estimate: estimate, Bounds: report.Bounds[index]}
		require.NotEqual(t, chain.NoPrice, result.PriceWithin(250, time.Minute), "pair %d", index)
		if result.PriceWithin(chain.DefaultToleranceBps, time.Minute) != chain.NoPrice {
			firmShare += 1 / float64(len(report.Prices))
		}
	}
	return firmShare
}

func TestThinPairsKeepTheirBoundsInAnOutageOfTheBusiestVendor(t *testing.T) {
	requireBounds(t, sampleFifthReport(t, func(config *Config) {
		config.Pairs, config.Vendors, config.SourcesPerValidator, config.MaxQuietMs = 100, 5, 5, 250
		config.Faults = []Fault{{Kind: KindVendorOutage, Vendors: []int{0}, Mode: ModeError, Start: time.Now()}}
	}))
}

func TestThreeHealthyVendorsBoundEveryPair(t *testing.T) {
	require.Greater(t, requireBounds(t, sampleFifthReport(t, func(config *Config) {
		config.Pairs, config.SourcesPerValidator, config.MaxQuietMs = 400, 3, 1000
	})), 0.88)
}

package stream_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market"
)

const (
	roundPeriod      = 2 * time.Second
	warmUpRoundCount = 3
	polledPrefix     = "/polled"
)

// newRoundMarket returns the market of scenarios/production-streams.toml, with one vendor of each protocol.
func newRoundMarket() *market.Market {
	config := market.NewStreamingConfig()
	config.Vendors = 5
	config.SourcesPerValidator = 5
	config.MaxQuietMs = 1000
	config.LagMs = 0
	return newProbedMarket(config)
}

// newPolledMarket returns the default market with 4,000 pairs.
func newPolledMarket() *market.Market {
	config := market.DefaultConfig()
	config.Pairs = 4000
	return newProbedMarket(config)
}

func newProbedMarket(config market.Config) *market.Market {
	config.Probe = true
	simulator, err := market.New(config)
	if err != nil {
		panic(err)
	}
	return simulator
}

// BenchmarkRound measures a feed of five simulated exchanges over TLS, at a period of 2 s. Run it with -cpu 1 -benchtime 10x.
// The age of a quote includes a mean wait of 5 ms for the simulator's next step.
func BenchmarkRound(b *testing.B) {
	measureRounds(b, newRoundMarket(), "")
}

// BenchmarkPolledRound is BenchmarkRound for three polled vendors of 4,000 pairs.
func BenchmarkPolledRound(b *testing.B) {
	measureRounds(b, newPolledMarket(), polledPrefix)
}

func measureRounds(b *testing.B, simulator *market.Market, pathPrefix string) {
	sampled, err := feed.New(simulator.FeedConfig("https://"+startVendorProcess(b)+pathPrefix, 0), feed.Options{Period: roundPeriod})
	require.NoError(b, err)
	var running sync.WaitGroup
	running.Go(func() { sampled.Run(b.Context()) })
	b.Cleanup(running.Wait)

	var agesMs []float64
	sampleRound := func() {
		sampled.ExpectSample(time.Now().Add(roundPeriod))
		time.Sleep(roundPeriod)
		now := time.Now()
		if quotedAt, ok := simulator.FindProbeTime(sampled.Sample(simulator.Pairs()).Prices, now); ok {
			agesMs = append(agesMs, now.Sub(quotedAt).Seconds()*1e3)
		}
	}
	for range warmUpRoundCount {
		sampleRound()
	}

	agesMs = nil
	startCPUTime := getCPUTime()
	for b.Loop() {
		sampleRound()
	}
	b.ReportMetric((getCPUTime()-startCPUTime).Seconds()*1e3/float64(b.N), "cpu-ms/round")
	require.Len(b, agesMs, b.N, "rounds in which the probe pair has a price")
	slices.Sort(agesMs)
	b.ReportMetric(agesMs[len(agesMs)/2], "age-p50-ms")
	b.ReportMetric(slices.Max(agesMs), "age-max-ms")
	b.ReportMetric(0, "ns/op")
}

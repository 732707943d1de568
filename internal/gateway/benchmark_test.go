package gateway

import (
	"flag"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

var (
	catchUpLength    = flag.Int("catch-up-rounds", 4000, "number of rounds in BenchmarkCatchUp; signing one takes 15 ms of CPU")
	catchUpPairCount = flag.Int("catch-up-pairs", 400, "number of pairs in BenchmarkCatchUp")
)

// BenchmarkCatchUp times an empty gateway from its start until it serves the newest round as
// fresh, and until it serves all. The upstreams run in the same process, so their work is included.
func BenchmarkCatchUp(b *testing.B) {
	network := apitest.NewNetwork(120, *catchUpPairCount, time.Now())
	for _, round := range network.ExtendWithoutTranscripts(*catchUpLength) {
		network.Rounds[round.Header.Round] = round
		network.AdvanceClock(network.Genesis.Period())
	}
	for _, setup := range []struct {
		name          string
		limits        api.Limits
		upstreamCount int
	}{{"one-gateway", api.NewGatewayLimits(), 1}, {"eight-validators", api.NewValidatorLimits(), 8}} {
		b.Run(setup.name, func(b *testing.B) {
			var urls []string
			for range setup.upstreamCount {
				urls = append(urls, network.StartNode(b, apitest.NodeOptions{
					API: api.Options{Limits: setup.limits}, WithoutTranscripts: true,
				}).URL)
			}
			var tipTime time.Duration
			for b.Loop() {
				startedAt := time.Now()
				gateway := newGateway(b, network, urls...)
				gateway.options.Logger = slog.New(slog.DiscardHandler)
				gateway.start().waitForTip()
				gateway.waitForResponse(fmt.Sprint("/v1/rounds/", network.Tip.Header.Round),
					http.StatusOK, network.Tip.Header.Hash().String())
				tipTime += time.Since(startedAt)
				for number := 1; number < *catchUpLength; number += 50 {
					gateway.waitForResponse(fmt.Sprint("/v1/rounds/", number, "?format=binary"), http.StatusOK, "")
				}
				gateway.stop()
			}
			b.ReportMetric(float64(b.N**catchUpLength)/b.Elapsed().Seconds(), "rounds/s")
			b.ReportMetric(tipTime.Seconds()/float64(b.N), "s-to-tip")
		})
	}
}

// BenchmarkTipLatency times a round from its append at one upstream until a subscriber of the
// gateway has verified it, while another upstream is paused and a third sends forged rounds.
func BenchmarkTipLatency(b *testing.B) {
	network := apitest.NewNetwork(120, 400, time.Now())
	first := network.AddRound(chaintest.Options{})
	validator := network.StartNode(b, apitest.NodeOptions{})
	gateway := newGateway(b, network, startPausedUpstream(b), startFaultyUpstream(b, first), validator.URL)
	gateway.options.Logger = slog.New(slog.DiscardHandler)
	gateway.start().waitForTip()
	subscription := gateway.newClient("").Subscribe(b.Context(), 2)
	defer subscription.Close()
	var durations []time.Duration
	for b.Loop() {
		round := network.AddRound(chaintest.Options{})
		validator.Sync(b)
		start := time.Now()
		snapshot, err := subscription.Next(b.Context())
		durations = append(durations, time.Since(start))
		require.NoError(b, err)
		require.Equal(b, round.Header.Hash(), snapshot.Header.Hash())
	}
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, "p99-ms")
}

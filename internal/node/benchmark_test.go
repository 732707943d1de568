package node

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/chaintest"
	"github.com/pico-markets/oracle/internal/store"
)

var catchUpLength = flag.Int("catch-up-rounds", 8000, "number of rounds in BenchmarkCatchUp; signing one takes 15 ms of CPU")

// runInBackground returns a function that stops the node and waits for it.
func (f *fixture) runInBackground(logger *slog.Logger) func() {
	ctx, cancel := context.WithCancel(f.t.Context())
	exited := make(chan error, 1)
	go func() { exited <- Run(ctx, f.home, Options{Logger: logger}) }()
	return func() {
		cancel()
		require.NoError(f.t, <-exited)
	}
}

// BenchmarkCatchUp times an empty validator from its start until it serves the newest round. Its
// peers are validators in the same process, so their work is included.
func BenchmarkCatchUp(b *testing.B) {
	builder := chaintest.NewBuilder(120, 400, time.Now().UnixMilli()-int64(*catchUpLength)*1000)
	rounds := builder.ExtendWithoutTranscripts(*catchUpLength)
	for _, peerCount := range []int{1, 8} {
		b.Run(fmt.Sprintf("peers=%d", peerCount), func(b *testing.B) {
			var seeds []chain.AddressRecord
			for id := 1; id <= peerCount; id++ {
				peer := newMemberFixture(b, builder, id)
				history, err := store.Open(peer.home.DataDirectory, store.Options{Genesis: peer.home.Genesis})
				require.NoError(b, err)
				require.NoError(b, history.Append(rounds...))
				require.NoError(b, history.Close())
				defer peer.runInBackground(slog.New(slog.DiscardHandler))()
				peer.waitForResponse(peer.home.Config.API.Listen, "/v1/status", http.StatusOK, "")
				seeds = append(seeds, chain.SignAddress(peer.home.Key, 1, peer.home.Config.Peer.Listen))
			}
			for b.Loop() {
				empty := newMemberFixture(b, builder, 0)
				empty.home.Seeds = seeds
				stop := empty.runInBackground(slog.New(slog.NewTextHandler(b.Output(), nil)))
				empty.waitForResponse(empty.home.Config.API.Listen, fmt.Sprint("/v1/rounds/", len(rounds)), http.StatusOK, builder.Tip.Header.Hash().String())
				stop()
			}
			b.ReportMetric(float64(b.N*len(rounds))/b.Elapsed().Seconds(), "rounds/s")
		})
	}
}

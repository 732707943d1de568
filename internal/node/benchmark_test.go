package node

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

var (
	catchUpLength    = flag.Int("catch-up-rounds", 8000, "number of rounds in BenchmarkCatchUp; signing one takes 15 ms of CPU")
	catchUpPeerCount = flag.Int("catch-up-peers", 119, "number of members, of 119, that serve BenchmarkCatchUp")
)

// runInBackground returns a function that stops the node and waits for it.
func (f *fixture) runInBackground(options Options) func() {
	ctx, cancel := context.WithCancel(f.t.Context())
	exited := make(chan error, 1)
	go func() { exited <- Run(ctx, f.home, options) }()
	return func() {
		cancel()
		require.NoError(f.t, <-exited)
	}
}

func refuseDial(context.Context, chain.MemberKey, string) (net.Conn, error) {
	return nil, syscall.ECONNREFUSED
}

// BenchmarkCatchUp times an empty validator from its start until it serves the newest round, and until it serves all.
// Its peers are validators in the same process, so their work is included.
func BenchmarkCatchUp(b *testing.B) {
	const proofIndexName = "proofs-2.index"
	builder := chaintest.NewBuilder(120, 400, time.Now().UnixMilli()-int64(*catchUpLength)*1000)
	rounds := builder.ExtendWithoutTranscripts(*catchUpLength)
	directory := b.TempDir()
	history, err := store.Open(directory, store.Options{Genesis: builder.Tip.Genesis})
	require.NoError(b, err)
	require.NoError(b, errors.Join(history.Append(rounds...), history.IndexProofs(b.Context()), history.Close()))
	segments, err := filepath.Glob(filepath.Join(directory, "rounds", "*"))
	require.NoError(b, err)
	// The peers do not connect to each other, so the chain stays at its tip.
	peerOptions := Options{Logger: slog.New(slog.DiscardHandler), Dial: refuseDial}
	var seeds []chain.AddressRecord
	for id := 1; id <= *catchUpPeerCount; id++ {
		peer := newMemberFixture(b, builder, id)
		roundsDirectory := filepath.Join(peer.home.DataDirectory, "rounds")
		require.NoError(b, os.Mkdir(roundsDirectory, 0o700))
		for _, segment := range segments {
			require.NoError(b, os.Link(segment, filepath.Join(roundsDirectory, filepath.Base(segment))))
		}
		// Otherwise every peer would build this index during the measurement.
		require.NoError(b, os.Link(filepath.Join(directory, proofIndexName), filepath.Join(peer.home.DataDirectory, proofIndexName)))
		defer peer.runInBackground(peerOptions)()
		peer.waitForResponse(peer.home.Config.API.Listen, "/v1/status", http.StatusOK, "")
		seeds = append(seeds, chain.SignAddress(peer.home.Key, 1, peer.home.Config.Peer.Listen))
	}
	var tipTime time.Duration
	for b.Loop() {
		startedAt := time.Now()
		empty := newMemberFixture(b, builder, 0)
		empty.home.Seeds = seeds
		stop := empty.runInBackground(Options{Logger: slog.New(slog.NewTextHandler(b.Output(), nil))})
		empty.waitForResponse(empty.home.Config.API.Listen, fmt.Sprint("/v1/rounds/", len(rounds)), http.StatusOK,
			builder.Tip.Header.Hash().String())
		tipTime += time.Since(startedAt)
		for sample := range slices.Chunk(rounds, 50) {
			for !empty.hasRound(sample[0]) {
				time.Sleep(5 * time.Millisecond)
			}
		}
		stop()
	}
	b.ReportMetric(float64(b.N*len(rounds))/b.Elapsed().Seconds(), "rounds/s")
	b.ReportMetric(tipTime.Seconds()/float64(b.N), "s-to-tip")
}

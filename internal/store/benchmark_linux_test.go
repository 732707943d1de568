package store

import (
	"flag"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/disk"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

var historyLength = flag.Int("history-rounds", 20_000, "number of rounds in BenchmarkHistory; one year is 1050000 (9 GB)")

func reportPercentiles(b *testing.B, durations []time.Duration) {
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, "p99-ms")
}

func BenchmarkAppend(b *testing.B) {
	builder := chaintest.NewBuilder(120, 400, 1)
	generator := newRoundGenerator(builder)
	store, err := Open(b.TempDir(), Options{Genesis: builder.Tip.Genesis})
	require.NoError(b, err)
	defer store.Close()
	var durations []time.Duration
	for b.Loop() {
		round, start := generator.generateRound(0), time.Now()
		require.NoError(b, store.Append(round))
		durations = append(durations, time.Since(start))
	}
	reportPercentiles(b, durations)
}

// BenchmarkMigration times the first start on a store of format 1 with 120 members and 400 pairs, a later one, and LoadTip.
// One pair has had no price since the first round, which is the worst case of LoadTip. All files start outside the page cache.
func BenchmarkMigration(b *testing.B) {
	builder, directory := chaintest.NewFormat1Builder(120, 400, 1), b.TempDir()
	options := Options{Genesis: builder.Tip.Genesis, Logger: slog.New(slog.DiscardHandler)}
	store := openIdleStore(b, directory, options)
	appendHistory(b, store, newRoundGenerator(builder))
	measure := func(unit string, operation func()) {
		evictFiles(b, directory)
		start := time.Now()
		operation()
		b.ReportMetric(time.Since(start).Seconds(), unit)
	}
	for b.Loop() {
		require.NoError(b, store.Close())
		for _, name := range []string{historyTreeName, "manifest.0", "manifest.1"} {
			require.NoError(b, os.Remove(filepath.Join(directory, name)))
		}
		measure("first-open-s", func() { store = openIdleStore(b, directory, options) })
		require.NoError(b, store.Close())
		measure("later-open-s", func() { store = openIdleStore(b, directory, options) })
		measure("load-tip-s", func() {
			loaded, err := store.LoadTip(b.Context())
			require.NoError(b, err)
			require.Equal(b, uint64(1), loaded.History.LastPricedRounds[399])
		})
	}
	require.NoError(b, store.Close())
}

func evictFiles(b *testing.B, directory string) {
	require.NoError(b, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return disk.SyncAndEvict(path, 0)
	}))
}

// appendHistory appends the number of rounds that the flag names.
func appendHistory(b *testing.B, store *Store, generator *roundGenerator) {
	random := rand.New(rand.NewPCG(3, 4))
	for remaining := *historyLength; remaining > 0; remaining -= 1000 {
		batch := make([]*chain.Round, min(remaining, 1000))
		for index := range batch {
			// About 2% of the round numbers are skipped, in outages of up to 4,096 rounds.
			var skippedCount uint64
			if random.IntN(15_000) == 0 {
				skippedCount = random.Uint64N(2 << random.IntN(12))
			}
			batch[index] = generator.generateRound(skippedCount)
		}
		require.NoError(b, store.Append(batch...))
	}
}

// BenchmarkHistory evicts the store from the page cache before every timed operation.
func BenchmarkHistory(b *testing.B) {
	builder, directory, random := chaintest.NewBuilder(120, 400, 1), b.TempDir(), rand.New(rand.NewPCG(3, 4))
	options := Options{Genesis: builder.Tip.Genesis}
	store, err := Open(directory, options)
	require.NoError(b, err)
	generator := newRoundGenerator(builder)
	appendHistory(b, store, generator)
	measure := func(name string, operation func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			var durations []time.Duration
			for b.Loop() {
				b.StopTimer()
				evictFiles(b, store.segments.directory)
				b.StartTimer()
				start := time.Now()
				operation(b)
				durations = append(durations, time.Since(start))
			}
			reportPercentiles(b, durations)
			b.ReportMetric(measureHeap()/1e6, "heap-MB")
		})
	}
	measure("reopen", func(b *testing.B) {
		require.NoError(b, store.Close())
		store, err = Open(directory, options)
		require.NoError(b, err)
		require.Equal(b, generator.parent, store.LatestHeader())
	})
	measure("round", func(b *testing.B) {
		number := 1 + random.Uint64N(generator.parent.Round)
		round, err := store.RoundAtOrAfter(number)
		require.NoError(b, err)
		require.True(b, round.Header.PreviousRound < number && number <= round.Header.Round)
		require.Equal(b, chain.Price(round.Header.Round), round.Results[0].Price)
	})
	measure("last-priced", func(b *testing.B) {
		round, err := store.LastPriced("T399-USD", 2+2*random.Uint64N(generator.parent.Height/2))
		require.NoError(b, err)
		require.Equal(b, uint64(2), round.Header.Height)
	})
	require.NoError(b, store.Close())
}

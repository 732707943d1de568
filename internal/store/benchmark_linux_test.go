package store

import (
	"flag"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pico-markets/oracle/chain"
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

// BenchmarkHistory evicts the store from the page cache before every timed operation.
func BenchmarkHistory(b *testing.B) {
	builder, directory, random := chaintest.NewBuilder(120, 400, 1), b.TempDir(), rand.New(rand.NewPCG(3, 4))
	options := Options{Genesis: builder.Tip.Genesis}
	store, err := Open(directory, options)
	require.NoError(b, err)
	generator := newRoundGenerator(builder)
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
	measure := func(name string, operation func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			var durations []time.Duration
			for b.Loop() {
				b.StopTimer()
				file, err := os.Open(store.segments.getPath((*store.segments.sorted.Load())[0]))
				require.NoError(b, err)
				require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
				require.NoError(b, file.Close())
				b.StartTimer()
				start := time.Now()
				operation(b)
				durations = append(durations, time.Since(start))
			}
			reportPercentiles(b, durations)
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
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

package store

import (
	"context"
	"flag"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/archive"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

var (
	recordingDirectory = flag.String("recording", "", "output directory of journal/scripts/record-book-market_test.go.txt")
	recordedPairCount  = flag.Int("recorded-pairs", 4000, "number of pairs that those benchmarks take from the recording")
)

// replay links unsigned rounds of one second each, whose results repeat a recording. No block holds a result twice.
type replay struct {
	*Store
	b           *testing.B
	generator   *roundGenerator
	rounds      []*chain.Round
	transcripts []*chain.Transcript
	initialHeap float64
}

func loadRecording[T any](b *testing.B, pattern string, decode func([]byte) (*T, error)) (values []*T) {
	paths, err := filepath.Glob(filepath.Join(*recordingDirectory, pattern))
	require.NoError(b, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(b, err)
		value, err := decode(data)
		require.NoError(b, err)
		values = append(values, value)
	}
	return values
}

func newReplay(b *testing.B) *replay {
	if *recordingDirectory == "" {
		b.Skip("needs -recording")
	}
	builder := chaintest.NewBuilder(120, *recordedPairCount, 1_800_000_000_000)
	options := Options{Genesis: builder.Tip.Genesis, Logger: slog.New(slog.DiscardHandler),
		Now: func() time.Time { return time.Unix(1<<32, 0) }}
	r := &replay{
		Store: openIdleStore(b, b.TempDir(), options), b: b, generator: newRoundGenerator(builder),
		rounds: loadRecording(b, "*.round", chain.DecodeRound), transcripts: loadRecording(b, "*.transcript", chain.DecodeTranscript),
	}
	r.generator.template.Results, r.initialHeap = r.generator.template.Results[:1], measureHeap()
	b.Cleanup(func() { require.NoError(b, r.Close()) })
	return r
}

// generateRounds fills the fields that are hashes or signatures with random bytes, which compress as badly.
func (r *replay) generateRounds(count int) (rounds []*chain.Round) {
	random := rand.NewChaCha8(r.generator.parent.Hash())
	for range count {
		previousMs, round := r.generator.parent.TimestampMs, r.generator.generateRound(0)
		header := &round.Header
		header.PreviousTimestampMs, header.TimestampMs = previousMs, r.options.Genesis.SampleTimeMs(header.Round)+int64(random.Uint64()%20)
		for _, field := range [][]byte{header.SealHash[:], header.ResultsRoot[:], round.Certificate.Signature[:]} {
			_, _ = random.Read(field)
		}
		round.Results = r.rounds[header.Round%uint64(len(r.rounds))].Results[:*recordedPairCount]
		rounds = append(rounds, round)
	}
	return rounds
}

func measureHeap() float64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc)
}

func measureCPU(operation func()) time.Duration {
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	operation()
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}

// measureRead reports the time and the CPU of operation, with an empty and with a full page cache, and the heap
// that the store holds afterwards.
func (r *replay) measureRead(name string, operation func(b *testing.B)) {
	for _, cacheState := range []string{"cold", "warm"} {
		r.b.Run(name+"/"+cacheState, func(b *testing.B) {
			var durations []time.Duration
			var cpuTime time.Duration
			for b.Loop() {
				if r.segments.caches.purge(); cacheState == "cold" {
					evictFiles(b, r.directory)
				}
				r.packs.transcripts.Purge()
				start := time.Now()
				cpuTime += measureCPU(func() { operation(b) })
				durations = append(durations, time.Since(start))
			}
			reportPercentiles(b, durations)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(cpuTime.Seconds()*1000/float64(b.N), "cpu-ms")
			b.ReportMetric((measureHeap()-r.initialHeap)/1e6, "heap-MB")
		})
	}
}

func (r *replay) measureReads() {
	usage, err := ReadUsage(r.directory)
	require.NoError(r.b, err)
	newest, pair := r.LatestHeader(), r.options.Genesis.Committee.Pairs[*recordedPairCount-1]
	r.b.Logf("%d rounds, %d bytes, %.3f bytes per result in an archive", newest.Round, usage.RoundBytes,
		float64(usage.BytesPerRound)/float64(*recordedPairCount))
	const dayMs = 86_400_000
	r.measureRead("round", func(b *testing.B) {
		_, err := r.Round(1 + rand.Uint64N(newest.Round))
		require.NoError(b, err)
	})
	r.measureRead("pair-day", func(b *testing.B) {
		count := uint64(0)
		require.NoError(b, r.ScanPair(b.Context(), pair, newest.TimestampMs-dayMs+500, math.MaxInt64,
			func(PairSample) bool { count++; return true }))
		require.Equal(b, min(86_400, newest.Round), count)
	})
	for name, limits := range map[string][2]int64{
		"hourly-candles": {r.options.Genesis.GenesisTimeMs, 3_600_000}, "minute-candles-day": {newest.TimestampMs - dayMs, 60_000},
	} {
		r.measureRead(name, func(b *testing.B) {
			count := uint64(0)
			require.NoError(b, r.ScanCandles(b.Context(), pair, limits[0], math.MaxInt64, limits[1], func(candle Candle) bool {
				count += candle.PricedCount + candle.UnpricedCount
				return true
			}))
			require.InDelta(b, min(newest.Round, uint64(newest.TimestampMs-limits[0])/1000), count, 2)
		})
	}
	r.measureRead("4096-consecutive-rounds", func(b *testing.B) {
		for index := range uint64(4096) {
			_, err := r.RoundAtHeight(2 + 2*index)
			require.NoError(b, err)
		}
	})
}

// BenchmarkArchivedRounds appends -history-rounds rounds, compacts them as a node does, and reads them.
func BenchmarkArchivedRounds(b *testing.B) {
	r := newReplay(b)
	var cpuTime time.Duration
	for remaining := *historyLength; remaining > 0; remaining -= 256 {
		require.NoError(b, r.Append(r.generateRounds(min(remaining, 256))...))
		cpuTime += measureCPU(func() { require.NoError(b, r.Compact(b.Context())) })
	}
	b.Logf("compaction took %v of CPU per round", cpuTime/time.Duration(*historyLength))
	r.measureReads()
	r.measureRead("scrub-without-pauses", func(b *testing.B) { require.NoError(b, r.FindDamage(b.Context())) })
}

// BenchmarkLongArchive writes the archives of -history-rounds rounds directly, which is fast enough for a year.
func BenchmarkLongArchive(b *testing.B) {
	r := newReplay(b)
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0))
	for range *historyLength / defaultSpanSize {
		rounds := r.generateRounds(defaultSpanSize)
		require.NoError(b, r.writeParentLeaves(rounds))
		writers.Go(func() error {
			path, err := r.prepareArchiveFile(func(target io.WriterAt) error {
				writer := archive.NewRoundWriter(target)
				for _, round := range rounds {
					if err := writer.AddRound(round, r.options.Genesis.Committee.Pairs); err != nil {
						return err
					}
				}
				return writer.Finish()
			})
			if err != nil {
				return err
			}
			return os.Rename(path, r.segments.getArchivePath(r.segments.getArchiveSpan(rounds[0].Header.Height/2)))
		})
	}
	require.NoError(b, writers.Wait())
	require.NoError(b, r.tree.Close())
	require.NoError(b, r.updateManifest(func(m *manifest) { m.SyncedLeafCount = r.generator.parent.HistorySize() }))
	require.NoError(b, r.releaseLocks())
	start := time.Now()
	r.Store = openIdleStore(b, r.directory, r.options)
	b.Logf("Open took %v", time.Since(start))
	require.NoError(b, r.Append(r.generateRounds(defaultSpanSize/2)...))
	r.measureReads()
}

// BenchmarkWritesBesideCompaction times PutTranscript and Append, without and with a backlog of transcripts being packed.
func BenchmarkWritesBesideCompaction(b *testing.B) {
	r := newReplay(b)
	storeRound := func() time.Duration {
		round := r.generateRounds(1)[0]
		transcript := *r.transcripts[round.Header.Round%uint64(len(r.transcripts))]
		transcript.Seal = &chain.Seal{Round: round.Header.Round, Commits: transcript.Seal.Commits}
		start := time.Now()
		require.NoError(b, r.PutTranscript(&transcript))
		require.NoError(b, r.Append(round))
		return time.Since(start)
	}
	for r.LatestHeader().Round < 3*defaultPackSize+defaultPackSize/packLagDivisor {
		storeRound()
	}
	for _, isCompacting := range []bool{false, true, false, true, false, true} {
		var compaction sync.WaitGroup
		var isDone atomic.Bool
		ctx, cancel := context.WithCancel(b.Context())
		if isCompacting {
			compaction.Go(func() { isDone.Store(r.Compact(ctx) == nil) })
		}
		var durations []time.Duration
		for ; len(durations) < 100 && !isDone.Load(); time.Sleep(100 * time.Millisecond) {
			durations = append(durations, storeRound())
		}
		cancel()
		compaction.Wait()
		slices.Sort(durations)
		b.Logf("compacting=%t: %d writes, p50 %v, max %v", isCompacting, len(durations), durations[len(durations)/2], slices.Max(durations))
	}
	require.NoError(b, r.Compact(b.Context()))
	usage, err := ReadUsage(r.directory)
	require.NoError(b, err)
	b.Logf("%.3f bytes per report in a pack", float64(usage.BytesPerTranscript)/120/4000)
	r.measureRead("transcript", func(b *testing.B) {
		_, err := r.readStoredTranscript(1 + rand.Uint64N(2*defaultPackSize))
		require.NoError(b, err)
	})
}

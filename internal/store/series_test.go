package store

import (
	"context"
	"math"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/store/archive"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// The model of model_series_test.go checks the values.

func TestScansOfAnArchiveReadLittleOfTheOtherPairs(t *testing.T) {
	t.Parallel()
	f := openFixture(t, chaintest.NewBuilder(4, 2000, time.Hour.Milliseconds()))
	var byteCount atomic.Int64
	f.options.spanSize = 128
	f.options.readAt = func(file *os.File, buffer []byte, offset int64) (int, error) {
		byteCount.Add(int64(len(buffer)))
		return file.ReadAt(buffer, offset)
	}
	f.openWithoutScrub()
	f.rounds = f.ExtendWithoutTranscripts(2*128 + 8)
	require.NoError(t, f.store.Append(f.rounds...))
	f.compactStore()
	archivedBytes := f.getFileSize(f.findFiles("rounds/*.archive")[0])

	fromMs, toMs := f.rounds[0].Header.TimestampMs, f.rounds[128].Header.TimestampMs
	scan, err := f.store.newPairScan("T1999-USD", fromMs, toMs, nil)
	require.NoError(t, err)
	for usesSummaries, expectedCount := range map[bool]int{false: 128, true: 1} {
		scan.acceptsSummary = func(*archive.Hour, bool) bool { return usesSummaries }
		byteCount.Store(0)
		require.Len(t, slices.Collect(scan.iterateEntries(t.Context())), expectedCount)
		require.Less(t, byteCount.Load(), archivedBytes/10)
	}
}

func TestScanOfAnUnlistedPairReadsNoBlockOfAnArchive(t *testing.T) {
	t.Parallel()
	f, readCount := openFixture(t, chaintest.NewBuilder(4, 2, time.Hour.Milliseconds())), new(atomic.Int64)
	f.options.spanSize = 256
	f.options.readAt = func(file *os.File, buffer []byte, offset int64) (int, error) {
		readCount.Add(1)
		return file.ReadAt(buffer, offset)
	}
	f.openWithoutScrub()
	f.rounds = f.ExtendWithoutTranscripts(2*256 + 8)
	require.NoError(t, f.store.Append(f.rounds...))
	f.compactStore()
	countReads := func(roundCount int) int64 {
		readCount.Store(0)
		require.NoError(t, f.store.ScanPair(t.Context(), "NEW-USD", 0, f.rounds[roundCount].Header.TimestampMs, nil))
		return readCount.Load()
	}
	// The first scans cache the headers of the searches. A part of an hour needs the table of each of its blocks.
	countReads(255)
	countReads(256)
	require.LessOrEqual(t, countReads(256), countReads(255)-4)
}

func TestScansStopWhenAskedAndRejectInvalidRanges(t *testing.T) {
	t.Parallel()
	f, visitCount := newCompactedFixture(t), 0
	visitSample := func(PairSample) bool { visitCount++; return false }
	visitCandle := func(Candle) bool { visitCount++; return false }
	require.NoError(t, f.store.ScanPair(t.Context(), "BTC-USD", 0, math.MaxInt64, visitSample))
	require.NoError(t, f.store.ScanCandles(t.Context(), "BTC-USD", 0, math.MaxInt64, 1, visitCandle))
	require.Equal(t, 2, visitCount)

	require.ErrorContains(t, f.store.ScanPair(t.Context(), "BTC-USD", 5, 5, visitSample), "expected 0 <= fromMs < toMs")
	require.ErrorContains(t, f.store.ScanCandles(t.Context(), "BTC-USD", -1, 5, 1, visitCandle), "expected 0 <= fromMs < toMs")
	require.ErrorContains(t, f.store.ScanCandles(t.Context(), "BTC-USD", 0, 5, 0, visitCandle), "intervalMs is 0")

	ctx, cancel := context.WithCancel(t.Context())
	require.ErrorIs(t, f.store.ScanCandles(ctx, "BTC-USD", 0, math.MaxInt64, 1, func(Candle) bool { cancel(); return true }),
		context.Canceled)
}

func TestScanNeverJoinsTwoBranches(t *testing.T) {
	t.Parallel()
	f := newCompactedFixture(t)
	err := f.store.ScanPair(t.Context(), "BTC-USD", 0, math.MaxInt64, func(sample PairSample) bool {
		if sample.Round == 1 {
			f.restartChain(5, 20)
			require.NoError(t, f.store.Truncate(10))
			f.appendRounds(make([]chaintest.Options, 14)...)
		}
		require.Zero(t, sample.Incarnation)
		return true
	})
	require.ErrorIs(t, err, ErrNotPublished)
}

package store

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// newCompactableFixture stores 19 rounds with their transcripts. Two spans and two packs of 8 are due.
func newCompactableFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.options.spanSize, f.options.packSize = 8, 8
	f.options.skipSyncs()
	f.openWithoutScrub()
	f.appendRounds(make([]chaintest.Options, 19)...)
	return f
}

func newCompactedFixture(t *testing.T) *fixture {
	f := newCompactableFixture(t)
	f.compactStore()
	return f
}

func (f *fixture) compactStore() {
	f.t.Helper()
	require.NoError(f.t, f.store.Compact(f.t.Context()))
}

func (f *fixture) requireFiles(pattern string, expectedNames ...string) {
	f.t.Helper()
	var names []string
	for _, path := range f.findFiles(pattern) {
		names = append(names, strings.TrimLeft(filepath.Base(path), "0"))
	}
	require.ElementsMatch(f.t, expectedNames, names)
}

func (f *fixture) requireAllTranscripts() {
	f.t.Helper()
	for _, expected := range f.transcripts {
		transcript, err := f.store.Transcript(expected.Seal.Round)
		require.NoError(f.t, err)
		require.Equal(f.t, expected.Encode(), transcript.Encode())
		require.True(f.t, f.store.HasTranscript(expected.Seal.Round))
	}
}

func (f *fixture) listCandles(intervalMs int64) (candles []Candle) {
	require.NoError(f.t, f.store.ScanCandles(f.t.Context(), "BTC-USD", 0, math.MaxInt64, intervalMs, func(candle Candle) bool {
		candles = append(candles, candle)
		return true
	}))
	return candles
}

func TestCompactionLeavesOnlyTheNewestRoundsUncompressed(t *testing.T) {
	t.Parallel()
	f := newCompactedFixture(t)
	for range 2 {
		f.requireFiles("rounds/*.archive", "1-000000000008.archive", "9-000000000016.archive")
		require.Len(t, f.findFiles("rounds/*.rounds"), 1)
		f.requireFiles("transcripts/0/*", ".pack", "8.pack", "16", "17", "18", "19")
		f.requireAllRounds()
		f.requireAllTranscripts()
		f.reopen()
	}
}

func TestCompactionMergesTheFilesOfABackfill(t *testing.T) {
	t.Parallel()
	f := newCompactableFixture(t)
	f.restartFromCheckpoint(18)
	for _, batch := range slices.Backward(slices.Collect(slices.Chunk(f.rounds[:18], 3))) {
		require.NoError(t, f.store.Backfill(batch))
		f.compactStore()
	}
	require.Len(t, f.findFiles("rounds/*.archive"), 2)
	require.Len(t, f.findFiles("rounds/*.rounds"), 2, "only the newest span has segments")
	f.requireAllRounds()
}

func TestDamageAnywhereInAnArchiveIsFoundAndRepaired(t *testing.T) {
	t.Parallel()
	f := newCompactedFixture(t)
	path, expectedCandles := f.findFiles("rounds/*.archive")[0], f.listCandles(time.Hour.Milliseconds())
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	damages := []func(){func() { require.NoError(t, os.Remove(path)) }, func() { require.NoError(t, os.Truncate(path, 100)) }}
	for offset := 0; offset < len(intact); offset += 23 {
		// Long runs of zeros are padding.
		if slices.Max(intact[max(0, offset-30):offset+1]) != 0 && intact[offset] != 0 {
			damages = append(damages, func() { f.flipBit(path, int64(offset)) })
		}
	}
	for _, damage := range damages {
		damage()
		f.openWithoutScrub()
		f.requireNoWrongAnswer()
		if candles := f.listCandlesUnlessDamaged(); len(candles) == 1 && candles[0].PricedCount == 19 {
			require.Equal(t, expectedCandles, candles)
		}
		f.restore()
		f.requireAllRounds()
		require.Equal(t, expectedCandles, f.listCandles(time.Hour.Milliseconds()))
		f.compactStore()
		repaired, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, intact, repaired)
		require.Len(t, f.findFiles("rounds/*.rounds"), 1)
	}
}

func (f *fixture) listCandlesUnlessDamaged() (candles []Candle) {
	err := f.store.ScanCandles(f.t.Context(), "BTC-USD", 0, math.MaxInt64, time.Hour.Milliseconds(), func(candle Candle) bool {
		candles = append(candles, candle)
		return true
	})
	require.True(f.t, err == nil || errors.Is(err, ErrDamaged), err)
	return candles
}

func TestDamagedPackLosesOneGroupUntilItsTranscriptsAreFetchedAgain(t *testing.T) {
	t.Parallel()
	f := newCompactedFixture(t)
	f.requireAllTranscripts()
	f.flipBit(f.store.getPackPath(8), 100)
	require.NoError(t, f.store.scrubHistory(t.Context()))
	require.Equal(t, []uint64{16, 18, 20, 22}, f.store.TakeDamagedTranscripts())
	for number := uint64(8); number < 16; number++ {
		require.Equal(t, number >= 12, f.store.HasTranscript(number))
	}
	for _, transcript := range f.transcripts[7:11] {
		require.NoError(t, f.store.PutTranscript(transcript))
	}
	f.compactStore()
	f.requireFiles("transcripts/0/*", ".pack", "8.pack", "16", "17", "18", "19")
	f.requireAllTranscripts()
}

func TestDamagedDirectoryCopyOfAPackIsRewritten(t *testing.T) {
	t.Parallel()
	f := newCompactedFixture(t)
	intact, err := os.ReadFile(f.store.getPackPath(8))
	require.NoError(t, err)
	f.flipBit(f.store.getPackPath(8), int64(len(intact)-1))
	f.requireAllTranscripts()
	require.NoError(t, f.store.scrubHistory(t.Context()))
	f.compactStore()
	repaired, err := os.ReadFile(f.store.getPackPath(8))
	require.NoError(t, err)
	require.Equal(t, intact, repaired)
}

func TestCompactionRemovesNothingThatItCannotRead(t *testing.T) {
	t.Parallel()
	f := newCompactableFixture(t)
	f.damageRound(3)
	f.flipBit(f.store.getTranscriptPath(3), 100)
	f.compactStore()
	f.requireFiles("rounds/*.archive", "9-000000000016.archive")
	require.FileExists(t, f.store.getTranscriptPath(3))

	require.NoError(t, f.store.PutTranscript(f.transcripts[2]))
	f.options.readAt = func(file *os.File, buffer []byte, offset int64) (int, error) {
		if strings.HasSuffix(file.Name(), packSuffix) {
			return 0, syscall.EIO
		}
		return file.ReadAt(buffer, offset)
	}
	f.openWithoutScrub()
	require.ErrorIs(t, f.store.Compact(t.Context()), syscall.EIO)
	f.options.readAt = nil
	f.openWithoutScrub()
	f.restore()
	f.compactStore()
	require.Len(t, f.findFiles("rounds/*.archive"), 2)
	f.requireAllRounds()
	f.requireAllTranscripts()
}

func TestCompactionStopsBeforeItFillsTheDisk(t *testing.T) {
	t.Parallel()
	f := newCompactableFixture(t)
	f.options.getFreeBytes = func(string) (uint64, error) { return minFreeBytesForCompaction - 1, nil }
	f.openWithoutScrub()
	require.ErrorIs(t, f.store.Compact(t.Context()), ErrLowDiskSpace)
	entries, err := os.ReadDir(filepath.Join(f.directory, temporaryDirectoryName))
	require.NoError(t, err)
	require.Empty(t, entries)
	f.requireAllRounds()
	f.requireAllTranscripts()
}

func TestArchiveOfAnotherBranchIsNotServed(t *testing.T) {
	t.Parallel()
	f, branch := newCompactedFixture(t), newFixture(t)
	branch.options = f.options
	branch.openWithoutScrub()
	for range 10 {
		branch.appendRounds(chaintest.Options{Price: func(int, int) chain.Price { return chain.MinPrice }})
	}
	branch.compactStore()
	require.NoError(t, os.Rename(branch.findFiles("rounds/*.archive")[0], f.findFiles("rounds/*.archive")[0]))
	f.openWithoutScrub()
	f.requireNoWrongAnswer()
	require.Empty(t, f.listCandlesUnlessDamaged())
	f.restore()
	f.compactStore()
	require.Len(t, f.findFiles("rounds/*.rounds"), 1)
	f.requireAllRounds()
	f.requireOrphans(branch.rounds[:8]...)
}

func TestCompactionSavesWhatOnlyAHiddenSegmentHolds(t *testing.T) {
	t.Parallel()
	f := newCompactableFixture(t)
	other := buildBranch(t, 1, 2, 3, 4, 5, 7)
	require.NoError(t, f.store.segments.writeRecords([]*record{{round: other}}))
	require.NoError(t, f.store.segments.createSegment(segment{6, (*f.store.segments.sorted.Load())[0].recordSize}))
	require.NoError(t, f.store.Backfill(f.rounds[5:8]))
	f.compactStore()
	require.Len(t, f.findFiles("rounds/*.rounds"), 1)
	f.requireOrphans(other)
}

func TestCompactionKeepsACertificateThatOnlyAHiddenSegmentHolds(t *testing.T) {
	t.Parallel()
	f := newCompactableFixture(t)
	base := withCertificate(f.rounds[5], f.restartChain(6, 20))
	require.NoError(t, f.store.Truncate(12))
	f.appendRounds(make([]chaintest.Options, 6)...)
	require.NoError(t, f.store.segments.createSegment(segment{6, (*f.store.segments.sorted.Load())[0].recordSize}))
	require.NoError(t, f.store.Backfill([]*chain.Round{base, f.rounds[6], f.rounds[7]}))
	_, err := f.store.Round(6)
	require.Equal(t, &UnknownError{6, 20}, err)
	f.compactStore()
	require.Len(t, f.findFiles("rounds/*.rounds"), 1)
	f.requireAllRounds()
	require.Equal(t, uint64(12), f.listCandles(time.Hour.Milliseconds())[0].PricedCount)
}

func TestTruncationInsideAnArchiveKeepsItsPrefixAndAllOrphans(t *testing.T) {
	t.Parallel()
	f := newCompactedFixture(t)
	dropped, transcript := f.rounds[5:], f.transcripts[9]
	f.restartChain(5, 20)
	require.NoError(t, f.store.Truncate(10))
	f.appendRounds(make([]chaintest.Options, 14)...)
	f.compactStore()
	f.reopen()
	f.requireAllRounds()
	f.requireAllTranscripts()
	f.requireOrphans(dropped...)
	_, saved, err := f.store.ReadOrphan(dropped[4].Header.Hash())
	require.NoError(t, err)
	require.Equal(t, transcript.Encode(), saved.Encode())
}

func TestArchivesAloneGiveTheNewestRoundAndTheHistoryTree(t *testing.T) {
	t.Parallel()
	f := newCompactedFixture(t)
	f.openWithoutFiles("rounds/*.rounds", historyTreeName, "manifest.*")
	header, err := ReadLatestHeader(f.directory)
	require.NoError(t, err)
	require.Equal(t, &f.rounds[15].Header, header)
	f.restore()
	f.requireAllRounds()
}

func TestReadsAndWritesDuringCompactionSucceed(t *testing.T) {
	t.Parallel()
	f := newCompactableFixture(t)
	f.buildRounds(100)
	var tasks sync.WaitGroup
	var storedCount atomic.Int64
	storedCount.Store(19)
	repeat := func(task func(position int)) {
		tasks.Go(func() {
			for step := 0; storedCount.Load() < int64(len(f.rounds)); step++ {
				task(int(storedCount.Load()) - 1 - step%19)
			}
		})
	}
	repeat(func(int) { assert.NoError(t, f.store.Compact(t.Context())) })
	repeat(func(position int) { assert.NoError(t, f.store.PutTranscript(f.transcripts[position])) })
	repeat(func(position int) {
		_, err := f.store.Transcript(uint64(position + 1))
		assert.NoError(t, err)
		assert.GreaterOrEqual(t, f.listCandles(time.Hour.Milliseconds())[0].PricedCount, uint64(position+1))
	})
	for position := 19; position < len(f.rounds); position++ {
		assert.NoError(t, errors.Join(f.store.PutTranscript(f.transcripts[position]), f.store.Append(f.rounds[position])))
		storedCount.Add(1)
		time.Sleep(2 * time.Millisecond)
	}
	tasks.Wait()
	f.requireAllRounds()
	f.requireAllTranscripts()
	require.Empty(t, f.store.DamageFound())
}

func TestInterruptedScrubResumesAfterARestart(t *testing.T) {
	t.Parallel()
	f, readNames := newCompactedFixture(t), map[string]bool{}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	paths := f.findFiles("rounds/*.archive")
	f.options.readAt = func(file *os.File, buffer []byte, offset int64) (int, error) {
		if readNames[file.Name()] = true; file.Name() == paths[0] && f.store.scrubCursor.Load() != 0 {
			cancel()
		}
		return file.ReadAt(buffer, offset)
	}
	f.openWithoutScrub()
	require.ErrorIs(t, f.store.scrubHistory(ctx), context.Canceled)
	for _, isResumed := range []bool{true, false} {
		f.openWithoutScrub()
		clear(readNames)
		require.NoError(t, f.store.scrubHistory(t.Context()))
		require.True(t, readNames[paths[0]])
		require.Equal(t, isResumed, !readNames[paths[1]])
	}
}

func TestScrubPausesAddUpToFourDaysAtMost(t *testing.T) {
	t.Parallel()
	require.Equal(t, maxScrubPause, computeScrubPause(10<<30))
	for _, totalBytes := range []int64{100 << 30, 20 << 40} {
		require.InEpsilon(t, maxScrubPauseSum, computeScrubPause(totalBytes)*time.Duration(totalBytes/scrubBurstBytes), 0.001)
	}
}

func TestCompactionChangesNoFileWhileABackupHoldsItsLock(t *testing.T) {
	t.Parallel()
	for name, isPassRunning := range map[string]bool{"before a pass": false, "during a pass": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newCompactableFixture(t)
			listFiles := func() []string { return slices.Concat(f.findFiles("rounds/*"), f.findFiles("transcripts/0/*")) }
			backupLock := flock.New(filepath.Join(f.directory, roundsDirectoryName), flock.SetFlag(os.O_RDONLY))
			var listedPaths []string
			if isPassRunning {
				// The backup starts in a pause of the pass, as a blocked flock does.
				ctx, cancel := context.WithCancelCause(t.Context())
				defer cancel(nil)
				pacer := &compactionPacer{ctx: ctx, cancel: cancel, backupLock: flock.New(backupLock.Path(), flock.SetFlag(os.O_RDONLY))}
				require.NoError(t, backupLock.RLock())
				listedPaths = listFiles()
				require.ErrorIs(t, f.store.runCompactionSteps(pacer), errBackupRunning)
			} else {
				require.NoError(t, backupLock.RLock())
				listedPaths = listFiles()
				f.compactStore()
			}
			require.Equal(t, listedPaths, listFiles())

			require.NoError(t, backupLock.Unlock())
			f.compactStore()
			require.Len(t, f.findFiles("rounds/*.archive"), 2)
			f.requireFiles("transcripts/0/*", ".pack", "8.pack", "16", "17", "18", "19")
			isLocked, err := backupLock.TryRLock()
			require.NoError(t, errors.Join(err, backupLock.Close()))
			require.True(t, isLocked)
		})
	}
}

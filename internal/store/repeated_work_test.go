package store

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestBackfillOfHandoversReadsEachCommitteeAFewTimes(t *testing.T) {
	t.Parallel()
	const handoverCount = maxCachedCommittees + 16
	f, readCount := openFixture(t, chaintest.NewBuilder(4, 1, 1_000_000)), new(atomic.Int64)
	f.options.readFile = func(path string) ([]byte, error) {
		readCount.Add(1)
		return os.ReadFile(path)
	}
	f.options.syncFile = func(*os.File) error { return nil }
	f.openWithoutScrub()
	handovers := map[chain.Hash]chain.CertifiedHeader{}
	for len(handovers) < handoverCount {
		round := f.buildRound(chaintest.Options{Approve: f.NewCommittee(0, 4, chaintest.NewPairs(2+len(handovers)%2))})
		if round.Header.IsHandover() {
			handovers[round.Header.NextCommitteeHash] = chain.NewCertifiedHeader(round)
		}
	}
	require.NoError(t, f.store.PutCommittee(f.Tip.Committee))
	require.NoError(t, f.store.StartAt(f.buildRound(chaintest.Options{})))

	readCount.Store(0)
	for range handoverCount {
		next, err := f.store.FindCommitteeWithoutHandover()
		require.NoError(t, err)
		require.NoError(t, f.store.PutHandover(new(handovers[next.Hash()]), f.Committees[next.PreviousHash], next))
	}
	for range 10 {
		next, err := f.store.FindCommitteeWithoutHandover()
		require.NoError(t, err)
		require.Nil(t, next)
	}
	require.LessOrEqual(t, readCount.Load(), int64(3*committeeCopyCount*handoverCount))
}

func TestReadOfACommitteeDuringItsWriteRewritesNoCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	committee := f.NewCommittee(1, 4, chaintest.NewPairs(2))
	var reader sync.WaitGroup
	var writeCount atomic.Int64
	// The second copy is written once the reader has missed it.
	missed := make(chan struct{})
	reportMiss, isReading := sync.OnceFunc(func() { close(missed) }), new(atomic.Bool)
	f.options.readFile = func(path string) ([]byte, error) {
		content, err := os.ReadFile(path)
		if err != nil && isReading.Load() {
			reportMiss()
		}
		return content, err
	}
	isWriting := new(atomic.Bool)
	f.options.syncFile = func(file *os.File) error {
		if isWriting.Load() && strings.Contains(file.Name(), temporaryPrefix) && writeCount.Add(1) == committeeCopyCount {
			isReading.Store(true)
			reader.Go(func() {
				_, err := f.store.Committee(committee.Hash())
				assert.NoError(t, err)
			})
			<-missed
		}
		return nil
	}
	f.openWithoutScrub()
	isWriting.Store(true)
	require.NoError(t, f.store.PutCommittee(committee))
	reader.Wait()
	require.EqualValues(t, committeeCopyCount, writeCount.Load())
}

func TestStartSyncsOnlyTheRecentTranscriptDirectories(t *testing.T) {
	t.Parallel()
	const bucketCount = recentBucketCount + 10
	f := newFixture(t)
	var expected, synced []string
	for index := range bucketCount {
		// The lowest rounds were written last.
		path := filepath.Join(f.directory, transcriptsDirectoryName, fmt.Sprint(index*roundsPerBucket))
		require.NoError(t, os.Mkdir(path, 0o700))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(int64(1000-index), 0)))
		if index < recentBucketCount-1 || index == bucketCount-1 {
			expected = append(expected, path)
		}
	}
	f.options.syncFile = func(file *os.File) error {
		synced = append(synced, file.Name())
		return nil
	}
	f.openWithoutScrub()
	isOther := func(path string) bool { return filepath.Base(filepath.Dir(path)) != transcriptsDirectoryName }
	require.ElementsMatch(t, expected, slices.DeleteFunc(synced, isOther))
}

func TestHeaderReadsDecodeNoResultsAndTheCheckFindsTheirDamage(t *testing.T) {
	t.Parallel()
	f := newCompactedFixture(t)
	plain := f.rounds[len(f.rounds)-2]
	for _, expected := range []*chain.Round{f.rounds[0], plain} {
		round, err := f.store.CheckRoundAtHeight(expected.Header.Height)
		require.NoError(t, err)
		require.Empty(t, round.Results)
		round.Results = expected.Results
		require.Equal(t, expected, round)
	}

	// The check fails wherever the whole read does.
	path := f.findFiles("rounds/*.archive")[0]
	hiddenCount := 0
	for offset := int64(0); offset < f.getFileSize(path); offset += 7 {
		f.flipBit(path, offset)
		f.store.segments.caches.purge()
		_, headerErr := f.store.segments.readRecordPart(1, headerPart)
		_, checkErr := f.store.segments.readRecordPart(1, checkedHeaderPart)
		_, wholeErr := f.store.segments.readRecordPart(1, wholeRecord)
		require.Equal(t, wholeErr == nil, checkErr == nil, "offset %d", offset)
		if headerErr == nil && wholeErr != nil {
			hiddenCount++
		}
		f.flipBit(path, offset)
	}
	require.Positive(t, hiddenCount)
}

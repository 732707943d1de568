package store

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/revealset"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestPackedAndCanonicalTranscriptFilesAreRead(t *testing.T) {
	f := openFixture(t, chaintest.NewBuilder(40, 4000, 1_000_000))
	f.appendRounds(chaintest.Options{}, chaintest.Options{})
	require.NoError(t, f.store.files.writeSyncedFile(f.store.getTranscriptPath(2), f.transcripts[1].Encode()))
	info, err := os.Stat(f.store.getTranscriptPath(1))
	require.NoError(t, err)
	require.Less(t, int(info.Size()), len(f.transcripts[0].Encode())/2)

	f.reopen()
	for _, expected := range f.transcripts {
		stored, err := f.store.Transcript(expected.Seal.Round)
		require.NoError(t, err)
		require.Equal(t, expected.Encode(), stored.Encode())
	}
}

func TestTruncatedPayloadOfAPackedTranscriptIsAnError(t *testing.T) {
	_, transcript := chaintest.NewBuilder(10, 20, 1_000_000).Extend(chaintest.Options{})
	payload := slices.Concat(encodeTranscriptFile(new([]byte), transcript, packRevealSet(t, transcript))...)
	require.Equal(t, packedTranscriptTag, string(payload[:2]))
	for size := range len(payload) {
		_, err := decodeTranscriptFile(payload[:size])
		require.Error(t, err, size)
	}
}

func packRevealSet(t *testing.T, transcript *chain.Transcript) *revealset.Set {
	t.Helper()
	var entries [][]byte
	for _, reveal := range transcript.Reveals {
		entries = append(entries, reveal.Encode())
	}
	set := revealset.Pack(entries)
	require.NotNil(t, set)
	return set
}

// newPackedRevealsFixture stores 11 rounds whose transcript files have packed reveals. One pack of 8 is due.
func newPackedRevealsFixture(t *testing.T) *fixture {
	f := openFixture(t, chaintest.NewBuilder(10, 20, 1_000_000))
	f.options.packSize = 8
	f.options.skipSyncs()
	f.openWithoutScrub()
	f.appendRounds(make([]chaintest.Options, 11)...)
	for _, transcript := range f.transcripts {
		require.NoError(t, f.store.PutPackedTranscript(transcript, packRevealSet(t, transcript)))
		require.Less(t, int(f.getFileSize(f.store.getTranscriptPath(transcript.Seal.Round))), len(transcript.Encode()))
	}
	return f
}

func TestPackedRevealsSurviveScrubCompactionAndTruncation(t *testing.T) {
	t.Parallel()
	f := newPackedRevealsFixture(t)
	require.NoError(t, f.store.scrubHistory(t.Context()))
	require.Empty(t, f.store.TakeDamagedTranscripts())
	f.compactStore()
	f.requireFiles("transcripts/0/*", ".pack", "8", "9", "10", "11")
	f.requireAllTranscripts()

	dropped, expected := f.rounds[10], f.transcripts[10]
	require.NoError(t, f.store.Truncate(20))
	_, saved, err := f.store.ReadOrphan(dropped.Header.Hash())
	require.NoError(t, err)
	require.Equal(t, expected.Encode(), saved.Encode())
}

func TestDamagedFileWithPackedRevealsIsReportedAndReplaced(t *testing.T) {
	t.Parallel()
	f := newPackedRevealsFixture(t)
	path := f.store.getTranscriptPath(3)
	f.flipBit(path, f.getFileSize(path)-20)
	require.NoError(t, f.store.scrubHistory(t.Context()))
	require.Equal(t, []uint64{6}, f.store.TakeDamagedTranscripts())
	_, err := f.store.Transcript(3)
	require.ErrorIs(t, err, ErrNotFound)
	require.NoError(t, f.store.PutTranscript(f.transcripts[2]))
	f.requireAllTranscripts()
}

func TestForeignTranscriptWithPackedRevealsIsRemoved(t *testing.T) {
	t.Parallel()
	f := newPackedRevealsFixture(t)
	header := f.rounds[10].Header
	require.NoError(t, f.store.RemoveForeignTranscript(&header))
	require.True(t, f.store.HasTranscript(header.Round))
	header.SealHash[0]++
	require.NoError(t, f.store.RemoveForeignTranscript(&header))
	require.False(t, f.store.HasTranscript(header.Round))
}

package store

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func (f *fixture) requireOrphansWithTranscripts(rounds []*chain.Round, transcripts []*chain.Transcript) {
	f.t.Helper()
	f.requireOrphans(rounds...)
	for position, round := range rounds {
		_, transcript, err := f.store.ReadOrphan(round.Header.Hash())
		require.NoError(f.t, err)
		require.Equal(f.t, transcripts[position].Encode(), transcript.Encode())
	}
}

// The first 16 rounds are in two archives, and the rest in a segment. Each base is in the middle of its file.
func TestTruncationSucceedsAndDeletesNothingThatAFaultHides(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{".rounds", archiveSuffix, transcriptsDirectoryName, "low space"} {
		for _, baseIndex := range []int{5, 17} {
			f, isFailing := newCompactedFixture(t), false
			isHidden := func(path string) bool {
				return isFailing && strings.Contains(strings.TrimPrefix(path, f.directory), fault)
			}
			f.options.readAt = func(file *os.File, buffer []byte, offset int64) (int, error) {
				hasBase := strings.Contains(file.Name(), "000000000001-") || fault == ".rounds" && offset == 0
				if isHidden(file.Name()) && !hasBase {
					return 0, syscall.EIO
				}
				return file.ReadAt(buffer, offset)
			}
			f.options.readFile = func(path string) ([]byte, error) {
				if isHidden(path) {
					return nil, syscall.EIO
				}
				return os.ReadFile(path)
			}
			f.options.getFreeBytes = func(string) (uint64, error) {
				if isFailing && fault == "low space" {
					return reservedBytes - 1, nil
				}
				return 1 << 40, nil
			}
			f.openWithoutScrub()
			rounds, transcripts := f.rounds[baseIndex:], f.transcripts[baseIndex:]
			f.restartChain(baseIndex, 20)

			isFailing = true
			require.NoError(t, f.store.Truncate(2*uint64(baseIndex)), fault)
			f.appendRounds(make([]chaintest.Options, 3)...)
			isDeferred := fault != transcriptsDirectoryName && (fault != archiveSuffix || baseIndex == 5)
			require.Equal(t, isDeferred, f.store.saveDroppedRounds(t.Context()) != nil, fault)

			isFailing = false
			f.openWithoutScrub()
			require.NoError(t, f.store.saveDroppedRounds(t.Context()))
			for _, path := range f.findFiles("orphans/*") {
				require.NotContains(t, filepath.Base(path), "dropped")
			}
			f.requireAllRounds()
			f.requireOrphansWithTranscripts(rounds, transcripts)
		}
	}
}

func TestOrphansShareTheFilesOfTheirTranscriptsAndOutlastRetention(t *testing.T) {
	t.Parallel()
	f := newCompactedFixture(t)
	rounds, transcripts := f.rounds[2:], f.transcripts[2:]
	f.restartChain(2, 100)
	require.NoError(t, f.store.Truncate(4))
	linked := append(f.findFiles("orphans/*"+packSuffix), f.findFiles("orphans/*"+transcriptSuffix)...)
	require.Len(t, linked, len(f.findFiles("transcripts/*/*")))
	for _, path := range linked {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, 2, info.Sys().(*syscall.Stat_t).Nlink, path)
	}

	f.options.TranscriptRetention = 10 * time.Second
	f.openWithoutScrub()
	f.appendRounds(chaintest.Options{})
	f.compactStore()
	require.Len(t, f.findFiles("transcripts/*/*"), 1)
	f.requireOrphansWithTranscripts(rounds, transcripts)
}

func TestAppendNeedsNoFileOfTheCommitteeInOffice(t *testing.T) {
	t.Parallel()
	f := newHandoverFixture(t)
	f.appendRounds(chaintest.Options{})
	for _, path := range f.findFiles("committees/*") {
		require.NoError(t, os.Remove(path))
	}
	for pairCount := range 20 * maxCachedCommittees {
		f.store.cacheCommittee(f.NewCommittee(0, 4, chaintest.NewPairs(pairCount+1)))
	}
	require.NoError(t, f.store.Append(f.buildRound(chaintest.Options{})))
}

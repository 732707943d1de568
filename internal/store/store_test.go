package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/disk"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestEmptyStore(t *testing.T) {
	f := newFixture(t)
	require.Nil(t, f.store.Latest())
	require.Zero(t, f.store.LatestHeight())
	_, err := f.store.Round(1)
	require.ErrorIs(t, err, ErrNotPublished)
	_, err = f.store.RoundAtHeight(2)
	require.ErrorIs(t, err, ErrNotPublished)
	_, err = f.store.LastPriced("BTC-USD", 0)
	require.Error(t, err)
	_, err = f.store.Committee(chain.Hash{1})
	require.ErrorIs(t, err, ErrNotFound)
}

func TestOpenRefusesALockedDirectoryAndAnotherNetwork(t *testing.T) {
	f := newHandoverFixture(t)
	_, err := Open(f.directory, f.options)
	require.ErrorIs(t, err, ErrLocked)
	require.ErrorContains(t, err, f.directory)

	require.NoError(t, f.store.Close())
	_, err = Open(f.directory, Options{Genesis: chaintest.NewBuilder(4, 2, 2_000_000).Tip.Genesis})
	require.ErrorContains(t, err, "holds rounds of network")
	f.reopen()
	f.requireAllRounds()
}

func TestAppendAcceptsOnlyTheNextRound(t *testing.T) {
	f := newFixture(t)
	fork := *f.Builder
	forkFirst, _ := fork.Extend(chaintest.Options{Round: 2})
	forkSecond, _ := fork.Extend(chaintest.Options{})
	f.appendRounds(chaintest.Options{})
	second, third := f.buildRound(chaintest.Options{}), f.buildRound(chaintest.Options{})

	require.ErrorIs(t, f.store.Append(f.rounds[0]), ErrDuplicate)
	require.ErrorIs(t, f.store.Append(forkFirst), ErrConflict)
	require.ErrorIs(t, f.store.Append(forkSecond), ErrConflict)
	require.ErrorIs(t, f.store.Append(third), ErrGap)
	require.ErrorIs(t, f.store.Append(second, second), ErrConflict)
	require.Equal(t, f.rounds[0], f.store.Latest())
	require.NoError(t, f.store.Append(second, third))
	f.reopen()
	f.requireAllRounds()
}

func TestAppendRequiresTheNextCommitteeAndNotAPendingOne(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.store.Append(f.buildRound(chaintest.Options{Approve: f.NewCommittee(1, 4, chaintest.NewPairs(2))})))
	f.reopen()
	f.requireAllRounds()
	require.ErrorIs(t, f.store.Append(f.buildRound(chaintest.Options{Round: 4})), ErrNotFound)
}

func TestFailedWriteLeavesTheRoundInvisible(t *testing.T) {
	f := newFixture(t)
	f.appendRounds(chaintest.Options{})
	f.store.segments.writeSynced = func(file *os.File, data []byte, offset int64) error {
		_, err := file.WriteAt(data, offset)
		return errors.Join(err, os.ErrInvalid)
	}
	require.ErrorContains(t, f.store.Append(f.buildRound(chaintest.Options{})), "store round 2")
	require.Equal(t, f.rounds[0], f.store.Latest())
	require.EqualValues(t, 2, f.store.GetIncomingRound())
}

func TestLookupByRoundMatchesLinearSearch(t *testing.T) {
	for _, gapProbability := range []float64{0, 0.05, 0.5, 1} {
		f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
		generator := newRoundGenerator(f.Builder)
		for range 300 {
			var gap uint64
			if random.Float64() < gapProbability {
				gap = 1 + random.Uint64N(1<<random.IntN(7))
			}
			f.rounds = append(f.rounds, generator.generateRound(gap))
		}
		require.NoError(t, f.store.Append(f.rounds...))
		latest := f.store.LatestHeader().Round
		for number := uint64(1); number <= latest; number++ {
			expected := f.rounds[slices.IndexFunc(f.rounds, func(round *chain.Round) bool { return round.Header.Round >= number })]
			if round, err := f.store.Round(number); expected.Header.Round == number {
				require.Equal(t, expected, round)
			} else {
				require.Equal(t, &SkippedError{number, expected.Header.Round}, err)
			}
		}
		_, err := f.store.Round(latest + 1)
		require.ErrorIs(t, err, ErrNotPublished)
	}
}

func TestLastPricedFollowsPairsAcrossAHandover(t *testing.T) {
	f := newHandoverFixture(t)
	f.reopen()
	f.requireLastPriced("BTC-USD", 12, 9)
	f.requireLastPriced("T1-USD", 12, 2)
	f.requireLastPriced("T1-USD", 2, 1)
	for _, pair := range []string{"NEW-USD", "UNLISTED-USD"} {
		_, err := f.store.LastPriced(pair, 12)
		require.ErrorIs(t, err, ErrNotFound)
	}
}

func TestReadersSeeEveryRoundInOrder(t *testing.T) {
	f := newFixture(t)
	generator := newRoundGenerator(f.Builder)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var readers errgroup.Group
	for range 4 {
		readers.Go(func() error {
			for height := uint64(2); height <= 200; height += 2 {
				if err := f.store.WaitForHeight(ctx, height); err != nil {
					return err
				}
				if round, err := f.store.Round(height); err != nil || round.Header.Height != height {
					return errors.Join(err, errors.New("lookup returned no round or another one"))
				}
			}
			return nil
		})
	}
	changed := f.store.Changed()
	for range 100 {
		require.NoError(t, f.store.Append(generator.generateRound(1)))
	}
	<-changed
	require.NoError(t, readers.Wait())
	cancel()
	require.ErrorIs(t, f.store.WaitForHeight(ctx, 202), context.Canceled)
}

func TestTranscriptRetention(t *testing.T) {
	f := newFixture(t)
	f.options.TranscriptRetention = 10 * time.Second
	f.reopen()
	f.appendRounds(chaintest.Options{}, chaintest.Options{Round: roundsPerBucket + 4}, chaintest.Options{})
	require.NoError(t, f.store.Append(f.buildRound(chaintest.Options{Round: roundsPerBucket + 15})))

	_, err := f.store.Transcript(roundsPerBucket + 15)
	require.ErrorIs(t, err, ErrNotFound)
	for _, transcript := range f.transcripts {
		require.NoError(t, f.store.PutTranscript(transcript))
	}
	require.NoError(t, f.store.pruneTranscripts(t.Context()))
	require.Len(t, f.findFiles("transcripts/*/*"), 2)
	f.reopen()
	for index, expected := range f.transcripts {
		if transcript, err := f.store.Transcript(expected.Seal.Round); index < 2 {
			require.ErrorIs(t, err, ErrPruned)
		} else {
			require.Equal(t, expected.Encode(), transcript.Encode())
		}
	}
}

func TestEvidenceIsDeduplicatedAndBounded(t *testing.T) {
	f := newFixture(t)
	f.store.files.syncFile = func(*os.File) error { return nil } // Thousands of syncs would dominate the test.
	for height := range uint64(2 * maxEvidencePerMember) {
		for range 2 {
			require.NoError(t, f.store.PutEvidence(&chain.Evidence{Height: height / 2, Commits: make([]chain.Commit, height%2*2)}))
		}
	}
	require.Len(t, f.store.Evidence(), maxEvidencePerMember)
	require.Equal(t, uint64(maxEvidencePerMember/2-1), f.store.Evidence()[maxEvidencePerMember-1].Height)
	for member := range maxEvidenceCount {
		require.NoError(t, f.store.PutEvidence(&chain.Evidence{Height: 100, Member: 1 + member}))
	}
	require.False(t, f.store.NeedsEvidence(&chain.Evidence{Height: 99}))
	expected := f.store.Evidence()
	require.Len(t, expected, maxEvidenceCount)
	f.reopen()
	require.Equal(t, expected, f.store.Evidence())
}

func TestStartAtCheckpoint(t *testing.T) {
	f := newHandoverFixture(t)
	require.ErrorIs(t, f.store.StartAt(f.rounds[2]), ErrConflict)
	f.directory = t.TempDir()
	f.reopen()
	f.putCommittees()
	require.NoError(t, f.store.StartAt(f.rounds[2]))
	require.NoError(t, f.store.Append(f.rounds[3:]...))
	f.damageRound(3)
	f.reopen()
	f.restore()
	f.requireAllRounds()
	require.Equal(t, uint64(6), f.store.FirstHeight())
	_, err := f.store.Round(2)
	require.ErrorIs(t, err, ErrPruned)
	_, err = f.store.Round(3)
	require.Equal(t, &SkippedError{3, 4}, err)

	for _, path := range f.findFiles("rounds/*.rounds") {
		require.NoError(t, os.Truncate(path, 0))
	}
	f.reopen()
	f.restore()
	f.reopen()
	require.Equal(t, uint64(2), f.store.FirstHeight())
	f.requireAllRounds()
}

func FuzzDecodeRecord(f *testing.F) {
	round, _ := chaintest.NewBuilder(4, 2, 1).Extend(chaintest.Options{})
	f.Add(round.Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		frame := disk.AppendFrame(nil, payload)
		if stored, err := decodeRecord(frame, 1, wholeRecord); err == nil {
			require.Equal(t, frame, stored.encode()[:len(frame)])
		} else {
			require.ErrorIs(t, err, ErrDamaged)
		}
	})
}

func TestStrayFilesAndADeletedTemporaryDirectoryAreHarmless(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, name := range []string{forksDirectoryName, evidenceDirectoryName, handoversDirectoryName, roundsDirectoryName} {
		require.NoError(t, os.WriteFile(filepath.Join(f.directory, name, ".DS_Store"), []byte("stray"), 0o600))
		require.NoError(t, os.Mkdir(filepath.Join(f.directory, name, "lost+found"), 0o700))
	}
	f.reopen()
	require.NoError(t, os.Remove(filepath.Join(f.directory, temporaryDirectoryName)))
	f.appendRounds(chaintest.Options{})
	require.True(t, f.store.HasTranscript(1))
}

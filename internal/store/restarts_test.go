package store

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func (f *fixture) requireOrphans(expected ...*chain.Round) {
	f.t.Helper()
	listed, err := f.store.ListOrphans(0, 100)
	require.NoError(f.t, err)
	require.Len(f.t, listed, len(expected))
	for position, round := range expected {
		require.Equal(f.t, chain.NewCertifiedHeader(round), listed[position])
	}
}

func TestTruncationKeepsOrphansAndNamesTheLostRoundsUnknown(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.appendRounds(make([]chaintest.Options, 4)...)
	dropped, transcripts := f.rounds[2:], f.transcripts[2:]
	changed, revision := f.store.Changed(), f.store.GetRevision()
	f.restartChain(2, 6)
	require.NoError(t, f.store.Truncate(4))
	<-changed
	require.NotEqual(t, revision, f.store.GetRevision())
	f.appendRounds(chaintest.Options{Round: 8})

	f.reopen()
	f.requireOrphans(dropped...)
	require.Equal(t, uint64(4), f.store.GetLastOrphanRound())
	round, transcript, err := f.store.ReadOrphan(dropped[1].Header.Hash())
	require.NoError(t, err)
	require.Equal(t, dropped[1], round)
	require.Equal(t, transcripts[1].Encode(), transcript.Encode())
	for number, expected := range map[uint64]error{3: &UnknownError{3, 8}, 5: &UnknownError{5, 8}, 6: &SkippedError{6, 8}} {
		_, err := f.store.Round(number)
		require.Equal(t, expected, err)
	}
	_, _, err = f.store.ReadOrphan(f.rounds[0].Header.Hash())
	require.ErrorIs(t, err, ErrNotFound)
}

func TestRoundsThatWereUnreadableAtTheStartBecomeOrphans(t *testing.T) {
	t.Parallel()
	for _, baseIndex := range []int{1, 2} {
		f, isFailing := newFixture(t), true
		f.appendRounds(make([]chaintest.Options, 4)...)
		f.options.readAt = func(file *os.File, buffer []byte, offset int64) (int, error) {
			if isFailing && offset > int64(len(buffer)) {
				return 0, syscall.EIO
			}
			return file.ReadAt(buffer, offset)
		}
		f.openWithoutScrub()
		isFailing = false

		dropped := f.rounds[baseIndex:]
		f.restartChain(baseIndex, 6)
		require.NoError(t, f.store.Truncate(2*uint64(baseIndex)))
		f.appendRounds(make([]chaintest.Options, 3)...)
		f.requireOrphans(dropped...)
		require.Empty(t, f.store.Forks())
	}
}

func TestUncertifiedBaseIsUnknownUntilItsCertificateArrives(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.appendRounds(chaintest.Options{})
	base := f.buildRound(chaintest.Options{})
	first, second := f.Restart(5), f.Restart(7)
	require.NoError(t, f.store.Append(withCertificate(base, first)))
	require.Equal(t, f.rounds[0], f.store.LatestCertified())
	_, err := f.store.Round(2)
	require.Equal(t, &UnknownError{Round: 2}, err)
	lastPriced, err := f.store.LastPriced("BTC-USD", 4)
	require.NoError(t, err)
	require.Equal(t, f.rounds[0], lastPriced)

	require.ErrorIs(t, f.store.PutCertificate(&base.Header, &f.rounds[0].Certificate), chain.ErrInvalidSignature)
	require.ErrorIs(t, f.store.PutCertificate(&buildBranch(t, 1, 3).Header, &base.Certificate), ErrConflict)
	for _, certificate := range []chain.Certificate{second, first} {
		require.NoError(t, f.store.PutCertificate(&base.Header, &certificate))
		f.reopen()
		loaded, err := f.store.LoadTip(t.Context())
		require.NoError(t, err)
		require.Equal(t, uint64(7), loaded.Incarnation)
	}
	for _, certificate := range []chain.Certificate{base.Certificate, f.Restart(9)} {
		require.NoError(t, f.store.PutCertificate(&base.Header, &certificate))
		require.Equal(t, base, f.store.LatestCertified())
		f.reopen()
	}
	require.ErrorIs(t, f.store.PutOrphan(withCertificate(base, first), nil), chain.ErrUncertified)
}

func TestBranchThatARestartDroppedRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	current, behind := newFixture(t), newFixture(t)
	current.appendRounds(make([]chaintest.Options, 2)...)
	behind.appendRounds(make([]chaintest.Options, 5)...)
	current.restartChain(2, 7)
	current.appendRounds(make([]chaintest.Options, 5)...)

	for _, dropped := range behind.rounds {
		require.NoError(t, current.store.RecordFork(dropped))
		for _, round := range current.rounds {
			require.NoError(t, current.store.RecordForkPair(dropped, round))
			require.NotErrorIs(t, behind.store.RecordFork(round), ErrFork)
		}
	}
	require.ErrorIs(t, behind.store.RecordFork(current.rounds[2]), ErrConflict)
	require.Empty(t, current.store.Forks())
	require.Empty(t, behind.store.Forks())

	// The restart explains no round of the former incarnation from its own round on.
	require.ErrorIs(t, current.store.RecordFork(behind.buildRound(chaintest.Options{Round: 7})), ErrFork)
}

func TestRestartOfARetiredCommitteeDropsNoRoundOfItsSuccessor(t *testing.T) {
	t.Parallel()
	f, handedOver := newFixture(t), newHandoverFixture(t)
	f.rounds, f.Committees = handedOver.rounds, handedOver.Committees
	f.transcripts = handedOver.transcripts
	f.restartChain(2, 20)
	require.NoError(t, f.store.Append(f.rounds...))
	f.appendRounds(chaintest.Options{IsHandoverRefused: true})

	require.ErrorIs(t, f.store.RecordFork(handedOver.rounds[4]), ErrConflict, "the search for the fork must go on")
	require.ErrorIs(t, f.store.RecordFork(handedOver.rounds[2]), ErrFork)

	require.ErrorIs(t, handedOver.store.RecordFork(f.rounds[2]), ErrFork)
	require.True(t, handedOver.store.Forks()[0].Stored.IsHandover())
}

func TestStoredRoundOfAnotherBranchProvesAForkOnlyWithAValidCertificate(t *testing.T) {
	t.Parallel()
	for _, isSigned := range []bool{false, true} {
		f, other := newFixture(t), buildBranch(t, 1, 3)
		f.appendRounds(make([]chaintest.Options, 4)...)
		if !isSigned {
			other = withCertificate(other, f.rounds[0].Certificate)
		}
		require.NoError(t, f.store.segments.writeRecords([]*record{{round: other}}))
		f.restore()
		f.requireAllRounds()
		require.Equal(t, isSigned, len(f.store.Forks()) == 1)
		require.Equal(t, isSigned, f.store.GetLastOrphanRound() == 3)
	}
}

func TestReadsDuringTruncationsAreNeverSkipped(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.appendRounds(make([]chaintest.Options, 4)...)
	var readers sync.WaitGroup
	var isDone atomic.Bool
	for range 2 {
		readers.Go(func() {
			for number := uint64(1); !isDone.Load(); number = 1 + number%f.store.LatestHeader().Round {
				round, err := f.store.Round(number)
				assert.False(t, errors.As(err, new(*SkippedError)), err)
				assert.True(t, err != nil || round.Header.Round == number)
			}
		})
	}
	for range 15 {
		f.restartChain(len(f.rounds)-2, f.Tip.MinRound())
		require.NoError(t, f.store.Truncate(f.Tip.Header.Height))
		f.appendRounds(make([]chaintest.Options, 3)...)
	}
	isDone.Store(true)
	readers.Wait()
	f.requireAllRounds()
	require.Empty(t, f.store.ListGaps())
}

func TestTruncationRemovesTheHandoversOfItsGaps(t *testing.T) {
	t.Parallel()
	f := newHandoverFixture(t)
	successor := f.Tip.Committee
	f.directory = t.TempDir()
	f.reopen()
	require.NoError(t, f.store.Append(f.rounds[0]))
	f.jumpToNewest()
	require.NoError(t, f.store.PutHandover(new(chain.NewCertifiedHeader(f.rounds[2])), f.Tip.Genesis.Committee, successor))
	require.ErrorIs(t, f.store.Truncate(4), ErrMissing)
	require.NoError(t, f.store.Truncate(2))
	f.reopen()
	require.Empty(t, f.store.ListHandoversBefore(successor.Hash()))
	f.requireOrphans(f.rounds[5])
}

package store

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// buildBranch returns the last round of a chain of the fixture's network with the given round numbers.
func buildBranch(t *testing.T, numbers ...uint64) *chain.Round {
	branch := newFixture(t)
	for _, number := range numbers {
		branch.buildRound(chaintest.Options{Round: number})
	}
	return branch.rounds[len(numbers)-1]
}

func TestEveryContradictionIsAForkAndSurvivesARestart(t *testing.T) {
	t.Parallel()
	for name, numbers := range map[string][]uint64{
		"same round, other parent": {2}, "skipped round": {1, 2, 3}, "later round, lower height": {12},
		"earlier round, greater height": {1, 2, 3, 4, 5}, "successor of another tip": {1, 2, 3, 6, 7},
	} {
		f, conflicting := newFixture(t), buildBranch(t, numbers...)
		f.appendRounds(chaintest.Options{}, chaintest.Options{}, chaintest.Options{Round: 5}, chaintest.Options{})
		for _, round := range f.rounds {
			require.NoError(t, f.store.RecordFork(round), name)
		}
		changed := f.store.Changed()
		for range 2 {
			require.ErrorIs(t, f.store.RecordFork(conflicting), ErrFork, name)
		}
		<-changed
		f.reopen()
		require.Len(t, f.store.Forks(), 1, name)
		fork := f.store.Forks()[0]
		require.Equal(t, chain.NewCertifiedHeader(conflicting), fork.Conflicting, name)
		require.Equal(t, chain.NewCertifiedHeader(f.rounds[fork.Stored.Height/2-1]), fork.Stored, name)
		require.Error(t, chain.CheckSameChain(&fork.Stored.Header, &fork.Conflicting.Header), name)
	}
}

func TestResolvedForkStaysResolvedAndADamagedOneIsNotDropped(t *testing.T) {
	t.Parallel()
	f, conflicting := newFixture(t), buildBranch(t, 2)
	f.appendRounds(chaintest.Options{})
	require.ErrorIs(t, f.store.RecordFork(conflicting), ErrFork)
	path := f.findFiles("forks/*")[0]
	f.flipBit(path, 20)
	require.ErrorIs(t, f.store.loadForks(), ErrDamaged)
	require.NoError(t, os.Rename(path, path+resolvedSuffix))
	f.reopen()
	require.NoError(t, f.store.RecordFork(conflicting))
	require.Empty(t, f.store.Forks())
}

func TestOnlyAnAuthorizedCertificateProvesAFork(t *testing.T) {
	t.Parallel()
	f := newHandoverFixture(t)
	unsigned := *buildBranch(t, 2)
	unsigned.Certificate = f.rounds[1].Certificate
	require.ErrorIs(t, f.store.RecordFork(&unsigned), chain.ErrInvalidSignature)
	byRetiredCommittee := buildBranch(t, 1, 2, 3, 4, 5, 6)
	require.ErrorContains(t, f.store.RecordFork(byRetiredCommittee), "is not active")
	require.NoError(t, f.store.RecordFork(f.buildRound(chaintest.Options{})), "a later round of the same chain")

	require.NoError(t, f.store.Append(f.rounds[len(f.rounds)-1]))
	f.appendRounds(chaintest.Options{Round: uint64(chain.MaxRetirementAge/time.Second) + 100})
	require.ErrorContains(t, f.store.RecordFork(buildBranch(t, 2)), "retired more than")
	require.Empty(t, f.store.Forks())
}

func TestScrubFindsFilesOfTwoBranches(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.appendRounds(chaintest.Options{}, chaintest.Options{})
	other, err := f.store.newRecord(nil, buildBranch(t, 2, 3))
	require.NoError(t, err)
	require.NoError(t, f.store.segments.writeRecords([]*record{other}))
	f.reopen()
	require.NoError(t, f.store.scrubHistory(context.Background()))
	require.Len(t, f.store.Forks(), 1)
}

func TestTwoRoundsBeforeTheCheckpointProveAForkOnlyWithUnexpiredKeys(t *testing.T) {
	t.Parallel()
	f, conflicting := newHandoverFixture(t), buildBranch(t, 2)
	f.restartFromCheckpoint(4)
	require.ErrorContains(t, f.store.RecordForkPair(f.rounds[0], conflicting), "has not been active", "no handover dates the retirement")
	require.NoError(t, f.store.PutHandover(new(chain.NewCertifiedHeader(f.rounds[2])), f.Tip.Genesis.Committee, f.Tip.Committee))
	unsigned := *conflicting
	unsigned.Certificate = f.rounds[1].Certificate
	require.ErrorIs(t, f.store.RecordForkPair(f.rounds[0], &unsigned), chain.ErrInvalidSignature)
	require.ErrorIs(t, f.store.RecordForkPair(&unsigned, f.rounds[0]), chain.ErrInvalidSignature)
	require.NoError(t, f.store.RecordForkPair(f.rounds[0], f.rounds[1]))
	require.Empty(t, f.store.Forks())

	require.ErrorIs(t, f.store.RecordForkPair(f.rounds[0], conflicting), ErrFork)
	path := f.findFiles("forks/*")[0]
	require.NoError(t, os.Rename(path, path+resolvedSuffix))
	f.reopen()
	require.NoError(t, f.store.RecordForkPair(conflicting, f.rounds[0]))

	f.appendRounds(chaintest.Options{Round: uint64(chain.MaxRetirementAge/time.Second) + 100})
	require.ErrorContains(t, f.store.RecordForkPair(f.rounds[0], buildBranch(t, 3)), "has not been active")
	require.Empty(t, f.store.Forks())
}

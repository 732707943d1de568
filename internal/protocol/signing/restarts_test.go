package signing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// decideRestart adopts the restart with the number incarnation on the tip.
func (f *fixture) decideRestart(incarnation uint64) {
	f.builder.Tip = f.tip
	base := *f.stored[f.tip.Header.Height]
	base.Certificate = f.builder.Restart(incarnation)
	f.Height = enterSealHeight(f.state, f.builder.Tip, restart.NewBaseBallot(&base), f)
}

// finalizeInRestart enters a restart, and casts finalize for the tip.
func (f *fixture) finalizeInRestart(incarnation uint64) {
	instance := f.state.EnterRestart(incarnation, f)
	scope := f.tip.Scope()
	scope.Incarnation = incarnation
	vote := chain.Vote{Kind: chain.Notarize, BlockHash: instance.GetHighestBallot().BlockHash}
	for member := 1; member < memberCount; member++ {
		instance.Agreement.ReceiveVote(member,
			wire.NewVote(vote, chaintest.NewKey(member).SignShare(vote.Message(scope, chain.RestartHeight))))
	}
	instance.Agreement.Advance()
}

func (f *fixture) getEntry() restart.Rank { return restart.FindHighest(f.state.ListBallots()).Rank }

func TestRestartMustExceedTheFenceAndNotTheHorizon(t *testing.T) {
	f := startNode(0, nil, false).answerFence(2)
	require.Nil(t, f.state.EnterRestart(2, f))
	require.Nil(t, f.state.EnterRestart(horizon+1, f))
	require.NotNil(t, f.state.EnterRestart(3, f))
	require.True(t, f.state.HasSigned())
	require.Nil(t, f.state.EnterRestart(3, f))
	require.NotNil(t, f.state.EnterRestart(horizon, f))
}

func TestRestartMustExceedEveryRoundWithAnOwnVote(t *testing.T) {
	f := newFixture()
	f.builder.Tip = f.tip
	_, f.others = f.builder.Extend(chaintest.Options{Round: 3})
	f.addCommits(1, 2, 3)
	f.Freeze(f.Pool.Members)
	require.EqualValues(t, 1, f.state.GetMinRestart())
	f.Agreement.Notarize(f.Agreement.Frozen().Hash)
	require.EqualValues(t, 4, f.state.GetMinRestart())
	require.EqualValues(t, 4, f.restart().state.GetMinRestart())
}

func TestObserverEntersNoRestart(t *testing.T) {
	f := startNode(observerID, nil, true).finishHandshake()
	require.False(t, f.state.NeedsDataLossAcceptance())
	require.Nil(t, f.state.EnterRestart(horizon, f))
}

func TestMemberWithALostLogEntersOnlyRestartsOfTheAcceptedCommittee(t *testing.T) {
	f := startNode(0, nil, true).answerFence(1)
	f.state.AcceptDataLoss(chain.Hash{1})
	require.Nil(t, f.state.EnterRestart(2, f))
	f.state.AcceptDataLoss(f.tip.Committee.Hash())
	require.Nil(t, f.state.EnterRestart(1, f))
	require.NotNil(t, f.state.EnterRestart(2, f))
}

func TestEnteredRestartEndsLowerIncarnationsUntilOneCertifiesItsRound(t *testing.T) {
	f := newFixture()
	require.False(t, f.state.IsRestarting())
	f.state.EnterRestart(3, f)
	require.True(t, f.state.IsRestarting())
	require.False(t, f.commitReport(1))

	f = f.restart()
	require.False(t, f.state.IsRestarting(), "only the process that has entered votes")
	f.storeRoundOfNumber(2)
	require.Equal(t, RefusalRestart, f.state.GetRefusal())
	f.storeRoundOfNumber(3)
	require.Equal(t, NoRefusal, f.state.GetRefusal())
}

func TestNoVoteIsCastInARestartThatWasLeftOrFenced(t *testing.T) {
	for name, leave := range map[string]func(*fixture){
		"a higher restart": func(f *fixture) { f.state.EnterRestart(4, f) },
		"its decision":     func(f *fixture) { f.decideRestart(3) },
		"its round":        func(f *fixture) { f.storeRoundOfNumber(3) },
		"a clock step":     func(f *fixture) { f.fence.Start(nonce+1, restart.TickBound{Round: 3}); f.answerFence(3) },
	} {
		f := newFixture()
		instance := f.state.EnterRestart(3, f)
		require.True(t, instance.Agreement.Nullify(), name)
		leave(f)
		require.False(t, instance.Agreement.Nullify(), name)
	}
}

func TestEntryIsTheHighestBallotOfTheOwnVotes(t *testing.T) {
	f := newFixture()
	f.storeRound(f.round)
	require.Equal(t, restart.Rank{Height: 2, Level: restart.LevelDecided}, f.getEntry())

	f = newFixture()
	f.decideSeal()
	require.Zero(t, f.getEntry().Height, "a seal is no ballot")
	f.enterPriceHeight()
	for _, reveal := range f.others.Reveals[1:] {
		require.Zero(t, f.getEntry().Height, "a partial block is no ballot")
		_, _, _ = f.Pool.Add(reveal.Encode()) // The entry shows whether they count.
	}
	require.Equal(t, restart.Rank{Height: 2, Level: restart.LevelComplete}, f.getEntry())

	partialHash := f.Pool.Build(chain.Bitmap{0b1110}).Hash
	f.certify(chain.Notarize, partialHash)
	require.Equal(t, restart.Rank{Height: 2, Level: 1}, f.getEntry())
	f.certify(chain.Finalize, partialHash)
	require.Equal(t, restart.Rank{Height: 2, Level: restart.LevelDecided}, f.getEntry())
}

func TestDecisionWhoseBlockIsMissingIsNoBallot(t *testing.T) {
	f := newFixture()
	f.decideSeal()
	f.enterPriceHeight()
	f.certify(chain.Finalize, chain.Hash{1})
	require.Zero(t, f.getEntry().Height)
}

func TestBallotOfARestartIsKeptUntilTheTipHasItsRank(t *testing.T) {
	f := newFixture()
	f.finalizeInRestart(3)
	f = f.restart()
	f.storeRound(f.round)
	require.Equal(t, restart.Rank{Incarnation: 3, Level: 1}, f.getEntry())
	require.False(t, f.state.NeedsDataLossAcceptance())

	f.decideRestart(4)
	require.Equal(t, restart.Rank{Incarnation: 4, Level: restart.LevelDecided}, f.getEntry())
	require.Nil(t, f.state.log.ballot)
}

func TestLoggedBallotWithoutAProofIsALoss(t *testing.T) {
	f := newFixture()
	f.finalizeInRestart(3)
	f.disk[len(f.disk)-1].GetBallot().Certificate.View++
	require.True(t, f.restart().state.NeedsDataLossAcceptance())
}

func TestLoggedBallotInAGapIsNoLossAfterTheBackfill(t *testing.T) {
	f := newFixture()
	f.storeRound(f.round)
	f.storeRoundOfNumber(2)
	f.finalizeInRestart(horizon)
	base := f.stored[4]
	delete(f.stored, 2)
	delete(f.stored, 4)
	f.storeRoundOfNumber(3)
	f.state.RetryUnlinkedBallot()
	require.True(t, f.state.NeedsDataLossAcceptance())

	f.stored[4] = base
	f.state.RetryUnlinkedBallot()
	require.False(t, f.state.NeedsDataLossAcceptance())
	require.Equal(t, restart.Rank{Incarnation: horizon, Level: 1}, f.getEntry())

	// A verified ballot is not verified again.
	delete(f.stored, 4)
	f.state.RetryUnlinkedBallot()
	require.False(t, f.state.NeedsDataLossAcceptance())
}

func TestOnlyTheLogHoldsARestartOnACertifiedBase(t *testing.T) {
	f := newFixture()
	f.storeRound(f.round)
	f.decideRestart(3)
	f.syncLog()
	stored := f.tip
	stored.Incarnation = 0
	config := f.state.config
	config.Records = f.disk
	state := NewState(config, stored)
	enterSealHeight(state, stored, nil, f)
	require.Equal(t, RefusalBehindLog, state.GetRefusal(), "in the earlier incarnation")
	require.Zero(t, state.GetTipBallot().Incarnation)

	require.Zero(t, state.FindLoggedIncarnation(stored.Genesis.Header()))
	stored.Incarnation = state.FindLoggedIncarnation(stored.Header)
	enterSealHeight(state, stored, nil, f)
	require.Equal(t, NoRefusal, state.GetRefusal())
	require.Equal(t, restart.Rank{Incarnation: 3, Level: restart.LevelDecided}, state.GetTipBallot().Rank)
}

// The log belongs to restart 4 when this member adopts restart 3.
func TestDecisionBelowTheLogChangesNoPromise(t *testing.T) {
	f := newFixture()
	f.decideRestart(4)
	f.finalizeInRestart(horizon)
	f = f.restart()
	f.decideRestart(3)
	require.Equal(t, RefusalBehindLog, f.state.GetRefusal())
	require.EqualValues(t, 4, f.state.log.restartDecision.GetBallot().GetIncarnation())
	require.NotNil(t, f.state.log.ballot)
}

func TestHandoverEndsThePromisesToTheOldCommittee(t *testing.T) {
	f := newFixture()
	f.fence.Observe(100, 0)
	f.finalizeInRestart(50)
	f.builder.Tip = f.tip
	next := f.builder.NewCommittee(0, memberCount, chaintest.NewPairs(2))
	for f.tip.Committee != next {
		require.EqualValues(t, 50, f.state.GetEnteredRestart())
		round, _ := f.builder.Extend(chaintest.Options{Approve: next})
		f.storeRound(round)
	}
	require.Equal(t, NoRefusal, f.state.GetRefusal())
	require.Zero(t, f.getEntry().Incarnation)
}

func TestVotesOfARoundPrecedeItsStorage(t *testing.T) {
	f := newFixture()
	f.commitReport(1)
	f.storeRound(f.round)
	require.Empty(t, f.state.TakeWrites().Preceding, "the log is not written yet")

	f.commitReport(2)
	f.state.log.writePromises()
	f.storeRoundOfNumber(2)
	writes := f.state.TakeWrites()
	require.Len(t, writes.Preceding, 1)
	require.NotNil(t, writes.Preceding[0].GetOwnCommit())
	require.True(t, writes.IsReplacement)
	require.Len(t, writes.Records, 1)
}

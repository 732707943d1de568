package signing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// answerFence delivers the answers of all other members, which have ticked tick.
func (f *fixture) answerFence(tick uint64) *fixture {
	for member := 1; member < memberCount; member++ {
		f.fence.ReceiveAnswer(getKey(member), &wire.FenceAnswer{Nonce: f.fence.Nonce(), TickBound: tick})
	}
	return f
}

// storeRound makes round, a successor of the tip, the new tip.
func (f *fixture) storeRound(round *chain.Round) {
	f.stored[round.Header.Height] = round
	tip := f.tip.Extend(round, f.builder.Committees[round.Header.NextCommitteeHash])
	f.Height = enterSealHeight(f.state, tip, nil, f)
}

// storeRoundOfNumber stores a successor of the tip with the given number.
func (f *fixture) storeRoundOfNumber(number uint64) {
	f.builder.Tip = f.tip
	round, _ := f.builder.Extend(chaintest.Options{Round: number})
	f.storeRound(round)
}

func TestProcessIsFencedOutOfATickedRoundAndSignsInTheNext(t *testing.T) {
	f := startNode(0, nil, false)
	require.Equal(t, RefusalFence, f.state.GetRefusal())
	require.Equal(t, RefusalFence, f.answerFence(1).state.GetRefusal())
	require.False(t, f.commitReport(1))
	require.False(t, f.state.HasSigned())

	f.storeRound(f.round)
	require.True(t, f.commitReport(2))
	require.True(t, f.state.HasSigned())
}

func TestOnlyRefusalsThatARestartEndsCountAsFenced(t *testing.T) {
	require.False(t, RefusalHorizon.IsFenced())
	require.True(t, RefusalBehindLog.IsFenced())
	require.True(t, RefusalFence.IsFenced())
}

func TestNothingIsSignedBeyondTheHorizon(t *testing.T) {
	f := newFixture()
	require.False(t, f.commitReport(horizon+1))
	require.True(t, f.commitReport(horizon))

	f.storeRoundOfNumber(horizon - 1)
	require.Equal(t, NoRefusal, f.state.GetRefusal())
	f.storeRoundOfNumber(horizon)
	require.Equal(t, RefusalHorizon, f.state.GetRefusal())
}

func TestNothingIsSignedBelowTheCheckpointOrWithoutHistory(t *testing.T) {
	f := startConfiguredNode(0, Config{Checkpoint: Checkpoint{Height: 2}}).finishHandshake()
	require.Equal(t, RefusalCheckpoint, f.state.GetRefusal())
	require.Zero(t, f.state.GetMinRestart())
	f.storeRound(f.round)
	require.Equal(t, NoRefusal, f.state.GetRefusal())

	f.state.tip.History = nil
	require.Equal(t, RefusalNoHistory, f.state.GetRefusal())
}

func TestLostLogLastsUntilTheChainHasPassedTheTickedRounds(t *testing.T) {
	foreignLog := []*wire.Record{NewInitialRecord(getKey(1))}
	for name, f := range map[string]*fixture{"missing": startNode(0, nil, true), "foreign": startNode(0, foreignLog, false)} {
		require.EqualValues(t, horizon, f.state.GetLostThrough(), name)
		f.syncLog()
		f = startNode(0, f.disk, false).answerFence(2)
		f.storeRound(f.round)
		require.Equal(t, RefusalLostLog, f.state.GetRefusal(), name)
		require.True(t, f.state.NeedsDataLossAcceptance(), name)

		f.storeRoundOfNumber(2)
		require.Equal(t, NoRefusal, f.state.GetRefusal(), name)
		require.False(t, f.state.NeedsDataLossAcceptance(), name)
	}
	require.Zero(t, startNode(0, []*wire.Record{NewInitialRecord(getKey(0))}, false).state.GetLostThrough())
}

func TestLossStaysInTheLogUntilTheChainHasPassedItsHorizon(t *testing.T) {
	f := startNode(0, nil, true)
	// If rounds overlap, the gap delays the stamp by the window.
	f.tip.Genesis.PeriodMs = chain.MinDeadline.Milliseconds()
	for _, test := range [][2]uint64{{horizon - 1, horizon}, {horizon, 0}} {
		f.storeRoundOfNumber(test[0])
		f.syncLog()
		require.Equal(t, test[1], findStart(f.disk).GetStart().GetLostThrough(), "after round %d", test[0])
	}
}

func TestClockStepDatesALossAgainUntilTheNextVote(t *testing.T) {
	stepClock := func(f *fixture) uint64 {
		f.fence.Observe(100, 0)
		f.fence.Start(nonce+1, restart.TickBound{Round: 99})
		f.state.ObserveFenceStart()
		f.syncLog()
		return findStart(f.disk).GetStart().GetLostThrough()
	}
	require.EqualValues(t, 100, stepClock(startNode(0, nil, true)))

	f := startNode(0, nil, true).answerFence(0)
	require.True(t, f.Agreement.Nullify())
	require.Zero(t, stepClock(f))
}

func TestMemberThatHasLostAStoredRoundWaitsForIt(t *testing.T) {
	f := newFixture()
	f.storeRound(f.round)
	f.commitReport(2)

	f = f.restart()
	require.Equal(t, RefusalBehindLog, f.state.GetRefusal())
	require.True(t, f.state.NeedsDataLossAcceptance())
	f.certify(chain.Notarize, chain.Hash{1})
	f.syncLog()
	f.storeRound(f.round)
	require.True(t, f.state.TakeWrites().IsBinding)
	require.Equal(t, RefusalFence, f.state.GetRefusal(), "the commit has reserved round 2")
	require.False(t, f.state.NeedsDataLossAcceptance())
	require.True(t, f.HasCommitted())
	require.Empty(t, f.state.log.deferred, "the certificate of the lost round is not logged")
}

func TestLogOfAnotherBranchIsNotReplayed(t *testing.T) {
	f := newFixture()
	f.storeRound(f.round)
	f.commitReport(2)

	f = f.restart()
	f.builder.Tip = f.tip
	other, _ := f.builder.Extend(chaintest.Options{Withheld: chain.Bitmap{1}})
	f.storeRound(other)
	require.Equal(t, RefusalBehindLog, f.state.GetRefusal())
	require.False(t, f.HasCommitted())
}

// The answers to a later process may all carry a horizon above the loss.
func TestLossThatAVoteHasEndedDoesNotReturnWithTheNextStart(t *testing.T) {
	f := startNode(0, nil, true).answerFence(1)
	f.storeRound(f.round)
	require.True(t, f.Agreement.Nullify())
	f.storeRoundOfNumber(2)
	f.syncLog()
	require.Zero(t, findStart(f.disk).GetStart().GetLostThrough())
}

func TestLossThatAnswersHaveEndedDoesNotReturnWithTheNextStart(t *testing.T) {
	f := startNode(0, nil, true).answerFence(1)
	f.syncLog()
	require.EqualValues(t, horizon, findStart(f.disk).GetStart().GetLostThrough(), "round 1 has been ticked")
	f.storeRound(f.round)
	f.syncLog()
	require.Zero(t, findStart(f.disk).GetStart().GetLostThrough())
}

func TestRestartThatSupersedesTheCheckpointEndsItsRefusal(t *testing.T) {
	for isSuperseded, expected := range map[bool]Refusal{false: RefusalCheckpoint, true: NoRefusal} {
		checkpoint := Checkpoint{Height: 2, IsSupersededBy: func(uint64, chain.Hash) bool { return isSuperseded }}
		require.Equal(t, expected, startConfiguredNode(0, Config{Checkpoint: checkpoint}).finishHandshake().state.GetRefusal())
	}
}

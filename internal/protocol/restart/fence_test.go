package restart

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const nonce = 7

var committee = chaintest.NewBuilder(memberCount, 1, 1000).Tip.Committee

func startFence(dueRound, horizon uint64) *Fence {
	f := NewFence(getKey(0))
	f.Observe(horizon, 0)
	f.Start(nonce, TickBound{Round: dueRound})
	return f
}

// receiveAnswers delivers the tick bound and the start horizon of members 1 and up.
func (f *Fence) receiveAnswers(answers ...[2]uint64) {
	for index, answer := range answers {
		f.ReceiveAnswer(getKey(index+1), &wire.FenceAnswer{Nonce: f.Nonce(), TickBound: answer[0], StartHorizon: answer[1]})
	}
}

func TestAnswersOfAQuorumLowerTheFence(t *testing.T) {
	const horizon = 50
	for name, test := range map[string]struct {
		dueRound        uint64
		answers         [][2]uint64
		oldLog, lostLog uint64
	}{
		"no quorum":                       {20, [][2]uint64{{20, 1}}, horizon, horizon},
		"a bare quorum":                   {20, [][2]uint64{{20, 1}, {21, 1}}, 21, horizon},
		"all members":                     {20, [][2]uint64{{20, 1}, {21, 1}, {20, 1}}, 20, 21},
		"one false answer":                {20, [][2]uint64{{20, 1}, {20, 1}, {99, 99}}, 20, horizon},
		"all members have started":        {20, [][2]uint64{{20, 50}, {20, 50}, {20, 50}}, 20, horizon},
		"a fast own clock":                {35, [][2]uint64{{20, 1}, {20, 1}}, 20, horizon},
		"a fast clock, and another start": {35, [][2]uint64{{20, 1}, {20, 40}}, 35, horizon},
		"answers beyond the horizon":      {20, [][2]uint64{{99, 1}, {99, 1}, {99, 1}}, horizon, horizon},
	} {
		f := startFence(test.dueRound, horizon)
		require.EqualValues(t, horizon, f.GetRound(committee), name)
		f.receiveAnswers(test.answers...)
		require.Equal(t, test.oldLog, f.GetRound(committee), name)
		require.Equal(t, test.lostLog, f.LimitLoss(committee, 100), name)
		require.EqualValues(t, 3, f.LimitLoss(committee, 3), name)
	}
}

func TestAnswersOfAnotherCommitteeLowerNoFence(t *testing.T) {
	f := startFence(20, 50)
	f.receiveAnswers([2]uint64{20, 1}, [2]uint64{20, 1}, [2]uint64{20, 1})
	require.EqualValues(t, 20, f.GetRound(committee))
	require.EqualValues(t, 50, f.GetRound(chaintest.NewBuilder(memberCount+2, 1, 1000).Tip.Committee))
}

func TestOnlyTheFirstAnswerToTheCurrentNonceCounts(t *testing.T) {
	f := startFence(20, 50)
	require.False(t, f.ReceiveAnswer(getKey(1), &wire.FenceAnswer{Nonce: nonce + 1}))
	require.True(t, f.ReceiveAnswer(getKey(1), &wire.FenceAnswer{Nonce: nonce, TickBound: 30}))
	require.False(t, f.ReceiveAnswer(getKey(1), &wire.FenceAnswer{Nonce: nonce}))

	f.Start(nonce+1, TickBound{Round: 20})
	require.False(t, f.HasAnswer(getKey(1)))
}

func TestOwnAnswerNeverDecreases(t *testing.T) {
	f := startFence(20, 50)
	require.EqualValues(t, 20, f.NewAnswer(1).GetTickBound())
	f.Observe(55, 25)
	f.Observe(10, 0)
	f.Start(nonce+1, TickBound{Round: 0})
	require.EqualValues(t, 25, f.NewAnswer(1).GetTickBound())
	require.EqualValues(t, 50, f.NewAnswer(1).GetStartHorizon())
}

func TestFenceFollowsTheCorrectionOfAFastClock(t *testing.T) {
	f := startFence(1000, 1030)
	f.Observe(50, 0)
	f.Start(nonce+1, TickBound{})
	require.EqualValues(t, 1030, f.GetRound(committee), "the step is not confirmed")
	f.LowerLimit()
	f.Observe(60, 0)
	f.LowerLimit()
	require.EqualValues(t, 50, f.GetRound(committee))
	require.EqualValues(t, 60, f.Horizon())
}

func TestAnswersFollowTheCorrectionOfAFastClock(t *testing.T) {
	f := startFence(1000, 1030)
	f.Observe(1030, 1001)
	require.False(t, f.IsBeyondHorizon())
	f.Observe(50, 60)
	require.True(t, f.IsBeyondHorizon())
	f.LowerLimit()
	require.EqualValues(t, 60, f.NewAnswer(1).GetTickBound(), "the current tick stays covered")
	require.True(t, f.IsBeyondHorizon())

	f.Observe(50, 20)
	f.LowerLimit()
	require.False(t, f.IsBeyondHorizon())
	answer := f.NewAnswer(1)
	require.Equal(t, []uint64{50, 50, 50}, []uint64{answer.GetTickBound(), answer.GetStartHorizon(), answer.GetLoggedTickBound()})
}

func TestCorrectionRaisesNoAnswer(t *testing.T) {
	for _, horizon := range []uint64{21, 40} {
		f := startFence(0, 50)
		f.Start(nonce, TickBound{21, memberCount + 1})
		f.Observe(horizon, 0)
		f.LowerLimit()
		require.EqualValues(t, 21, f.NewAnswer(1).GetTickBound())
		require.EqualValues(t, memberCount+1, f.NewAnswer(1).GetMinMemberCount())
	}
}

func TestRevertedClockStepRestoresTheFenceAndKeepsTheTicks(t *testing.T) {
	f := startFence(20, 50)
	f.receiveAnswers([2]uint64{20, 1}, [2]uint64{20, 1})
	f.Save()
	f.Observe(1030, 21)
	f.Start(nonce+1, TickBound{Round: 1000})
	require.EqualValues(t, 1030, f.GetRound(committee))

	f.Restore()
	f.Observe(52, 0)
	require.EqualValues(t, 20, f.GetRound(committee))
	require.EqualValues(t, 21, f.NewAnswer(1).GetTickBound())
}

func TestTickBoundDependsOnTheSizeOfTheCommittee(t *testing.T) {
	for minMemberCount, expected := range map[uint32]uint64{memberCount: 21, memberCount + 1: 20} {
		peer := startFence(0, 50)
		peer.Start(nonce, TickBound{21, minMemberCount})
		f := startFence(0, 50)
		for member := 1; member < memberCount; member++ {
			f.ReceiveAnswer(getKey(member), peer.NewAnswer(nonce))
		}
		require.Equal(t, expected, f.GetRound(committee), "MinMemberCount %d", minMemberCount)
	}
}

func TestTickBoundNeverFallsUnderAnyCommittee(t *testing.T) {
	f := startFence(0, 50)
	requireBound := func(expected TickBound) {
		t.Helper()
		require.Equal(t, expected, TickBound{f.NewAnswer(1).GetTickBound(), f.NewAnswer(1).GetMinMemberCount()})
	}
	f.Start(nonce, TickBound{21, 500})
	f.Start(nonce, TickBound{21, 600})
	f.Start(nonce, TickBound{20, 0})
	requireBound(TickBound{21, 500})
	f.Start(nonce, TickBound{21, 400})
	requireBound(TickBound{21, 400})
	f.Observe(50, 21)
	requireBound(TickBound{21, 0})
}

func TestThirdHasStartedBeforeAStampOnlyByItsAnswers(t *testing.T) {
	f := startFence(20, 50)
	f.receiveAnswers([2]uint64{20, 10}, [2]uint64{20, 15})
	require.False(t, f.HasThirdStartedBefore(committee, 15))
	require.True(t, f.HasThirdStartedBefore(committee, 16))
}

package consensus

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func listMembers(first, end int) (members []int) {
	for member := first; member < end; member++ {
		members = append(members, member)
	}
	return members
}

func TestNotarizationThenFinalizationDecides(t *testing.T) {
	h := newHarness(4)
	h.deliverVotes(newNotarize(0, blockA), 1, 2)
	require.Equal(t, []chain.Vote{newNotarize(0, blockA), newFinalize(0, blockA)}, h.votes)
	require.Nil(t, h.decision)
	h.deliverVotes(newFinalize(0, blockA), 1, 2)
	require.Equal(t, blockA[:], h.decision.GetBlockHash())
}

func TestEightyOf120VotesAreNoQuorumEvenIfRepeated(t *testing.T) {
	h := newHarness(120)
	h.deliverVotes(newNotarize(0, blockA), listMembers(1, 80)...)
	h.deliverVotes(newNotarize(0, blockA), slices.Repeat([]int{1}, 81)...)
	require.Zero(t, h.View())
	require.Equal(t, slices.Repeat([]string{wire.DropDuplicate}, 81), h.drops)
	h.deliverVotes(newNotarize(0, blockA), 80)
	require.EqualValues(t, 1, h.View())
}

func TestCertificateOfExactlyTwoThirdsIsRejected(t *testing.T) {
	h := newHarness(6)
	h.deliverCertificate(newFinalize(0, blockB), 1, 2, 3, 4)
	h.advanceBy(0)
	require.Nil(t, h.decision)
	h.deliverCertificate(newFinalize(0, blockB), 5, 1, 2, 3, 4)
	h.advanceBy(0)
	require.Equal(t, blockB[:], h.decision.GetBlockHash())
}

func TestInvalidSharesAreDiscardedAndTheRestCertify(t *testing.T) {
	h := newHarness(10)
	for _, member := range []int{2, 5, 6} {
		h.ReceiveVote(member, h.signVote(9, newNotarize(0, blockA)))
	}
	h.deliverVotes(newNotarize(0, blockA), 1, 3, 4, 7, 8)
	require.Zero(t, h.View())
	require.Equal(t, []int{2, 5, 6}, slices.Collect(h.config.Offenders.All()))
	h.deliverVotes(newNotarize(0, blockA), 9)
	require.EqualValues(t, 1, h.View())
}

func TestConflictingVotesYieldEvidenceOnlyIfBothAreSigned(t *testing.T) {
	h := newHarness(7)
	h.deliverVotes(newNotarize(0, blockA), 1, 3)
	h.deliverVotes(newNotarize(0, blockB), 1)
	h.deliverVotes(newNullify(0), 2)
	h.deliverVotes(newFinalize(0, blockA), 2)
	h.ReceiveVote(3, h.signVote(4, newNotarize(0, blockB)))
	require.Len(t, h.evidence, 2)
	for _, evidence := range h.evidence {
		require.NoError(t, evidence.Verify(chain.StandardVerifier{}, h.config.NetworkID, h.config.Committee))
	}
}

func TestMemberThatNullifiedDoesNotFinalize(t *testing.T) {
	h := newHarness(4)
	h.measureTimeout()
	h.deliverVotes(newNotarize(0, blockA), 1, 2)
	require.EqualValues(t, 1, h.View())
	require.NotContains(t, h.votes, newFinalize(0, blockA))
}

func TestSplitViewIsNullifiedWithoutWaiting(t *testing.T) {
	h := newHarness(4)
	h.deliverVotes(newNotarize(0, blockB), 1)
	require.NotContains(t, h.votes, newNullify(0))
	h.deliverVotes(newNotarize(0, chain.Hash{'C'}), 2)
	require.Contains(t, h.votes, newNullify(0))
}

func TestViewTimerStartsWhenTheSetIsFrozen(t *testing.T) {
	timeout := newHarness(4).measureTimeout()
	h := newHarness(4)
	h.frozenHash = chain.Hash{}
	h.advanceBy(0)
	h.advanceBy(time.Minute)
	require.Empty(t, h.votes)
	h.frozenHash = blockA
	require.Equal(t, timeout, h.measureTimeout())
}

func TestDeadlineOfAnEarlierViewDoesNotFireInTheNext(t *testing.T) {
	timeout := newHarness(4).measureTimeout()
	h := newHarness(4)
	h.advanceBy(0)
	h.advanceBy(timeout - time.Millisecond)
	h.deliverCertificate(newNullify(0), 1, 2, 3)
	require.GreaterOrEqual(t, h.measureTimeout(), timeout)
}

func TestTimeoutsBackOffOnlyAfterTheDeadline(t *testing.T) {
	measureView := func(view uint32, isOverdue bool) time.Duration {
		h := newHarness(4)
		h.conditions.IsOverdue = isOverdue
		h.deliverCertificate(newNullify(view-1), 1, 2, 3)
		return h.measureTimeout()
	}
	require.LessOrEqual(t, measureView(10, false), 2*measureView(1, false))
	// A member that joins in view 10, as after a restart, backs off like those that ran every view.
	require.Greater(t, measureView(10, true), 4*measureView(10, false))
	require.Equal(t, measureView(1000, true), measureView(100_000, true))
}

// The views 0 and 1 are the limits at which a check for an earlier vote could be off by one.
func TestRestoredVotesAreResentAndNeverContradicted(t *testing.T) {
	for view := range uint32(2) {
		h := newHarness(4)
		restored := h.signVote(0, newNotarize(view, blockB))
		h.RestoreVote(restored)
		if view == 1 {
			h.deliverCertificate(newNullify(0), 1, 2, 3)
			h.deliverProposal(1, blockA, h.signTicket(1, h.config.ParentHash, 1))
		}
		h.measureTimeout()
		require.Equal(t, []chain.Vote{newNullify(view)}, h.votes)
		require.True(t, slices.ContainsFunc(h.DescribeState(), func(message *wire.Message) bool { return message.GetVote() == restored }))
	}
}

func TestOnlyAVoteWithTheOwnSignatureIsAdopted(t *testing.T) {
	h := newHarness(4)
	require.False(t, h.AdoptVote(h.signVote(1, newNotarize(0, blockB))))
	require.True(t, h.AdoptVote(h.signVote(0, newNotarize(0, blockB))))
	require.False(t, h.AdoptVote(h.signVote(0, newNotarize(0, blockB))))
}

func TestNewProposalNeedsNullificationsOfAllEarlierViews(t *testing.T) {
	for _, isView0Nullified := range []bool{false, true} {
		h := newHarness(4)
		h.deliverCertificate(newNotarize(0, blockA), 1, 2, 3)
		if isView0Nullified {
			h.deliverCertificate(newNullify(0), 1, 2, 3)
		}
		h.deliverCertificate(newNullify(1), 1, 2, 3)
		require.Equal(t, isView0Nullified, h.validateProposal(1, h.DescribeBlock(blockB)) == Accepted)
		require.Equal(t, Accepted, h.validateProposal(1, h.DescribeBlock(blockA)))
	}
}

func TestViewAfterANotarizationRepeatsItsBlockWithoutALeader(t *testing.T) {
	h := newHarness(4)
	h.deliverCertificate(newNotarize(0, blockB), 1, 2, 3)
	h.advanceBy(0)
	require.Equal(t, []chain.Vote{newFinalize(0, blockB)}, h.votes)
	h.measureTimeout()
	require.Contains(t, h.votes, newNotarize(1, blockB))
	h.deliverVotes(newFinalize(1, blockB), 1, 2, 3)
	require.Equal(t, blockB[:], h.decision.GetBlockHash())
}

func TestLeaderProposesForTheNextViewOnceItHasNullified(t *testing.T) {
	h := newHarness(4)
	h.newBlock = h.DescribeBlock(blockB)
	h.advanceBy(0)
	require.Empty(t, h.proposals)
	h.measureTimeout()
	require.Len(t, h.proposals, 1)
	require.EqualValues(t, 1, h.proposals[0].View)
	require.NotContains(t, h.votes, newNotarize(1, blockB))
	h.deliverVotes(newNullify(0), 1, 2)
	require.Len(t, h.proposals, 1)
	require.Contains(t, h.votes, newNotarize(1, blockB))
}

func TestEarlyProposalGetsNoVoteIfTheViewIsNotarizedAfterAll(t *testing.T) {
	h := newHarness(4)
	h.newBlock = h.DescribeBlock(blockB)
	h.measureTimeout()
	h.deliverVotes(newNotarize(0, blockA), 1, 2)
	h.measureTimeout()
	require.Len(t, h.proposals, 1)
	require.Contains(t, h.votes, newNotarize(1, blockA))
	require.NotContains(t, h.votes, newNotarize(1, blockB))
}

func TestStateHoldsOnlyRecentVotes(t *testing.T) {
	h := newHarness(4)
	for view := range uint32(12) {
		h.deliverCertificate(newNotarize(view, blockA), 1, 2, 3)
		h.advanceBy(0)
	}
	require.Len(t, h.votes, 12)
	require.LessOrEqual(t, len(h.DescribeState()), 1+viewWindow)
}

// A ticket that could be computed before the parent block is known would let keys be ground offline.
func TestTicketOfAnotherParentOrViewIsRejected(t *testing.T) {
	h := newHarness(7)
	h.deliverCertificate(newNullify(0), 4, 5, 6, 1, 2)
	h.deliverProposal(1, blockA, h.signTicket(1, chain.Hash{1}, 1))
	h.deliverProposal(2, blockB, h.signTicket(2, h.config.ParentHash, 2))
	h.measureTimeout()
	require.Equal(t, []chain.Vote{newNullify(1)}, h.votes)
	require.Equal(t, []int{1, 2}, slices.Collect(h.config.Offenders.All()))
}

func TestMemberVotesForTheProposalWithTheBestTicket(t *testing.T) {
	h := newHarness(4)
	h.deliverCertificate(newNullify(0), 1, 2, 3)
	for member := 1; member < 4; member++ {
		h.deliverProposal(member, chain.Hash{byte(member)}, h.signTicket(member, h.config.ParentHash, 1))
	}
	h.measureTimeout()
	// The harness builds no proposal for member 0.
	best := slices.DeleteFunc(slices.Clone(h.getView(1).lottery.rank(h.config.Committee)), func(t *ticket) bool { return t.member == 0 })[0]
	require.Equal(t, newNotarize(1, chain.Hash{byte(best.member)}), h.votes[0])
}

// Unlike a public schedule, the lottery gives no set of members a run of consecutive views.
func TestLotteryDrawsLeadersIndependentlyAndByWeight(t *testing.T) {
	const viewCount = 20_000
	weights := []uint64{30, 30, 25, 10, 5}
	committee := &chain.Committee{}
	for _, weight := range weights {
		committee.Members = append(committee.Members, chain.Member{Weight: weight})
	}
	winCounts, repeatCount, previousWinner := make([]float64, len(weights)), 0.0, -1
	for view := range uint64(viewCount) {
		var l lottery
		for member := range weights {
			l.addTicket(member, binary.BigEndian.AppendUint64(make([]byte, 40), view<<8|uint64(member)))
		}
		winner := l.rank(committee)[0].member
		if winCounts[winner]++; winner == 0 && previousWinner == 0 {
			repeatCount++
		}
		previousWinner = winner
	}
	for member, weight := range weights {
		require.InDelta(t, float64(weight)/100, winCounts[member]/viewCount, 0.015)
	}
	require.InDelta(t, 0.3*0.3, repeatCount/viewCount, 0.015)
}

type countingVerifier struct {
	chain.StandardVerifier
	checkCount int
}

func (v *countingVerifier) VerifyClaims(claims ...chain.Claim) bool {
	v.checkCount++
	return v.StandardVerifier.VerifyClaims(claims...)
}

func TestInvalidSharesThatEachCompleteAQuorumCostOneCheckEach(t *testing.T) {
	h, verifier := newHarness(120), new(countingVerifier)
	h.config.Verifier = verifier
	h.deliverVotes(newNotarize(0, blockA), listMembers(1, 80)...)
	for member := 81; member < 120; member++ {
		vote := h.signVote(member, newNotarize(0, blockA))
		vote.Share = h.signVote(member, newNotarize(0, blockB)).Share
		h.ReceiveVote(member, vote)
		h.advanceBy(0)
	}
	h.deliverVotes(newNotarize(0, blockA), 80)
	require.EqualValues(t, 1, h.View())
	require.Equal(t, 39, h.config.Offenders.Count())
	require.Less(t, verifier.checkCount, 39+16, "one bisection is enough")
}

package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

// failFirstView splits view 0 of 7 members. The members of nominators nominate nominee.
func (h *harness) failFirstView(nominee int, nominators ...int) {
	h.advanceBy(0)
	for _, member := range nominators {
		vote := h.signVote(member, newNotarize(0, blockB))
		vote.Nominee = uint32(nominee + 1)
		h.ReceiveVote(member, vote)
	}
	h.deliverCertificate(newNullify(0), 1, 2, 3, 4, 5)
}

func getProposedHash(member int) chain.Hash { return chain.Hash{'P', byte(member)} }

// deliverProposals has each of members propose a block of its own.
func (h *harness) deliverProposals(members ...int) {
	for _, member := range members {
		h.deliverProposal(member, getProposedHash(member), h.signTicket(member, h.config.ParentHash, h.View()))
	}
	h.advanceBy(0)
}

func (h *harness) getLastVote() chain.Vote { return h.votes[len(h.votes)-1] }

func TestNomineeOfMoreThanAThirdLeadsAndIsNominatedAgain(t *testing.T) {
	for nominee := 1; nominee < 7; nominee++ {
		h := newHarness(7)
		h.failFirstView(nominee, 1, 2, 3)
		h.deliverProposals(1, 2, 3, 4, 5, 6)
		require.Equal(t, newNotarize(1, getProposedHash(nominee)), h.getLastVote())
		require.Equal(t, -1, h.Nominee())
		h.deliverVotes(h.getLastVote(), 1, 2, 3, 4)
		require.Equal(t, nominee, h.Nominee())
	}
}

func TestFaultyWeightCannotAppointAnIncumbent(t *testing.T) {
	chosen := map[chain.Vote]bool{}
	for nominee := 1; nominee < 9; nominee++ {
		h := newHarness(7)
		h.failFirstView(nominee, 1, 2, 1)
		h.deliverProposals(1, 2, 3, 4, 5, 6)
		require.EqualValues(t, 1, h.getLastVote().View)
		chosen[h.getLastVote()] = true
	}
	require.Len(t, chosen, 1, "the lottery decides, whoever is nominated")
}

func TestSilentIncumbentIsReplacedWithinTheView(t *testing.T) {
	h := newHarness(7)
	h.failFirstView(6, 1, 2, 3)
	h.deliverProposals(4)
	require.NotContains(t, h.votes, newNotarize(1, getProposedHash(4)))
	h.advanceBy(3 * roundTrip)
	require.Equal(t, newNotarize(1, getProposedHash(4)), h.getLastVote())
	h.deliverVotes(h.getLastVote(), 1, 2, 3, 4)
	require.Equal(t, 4, h.Nominee())
}

func TestIncumbentDoesNotLeadLaterViews(t *testing.T) {
	h := newHarness(7)
	h.failFirstView(6, 1, 2, 3)
	h.deliverCertificate(newNullify(1), 1, 2, 3, 4, 5)
	h.deliverProposals(4)
	h.advanceBy(3 * roundTrip / 2)
	require.Equal(t, newNotarize(2, getProposedHash(4)), h.getLastVote())
}

func TestLateIncumbentIsNotNominatedAgain(t *testing.T) {
	h := newHarness(7)
	h.config.Nominee, h.nominee = 6, 6
	h.failFirstView(6, 1, 2, 3)
	h.advanceBy(0)
	h.advanceBy(2 * roundTrip)
	h.deliverProposals(6)
	require.Equal(t, newNotarize(1, getProposedHash(6)), h.getLastVote())
	h.deliverVotes(h.getLastVote(), 1, 2, 3, 4)
	require.Equal(t, -1, h.Nominee())
}

func TestReadmittedOffendersNominateOnce(t *testing.T) {
	h := newHarness(7)
	for range 2 {
		for _, member := range []int{5, 6} {
			vote := h.signVote(member, newNotarize(0, blockA))
			vote.Share, vote.Nominee = h.signVote(member, newNotarize(0, blockB)).Share, 7
			h.ReceiveVote(member, vote)
		}
		h.deliverVotes(newNotarize(0, blockA), 1, 2)
		require.True(t, h.config.Offenders.Has(5))
		clear(h.config.Offenders)
	}
	require.Equal(t, -1, h.findIncumbent(1))
}

// setParent replaces the instance with a new one that follows parentHash.
func (h *harness) setParent(parentHash chain.Hash) {
	config := h.config
	config.ParentHash = parentHash
	h.Instance = New(config)
}

func TestPublicLotteryNominatesAReliableMember(t *testing.T) {
	h := newHarness(7)
	h.config.Nominee, h.nominee = 3, 3
	require.Equal(t, 3, h.ChooseNominee())
	h.config.Offenders.Set(3)
	winners := map[int]bool{}
	for parent := range byte(100) {
		h.setParent(chain.Hash{parent})
		winners[h.ChooseNominee()] = true
	}
	require.Len(t, winners, 6)
	require.NotContains(t, winners, 3)
}

func TestEarlyFaultyVotesDoNotEndALeadersViewWithinARoundTrip(t *testing.T) {
	h := newHarness(7)
	h.failFirstView(4, 1, 2, 3)
	h.deliverVotes(newNotarize(1, blockB), 5, 6)
	h.deliverProposals(4)
	h.deliverVotes(h.getLastVote(), 1, 2)
	require.Equal(t, 3*roundTrip/2, h.measureTimeout())
}

func TestWinnerOfThePublicLotteryLeadsOnlyOnce(t *testing.T) {
	h := newHarness(7)
	for parent := byte(0); h.ChooseNominee() == h.config.Self; parent++ {
		h.setParent(chain.Hash{parent})
	}
	winner := h.ChooseNominee()
	h.failFirstView(winner, 1, 2, 3)
	h.deliverProposals(1, 2, 3, 4, 5, 6)
	require.Equal(t, newNotarize(1, getProposedHash(winner)), h.getLastVote())
	h.deliverVotes(h.getLastVote(), 1, 2, 3, 4)
	require.NotContains(t, []int{-1, winner}, h.Nominee())
}

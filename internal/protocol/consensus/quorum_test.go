package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

const searchMemberCount, searchForgerCount = 31, 10

// listHonestMembers leaves out member 0 and every third member, which forges its shares.
func listHonestMembers() (members []int) {
	for member := 1; member < searchMemberCount; member++ {
		if member%3 != 0 {
			members = append(members, member)
		}
	}
	return members
}

// receiveMixedVotes delivers vote from all other members, without a step.
func (h *harness) receiveMixedVotes(vote chain.Vote) {
	for _, member := range listHonestMembers() {
		h.ReceiveVote(member, h.signVote(member, vote))
	}
	for member := 3; member < searchMemberCount; member += 3 {
		h.ReceiveVote(member, h.forgeVote(member, vote))
	}
}

// runBoundedStep runs one step, and requires that it keeps to the pairing budget.
func (h *harness) runBoundedStep(t *testing.T) {
	previousCount := h.checkCount
	h.RenewPairingBudget()
	h.Advance()
	require.LessOrEqual(t, h.checkCount-previousCount, maxPairingsPerStep)
}

func TestSearchContinuesInLaterStepsAndFindsEachExcludedMemberOnce(t *testing.T) {
	h := newHarness(searchMemberCount)
	h.Notarize(blockA)
	h.receiveMixedVotes(newNotarize(0, blockA))
	h.receiveMixedVotes(newFinalize(0, blockA))
	for h.Notarization() == nil {
		require.True(t, h.HasPendingVerification())
		h.runBoundedStep(t)
	}
	require.Equal(t, searchForgerCount, h.config.ExcludedMembers.Count())
	require.Less(t, h.checkCount, 3*searchMemberCount/2)

	h.runBoundedStep(t)
	require.NotNil(t, h.Decision(), "the finalize votes need no second search")
	require.False(t, h.HasPendingVerification())
}

func TestCertificateDoesNotWaitForASearch(t *testing.T) {
	h := newHarness(searchMemberCount)
	h.receiveMixedVotes(newFinalize(0, blockA))
	h.runBoundedStep(t)
	h.ReceiveCertificate(1, h.signCertificate(newFinalize(0, blockA), append(listHonestMembers(), 3)...))
	require.Nil(t, h.Decision(), "the budget of this step is spent")

	h.runBoundedStep(t)
	require.NotNil(t, h.Decision())
	require.Equal(t, maxPairingsPerStep+1, h.checkCount)
}

// The caller does not advance a decided instance, and would wake for it without end.
func TestDecisionEndsTheSearch(t *testing.T) {
	h := newHarness(searchMemberCount)
	h.receiveMixedVotes(newFinalize(0, unknownBlock))
	h.ReceiveCertificate(1, h.signCertificate(newFinalize(0, unknownBlock), append(listHonestMembers(), 3)...))
	require.False(t, h.HasPendingVerification())
}

func TestValidQuorumDoesNotWaitForASearch(t *testing.T) {
	h := newHarness(searchMemberCount)
	h.receiveMixedVotes(newNotarize(0, blockA))
	h.runBoundedStep(t)
	for member := 1; member < searchMemberCount; member++ {
		h.ReceiveVote(member, h.signVote(member, newFinalize(0, blockA)))
	}
	h.runBoundedStep(t)
	require.NotNil(t, h.Decision())
}

func TestForgedCertificatesAreVerifiedWithinTheBudget(t *testing.T) {
	h := newHarness(searchMemberCount)
	forged := h.signCertificate(newNotarize(0, blockA), append(listHonestMembers(), 3)...)
	forged.Kind = uint32(chain.Finalize)
	for member := 1; member <= searchForgerCount; member++ {
		h.ReceiveCertificate(member, forged)
	}
	require.Equal(t, maxPairingsPerStep, h.checkCount)
	for h.HasPendingVerification() {
		h.runBoundedStep(t)
	}
	require.Equal(t, searchForgerCount, h.config.ExcludedMembers.Count())
}

func TestSearchEndsWhenItsViewLeavesTheWindow(t *testing.T) {
	h := newHarness(searchMemberCount)
	h.receiveMixedVotes(newNotarize(0, blockA))
	h.runBoundedStep(t)
	h.RestoreCertificate(h.signCertificate(newNullify(ViewWindow), 1))
	h.runBoundedStep(t)
	require.Equal(t, maxPairingsPerStep, h.checkCount)
}

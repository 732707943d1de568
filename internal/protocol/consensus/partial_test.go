package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// partialMemberCount members have a quorum of 7.
const partialMemberCount = 10

// describeVotes returns the partial quorum of another instance that has received vote from members.
func describeVotes(vote chain.Vote, members ...int) *wire.PartialQuorum {
	other := newHarness(partialMemberCount)
	other.deliverVotes(vote, members...)
	return other.DescribePartialQuorum(vote)
}

func TestPartialQuorumsHaveMoreThanHalfAndNoCertificate(t *testing.T) {
	h := newHarness(partialMemberCount)
	requireListed := func(expectedWeight uint64, expected ...chain.Vote) {
		t.Helper()
		votes, weight := h.ListPartialQuorums()
		require.Equal(t, expected, votes)
		require.Equal(t, expectedWeight*h.config.Committee.Members[0].Weight, weight)
	}

	h.deliverVotes(newNotarize(0, blockA), 1, 2, 3, 4, 5)
	requireListed(0)
	h.deliverVotes(newNotarize(0, blockA), 6)
	requireListed(6, newNotarize(0, blockA))
	h.deliverVotes(newNotarize(0, blockA), 7)
	requireListed(0)

	// The own finalize vote is the sixth.
	h.deliverVotes(newFinalize(0, blockA), 1, 2, 3, 4, 5)
	h.deliverVotes(newNotarize(1, blockA), 1, 2, 3, 4, 5, 6)
	requireListed(12, newNotarize(1, blockA), newFinalize(0, blockA))

	h.ReceiveCertificate(1, h.signCertificate(newNullify(1), 1, 2, 3, 4, 5, 6, 7))
	requireListed(6, newFinalize(0, blockA))
	h.deliverVotes(newFinalize(0, blockA), 6)
	requireListed(0)
}

func TestPartialQuorumsCreateNoViewBelowTheWindow(t *testing.T) {
	h := newHarness(4)
	h.deliverCertificates(newNotarize(0, blockA), newNullify(5))
	h.ListPartialQuorums()
	require.NotContains(t, h.views, uint32(0))
}

func TestSharesOfAnotherMemberCompleteAQuorum(t *testing.T) {
	vote := newNotarize(0, blockA)
	h := newHarness(partialMemberCount)
	h.deliverVotes(vote, 1, 2, 3, 5, 6, 7)

	require.False(t, h.CompleteQuorum(describeVotes(vote, 1, 2, 3)))
	require.Zero(t, h.checkCount, "the shares add no signer")

	message := describeVotes(vote, 2, 3, 4, 5, 6, 7)
	h.pairingBudget = 0
	require.False(t, h.CompleteQuorum(message))
	require.Zero(t, h.checkCount, "the step has no pairing left")

	h.RenewPairingBudget()
	require.False(t, h.CompleteQuorum(message))
	require.Equal(t, chain.Bitmap{0b11111110, 0}, h.Notarization().Signers)
	require.Equal(t, maxPairingsPerStep-1, h.pairingBudget)

	require.False(t, h.CompleteQuorum(message))
	require.Equal(t, 1, h.checkCount, "the certificate is held")
	require.Empty(t, h.drops)
}

func TestInvalidShareInAPartialQuorumExcludesNoMemberAndEntersNoTally(t *testing.T) {
	vote := newNotarize(0, blockA)
	h := newHarness(partialMemberCount)
	h.deliverVotes(vote, 1, 2, 3, 4, 5, 6)

	message := describeVotes(vote, 7)
	message.Shares = h.signVote(8, vote).GetShare()
	require.True(t, h.CompleteQuorum(message))
	require.Nil(t, h.Notarization())
	require.Zero(t, h.config.ExcludedMembers.Count())
	require.Equal(t, []string{wire.DropInvalid}, h.drops)

	h.deliverVotes(vote, 7)
	require.NotNil(t, h.Notarization())
}

func TestMalformedPartialQuorumIsDropped(t *testing.T) {
	for name, corrupt := range map[string]func(*wire.PartialQuorum){
		"short shares":   func(m *wire.PartialQuorum) { m.Shares = m.Shares[1:] },
		"extra signer":   func(m *wire.PartialQuorum) { m.Signers[1] = 1 },
		"unknown signer": func(m *wire.PartialQuorum) { m.Signers = []byte{0, 0x80} },
		"unknown kind":   func(m *wire.PartialQuorum) { m.Kind = 9 },
	} {
		h := newHarness(partialMemberCount)
		message := describeVotes(newNotarize(0, blockA), 7)
		corrupt(message)
		require.False(t, h.CompleteQuorum(message), name)
		require.Equal(t, []string{wire.DropMalformed}, h.drops, name)
	}
}

func TestPartialQuorumCreatesNoView(t *testing.T) {
	h := newHarness(partialMemberCount)
	message := describeVotes(newNotarize(0, blockA), 7)
	message.View = 1000
	require.False(t, h.CompleteQuorum(message))
	require.Empty(t, h.views)
}

package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func TestMemberClosesOnceUpToView1AndOnlyIfItCanVote(t *testing.T) {
	for view := range uint32(3) {
		h := newHarness(4)
		for failed := range view {
			h.deliverCertificates(newNullify(failed))
		}
		h.canVote = false
		require.False(t, h.Close())
		h.canVote = true
		require.Equal(t, view <= 1, h.Close(), "view %d", view)
		require.False(t, h.Close())
	}
}

func TestClosureIsVerifiedOnceAndDecidesNothing(t *testing.T) {
	h, closeVote := newHarness(4), chain.Vote{Kind: chain.Close, BlockHash: blockA}
	h.deliverCertificates(closeVote, closeVote)
	require.Equal(t, 1, h.checkCount)
	require.Equal(t, blockA, h.Closure().BlockHash)
	require.Nil(t, h.Decision())
	require.Zero(t, h.View())

	h.deliverCertificates(newFinalize(0, blockA))
	require.NotNil(t, h.Decision())
}

func TestClosureReplacesOnlyTheOwnCloseVoteInTheState(t *testing.T) {
	h := newHarness(4)
	require.True(t, h.Close())
	require.True(t, h.Notarize(blockA))
	listOwnVoteKinds := func() (kinds []chain.VoteKind) {
		for _, message := range h.DescribeState() {
			if vote, isVote := message.GetVote().Parse(); isVote {
				kinds = append(kinds, vote.Kind)
			}
		}
		return kinds
	}
	require.Equal(t, []chain.VoteKind{chain.Notarize, chain.Close}, listOwnVoteKinds())

	h.deliverCertificates(chain.Vote{Kind: chain.Close, BlockHash: blockA})
	require.Equal(t, []chain.VoteKind{chain.Notarize}, listOwnVoteKinds())
	require.Len(t, h.DescribeState(), 2, "the closure and the notarize vote")
}

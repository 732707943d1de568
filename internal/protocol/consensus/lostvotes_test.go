package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func TestAdoptedVotesBindTheMember(t *testing.T) {
	h := newHarness(4)
	notarize, finalize := newNotarize(0, blockB), newFinalize(0, blockB)
	h.AdoptVotes(1, []*wire.Vote{
		{}, h.signVote(0, notarize), h.signVote(0, notarize), h.signVote(0, newNotarize(0, blockA)), h.signVote(0, finalize),
	})
	require.Equal(t, []chain.Vote{notarize, finalize}, h.votes)
	require.Empty(t, h.drops)
	require.False(t, h.CanNotarize(blockA))
	require.True(t, h.CanNotarize(blockB))
}

func TestAdoptionSkipsVotesBelowTheWindowAndEndsAtAForgery(t *testing.T) {
	h := newHarness(4)
	h.deliverCertificates(newNullify(9))
	oldest := newNullify(10 - ViewWindow)
	h.AdoptVotes(1, []*wire.Vote{
		h.signVote(0, newNullify(9-ViewWindow)), h.signVote(0, oldest), h.forgeVote(0, newNullify(10)), h.signVote(0, newNullify(11)),
	})
	require.Equal(t, []chain.Vote{oldest}, h.votes)
	require.True(t, h.config.Offenders.Has(1))
}

func TestRepeatedConflictDoesNotExcludeAPardonedMemberAgain(t *testing.T) {
	h := newHarness(4)
	h.deliverVotes(newNotarize(0, blockA), 1)
	h.deliverVotes(newNotarize(0, blockB), 1)
	require.True(t, h.config.Offenders.Has(1))

	clear(h.config.Offenders)
	h.deliverVotes(newNotarize(0, blockB), 1, 2, 3)
	require.Nil(t, h.Notarization())
	h.deliverVotes(newNullify(0), 1, 2, 3)
	require.True(t, h.IsNullified(0))
}

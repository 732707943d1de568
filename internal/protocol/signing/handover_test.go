package signing

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// extendToHandover returns the rounds from the tip to a handover to the same members, and the transcript of the last.
func (f *fixture) extendToHandover() (rounds []*chain.Round, transcript *chain.Transcript) {
	f.fence.Observe(100, 0)
	f.builder.Tip = f.tip
	options := chaintest.Options{Approve: f.builder.NewCommittee(0, memberCount, chaintest.NewPairs(1))}
	for len(rounds) == 0 || !f.builder.Tip.Header.IsHandover() {
		var round *chain.Round
		round, transcript = f.builder.Extend(options)
		rounds = append(rounds, round)
	}
	return rounds, transcript
}

func TestFirstRoundOfACommitteeLeavesNoGapWithoutARestart(t *testing.T) {
	f := newFixture()
	require.False(t, f.LeavesGapAfterHandover(2), "the first committee has no predecessor")
	rounds, _ := f.extendToHandover()
	for _, round := range rounds {
		require.False(t, f.LeavesGapAfterHandover(round.Header.Round+1))
		f.storeRound(round)
	}
	next := f.tip.MinRound()
	require.False(t, f.LeavesGapAfterHandover(next))
	require.False(t, f.commitReport(next+1))
	require.False(t, f.state.OpenSlot(chain.NewBitmap(memberCount), f).LeavesGapAfterHandover(next+5), "the second slot")
	base := f.stored[f.tip.Header.Height]
	delete(f.stored, base.Header.Height)
	require.Equal(t, NoRefusal, f.state.GetRefusal(), "an unreadable handover")
	f.stored[base.Header.Height] = base

	f.state.FenceLateHandover(next + 1)
	require.Equal(t, RefusalLateHandover, f.state.GetRefusal())
	require.Equal(t, next+2, f.state.GetMinRestart())
	f.decideRestart(next + 2)
	require.True(t, f.commitReport(next+3))
}

func TestLoggedVoteForAHandoverCountsOnlyIfNoLaterRoundWasTicked(t *testing.T) {
	f := newFixture()
	rounds, transcript := f.extendToHandover()
	last := len(rounds) - 1
	header := &rounds[last].Header
	storeParents := func(f *fixture) {
		for _, round := range rounds[:last] {
			f.storeRound(round)
		}
	}
	storeParents(f)
	f.others = transcript
	f.addCommits(0, 1, 2, 3)
	f.certify(chain.Finalize, f.Pool.BuildAll().Hash)
	f.enterPriceHeight()
	for _, reveal := range transcript.Reveals {
		_, _, _ = f.Pool.Add(reveal.Encode()) // The vote needs them.
	}
	require.True(t, f.Freeze(f.Pool.Members) && f.Agreement.Notarize(header.Hash()))

	for tick, isReleased := range map[uint64]bool{header.Round: true, header.Round + 1: false} {
		next := startNode(0, slices.Clone(f.disk), false).answerFence(tick)
		storeParents(next)
		next.enterPriceHeight()
		require.False(t, next.Agreement.HasVoted(0, chain.Notarize))
		require.Equal(t, isReleased, len(next.ReleaseHandoverVotes()) == 1)
		require.Equal(t, isReleased, next.Agreement.HasVoted(0, chain.Notarize))
		require.Empty(t, next.ReleaseHandoverVotes())
		require.Equal(t, header.Height, next.getEntry().Height)
	}
}

func TestLoggedVoteForAnotherPriceBlockCountsAtOnce(t *testing.T) {
	f := newFixture()
	f.decideSeal()
	f.enterPriceHeight()
	for _, reveal := range f.others.Reveals[1:] {
		_, _, _ = f.Pool.Add(reveal.Encode()) // The vote needs them.
	}
	require.True(t, f.Freeze(f.Pool.Members) && f.Agreement.Notarize(f.Agreement.Frozen().Hash))

	next := f.restart()
	next.enterPriceHeight()
	require.True(t, next.Agreement.HasVoted(0, chain.Notarize))
}

package signing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

// commitApproval commits for round at h with one approval, and reports whether the report has kept it.
func commitApproval(t *testing.T, h *Height, round uint64) bool {
	require.True(t, h.Commit(round, chain.Reveal{Approvals: []chain.Hash{{1}}, Report: chain.NewReport(1)}))
	return len(h.ListOwnApprovals()) > 0
}

// A slot may rule out a handover only if no honest report of the earlier slot can schedule one.
func TestHandoverIsAwaitedExactlyAfterReportsThatMayApprove(t *testing.T) {
	for _, period := range []time.Duration{500 * time.Millisecond, time.Second, 2 * time.Second} {
		for epochRounds := uint64(1); epochRounds <= 22; epochRounds++ {
			c, schedulingCount := newWindowChain(period, epochRounds), uint64(0)
			genesis := c.getTip().Genesis
			for round := uint64(1); round <= epochRounds; round++ {
				m := c.startMember(0, 0, nil)
				isApproving := commitApproval(t, m.slots[0], round)
				addOtherCommits(m.slots[0], buildTranscript(c.tips[0], round))
				handoverRound := genesis.ActivationRound(round) - 1
				require.Equal(t, isApproving, m.MayHandOver(m.openSlot(), handoverRound), "round %d of %d", round, epochRounds)

				isInWindow := handoverRound-round < uint64(genesis.WindowSize())
				require.True(t, isApproving || isInWindow)
				if epochRounds >= 2*uint64(genesis.WindowSize()) {
					require.NotEqual(t, isInWindow, isApproving, "round %d of %d", round, epochRounds)
				}
				if isApproving {
					schedulingCount++
				}
			}
			require.GreaterOrEqual(t, 2*schedulingCount, epochRounds)
		}
	}
}

// After a gap, the handover can be a round that could schedule nothing.
func TestPendingChangeIsApprovedInEveryRound(t *testing.T) {
	c := newWindowChain(time.Second, 10).extend(0, true)
	require.False(t, IsSchedulingRound(c.getTip().Genesis, 17))
	require.True(t, commitApproval(t, c.startMember(1, 0, nil).slots[0], 17))
}

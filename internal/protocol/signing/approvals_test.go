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

// Members that equivocate after an outage can seal a later round than that of the slot's quorum of commits. Its header
// drops the pending change, while the next slot has approvals of that change, in a round that is no scheduling round.
func TestHandoverIsAwaitedAfterApprovalsOfADroppedChange(t *testing.T) {
	const quorumRound, droppingRound, approvingRound, handoverRound = 2, 15, 18, 20
	pending := newWindowChain(time.Second, 10).extend(0, true)
	dropped := pending.extend(droppingRound-quorumRound, false)
	rescheduled := dropped.extend(approvingRound-droppingRound-1, true)
	require.False(t, IsSchedulingRound(pending.getTip().Genesis, approvingRound))
	require.True(t, rescheduled.extend(handoverRound-approvingRound-1, true).rounds[3].Header.IsHandover())

	m := pending.startMember(1, 0, nil)
	addOtherCommits(m.slots[0], buildTranscript(pending.getTip(), quorumRound))
	require.True(t, m.CanOpenSlot())
	approving := m.openSlot()
	require.True(t, commitApproval(t, approving, approvingRound))
	require.Equal(t, 1, m.SetTip(dropped.getTip(), nil))

	for name, m := range map[string]*windowMember{"approver": m, "later process": dropped.startMember(2, 0, nil)} {
		addOtherCommits(m.slots[0], rescheduled.transcripts[2])
		require.True(t, m.CanOpenSlot(), name)
		addOtherCommits(m.openSlot(), buildTranscript(rescheduled.getTip(), handoverRound))
		require.False(t, m.CanOpenSlot(), "%s opens a slot above the handover", name)
	}
}

// The pending change of the first header applies to every slot that was open on it, and to no later one.
func TestDroppedChangeIsAssumedApprovedForOneWindow(t *testing.T) {
	const epochRounds, approvingRound, handoverRound = 20, 38, 40
	mayHandOver := func(c windowChain) bool {
		m := c.startMember(len(c.tips)-1, 0, nil)
		addOtherCommits(m.slots[0], buildTranscript(c.getTip(), approvingRound))
		return m.MayHandOver(m.openSlot(), handoverRound)
	}
	c := newWindowChain(time.Second, epochRounds).extend(0, true)
	require.True(t, mayHandOver(c.restart().extend(epochRounds, false)), "the base of the restart has the pending change")

	c = c.extend(epochRounds, false)
	for range c.getTip().Genesis.WindowSize() - 1 {
		require.True(t, mayHandOver(c), "round %d", c.getTip().Header.Round)
		c = c.extend(0, false)
	}
	require.False(t, mayHandOver(c))
}

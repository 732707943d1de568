package replica_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// scheduleHandover returns running nodes with a pending change from members 0 to 3 to members 2 to 5.
func scheduleHandover(t *testing.T) *diskNetwork {
	n := newDiskNetwork(t, 4)
	n.nodes = append(n.nodes, new(diskNode), new(diskNode))
	n.startNodes(startPlain, 4, 5)
	approveCommittee(t, n, chaintest.NewBuilder(4, 1, 1000).NewCommittee(2, 4, chaintest.NewPairs(1)))
	return n
}

// approveCommittee runs the network until nextCommittee is pending on every node.
func approveCommittee(t *testing.T, n *diskNetwork, nextCommittee *chain.Committee) {
	for _, node := range n.nodes {
		node.machine.SetApprovals([]*chain.Committee{nextCommittee})
	}
	getTip := func() *chain.Header { return &n.nodes[3].rounds[len(n.nodes[3].rounds)-1].Header }
	require.True(t, n.runUntil(8*period, func() bool { return !getTip().PendingCommitteeHash.IsZero() }))
	n.requireHeight(getTip().Height, period)
}

// newPendingNetwork returns stopped nodes without logs, whose next round is the handover of scheduleHandover.
func newPendingNetwork(t *testing.T) (n *diskNetwork, handoverHeight uint64) {
	n = scheduleHandover(t)
	n.loseLogs(sim.ListNodes(0, 6)...)
	n.runFor(12 * period)
	return n, n.nodes[3].LatestHeight() + 2
}

// overrideAfterSeal has all nodes but 0 lose their logs once the next round is sealed, and returns that round's height.
func overrideAfterSeal(n *diskNetwork) (height uint64) {
	height = n.nodes[0].LatestHeight() + 2
	require.True(n.t, n.runUntil(2*period, func() bool { return n.nodes[0].machine.Status().Height == height }))
	n.loseLogs(1, 2, 3, 4, 5)
	n.startNodes(startOverridden, 1, 2, 3)
	n.startNodes(startPlain, 4, 5)
	return height
}

func TestPendingCommitteeDoesNotProlongAnOverrideAtAPriceHeight(t *testing.T) {
	n := scheduleHandover(t)
	n.requireHeight(overrideAfterSeal(n), overrideTimeout+period)
}

func TestOverrideOfAHandoverRoundWaitsForTheJoiners(t *testing.T) {
	for _, test := range []struct {
		startedIDs []int
		// lateIDs start after delay.
		lateIDs []int
		delay   time.Duration
	}{
		{[]int{0}, []int{4, 5}, 3 * time.Second},
		{[]int{0}, []int{4, 5}, overrideTimeout + period},
		{nil, []int{4, 5}, overrideTimeout - time.Second},
		{[]int{0}, []int{5}, 3 * time.Second},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			n, handoverHeight := newPendingNetwork(t)
			n.startNodes(startOverridden, 1, 2, 3)
			n.startNodes(startPlain, test.startedIDs...)
			n.runFor(test.delay)
			n.startNodes(startPlain, test.lateIDs...)
			n.requireHeight(handoverHeight+2, 2*overrideTimeout+2*period)
			require.True(t, n.nodes[3].rounds[handoverHeight/2-1].Header.IsHandover())
			require.NoError(t, n.findFork())
		})
	}
}

func TestOverrideOfAHandoverRoundWaitsNoLongerOnceTheJoinersHaveAnswered(t *testing.T) {
	n, handoverHeight := newPendingNetwork(t)
	n.startNodes(startOverridden, 1, 2, 3)
	n.startNodes(startPlain, 0)
	// The joiners first have to fetch the rounds.
	n.nodes[4].rounds, n.nodes[5].rounds = nil, nil
	n.startNodes(startPlain, 4, 5)
	n.requireHeight(handoverHeight, period)
	n.requireHeight(handoverHeight+2, 2*period)
}

func TestKnownJoinersThatStartAfterAnOverriddenHandoverHaltTheChain(t *testing.T) {
	n, handoverHeight := newPendingNetwork(t)
	n.startNodes(startOverridden, 1, 2, 3)
	n.startNodes(startPlain, 0)
	n.requireHeight(handoverHeight, 2*overrideTimeout+period)
	n.startNodes(startPlain, 4, 5)
	expectHaltAfterHandover(t, n, handoverHeight)
}

// Members 0 to 4 of 7 override. The next committee, members 3 to 6, needs member 5 or 6 for a quorum.
func TestKnownMembersThatStartAfterAnOverriddenHandoverHaltTheChain(t *testing.T) {
	n := newDiskNetwork(t, 7)
	approveCommittee(t, n, chaintest.NewBuilder(7, 1, 1000).NewCommittee(3, 4, chaintest.NewPairs(1)))
	handoverHeight := n.nodes[3].LatestHeight() + 2
	n.loseLogs(sim.ListNodes(0, 7)...)
	n.runFor(12 * period)
	n.startNodes(startOverridden, sim.ListNodes(0, 5)...)
	n.requireHeight(handoverHeight, 2*overrideTimeout+period)
	require.True(t, n.nodes[3].rounds[handoverHeight/2-1].Header.IsHandover())
	n.startNodes(startPlain, 5, 6)
	expectHaltAfterHandover(t, n, handoverHeight)
}

func TestKnownOverrideOfASealedHandoverHaltsTheJoiners(t *testing.T) {
	n := scheduleHandover(t)
	pending := n.nodes[0].rounds[len(n.nodes[0].rounds)-1].Header
	n.requireHeight(pending.Height+2*(pending.ActivationRound-pending.Round-2), 12*period)
	handoverHeight := overrideAfterSeal(n)
	n.requireHeight(handoverHeight, overrideTimeout+period)
	require.True(t, n.nodes[3].rounds[handoverHeight/2-1].Header.IsHandover())
	expectHaltAfterHandover(t, n, handoverHeight)
}

func expectHaltAfterHandover(t *testing.T, n *diskNetwork, handoverHeight uint64) {
	var violation error
	if !n.reachesHeight(handoverHeight+2, 10*period) {
		require.Contains(t, n.getWaitReason(5), "has lost its votes")
		violation = errors.New(n.getWaitReason(5))
		// This is the remedy in docs/recovery.md.
		n.stopNodes(5)
		n.startNodes(startOverridden, 5)
	}
	require.True(t, n.runUntil(6*period, func() bool { return n.nodes[3].LatestHeight() >= handoverHeight+4 }))
	require.NoError(t, n.findFork())
	knownbug.ExpectFailure(t, "OP43", violation)
}

// startBackupsAfterHandover runs the pending handover, stops the joiners, and starts members 0 to 3 from their backups.
func startBackupsAfterHandover(n *diskNetwork, restoreDisks func()) {
	require.True(n.t, n.runUntil(30*period, func() bool { return n.nodes[4].rounds[len(n.nodes[4].rounds)-1].Header.IsHandover() }))
	committees := n.nodes[4].committees
	n.stopNodes(4, 5)
	restoreDisks()
	for _, node := range n.nodes {
		node.committees = committees[:len(committees):len(committees)]
	}
	n.startNodes(startPossibleBackup, 0, 1, 2, 3)
	n.runFor(3 * overrideTimeout)
}

func TestOldLogsWaitForThePendingMembers(t *testing.T) {
	n := scheduleHandover(t)
	startBackupsAfterHandover(n, n.backUpDisks(0, 1, 2, 3))
	require.NoError(t, n.findFork())
	require.Regexp(t, "may be an old backup.*needs that of ", n.getWaitReason(0))
}

func TestHostMoveDuringAPendingChangeResumesWithTheJoiners(t *testing.T) {
	n, all := scheduleHandover(t), sim.ListNodes(0, 6)
	n.stopNodes(all...)
	n.startNodes(startPossibleBackup, all...)
	n.requireHeight(n.nodes[0].LatestHeight()+2, period+5*time.Second)
}

func TestKnownOldLogsFromBeforeAChangeIgnoreItsMembers(t *testing.T) {
	n := newDiskNetwork(t, 4)
	restoreDisks := n.backUpDisks(0, 1, 2, 3)
	n.nodes = append(n.nodes, new(diskNode), new(diskNode))
	n.startNodes(startPlain, 4, 5)
	approveCommittee(t, n, chaintest.NewBuilder(4, 1, 1000).NewCommittee(2, 4, chaintest.NewPairs(1)))
	startBackupsAfterHandover(n, restoreDisks)
	knownbug.ExpectFailure(t, "OP122", n.findFork())
}

// Members 0 to 2 move with their current logs, and with the rounds up to a pending change whose joiner has since retired.
func TestHostMoveDoesNotWaitForTheMembersOfAPastPendingChange(t *testing.T) {
	n, builder := newDiskNetwork(t, 4), chaintest.NewBuilder(4, 1, 1000)
	n.nodes = append(n.nodes, new(diskNode))
	n.startNodes(startPlain, 4)
	var pendingRoundCounts []int
	for _, memberCount := range []int{5, 4} {
		builder.Tip.Committee = builder.NewCommittee(0, memberCount, chaintest.NewPairs(1))
		approveCommittee(t, n, builder.Tip.Committee)
		pendingRoundCounts = append(pendingRoundCounts, len(n.nodes[3].rounds))
		require.True(t, n.runUntil(30*period, func() bool {
			return n.nodes[3].rounds[len(n.nodes[3].rounds)-1].Header.CommitteeHash == builder.Tip.Committee.Hash()
		}))
	}
	n.stopNodes(0, 1, 2, 4)
	for _, node := range n.nodes[:3] {
		node.rounds = node.rounds[:pendingRoundCounts[0]]
	}
	n.startNodes(startPossibleBackup, 0, 1, 2)
	n.requireHeight(n.nodes[3].LatestHeight()+2, 2*period+5*time.Second)
	require.NoError(t, n.findFork())
}

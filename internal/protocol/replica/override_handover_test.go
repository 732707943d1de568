package replica_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// Members 0 to 4 of 7 override. The next committee, members 3 to 6, needs member 5 or 6 for a quorum.
func TestKnownOverrideOfAHandoverRoundHaltsTheNextCommittee(t *testing.T) {
	n := newDiskNetwork(t, 7)
	nextCommittee := chaintest.NewBuilder(7, 1, 1000).NewCommittee(3, 4, chaintest.NewPairs(1))
	for _, node := range n.nodes {
		node.machine.SetApprovals([]*chain.Committee{nextCommittee})
	}
	getTip := func() *chain.Header { return &n.nodes[3].rounds[len(n.nodes[3].rounds)-1].Header }
	require.True(t, n.runUntil(8*period, func() bool { return !getTip().PendingCommitteeHash.IsZero() }))
	n.requireHeight(getTip().Height, period)
	handoverHeight := getTip().Height + 2

	n.loseLogs(sim.ListNodes(0, 7)...)
	n.runFor(12 * period)
	n.startNodes(startOverridden, sim.ListNodes(0, 5)...)
	n.requireHeight(handoverHeight, 4*period)
	require.True(t, getTip().IsHandover())
	n.startNodes(startPlain, 5, 6)

	var violation error
	if !n.reachesHeight(handoverHeight+2, 10*period) {
		require.Contains(t, n.getWaitReason(5), "has lost its votes")
		violation = errors.New(n.getWaitReason(5))
		// This is the remedy in docs/recovery.md.
		n.stopNodes(5)
		n.startNodes(startOverridden, 5)
	}
	require.True(t, n.runUntil(6*period, func() bool { return getTip().Height >= handoverHeight+4 }))
	require.NoError(t, n.findFork())
	knownbug.ExpectFailure(t, "OP43", violation)
}

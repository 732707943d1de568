package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOldLogsDoNotVoteBelowTheCheckpoint(t *testing.T) {
	n := newDiskNetwork(t)
	restoreDisks := n.backUpDisks(0, 1, 2, 3)
	n.requireHeight(4, 2*period)
	restoreDisks()
	n.checkpointHeight = 4
	n.startNodes(0, 1, 2, 3)
	n.runFor(4 * period)
	require.NoError(t, n.findFork())
	require.Contains(t, n.getWaitReason(0), "the checkpoint has height 4")
}

func TestCheckpointAtTheTipDoesNotDelayVoting(t *testing.T) {
	n := newDiskNetwork(t)
	n.stopNodes(0, 1, 2, 3)
	n.checkpointHeight = 2
	n.startNodes(0, 1, 2, 3)
	n.requireHeight(4, 2*period)
}

// The quorum needs node 0, which has an intact log and lags its checkpoint.
func TestMemberVotesAfterSyncingToItsCheckpoint(t *testing.T) {
	n := newDiskNetwork(t)
	n.stopNodes(0)
	n.requireHeight(6, 3*period)
	n.stopNodes(3)
	n.checkpointHeight = 6
	n.startNodes(0)
	n.requireHeight(8, 2*period)
}

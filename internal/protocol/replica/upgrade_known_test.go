package replica_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// A log without an identity file is a possible backup once its key file is rewritten: see TestLegacyLogWithALaterKeyFileIsAPossibleBackup.
func TestKnownUpgradeWithRewrittenKeyFilesHaltsBesideASilentMember(t *testing.T) {
	n := newDiskNetwork(t, 4)
	n.stopNodes(0, 1, 3)
	n.startNodes(startPossibleBackup, 0, 1)
	var violation error
	if !n.reachesHeight(4, 10*period) {
		require.Contains(t, n.getWaitReason(0), "may be an old backup")
		violation = errors.New("three of four members run with current logs, and publish no round")
	}
	knownbug.ExpectFailure(t, "OP251", violation)

	n.stopNodes(0, 1)
	n.startNodes(startCopied, 0, 1)
	n.requireHeight(4, 5*period)
	require.NoError(t, n.findFork())
}

package p2p

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The copy excludes no refuser, as in a node that one member has accepted. The restarted member lacks the original's address.
func TestMemberThatMeetsTheCopyFirstKeepsOneProcessAndReportsBoth(t *testing.T) {
	running, restarted := startNode(t, 1, withLongAnswerTimeout), startNode(t, 2, withLongAnswerTimeout)
	original := startNode(t, 0, withAddresses(running, restarted))
	original.SetMesh(getKeys(0, 1))
	waitUntilConnected(t, running, original)
	duplicate := startNode(t, 0, withAddresses(running, restarted))
	duplicate.ExcludeRefusers(false)
	duplicate.SetMesh(getKeys(0, 1, 2))
	waitUntil(t, "the running member's refusal", func() bool { return duplicate.GetPeers()[running.self].Duplicate != nil })
	waitUntilConnected(t, restarted, duplicate)

	original.SetMesh(getKeys(0, 1, 2))
	waitUntil(t, "the restarted member's report", func() bool { return original.GetPeers()[restarted.self].Duplicate != nil })
	require.True(t, original.GetPeers()[restarted.self].Duplicate.IsRefused)
	waitUntil(t, "the notice to the copy", func() bool { return duplicate.GetPeers()[restarted.self].Duplicate != nil })
	require.False(t, duplicate.GetPeers()[restarted.self].Duplicate.IsRefused)
}

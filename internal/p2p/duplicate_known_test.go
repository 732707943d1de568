package p2p

import (
	"errors"
	"testing"

	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// The copy excludes no refuser, as in a node that one member has accepted. The restarted member lacks the original's address.
func TestKnownCopyReplacesItsOriginalAtAMemberThatHasJustStarted(t *testing.T) {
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
	var violation error
	if original.GetPeers()[restarted.self].Duplicate.IsRefused {
		violation = errors.New("the restarted member keeps the copy, and refuses the original")
	}
	knownbug.ExpectFailure(t, "CO102", violation)
}

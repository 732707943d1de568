package p2p

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A joining peer reaches the refused process first. That one keeps the connection only if its caller has dismissed the refusal.
func TestRefusedProcessYieldsANewPeerToTheOriginal(t *testing.T) {
	for _, isExcluding := range []bool{true, false} {
		member := startNode(t, 1, func(_ *Config, limits *limits) { limits.answerTimeout = testTimeout })
		joiner := startNode(t, 2, func(_ *Config, limits *limits) {
			limits.answerTimeout = testTimeout
			if isExcluding {
				limits.answerTimeout = time.Second
			}
		})
		original := startNode(t, 0, withAddresses(member, joiner))
		original.SetMesh(getKeys(0, 1))
		waitUntilConnected(t, member, original)
		duplicate := startNode(t, 0, withAddresses(member, joiner))
		duplicate.ExcludeRefusers(isExcluding)
		duplicate.SetMesh(getKeys(0, 1, 2))
		waitUntil(t, "the member's refusal", func() bool { return duplicate.GetPeers()[member.self].Duplicate != nil })
		waitUntilConnected(t, joiner, duplicate)

		original.SetMesh(getKeys(0, 1, 2))
		waitUntil(t, "the joiner's report", func() bool { return original.GetPeers()[joiner.self].Duplicate != nil })
		require.Equal(t, !isExcluding, original.GetPeers()[joiner.self].Duplicate.IsRefused)
	}
}

package p2p

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func TestConnectedNodeDialsTheFormerPeersThatItNeeds(t *testing.T) {
	t.Parallel()
	member, needed, expired := startNode(t, 1), startNode(t, 2), startNode(t, 3)
	node := startNode(t, 0, withAddresses(needed, expired), func(config *Config, _ *limits) {
		config.NeedsFormerPeer = func(key chain.MemberKey) bool { return key == needed.self }
	})
	member.addresses.put(&node.addresses.own)
	member.SetMesh(getKeys(0))
	for _, former := range []*testNode{needed, expired} {
		former.SetMesh(nil)
	}
	node.SetMesh(nil)
	waitUntilConnected(t, node, member)
	node.SetMesh(getKeys(1))
	waitUntilConnected(t, node, needed)

	node.getConnection(needed.self).close(errSuperseded)
	waitUntil(t, "the second dial", func() bool { return needed.getConnectCount(node.self) > 1 })
	require.Zero(t, expired.getConnectCount(node.self))
}

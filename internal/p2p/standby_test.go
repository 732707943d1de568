package p2p

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func TestStandbysThatTakeOverTogetherFindEachOther(t *testing.T) {
	// The second member's standby, which has the listener of its later term.
	successor := startNode(t, 1)
	successorAddress := successor.config.AdvertisedAddress
	for name, isAnnouncedFirst := range map[string]bool{"announced before the connection": true, "announced afterwards": false} {
		t.Run(name, func(t *testing.T) {
			active := startNode(t, 1)
			if isAnnouncedFirst {
				active.AnnounceStandby(successorAddress)
			}
			standby := startNode(t, 9, withAddresses(active), func(config *Config, _ *limits) { config.IsKeyTemporary = true })
			standby.SetMesh(getKeys(1))
			waitUntilConnected(t, standby, active)
			active.AnnounceStandby(successorAddress)
			waitUntil(t, "the announcement", func() bool { return standby.addresses.getStandby(active.self) == successorAddress })
			standby.Close()
			active.Close()

			promoted := startNode(t, 0, func(config *Config, _ *limits) { config.AddressFile = standby.config.AddressFile })
			promoted.SetMesh(getKeys(0, 1))
			waitUntilConnected(t, promoted, successor)
			promoted.Close()
			waitUntil(t, "the close", func() bool { return !successor.isConnected(promoted.self) })
		})
	}
}

func TestTakeoverMakesTheFormerAddressTheStandbys(t *testing.T) {
	node, active := startPair(t)
	successor := active.addresses.own
	successor.Sequence, successor.Address = successor.Sequence+1, "127.0.0.1:1"
	node.addresses.putStandby(active.self, successor.Address)
	node.addresses.put(&successor)
	require.Equal(t, active.config.AdvertisedAddress, node.addresses.getStandby(active.self))
}

func TestStandbyAddressOfANonMemberIsKeptOnlyOnceItIsInTheMesh(t *testing.T) {
	node := startNode(t, 0)
	candidate := startNode(t, 1, withAddresses(node))
	candidate.SetMesh(getKeys(0))
	waitUntilConnected(t, node, candidate)
	candidate.AnnounceStandby("127.0.0.1:1")
	waitUntil(t, "the announcement", func() bool { return node.getConnection(candidate.self).standbyAddress.Load() != nil })
	require.Empty(t, node.addresses.getStandby(candidate.self))
	node.SetMesh(getKeys(1))
	require.Equal(t, "127.0.0.1:1", node.addresses.getStandby(candidate.self))

	candidate.AnnounceStandby("no port")
	node.waitForFailure(failureMalformed)
	require.Equal(t, "127.0.0.1:1", node.addresses.getStandby(candidate.self))
}

func TestActiveNodeThatAStandbyNamesMustProveTheMembersKey(t *testing.T) {
	standby, impostor, active := startNode(t, 9), startNode(t, 8), startNode(t, 1)
	node := startNode(t, 0, func(config *Config, _ *limits) {
		config.Addresses = []chain.AddressRecord{chain.SignAddress(active.config.Key, 0, standby.config.AdvertisedAddress)}
	})
	standby.AnnounceActiveNode(impostor.config.AdvertisedAddress)
	node.SetMesh(getKeys(0, 1))
	impostor.waitForFailure(failureHandshake)
	require.Nil(t, node.getConnection(active.self))
	record, _ := node.addresses.get(active.self)
	require.Equal(t, standby.config.AdvertisedAddress, record.Address)

	standby.AnnounceActiveNode(active.config.AdvertisedAddress)
	waitUntilConnected(t, node, active)
	record, _ = node.addresses.get(active.self)
	require.Equal(t, active.addresses.own, record)
}

package p2p

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestSimultaneousDialsConvergeOnOneConnection(t *testing.T) {
	const nodeCount = 12
	var nodes []*testNode
	var keys []chain.MemberKey
	for id := range nodeCount {
		nodes, keys = append(nodes, startNode(t, id)), append(keys, getKey(id))
	}
	var group sync.WaitGroup
	for _, node := range nodes {
		for _, other := range nodes {
			node.addresses.put(&other.addresses.own)
		}
	}
	for _, node := range nodes {
		group.Go(func() { node.SetMesh(keys) })
	}
	group.Wait()
	waitUntil(t, "both ends of each pair hold the same socket", func() bool {
		for index, node := range nodes {
			for _, other := range nodes[:index] {
				near, far := node.getConnection(other.self), other.getConnection(node.self)
				if near == nil || far == nil || near.socket.LocalAddr().String() != far.socket.RemoteAddr().String() {
					return false
				}
			}
		}
		return true
	})
	waitUntilConnected(t, nodes...)
	assert.Len(t, nodes[0].ListConnectedMembers(), nodeCount-1)
}

func TestRestartedPeerReplacesItsHalfOpenConnection(t *testing.T) {
	// Both key orders, because only one side arbitrates.
	for restartedID := range 2 {
		t.Run(fmt.Sprint(restartedID), func(t *testing.T) {
			survivor := startNode(t, 1-restartedID, withShortTimeouts)
			survivor.SetMesh(getKeys(0, 1))
			// The first instance neither answers nor closes its socket, as after a power loss.
			first := startNode(t, restartedID, withAddresses(survivor))
			first.SetMesh(getKeys(0, 1))
			waitUntilConnected(t, survivor, first)
			first.SetMesh(nil)
			first.stopAnswering(survivor)

			second := startNode(t, restartedID, withAddresses(survivor))
			second.SetMesh(getKeys(0, 1))
			waitUntil(t, "second connection", func() bool { return survivor.getConnectCount(second.self) == 2 })
			survivor.sendTo(second, []byte("after restart"))
			assert.Equal(t, "after restart", string(second.waitForMessages(1)[0]))
			assert.Empty(t, first.getReceived())
			assert.Nil(t, second.GetPeers()[survivor.self].Duplicate)
		})
	}
}

func TestClosedConnectionIsRedialed(t *testing.T) {
	first, second := startPair(t)
	first.getConnection(second.self).close(io.EOF)
	waitUntil(t, "redial", func() bool { return first.getConnectCount(second.self) > 1 && second.getConnectCount(first.self) > 1 })
}

func TestMismatchIsLoggedOnBothSides(t *testing.T) {
	for expected, configure := range map[string]configureFunc{
		"network ID":       func(config *Config, _ *limits) { config.NetworkID = chain.Hash{2} },
		"protocol version": func(config *Config, _ *limits) { config.protocolVersion = 1 },
	} {
		t.Run(expected, func(t *testing.T) {
			listener := startNode(t, 0)
			dialer := startNode(t, 1, configure, withAddresses(listener))
			dialer.SetMesh(getKeys(0))
			for _, node := range []*testNode{listener, dialer} {
				node.waitForFailure(failureMismatch)
				waitUntil(t, "warning", func() bool { return node.getLogs() != "" })
				assert.Contains(t, node.getLogs(), expected)
				assert.Zero(t, node.getConnectCount(listener.self)+node.getConnectCount(dialer.self))
			}
		})
	}
}

func TestDialerRefusesAnotherKey(t *testing.T) {
	other := startNode(t, 2)
	dialer := startNode(t, 0, func(config *Config, _ *limits) {
		config.Addresses = []chain.AddressRecord{chain.SignAddress(chaintest.NewKey(1), 1, other.config.AdvertisedAddress)}
	})
	dialer.SetMesh(getKeys(1))
	dialer.waitForFailure(failureHandshake)
	assert.Zero(t, dialer.getConnectCount(getKey(1))+dialer.getConnectCount(other.self))
}

func TestListenerRefusesAPreambleOfAnotherKey(t *testing.T) {
	listener, dialer := startNode(t, 0), startNode(t, 2)
	conn, err := net.Dial("tcp", listener.config.AdvertisedAddress)
	require.NoError(t, err)
	defer conn.Close()
	claimed := getKey(1)
	_, err = conn.Write(append([]byte(preambleMagic), claimed[:]...))
	require.NoError(t, err)
	require.Error(t, dialer.authenticate(t.Context(), conn, listener.self, true))
	listener.waitForFailure(failureHandshake)
	assert.Zero(t, listener.getConnectCount(claimed)+listener.getConnectCount(dialer.self))
}

func TestHooksReceiveThePeerKey(t *testing.T) {
	var mutex sync.Mutex
	calls := map[string]chain.MemberKey{}
	record := func(name string, peer chain.MemberKey) {
		mutex.Lock()
		defer mutex.Unlock()
		calls[name] = peer
	}
	startPair(t, func(config *Config, _ *limits) {
		config.Dial = func(ctx context.Context, peer chain.MemberKey, address string) (net.Conn, error) {
			record("dial", peer)
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
		config.WrapConn = func(conn net.Conn, peer chain.MemberKey) net.Conn {
			record(config.Key.PublicKey().String(), peer)
			return conn
		}
	})
	mutex.Lock()
	defer mutex.Unlock()
	assert.Equal(t, map[string]chain.MemberKey{"dial": getKey(0), getKey(0).String(): getKey(1), getKey(1).String(): getKey(0)}, calls)
}

func TestNewMembersFindEachOtherThroughAMember(t *testing.T) {
	member := startNode(t, 0)
	first, second := startNode(t, 1, withAddresses(member)), startNode(t, 2, withAddresses(member))
	first.SetMesh(getKeys(0))
	second.SetMesh(getKeys(0))
	waitUntil(t, "observers", func() bool { return member.GetStats().ConnectedNonMembers == 2 })
	assert.Len(t, member.addresses.getRecords(), 1, "records of non-members are not kept")

	first.SetMesh(getKeys(0, 1, 2))
	waitUntilConnected(t, member, first, second)
	member.SetMesh(getKeys(0, 1, 2))
	assert.Equal(t, 2, member.GetStats().ConnectedMembers)
	assert.Len(t, member.addresses.getRecords(), 3)
}

func TestMovedAddressIsLearnedAndPersisted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "addresses.json")
	oldListener := listenLoopback(t)
	defer oldListener.Close()
	configure := func(config *Config, _ *limits) {
		config.AddressFile = path
		config.Addresses = []chain.AddressRecord{chain.SignAddress(chaintest.NewKey(1), 1, oldListener.Addr().String())}
	}
	stationary := startNode(t, 0, configure)
	stationary.SetMesh(getKeys(0, 1))
	moved := startNode(t, 1, withAddresses(stationary))
	moved.SetMesh(getKeys(0, 1))
	waitUntilConnected(t, stationary, moved)
	moved.SetMesh(nil)
	stationary.Close()

	restarted := startNode(t, 0, configure)
	restarted.SetMesh(getKeys(0, 1))
	waitUntilConnected(t, restarted, moved)
}

func TestSeedIsDialedOutsideTheMesh(t *testing.T) {
	seed := startNode(t, 0)
	node := startNode(t, 1, func(config *Config, _ *limits) { config.Seeds = []chain.AddressRecord{seed.addresses.own} })
	node.SetMesh(getKeys(7))
	waitUntilConnected(t, seed, node)
}

func TestCorruptAddressFileIsIgnored(t *testing.T) {
	node := startNode(t, 0, func(config *Config, _ *limits) {
		require.NoError(t, os.WriteFile(config.AddressFile, []byte("{"), 0o600))
	})
	assert.Contains(t, node.getLogs(), "ignoring the saved peer addresses")
}

func TestInvalidAddressRecordClosesTheConnection(t *testing.T) {
	receiver, sender := startPair(t)
	receiver.SetMesh(getKeys(0, 1, 2))
	record := chain.SignAddress(chaintest.NewKey(2), 1, sender.config.AdvertisedAddress)
	record.Sequence++
	sender.getConnection(receiver.self).send(frame{frameAddressRecords, appendRecord(nil, &record)})
	receiver.waitForFailure(failureMalformed)
	_, isKnown := receiver.addresses.get(getKey(2))
	assert.False(t, isKnown)
}

func TestNonMembersAndIdleHandshakesCannotCrowdOutAMember(t *testing.T) {
	node := startNode(t, 0, func(_ *Config, limits *limits) { limits.nonMemberCount, limits.handshakeCount = 2, 4 })
	node.SetMesh(getKeys(0, 1))
	for id := 2; id < 6; id++ {
		startNode(t, id, withAddresses(node)).SetMesh(getKeys(0))
	}
	node.waitForFailure(failureAdmission)
	var idle []net.Conn
	for range 20 {
		conn, err := net.Dial("tcp", node.config.AdvertisedAddress)
		require.NoError(t, err)
		defer conn.Close()
		idle = append(idle, conn)
	}
	require.NoError(t, idle[0].SetReadDeadline(time.Now().Add(defaultLimits.handshakeTimeout/2)))
	_, err := idle[0].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF, "the oldest handshake is evicted")

	member := startNode(t, 1, withAddresses(node))
	member.SetMesh(getKeys(0, 1))
	waitUntilConnected(t, node, member)
	waitUntil(t, "two non-members", func() bool { return node.GetStats().ConnectedNonMembers == 2 })
}

func TestLimiterTableSeparatesKeys(t *testing.T) {
	table := limiterTable[int]{rate: 1e-6, burst: 2}
	table.takeToken(1)
	assert.True(t, table.hasToken(1))
	table.takeToken(1)
	assert.False(t, table.hasToken(1))
	assert.True(t, table.hasToken(2))
}

// Handshakes that are open at once have all passed hasToken before the first one pays.
func TestConcurrentHandshakesAreAllCharged(t *testing.T) {
	const handshakeCount = 128
	table := limiterTable[int]{rate: 1.0 / 3600, burst: 1}
	for range handshakeCount {
		table.takeToken(1)
	}
	assert.InDelta(t, 1-handshakeCount, table.limiters[1].Tokens(), 0.5)
}

package p2p

import (
	"bytes"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const testTimeout = 30 * time.Second

// testNode records a network's events and logs, and checks the order that Handler promises.
type testNode struct {
	*Network
	t testing.TB
	// readGate blocks Receive while it is locked.
	readGate sync.RWMutex
	// receiveCount includes the calls of Receive that readGate blocks.
	receiveCount atomic.Int64

	mutex         sync.Mutex
	connected     map[chain.MemberKey]bool
	connectCounts map[chain.MemberKey]int
	roundTrips    map[chain.MemberKey]time.Duration
	received      [][]byte
	logs          bytes.Buffer
}

type configureFunc func(*Config, *limits)

func getKey(id int) chain.MemberKey { return chaintest.NewKey(id).PublicKey() }

func getKeys(ids ...int) (keys []chain.MemberKey) {
	for _, id := range ids {
		keys = append(keys, getKey(id))
	}
	return keys
}

func listenLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

func startNode(t testing.TB, id int, configure ...configureFunc) *testNode {
	node := &testNode{t: t, connected: map[chain.MemberKey]bool{}, connectCounts: map[chain.MemberKey]int{},
		roundTrips: map[chain.MemberKey]time.Duration{}}
	listener, limits := listenLoopback(t), defaultLimits
	config := Config{
		Key: chaintest.NewKey(id), NetworkID: chain.Hash{1}, Release: fmt.Sprint("v", id), Listener: listener,
		AdvertisedAddress: listener.Addr().String(),
		AddressFile:       filepath.Join(t.TempDir(), "addresses.json"), Handler: node, Logger: slog.New(slog.NewTextHandler(node, nil)),
	}
	for _, apply := range configure {
		apply(&config, &limits)
	}
	var err error
	node.Network, err = startWithLimits(config, limits)
	require.NoError(t, err)
	t.Cleanup(node.Close)
	return node
}

// withAddresses gives a node the current records of others.
func withAddresses(others ...*testNode) configureFunc {
	return func(config *Config, _ *limits) {
		for _, other := range others {
			config.Addresses = append(config.Addresses, other.addresses.own)
		}
	}
}

// startPair returns two connected members. Only the second one can dial.
func startPair(t testing.TB, configure ...configureFunc) (first, second *testNode) {
	first = startNode(t, 0, configure...)
	second = startNode(t, 1, append(configure, withAddresses(first))...)
	first.SetMesh(getKeys(0, 1))
	second.SetMesh(getKeys(0, 1))
	waitUntilConnected(t, first, second)
	return first, second
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, 2*time.Millisecond, description)
}

// waitUntilConnected waits for a connection between each two of nodes.
func waitUntilConnected(t testing.TB, nodes ...*testNode) {
	t.Helper()
	for _, node := range nodes {
		for _, other := range nodes {
			waitUntil(t, "connection", func() bool { return node == other || node.isConnected(other.self) })
		}
	}
}

func (n *testNode) waitForFailure(reason failure) {
	n.t.Helper()
	waitUntil(n.t, "failure "+reason.Error(), func() bool { return n.GetStats().Failures[reason.Error()] > 0 })
}

func (n *testNode) waitForMessages(count int) [][]byte {
	n.t.Helper()
	waitUntil(n.t, "messages", func() bool { return len(n.getReceived()) >= count })
	return n.getReceived()
}

func (n *testNode) sendTo(peer *testNode, payload []byte) {
	n.Send(Message{To: []chain.MemberKey{peer.self}, Payload: payload})
}

func readLocked[T any](n *testNode, read func() T) T {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return read()
}

func (n *testNode) isConnected(peer chain.MemberKey) bool {
	return readLocked(n, func() bool { return n.connected[peer] })
}

func (n *testNode) getConnectCount(peer chain.MemberKey) int {
	return readLocked(n, func() int { return n.connectCounts[peer] })
}

func (n *testNode) getReceived() [][]byte {
	return readLocked(n, func() [][]byte { return slices.Clone(n.received) })
}

func (n *testNode) getLogs() string { return readLocked(n, n.logs.String) }

func (n *testNode) Write(line []byte) (int, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.logs.Write(line)
}

func (n *testNode) Connect(peer chain.MemberKey) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.connected[peer] = true
	n.connectCounts[peer]++
}

func (n *testNode) Disconnect(peer chain.MemberKey) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	assert.True(n.t, n.connected[peer], "Disconnect without Connect")
	n.connected[peer] = false
}

func (n *testNode) SetRoundTrip(peer chain.MemberKey, roundTrip time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.roundTrips[peer] = roundTrip
}

func (n *testNode) Receive(peer chain.MemberKey, payload []byte) {
	n.receiveCount.Add(1)
	n.readGate.RLock()
	defer n.readGate.RUnlock()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	assert.True(n.t, n.connected[peer], "Receive without Connect")
	n.received = append(n.received, slices.Clone(payload))
}

// blockReads blocks Receive until the returned function is called, or the test ends.
func (n *testNode) blockReads() (unblock func()) {
	n.readGate.Lock()
	unblock = sync.OnceFunc(n.readGate.Unlock)
	n.t.Cleanup(unblock)
	return unblock
}

// hookedConn calls beforeWrite before each write.
type hookedConn struct {
	net.Conn
	beforeWrite func()
}

func (c *hookedConn) Write(data []byte) (int, error) {
	c.beforeWrite()
	return c.Conn.Write(data)
}

func withWriteHook(beforeWrite func()) configureFunc {
	return func(config *Config, _ *limits) {
		config.WrapConn = func(conn net.Conn, _ chain.MemberKey) net.Conn { return &hookedConn{conn, beforeWrite} }
	}
}

func withShortTimeouts(_ *Config, limits *limits) {
	limits.monitorInterval, limits.idleTimeout, limits.answerTimeout = 10*time.Millisecond, 20*time.Millisecond, 100*time.Millisecond
}

// stopAnswering blocks the node's reader of the connection to peer, which stays open.
func (n *testNode) stopAnswering(peer *testNode) (resume func()) {
	resume = n.blockReads()
	previousCount := n.receiveCount.Load()
	peer.sendTo(n, nil)
	waitUntil(n.t, "a blocked reader", func() bool { return n.receiveCount.Load() > previousCount })
	return resume
}

// withoutPings suits tests that count frames or writes.
func withoutPings(_ *Config, limits *limits) { limits.proofBurst, limits.idleTimeout = 0, time.Hour }

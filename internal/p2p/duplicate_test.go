package p2p

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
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

// withDialGate blocks each dial until gate is closed, or the test ends.
func withDialGate(t *testing.T, gate <-chan struct{}) configureFunc {
	return func(config *Config, _ *limits) {
		config.Dial = func(_ context.Context, _ chain.MemberKey, address string) (net.Conn, error) {
			select {
			case <-gate:
			case <-t.Context().Done():
			}
			return new(net.Dialer).DialContext(t.Context(), "tcp", address)
		}
	}
}

func withLongAnswerTimeout(_ *Config, limits *limits) { limits.answerTimeout = testTimeout }

// The copy's handshake precedes both the restarted member's SetMesh and its dial. Each side is the arbiter once.
func TestRestartedMemberPrefersTheProcessAtTheSavedAddress(t *testing.T) {
	for id := range 2 {
		original := startNode(t, id)
		original.SetMesh(getKeys(0, 1))
		gate := make(chan struct{})
		restarted := startNode(t, 1-id, withAddresses(original), withLongAnswerTimeout, withDialGate(t, gate))
		duplicate := startNode(t, id, withAddresses(original, restarted))
		duplicate.SetMesh(getKeys(0, 1))
		isConnected := func() bool { return restarted.isConnected(original.self) }
		require.Never(t, isConnected, 300*time.Millisecond, 5*time.Millisecond)
		restarted.SetMesh(getKeys(0, 1))
		require.Never(t, isConnected, 100*time.Millisecond, 5*time.Millisecond)

		close(gate)
		for node, isRefused := range map[*testNode]bool{original: false, duplicate: true} {
			waitUntil(t, "the restarted member's report", func() bool { return node.GetPeers()[restarted.self].Duplicate != nil })
			require.Equal(t, isRefused, node.GetPeers()[restarted.self].Duplicate.IsRefused)
		}
	}
}

func TestRestartedMemberAcceptsAMovedPeerIfTheSavedAddressHangs(t *testing.T) {
	previous := startNode(t, 0)
	previous.Close()
	restarted := startNode(t, 1, withAddresses(previous), withShortTimeouts, withDialGate(t, nil))
	restarted.SetMesh(getKeys(0, 1))
	moved := startNode(t, 0, withAddresses(previous, restarted))
	moved.SetMesh(getKeys(0, 1))
	waitUntilConnected(t, restarted, moved)
	require.Equal(t, 1, moved.getConnectCount(restarted.self))
}

// After simultaneous dials, the original closes the pinged connection just before its other one is registered.
func TestReplacementOfAClosedConnectionIsPingedToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// A closed network registers nothing, so the connections need no sockets.
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		n, peer := &Network{ctx: ctx, limits: defaultLimits}, getKey(0)
		newClosedConnection := func() *connection {
			c := &connection{network: n, peer: peer, closed: make(chan struct{}), closeCause: errSuperseded}
			close(c.closed)
			return c
		}
		n.connections = map[chain.MemberKey]*connection{peer: newClosedConnection()}
		result := make(chan error, 1)
		go func() { result <- n.admitSession(t.Context(), newClosedConnection(), &hello{session: 1 << 32}) }()
		time.Sleep(10 * time.Millisecond)
		replacement := newClosedConnection()
		n.mutex.Lock()
		n.connections[peer] = replacement
		n.mutex.Unlock()
		require.ErrorIs(t, <-result, errSuperseded)
		require.NotNil(t, replacement.ping.answered)
	})
}

// The original reads the restarted member's connection only after its ping of the crashed process has timed out.
// Its longer answerTimeout stands for the round trip. Each side is the arbiter once.
func TestOriginalKeepsItsConnectionWhileItPingsACrashedProcess(t *testing.T) {
	withAnswerTimeout := func(timeout time.Duration) configureFunc {
		return func(_ *Config, limits *limits) { limits.answerTimeout = timeout }
	}
	for id := range 2 {
		original := startNode(t, id, withAnswerTimeout(2300*time.Millisecond))
		original.SetMesh(getKeys(0, 1))
		crashed := startNode(t, 1-id, withAddresses(original))
		crashed.SetMesh(getKeys(0, 1, 2))
		waitUntilConnected(t, original, crashed)
		// A refused process answers no ping, like a half-open connection.
		crashed.storeDuplicateReport(getKey(2), &DuplicateReport{IsRefused: true})
		time.Sleep(original.limits.answerTimeout)

		restarted := startNode(t, 1-id, withAddresses(original), withAnswerTimeout(2*time.Second))
		duplicate := startNode(t, id, withAddresses(original, restarted))
		duplicate.SetMesh(getKeys(0, 1))
		restarted.SetMesh(getKeys(0, 1))
		for node, isRefused := range map[*testNode]bool{original: false, duplicate: true} {
			waitUntil(t, "the restarted member's report", func() bool { return node.GetPeers()[restarted.self].Duplicate != nil })
			require.Equal(t, isRefused, node.GetPeers()[restarted.self].Duplicate.IsRefused)
		}
	}
}

// The earlier session still answers pings, as a node does that is cut off from its signer. Each side is the arbiter once.
func TestLaterSessionOfOneSignerReplacesTheEarlierOne(t *testing.T) {
	for id := range 2 {
		member := startNode(t, 1-id, withLongAnswerTimeout)
		startSession := func(session uint64) *testNode {
			node := startNode(t, id, withAddresses(member), func(config *Config, _ *limits) { config.Session = session })
			node.SetMesh(getKeys(0, 1))
			return node
		}
		earlier := startSession(7<<32 + 1)
		waitUntilConnected(t, member, earlier)
		later := startSession(7<<32 + 2)
		waitUntilConnected(t, member, later)
		waitUntil(t, "the end of the earlier connection", func() bool { return !earlier.isConnected(member.self) })

		otherSigner := startSession(8<<32 + 3)
		waitUntil(t, "the refusal of another signer's node", func() bool { return otherSigner.GetPeers()[member.self].Duplicate != nil })
		// The earlier session redials meanwhile.
		require.Never(t, func() bool { return member.getConnectCount(later.self) > 2 }, 3*minRedialDelay, time.Millisecond)
		require.Equal(t, uint64(7<<32+2), member.getConnection(later.self).session)
	}
}

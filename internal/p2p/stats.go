package p2p

import (
	"sync/atomic"

	"github.com/pico-markets/oracle/chain"
)

type counters struct {
	sentMessages, sentBytes, receivedMessages, receivedBytes atomic.Uint64
	failures                                                 [failureCount]atomic.Uint64
}

// Stats is a snapshot of a network's counters. Bytes are frames, without TLS and TCP overhead.
type Stats struct {
	MeshSize, ConnectedMembers, ConnectedNonMembers          int
	SentMessages, SentBytes, ReceivedMessages, ReceivedBytes uint64
	// Failures counts refused and closed connections by a few fixed reasons.
	Failures map[string]uint64
}

// GetStats returns the current counters.
func (n *Network) GetStats() Stats {
	stats := Stats{
		SentMessages: n.counters.sentMessages.Load(), SentBytes: n.counters.sentBytes.Load(),
		ReceivedMessages: n.counters.receivedMessages.Load(), ReceivedBytes: n.counters.receivedBytes.Load(),
		Failures: map[string]uint64{},
	}
	for reason, name := range failureNames {
		stats.Failures[name] = n.counters.failures[reason].Load()
	}
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	stats.MeshSize = len(n.mesh)
	now := getMonotonicTime()
	for _, c := range n.connections {
		if !c.isMember.Load() {
			stats.ConnectedNonMembers++
		} else if !c.isUnresponsive(now) {
			stats.ConnectedMembers++
		}
	}
	return stats
}

// ListConnectedMembers returns the connected peers of the mesh that answer, in no particular order.
func (n *Network) ListConnectedMembers() (keys []chain.MemberKey) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	for key, c := range n.connections {
		if c.isMember.Load() && !c.isUnresponsive(getMonotonicTime()) {
			keys = append(keys, key)
		}
	}
	return keys
}

package p2p

import (
	"bytes"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"time"
)

// pingState is a connection's outstanding ping. Its nonce is unpredictable, so the pong proves that the
// peer was running after sentAt, and cannot arrive sooner than the real round trip allows.
type pingState struct {
	mutex  sync.Mutex
	nonce  [8]byte
	sentAt time.Duration
	// answered is closed by the pong. It is nil while no ping is outstanding.
	answered chan struct{}
}

// sendPing replaces the outstanding ping, and returns a channel that the pong closes.
func (c *connection) sendPing() <-chan struct{} {
	p := &c.ping
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.answered == nil {
		p.answered = make(chan struct{})
	}
	rand.Read(p.nonce[:])
	p.sentAt = getMonotonicTime()
	// Sending under the lock keeps the newest nonce last on the wire.
	c.send(frame{framePing, bytes.Clone(p.nonce[:])})
	return p.answered
}

func (c *connection) answerPing(nonce []byte) error {
	if len(nonce) != len(c.ping.nonce) {
		return failureMalformed.wrap("ping has %d bytes, expected %d", len(nonce), len(c.ping.nonce))
	}
	// Without the pong, the peer's admitSession replaces this process with the one that others have kept.
	if !c.network.hasExcludedPeer() {
		c.send(frame{framePong, bytes.Clone(nonce)})
	}
	return nil
}

// receivePong ignores the answer to a replaced ping.
func (c *connection) receivePong(nonce []byte) {
	p := &c.ping
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.answered != nil && bytes.Equal(nonce, p.nonce[:]) {
		now := getMonotonicTime()
		c.clock.addProvenSample(now, now-p.sentAt)
		close(p.answered)
		p.answered = nil
	}
}

// PingIdleMembers pings each peer of the mesh that has been silent for idleTime, unless it already owes an answer.
func (n *Network) PingIdleMembers(idleTime time.Duration) {
	n.mutex.RLock()
	connections := slices.Collect(maps.Values(n.connections))
	n.mutex.RUnlock()
	for _, c := range connections {
		if c.isMember.Load() && getMonotonicTime()-time.Duration(c.receivedAt.Load()) >= idleTime && !c.ping.isOutstanding() {
			c.sendPing()
		}
	}
}

func (p *pingState) isOutstanding() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.answered != nil
}

package p2p

import (
	"bytes"
	"crypto/rand"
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

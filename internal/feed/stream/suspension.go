package stream

import "time"

// The handler has one heartbeat, the oldest of the active connections. A connection that would delay it for the others is
// suspended: its quotes are withdrawn, and it stays open until it answers or its ping times out.

// After suspensionTickCount ticks without a pong, the heartbeat is 2.75 s old. Package feed expires it at 3 s.
const (
	suspensionTickInterval = 250 * time.Millisecond
	suspensionTickCount    = 7
)

// suspendUnlessAnswered counts ticks, like watchPing, so that a pause of this process suspends nothing.
func (c *connection) suspendUnlessAnswered(answered <-chan struct{}, pingSentAt time.Time) {
	ticker := time.NewTicker(suspensionTickInterval)
	defer ticker.Stop()
	for tickCount := 1; ; tickCount++ {
		select {
		case <-answered:
			return
		case <-ticker.C:
		}
		if tickCount >= suspensionTickCount {
			c.suspendQuotes(pingSentAt)
		}
	}
}

// suspendQuotes does nothing unless another connection has answered a ping that was sent after pingSentAt.
func (c *connection) suspendQuotes(pingSentAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isActive() || c.decoder.isSuspended || !c.client.hasConfirmationAfter(pingSentAt) {
		return
	}
	c.withdrawQuotes()
	c.decoder.isSuspended = true
	c.client.setActive(c, false)
	c.client.sendHeartbeat()
}

// resumeQuotes follows the answer to the ping of sentAt, and waits for the end of the backlog. It requires c.mutex.
func (c *connection) resumeQuotes(sentAt time.Time) {
	if !c.isActive() || !c.decoder.isSuspended || time.Since(sentAt) > maxCurrentLag && c.client.hasConfirmationAfter(sentAt) {
		return
	}
	c.decoder.isSuspended = false
	c.client.setActive(c, true)
	now := time.Now()
	for _, state := range c.decoder.symbols {
		c.decoder.publishWithheldState(state, now)
	}
}

func (c *Client) hasConfirmationAfter(at time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for active := range c.activeConnections {
		if active.confirmedAt.After(at) {
			return true
		}
	}
	return false
}

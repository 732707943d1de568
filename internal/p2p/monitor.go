package p2p

import (
	"sync"
	"time"

	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// idleTimeoutPerPeer limits a large mesh, in which not every pair of members talks in each round, to 100 pings a second.
	idleTimeoutPerPeer = 10 * time.Millisecond
	// minPause is the shortest delay of a reader that earns a backlogCredit.
	minPause = time.Second
	// maxBacklogCredit is the write timeout: after a longer pause, a peer with a large backlog has closed its connection.
	maxBacklogCredit = 20 * time.Second
)

// monitorPeers pings idle members. An open socket says nothing about a peer, because the kernel of a
// stopped process keeps acknowledging.
func (n *Network) monitorPeers() {
	for previousCount := 0; ctxtime.Sleep(n.ctx, n.limits.monitorInterval); {
		_, resumedAt := n.pauses.getLatestPause(n.limits.monitorInterval)
		n.closeStalledConnections(resumedAt)
		idle, unresponsiveCount := n.findIdleMembers()
		for _, c := range idle {
			c.idlePingAt.Store(int64(getMonotonicTime()))
			c.sendPing()
		}
		if unresponsiveCount != previousCount {
			previousCount = unresponsiveCount
			n.peersChanged.Notify()
		}
	}
}

// closeStalledConnections causes a redial if a proxy has stopped forwarding. A halted chain sends too little to
// fill the socket's buffers, which the write timeout depends on. Before resumedAt, this process could read no answer.
func (n *Network) closeStalledConnections(resumedAt time.Duration) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	now, timeout := getMonotonicTime(), n.limits.writeTimeout
	for _, c := range n.connections {
		if c.isUnresponsive(now) && now-max(time.Duration(c.idlePingAt.Load()), resumedAt) >= timeout {
			c.close(failureWriteTimeout.wrap("the peer has not answered a ping for %s", timeout))
		}
	}
}

// findIdleMembers leaves out the members that already owe an answer.
func (n *Network) findIdleMembers() (idle []*connection, unresponsiveCount int) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	now, timeout := getMonotonicTime(), max(n.limits.idleTimeout, time.Duration(len(n.mesh))*idleTimeoutPerPeer)
	for _, c := range n.connections {
		switch receivedAt := c.receivedAt.Load(); {
		case c.isUnresponsive(now):
			unresponsiveCount++
		case c.isMember.Load() && c.idlePingAt.Load() < receivedAt && now-time.Duration(receivedAt) >= timeout:
			idle = append(idle, c)
		}
	}
	return idle, unresponsiveCount
}

func (c *connection) isUnresponsive(now time.Duration) bool {
	pingAt := c.idlePingAt.Load()
	return pingAt > c.receivedAt.Load() && now-time.Duration(pingAt) >= c.network.limits.answerTimeout
}

// pauseDetector finds the intervals in which this process did not run.
type pauseDetector struct {
	mutex                          sync.Mutex
	calledAt, startedAt, resumedAt time.Duration
}

// getLatestPause must be called at least once per interval. Whichever goroutine resumes first finds the pause.
func (d *pauseDetector) getLatestPause(interval time.Duration) (startedAt, resumedAt time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := getMonotonicTime()
	if d.calledAt != 0 && now-d.calledAt > interval+minPause {
		d.startedAt, d.resumedAt = d.calledAt, now
	}
	d.calledAt = now
	return d.startedAt, d.resumedAt
}

// backlogCredit exempts what a member could send at its rates while the reader was paused. Token
// buckets see such a backlog arrive at once. Only this node's own delay earns credit, so a peer
// cannot save it up by staying silent.
type backlogCredit struct {
	seconds              float64
	resumedAt, expiresAt time.Duration
}

// addPause counts each pause once.
func (b *backlogCredit) addPause(startedAt, resumedAt time.Duration) {
	if duration := min(resumedAt-startedAt, maxBacklogCredit); duration >= minPause && resumedAt > b.resumedAt {
		b.seconds, b.resumedAt, b.expiresAt = duration.Seconds(), resumedAt, resumedAt+duration
	}
}

// spend reports whether the credit covers a frame that uses the peer's rates for seconds.
func (b *backlogCredit) spend(now time.Duration, seconds float64) bool {
	isCovered := now < b.expiresAt && b.seconds >= seconds
	if isCovered {
		b.seconds -= seconds
	}
	return isCovered
}

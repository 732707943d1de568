package p2p

import (
	"cmp"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// trimIntervalBytes is how far the queues can exceed their shared budgets.
const trimIntervalBytes = 128 << 10

// backlog is the memory that one send queue holds by itself.
type backlog struct {
	connection *connection
	bytes      int
	// since is when the socket fell behind.
	since time.Duration
}

// GetBacklog returns the bytes that are queued for peer alone, and their sum over its group: the
// members or the non-members.
func (n *Network) GetBacklog(peer chain.MemberKey) (peerBytes, groupBytes int) {
	c := n.getConnection(peer)
	if c == nil {
		return 0, 0
	}
	_, groupBytes = n.listBacklogs(c.isMember.Load())
	return c.getBacklog().bytes, groupBytes
}

func (c *connection) getBacklog() backlog {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return backlog{c, c.queue.ownBytes, c.queue.claimedAt}
}

func (n *Network) listBacklogs(isMember bool) (backlogs []backlog, totalBytes int) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	for _, c := range n.connections {
		if b := c.getBacklog(); b.bytes > 0 && c.isMember.Load() == isMember {
			backlogs, totalBytes = append(backlogs, b), totalBytes+b.bytes
		}
	}
	return backlogs, totalBytes
}

// trimQueues scans the connections once per trimIntervalBytes, however small the messages are.
func (n *Network) trimQueues() {
	if n.untrimmedBytes.Load() >= trimIntervalBytes {
		n.untrimmedBytes.Store(0)
		n.trimGroup(true, n.limits.allMembersQueueBytes)
		n.trimGroup(false, n.limits.allNonMembersQueueBytes)
	}
}

// trimGroup closes the connections with the oldest backlog until the group's queues fit budgetBytes.
func (n *Network) trimGroup(isMember bool, budgetBytes int) {
	backlogs, totalBytes := n.listBacklogs(isMember)
	slices.SortFunc(backlogs, func(a, b backlog) int { return cmp.Compare(a.since, b.since) })
	for ; totalBytes > budgetBytes; backlogs = backlogs[1:] {
		backlogs[0].connection.close(failureQueueOverflow.wrap("the send queues hold %d bytes, their shared limit is %d", totalBytes,
			budgetBytes))
		totalBytes -= backlogs[0].bytes
	}
}

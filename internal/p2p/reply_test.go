package p2p

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// replyFixture is a server that has asked peers 1 to 3 for a large reply, in that order. It has memory for two.
type replyFixture struct {
	server *testNode
	peers  []*testNode
}

const unfinishedBytes = 2*memberSlotBytes - 1024

func newReplyFixture(t *testing.T, areMembers bool) *replyFixture {
	f := &replyFixture{server: startNode(t, 0, func(_ *Config, limits *limits) {
		limits.allMembersReplyBytes, limits.largeReplyCount = 4*memberSlotBytes, 2
	})}
	if areMembers {
		f.server.SetMesh(getKeys(1, 2, 3))
	}
	for id := 1; id <= 3; id++ {
		peer := startNode(t, id, withAddresses(f.server))
		peer.SetMesh(getKeys(0))
		waitUntilConnected(t, f.server, peer)
		f.server.Send(Message{To: getKeys(id), ExpectsLargeReply: true})
		f.peers = append(f.peers, peer)
	}
	return f
}

// sendFrame waits until the server has read the frame, and returns the sizes of the messages that it completed.
func (f *replyFixture) sendFrame(peerIndex int, kind frameKind, size int) (sizes []int) {
	peer, previousCount := f.peers[peerIndex], len(f.server.getReceived())
	if c := peer.getConnection(f.server.self); c != nil {
		c.send(frame{kind, make([]byte, size)})
		// The marker is urgent, and would overtake a bulk frame that is still queued.
		waitUntil(f.server.t, "an empty send queue", func() bool {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return c.queue.bytes == 0
		})
	}
	peer.sendTo(f.server, []byte("marker"))
	waitUntil(f.server.t, "marker", func() bool {
		received := f.server.getReceived()
		return len(received) > previousCount && string(received[len(received)-1]) == "marker"
	})
	received := f.server.getReceived()
	for _, payload := range received[previousCount : len(received)-1] {
		sizes = append(sizes, len(payload))
	}
	return sizes
}

func TestUnfinishedRepliesDisplaceOnlyThatOfTheOldestRequest(t *testing.T) {
	for name, areMembers := range map[string]bool{"members": true, "non-members": false} {
		t.Run(name, func(t *testing.T) {
			f := newReplyFixture(t, areMembers)
			for _, peerIndex := range []int{2, 0, 1} {
				f.sendFrame(peerIndex, frameBulkPart, unfinishedBytes)
			}
			assert.Equal(t, []int{unfinishedBytes + 1}, f.sendFrame(2, frameBulkEnd, 1))
			assert.Empty(t, f.sendFrame(0, frameBulkEnd, 1))
			assert.Equal(t, []int{7}, f.sendFrame(0, frameBulkEnd, 7), "the message after a discarded one is intact")

			f.server.Send(Message{To: getKeys(1), ExpectsLargeReply: true})
			f.sendFrame(0, frameBulkPart, unfinishedBytes)
			assert.Equal(t, []int{unfinishedBytes + 1}, f.sendFrame(0, frameBulkEnd, 1))
			assert.Equal(t, []int{unfinishedBytes + 1}, f.sendFrame(1, frameBulkEnd, 1), "a finished reply has freed its memory")
			for _, peer := range f.peers {
				assert.Equal(t, 1, f.server.getConnectCount(peer.self))
			}
		})
	}
}

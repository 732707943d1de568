package p2p

import (
	"io"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/internal/support/slotpool"
)

// memberSlotBytes is the unit in which members share allMembersReplyBytes. They are charged by size,
// so that retries on a slow link do not evict the reply that is nearly complete.
const memberSlotBytes = 256 << 10

// largeReply is an unfinished message above the size limit. A peer that claims a later height is asked
// for rounds, so any peer can start one. When they exceed their shared memory, the reply to the oldest
// request is discarded. Its connection stays open, and the request times out.
type largeReply struct {
	connection *connection
	// size counts discarded bytes too.
	size int
	// pool holds slot up to slotCount times.
	pool      *slotpool.Pool
	slot      slotpool.Slot
	slotCount int

	mutex sync.Mutex
	// chunks is nil once the reply is discarded.
	chunks [][]byte
}

// newLargeReply takes ownership of prefix, the bytes that have already arrived.
func (c *connection) newLargeReply(prefix []byte) *largeReply {
	r := &largeReply{connection: c, size: len(prefix), pool: &c.network.admission.memberReplies, chunks: [][]byte{prefix}}
	r.slot = slotpool.Slot{Evict: r.discard, RequestedAt: time.Duration(c.replyRequestedAt.Load())}
	// Members share one source, so the oldest request is evicted and not the largest reply.
	if !c.isMember.Load() {
		r.pool, r.slot.Source = &c.network.admission.nonMemberReplies, c.slot.Source
	}
	return r
}

// readPart appends the next size bytes of the connection.
func (r *largeReply) readPart(size int) error {
	for end := r.size + size; r.size < end; {
		r.reserveSlots()
		chunk := make([]byte, min(end-r.size, readChunkBytes))
		if _, err := io.ReadFull(r.connection.tls, chunk); err != nil {
			return err
		}
		r.size += len(chunk)
		r.mutex.Lock()
		if r.chunks != nil {
			r.chunks = append(r.chunks, chunk)
		}
		r.mutex.Unlock()
	}
	return nil
}

// reserveSlots can discard this reply or another.
func (r *largeReply) reserveSlots() {
	n := r.connection.network
	count, limit := 1, n.limits.largeReplyCount
	if r.pool == &n.admission.memberReplies {
		count, limit = r.size/memberSlotBytes+1, n.limits.allMembersReplyBytes/memberSlotBytes
	}
	for ; r.slotCount < count && r.getChunks() != nil; r.slotCount++ {
		r.pool.Acquire(&r.slot, limit)
	}
}

func (r *largeReply) getChunks() [][]byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.chunks
}

func (r *largeReply) discard() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.chunks = nil
}

// finish delivers the reply unless it was discarded.
func (r *largeReply) finish() error {
	defer r.release()
	payload := slices.Concat(r.getChunks()...)
	if r.discard(); len(payload) == 0 {
		return nil
	}
	return r.connection.deliver(frameBulkEnd, payload)
}

// release accepts a nil r.
func (r *largeReply) release() {
	if r != nil {
		r.pool.Release(&r.slot)
	}
}

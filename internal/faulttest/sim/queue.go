package sim

import (
	"container/heap"
	"time"

	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// event is a callback if run is set, else a delivery if message is set, else a node's timer.
type event struct {
	at       time.Duration
	sequence uint64
	run      func()
	message  *wire.Message
	from, to int16
	// connection is the link's connection number when the message was sent.
	connection   uint32
	byteCount    int32
	startsPacket bool
	// isRead means that the receiver's limits have admitted the message.
	isRead bool
}

// eventQueue orders events by time, and then by insertion.
type eventQueue struct {
	events   []event
	sequence uint64
}

func (q *eventQueue) Len() int { return len(q.events) }

func (q *eventQueue) Less(i, j int) bool {
	a, b := &q.events[i], &q.events[j]
	return a.at < b.at || a.at == b.at && a.sequence < b.sequence
}

func (q *eventQueue) Swap(i, j int) { q.events[i], q.events[j] = q.events[j], q.events[i] }

func (q *eventQueue) Push(value any) { q.events = append(q.events, value.(event)) }

// Pop returns nil, because boxing the event would allocate. removeFirst reads it beforehand.
func (q *eventQueue) Pop() any {
	q.events = q.events[:len(q.events)-1]
	return nil
}

// insertEvent is heap.Push without the allocation.
func (q *eventQueue) insertEvent(e event) {
	q.sequence++
	e.sequence = q.sequence
	q.events = append(q.events, e)
	heap.Fix(q, len(q.events)-1)
}

func (q *eventQueue) removeFirst() event {
	first := q.events[0]
	heap.Pop(q)
	return first
}

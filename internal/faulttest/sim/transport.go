package sim

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// As in package p2p, floodGap ends a run of delayed reads, and a paused reader catches up on at most maxBacklogCredit of frames.
const (
	floodGap         = time.Second
	maxBacklogCredit = 20 * time.Second
)

// reader applies the transport's limits to one peer's messages. Its token buckets outlive a connection.
type reader struct {
	frames, bytes tokenBucket
	// readAt is the time at which the previous message was read.
	readAt time.Duration
	// The current run of reads that the frame rate delays.
	floodStartedAt, floodEndsAt time.Duration
}

// tokenBucket holds the time at which it is full again. It is a tenth of the size of a rate.Limiter,
// which matters with one per pair of 1,000 nodes.
type tokenBucket time.Duration

// takeTokens returns the time, from now on, at which count tokens are available.
func (b *tokenBucket) takeTokens(now time.Duration, count int, rate float64, burst int) time.Duration {
	*b = tokenBucket(max(time.Duration(*b), now) + time.Duration(float64(min(count, burst))/rate*1e9))
	return max(now, time.Duration(*b)-time.Duration(float64(burst)/rate*1e9))
}

func (s *simulation) getSizeLimit(message *wire.Message) int {
	if message.IsLargeReply() {
		return p2p.MaxReplyBytes
	}
	return s.readLimits.MessageBytes
}

// throttleRead returns the time at which the receiver reads delivery, or false if it closes the connection instead.
func (s *simulation) throttleRead(delivery *event) (readAt time.Duration, ok bool) {
	from, to, limits := s.nodes[delivery.from], s.nodes[delivery.to], &s.readLimits
	end := &to.links[from.index]
	if end.isClosing {
		return 0, false
	}
	r := &end.reader
	startAt := max(s.now, r.readAt)
	r.readAt = r.frames.takeTokens(startAt, 1, limits.FrameRate, limits.FrameBurst)
	if r.readAt > startAt {
		if startAt > r.floodEndsAt {
			r.floodStartedAt = startAt
		}
		r.floodEndsAt = r.readAt + floodGap
		end.isClosing = startAt-r.floodStartedAt > limits.FloodTimeout
	}
	if !delivery.message.IsLargeReply() {
		r.readAt = max(r.readAt, r.bytes.takeTokens(startAt, int(delivery.byteCount), limits.ByteRate, limits.ByteBurst))
	}
	end.isClosing = end.isClosing || int(delivery.byteCount) > s.getSizeLimit(delivery.message)
	if !end.isClosing {
		return r.readAt, true
	}
	s.schedule(startAt, func() {
		if end.connection == delivery.connection {
			s.tracef(to, "closes the connection to %s, which exceeds a limit of the transport", from.name)
			s.result.Events["connection closed at a limit"]++
			s.reconnect(to, from)
		}
	})
	return 0, false
}

// trimBacklog discards what a long pause has queued beyond the credit. The transport closes such a connection as a flood.
func (s *simulation) trimBacklog(n *node) {
	limit := s.readLimits.FrameBurst + int(s.readLimits.FrameRate*(maxBacklogCredit+s.readLimits.FloodTimeout).Seconds())
	counts := map[*node]int{}
	n.inbox = slices.DeleteFunc(n.inbox, func(in input) bool {
		counts[in.peer]++
		return in.kind == inputMessage && counts[in.peer] > limit
	})
	for _, peer := range s.nodes {
		if counts[peer] > limit {
			s.reconnect(n, peer)
		}
	}
}

func (s *simulation) reconnect(a, b *node) {
	s.closeLink(a, b)
	s.closeLink(b, a)
	s.dialPeer(a, b)
}

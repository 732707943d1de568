package p2p

import (
	"math"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/chain"
)

// minThrottleDelay lets tokens accumulate, so that a flood costs few wake-ups.
const minThrottleDelay = 50 * time.Millisecond

// ReadLimits are what a node accepts from one peer. Rates are per second.
type ReadLimits struct {
	FrameRate, ByteRate   float64
	FrameBurst, ByteBurst int
	// MessageBytes is the size of the largest message that needs no request.
	MessageBytes int
	// FloodTimeout is how long a member can exceed FrameRate before its connection is closed.
	FloodTimeout time.Duration
}

// GetReadLimits returns the limits that a node with meshSize peers applies to a member or a non-member.
func GetReadLimits(period time.Duration, meshSize int, isMember bool) ReadLimits {
	all := newLimits(period)
	if isMember {
		return all.getReadLimits(&all.member, meshSize)
	}
	return all.getReadLimits(&all.nonMember, meshSize)
}

func (l *limits) getReadLimits(peer *peerLimits, meshSize int) ReadLimits {
	meshSizeRoot := rate.Limit(math.Sqrt(float64(meshSize)))
	return ReadLimits{
		FrameRate: float64(max(peer.frameRate, meshSizeRoot*peer.forwardedFrameRate)),
		ByteRate:  float64(max(peer.readRate, meshSizeRoot*peer.forwardedReadRate)),
		// The answer to a request for entries has one frame per member.
		FrameBurst: peer.frameBurst + meshSize/2, ByteBurst: peer.readBurst,
		MessageBytes: max(peer.messageBytes, peer.messageBytesPerMember*meshSize), FloodTimeout: l.floodTimeout,
	}
}

// readThrottle holds one reader's token buckets, and the inputs that they were built from.
type readThrottle struct {
	limits        *peerLimits
	meshSize      int64
	bytes, frames *rate.Limiter
	credit        backlogCredit
}

// getThrottle returns the token buckets of a peer in the mesh, or new ones for a non-member.
func (n *Network) getThrottle(peer chain.MemberKey) *readThrottle {
	if d := n.getDialer(peer); d != nil {
		return &d.throttle
	}
	return new(readThrottle)
}

// ExemptReply exempts the next MaxReplyBytes of large bulk messages of peer from the read rates.
func (n *Network) ExemptReply(peer chain.MemberKey) {
	if c := n.getConnection(peer); c != nil {
		c.unthrottledBytes.Store(MaxReplyBytes)
	}
}

// waitForSharedReadRate delays a non-member's first read by the debt of all non-members. A frame is charged after it is read,
// so that debt is then at most one frame per slot, however often non-members reconnect.
func (c *connection) waitForSharedReadRate() error {
	if c.isMember.Load() {
		return nil
	}
	return c.sleepUnlessClosed(reserveTokens(c.network.admission.nonMemberReads, time.Now(), 0))
}

// throttleRead delays the next read while the peer exceeds a rate, which pushes back on the sender
// through TCP. An error ends the connection.
func (c *connection) throttleRead(kind frameKind, size int) error {
	t := c.throttle
	if limits, meshSize := c.getLimits(), c.network.meshSize.Load(); limits != t.limits || meshSize != t.meshSize {
		read := c.network.limits.getReadLimits(limits, int(meshSize))
		t.limits, t.meshSize = limits, meshSize
		t.bytes, t.frames = rate.NewLimiter(rate.Limit(read.ByteRate), read.ByteBurst),
			rate.NewLimiter(rate.Limit(read.FrameRate), read.FrameBurst)
	}
	// Only full parts are exempt, so that an exemption admits no flood of small frames.
	if kind == frameBulkPart && size == batchBytes && c.unthrottledBytes.Add(-batchBytes) >= 0 {
		return c.sleepUnlessClosed(0)
	}
	t.credit.addPause(c.network.pauses.getLatestPause(c.network.limits.monitorInterval))
	if c.isMember.Load() && t.credit.spend(getMonotonicTime(), max(1/float64(t.frames.Limit()), float64(size)/float64(t.bytes.Limit()))) {
		return c.sleepUnlessClosed(0)
	}
	now := time.Now()
	delay := reserveTokens(t.frames, now, 1)
	if !c.isMember.Load() {
		delay = max(delay, reserveTokens(c.network.admission.nonMemberReads, now, size+frameCostBytes))
	} else if timeout := c.network.limits.floodTimeout; delay > 0 && c.flood.addDelay(getMonotonicTime(), delay) > timeout {
		return failureFlood.wrap("the peer has exceeded its frame rate for %s", timeout)
	}
	return c.sleepUnlessClosed(max(delay, reserveTokens(t.bytes, now, size)))
}

// floodInterval is a run of delayed reads with gaps below floodGap.
type floodInterval struct{ startedAt, endsAt time.Duration }

const floodGap = time.Second

// addDelay returns how long the interval has lasted at now.
func (f *floodInterval) addDelay(now, delay time.Duration) time.Duration {
	if now > f.endsAt {
		f.startedAt = now
	}
	f.endsAt = now + delay + floodGap
	return now - f.startedAt
}

func (c *connection) sleepUnlessClosed(delay time.Duration) error {
	if delay > 0 {
		select {
		case <-time.After(max(delay, minThrottleDelay)):
		case <-c.closed:
		}
	}
	select {
	case <-c.closed:
		return net.ErrClosed
	default:
		return nil
	}
}

// reserveTokens returns the delay until limiter has count tokens.
func reserveTokens(limiter *rate.Limiter, now time.Time, count int) time.Duration {
	// AllowN does not allocate.
	if count = min(count, limiter.Burst()); limiter.AllowN(now, count) {
		return 0
	}
	return limiter.ReserveN(now, count).DelayFrom(now)
}

package p2p

import (
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/chain"
)

// minThrottleDelay lets tokens accumulate, so that a flood costs few wake-ups.
const minThrottleDelay = 50 * time.Millisecond

// maxReadPause is about the duration of a round under faults.
const maxReadPause = 2 * time.Second

// readThrottle holds one reader's token buckets, and the inputs that they were built from.
type readThrottle struct {
	limits        *peerLimits
	meshSize      int64
	bytes, frames *rate.Limiter
	// pausedUntil is a monotonic time; see PauseReads.
	pausedUntil atomic.Int64
}

// getThrottle returns the token buckets of a peer in the mesh, or new ones for an outsider.
func (n *Network) getThrottle(peer chain.MemberKey) *readThrottle {
	if d := n.getDialer(peer); d != nil {
		return &d.throttle
	}
	return new(readThrottle)
}

// PauseReads stops reading from a peer in the mesh for half a period, or maxReadPause if that is less.
func (n *Network) PauseReads(peer chain.MemberKey) {
	n.getThrottle(peer).pausedUntil.Store(int64(getMonotonicTime() + min(n.config.Period/2, maxReadPause)))
}

// ExemptReply exempts the next MaxReplyBytes of large bulk messages of peer from the read rates.
func (n *Network) ExemptReply(peer chain.MemberKey) {
	if c := n.getConnection(peer); c != nil {
		c.unthrottledBytes.Store(MaxReplyBytes)
	}
}

// throttleRead delays the next read while the peer exceeds a rate, which pushes back on the sender
// through TCP. It returns false once the connection is closed.
func (c *connection) throttleRead(t *readThrottle, kind frameKind, size int) bool {
	if limits, meshSize := c.getLimits(), c.network.meshSize.Load(); limits != t.limits || meshSize != t.meshSize {
		// The answer to a request for entries has one frame per member.
		frameBurst := limits.frameBurst + int(meshSize/2)
		groupSize := rate.Limit(math.Sqrt(float64(meshSize)))
		t.limits, t.meshSize = limits, meshSize
		t.bytes = rate.NewLimiter(max(limits.readRate, groupSize*limits.relayedReadRate), limits.readBurst)
		t.frames = rate.NewLimiter(max(limits.frameRate, groupSize*limits.relayedFrameRate), frameBurst)
	}
	// Only full parts are exempt, so that an exemption admits no flood of small frames.
	if kind != frameBulkPart || size != batchBytes || c.unthrottledBytes.Add(-batchBytes) < 0 {
		now := time.Now()
		delay := max(reserveTokens(t.bytes, now, size), reserveTokens(t.frames, now, 1), time.Duration(t.pausedUntil.Load())-now.Sub(processStart))
		if !c.isMember.Load() {
			delay = max(delay, reserveTokens(c.network.admission.outsiderReads, now, size+frameCostBytes))
		}
		if delay > 0 {
			select {
			case <-time.After(max(delay, minThrottleDelay)):
			case <-c.closed:
			}
		}
	}
	select {
	case <-c.closed:
		return false
	default:
		return true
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

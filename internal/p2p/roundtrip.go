package p2p

import (
	"slices"
	"sync"
	"time"
)

// The estimate is the minimum of the last bucketCount buckets. Samples within bucketDuration share
// a bucket, so the burst of late frames after a pause displaces only one.
const (
	bucketCount    = 6
	bucketDuration = 200 * time.Millisecond
)

// proofInterval limits the pings that claims below the proven round trip cause.
const proofInterval = 10 * time.Second

var processStart = time.Now()

func getMonotonicTime() time.Duration { return time.Since(processStart) }

// roundTripClock measures the round-trip time from ordinary frames. Each frame carries the sender's
// clock, and echoes the last timestamp received plus the time that the sender held it. Both are in
// microseconds modulo 2^32; an echo of 0 means none.
//
// The peer writes the echo, so the estimate never falls below the shortest proven sample: one
// from the TLS handshake or a ping, which the peer can delay and cannot hasten.
type roundTripClock struct {
	mutex sync.Mutex
	// peerOffset is the last timestamp received minus the local clock at that moment.
	peerOffset   uint32
	hasTimestamp bool
	buckets      [bucketCount]time.Duration
	usedCount    int
	bucketStart  time.Duration
	proven       time.Duration
}

func (c *roundTripClock) newTimestamps(now time.Duration) (timestamp, echo uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if timestamp = uint32(now.Microseconds()); c.hasTimestamp {
		echo = timestamp + c.peerOffset
	}
	return timestamp, echo
}

func (c *roundTripClock) observe(now time.Duration, timestamp, echo uint32) {
	local := uint32(now.Microseconds())
	c.mutex.Lock()
	c.peerOffset, c.hasTimestamp = timestamp-local, true
	c.mutex.Unlock()
	if echo != 0 {
		// Clock drift during a long hold can make a short round trip negative.
		c.addSample(now, time.Duration(max(0, int32(local-echo)))*time.Microsecond)
	}
}

func (c *roundTripClock) addSample(now, sample time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.usedCount == 0 || now-c.bucketStart >= bucketDuration {
		c.buckets[c.usedCount%bucketCount], c.bucketStart = sample, now
		c.usedCount++
	}
	newest := &c.buckets[(c.usedCount-1)%bucketCount]
	*newest = min(*newest, sample)
}

func (c *roundTripClock) addProvenSample(now, sample time.Duration) {
	c.addSample(now, sample)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.proven == 0 || sample < c.proven {
		c.proven = sample
	}
}

// getEstimates requires a proven sample, which the handshake supplies.
func (c *roundTripClock) getEstimates() (claimed, proven time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Min(c.buckets[:min(c.usedCount, bucketCount)]), c.proven
}

func (c *roundTripClock) getRoundTrip() time.Duration {
	claimed, proven := c.getEstimates()
	return max(claimed, proven)
}

// isProofNeeded reports whether a ping could lower the estimate significantly.
func (c *roundTripClock) isProofNeeded() bool {
	claimed, proven := c.getEstimates()
	return proven-claimed > getRoundTripTolerance(proven)
}

func getRoundTripTolerance(roundTrip time.Duration) time.Duration {
	return max(roundTrip/8, time.Millisecond)
}

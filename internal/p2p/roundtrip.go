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

var processStart = time.Now()

func getMonotonicTime() time.Duration { return time.Since(processStart) }

// roundTripClock measures the round-trip time from ordinary frames. Each frame carries the sender's
// clock, and echoes the last timestamp received plus the time that the sender held it. Both are in
// microseconds modulo 2^32; an echo of 0 means none.
type roundTripClock struct {
	mutex sync.Mutex
	// peerOffset is the last timestamp received minus the local clock at that moment.
	peerOffset   uint32
	hasTimestamp bool
	buckets      [bucketCount]time.Duration
	usedCount    int
	bucketStart  time.Duration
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

// getRoundTrip requires a sample, which the handshake supplies.
func (c *roundTripClock) getRoundTrip() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Min(c.buckets[:min(c.usedCount, bucketCount)])
}

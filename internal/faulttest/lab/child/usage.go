package child

import (
	"context"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pico-markets/oracle/check/record"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// usagePhase places the usage sample of each period after its round and before the next one's polls.
const usagePhase = 0.7

var peakRSSPattern = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

type effectKey struct {
	fault    int
	behavior string
}

// counters hold what the hooks count between two usage samples.
type counters struct {
	sentBytes atomic.Int64

	mutex sync.Mutex
	// effects keeps the key of a flushed count, which marks its first effect as written.
	effects          map[effectKey]uint64
	roundTripsMs     []float64
	hasNewRoundTrips bool
}

// countEffect writes the first effect of each fault at once, so that a kill cannot lose it.
func (c *child) countEffect(o *scenario.Occurrence, behavior string) {
	key := effectKey{o.FaultIndex, behavior}
	c.counters.mutex.Lock()
	if c.counters.effects == nil {
		c.counters.effects = map[effectKey]uint64{}
	}
	count, isKnown := c.counters.effects[key]
	c.counters.effects[key] = count + 1
	c.counters.mutex.Unlock()
	if !isKnown {
		c.flushEffects()
	}
}

func (c *child) flushEffects() {
	c.counters.mutex.Lock()
	defer c.counters.mutex.Unlock()
	for key, count := range c.counters.effects {
		if count > 0 {
			c.trace.Write(history.Event{Effect: &history.Effect{Fault: key.fault, Behavior: key.behavior, Count: count}})
			c.counters.effects[key] = 0
		}
	}
}

func (c *child) observeRoundTrip(peer int, roundTrip time.Duration) {
	c.counters.mutex.Lock()
	defer c.counters.mutex.Unlock()
	least, milliseconds := &c.counters.roundTripsMs[c.plan.GetRegion(peer)], float64(roundTrip/(100*time.Microsecond)+1)/10
	if *least == 0 || milliseconds < *least {
		*least, c.counters.hasNewRoundTrips = milliseconds, true
	}
}

// recordUsage writes the effects, and a validator's resource use, once per period.
func (c *child) recordUsage(ctx context.Context) {
	period := c.plan.Network.Period.Duration
	for {
		sincePhase := ((c.getElapsed()-time.Duration(usagePhase*float64(period)))%period + period) % period
		if !ctxtime.Sleep(ctx, period-sincePhase) {
			return
		}
		c.flushEffects()
		if !c.plan.IsGateway(c.id) {
			c.trace.Write(history.Event{Usage: c.readUsage()})
		}
	}
}

func (c *child) readUsage() *history.Usage {
	var resources syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &resources) // It fails only on an invalid argument.
	usage := &history.Usage{Stamp: record.NewStamp(c.id, c.genesisTime), PID: os.Getpid(),
		CPUMicros: (resources.Utime.Nano() + resources.Stime.Nano()) / 1000, SentBytes: c.counters.sentBytes.Load()}
	// The peak in Rusage includes that of the harness, from before exec. What /proc does not tell is reported as 0.
	status, _ := os.ReadFile("/proc/self/status")
	if match := peakRSSPattern.FindSubmatch(status); match != nil {
		kibibytes, _ := strconv.ParseInt(string(match[1]), 10, 64)
		usage.PeakRSSBytes = kibibytes << 10
	}
	c.counters.mutex.Lock()
	defer c.counters.mutex.Unlock()
	if c.counters.hasNewRoundTrips {
		usage.RoundTripsMs, c.counters.hasNewRoundTrips = slices.Clone(c.counters.roundTripsMs), false
	}
	return usage
}

// countingConn counts the TLS bytes that a validator sends to a peer.
type countingConn struct {
	net.Conn
	sentBytes *atomic.Int64
}

func (c *countingConn) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	c.sentBytes.Add(int64(count))
	return count, err
}

// TryWrite implements p2p.NonblockingWriter.
func (c *countingConn) TryWrite(data []byte) (count int, err error) {
	if writer, ok := c.Conn.(p2p.NonblockingWriter); ok {
		count, err = writer.TryWrite(data)
		c.sentBytes.Add(int64(count))
	}
	return count, err
}

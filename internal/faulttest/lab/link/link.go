// Package link emulates delay, jitter, packet loss, bandwidth caps and partitions on connections, below TLS.
//
// The sender stamps each segment with its arrival time and writes it at once; the receiver holds it
// until then. So emulation needs no goroutine or queue of its own, and the segments of a paused or
// killed sender still arrive. Both ends derive the conditions from the same plan.
package link

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/faulttest/topology"
)

const (
	packetPayloadSize = 1448
	// minRetransmissionTimeout is what Linux adds to the round trip before it repeats an unacknowledged packet.
	minRetransmissionTimeout = 200 * time.Millisecond
)

// Config describes one node's end of all its links.
type Config struct {
	Plan        *scenario.Plan
	Node        int
	GenesisTime time.Time
	// HasRealNetwork leaves out the delays of the plan's topology, and its packet loss.
	HasRealNetwork bool
	// CountEffect is called, concurrently, each time that an occurrence delays or blocks traffic.
	CountEffect func(occurrence *scenario.Occurrence)
}

// Emulator applies the plan to the connections of one node. Times count from the genesis time.
type Emulator struct {
	Config
	partitions, degradations []*scenario.Occurrence
	uplink, downlink         bottleneck
}

// NewEmulator returns the emulator of config.Node.
func NewEmulator(config Config) *Emulator {
	return &Emulator{Config: config, partitions: config.Plan.FilterOccurrences(scenario.Partition),
		degradations: config.Plan.FilterOccurrences(scenario.Link)}
}

// IsNeeded reports whether the plan affects any link. It is equal on all nodes.
func (e *Emulator) IsNeeded() bool {
	hasTopology := (e.Plan.Network.Topology != topology.LAN.Name || e.Plan.Network.LossPercent > 0) && !e.HasRealNetwork
	return hasTopology || e.Plan.Network.BandwidthMbit > 0 || len(e.partitions)+len(e.degradations) > 0
}

// Dial connects to address once a TCP handshake with peer has crossed the link. The result is not wrapped.
func (e *Emulator) Dial(ctx context.Context, peer int, address string) (net.Conn, error) {
	established := e.computeArrival(peer, e.Node, e.computeArrival(e.Node, peer, e.getElapsed()))
	select {
	case <-time.After(established - e.getElapsed()):
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (e *Emulator) getElapsed() time.Duration { return time.Since(e.GenesisTime) }

// computeArrival returns when a segment that leaves at departure arrives. A partition holds it
// until it heals, as TCP retransmission would.
func (e *Emulator) computeArrival(from, to int, departure time.Duration) time.Duration {
	// Occurrences are ordered by start, so one pass follows a chain of overlapping partitions.
	for _, o := range e.partitions {
		if o.IsActive(departure) && o.Blocks(from, to) {
			e.CountEffect(o)
			departure = o.End
		}
	}
	var addedDelay time.Duration
	for _, o := range e.degradations {
		if o.IsActive(departure) && (o.Selects(from) || o.Selects(to)) {
			e.CountEffect(o)
			addedDelay += o.Delay.Duration + rand.N(o.Jitter.Duration+1)
		}
	}
	// A real network's delay passes while the receiver waits, so a degraded link counts it from the topology.
	if e.HasRealNetwork && addedDelay == 0 {
		return departure
	}
	return departure + e.Plan.GetRoundTrip(from, to)/2 + addedDelay
}

// drawLossDelay returns how much later packet loss completes a segment of byteCount bytes. A later
// packet reveals a loss within a round trip. Only a timeout reveals that of the last one.
func (e *Emulator) drawLossDelay(peer, byteCount int) (delay time.Duration) {
	if e.HasRealNetwork || e.Plan.Network.LossPercent == 0 {
		return 0
	}
	roundTrip := e.Plan.GetRoundTrip(e.Node, peer)
	for remaining := byteCount; remaining > 0; remaining -= packetPayloadSize {
		var packetDelay time.Duration
		for attempt := 0; 100*rand.Float64() < e.Plan.Network.LossPercent; attempt++ {
			if packetDelay += roundTrip; attempt > 0 || remaining <= packetPayloadSize {
				packetDelay += minRetransmissionTimeout
			}
		}
		delay = max(delay, packetDelay)
	}
	return delay
}

// getRateMbit returns this node's lowest bandwidth cap at time at, or 0 if it has none.
func (e *Emulator) getRateMbit(at time.Duration) float64 {
	rate := e.Plan.Network.BandwidthMbit
	for _, o := range e.degradations {
		if o.BandwidthMbit > 0 && (rate == 0 || o.BandwidthMbit < rate) && o.IsActive(at) && o.Selects(e.Node) {
			rate = o.BandwidthMbit
		}
	}
	return rate
}

// bottleneck is one direction of a node's access link, shared by all its connections.
type bottleneck struct {
	mutex  sync.Mutex
	isUsed bool
	freeAt time.Duration
}

// reserve returns when a segment of byteCount bytes that is offered at time at has passed.
func (b *bottleneck) reserve(at time.Duration, byteCount int, rateMbit float64) time.Duration {
	if rateMbit == 0 {
		return at
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isUsed || b.freeAt < at {
		b.isUsed, b.freeAt = true, at
	}
	b.freeAt += time.Duration(float64(8*byteCount) * 1000 / rateMbit)
	return b.freeAt
}

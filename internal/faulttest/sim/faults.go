package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Fault applies Effect to Nodes at At, and undoes it after Duration. A Duration of 0 is permanent.
type Fault struct {
	At, Duration time.Duration
	Nodes        []int
	Effect       Effect
}

// Effect is one kind of fault.
type Effect interface {
	// apply starts the effect, and arranges its end with simulation.undoAfter.
	apply(s *simulation, nodes []*node, duration time.Duration)
}

func (s *simulation) scheduleFault(fault Fault) {
	s.activeFaultCount++
	s.schedule(fault.At, func() {
		s.tracef(nil, "fault %T%+v on nodes %v for %v", fault.Effect, fault.Effect, fault.Nodes, fault.Duration)
		var nodes []*node
		for _, id := range fault.Nodes {
			nodes = append(nodes, s.nodes[id])
		}
		fault.Effect.apply(s, nodes, fault.Duration)
		s.endFault()
	})
}

func (s *simulation) endFault() {
	s.activeFaultCount--
	s.lastDisturbance = max(s.lastDisturbance, s.now)
}

// undoAfter calls undo after duration, unless duration is 0.
func (s *simulation) undoAfter(duration time.Duration, undo func()) {
	if duration > 0 {
		s.activeFaultCount++
		s.schedule(s.now+duration, func() {
			undo()
			s.endFault()
		})
	}
}

// Partition stops the traffic between the fault's nodes and Others.
type Partition struct {
	// Others defaults to all remaining nodes. A node on neither side is a bridge.
	Others []int
	// IsOneWay stops only the traffic from the fault's nodes, and leaves the connections open.
	IsOneWay bool
}

// activePartition separates nodes from all others, in both directions.
type activePartition struct {
	nodes     []*node
	startedAt time.Duration
}

func (p Partition) apply(s *simulation, nodes []*node, duration time.Duration) {
	forEachLink := func(visit func(from, to *node)) {
		for _, n := range nodes {
			for _, other := range s.nodes {
				if !slices.Contains(nodes, other) && (p.Others == nil || slices.Contains(p.Others, other.id)) {
					visit(n, other)
					if !p.IsOneWay {
						visit(other, n)
					}
				}
			}
		}
	}
	forEachLink(func(from, to *node) {
		end := &from.links[to.index]
		end.blockCount++
		if !p.IsOneWay {
			s.closeLinkLater(to, from, idleTimeout, func() bool { return end.blockCount == 0 })
		}
	})
	active := &activePartition{nodes, s.now}
	if p.Others == nil && !p.IsOneWay {
		s.partitions = append(s.partitions, active)
	}
	s.undoAfter(duration, func() {
		s.tracef(nil, "partition ends")
		s.partitions = slices.DeleteFunc(s.partitions, func(other *activePartition) bool { return other == active })
		forEachLink(func(from, to *node) {
			from.links[to.index].blockCount--
			s.dialPeer(from, to)
		})
	})
}

// Disconnect closes the nodes' connections. They are dialed again at once.
type Disconnect struct{}

func (Disconnect) apply(s *simulation, nodes []*node, _ time.Duration) {
	for _, n := range nodes {
		for _, peer := range s.nodes {
			s.closeLink(n, peer)
			s.closeLink(peer, n)
		}
		s.maintainConnections(n)
	}
}

// SlowLinks degrades every link of the nodes. The measured round trips follow.
type SlowLinks struct {
	Delay time.Duration
	// BandwidthMbit replaces the nodes' cap unless it is 0.
	BandwidthMbit float64
}

func (l SlowLinks) apply(s *simulation, nodes []*node, duration time.Duration) {
	setConditions := func(delayChange time.Duration, limit bandwidth) {
		for _, n := range nodes {
			n.extraDelay += delayChange
			if l.BandwidthMbit != 0 {
				n.bandwidth = limit
			}
			for _, peer := range s.nodes {
				s.reportRoundTrip(n, peer)
				s.reportRoundTrip(peer, n)
			}
		}
	}
	limit := bandwidth{mbit: l.BandwidthMbit}
	if duration > 0 {
		limit.endAt = s.now + duration
		limit.nextMbit = s.config.BandwidthMbit
	}
	setConditions(l.Delay, limit)
	s.undoAfter(duration, func() {
		setConditions(-l.Delay, bandwidth{mbit: s.config.BandwidthMbit})
		// A handshake over two slow ends may be in progress.
		s.lastDisturbance = max(s.lastDisturbance, s.now+6*l.Delay)
	})
}

// Unreliable loses, duplicates and reorders the nodes' packets independently of each other.
type Unreliable struct {
	LossProbability, DuplicationProbability float64
	MaxDelay                                time.Duration
}

func (u Unreliable) apply(s *simulation, nodes []*node, duration time.Duration) {
	s.undoAfter(duration, s.addFilter(nodes, func(Packet) (time.Duration, int) {
		switch draw := s.random.Float64(); {
		case draw < u.LossProbability:
			return 0, 0
		case draw < u.LossProbability+u.DuplicationProbability:
			return s.drawDuration(u.MaxDelay), 2
		default:
			return s.drawDuration(u.MaxDelay), 1
		}
	}))
}

// Reorder delays whole protocol steps for single receivers: one draw covers all packets of a
// height, view and class. It produces the executions in which only some members see a quorum.
type Reorder struct {
	Probability float64
	MaxDelay    time.Duration
	// HoldsFinalization delays all finalize votes until the fault ends. Members then go through
	// many views after a block could be final, which is where a fork would arise.
	HoldsFinalization bool
}

func (r Reorder) apply(s *simulation, nodes []*node, duration time.Duration) {
	salt, endsAt := s.random.Uint64(), s.now+duration
	s.undoAfter(duration, s.addFilter(nodes, func(packet Packet) (time.Duration, int) {
		class, sender := packet.Class, 0
		switch class {
		case ClassNotarization, ClassNullification, ClassFinalization:
			// A certificate would undo the delay of its votes.
			class -= ClassNotarization - ClassNotarize
		case ClassCommit, ClassReveal, ClassProposal:
			sender = packet.From
		}
		if r.HoldsFinalization && (class == ClassFinalize || class == ClassRestartFinalize) {
			return endsAt - s.now, 1
		}
		draw := mixValues(salt, packet.Message.Height<<32|uint64(packet.View), uint64(class)<<32|uint64(sender<<16|packet.To))
		if float64(draw>>32)/(1<<32) >= r.Probability {
			return 0, 1
		}
		return time.Duration(float64(uint32(draw)) / (1 << 32) * float64(r.MaxDelay)), 1
	}))
}

// ClockStep steps each node's wall clock by an offset drawn from Min to Max.
type ClockStep struct{ Min, Max time.Duration }

func (c ClockStep) apply(s *simulation, nodes []*node, duration time.Duration) {
	for _, n := range nodes {
		offset := c.Min + s.drawDuration(c.Max-c.Min)
		s.noteStart(n)
		n.wallOffset += offset
		s.noteStart(n)
		s.noteClockStep(n)
		n.clockSuspectUntil = max(n.clockSuspectUntil, s.now+cmp.Or(duration, noWake/2)+2*s.config.Period)
		s.undoAfter(duration, func() {
			s.noteClockStep(n)
			s.noteStart(n)
			n.wallOffset -= offset
			s.noteStart(n)
		})
	}
}

// SourceOutage makes the nodes abstain on Pairs.
type SourceOutage struct{ Pairs []int }

func (o SourceOutage) apply(s *simulation, nodes []*node, duration time.Duration) {
	addAbstentions := func(change int) {
		for _, n := range nodes {
			for _, pair := range o.Pairs {
				n.abstentionCounts[pair] += change
			}
		}
	}
	addAbstentions(1)
	s.undoAfter(duration, func() { addAbstentions(-1) })
}

// Approve makes the nodes' operators approve Config.Committees[Committee], until the fault ends.
type Approve struct{ Committee int }

func (a Approve) apply(s *simulation, nodes []*node, duration time.Duration) {
	document := s.committees[a.Committee]
	setApproval := func(isApproved bool) {
		for _, n := range nodes {
			n.approvals = slices.DeleteFunc(slices.Clone(n.approvals), func(other *chain.Committee) bool { return other == document })
			if isApproved {
				n.approvals = append(n.approvals, document)
			}
			if n.machine != nil {
				n.machine.SetApprovals(n.approvals)
				s.wakeNode(n, s.now)
			}
		}
	}
	setApproval(true)
	s.undoAfter(duration, func() { setApproval(false) })
}

// Inject sends arbitrary messages from the nodes to all their peers. The nodes must be Byzantine.
type Inject struct{ GetMessages func() []*wire.Message }

func (i Inject) apply(s *simulation, nodes []*node, _ time.Duration) {
	for _, n := range nodes {
		n.busyUntil = max(n.busyUntil, s.now)
		for _, message := range i.GetMessages() {
			s.transmitMessage(n, ListNodes(0, s.idCount), message)
		}
	}
}

// SwapTwins draws anew which replica of each twin every node is connected to.
type SwapTwins struct{}

func (SwapTwins) apply(s *simulation, _ []*node, _ time.Duration) {
	s.assignTwins()
	for _, n := range s.nodes {
		s.maintainConnections(n)
	}
}

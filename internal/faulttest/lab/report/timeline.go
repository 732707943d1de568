package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/verify"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
)

const (
	// reconnectAllowance is how long after a heal, a resume or a restart a node does not yet count as connected.
	reconnectAllowance = 3 * time.Second
	// catchUpAllowance extends that of a restart for each round that the node lacks.
	catchUpAllowance = 20 * time.Millisecond
	// restartAllowance is how long after reconnecting a restarted node may still refuse to serve its newest round.
	restartAllowance = 10 * time.Second
	// messageDelayCount is the number of one-way delays in a round with one failed view.
	messageDelayCount = 8
	// A finite run cannot show a bound, only that a validator stayed under one. This one is about 8 times the normal peak.
	baseMemoryLimit, memoryLimitPerMember = 512e6, 1e6
)

// convertToMs returns the Unix time of at, which counts from the genesis time.
func (b *builder) convertToMs(at time.Duration) int64 { return b.genesisTime.Add(at).UnixMilli() }

func (b *builder) listNames(ids []int) (names []string) {
	for _, id := range ids {
		names = append(names, b.nodes[id].Name)
	}
	return names
}

// buildTimeline describes the run to package verify: the faults as they happened, the traces and the lab's limits.
func (b *builder) buildTimeline() *verify.Timeline {
	timeline := &verify.Timeline{FormatVersion: 1, DeadlineMs: b.plan.Network.GetDeadline().Milliseconds(),
		RestartMs: restartAllowance.Milliseconds(), KeepsUnsyncedData: true, HasShortFences: true, LastRound: int64(b.plan.Rounds),
		MaxValidatorBytes: int64(baseMemoryLimit + memoryLimitPerMember*b.plan.Network.Validators),
		Faults:            b.listProcessFaults(), Reports: b.Reports, Steps: b.Steps, TraceOffsets: b.clockOffsets}
	for _, o := range b.plan.FilterOccurrences(scenario.Byzantine, scenario.Link, scenario.Partition, scenario.ClockSkew) {
		timeline.Faults = append(timeline.Faults, b.convertOccurrence(o))
	}
	if b.Runs[0].HostCount > 1 {
		timeline.ClockToleranceMs = HostClockTolerance.Milliseconds()
	}
	for _, hash := range b.Runs[0].CommitteeHashes {
		timeline.ApprovedCommittees = append(timeline.ApprovedCommittees, proof.Hash(hash))
	}
	for index := range max(1, b.plan.Network.Gateways) {
		timeline.ClientEndpoints = append(timeline.ClientEndpoints, b.listNames(b.plan.ListEndpoints(index)))
	}
	for id, node := range b.nodes {
		if !b.isRecorded[id] {
			timeline.Unrecorded = append(timeline.Unrecorded, node.Name)
		}
	}
	isByzantine := b.findByzantineNodes()
	for _, usage := range b.Usages {
		if !isByzantine[usage.Node] {
			timeline.Memory = append(timeline.Memory, verify.Memory{Node: b.nodes[usage.Node].Name, PeakBytes: usage.PeakRSSBytes})
		}
	}
	return timeline
}

// findByzantineNodes returns the nodes that are Byzantine at any time of the run.
func (b *builder) findByzantineNodes() map[int]bool {
	isByzantine := map[int]bool{}
	for _, o := range b.plan.FilterOccurrences(scenario.Byzantine) {
		for _, node := range o.Nodes {
			isByzantine[node] = true
		}
	}
	return isByzantine
}

// convertOccurrence takes a fault that the nodes apply themselves, at the planned times.
func (b *builder) convertOccurrence(o *scenario.Occurrence) verify.Fault {
	// Without its two end points, the fault overlaps neither one that follows it directly nor a round whose deadline is its start.
	span := verify.Interval{b.convertToMs(o.Start) + 1, max(b.convertToMs(o.Start)+1, b.convertToMs(o.End)-1)}
	fault := verify.Fault{Name: fmt.Sprintf("fault[%d] (%s)", o.FaultIndex, o.Kind), Effect: verify.Byzantine,
		Nodes: b.listNames(o.Nodes), Possible: span, Certain: span, KeepsProcess: true}
	switch o.Kind {
	case scenario.Link:
		fault.Effect = classifyLink(b.plan, o)
	case scenario.Partition:
		fault.Effect, fault.Nodes, fault.Sides, fault.IsOneWay = verify.PeerPartition, nil, map[string]int{}, o.OneWay
		fault.SettleMs = reconnectAllowance.Milliseconds()
		for id, side := range o.SideOf {
			if side >= 0 {
				fault.Sides[b.nodes[id].Name] = side
			}
		}
	case scenario.ClockSkew:
		fault.Effect, fault.ClockOffsetsMs = verify.ClockSkew, map[string]int64{}
		for id, offset := range o.Offsets {
			fault.ClockOffsetsMs[b.nodes[id].Name] = offset.Milliseconds()
		}
	}
	return fault
}

func classifyLink(plan *scenario.Plan, o *scenario.Occurrence) verify.Effect {
	roundTime := messageDelayCount * (o.Delay.Duration + o.Jitter.Duration)
	if o.BandwidthMbit > 0 {
		roundTime += time.Duration(float64(plan.Network.Validators*(4*plan.Network.Pairs+1000)*8) * 1000 / o.BandwidthMbit)
	}
	if roundTime > plan.Network.Period.Duration/2 {
		return verify.UnusableLink
	}
	return verify.SlowLink
}

// outage is one stop of a node's process, or the time before its first start.
type outage struct {
	*history.Process
	// runningAt is when the process ran again, and connectedAt when its allowance for reconnecting ended. Both may be Forever.
	runningAt, connectedAt time.Duration
}

// processTracker turns the state changes of one node's process into outages.
type processTracker struct {
	period  time.Duration
	outages []outage
	// stoppedAt is the time up to which the node has the rounds.
	stoppedAt   time.Duration
	isListening bool
}

func (k *processTracker) observe(p *history.Process) {
	runningAt, connectedAt := p.At, scenario.Forever
	switch p.State {
	case history.Started:
		if k.outages == nil {
			k.outages = []outage{{p, scenario.Forever, scenario.Forever}}
		}
	case history.Resumed:
		// A short pause leaves the connections open, and the node has only its backlog to process.
		if k.isListening {
			connectedAt = p.At + min(reconnectAllowance, (p.At-k.stoppedAt)/3)
		}
	case history.Listening:
		k.isListening, runningAt = true, scenario.Forever
		connectedAt = p.At + reconnectAllowance + max(0, p.At-k.stoppedAt)/k.period*catchUpAllowance
	default:
		k.isListening, k.stoppedAt = k.isListening && p.State == history.Paused, p.At
		if k.outages = append(k.outages, outage{p, scenario.Forever, scenario.Forever}); p.LosesDisk {
			k.stoppedAt = 0
		}
		return
	}
	for index := len(k.outages) - 1; index >= 0; index-- {
		if open := &k.outages[index]; open.runningAt == scenario.Forever {
			open.runningAt = runningAt
		}
		if open := &k.outages[index]; open.connectedAt == scenario.Forever {
			open.connectedAt = connectedAt
		}
	}
}

func (b *builder) listProcessFaults() (faults []verify.Fault) {
	trackers := slices.Repeat([]processTracker{{period: b.period}}, len(b.nodes))
	for _, p := range slices.SortedStableFunc(slices.Values(b.Processes), func(a, b *history.Process) int {
		return cmp.Compare(a.At, b.At)
	}) {
		trackers[p.Node].observe(p)
	}
	for _, tracker := range trackers {
		for _, outage := range tracker.outages {
			faults = append(faults, b.convertOutage(outage))
		}
	}
	return faults
}

func (b *builder) convertOutage(o outage) verify.Fault {
	name, runningMs := b.nodes[o.Node].Name, b.convertToMs(o.runningAt)
	span := verify.Interval{b.convertToMs(o.At), runningMs}
	fault := verify.Fault{Name: fmt.Sprintf("the time in which %s was %s", name, o.State), Effect: verify.Down, Nodes: []string{name},
		Possible: span, SettleMs: max(0, b.convertToMs(o.connectedAt)-runningMs),
		KeepsProcess: o.State == history.Paused || o.State == history.Started}
	if o.State == history.Started {
		fault.Possible[0] = 0
	} else if span[0]+1 < span[1] {
		fault.Certain = verify.Interval{span[0] + 1, span[1] - 1}
	}
	if o.LosesDisk {
		fault.Effect = verify.Wiped
	}
	return fault
}

package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
)

const (
	// reconnectAllowance is how long after a heal, a resume or a restart a node does not yet count as connected.
	reconnectAllowance = 3 * time.Second
	// catchUpAllowance extends that of a restart for each round that the node lacks.
	catchUpAllowance = 20 * time.Millisecond
	// messageDelayCount is the number of one-way delays in a round with one failed view.
	messageDelayCount = 8
)

// interval includes start and excludes end.
type interval struct{ start, end time.Duration }

func (i interval) contains(at time.Duration) bool { return i.start <= at && at < i.end }
func (i interval) overlaps(other interval) bool   { return i.start < other.end && other.start < i.end }
func (i interval) covers(other interval) bool     { return i.start <= other.start && other.end <= i.end }

// condition is a set of ways in which a node is faulty.
type condition uint8

const (
	down condition = 1 << iota
	// reconnecting follows down.
	reconnecting
	// lostDisk lasts from a kill that loses synced data until the member has sat out its two heights.
	lostDisk
	byzantine
	// degraded links are slow. Those that are also unusable cannot carry a round within half a period.
	degraded
	unusable

	unavailable  = down | reconnecting | lostDisk | byzantine | unusable
	anyCondition = unavailable | degraded
)

type nodeFault struct {
	interval
	node      int
	condition condition
}

// timeline holds the faults as they happened.
type timeline struct {
	nodeCount  int
	faults     []nodeFault
	partitions []*scenario.Occurrence
	// healDelay extends every partition.
	healDelay time.Duration
	// restarts holds the events in which a process began to listen after a kill.
	restarts []*history.Process
}

func newTimeline(plan *scenario.Plan, processes []*history.Process) *timeline {
	t := &timeline{nodeCount: plan.NodeCount(), partitions: plan.FilterOccurrences(scenario.Partition), healDelay: reconnectAllowance}
	for _, o := range plan.FilterOccurrences(scenario.Byzantine, scenario.Link) {
		state := classifyOccurrence(plan, o)
		for _, node := range o.Nodes {
			t.faults = append(t.faults, nodeFault{interval{o.Start, o.End}, node, state})
		}
	}

	trackers := map[int]*processTracker{}
	for _, p := range slices.SortedStableFunc(slices.Values(processes), func(a, b *history.Process) int {
		return cmp.Compare(a.At, b.At)
	}) {
		if trackers[p.Node] == nil {
			trackers[p.Node] = &processTracker{timeline: t, period: plan.Network.Period.Duration, node: p.Node}
			if p.State == history.Started {
				trackers[p.Node].openFault(reconnecting, -scenario.Forever)
			}
		}
		trackers[p.Node].observe(p)
	}
	return t
}

func classifyOccurrence(plan *scenario.Plan, o *scenario.Occurrence) condition {
	if o.Kind == scenario.Byzantine {
		return byzantine
	}
	roundTime := messageDelayCount * (o.Delay.Duration + o.Jitter.Duration)
	if o.BandwidthMbit > 0 {
		roundTime += time.Duration(float64(plan.Network.Validators*(4*plan.Network.Pairs+1000)*8) * 1000 / o.BandwidthMbit)
	}
	if roundTime > plan.Network.Period.Duration/2 {
		return degraded | unusable
	}
	return degraded
}

// processTracker turns the state changes of one node's process into faults of the timeline.
type processTracker struct {
	timeline *timeline
	period   time.Duration
	node     int
	// openFaults are the indexes of the faults whose end is not yet known.
	openFaults []int
	// stoppedAt is the time up to which the node has the rounds.
	stoppedAt               time.Duration
	hasStopped, isListening bool
}

func (k *processTracker) observe(p *history.Process) {
	switch p.State {
	case history.Started:
		k.closeFaults(down, p.At)
	case history.Resumed:
		k.closeFaults(down, p.At)
		// A short pause leaves the connections open, and the node has only its backlog to process.
		if k.isListening {
			k.closeFaults(reconnecting, p.At+min(reconnectAllowance, (p.At-k.stoppedAt)/3))
		}
	case history.Listening:
		if k.hasStopped {
			k.timeline.restarts = append(k.timeline.restarts, p)
		}
		k.isListening = true
		connected := p.At + reconnectAllowance + max(0, p.At-k.stoppedAt)/k.period*catchUpAllowance
		k.closeFaults(reconnecting, connected)
		k.closeFaults(lostDisk, connected+2*k.period)
	default:
		k.isListening = k.isListening && p.State == history.Paused
		k.hasStopped = true
		k.stoppedAt = p.At
		k.openFault(down, p.At)
		k.openFault(reconnecting, p.At)
		if p.LosesDisk {
			k.stoppedAt = 0
			k.openFault(lostDisk, p.At)
		}
	}
}

func (k *processTracker) openFault(state condition, start time.Duration) {
	k.openFaults = append(k.openFaults, len(k.timeline.faults))
	k.timeline.faults = append(k.timeline.faults, nodeFault{interval{start, scenario.Forever}, k.node, state})
}

func (k *processTracker) closeFaults(state condition, end time.Duration) {
	k.openFaults = slices.DeleteFunc(k.openFaults, func(index int) bool {
		fault := &k.timeline.faults[index]
		if fault.condition == state {
			fault.end = end
		}
		return fault.condition == state
	})
}

// restrict returns the faults that overlap window.
func (t *timeline) restrict(window interval) *timeline {
	part := &timeline{nodeCount: t.nodeCount, healDelay: t.healDelay}
	for _, fault := range t.faults {
		if fault.overlaps(window) {
			part.faults = append(part.faults, fault)
		}
	}
	for _, o := range t.partitions {
		if t.getSpan(o).overlaps(window) {
			part.partitions = append(part.partitions, o)
		}
	}
	return part
}

func (t *timeline) getSpan(partition *scenario.Occurrence) interval {
	return interval{partition.Start, partition.End + t.healDelay}
}

// collectConditions returns, by node, every condition that holds at some time in window.
func (t *timeline) collectConditions(window interval) []condition {
	conditions := make([]condition, t.nodeCount)
	for _, fault := range t.faults {
		if fault.overlaps(window) {
			conditions[fault.node] |= fault.condition
		}
	}
	return conditions
}

func (t *timeline) hasCondition(node int, mask condition, window interval) bool {
	return slices.ContainsFunc(t.faults, func(fault nodeFault) bool {
		return fault.node == node && fault.condition&mask != 0 && fault.overlaps(window)
	})
}

// hasRestarted reports whether node was starting again, or reconnecting after that, at some time in window.
func (t *timeline) hasRestarted(node int, window interval) bool {
	return t.hasCondition(node, reconnecting, interval{window.end - 1, window.end}) ||
		slices.ContainsFunc(t.restarts, func(p *history.Process) bool {
			return p.Node == node && window.overlaps(interval{p.At, p.At + reconnectAllowance})
		})
}

// listChanges returns the start of window, and each time within it at which a fault starts or ends.
func (t *timeline) listChanges(window interval) []time.Duration {
	times := []time.Duration{window.start}
	for _, fault := range t.faults {
		times = append(times, fault.start, fault.end)
	}
	for _, o := range t.partitions {
		times = append(times, o.Start, t.getSpan(o).end)
	}
	slices.Sort(times)
	return slices.DeleteFunc(slices.Compact(times), func(at time.Duration) bool { return !window.contains(at) })
}

// findQuorum returns, by node, the nodes without a condition in mask that are connected in both
// directions to a quorum of such members at time at. It returns nil if there is no such quorum.
func (t *timeline) findQuorum(committee *scenario.Committee, mask condition, at time.Duration) []bool {
	conditions := t.collectConditions(interval{at, at + 1})
	partitions := slices.DeleteFunc(slices.Clone(t.partitions), func(o *scenario.Occurrence) bool { return !t.getSpan(o).contains(at) })
	isTried := make([]bool, t.nodeCount)
	for pivot := range t.nodeCount {
		if isTried[pivot] || slices.ContainsFunc(partitions, func(o *scenario.Occurrence) bool { return o.SideOf[pivot] < 0 }) {
			continue
		}
		group := make([]bool, t.nodeCount)
		var weight uint64
		for node := range group {
			if slices.ContainsFunc(partitions, func(o *scenario.Occurrence) bool {
				return o.Blocks(pivot, node) || o.Blocks(node, pivot)
			}) {
				continue
			}
			isTried[node], group[node] = true, conditions[node]&mask == 0
			if group[node] {
				weight += committee.Weights[node]
			}
		}
		if isQuorum(weight, committee.TotalWeight) {
			return group
		}
	}
	return nil
}

// isQuorumImpossible reports whether, throughout window, no running node hears from a quorum, not
// even by way of bridges and with the help of the Byzantine members.
func (t *timeline) isQuorumImpossible(committee *scenario.Committee, window interval) bool {
	isDown := make([]bool, t.nodeCount)
	for _, fault := range t.faults {
		isDown[fault.node] = isDown[fault.node] || fault.condition == down && fault.covers(window)
	}
	partitions := slices.DeleteFunc(slices.Clone(t.partitions), func(o *scenario.Occurrence) bool {
		return !(interval{o.Start, o.End}).covers(window)
	})
	// What a node that was already heard can hear is a subset, so it needs no search of its own.
	isCovered := slices.Clone(isDown)
	for listener := range t.nodeCount {
		if isCovered[listener] {
			continue
		}
		isHeard := slices.Clone(isDown)
		isHeard[listener] = true
		var weight uint64
		for queue := []int{listener}; len(queue) > 0; queue = queue[1:] {
			weight, isCovered[queue[0]] = weight+committee.Weights[queue[0]], true
			for node := range isHeard {
				if !isHeard[node] && !slices.ContainsFunc(partitions, func(o *scenario.Occurrence) bool {
					return o.Blocks(node, queue[0])
				}) {
					isHeard[node], queue = true, append(queue, node)
				}
			}
			if isQuorum(weight, committee.TotalWeight) {
				return false
			}
		}
	}
	return true
}

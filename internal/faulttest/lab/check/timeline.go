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
	period := plan.Network.Period.Duration
	for _, o := range plan.FilterOccurrences(scenario.Byzantine, scenario.Link) {
		state := byzantine
		if o.Kind == scenario.Link {
			state = degraded
			roundTime := messageDelayCount * (o.Delay.Duration + o.Jitter.Duration)
			if o.BandwidthMbit > 0 {
				roundTime += time.Duration(float64(plan.Network.Validators*(4*plan.Network.Pairs+1000)*8) * 1000 / o.BandwidthMbit)
			}
			if roundTime > period/2 {
				state |= unusable
			}
		}
		for _, node := range o.Nodes {
			t.faults = append(t.faults, nodeFault{interval{o.Start, o.End}, node, state})
		}
	}
	// open lists each node's faults whose end is not yet known.
	open := map[int][]int{}
	// stoppedAt is the time up to which a node has the rounds.
	stoppedAt, isListening := map[int]time.Duration{}, map[int]bool{}
	for _, p := range slices.SortedStableFunc(slices.Values(processes), func(a, b *history.Process) int { return cmp.Compare(a.At, b.At) }) {
		if _, isKnown := open[p.Node]; !isKnown && p.State == history.Started {
			open[p.Node] = []int{len(t.faults)}
			t.faults = append(t.faults, nodeFault{interval{-scenario.Forever, scenario.Forever}, p.Node, reconnecting})
		}
		ends := map[condition]time.Duration{}
		switch p.State {
		case history.Started:
			ends[down] = p.At
		case history.Resumed:
			// A short pause leaves the connections open, and the node has only its backlog to process.
			ends[down], ends[reconnecting] = p.At, p.At+min(reconnectAllowance, (p.At-stoppedAt[p.Node])/3)
			if !isListening[p.Node] {
				delete(ends, reconnecting)
			}
		case history.Listening:
			if _, hasStopped := stoppedAt[p.Node]; hasStopped {
				t.restarts = append(t.restarts, p)
			}
			isListening[p.Node] = true
			connected := p.At + reconnectAllowance + max(0, p.At-stoppedAt[p.Node])/period*catchUpAllowance
			ends[reconnecting], ends[lostDisk] = connected, connected+2*period
		default:
			isListening[p.Node] = isListening[p.Node] && p.State == history.Paused
			if stoppedAt[p.Node] = p.At; p.LosesDisk {
				stoppedAt[p.Node] = 0
			}
			for _, state := range []condition{down, reconnecting, lostDisk} {
				if state != lostDisk || p.LosesDisk {
					open[p.Node] = append(open[p.Node], len(t.faults))
					t.faults = append(t.faults, nodeFault{interval{p.At, scenario.Forever}, p.Node, state})
				}
			}
		}
		open[p.Node] = slices.DeleteFunc(open[p.Node], func(index int) bool {
			end, isEnded := ends[t.faults[index].condition]
			if isEnded {
				t.faults[index].end = end
			}
			return isEnded
		})
	}
	return t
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
	return t.hasCondition(node, reconnecting, interval{window.end - 1, window.end}) || slices.ContainsFunc(t.restarts, func(p *history.Process) bool {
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
			if slices.ContainsFunc(partitions, func(o *scenario.Occurrence) bool { return o.Blocks(pivot, node) || o.Blocks(node, pivot) }) {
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
	partitions := slices.DeleteFunc(slices.Clone(t.partitions), func(o *scenario.Occurrence) bool { return !(interval{o.Start, o.End}).covers(window) })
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
				if !isHeard[node] && !slices.ContainsFunc(partitions, func(o *scenario.Occurrence) bool { return o.Blocks(node, queue[0]) }) {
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

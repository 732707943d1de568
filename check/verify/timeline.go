package verify

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
)

// Effect says how a fault changes what is promised.
type Effect string

// The effects of faults.
const (
	Down      Effect = "down"       // The nodes are killed or paused.
	Wiped     Effect = "wiped"      // The nodes are killed, and restart with empty disks.
	Degraded  Effect = "degraded"   // The nodes run, and liveness must not depend on them.
	Byzantine Effect = "byzantine"  // The nodes lie to peers and clients.
	Partition Effect = "partition"  // No traffic passes between the nodes and all others.
	Clock     Effect = "clock"      // The nodes' wall clocks are wrong.
	NoSources Effect = "no_sources" // At most one vendor is live.
	Tolerated Effect = "tolerated"  // Every promise holds unchanged.
)

var effects = []Effect{Down, Wiped, Degraded, Byzantine, Partition, Clock, NoSources, Tolerated}

// Interval is a closed range of Unix milliseconds: [begin, end] in JSON.
type Interval [2]int64

func (i Interval) overlaps(other Interval) bool { return i[0] <= other[1] && other[0] <= i[1] }
func (i Interval) contains(other Interval) bool { return i[0] <= other[0] && other[1] <= i[1] }

// Fault is one injected fault. Injection takes time, so it has two intervals.
type Fault struct {
	Name   string   `json:"name"`
	Effect Effect   `json:"effect"`
	Nodes  []string `json:"nodes"`
	// Possible covers every instant at which the fault may have been in force. It suspends liveness promises.
	Possible Interval `json:"possible_ms"`
	// Certain, if set, covers instants at which it was in force on all Nodes. It forbids progress without a quorum.
	Certain Interval `json:"certain_ms"`
	// ClockOffsetMs is what a Clock fault adds to the clocks of its Nodes, if that is known.
	ClockOffsetMs int64 `json:"clock_offset_ms,omitzero"`
	// SettleMs, if set, replaces that of the timeline.
	SettleMs int64 `json:"settle_ms,omitzero"`
	// KeepsProcess marks a fault that restarts no process, such as a pause.
	KeepsProcess bool `json:"keeps_process,omitzero"`
	// StartsCold marks a restart after which the nodes have no history of quotes, as after a Wiped fault.
	StartsCold bool `json:"starts_cold,omitzero"`
	// AffectsClients marks a fault that can delay or drop a recorder's requests to any node.
	AffectsClients bool `json:"affects_clients,omitzero"`
}

// Timeline lists what was done to a network from outside.
type Timeline struct {
	FormatVersion int `json:"format_version"`
	// SettleMs is the time that a node gets to reconnect after a fault. A wiped node gets two periods more.
	SettleMs int64   `json:"settle_ms"`
	Faults   []Fault `json:"faults"`
	// WarmUpMs is how long a process counts as new. It excuses nothing, and only selects warm-up or cold-start instead of coverage.
	WarmUpMs int64 `json:"warm_up_ms,omitzero"`
	// Departing and Joining name the members of the one approved committee change, if any.
	Departing []string `json:"departing"`
	Joining   []string `json:"joining"`
	Probes    []Probe  `json:"probes"`
	Outputs   []Output `json:"outputs"`
	Samples   []Sample `json:"samples"`
	// Reveals holds the times at which members revealed.
	Reveals []Sample `json:"reveals,omitzero"`
	Memory  []Memory `json:"memory,omitzero"`
}

func (t *Timeline) validate(nodes []record.Node) error {
	if t.FormatVersion != 1 {
		return fmt.Errorf("timeline format_version is %d, expected 1", t.FormatVersion)
	}
	for _, probe := range t.Probes {
		if !slices.Contains(probedPromises, probe.Promise) {
			return fmt.Errorf("a probe has promise %q, expected one of %v", probe.Promise, probedPromises)
		}
	}
	for _, fault := range t.Faults {
		if !slices.Contains(effects, fault.Effect) {
			return fmt.Errorf("fault %q has effect %q, expected one of %v", fault.Name, fault.Effect, effects)
		}
		if fault.Possible[0] > fault.Possible[1] || fault.Certain != (Interval{}) && !fault.Possible.contains(fault.Certain) {
			return fmt.Errorf("fault %q has possible_ms %v, which is reversed or lacks certain_ms %v",
				fault.Name, fault.Possible, fault.Certain)
		}
		for _, name := range fault.Nodes {
			if !slices.ContainsFunc(nodes, func(node record.Node) bool { return node.Name == name }) {
				return fmt.Errorf("fault %q names the unknown node %q", fault.Name, name)
			}
		}
	}
	return nil
}

// getSpan returns the interval in which fault excuses its nodes.
func (v *verifier) getSpan(fault *Fault) Interval {
	span := Interval{fault.Possible[0], fault.Possible[1] + cmp.Or(fault.SettleMs, v.timeline.SettleMs)}
	if fault.Effect == Wiped {
		span[1] += 2 * v.genesis.PeriodMs
	}
	return span
}

// listFaults returns the faults whose spans overlap interval.
func (v *verifier) listFaults(interval Interval) (faults []*Fault) {
	for index := range v.timeline.Faults {
		if fault := &v.timeline.Faults[index]; v.getSpan(fault).overlaps(interval) {
			faults = append(faults, fault)
		}
	}
	return faults
}

func (v *verifier) areClientsAffected(interval Interval) bool {
	return slices.ContainsFunc(v.listFaults(interval), func(fault *Fault) bool { return fault.AffectsClients || fault.Effect == Partition })
}

// findFault returns a fault with one of the effects that may have hit the node during interval, or nil.
// An empty name matches every fault.
func (v *verifier) findFault(name string, interval Interval, effects ...Effect) *Fault {
	for index := range v.timeline.Faults {
		fault := &v.timeline.Faults[index]
		if v.getSpan(fault).overlaps(interval) && slices.Contains(effects, fault.Effect) &&
			(name == "" || slices.Contains(fault.Nodes, name)) {
			return fault
		}
	}
	return nil
}

func (v *verifier) isAffected(name string, interval Interval, effects ...Effect) bool {
	return v.findFault(name, interval, effects...) != nil
}

// findExcuse returns a fault that suspends the node's liveness during interval, or nil.
func (v *verifier) findExcuse(name string, interval Interval) *Fault {
	return v.findFault(name, interval, Down, Wiped, Degraded, Byzantine, Partition)
}

func (v *verifier) isHealthy(name string, interval Interval) bool {
	return v.findExcuse(name, interval) == nil
}

// mustServe reports whether node is a healthy member of committee, or a healthy gateway with a healthy upstream.
func (v *verifier) mustServe(node record.Node, committee *proof.Committee, interval Interval) bool {
	isHealthyMember := func(name string) bool {
		return slices.ContainsFunc(committee.Members, func(member proof.Member) bool { return member.Name == name }) &&
			v.isHealthy(name, interval)
	}
	if node.IsGateway {
		return v.isHealthy(node.Name, interval) && (node.Upstreams == nil || slices.ContainsFunc(node.Upstreams, isHealthyMember))
	}
	return isHealthyMember(node.Name)
}

// hasHealthyQuorum reports whether some honest quorum was certainly connected at each instant of interval.
func (v *verifier) hasHealthyQuorum(committee *proof.Committee, interval Interval) bool {
	// The healthy weight falls only when a fault begins.
	return !slices.ContainsFunc(v.listFaults(interval), func(fault *Fault) bool {
		atMs := max(interval[0], fault.Possible[0])
		return !committee.IsQuorum(committee.SumWeight(func(index int) bool {
			return v.isHealthy(committee.Members[index].Name, Interval{atMs, atMs})
		}))
	})
}

// restartsProcess reports whether the fault's nodes may have run a new process at its end.
func (f *Fault) restartsProcess() bool {
	return !f.KeepsProcess && slices.Contains([]Effect{Down, Wiped, Byzantine, Degraded}, f.Effect)
}

func (f *Fault) sumWeight(committee *proof.Committee) int64 {
	return committee.SumWeight(func(index int) bool { return slices.Contains(f.Nodes, committee.Members[index].Name) })
}

// preventsQuorum reports whether the fault alone leaves no connected quorum.
func (f *Fault) preventsQuorum(committee *proof.Committee) bool {
	weight := f.sumWeight(committee)
	if committee.IsQuorum(committee.TotalWeight() - weight) {
		return false
	}
	return f.Effect == Down || f.Effect == Partition && !committee.IsQuorum(weight)
}

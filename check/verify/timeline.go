package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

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
	Byzantine Effect = "byzantine"  // The nodes deviate from the protocol, and may forge answers.
	Partition Effect = "partition"  // No traffic passes between the nodes and all others.
	Clock     Effect = "clock"      // The nodes' wall clocks are wrong.
	NoSources Effect = "no_sources" // At most one vendor is live.
	Tolerated Effect = "tolerated"  // Every promise holds unchanged.

	// These effects emulate a fault inside the nodes, and leave the clients' requests alone.
	PeerPartition Effect = "peer_partition" // No traffic passes between nodes of different Sides. Any side may hold the quorum.
	SlowLink      Effect = "slow_link"      // The nodes count toward a quorum, and have no deadline themselves.
	UnusableLink  Effect = "unusable_link"  // The nodes' links cannot carry a round within half a period.
	ClockSkew     Effect = "clock_skew"     // The nodes' wall clocks are wrong. Unlike with Clock, a slow one extends the deadlines.
)

var effects = []Effect{
	Down, Wiped, Degraded, Byzantine, Partition, Clock, NoSources, Tolerated, PeerPartition, SlowLink, UnusableLink, ClockSkew,
}

// exemptingEffects suspend the liveness promises of a fault's nodes.
var exemptingEffects = []Effect{Down, Wiped, Degraded, Byzantine, Partition, SlowLink, UnusableLink}

// haltingEffects can make a quorum impossible.
var haltingEffects = []Effect{Down, Wiped, Partition, PeerPartition}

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
	// Sides holds each node's side of a PeerPartition. A node without an entry is a bridge, which reaches every side.
	Sides map[string]int `json:"sides,omitzero"`
	// IsOneWay makes a PeerPartition stop only the traffic from a lower side to a higher one.
	IsOneWay bool `json:"is_one_way,omitzero"`
	// ClockOffsetsMs holds what a ClockSkew fault adds to the clock of each of its Nodes.
	ClockOffsetsMs map[string]int64 `json:"clock_offsets_ms,omitzero"`
}

// Timeline lists what was done to a network from outside.
type Timeline struct {
	FormatVersion int `json:"format_version"`
	// SettleMs is the time that a node gets to reconnect after a fault. A wiped node gets two periods more.
	SettleMs int64   `json:"settle_ms"`
	Faults   []Fault `json:"faults"`
	// DeadlineMs tightens the deadline of the guarantees, for a period below 5 s. It is at least the period, or 0.
	DeadlineMs int64 `json:"deadline_ms,omitzero"`
	// WarmUpMs is how long a process counts as new. It exempts nothing, and only selects warm-up or cold-start instead of coverage.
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
	// MaxValidatorBytes, if set, replaces the documented limit on a validator's memory.
	MaxValidatorBytes int64 `json:"max_validator_bytes,omitzero"`

	// LastRound, if set, is the last round that must be published, although the record may last longer.
	LastRound int64 `json:"last_round,omitzero"`
	// RestartMs is how long after its SettleMs a restarted node may still refuse reads, because it waits for a quorum's answers.
	RestartMs int64 `json:"restart_ms,omitzero"`
	// HasShortFences requires that a restarted member signs again once it is healthy, instead of after the longest documented fence.
	HasShortFences bool `json:"has_short_fences,omitzero"`
	// ClockToleranceMs bounds the offset between the clocks of two hosts, unless the intervals of Faults already allow for it.
	ClockToleranceMs int64 `json:"clock_tolerance_ms,omitzero"`
	// KeepsUnsyncedData is set if no fault loses the page cache, so that no transcript may be missing.
	KeepsUnsyncedData bool `json:"keeps_unsynced_data,omitzero"`
	// ApprovedCommittees, if set, lists every committee that may become active, including that of the genesis.
	ApprovedCommittees []proof.Hash `json:"approved_committees,omitzero"`
	// ClientEndpoints holds the nodes that each SDK client may ask, by its record.Event.Client minus 1.
	ClientEndpoints [][]string `json:"client_endpoints,omitzero"`
	// Unrecorded names the nodes of the hosts whose record and traces are missing.
	Unrecorded []string `json:"unrecorded,omitzero"`

	// Reports and Steps are the traces of hooks inside the validators. The checks that need them have no case without them.
	Reports []*record.Report `json:"reports,omitzero"`
	Steps   []*record.Step   `json:"steps,omitzero"`
	// TraceOffsets holds, by node index, what was subtracted from the stamps of Reports to correct their host's clock.
	TraceOffsets map[int]time.Duration `json:"trace_offsets_ns,omitzero"`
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
	isNode := map[string]bool{}
	for _, node := range nodes {
		isNode[node.Name] = true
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
			if !isNode[name] {
				return fmt.Errorf("fault %q names the unknown node %q", fault.Name, name)
			}
		}
	}
	return errors.Join(validateStamps(t.Reports, len(nodes)), validateStamps(t.Steps, len(nodes)))
}

func validateStamps[T interface{ GetStamp() *record.Stamp }](traces []T, nodeCount int) error {
	for _, trace := range traces {
		if node := trace.GetStamp().Node; node < 0 || node >= nodeCount {
			return fmt.Errorf("a trace has node %d, expected 0 to %d", node, nodeCount-1)
		}
	}
	return nil
}

// indexFaults fills v.faults, in which the empty name has every fault.
func (v *verifier) indexFaults() {
	v.faults = map[string][]*Fault{}
	for index := range v.timeline.Faults {
		fault := &v.timeline.Faults[index]
		for _, name := range append([]string{""}, fault.Nodes...) {
			v.faults[name] = append(v.faults[name], fault)
		}
		if fault.Effect == ClockSkew {
			v.skews = append(v.skews, fault)
		}
	}
}

// getSpan returns the interval in which fault exempts its nodes.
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
	for _, fault := range v.faults[name] {
		if v.getSpan(fault).overlaps(interval) && slices.Contains(effects, fault.Effect) {
			return fault
		}
	}
	return nil
}

func (v *verifier) isAffected(name string, interval Interval, effects ...Effect) bool {
	return v.findFault(name, interval, effects...) != nil
}

// findExemptingFault returns a fault that suspends the node's liveness during interval, or nil.
func (v *verifier) findExemptingFault(name string, interval Interval) *Fault {
	return v.findFault(name, interval, exemptingEffects...)
}

func (v *verifier) isHealthy(name string, interval Interval) bool {
	return v.findExemptingFault(name, interval) == nil
}

// restartsProcess reports whether the fault's nodes may have run a new process at its end.
func (f *Fault) restartsProcess() bool {
	return !f.KeepsProcess && slices.Contains([]Effect{Down, Wiped, Byzantine, Degraded}, f.Effect)
}

func (f *Fault) sumWeight(committee *proof.Committee) int64 {
	return committee.SumWeight(func(index int) bool { return slices.Contains(f.Nodes, committee.Members[index].Name) })
}

// isCertainThroughout reports whether the fault was in force on all its nodes at each instant of interval.
func (f *Fault) isCertainThroughout(interval Interval) bool {
	return f.Certain != Interval{} && f.Certain.contains(interval)
}

// blocks reports whether the fault stops the traffic from one node to another.
func (f *Fault) blocks(from, to string) bool {
	if f.Effect == Partition {
		return slices.Contains(f.Nodes, from) != slices.Contains(f.Nodes, to)
	}
	fromSide, hasFromSide := f.Sides[from]
	toSide, hasToSide := f.Sides[to]
	return hasFromSide && hasToSide && (fromSide < toSide || fromSide > toSide && !f.IsOneWay)
}

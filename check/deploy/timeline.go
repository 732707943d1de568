package deploy

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pico-markets/oracle/check/verify"
)

const (
	settleMs = 5000
	warmUpMs = 60_000
	// clockToleranceMs bounds the offset between the clocks of injectors and recorders.
	clockToleranceMs = 100
	// From this period on, a network must serve each round within one period, although the guarantees allow 5 s.
	minOnePeriodDeadline = 3 * time.Second
)

// LogEntry is one line of an injector's log: the interval in which a fault began or ended, a probe's result, or an observation of a node.
type LogEntry struct {
	Fault string          `json:"fault,omitzero"`
	Begin verify.Interval `json:"begin_ms,omitzero"`
	End   verify.Interval `json:"end_ms,omitzero"`

	Network string         `json:"network,omitzero"`
	Probe   *verify.Probe  `json:"probe,omitzero"`
	Output  *verify.Output `json:"output,omitzero"`
	Sample  *verify.Sample `json:"sample,omitzero"`
	Reveal  *verify.Sample `json:"reveal,omitzero"`
	Memory  *verify.Memory `json:"memory,omitzero"`
}

// BuildTimeline returns a network's timeline, and the names of the scheduled faults that nobody injected.
func (d *Deployment) BuildTimeline(network string, entries []LogEntry) (timeline *verify.Timeline, omitted []string, err error) {
	if !slices.Contains(d.Networks, network) {
		return nil, nil, fmt.Errorf("network is %q, expected one of %v", network, d.Networks)
	}
	timeline = &verify.Timeline{FormatVersion: 1, SettleMs: settleMs, WarmUpMs: warmUpMs}
	if period, err := time.ParseDuration(network); err == nil && period >= minOnePeriodDeadline {
		timeline.DeadlineMs = period.Milliseconds()
	}
	begins, ends := map[string]verify.Interval{}, map[string]verify.Interval{}
	for _, entry := range entries {
		switch {
		case entry.Network == network:
			entry.addObservation(timeline)
		case entry.Network != "":
		case slices.ContainsFunc(d.Faults, func(fault Fault) bool { return fault.Name == entry.Fault }):
			begins[entry.Fault] = mergeIntervals(begins[entry.Fault], entry.Begin)
			ends[entry.Fault] = mergeIntervals(ends[entry.Fault], entry.End)
		default:
			return nil, nil, fmt.Errorf("a log names the unscheduled fault %q", entry.Fault)
		}
	}
	for _, fault := range d.Faults {
		begin, end := begins[fault.Name], ends[fault.Name]
		if fault.IsUnlogged {
			beginMs, endMs := d.GenesisTimeMs+fault.BeginMs, d.GenesisTimeMs+fault.EndMs
			begin = verify.Interval{beginMs, beginMs}
			end = verify.Interval{endMs, endMs}
		}
		switch {
		case !fault.AppliesTo(network):
		case begin[0] == 0 && end[0] == 0:
			omitted = append(omitted, fault.Name)
		case begin[0] == 0 || end[0] == 0:
			return nil, nil, fmt.Errorf("fault %q has begin_ms %v and end_ms %v, expected both", fault.Name, begin, end)
		default:
			d.addFault(timeline, fault, begin, end)
		}
	}
	d.addLostLogs(timeline)
	return timeline, omitted, nil
}

// addLostLogs exempts a member that is wiped during a Byzantine fault until that fault ends. It votes again only after the
// others have decided a round without it, which the Byzantine members can prevent.
func (d *Deployment) addLostLogs(timeline *verify.Timeline) {
	faults := slices.Clone(timeline.Faults)
	for _, wipe := range faults {
		isWipe := slices.ContainsFunc(d.Faults, func(fault Fault) bool { return fault.Name == wipe.Name && fault.Kind == Wipe })
		index := slices.IndexFunc(faults, func(other verify.Fault) bool {
			return other.Effect == verify.Byzantine && other.Possible[0] <= wipe.Possible[1] && wipe.Possible[1] < other.Possible[1]
		})
		if !isWipe || index < 0 {
			continue
		}
		members := slices.DeleteFunc(slices.Clone(wipe.Nodes), func(name string) bool {
			return slices.ContainsFunc(d.Hosts, func(host Host) bool { return host.Name == name && host.Role == Gateway })
		})
		timeline.Faults = append(timeline.Faults, verify.Fault{Name: wipe.Name + "/lost_log", Effect: verify.Degraded, Nodes: members,
			Possible: verify.Interval{wipe.Possible[1], faults[index].Possible[1]}, KeepsProcess: true})
	}
}

func (e *LogEntry) addObservation(timeline *verify.Timeline) {
	switch {
	case e.Probe != nil:
		timeline.Probes = append(timeline.Probes, *e.Probe)
	case e.Output != nil:
		timeline.Outputs = append(timeline.Outputs, *e.Output)
	case e.Sample != nil:
		timeline.Samples = append(timeline.Samples, *e.Sample)
	case e.Reveal != nil:
		timeline.Reveals = append(timeline.Reveals, *e.Reveal)
	case e.Memory != nil:
		timeline.Memory = append(timeline.Memory, *e.Memory)
	}
}

// mergeIntervals returns the least interval that covers a and b. A zero interval is empty.
func mergeIntervals(a, b verify.Interval) verify.Interval {
	if a[0] == 0 || b[0] == 0 {
		return verify.Interval{max(a[0], b[0]), max(a[1], b[1])}
	}
	return verify.Interval{min(a[0], b[0]), max(a[1], b[1])}
}

func (d *Deployment) addFault(timeline *verify.Timeline, fault Fault, begin, end verify.Interval) {
	result := verify.Fault{
		Name: fault.Name, Effect: cmp.Or(kinds[fault.Kind].effect,
			verify.Tolerated), ClockOffsetMs: fault.ClockOffsetMs, AffectsClients: kinds[fault.Kind].affectsClients,
		Possible: verify.Interval{begin[0] - clockToleranceMs, end[1] + clockToleranceMs},
	}
	result.StartsCold = fault.Kind == Upgrade
	// A short pause leaves the connections open, and the node has only its backlog to process.
	result.KeepsProcess = fault.Kind == Pause || fault.Kind == Starvation
	if result.KeepsProcess {
		result.SettleMs = min(settleMs, (fault.EndMs-fault.BeginMs)/3)
	}
	// No round need show that a non-member or a duplicate ran.
	if certain := (verify.Interval{begin[1] + clockToleranceMs, end[0] - clockToleranceMs}); certain[0] < certain[1] &&
		fault.Kind != NonMember && fault.Kind != DuplicateKey {
		result.Certain = certain
	}
	for _, index := range fault.Hosts {
		result.Nodes = append(result.Nodes, d.Hosts[index].Name)
	}
	timeline.Faults = append(timeline.Faults, result)
	if fault.Kind != Rotation {
		return
	}
	for _, host := range d.Hosts {
		if host.IsDeparting {
			timeline.Departing = append(timeline.Departing, host.Name)
		} else if host.Role == Standby {
			timeline.Joining = append(timeline.Joining, host.Name)
		}
	}
}

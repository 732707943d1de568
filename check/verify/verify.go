// Package verify checks the records of one network against the promises of docs/guarantees.md.
package verify

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
)

// publishedRound is a round that some client received with a valid certificate.
type publishedRound struct {
	*roundBody
	// text is the JSON of roundBody.
	text            string
	committee       *proof.Committee
	parent          proof.Tip
	firstReceivedMs int64
	transcript      *proof.Transcript
}

// handover is the first published round that names the successor of the committee from.
type handover struct {
	number, receivedMs int64
	from, to           *proof.Committee
}

// link is a header of the chain, with the state that it extends. results is nil for a base that no node served with its results.
type link struct {
	*proof.Header
	parent  proof.Tip
	results []pairResult
}

type verifier struct {
	records       []*record.Record
	timeline      *Timeline
	genesis       *proof.Genesis
	genesisHeader *proof.Header
	nodes         []record.Node
	events        map[record.Kind][]*record.Event
	committees    map[proof.Hash]*proof.Committee
	endMs         int64
	report        Report
	// faults is indexed by node name, and reports by round. skews holds the faults with the effect ClockSkew.
	faults  map[string][]*Fault
	skews   []*Fault
	reports map[int64][]*record.Report

	// The first checks fill these in for the later ones.
	answers, receipts []answer
	sdkReads          []sdkRead
	// bases holds, by hash, the rounds that a node served with the certificate of a restart.
	bases           map[proof.Hash]*roundBody
	forgeries       []*record.Event
	chain           []*publishedRound
	rounds          map[int64]*publishedRound
	firstReceivedMs map[int64]int64
	links           []link
	handovers       []handover
	quorumStep      *Fault
	accused         map[string]bool
	served          map[observer]*servedRounds

	// These cache getSchedule and findHalt.
	schedules map[int64]*schedule
	halts     map[string]bool
}

// Run applies every check to the records of all recorders of one network.
func Run(records []*record.Record, timeline *Timeline) (*Report, error) {
	v, err := runChecks(records, timeline, checks)
	if err != nil {
		return nil, err
	}
	v.measure()
	return &v.report, nil
}

// RunInvariants applies the checks that have an invariant. They allow any market, and need no probe or consumer program.
func RunInvariants(records []*record.Record, timeline *Timeline) (*Analysis, error) {
	v, err := runChecks(records, timeline, slices.DeleteFunc(slices.Clone(checks), func(c check) bool { return c.invariant == "" }))
	if err != nil {
		return nil, err
	}
	return &Analysis{v.report.checks, v}, nil
}

func runChecks(records []*record.Record, timeline *Timeline, selected []check) (*verifier, error) {
	v := &verifier{
		records: records, timeline: timeline, genesis: &records[0].Genesis, genesisHeader: records[0].Genesis.BuildHeader(),
		nodes: records[0].Nodes, events: map[record.Kind][]*record.Event{}, rounds: map[int64]*publishedRound{},
		bases: map[proof.Hash]*roundBody{}, firstReceivedMs: map[int64]int64{}, reports: map[int64][]*record.Report{},
		schedules: map[int64]*schedule{}, halts: map[string]bool{},
	}
	if err := errors.Join(timeline.validate(v.nodes), v.indexEvents()); err != nil {
		return nil, err
	}
	if deadlineMs := v.getDeadlineMs(); deadlineMs < v.genesis.PeriodMs || deadlineMs > v.genesis.DeadlineMs() {
		return nil, fmt.Errorf("deadline_ms is %d, expected %d to %d", deadlineMs, v.genesis.PeriodMs, v.genesis.DeadlineMs())
	}
	v.indexFaults()
	for _, report := range timeline.Reports {
		v.reports[int64(report.Round)] = append(v.reports[int64(report.Round)], report)
	}
	for _, c := range selected {
		promise := &Promise{Name: c.row, Invariant: c.invariant, NeedsTraces: c.needsTraces}
		c.run(v, promise)
		v.report.addCheck(promise)
	}
	return v, nil
}

func (v *verifier) indexEvents() error {
	for index, current := range v.records {
		if current.Genesis.BuildHeader().NetworkID != v.genesisHeader.NetworkID {
			return fmt.Errorf("record %d is of another network than record 0", index)
		}
		for _, event := range current.Events {
			v.events[event.Kind] = append(v.events[event.Kind], event)
		}
	}
	if len(v.events[record.End]) != len(v.records) {
		return fmt.Errorf("only %d of %d records have an end event", len(v.events[record.End]), len(v.records))
	}
	v.endMs = v.events[record.End][0].ReceivedMs
	for _, event := range v.events[record.End] {
		v.endMs = min(v.endMs, event.ReceivedMs)
	}
	genesisCommittee, isDecoded := v.genesis.Committee, map[string]bool{}
	v.committees = map[proof.Hash]*proof.Committee{v.genesisHeader.NextCommitteeHash: &genesisCommittee}
	for _, event := range v.events[record.Committee] {
		var committee proof.Committee
		if isSuccess(event) && !isDecoded[event.Body] && json.Unmarshal([]byte(event.Body), &committee) == nil {
			isDecoded[event.Body] = true
			v.committees[committee.ComputeHash()] = &committee
		}
	}
	for _, committee := range v.committees {
		committee.Prepare()
	}
	return nil
}

// findNextRound returns the first published round that is at least round, or nil.
func (v *verifier) findNextRound(round int64) *publishedRound {
	index, _ := slices.BinarySearchFunc(v.chain, round, func(item *publishedRound, round int64) int { return int(item.Round - round) })
	if index == len(v.chain) {
		return nil
	}
	return v.chain[index]
}

// getCommittee returns the committee active at round, whether or not that round was published.
func (v *verifier) getCommittee(round int64) *proof.Committee {
	if next := v.findNextRound(round); next != nil {
		return next.committee
	}
	// The last header may be a handover that only a restart has certified.
	if count := len(v.links); count > 0 && v.committees[v.links[count-1].NextCommitteeHash] != nil {
		return v.committees[v.links[count-1].NextCommitteeHash]
	}
	return v.getCommitteeAt(never)
}

// getCommitteeAt returns the committee that follows the newest round that a client had received by timeMs.
func (v *verifier) getCommitteeAt(timeMs int64) *proof.Committee {
	committee := v.committees[v.genesisHeader.NextCommitteeHash]
	for _, handover := range v.handovers {
		if handover.receivedMs <= timeMs {
			committee = handover.to
		}
	}
	return committee
}

func (v *verifier) getRoundAt(timeMs int64) int64 {
	return (timeMs - v.genesis.GenesisTimeMs) / v.genesis.PeriodMs
}

// getLifetime returns the interval from the round's sample time until a client first received it.
func (v *verifier) getLifetime(round *publishedRound) Interval {
	sampleMs := v.getSampleTimeMs(round.Round)
	return Interval{min(sampleMs, round.firstReceivedMs), max(sampleMs, round.firstReceivedMs)}
}

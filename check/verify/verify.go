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
	committee       *proof.Committee
	parent          proof.Tip
	firstReceivedMs int64
	transcript      *proof.Transcript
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

	// The first checks fill these in for the later ones.
	answers []answer
	// bases holds, by hash, the headers that a node served with the certificate of a restart.
	bases      map[proof.Hash]*proof.Header
	forgeries  []*record.Event
	chain      []*publishedRound
	rounds     map[int64]*publishedRound
	quorumStep *Fault
	dueRounds  map[int64]bool
}

// Run checks the records of all recorders of one network.
func Run(records []*record.Record, timeline *Timeline) (*Report, error) {
	v := &verifier{
		records: records, timeline: timeline, genesis: &records[0].Genesis, genesisHeader: records[0].Genesis.BuildHeader(),
		nodes: records[0].Nodes, events: map[record.Kind][]*record.Event{}, rounds: map[int64]*publishedRound{},
		dueRounds: map[int64]bool{}, bases: map[proof.Hash]*proof.Header{},
	}
	if err := errors.Join(timeline.validate(v.nodes), v.indexEvents()); err != nil {
		return nil, err
	}
	for _, check := range []struct {
		name string
		run  func(*Promise)
	}{
		{"certificate", v.checkCertificates},
		{"agreement", v.checkAgreement},
		{"order", v.checkOrder},
		{"history", v.checkHistory},
		{"eligibility", v.checkEligibility},
		{"median", v.checkMedians},
		{"validity", v.checkHonestRange},
		{"no-guess", v.checkNoGuess},
		{"abstention", v.checkAbstention},
		{"durability", v.checkDurability},
		{"recovery", v.checkNoRegression},
		{"deadline", v.checkDeadlines},
		{"availability", v.checkAvailability},
		{"inclusion", v.checkInclusion},
		{"counting", v.checkCounting},
		{"coverage", v.checkCoverage},
		{"warm-up", v.checkWarmUp},
		{"cold-start", v.checkColdStart},
		{"halt", v.checkHalt},
		{"last-value", v.checkLastValue},
		{"staleness", v.checkStaleness},
		{"freshness", v.checkFreshness},
		{"timestamp", v.checkTimestamps},
		{"accuracy", v.checkAccuracy},
		{"bounds", v.checkBounds},
		{"rotation", v.checkRotation},
		{"evidence", v.checkEvidence},
		{"consumers", v.checkConsumers},
		{"sdk", v.checkSDKReads},
		{"isolation", v.checkIsolation},
		{"sampling", v.checkSampling},
		{"clock-step", v.checkClockStep},
		{"secrecy", v.checkSecrecy},
		{"memory", v.checkMemory},
		{ExitProbe, v.checkProbes},
		{LockProbe, v.checkProbes},
		{BundleProbe, v.checkProbes},
		{LimitsProbe, v.checkProbes},
		{ConnectionLimitProbe, v.checkProbes},
		{RateLimitProbe, v.checkProbes},
		{SlowSubscriberProbe, v.checkProbes},
		{ForeignNetworkProbe, v.checkProbes},
		{RetiredKeysProbe, v.checkProbes},
		{InjectionProbe, v.checkInjection},
	} {
		promise := &Promise{Name: check.name}
		check.run(promise)
		v.report.Promises = append(v.report.Promises, promise)
	}
	v.measure()
	return &v.report, nil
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
	v.committees = map[proof.Hash]*proof.Committee{v.genesisHeader.NextCommitteeHash: &v.genesis.Committee}
	for _, event := range v.events[record.Committee] {
		var committee proof.Committee
		if isSuccess(event) && json.Unmarshal([]byte(event.Body), &committee) == nil {
			v.committees[committee.ComputeHash()] = &committee
		}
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
	if len(v.chain) > 0 {
		return v.chain[len(v.chain)-1].committee
	}
	return &v.genesis.Committee
}

func (v *verifier) getRoundAt(timeMs int64) int64 {
	return (timeMs - v.genesis.GenesisTimeMs) / v.genesis.PeriodMs
}

// getLifetime returns the interval from the round's sample time until a client first received it.
func (v *verifier) getLifetime(round *publishedRound) Interval {
	sampleMs := v.getSampleTimeMs(round.Round)
	return Interval{min(sampleMs, round.firstReceivedMs), max(sampleMs, round.firstReceivedMs)}
}

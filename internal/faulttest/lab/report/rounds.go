package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
	"github.com/pico-markets/oracle/check/verify"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
)

// interval includes start and excludes end.
type interval struct{ start, end time.Duration }

func (i interval) contains(at time.Duration) bool { return i.start <= at && at < i.end }
func (i interval) overlaps(other interval) bool   { return i.start < other.end && other.start < i.end }
func (i interval) covers(other interval) bool     { return i.start <= other.start && other.end <= i.end }

// round adds to the checker's view of a round what the measurements need. Its times count from the genesis time.
type round struct {
	verify.Round
	number    uint64
	scheduled time.Duration
	committee *scenario.Committee
	// results and their prices are nil unless the certified round was fetched after the run.
	results []chain.Result
	prices  []chain.Price
	// receipts holds the first receipt of each node's observer.
	receipts map[int]receipt
}

// receipt is a round that a client verified on a stream. node is set for an observer, and subscriber counts from 1 otherwise.
type receipt struct {
	node, subscriber int
	round            *round
	// at is the arrival of the last byte, and verification the time that decoding and verifying then took.
	at, verification time.Duration
}

func (r *round) isPublished() bool { return r.FirstReceivedMs != 0 }

// isFetched reports whether r has a Header and results.
func (r *round) isFetched() bool { return r.results != nil }

// getOrigin returns the instant from which the price age counts.
func (r *round) getOrigin() time.Duration { return min(r.scheduled, r.SampledAt) }

// listPlannedRounds returns rounds 1 to the plan's last, which the measurements cover.
func (b *builder) listPlannedRounds() []*round { return b.rounds[1 : b.plan.Rounds+1] }

func (b *builder) indexRounds() error {
	b.rounds = []*round{{}}
	for index, checked := range b.analysis.ListRounds(int64(b.plan.Rounds)) {
		r := &round{Round: checked, number: uint64(index + 1), scheduled: b.plan.GetSampleTime(index + 1),
			committee: b.getCommittee(checked.CommitteeHash), receipts: map[int]receipt{}}
		if err := r.decodeResults(b.Records[0].Genesis.Committee.Pairs); err != nil {
			return fmt.Errorf("round %d of the record: %w", r.number, err)
		}
		b.rounds = append(b.rounds, r)
	}
	b.indexReceipts()
	return nil
}

func (b *builder) getCommittee(hash proof.Hash) *scenario.Committee {
	return cmp.Or(b.committees[hash], b.plan.Committees[0])
}

func (r *round) decodeResults(pairs []string) error {
	if r.Body == "" {
		return nil
	}
	var body schema.Round
	if err := json.Unmarshal([]byte(r.Body), &body); err != nil {
		return err
	}
	decoded, err := body.ToRound(pairs)
	if err != nil {
		return err
	}
	r.results = decoded.Results
	for _, result := range r.results {
		r.prices = append(r.prices, result.Price)
	}
	return nil
}

// indexReceipts fills b.receipts and the receipts of each of b.rounds.
func (b *builder) indexReceipts() {
	nodeIDs, numbers := map[string]int{}, map[string]int64{}
	for id, node := range b.nodes {
		nodeIDs[node.Name] = id
	}
	for _, event := range b.listEvents(record.Receipt) {
		if _, isKnown := numbers[event.Body]; !isKnown {
			var body record.ReceiptBody
			_ = json.Unmarshal([]byte(event.Body), &body) // The checker reports an invalid receipt, which keeps round 0.
			numbers[event.Body] = body.Round
		}
		number := numbers[event.Body]
		if number < 1 || number >= int64(len(b.rounds)) {
			continue
		}
		current := receipt{nodeIDs[event.Node], event.Client, b.rounds[number], event.GetReceivedTime().Sub(b.genesisTime),
			event.Verification}
		b.receipts = append(b.receipts, current)
		if _, isRepeat := current.round.receipts[current.node]; current.subscriber == 0 && !isRepeat {
			current.round.receipts[current.node] = current
		}
	}
}

func (b *builder) listEvents(kind record.Kind) (events []*record.Event) {
	for _, current := range b.Records {
		for _, event := range current.Events {
			if event.Kind == kind {
				events = append(events, event)
			}
		}
	}
	return events
}

// indexByHeight maps the seal height and the price height of each fetched round to it.
func (b *builder) indexByHeight() map[uint64]*round {
	rounds := map[uint64]*round{}
	for _, r := range b.rounds {
		if r.isFetched() {
			rounds[uint64(r.Header.Height-1)], rounds[uint64(r.Header.Height)] = r, r
		}
	}
	return rounds
}

// Package rewards scores the members' certified reports, and divides a budget by those scores. docs/guides/rewards.md has the formula.
// All arithmetic that decides an amount is in integers, so that every machine gets the same amounts.
package rewards

import (
	"math/bits"

	"github.com/pico-markets/oracle/chain"
)

// MaxRounds is the most rounds that a Ledger can sum without an overflow.
const MaxRounds = 10_000_000

// stakeScale is the value of the whole committee's weight.
const stakeScale = 1_000_000_000

// Round is one verified round with its counted reveals.
type Round struct {
	Number    uint64
	Committee *chain.Committee
	Results   []chain.Result
	Reveals   []*chain.Reveal
	// ParentCommittee and ParentResults are nil if the round has no parent to compare with.
	ParentCommittee *chain.Committee
	ParentResults   []chain.Result
}

// Ledger sums rounds in any order. It is not safe for concurrent use.
type Ledger struct {
	roundCount  uint64
	pairIndexes map[string]int
	members     map[chain.MemberKey]*memberTotals
}

type memberTotals struct {
	// name is that of newestRound.
	name                     string
	newestRound              uint64
	roundCount, countedCount uint64
	// resultCount counts the certified estimates in the counted rounds, and estimateCount those that the member also reported.
	resultCount, estimateCount, points uint64
	// pairs is indexed by Ledger.pairIndexes.
	pairs []pairTotals
}

type pairTotals struct {
	weightedPoints          uint64
	moveCount, trackedCount uint32
}

// NewLedger returns a ledger without rounds.
func NewLedger() *Ledger {
	return &Ledger{pairIndexes: map[string]int{}, members: map[chain.MemberKey]*memberTotals{}}
}

// AddRound adds a round that the ledger does not have yet.
func (l *Ledger) AddRound(round *Round) {
	l.roundCount++
	references := l.listReferences(round)
	var movedIndexes []int
	for _, reference := range references {
		if reference.move > 0 {
			movedIndexes = append(movedIndexes, reference.ledgerIndex)
		}
	}
	for _, member := range round.Committee.Members {
		totals := l.members[member.PublicKey]
		if totals == nil {
			totals = &memberTotals{}
			l.members[member.PublicKey] = totals
		}
		if totals.roundCount++; round.Number >= totals.newestRound {
			totals.name, totals.newestRound = member.Name, round.Number
		}
		totals.pairs = append(totals.pairs, make([]pairTotals, len(l.pairIndexes)-len(totals.pairs))...)
		// A move counts also without a report. A member could otherwise raise its tracking by abstaining when it is unsure.
		for _, ledgerIndex := range movedIndexes {
			totals.pairs[ledgerIndex].moveCount++
		}
	}
	for _, reveal := range round.Reveals {
		member := &round.Committee.Members[reveal.Member]
		high, low := bits.Mul64(member.Weight, stakeScale)
		stake, _ := bits.Div64(high, low, round.Committee.TotalWeight())
		l.members[member.PublicKey].addReport(&reveal.Report, references, stake)
	}
}

// listReferences returns one reference for each pair with a certified estimate.
func (l *Ledger) listReferences(round *Round) []reference {
	references := make([]reference, 0, len(round.Results))
	for index, result := range round.Results {
		if !result.HasQuorum() {
			continue
		}
		pair, previous := round.Committee.Pairs[index], chain.NoPrice
		if round.ParentCommittee != nil {
			if parentIndex := round.ParentCommittee.FindPair(pair); parentIndex >= 0 {
				previous = round.ParentResults[parentIndex].Median()
			}
		}
		if _, isKnown := l.pairIndexes[pair]; !isKnown {
			l.pairIndexes[pair] = len(l.pairIndexes)
		}
		next := newReference(result, previous, round.Committee.ToleranceBps(index))
		next.reportIndex, next.ledgerIndex = index, l.pairIndexes[pair]
		references = append(references, next)
	}
	return references
}

func (m *memberTotals) addReport(report *chain.Report, references []reference, stake uint64) {
	m.countedCount++
	m.resultCount += uint64(len(references))
	for index := range references {
		reference := &references[index]
		estimate := report.Prices[reference.reportIndex]
		if estimate == chain.NoPrice {
			continue
		}
		// A report of format 1 has no bounds.
		var bounds chain.Bounds
		if report.Bounds != nil {
			bounds = report.Bounds[reference.reportIndex]
		}
		distance, pair := reference.measureDistance(estimate), &m.pairs[reference.ledgerIndex]
		points := reference.computePoints(distance, bounds)
		m.estimateCount++
		m.points += points
		pair.weightedPoints += points * stake
		if reference.move > 0 && 2*distance <= reference.move {
			pair.trackedCount++
		}
	}
}

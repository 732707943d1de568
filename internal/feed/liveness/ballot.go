package liveness

import (
	"math"
	"slices"
)

const (
	// maxConfirmationShift is the part of the tolerance by which a superseded quote may move a price: 15 bps by default.
	maxConfirmationShift = 0.375
)

// PairLimits are the configured limits of one pair.
type PairLimits struct {
	MinSources int
	// Tolerance is the relative distance from a single price that a vote accepts: half of max_disagreement_bps.
	Tolerance float64
	// IsPegged exempts the pair from defaultMaxConstantPrice.
	IsPegged bool
}

// Decision is the result of a pair's votes. The other fields are zero unless Outcome is OutcomePriced.
type Decision struct {
	Outcome Outcome
	Value   float64
	// Vendors are those of the supporting votes, of which there are SupportCount.
	Vendors      VendorSet
	SupportCount int
	// margin is the relative distance by which one vendor may have moved Value beyond the others' quotes.
	margin float64
	// lowerBound and upperBound enclose the true price if at most one vendor is wrong. They are zero unless boundPrice has run.
	lowerBound, upperBound float64
}

// Ballot decides one pair at a time, and reuses its memory.
type Ballot struct {
	// Votes has one element for each source of the pair, at most 32. Decide updates their states.
	Votes   []Vote
	Dissent Dissent
	// UnguardedDecision is the result of the last Decide before guardDecision, whose abstentions must not hide an outvoted vendor.
	UnguardedDecision Decision

	// merged has one vote per vendor, of which voters is the prefix that can vote. supporters is a subset of merged.
	merged, voters []Vote
	supporters     voteSet
	sides          [2 * maxVoteCount]side
}

// Decide applies the steps of "How a price is decided" in docs/sources.md to b.Votes.
func (b *Ballot) Decide(limits PairLimits) Decision {
	b.UnguardedDecision = b.decidePair(limits)
	return b.guardDecision(b.UnguardedDecision, limits)
}

func (b *Ballot) decidePair(limits PairLimits) Decision {
	decision, hasSuperseded := b.decideVotes(limits)
	switch {
	case !hasSuperseded || decision.Outcome == OutcomePriced:
		return decision
	case decision.Outcome == OutcomeTooFewVendors && len(b.voters) == 1 && limits.MinSources <= 2:
		return b.confirmSmallMove(limits.Tolerance)
	}
	return Decision{Outcome: OutcomeDisagreement}
}

func (b *Ballot) decideVotes(limits PairLimits) (decision Decision, hasSuperseded bool) {
	for index := range b.Votes {
		v := &b.Votes[index]
		v.setAcceptedRange(v.getRadius(limits.Tolerance))
		v.hasProvenNoise = v.Value != 0 && v.Vendors&^b.Dissent.noisyVendors == 0 && v.isNoisyBesideAny(b.Votes, limits.Tolerance)
	}
	hasSuperseded = b.markSupersededVotes(limits.Tolerance)
	if hasSuperseded {
		// Even with min_sources = 1, a vendor must not become the only voter by moving.
		limits.MinSources = max(limits.MinSources, 2)
	}

	b.mergeVotes(limits.Tolerance)
	return b.decideMergedVotes(limits), hasSuperseded
}

// confirmSmallMove prices the only voter if a superseded quote accepts a price very near it. Last trades often lag that little.
func (b *Ballot) confirmSmallMove(tolerance float64) Decision {
	voter := &b.voters[0]
	for index := range b.Votes {
		v := &b.Votes[index]
		isCandidate := v.State == StateSuperseded && !v.isUnproven && v.Vendors&voter.Vendors == 0
		if !isCandidate || !v.isNarrow(tolerance) || !voter.isNarrow(tolerance) {
			continue
		}
		price := min(max(voter.Value, v.low), v.high)
		if isWithin(price, voter.Value, 1+maxConfirmationShift*tolerance) && b.canConfirm(v, price, tolerance) {
			b.merged = append(b.merged[:1], *v)
			b.supporters = 0b11
			return Decision{Outcome: OutcomePriced, Value: price, Vendors: voter.Vendors | v.Vendors, SupportCount: 2}
		}
	}
	return Decision{Outcome: OutcomeDisagreement}
}

func (b *Ballot) markSupersededVotes(tolerance float64) (hasSuperseded bool) {
	var superseded, outdated voteSet
	for index := range b.Votes {
		v := &b.Votes[index]
		switch {
		case !v.canVote():
		case v.Rate != nil && v.validAt < v.Rate.lastMover.moves.movedAt:
			outdated |= 1 << index
		case b.isSuperseded(v, v.Value, tolerance):
			superseded |= 1 << index
		}
	}
	if superseded|outdated == 0 {
		return false
	}

	// States change last, so that the result does not depend on the order of the votes.
	for index := range b.Votes {
		if superseded.contains(index) {
			b.Votes[index].State = StateSuperseded
		} else if outdated.contains(index) {
			b.Votes[index].State = StateRateMoved
		}
	}
	return superseded != 0
}

// isSuperseded reports whether a quote that rejects price supersedes v.
func (b *Ballot) isSuperseded(v *Vote, price, tolerance float64) bool {
	for index := range b.Votes {
		other := &b.Votes[index]
		if other.Value == 0 || other.acceptsPrice(price) || b.Dissent.explainsGap(v, other, tolerance) {
			continue
		}
		if v.isSupersededBy(other, tolerance) {
			return true
		}
	}
	return false
}

func (b *Ballot) decideMergedVotes(limits PairLimits) Decision {
	if len(b.voters) == 0 {
		return Decision{Outcome: OutcomeNoLiveQuote}
	}
	price, outcome := b.findPrice(limits)
	if outcome != OutcomePriced {
		return Decision{Outcome: outcome}
	}

	b.removeDisputedSupporters()
	b.removeUndecidedSupporters(price, limits.Tolerance)
	b.removeCrossedSupporters(price, limits.Tolerance)
	if b.supporters.countVotes() < min(limits.MinSources, len(b.voters)) {
		return Decision{Outcome: OutcomeDisagreement}
	}
	if !b.hasLiveSupporter() {
		return Decision{Outcome: OutcomeNoLiveQuote}
	}

	b.addConfirmations(price, limits.Tolerance)
	b.removeUnprovenSupporters()
	if b.supporters.countVotes() < limits.MinSources {
		return Decision{Outcome: OutcomeTooFewVendors}
	}
	return b.summarizeSupport(price)
}

// findPrice sets b.supporters.
func (b *Ballot) findPrice(limits PairLimits) (float64, Outcome) {
	if b.Dissent.isDispersed {
		price, outcome := b.findMedianOfAllVenues(limits.Tolerance)
		if outcome != OutcomeTooFewVendors {
			return price, outcome
		}
	}

	var count int
	b.supporters, count = findAgreement(b.voters)
	if 2*count <= len(b.voters) {
		return b.findDispersedPrice(limits.Tolerance)
	}

	selected := b.Dissent.removeVote(b.voters, b.supporters)
	central := findCentralRange(b.voters, selected, &b.sides)
	price, isAccepted := central.findPrice(b.voters, selected)
	switch {
	case isAccepted && central.getRelativeWidth(b.voters) <= central.getMaxWidth(b.voters):
		return price, OutcomePriced
	case b.isInCrash():
		// The majority rests on wide books. One wrong vendor causes that as well as a crash does, but moves no other vendor.
		return b.findDispersedPrice(limits.Tolerance)
	case isAccepted:
		return 0, OutcomeWideSpread
	}
	return 0, OutcomeDisagreement
}

func (b *Ballot) removeDisputedSupporters() {
	for index := range b.voters {
		v := &b.voters[index]
		if len(v.moves.jumps) > 0 && slices.ContainsFunc(b.Votes, func(other Vote) bool { return v.isDisputedBy(&other) }) {
			b.supporters &^= 1 << index
		}
	}
}

// removeUndecidedSupporters applies if price has left a stopped quote behind. A book that is wide enough to
// overlap that quote does not show the move, so it cannot be the second vendor for it. In a crash, three vendors have shown it.
// A current book that bounds price on both sides needs to show no move.
func (b *Ballot) removeUndecidedSupporters(price, tolerance float64) {
	for index := range b.Votes {
		stopped := &b.Votes[index]
		if stopped.State != StateSuperseded && stopped.State != StateOverdue || stopped.acceptsPrice(price) {
			continue
		}
		if b.isInCrash() {
			return
		}
		for voterIndex := range b.voters {
			v := &b.voters[voterIndex]
			bid, ask := v.getSides()
			isBounding := v.isCurrent && max(price/bid, ask/price) <= 1+v.getMaxError(tolerance)
			if !isBounding && v.getGap(stopped, v.Value, stopped.Value, 0) <= 0 {
				b.supporters &^= 1 << voterIndex
			}
		}
	}
}

// removeCrossedSupporters leaves their votes in price. Without those, a wrong vendor could choose it inside wide books.
// The remaining supporters must be the majority, or a median of dispersed votes could lie outside their books.
func (b *Ballot) removeCrossedSupporters(price, tolerance float64) {
	previousCount := b.supporters.countVotes()
	for index := range b.Votes {
		other := &b.Votes[index]
		if other.Value == 0 || other.acceptsPrice(price) {
			continue
		}
		for voterIndex := range b.voters {
			if v := &b.voters[voterIndex]; v.isCrossedBy(other, tolerance) && !b.Dissent.explainsGap(v, other, tolerance) {
				b.supporters &^= 1 << voterIndex
			}
		}
	}
	if 2*b.supporters.countVotes() <= previousCount {
		b.supporters = 0
	}
}

// removeUnprovenSupporters keeps a quote without a recent new order from being the second vendor. It can still dissent.
func (b *Ballot) removeUnprovenSupporters() {
	for index := range b.merged {
		if b.merged[index].isUnproven {
			b.supporters &^= 1 << index
		}
	}
}

// hasLiveSupporter ignores a live quote that may share the freeze of another vendor's.
func (b *Ballot) hasLiveSupporter() bool {
	var suspectBefore Instant
	for index := len(b.voters); index < len(b.merged); index++ {
		suspectBefore = max(suspectBefore, b.merged[index].suspectBefore)
	}
	for index := range b.voters {
		v := &b.voters[index]
		if b.supporters.contains(index) && v.State == StateLive && v.NewOrderAfter >= suspectBefore {
			return true
		}
	}
	return false
}

// addConfirmations lets overdue quotes support a price that is within tolerance of both their sides.
func (b *Ballot) addConfirmations(price, tolerance float64) {
	for index := len(b.voters); index < len(b.merged); index++ {
		v := &b.merged[index]
		if v.State == StateOverdue && v.isNarrow(tolerance) && v.acceptsPrice(price) && b.canConfirm(v, price, tolerance) {
			b.supporters |= 1 << index
		}
	}
}

// canConfirm is false if a quote that rejects price supersedes v, which has stopped, or has had a later new order.
func (b *Ballot) canConfirm(v *Vote, price, tolerance float64) bool {
	return !b.isSuperseded(v, price, tolerance) && !slices.ContainsFunc(b.Votes, func(other Vote) bool {
		return other.Value != 0 && other.validAt > v.validAt && !other.acceptsPrice(price) && !b.Dissent.explainsGap(v, &other, tolerance)
	})
}

func (b *Ballot) summarizeSupport(price float64) Decision {
	decision := Decision{Outcome: OutcomePriced, Value: price, SupportCount: b.supporters.countVotes()}
	for index := range b.merged {
		if !b.supporters.contains(index) {
			continue
		}
		v := &b.merged[index]
		decision.Vendors |= v.Vendors
		if min(len(b.voters), decision.SupportCount) <= 2 {
			decision.margin = max(decision.margin, math.Abs(price/v.Value-1))
		}
	}
	return decision
}

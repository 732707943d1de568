package liveness

import "math"

// Rate is the decision of a convert_via pair.
type Rate struct {
	Decision
	// SharedVendors are the vendors of a rate that has too few. All that it converts counts as one vote of theirs.
	SharedVendors VendorSet
	// IsContinued means that one vendor is left, which is near the last Agreement.
	IsContinued bool

	// lastMover is the supporting vote that moved last.
	lastMover Vote
	// validAt is the time up to which enough vendors are known to have confirmed the rate.
	validAt Instant
}

// Agreement is the last value of a rate that enough vendors supported. Its zero value means none.
type Agreement struct {
	value, margin float64
	at            Instant
}

// DecideRate is Decide for a convert_via pair. It also returns the agreement to pass to the next sample.
func (b *Ballot) DecideRate(limits PairLimits, last Agreement) (Rate, Agreement) {
	decision, hasSuperseded := b.decideVotes(limits)
	if hasSuperseded && decision.Outcome != OutcomePriced {
		// The shift of confirmSmallMove would add to the error of each converted quote.
		decision.Outcome = OutcomeDisagreement
	}

	switch decision.Outcome {
	case OutcomePriced:
		rate := b.newRate(decision)
		return rate, Agreement{rate.Value, rate.margin, rate.validAt}
	case OutcomeTooFewVendors:
		limits.MinSources = 1
		return b.continueRate(limits, last), last
	case OutcomeDisagreement:
		return Rate{Decision: decision}, Agreement{}
	}
	return Rate{Decision: decision}, last
}

// continueRate lets too few vendors set a rate. Near the last agreement, they cannot move it further than one of two could.
// Otherwise all that the rate converts counts as one vote of theirs.
func (b *Ballot) continueRate(limits PairLimits, last Agreement) Rate {
	rate := b.newRate(b.decideMergedVotes(limits))
	rate.SharedVendors = rate.Vendors
	if rate.Outcome != OutcomePriced || last.value == 0 {
		return rate
	}

	margin := last.margin + math.Abs(rate.Value/last.value-1)
	if margin <= limits.Tolerance {
		rate.IsContinued = true
		rate.SharedVendors = 0
		rate.margin = margin
		rate.validAt = last.at
	}
	return rate
}

func (b *Ballot) newRate(decision Decision) Rate {
	rate := Rate{Decision: decision}
	if decision.Outcome != OutcomePriced {
		return rate
	}

	for index := range b.voters {
		if !b.supporters.contains(index) {
			continue
		}
		v := &b.voters[index]
		if rate.lastMover.Reading == nil || v.moves.movedAt > rate.lastMover.moves.movedAt {
			rate.lastMover = *v
		}
		rate.validAt = max(rate.validAt, min(v.getValidAt(v), v.ObservedAt))
	}
	if rate.SupportCount == 1 {
		// Even with min_sources = 1, the rate of one vendor must not outvote a direct quote.
		rate.validAt = 0
	}
	return rate
}

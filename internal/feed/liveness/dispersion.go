package liveness

// Among minDispersedCount or more live votes, the median lies between two that are right even if one is wrong.
// They may therefore be dispersionFactor times as far apart as two.
const (
	minDispersedCount = 3
	dispersionFactor  = 6
)

func (v *Vote) setDispersedRange(tolerance float64) {
	v.setAcceptedRange(v.halfSpread + dispersionFactor*tolerance)
}

func (b *Ballot) isInCrash() bool {
	crashCount := 0
	for index := range b.voters {
		if v := &b.voters[index]; v.ObservedAt.Sub(v.moves.crashedAt) < crashDuration {
			crashCount++
		}
	}
	return crashCount >= minDispersedCount
}

// findDispersedPrice sets b.supporters, and widens the ranges that b.voters accept.
func (b *Ballot) findDispersedPrice(tolerance float64) (float64, Outcome) {
	for index := range b.voters {
		b.voters[index].setDispersedRange(tolerance)
	}
	var count int
	b.supporters, count = findAgreement(b.voters)

	liveCount := 0
	for index := range b.voters {
		// The error of a disputed rate is common to all that it converts, so a median does not remove it.
		if v := &b.voters[index]; b.supporters.contains(index) && v.State == StateLive && v.getRateWidth() <= tolerance {
			liveCount++
		}
	}
	if 2*count <= len(b.voters) || min(count, liveCount) < minDispersedCount {
		return 0, OutcomeDisagreement
	}
	return findCentralRange(b.voters, b.supporters, &b.sides).getCenter(), OutcomePriced
}

// findMedianOfAllVenues applies while venues are dispersed on many pairs. Adjacent venues then agree by chance, and any fast move
// supersedes some, so a majority of the voters may be at an edge of the range.
//
// Superseded quotes within the range count toward the median. They must be a minority, which keeps it among the voters' books.
// OutcomeTooFewVendors leaves the pair to the ordinary vote.
func (b *Ballot) findMedianOfAllVenues(tolerance float64) (float64, Outcome) {
	price, outcome := b.findDispersedPrice(tolerance)
	if outcome != OutcomePriced {
		for index := range b.voters {
			b.voters[index].setAcceptedRange(b.voters[index].getRadius(tolerance))
		}
		b.supporters, _ = findAgreement(b.voters)
		price = findCentralRange(b.voters, b.supporters, &b.sides).getCenter()
	}

	venues := b.listVenuesNear(price, tolerance)
	switch {
	case 2*b.supporters.countVotes() <= len(venues):
		return 0, OutcomeDisagreement
	case outcome != OutcomePriced:
		return 0, OutcomeTooFewVendors
	}
	return findCentralRange(venues, 1<<len(venues)-1, &b.sides).getCenter(), OutcomePriced
}

// listVenuesNear returns b.supporters, and one superseded vote of each further vendor whose dispersed range includes price.
func (b *Ballot) listVenuesNear(price, tolerance float64) (venues []Vote) {
	var vendors VendorSet
	for index, v := range b.voters {
		vendors |= v.Vendors
		if b.supporters.contains(index) {
			venues = append(venues, v)
		}
	}
	for _, v := range b.Votes {
		v.setDispersedRange(tolerance)
		if v.State == StateSuperseded && v.Vendors&vendors == 0 && v.acceptsPrice(price) {
			vendors |= v.Vendors
			venues = append(venues, v)
		}
	}
	return venues
}

package liveness

import (
	"math"
	"slices"
	"time"
)

const (
	// minConfirmingOrderCount later orders confirm a step. Independent outliers of two vendors do not coincide that many times.
	minConfirmingOrderCount = 2
	// maxReturnShare of an outlier may remain after its end, because the market has moved meanwhile.
	maxReturnShare = 0.05
	// maxOutlierTime exceeds the interval between two polls. A later return is that of a volatile market.
	maxOutlierTime = 15 * time.Second
)

// stepHistory separates the steps of a quote from its outliers. A step leads to a book that isApartFrom the previous one.
// It is not saved: after a restart, confirmedSides starts with all books.
type stepHistory struct {
	// steppedAt is the latest possible time of the last step.
	steppedAt Instant
	// origin is the book before the steps that await confirmation, or zero. orderCount counts their confirming orders.
	origin     Book
	orderCount int
	// originValidAt is the validAt of origin.
	originValidAt Instant
	// confirmedSides is Quote.sides without outliers. confirmedMidpoint is that of its last book, or zero.
	confirmedSides    sideHistory
	confirmedMidpoint float64
	// sidesWithSpike adds the book from which the quote has just returned, until a later order. That return may be the outlier.
	sidesWithSpike sideHistory
}

// getPossibleSides returns the earlier books that may have been right.
func (h *stepHistory) getPossibleSides() sideHistory {
	if h.sidesWithSpike != nil {
		return h.sidesWithSpike
	}
	return h.confirmedSides
}

// isApartFrom reports whether the nearer sides of the books are over minStepRatio apart.
func (b *Book) isApartFrom(other *Book) bool {
	return b.Bid > other.Ask*minStepRatio || other.Bid > b.Ask*minStepRatio
}

func (h *stepHistory) hasOrigin() bool { return h.origin.Bid != 0 }

// isUnconfirmedJump reports whether book, which is the present one, is over outlierRatio from the origin.
func (h *stepHistory) isUnconfirmedJump(book *Book) bool {
	return h.hasOrigin() && !isWithin(book.getMidpoint(), h.origin.getMidpoint(), outlierRatio)
}

// recordUpdate takes an observation whose Book differs from that of last. It reports whether that has undone a recent, unconfirmed step.
func (h *stepHistory) recordUpdate(last *evidence, observation *Observation) (endsOutlier bool) {
	previous := &last.book
	h.recordConfirmedSides(previous, observation)
	isStep, isRecent := observation.isApartFrom(previous), observation.At.Sub(h.steppedAt) <= maxOutlierTime
	if isStep {
		h.steppedAt = observation.getEnd()
	}
	if h.hasOrigin() {
		midpoint, previousMidpoint := observation.getMidpoint(), previous.getMidpoint()
		isReversal := (midpoint > previousMidpoint) != (previousMidpoint > h.origin.getMidpoint())
		switch {
		case !observation.isApartFrom(&h.origin):
			h.origin = Book{}
			return isStep && isRecent
		case isStep && (isReversal || !isWithin(midpoint, previousMidpoint, jumpRatio)):
			h.orderCount = 0
		case observation.hasNewOrder(previous):
			h.orderCount++
		}
		if h.orderCount < minConfirmingOrderCount {
			return false
		}
		h.confirmedMidpoint = previousMidpoint
	}
	h.origin, h.orderCount = Book{}, 0
	if isStep {
		h.origin, h.originValidAt = *previous, last.validAt
	}
	return false
}

// recordConfirmedSides adds previous, unless observation returns from it to the last confirmed book, or it is over outlierRatio
// from that book and still awaits its confirmation.
func (h *stepHistory) recordConfirmedSides(previous *Book, observation *Observation) {
	if h.sidesWithSpike != nil && (observation.hasNewOrder(previous) || !observation.hasSamePrices(previous)) {
		h.sidesWithSpike = nil
	}
	midpoint, next := previous.getMidpoint(), observation.getMidpoint()
	if confirmed := h.confirmedMidpoint; confirmed != 0 && !isWithin(midpoint, confirmed, minStepRatio) {
		isReturn := isWithin(next, confirmed, minStepRatio) ||
			math.Abs(math.Log(next/confirmed)) < maxReturnShare*math.Abs(math.Log(midpoint/confirmed))
		if isReturn && isWithin(midpoint, confirmed, outlierRatio) {
			h.sidesWithSpike = slices.Clip(h.confirmedSides).addSpan(newSpan(previous.Bid, previous.Ask, observation.getEnd()))
		}
		if isReturn || h.hasOrigin() && !isWithin(midpoint, confirmed, outlierRatio) && !observation.isApartFrom(previous) {
			return
		}
	}
	h.confirmedMidpoint = midpoint
	if !observation.hasSamePrices(previous) {
		h.confirmedSides = h.confirmedSides.addSpan(newSpan(previous.Bid, previous.Ask, observation.getEnd()))
	}
}

// measureUnconfirmedStep returns the factors from book, which is the present one, back to the books before a step that may be
// an outlier. That is one by over outlierRatio, or by up to the cube of recentOutlierRatio.
func (h *stepHistory) measureUnconfirmedStep(book *Book, recentOutlierRatio float64) interval {
	maxRatio := recentOutlierRatio * recentOutlierRatio * recentOutlierRatio
	if !h.hasOrigin() || !h.isUnconfirmedJump(book) && !isWithin(book.getMidpoint(), h.origin.getMidpoint(), maxRatio) {
		return noMove
	}
	origin, confirmed := h.origin.getMidpoint()/book.getMidpoint(), h.confirmedMidpoint/book.getMidpoint()
	return newInterval(min(1, origin, confirmed), max(1, origin, confirmed))
}

// outlierHistory has the size of the largest recent outliers in any quote of a source, and the end of the last one.
type outlierHistory struct {
	at    Instant
	ratio float64
}

// recordOutlier ignores an outlier that is far smaller than the recent ones.
func (h *outlierHistory) recordOutlier(at Instant, factor float64) {
	if ratio, recentRatio := max(factor, 1/factor), h.getRatio(at); ratio*ratio >= recentRatio {
		h.at, h.ratio = at, max(ratio, recentRatio)
	}
}

// getRatio returns 1 without an outlier in the defaultMaxLiveSilence before now.
func (h *outlierHistory) getRatio(now Instant) float64 {
	if h.at == 0 || now.Sub(h.at) > defaultMaxLiveSilence {
		return 1
	}
	return h.ratio
}

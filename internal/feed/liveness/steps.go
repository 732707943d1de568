package liveness

import (
	"math"
	"time"
)

const (
	// minConfirmingOrderCount later orders confirm a step. Independent outliers of two vendors do not coincide that many times.
	minConfirmingOrderCount = 2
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
	// confirmedSides is Quote.sides without outliers. confirmedMidpoint is that of its last book, or zero.
	confirmedSides    sideHistory
	confirmedMidpoint float64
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

// recordUpdate takes an observation whose Book differs from previous. It reports whether that has undone a recent, unconfirmed step.
func (h *stepHistory) recordUpdate(previous *Book, observation *Observation) (endsOutlier bool) {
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
		h.origin = *previous
	}
	return false
}

// recordConfirmedSides adds previous, unless it is an unconfirmed jump, or a spike: a single book, over minStepRatio from
// the last confirmed one, that observation reverses by over half.
func (h *stepHistory) recordConfirmedSides(previous *Book, observation *Observation) {
	midpoint, confirmed := previous.getMidpoint(), h.confirmedMidpoint
	isSpike := confirmed != 0 && !isWithin(midpoint, confirmed, minStepRatio) &&
		math.Abs(math.Log(observation.getMidpoint()/confirmed)) < math.Abs(math.Log(midpoint/confirmed))/2
	if isSpike || h.isUnconfirmedJump(previous) {
		return
	}
	h.confirmedMidpoint = midpoint
	if !observation.hasSamePrices(previous) {
		h.confirmedSides = h.confirmedSides.addSpan(newSpan(previous.Bid, previous.Ask, observation.getEnd()))
	}
}

// measureUnconfirmedStep returns the factors from book, which is the present one, back to the books before a step that may be
// an outlier. That is any unconfirmed step of a source with recent outliers, and otherwise one by over outlierRatio.
func (h *stepHistory) measureUnconfirmedStep(book *Book, hasRecentOutlier bool) interval {
	if !h.hasOrigin() || !hasRecentOutlier && !h.isUnconfirmedJump(book) {
		return noMove
	}
	origin, confirmed := h.origin.getMidpoint()/book.getMidpoint(), h.confirmedMidpoint/book.getMidpoint()
	return newInterval(min(1, origin, confirmed), max(1, origin, confirmed))
}

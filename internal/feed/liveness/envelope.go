package liveness

import (
	"math"
	"slices"
	"time"
)

// envelopeDuration is the least time that moveHistory.evicted covers, once a quote has had that many moves.
const envelopeDuration = 30 * time.Second

// moveEnvelope has the extremes of consecutive moves, of which the first was at start. Its zero value has none.
type moveEnvelope struct {
	start                 Instant
	highestBid, lowestAsk float64
}

func (h *moveHistory) recordEviction(evicted move) {
	bid, ask := evicted.getSides()
	newer := h.evicted[0]
	if newer.start == 0 || evicted.at.Sub(newer.start) > envelopeDuration {
		h.evicted = [2]moveEnvelope{{evicted.at, bid, ask}, newer}
		return
	}
	h.evicted[0] = moveEnvelope{newer.start, max(newer.highestBid, bid), min(newer.lowestAsk, ask)}
}

// findDepartureFromEvicted reports whether every ask in h.moves is above an evicted one, and whether every bid is below one.
func (h *moveHistory) findDepartureFromEvicted() (hasRisen, hasFallen bool) {
	highestBid, lowestAsk := 0.0, math.Inf(1)
	for index := range h.moves {
		bid, ask := h.moves[index].getSides()
		highestBid, lowestAsk = max(highestBid, bid), min(lowestAsk, ask)
	}
	for _, envelope := range h.evicted {
		if envelope.start != 0 {
			hasRisen = hasRisen || lowestAsk > envelope.lowestAsk*moveRatio
			hasFallen = hasFallen || highestBid < envelope.highestBid/moveRatio
		}
	}
	return hasRisen, hasFallen
}

// convertSides returns the bid and the ask of v in the currencies of the market of other.
func (v *Vote) convertSides(other *Vote) (bid, ask float64) {
	ratio := v.Value / other.Value
	if other.IsInverted {
		ratio = 1 / ratio
	}
	return other.Midpoint * ratio * (1 - v.halfSpread), other.Midpoint * ratio * (1 + v.halfSpread)
}

// isInEvictedRange reports whether the evicted moves of other have reached the book of v, up to moveRatio.
func (v *Vote) isInEvictedRange(other *Vote) bool {
	bid, ask := v.convertSides(other)
	return slices.ContainsFunc(other.moves.evicted[:], func(envelope moveEnvelope) bool {
		return envelope.lowestAsk <= ask*moveRatio && envelope.highestBid >= bid/moveRatio
	})
}

// hasEvictedBooksOverlapping reports whether every evicted move of other since the last new order of v is known to have overlapped
// the book of v, up to moveRatio.
func (v *Vote) hasEvictedBooksOverlapping(other *Vote) bool {
	bid, ask := v.convertSides(other)
	for _, envelope := range other.moves.evicted {
		if envelope.start == 0 || envelope.highestBid > ask*moveRatio || envelope.lowestAsk < bid/moveRatio {
			return false
		}
		if envelope.start <= v.getProvenAt() {
			return true
		}
	}
	return false
}

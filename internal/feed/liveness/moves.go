package liveness

import (
	"math"
	"time"
)

const (
	// moveRatio is the distance from the midpoint of the last move at which the next one is recorded.
	moveRatio = 1.002
	// maxPollSkew is the time by which the simultaneous polls of two sources may differ.
	maxPollSkew = 250 * time.Millisecond
	// A moveHistory has up to maxReversalCount reversals, at least minReversalInterval apart.
	maxReversalCount    = 16
	minReversalInterval = 500 * time.Millisecond
	// minStepRatio exceeds the change between two observations of a calm market.
	minStepRatio = 1.005
)

type move struct {
	at                   Instant
	midpoint, halfSpread float64
}

func newMove(at Instant, book *Book) move { return move{at, book.getMidpoint(), book.getHalfSpread()} }

func (m *move) getSides() (bid, ask float64) {
	return m.midpoint * (1 - m.halfSpread), m.midpoint * (1 + m.halfSpread)
}

// moveHistory summarizes the moves of a quote's midpoint. It is immutable, so a Reading can share it with its Quote.
type moveHistory struct {
	// startedAt and firstMidpoint describe the first observation.
	startedAt     Instant
	firstMidpoint float64
	// gapEnd is the end of the last gap, in which the midpoint may have had any value.
	gapEnd Instant
	// movedAt estimates the time of the last move after the first observation, or is zero.
	movedAt Instant
	// jumps is ordered by time.
	jumps []jump
	// reversals are the last moves whose step of over minStepRatio was opposite to lastStep, the previous such step.
	// They are minReversalInterval apart, and the latest is first.
	reversals [maxReversalCount]move
	lastStep  float64
}

// addMove returns h after a move from previousMidpoint, which is that of the last observation.
func (h *moveHistory) addMove(added move, previousMidpoint float64) *moveHistory {
	next := *h
	if !isWithin(added.midpoint, previousMidpoint, minStepRatio) {
		next.recordStep(added, added.midpoint-previousMidpoint)
	}
	if !isWithin(added.midpoint, previousMidpoint, jumpRatio) {
		next.jumps = appendJump(next.jumps, jump{added.at, math.Log(added.midpoint / previousMidpoint)})
	}
	return &next
}

func (h *moveHistory) recordStep(added move, step float64) {
	if step*h.lastStep < 0 && added.at.Sub(h.reversals[0].at) >= minReversalInterval {
		copy(h.reversals[1:], h.reversals[:h.findRedundantReversal(added.at)])
		h.reversals[0] = added
	}
	h.lastStep = step
}

// findRedundantReversal returns the index of an expired reversal, or of the one whose neighbors are closest for its age.
// The older reversals thus become sparse, and some precede the last order of a quiet book.
func (h *moveHistory) findRedundantReversal(now Instant) int {
	redundantIndex, minGapRatio := maxReversalCount-1, math.Inf(1)
	if oldest := h.reversals[redundantIndex].at; oldest == 0 || now.Sub(oldest) > defaultMaxLiveSilence {
		return redundantIndex
	}
	for index := 1; index < maxReversalCount-1; index++ {
		gapRatio := float64(h.reversals[index-1].at-h.reversals[index+1].at) / float64(now-h.reversals[index].at)
		if gapRatio < minGapRatio {
			redundantIndex, minGapRatio = index, gapRatio
		}
	}
	return redundantIndex
}

// addGap returns h after a gap in the observations until end.
func (h *moveHistory) addGap(end Instant) *moveHistory {
	next := *h
	next.gapEnd = end
	return &next
}

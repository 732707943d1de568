package liveness

import (
	"math"
	"slices"
	"time"
)

const (
	// moveRatio is the distance from the midpoint of the last move at which the next one is recorded.
	moveRatio = 1.002
	// movedAt is up to maxPollSkew before its observation. A rate's move then follows a converted change between the same two polls,
	// and precedes one in the next interval, although the polls of two sources do not start together.
	maxPollSkew = 250 * time.Millisecond
	// maxMoveCount bounds a moveHistory.
	maxMoveCount = 16
	// A moveHistory has up to maxReversalCount reversals, at least minReversalInterval apart.
	maxReversalCount    = 16
	minReversalInterval = 500 * time.Millisecond
	// minStepRatio exceeds the change between two observations of a calm market.
	minStepRatio = 1.005
	// A vendor is in a crash for crashDuration after its midpoint has moved by crashRatio within that time, in either direction.
	crashRatio    = 1.02
	crashDuration = 10 * time.Minute
)

type move struct {
	at                   Instant
	midpoint, halfSpread float64
}

func newMove(at Instant, book *Book) move { return move{at, book.getMidpoint(), book.getHalfSpread()} }

func (m *move) getSides() (bid, ask float64) {
	return m.midpoint * (1 - m.halfSpread), m.midpoint * (1 + m.halfSpread)
}

// moveHistory is the recent path of a quote's midpoint. It is immutable, so a Reading can share it with its Quote.
type moveHistory struct {
	// moves starts with the first observation, until that is evicted. It also has the first observation after each gap,
	// and each move of the bid or the ask.
	moves []move
	// midpointMoves omits the moves of only the bid or the ask, so that a flickering spread does not evict the path of the midpoint.
	midpointMoves []move
	// evicted summarizes the last moves that are no longer in moves. The newer element is first.
	evicted [2]moveEnvelope
	// gapEnd is the end of the last gap, in which the midpoint may have had any value.
	gapEnd Instant
	// movedAt estimates the time of the last move after the first observation, or is zero. The times in moves are upper bounds.
	movedAt Instant
	// crashedAt dates the last move by crashRatio from crashOrigin, which is at most crashDuration older.
	crashedAt   Instant
	crashOrigin move
	// jumps is ordered by time.
	jumps []jump
	// reversals are the last moves whose step of over minStepRatio was opposite to lastStep, the previous such step.
	// They are minReversalInterval apart, and the latest is first.
	reversals [maxReversalCount]move
	lastStep  float64
}

func newMoveHistory(first move) *moveHistory {
	return &moveHistory{moves: []move{first}, midpointMoves: []move{first}, crashOrigin: first}
}

// appendMove returns a history that shares the array of h.moves, in which it overwrites nothing.
func (h *moveHistory) appendMove(added move) *moveHistory {
	next := *h
	if len(h.moves) == maxMoveCount {
		next.recordEviction(h.moves[0])
	}
	next.moves = extendPath(h.moves, added)
	return &next
}

func extendPath(path []move, added move) []move {
	return append(path[max(0, len(path)+1-maxMoveCount):], added)
}

// addMove is appendMove for a new midpoint. previous is the last observation.
func (h *moveHistory) addMove(added, previous move) *moveHistory {
	next := h.appendMove(added)
	next.midpointMoves = extendPath(h.midpointMoves, added)
	if !isWithin(added.midpoint, previous.midpoint, minStepRatio) {
		next.recordStep(added, added.midpoint-previous.midpoint)
	}
	if added.at.Sub(previous.at) > crashDuration {
		next.crashOrigin = added
	} else if added.at.Sub(next.crashOrigin.at) > crashDuration {
		next.crashOrigin = move{added.at, previous.midpoint, previous.halfSpread}
	}
	if !isWithin(added.midpoint, next.crashOrigin.midpoint, crashRatio) {
		next.crashedAt = added.at
		next.crashOrigin = added
	}
	if !isWithin(added.midpoint, previous.midpoint, jumpRatio) {
		next.jumps = appendJump(next.jumps, jump{added.at, math.Log(added.midpoint / previous.midpoint)})
	}
	return next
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

// addGap is appendMove for the first observation after a gap.
func (h *moveHistory) addGap(first move) *moveHistory {
	next := h.appendMove(first)
	next.midpointMoves = extendPath(h.midpointMoves, first)
	next.gapEnd = first.at
	return next
}

// findMove returns the last move until at. It returns false if the history starts later.
func (h *moveHistory) findMove(at Instant) (move, bool) { return findLastMove(h.moves, at) }

// findMidpoint is findMove for the midpoint alone, whose history may start earlier.
func (h *moveHistory) findMidpoint(at Instant) (float64, bool) {
	earlier, isKnown := h.findMove(at)
	if !isKnown {
		earlier, isKnown = findLastMove(h.midpointMoves, at)
	}
	return earlier.midpoint, isKnown
}

func findLastMove(path []move, at Instant) (move, bool) {
	for index := len(path) - 1; index >= 0; index-- {
		if path[index].at <= at {
			return path[index], true
		}
	}
	return move{}, false
}

// matchesSince reports whether predicate holds for start, or for the time of a later move.
func (h *moveHistory) matchesSince(start Instant, predicate func(Instant) bool) bool {
	return predicate(start) || h.containsMove(func(m move) bool { return m.at > start && predicate(m.at) })
}

// containsMove reports whether predicate holds for an element of h.moves, or for an earlier one of h.midpointMoves.
func (h *moveHistory) containsMove(predicate func(move) bool) bool {
	return slices.ContainsFunc(h.moves, predicate) ||
		slices.ContainsFunc(h.midpointMoves, func(m move) bool { return m.at <= h.moves[0].at && predicate(m) })
}

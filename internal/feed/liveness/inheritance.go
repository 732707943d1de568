package liveness

import "time"

// MarkInherited follows a change of the quote's endpoint. The history still contradicts other vendors, but the next observation
// may differ from it without any change of the market, so it starts new evidence.
func (q *Quote) MarkInherited() {
	q.isInherited = true
	q.timestamp = time.Time{}
}

// replaceEvidence takes the first observation after MarkInherited. It keeps the past prices, the jumps
// and the fingerprints, so that a return to an earlier book is no change.
func (q *Quote) replaceEvidence(observation *Observation) {
	inherited := *q
	*q = Quote{}
	q.initialize(observation)
	q.book, q.moves, q.sides, q.moveMidpoint = inherited.book, inherited.moves, inherited.sides, inherited.moveMidpoint
	q.steps = inherited.steps
	q.fingerprints, q.fingerprintIndex = inherited.fingerprints, inherited.fingerprintIndex
	if !q.hasFingerprint(&observation.Book) {
		q.addFingerprint(&observation.Book)
	}
	if !isWithin(observation.getMidpoint(), q.moveMidpoint, moveRatio) {
		q.recordMove(observation)
	}
}

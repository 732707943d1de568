package trust

import (
	"cmp"
	"fmt"
	"slices"
)

// TruncationSet holds ranges of dropped rounds. It only grows, so the sets of several processes merge in any order. It is immutable.
type TruncationSet []TruncatedError

// Covers reports whether one element includes the rounds of truncation, and its restart or a later one.
func (s TruncationSet) Covers(truncation *TruncatedError) bool {
	return slices.ContainsFunc(s, func(e TruncatedError) bool {
		return e.BaseRound <= truncation.BaseRound && e.LostRound >= truncation.LostRound && e.Restart >= truncation.Restart
	})
}

// Add returns a set that also covers truncations.
func (s TruncationSet) Add(truncations ...TruncatedError) TruncationSet {
	for _, truncation := range truncations {
		if !s.Covers(&truncation) {
			s = append(slices.Clip(s), truncation)
		}
	}
	return s
}

// Merge returns the smallest truncation that covers s, or nil if s is empty.
func (s TruncationSet) Merge() (merged *TruncatedError) {
	for _, truncation := range s {
		merged = MergeTruncations(merged, &truncation)
	}
	return merged
}

// MergeUncovered returns the smallest truncation that includes each of truncations that s does not cover, or nil. They may be nil.
// With the set of acknowledgements, this is the one rule for the truncation of a checkpoint, in memory and in a file.
func (s TruncationSet) MergeUncovered(truncations ...*TruncatedError) (merged *TruncatedError) {
	for _, next := range truncations {
		switch {
		case next == nil || s.Covers(next) || merged != nil && (TruncationSet{*merged}).Covers(next):
		case merged == nil:
			merged = next
		default:
			merged = MergeTruncations(merged, next)
		}
	}
	return merged
}

// MergeTruncations returns a truncation that covers both. Either may be nil.
func MergeTruncations(a, b *TruncatedError) *TruncatedError {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	return &TruncatedError{min(a.BaseRound, b.BaseRound), max(a.Restart, b.Restart), max(a.LostRound, b.LostRound)}
}

// TruncationLog is what a verifier knows about truncations besides the unacknowledged one of its checkpoint. It is immutable.
type TruncationLog struct {
	// Proven holds each restart that has dropped a header of this verifier. Unlike a merged range, none spans a round of the chain.
	Proven []TruncatedError
	// Acknowledged includes OwnAcknowledged, which holds the calls of AcknowledgeTruncation.
	Acknowledged, OwnAcknowledged TruncationSet
}

// IsDropped reports whether round lies between the base and the restart of a proven truncation.
func (l *TruncationLog) IsDropped(round uint64) bool {
	return slices.ContainsFunc(l.Proven, func(e TruncatedError) bool { return e.BaseRound < round && round < e.Restart })
}

// GetTruncationLog returns the current log. It is at least as new as any earlier result of GetCheckpoint.
func (v *Verifier) GetTruncationLog() *TruncationLog { return v.truncations.Load() }

// logTruncation requires the mutex, and accepts nil. It returns the checkpoint's truncation with proven.
func (v *Verifier) logTruncation(proven TruncationSet) *TruncatedError {
	log := *v.GetTruncationLog()
	for _, truncation := range proven {
		if !slices.Contains(log.Proven, truncation) {
			log.Proven = append(slices.Clip(log.Proven), truncation)
		}
	}
	if len(proven) > 0 {
		v.truncations.Store(&log)
	}
	return log.Acknowledged.MergeUncovered(v.GetCheckpoint().Truncation, proven.Merge())
}

// storeTruncation requires the mutex.
func (v *Verifier) storeTruncation(truncation *TruncatedError) {
	if checkpoint := *v.GetCheckpoint(); checkpoint.Truncation != truncation {
		checkpoint.Truncation = truncation
		v.storeCheckpoint(checkpoint)
	}
}

// RecordTruncation adds a result of FindTruncation to the checkpoint, unless it was acknowledged.
func (v *Verifier) RecordTruncation(truncations TruncationSet) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.storeTruncation(v.logTruncation(truncations))
}

// ImportTruncations adds the acknowledgements and the truncations of other processes. Each truncation may be nil.
func (v *Verifier) ImportTruncations(acknowledged TruncationSet, truncations ...*TruncatedError) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	log := *v.GetTruncationLog()
	log.Acknowledged = log.Acknowledged.Add(acknowledged...)
	v.truncations.Store(&log)
	v.storeTruncation(log.Acknowledged.MergeUncovered(append([]*TruncatedError{v.GetCheckpoint().Truncation}, truncations...)...))
}

// AcknowledgeTruncation removes the checkpoint's truncation, if it has one. It fails if that belongs to another restart.
func (v *Verifier) AcknowledgeTruncation(restart uint64) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	truncation, log := v.GetCheckpoint().Truncation, *v.GetTruncationLog()
	if truncation == nil {
		return nil
	}
	if truncation.Restart != restart {
		return fmt.Errorf("restart is %d, expected %d: %w", restart, truncation.Restart, truncation)
	}
	log.Acknowledged, log.OwnAcknowledged = log.Acknowledged.Add(*truncation), log.OwnAcknowledged.Add(*truncation)
	v.truncations.Store(&log)
	v.storeTruncation(nil)
	return nil
}

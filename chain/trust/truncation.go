package trust

import (
	"cmp"
	"context"
	"fmt"

	"github.com/pico-markets/oracle/chain"
)

// findTruncation takes the certified header later, which does not descend from trusted. It returns the restart that explains that,
// or nil for a fork.
func findTruncation(ctx context.Context, source Source, trusted *chain.Header, later *chain.CertifiedHeader) (*TruncatedError, error) {
	first := later
	if later.Supersedes(trusted) && later.PreviousRound >= trusted.Round {
		var err error
		if first, err = source.GetFirstHeader(ctx, trusted.Round); err != nil {
			return nil, err
		}
		if err := CheckFirstRound(&first.Header, trusted.Round); err != nil {
			return nil, err
		}
		if err := checkAncestor(ctx, source, &later.Header, &first.Header); err != nil {
			return nil, err
		}
	}
	return NewTruncation(trusted, &first.Header), nil
}

// NewTruncation returns the restart that has dropped lost, if the verified header first follows it, and else nil.
// A restart that is only later than lost explains nothing, because it may continue one branch of a fork.
func NewTruncation(lost, first *chain.Header) *TruncatedError {
	if !first.IsUnknown(lost.Round) || first.CommitteeHash != lost.NextCommitteeHash {
		return nil
	}
	return &TruncatedError{BaseRound: first.PreviousRound, Restart: first.Incarnation, LostRound: lost.Round}
}

// MergeTruncations returns a truncation that covers both. Either may be nil.
func MergeTruncations(a, b *TruncatedError) *TruncatedError {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	return &TruncatedError{min(a.BaseRound, b.BaseRound), max(a.Restart, b.Restart), max(a.LostRound, b.LostRound)}
}

// RecordTruncation adds a truncation that the caller has proven to the checkpoint, unless it was acknowledged.
func (v *Verifier) RecordTruncation(truncation *TruncatedError) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if checkpoint := *v.GetCheckpoint(); truncation.Restart > v.acknowledgedRestart {
		checkpoint.Truncation = MergeTruncations(checkpoint.Truncation, truncation)
		v.storeCheckpoint(checkpoint)
	}
}

// AcknowledgeTruncation removes the checkpoint's truncation, if it has one. It fails if that belongs to another restart.
func (v *Verifier) AcknowledgeTruncation(restart uint64) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	checkpoint := *v.GetCheckpoint()
	if checkpoint.Truncation == nil {
		return nil
	}
	if checkpoint.Truncation.Restart != restart {
		return fmt.Errorf("restart is %d, expected %d: %w", restart, checkpoint.Truncation.Restart, checkpoint.Truncation)
	}
	checkpoint.Truncation, v.acknowledgedRestart = nil, restart
	v.storeCheckpoint(checkpoint)
	return nil
}

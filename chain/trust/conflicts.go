package trust

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/pico-markets/oracle/chain"
)

// GetFork returns the *ForkError that has stopped the verifier, or nil.
func (v *Verifier) GetFork() error {
	if fork := v.fork.Load(); fork != nil {
		return fork
	}
	return nil
}

// RestoreFork stops the verifier with a fork that another process has proven.
func (v *Verifier) RestoreFork(fork *ForkError) { v.fork.CompareAndSwap(nil, fork) }

// reportConflict takes an unverified header that is not on the chain of root, with the evidence for that. It raises the fork alarm if
// a committee that has not retired certified the header, and else returns why the header is refused.
func (v *Verifier) reportConflict(ctx context.Context, source Source, root *Checkpoint, conflict *ForkError) error {
	header := &conflict.Conflicting
	var err error
	switch {
	case root.Header.Supersedes(&header.Header):
		err = NewUnverifiableError("round %d is not in the chain after restart %d", header.Round, root.Header.Incarnation)
	case NewTruncation(&root.Header, header) != nil && header.Certificate.Kind == chain.Restart:
		err = NewUnverifiableError("round %d contradicts the verified round %d, and has only the certificate of a restart",
			header.Round, root.Header.Round)
	case !root.HasCommittee(header.CommitteeHash):
		var handovers []*chain.CertifiedHeader
		handovers, _, err = v.followHandovers(ctx, source, root, header)
		if err == nil && handovers[0].Round <= root.Header.Round {
			conflict.Conflicting, conflict.Proof = *handovers[0], nil
		}
	// A checkpoint that is a handover still rests on the certificate of the committee that it retires.
	case root.IsRetired(header.CommitteeHash) && (header.Height != root.Header.Height || header.CommitteeHash != root.Header.CommitteeHash):
		err = fmt.Errorf("round %d is not in the verified chain: %w", header.Round, ErrRetired)
	default:
		err = v.VerifyCertificate(ctx, source, header)
		if err == nil && v.IsStale(root) {
			err = source.CrossCheck(ctx, &Advance{From: root, To: root})
		}
	}
	if err != nil {
		return err
	}
	return v.RaiseFork(ctx, source, conflict)
}

// RaiseFork stops the verifier and returns the first *ForkError. The caller has verified fork.Conflicting.
// fork.Trusted may come from a file, whose damage must not look like a fork, so an invalid certificate of it only refuses the answer.
func (v *Verifier) RaiseFork(ctx context.Context, source Source, fork *ForkError) (err error) {
	if len(fork.Trusted.Certificate.Signers) > 0 {
		committee, err := v.LoadCommittee(ctx, source, fork.Trusted.CommitteeHash)
		if err != nil {
			return NewUnverifiableError("the answer contradicts round %d of %s, which may be damaged: its committee is missing: %s",
				fork.Trusted.Round, v.options.RootName, err.Error())
		}
		if err := checkStoredCertificate(v.options.Genesis, committee, &fork.Trusted); err != nil {
			return NewUnverifiableError("the answer contradicts %s: %w", v.options.RootName, err)
		}
	}

	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.GetFork() == nil && v.options.SaveFork != nil {
		err = v.options.SaveFork(fork)
	}
	v.RestoreFork(fork)
	return errors.Join(v.GetFork(), err)
}

// FindFork verifies headers that are suspected to contradict each other or the checkpoint. It returns the *ForkError, or nil.
func (v *Verifier) FindFork(ctx context.Context, source Source, headers ...*chain.CertifiedHeader) error {
	for index := range headers {
		if _, err := v.VerifyHeaders(ctx, source, headers[index:index+1], Attachments{}); errors.Is(err, ErrFork) {
			return err
		}
	}
	return nil
}

// FindTruncation takes the certified header later. It returns the restart that has dropped trusted from its chain,
// and then the earlier restarts that may have dropped ancestors of trusted. It returns nil if no restart has dropped trusted.
func (v *Verifier) FindTruncation(
	ctx context.Context, source Source, trusted *chain.Header, later *chain.CertifiedHeader,
) (TruncationSet, error) {
	first := later
	if later.Supersedes(trusted) && later.PreviousRound >= trusted.Round {
		var err error
		if first, err = fetchFirstAncestor(ctx, source, trusted.Round, later); err != nil {
			return nil, err
		}
		// The kind of a rival's certificate decides between a truncation and a fork.
		if first.Hash() != trusted.Hash() && !first.IsUnknown(trusted.Round) {
			if err := v.VerifyCertificate(ctx, source, first); err != nil {
				return nil, err
			}
		}
	}
	first, truncation, err := v.findHandoverTruncation(ctx, source, trusted, first, later)
	if truncation == nil {
		return nil, err
	}
	truncations, err := v.followRestarts(ctx, source, trusted, first, *truncation)
	return truncations, cmp.Or(err, ctx.Err())
}

// compareBase checks that the parent of first, from which a restart continues, is also an ancestor of the dropped header lost.
// It raises the fork alarm if the reader knows another header in its place, and otherwise may widen truncation.
// It returns that parent, or nil if source withholds it.
func (v *Verifier) compareBase(
	ctx context.Context, source Source, lost *chain.Header, first *chain.CertifiedHeader, truncation *TruncatedError,
) (*chain.CertifiedHeader, error) {
	base, _ := source.GetFirstHeader(ctx, truncation.BaseRound)
	own, isKnown := v.checkpointHeaders.Get(first.Height - 2)
	switch root := v.GetCheckpoint(); {
	case base == nil || base.Hash() != first.PreviousHash:
		return nil, nil
	case base.Certificate.Kind == chain.Restart:
		// It may be a rival of the reader's round with that number, and its results are unknown in any case.
		truncation.BaseRound = base.PreviousRound
		return base, nil
	case lost.Supersedes(&base.Header):
		return base, nil // The later restart may have returned to a round that an earlier one had dropped.
	case !isKnown && root.Header.Hash() == lost.Hash():
		own = *root.GetCertifiedHeader()
	case !isKnown:
		return base, nil
	}
	if chain.CheckSameChain(&own.Header, &base.Header) == nil {
		return base, nil
	}
	if err := v.VerifyCertificate(ctx, source, base); err != nil {
		return nil, err
	}
	return nil, v.RaiseFork(ctx, source, &ForkError{Trusted: own, Conflicting: *base})
}

// NewTruncation returns the restart that has dropped lost, if the verified header first follows that restart, or replaces lost
// as its uncertified base, and else nil. A restart that is only later than lost explains nothing, because it may continue one
// branch of a fork.
func NewTruncation(lost *chain.Header, first *chain.CertifiedHeader) *TruncatedError {
	restart := first.Incarnation
	if first.Certificate.Kind == chain.Restart && !first.IsUnknown(lost.Round) && first.Hash() != lost.Hash() {
		restart = first.Certificate.Incarnation
	}
	if first.PreviousRound >= lost.Round || restart <= lost.Round || first.CommitteeHash != lost.NextCommitteeHash {
		return nil
	}
	return &TruncatedError{BaseRound: first.PreviousRound, Restart: restart, LostRound: lost.Round}
}

package trust

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// Advance is a move of the checkpoint whose certificates are verified. Retired keys may have signed them.
type Advance struct {
	From, To *Checkpoint
	// handovers begin the terms that To adds.
	handovers []*chain.CertifiedHeader
	// truncations have dropped the header of From, or are nil.
	truncations TruncationSet
}

// GetFirstRound returns the round from which on the handovers need a comparison.
func (a *Advance) GetFirstRound() uint64 {
	round := cmp.Or(a.From.UnconfirmedFrom, a.From.Header.Round+1)
	if len(a.handovers) > 0 {
		return min(round, a.handovers[0].Round) // A truncation can put a handover before the header of From.
	}
	return round
}

// dropsPendingChange reports whether a committee that was about to retire has not handed over to the approved successor.
func (a *Advance) dropsPendingChange() bool {
	from, to := &a.From.Header, &a.To.Header
	isStillPending := to.PendingCommitteeHash == from.PendingCommitteeHash && to.Round+1 < from.ActivationRound
	return !from.PendingCommitteeHash.IsZero() && !isStillPending && !a.To.HasCommittee(from.PendingCommitteeHash)
}

// prepareAdvance verifies the certificates that lead from root to the later header.
func (v *Verifier) prepareAdvance(ctx context.Context, source Source, root *Checkpoint, header *chain.CertifiedHeader) (*Advance, error) {
	if root.IsRetired(header.CommitteeHash) {
		return nil, v.reportConflict(ctx, source, root, &ForkError{Trusted: *root.GetCertifiedHeader(), Conflicting: *header})
	}
	handovers, totalWeights, err := v.followHandovers(ctx, source, root, header)
	if err != nil {
		return nil, err
	}
	if len(handovers) > 0 && v.isHandoverFork(root, handovers[0], header) {
		return nil, v.RaiseFork(ctx, source, &ForkError{Trusted: *root.GetCertifiedHeader(), Conflicting: *handovers[0]})
	}

	next := &Checkpoint{FormatVersion: checkpointFormatVersion, Header: header.Header, Certificate: header.Certificate, Terms: root.Terms}
	if header.IsHandover() {
		handovers = append(handovers, header)
	}
	if len(handovers) > 0 {
		next.Terms = slices.Clone(root.Terms)
	}
	for index, handover := range handovers {
		next.Terms[len(next.Terms)-1].TotalWeight = totalWeights[index]
		next.Terms = append(next.Terms, Term{
			FirstRound: handover.Round + 1, CommitteeHash: handover.NextCommitteeHash,
			FollowsBase: handover.Certificate.Kind == chain.Restart,
		})
	}
	return &Advance{From: root, To: next, handovers: handovers}, nil
}

// CompareHandovers checks the committees of advance against the handovers that another source knows. The error matches ErrRetired
// if the last committee has handed over, and is a *ForkError if an earlier one has named two successors.
// After any other error, source has confirmed nothing.
func (v *Verifier) CompareHandovers(ctx context.Context, source Source, advance *Advance) error {
	terms := advance.To.Terms[advance.To.FindTermIndex(advance.GetFirstRound()):]
	for {
		page, err := source.GetHandovers(ctx, terms[0].CommitteeHash)
		if err != nil || len(page) == 0 {
			return err
		}
		for index := range page {
			// Only the retiring keys certify a handover that ends the advance, so its successor alone confirms nothing.
			last := &advance.To.Header
			isConflicting := page[index].CommitteeHash == last.CommitteeHash && page[index].Hash() != last.Hash()
			if isConflicting || len(terms) == 1 || page[index].NextCommitteeHash != terms[1].CommitteeHash {
				return v.reportOtherHandover(ctx, source, advance, terms[0].CommitteeHash, &page[index])
			}
			terms = terms[1:]
		}
	}
}

// reportOtherHandover returns the error of CompareHandovers for an unverified handover of a committee, which advance lacks.
func (v *Verifier) reportOtherHandover(
	ctx context.Context, source Source, advance *Advance, committeeHash chain.Hash, handover *chain.CertifiedHeader,
) error {
	if handover.CommitteeHash != committeeHash || !handover.IsHandover() {
		return NewUnverifiableError("round %d is no handover of committee %s", handover.Round, committeeHash)
	}
	if err := v.VerifyCertificate(ctx, source, handover); err != nil {
		return err
	}
	trusted := advance.To.GetCertifiedHeader()
	errRetired := fmt.Errorf("round %d: %w in round %d, as an endpoint shows", trusted.Round, ErrRetired, handover.Round)
	isSameHandover := committeeHash == trusted.CommitteeHash && handover.NextCommitteeHash == trusted.NextCommitteeHash
	if isSameHandover || committeeHash == trusted.NextCommitteeHash {
		return errRetired
	}
	for _, own := range advance.handovers {
		if own.CommitteeHash == committeeHash {
			trusted = own
		}
	}
	// The advance is refused even if the alarm fails.
	return errors.Join(v.RaiseFork(ctx, source, &ForkError{Trusted: *trusted, Conflicting: *handover}), errRetired)
}

// CompareAdvance is CompareHandovers, whose ErrRetired also covers a stale header that a restart has dropped.
// A checkpoint at such an orphan would report the truncation of rounds that no caller has received.
func (v *Verifier) CompareAdvance(ctx context.Context, source Source, advance *Advance) error {
	header := &advance.To.Header
	if err := v.CompareHandovers(ctx, source, advance); err != nil || !v.IsStale(advance.To) {
		return err
	}
	first, err := source.GetFirstHeader(ctx, header.Round)
	if err != nil || NewTruncation(header, first) == nil || v.VerifyCertificate(ctx, source, first) != nil {
		return nil //nolint:nilerr // An unproven claim refuses nothing.
	}
	return fmt.Errorf("round %d: %w, or restarted without it in round %d", header.Round, ErrRetired, first.Incarnation)
}

// VerifyUnretired checks that header is certified by a committee that the checkpoint does not know as retired.
// It serves offline readers, which cannot request a proof against their own checkpoint, and does not advance that.
func (v *Verifier) VerifyUnretired(ctx context.Context, source Source, header *chain.CertifiedHeader) error {
	if err := v.checkLinks(ctx, source, []*chain.CertifiedHeader{header}); err != nil {
		return err
	}
	root := v.GetCheckpoint()
	if root.IsRetired(header.CommitteeHash) {
		return fmt.Errorf("round %d: %w", header.Round, ErrRetired)
	}
	_, err := v.prepareAdvance(ctx, source, root, header)
	if err != nil || root.Header.Height == 0 || header.Supersedes(&root.Header) ||
		chain.CheckSameChain(&root.Header, &header.Header) == nil {
		return err
	}
	return v.reportConflict(ctx, source, root, &ForkError{Trusted: *root.GetCertifiedHeader(), Conflicting: *header})
}

// followHandovers verifies the handovers that lead from the next committee of root to that of header, and then header's certificate.
// It returns those handovers, and the total weight of the committee of each and of header.
// Each pairing check proves one more term or ends the search, so source cannot cause any other work.
func (v *Verifier) followHandovers(
	ctx context.Context, source Source, root *Checkpoint, header *chain.CertifiedHeader,
) (handovers []*chain.CertifiedHeader, totalWeights []uint64, err error) {
	verifyHeader := func(header *chain.CertifiedHeader) error {
		if err := v.VerifyCertificate(ctx, source, header); err != nil {
			return err
		}
		totalWeight, err := v.loadTotalWeight(ctx, source, header.CommitteeHash)
		totalWeights = append(totalWeights, totalWeight)
		return err
	}
	var page []chain.CertifiedHeader
	for hash, previousRound := root.Header.NextCommitteeHash, uint64(0); hash != header.CommitteeHash; page = page[1:] {
		if len(page) == 0 {
			if page, err = source.GetHandovers(ctx, hash); err != nil {
				return nil, nil, err
			}
		}
		switch {
		case ctx.Err() != nil:
			return nil, nil, ctx.Err()
		case len(page) == 0 || page[0].Round >= header.Round || page[0].Round <= previousRound:
			return nil, nil, NewUnverifiableError("no handover leads to committee %s of round %d", header.CommitteeHash, header.Round)
		case page[0].CommitteeHash != hash:
			return nil, nil, NewUnverifiableError("handovers[%d] has committee_hash %s, expected %s",
				len(handovers), page[0].CommitteeHash, hash)
		case !page[0].IsHandover():
			return nil, nil, NewUnverifiableError("handovers[%d], round %d, names no new committee", len(handovers), page[0].Round)
		}
		if err := verifyHeader(&page[0]); err != nil {
			return nil, nil, err
		}
		handovers, hash, previousRound = append(handovers, &page[0]), page[0].NextCommitteeHash, page[0].Round
	}
	err = verifyHeader(header)
	return handovers, totalWeights, err
}

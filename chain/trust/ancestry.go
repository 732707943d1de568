package trust

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/chain"
)

// maxConcurrentProofs bounds the requests for the proofs of new handovers.
const maxConcurrentProofs = 8

// ancestry is the verified relation of two headers.
type ancestry struct {
	isAncestor, isRestartBase bool
	// proof is nil if the headers alone show the relation.
	proof *chain.HistoryProof
}

// findAncestry proves whether earlier, whose round is not later, is in the history of the authentic header later.
// It tries attached, which may be nil, before it asks source.
func findAncestry(ctx context.Context, source Source, later, earlier *chain.Header, attached *chain.HistoryProof) (ancestry, error) {
	mayBeAncestor := earlier.Height <= later.Height && chain.CheckSameChain(earlier, later) == nil
	switch {
	case !mayBeAncestor:
		return ancestry{}, nil
	case earlier.Height+2 >= later.Height:
		return ancestry{isAncestor: true, isRestartBase: earlier.Height < later.Height && later.FollowsRestart()}, nil
	}
	proof := attached
	if proof == nil || later.VerifyLeaf(earlier.HistorySize(), *proof) != nil {
		var err error
		if proof, err = source.FindHistoryProof(ctx, later, earlier.HistorySize()); err != nil {
			return ancestry{}, err
		}
	}
	isRestartBase, err := later.VerifyAncestor(earlier, *proof)
	if errors.Is(err, chain.ErrNotAncestor) {
		return ancestry{proof: proof}, nil
	}
	return ancestry{err == nil, isRestartBase, proof}, MarkUnverifiable(err)
}

// proveAncestor checks that header, whose round is at most that of root, is on its chain.
func (v *Verifier) proveAncestor(
	ctx context.Context, source Source, root *Checkpoint, header *chain.CertifiedHeader, attachments Attachments,
) (needsCertificate bool, err error) {
	if v.ancestors.Contains(root.newAncestorKey(header.HeaderHash)) {
		return false, nil
	}
	if !root.HasCommittee(header.CommitteeHash) {
		return false, v.reportConflict(ctx, source, root, &ForkError{Trusted: *root.GetCertifiedHeader(), Conflicting: *header})
	}
	if root.Header.FormatVersion == chain.Format1 && header.Height+2 < root.Header.Height {
		return true, v.acceptFormat1Header(ctx, source, root, header)
	}
	// Without a restart in between, an earlier checkpoint is an ancestor of root.
	anchor := attachments.Anchor
	if anchor == nil || anchor.Header.Round < header.Round || anchor.Header.Scope() != root.Header.Scope() {
		anchor = root
	}
	relation, err := findAncestry(ctx, source, &anchor.Header, &header.Header, attachments.Proof)
	if err != nil || relation.isAncestor {
		return relation.isRestartBase, err
	}
	conflict := &ForkError{Trusted: *anchor.GetCertifiedHeader(), Conflicting: *header, Proof: relation.proof}
	return false, v.reportConflict(ctx, source, root, conflict)
}

// proveDescendant returns the advance to the last of the linked headers, whose round is above that of root.
func (v *Verifier) proveDescendant(
	ctx context.Context, source Source, root *Checkpoint, headers []*chain.CertifiedHeader, window *chain.HistoryWindow,
) (*Advance, error) {
	last := headers[len(headers)-1]
	advance, err := v.prepareAdvance(ctx, source, root, last)
	if err != nil {
		return nil, err
	}
	if v.IsStale(root) || root.UnconfirmedFrom != 0 || advance.dropsPendingChange() {
		if err := source.CrossCheck(ctx, advance); err != nil {
			return nil, err
		}
	}

	relation, err := v.findRootAncestry(ctx, source, root, headers, window)
	if err == nil && !relation.isAncestor {
		advance.truncations, err = v.FindTruncation(ctx, source, &root.Header, last)
		advance.To.Truncation = advance.truncations.Merge()
		if err == nil && advance.truncations == nil {
			err = v.RaiseFork(ctx, source, &ForkError{Trusted: *root.GetCertifiedHeader(), Conflicting: *last, Proof: relation.proof})
		}
	}
	if err != nil {
		return nil, err
	}
	return advance, proveHandovers(ctx, source, &last.Header, advance.handovers)
}

// findRootAncestry proves whether the last of the linked headers descends from root.
func (v *Verifier) findRootAncestry(
	ctx context.Context, source Source, root *Checkpoint, headers []*chain.CertifiedHeader, window *chain.HistoryWindow,
) (ancestry, error) {
	last, rootHash := &headers[len(headers)-1].Header, root.Header.Hash()
	isChild := func(header *chain.CertifiedHeader) bool {
		return header.PreviousHash == rootHash && header.CheckParent(&root.Header) == nil
	}
	switch {
	case root.Header.Height == 0 || slices.ContainsFunc(headers, isChild):
		return ancestry{isAncestor: true}, nil
	case last.FormatVersion < root.Header.FormatVersion:
		return ancestry{}, NewUnverifiableError("round %d has format_version %d, the earlier round %d has %d",
			last.Round, last.FormatVersion, root.Header.Round, root.Header.FormatVersion)
	case last.FormatVersion == chain.Format1 && chain.CheckSameChain(&root.Header, last) == nil:
		return ancestry{isAncestor: true}, v.compareFormat1Root(ctx, source, root)
	}
	var attached *chain.HistoryProof
	if window != nil {
		if proof, err := window.Prove(last.HistorySize(), root.Header.HistorySize()); err == nil {
			attached = &proof
		}
	}
	return findAncestry(ctx, source, last, &root.Header, attached)
}

// proveHandovers checks that handovers are in the history of later. Retired keys could otherwise move the start of a term.
func proveHandovers(ctx context.Context, source Source, later *chain.Header, handovers []*chain.CertifiedHeader) error {
	if later.FormatVersion == chain.Format1 {
		return nil
	}
	proofs, ctx := errgroup.WithContext(ctx)
	proofs.SetLimit(maxConcurrentProofs)
	for _, handover := range handovers {
		proofs.Go(func() error { return checkAncestor(ctx, source, later, &handover.Header) })
	}
	return proofs.Wait()
}

func checkAncestor(ctx context.Context, source Source, later, earlier *chain.Header) error {
	relation, err := findAncestry(ctx, source, later, earlier, nil)
	if err == nil && !relation.isAncestor {
		return NewUnverifiableError("round %d is not in the history of round %d", earlier.Round, later.Round)
	}
	return err
}

// fetchFirstAncestor returns the first header from round from on in the chain of the authentic header later.
// Its certificate is not verified.
func fetchFirstAncestor(ctx context.Context, source Source, from uint64, later *chain.CertifiedHeader) (*chain.CertifiedHeader, error) {
	first, err := source.GetFirstHeader(ctx, from)
	if err != nil {
		return nil, err
	}
	if err := CheckFirstRound(&first.Header, from); err != nil {
		return nil, err
	}
	return first, checkAncestor(ctx, source, &later.Header, &first.Header)
}

// CheckFirstRound checks that header claims to be the first published round from round from on.
func CheckFirstRound(header *chain.Header, from uint64) error {
	if header.Round < from || header.PreviousRound >= from {
		return NewUnverifiableError("round %d, which follows round %d, is not the first from round %d on",
			header.Round, header.PreviousRound, from)
	}
	return nil
}

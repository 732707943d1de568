package trust

import (
	"context"

	"github.com/pico-markets/oracle/chain"
)

// isUncertifiedRival reports whether handover replaces lost or one of its ancestors, as the uncertified base of a later restart.
func isUncertifiedRival(lost *chain.Header, handover *chain.CertifiedHeader) bool {
	return handover.IsHandover() && !handover.IsUnknown(lost.Round) && NewTruncation(lost, handover) != nil
}

// isHandoverFork reports whether the verified handover, which the next committee of root has signed and which leads to later,
// proves a fork. An uncertified rival is a truncation only if its parent is known to precede root: an earlier fork looks the same.
func (v *Verifier) isHandoverFork(root *Checkpoint, handover, later *chain.CertifiedHeader) bool {
	if !isUncertifiedRival(&root.Header, handover) {
		return handover.Round <= root.Header.Round
	}
	isInTerm := handover.PreviousRound+1 >= root.Terms[len(root.Terms)-1].FirstRound
	return !isInTerm || !later.Supersedes(&root.Header) || !v.hasCommonParent(&root.Header, &handover.Header)
}

// hasCommonParent reports whether the parent of rival is known to be an ancestor of root, which is or was the checkpoint's header.
func (v *Verifier) hasCommonParent(root, rival *chain.Header) bool {
	// A concurrent call may prove the truncation, which purges checkpointHeaders.
	v.mutex.Lock()
	defer v.mutex.Unlock()
	parent, hasParent := v.checkpointHeaders.Peek(rival.Height - 2)
	sibling, hasSibling := v.checkpointHeaders.Peek(rival.Height)
	return root.PreviousHash == rival.PreviousHash || hasParent && parent.HeaderHash == rival.PreviousHash ||
		hasSibling && sibling.PreviousHash == rival.PreviousHash || v.GetTruncationLog().IsDropped(root.Round)
}

// findHandoverTruncation is NewTruncation for a first that may be an uncertified rival handover of lost, or the child of one.
// It also returns the header that shows the truncation. first is the first header from the round of lost on in the chain of later.
func (v *Verifier) findHandoverTruncation(
	ctx context.Context, source Source, lost *chain.Header, first, later *chain.CertifiedHeader,
) (*chain.CertifiedHeader, *TruncatedError, error) {
	if isUncertifiedRival(lost, first) && first != later {
		// A committee that continues from a handover without a restart of its own has seen that handover's certificate.
		child, err := fetchFirstAncestor(ctx, source, first.Round+1, later)
		if err != nil || !child.Supersedes(lost) {
			return nil, nil, err
		}
	}
	mayFollowRival := first.IsUnknown(lost.Round) && first.CommitteeHash != lost.NextCommitteeHash && first.PreviousRound > 0
	// Only an advance of the checkpoint compares the rival's parent, so that advance must be running or have proven the truncation.
	if mayFollowRival && (!v.GetCheckpoint().HasCommittee(first.CommitteeHash) || v.GetTruncationLog().IsDropped(lost.Round)) {
		parent, err := fetchFirstAncestor(ctx, source, first.PreviousRound, first)
		if err != nil {
			return nil, nil, err
		}
		if err := v.VerifyCertificate(ctx, source, parent); err != nil {
			return nil, nil, err
		}
		first = parent
	}
	return first, NewTruncation(lost, first), nil
}

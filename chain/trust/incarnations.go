package trust

import (
	"context"

	"github.com/pico-markets/oracle/chain"
)

// maxFollowedRestarts bounds the requests for one truncation.
const maxFollowedRestarts = 4

// hasIncarnation reports whether this verifier has seen that the chain of header contains the earlier incarnation.
func (v *Verifier) hasIncarnation(header *chain.Header, incarnation uint64) bool {
	current := header.Incarnation
	for current > incarnation {
		current, _ = v.earlierIncarnations.Peek(current)
	}
	return current == incarnation
}

// followRestarts returns truncation, which first shows, and each earlier restart of that chain which the chain of lost may lack.
// Incarnations certify disjoint ranges of rounds, so the two chains agree up to a base whose incarnation both contain.
func (v *Verifier) followRestarts(
	ctx context.Context, source Source, lost *chain.Header, first *chain.CertifiedHeader, truncation TruncatedError,
) (truncations TruncationSet, err error) {
	termStart := v.GetCheckpoint().FindTerm(min(lost.Round+1, first.Round)).FirstRound
	for {
		if first.PreviousRound == 0 || first.PreviousHash == lost.PreviousHash {
			return append(truncations, truncation), nil
		}
		base, err := v.compareBase(ctx, source, lost, first, &truncation)
		truncations = append(truncations, truncation)
		isShared := lost.Incarnation <= first.PreviousRound || first.PreviousRound < termStart ||
			base != nil && (base.Incarnation < termStart || v.hasIncarnation(lost, base.Incarnation))
		if err != nil || isShared {
			return truncations, err
		}

		if first = nil; base != nil && len(truncations) < maxFollowedRestarts {
			first = findFirstOfIncarnation(ctx, source, base)
		}
		// Only the handover is known to be shared. This element widens the range, and spans no round.
		if first == nil {
			return append(truncations, TruncatedError{BaseRound: termStart - 1, Restart: termStart, LostRound: lost.Round}), nil
		}
		truncation = TruncatedError{BaseRound: first.PreviousRound, Restart: first.Incarnation, LostRound: lost.Round}
	}
}

// findFirstOfIncarnation returns the first header of the incarnation of the authentic header later, or nil if source does not prove it.
func findFirstOfIncarnation(ctx context.Context, source Source, later *chain.CertifiedHeader) *chain.CertifiedHeader {
	if later.FollowsRestart() {
		return later
	}
	first, err := fetchFirstAncestor(ctx, source, later.Incarnation, later)
	if err != nil {
		return nil
	}
	return first
}

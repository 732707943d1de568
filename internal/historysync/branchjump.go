package historysync

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/store"
)

// JumpAcrossRestart is JumpOverGap that also passes a restart whose first round or hashes source lacks. The stored rounds that cannot
// precede the new one become orphans. Without a proof, the others are missing until fetched hashes link them.
// waitForOtherSources precedes a jump without a proven ancestor, and follows the verification of the round.
// The jump is omitted if the tip moves meanwhile.
func (s *Syncer) JumpAcrossRestart(ctx context.Context, source HTTPSource, number uint64, waitForOtherSources func()) error {
	tip := s.store.LatestHeader()
	err := s.JumpOverGap(ctx, source, number)
	// The checkpoint's round is compared before any later one is stored.
	if errors.Is(err, ErrStoreWrite) || s.store.LatestHeader().Hash() != tip.Hash() || s.root.Checkpoint.Header.Round > tip.Round {
		return err
	}
	jump, fetchErr := s.fetchUnlinkedJump(ctx, source, number)
	if jump == nil {
		return cmp.Or(err, fetchErr)
	}

	first, search := jump.GetFirstHeader(), ancestorSearch{store: s.store, source: source, descendant: &jump.Round.Header}
	keptHeight := min(tip.Height, first.Height-2, jump.Round.Header.Height-verification.MinBranchJumpHeight)
	switch searchErr := search.findNewestAncestor(ctx, tip.Height); {
	case IsAbsent(searchErr):
	case searchErr != nil:
		return cmp.Or(err, searchErr)
	case search.ancestor == nil:
		keptHeight = 0
	default:
		// The next jump has a proof.
		return s.replaceTip(source, tip, search.getHeight(), first, nil)
	}
	// source can delay its responses until the deadline of ctx shortens this wait.
	if waitForOtherSources(); ctx.Err() != nil {
		return ctx.Err()
	}
	return s.replaceTip(source, tip, s.findHeightBeforeGap(keptHeight), first, jump)
}

// findHeightBeforeGap returns the height before the run of skipped rounds that contains height, or else height.
func (s *Syncer) findHeightBeforeGap(height uint64) uint64 {
	for _, gap := range slices.Backward(s.store.ListGaps()) {
		if !gap.IsDamaged && gap.FirstHeight <= height && height <= gap.LastHeight {
			height = gap.FirstHeight - 2
		}
	}
	return height
}

// fetchUnlinkedJump returns round number of source if it follows a restart after the stored rounds, and else nil.
// The committee of the newest stored round, or a successor by verified handovers, has certified it.
func (s *Syncer) fetchUnlinkedJump(ctx context.Context, source HTTPSource, number uint64) (*verification.Jump, error) {
	tip := s.getStoredTip()
	target, err := fetchRound(ctx, source, Position{Round: number})
	if err != nil || !target.Header.Supersedes(&tip.Header) || target.Header.Incarnation < getNextIncarnation(tip) ||
		target.Header.Height <= verification.MinBranchJumpHeight {
		return nil, err
	}
	first := &target.Header
	if first.CommitteeHash != tip.NextCommitteeHash {
		page, err := source.FetchHandovers(ctx, tip.NextCommitteeHash, 1)
		if err != nil || len(page) == 0 {
			return nil, err
		}
		first = &page[0].Header
	}

	jump, predecessor := &verification.Jump{Round: target, IsUnproven: true}, verification.FindPredecessor(&tip.Header, first)
	if jump.Handovers, err = s.fetchHandoversUpTo(ctx, source, predecessor, &target.Header); err != nil {
		return nil, err
	}
	if jump.GetFirstHeader().Hash() != first.Hash() {
		return nil, trust.NewUnverifiableError("committee %s has two handovers at one source", tip.NextCommitteeHash)
	}
	if err := jump.VerifyRound(chain.StandardVerifier{}, predecessor, s.newCommitteeLoader(ctx, source)); err != nil {
		return nil, classifyVerificationError(err)
	}
	if err := cmp.Or(s.root.CheckAge(), s.root.checkHeader(first), s.root.CheckRounds(target)); err != nil {
		return nil, err
	}
	if err := s.storeCommittees(ctx, source, &target.Header); err != nil {
		return nil, err
	}
	if err := s.crossCheck(ctx, source, append(slices.Clip(jump.Handovers), chain.NewCertifiedHeader(target))); err != nil {
		return nil, err
	}
	return jump, nil
}

// replaceTip truncates the store from tip to keptHeight, and stores jump unless it is nil. first is verified, and follows keptHeight.
func (s *Syncer) replaceTip(source Source, tip *chain.Header, keptHeight uint64, first *chain.Header, jump *verification.Jump) error {
	s.tipMutex.Lock()
	defer s.tipMutex.Unlock()
	if s.store.LatestHeader().Hash() != tip.Hash() {
		return nil
	}
	if keptHeight < tip.Height {
		// A restart of a later committee drops no round of this one.
		if !first.Supersedes(tip) {
			return trust.NewUnverifiableError("round %d %w, which ends at round %d", first.Round, store.ErrConflict, tip.Round)
		}
		if _, err := s.store.RoundAtHeight(keptHeight); err != nil && keptHeight > 0 {
			return err
		}
		if err := s.checkTruncation(keptHeight, first); err != nil {
			return err
		}
		if err := s.store.Truncate(keptHeight); err != nil {
			return classifyWriteError(err)
		}
	}
	if jump == nil {
		return nil
	}
	s.options.OnDelivery(source, 1)
	return s.StoreJump(jump)
}

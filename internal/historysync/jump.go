package historysync

import (
	"context"
	"errors"
	"slices"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
)

// Jump stores round number of source, with the handovers before it, and leaves the rounds in between to the backfill.
// It does nothing if that round has format 1 or is near. After an error, the caller can still fetch every round.
func (s *Syncer) Jump(ctx context.Context, source HTTPSource, number uint64) error {
	// A store that starts at genesis keeps its first round, since it would count all rounds before its first as pruned.
	if err := s.CatchUp(ctx, source, 1); err != nil {
		return err
	}
	return s.jumpTo(ctx, source, number, false)
}

// JumpOverGap is Jump for a store whose next round source lacks. The jump can be as short as two rounds, and an empty store starts there.
// Within one incarnation it needs no history proof either, because the rounds of an incarnation form one chain.
func (s *Syncer) JumpOverGap(ctx context.Context, source HTTPSource, number uint64) error {
	return s.jumpTo(ctx, source, number, true)
}

func (s *Syncer) jumpTo(ctx context.Context, source HTTPSource, number uint64, isOverGap bool) error {
	tip := s.store.LatestHeader()
	targets := verification.NewJumpRange(tip.Height, s.root.Checkpoint.Header.Height, verification.MinJumpRounds)
	if isOverGap {
		targets = verification.NewFallbackRange(tip.Height, s.root.Checkpoint.Header.Height)
	}
	cappedNumber := number
	if trusted := &s.root.Checkpoint.Header; trusted.Round > tip.Round {
		// The checkpoint's round is compared before any later one is stored, unless source lacks it.
		cappedNumber = min(number, trusted.Round)
	}
	target, err := fetchRound(ctx, source, Position{Round: cappedNumber})
	if isOverGap && cappedNumber < number && IsAbsent(err) {
		// StoreJump accepts only the checkpoint's handovers, so its committee or a successor has certified the target.
		targets = verification.NewFallbackRange(tip.Height, 0)
		target, err = fetchRound(ctx, source, Position{Round: number})
	}
	if err != nil || !targets.Contains(target) {
		return err
	}
	if err := s.root.CheckAge(); err != nil {
		return err
	}
	jump := verification.Jump{Round: target}
	if jump.Handovers, err = s.fetchHandoversUpTo(ctx, source, tip, &target.Header); err != nil {
		return err
	}
	// Every round descends from the genesis header, which has no leaf.
	if jump.IsUnproven = tip.Height == 0; !jump.IsUnproven {
		switch proof, err := source.GetHistoryProof(ctx, target.Header.HistorySize(), tip.HistorySize()); {
		case err == nil:
			jump.Proof = *proof
		case isOverGap && IsAbsent(err) && target.Header.Incarnation == tip.Incarnation:
			jump.IsUnproven = true
		default:
			return err
		}
	}
	if err := jump.VerifyRound(chain.StandardVerifier{}, tip, s.newCommitteeLoader(ctx, source)); err != nil {
		return classifyVerificationError(err)
	}
	if err := s.storeCommittees(ctx, source, &target.Header); err != nil {
		return err
	}
	if err := s.crossCheck(ctx, source, append(slices.Clip(jump.Handovers), chain.NewCertifiedHeader(target))); err != nil {
		return err
	}

	s.tipMutex.Lock()
	defer s.tipMutex.Unlock()
	if s.store.LatestHeader().Hash() != tip.Hash() {
		return nil
	}
	s.options.OnDelivery(source, 1)
	return s.StoreJump(&jump)
}

// IsAbsent reports whether err is the answer of a node that has pruned or skipped the requested history.
func IsAbsent(err error) bool {
	return errors.Is(err, trust.ErrPruned) || apiclient.GetErrorCode(err) == schema.CodeSyncing
}

// fetchHandoversUpTo returns the verified handovers between tip and target.
func (s *Syncer) fetchHandoversUpTo(ctx context.Context, source Source, tip, target *chain.Header) (all []chain.CertifiedHeader, _ error) {
	for last := tip; last.NextCommitteeHash != target.CommitteeHash; last = &all[len(all)-1].Header {
		page, err := source.FetchHandovers(ctx, last.NextCommitteeHash, PageSize)
		if err != nil {
			return nil, err
		}
		page = slices.DeleteFunc(page, func(handover chain.CertifiedHeader) bool { return handover.Height >= target.Height })
		if len(page) == 0 {
			return nil, trust.NewUnverifiableError("no handover leads to committee %s of round %d", target.CommitteeHash, target.Round)
		}
		if err := verification.VerifyHandovers(chain.StandardVerifier{}, last, page, s.newCommitteeLoader(ctx, source)); err != nil {
			return nil, classifyVerificationError(err)
		}
		all = append(all, page...)
	}
	return all, nil
}

// StoreJump stores a jump that was verified against the newest stored round, and whose committees are stored. It wakes the backfill.
func (s *Syncer) StoreJump(jump *verification.Jump) error {
	if err := s.root.CheckRounds(jump.Round); err != nil {
		return err
	}
	for _, handover := range jump.Handovers {
		if err := s.root.checkHeader(&handover.Header); err != nil {
			return err
		}
	}
	defer s.workFound.Notify()
	defer s.root.ObserveTip()
	if jump.IsUnproven {
		s.options.Logger.Warn("no source can link the stored rounds to the chain, so the node continues after a gap",
			"latest_round", s.store.LatestHeader().Round, "next_round", jump.Round.Header.Round)
		return classifyWriteError(s.store.JumpWithoutProof(jump.Round, jump.Handovers...))
	}
	return classifyWriteError(s.store.JumpTo(jump.Round, jump.Proof, jump.Handovers...))
}

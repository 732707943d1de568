package historysync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// checkpointRoundTimeout is how long a source with the checkpoint's round has to answer, before the store starts at a later one.
const checkpointRoundTimeout = 3 * time.Second

// NeedsBootstrap reports whether the store lacks the checkpoint's round as its first one, or the committees of its newest round.
func (s *Syncer) NeedsBootstrap() bool {
	return s.store.LatestHeight() == 0 && s.root.Checkpoint.Header.Height > 0 || s.store.CheckLatestCommittees() != nil
}

// Bootstrap fetches what NeedsBootstrap misses. An empty store starts at its checkpoint, so it never trusts an earlier committee.
func (s *Syncer) Bootstrap(ctx context.Context, source Source) error {
	if tip := s.store.LatestHeader(); tip.Height > 0 || s.root.Checkpoint.Header.Height == 0 {
		return s.storeCommittees(ctx, source, tip)
	}
	first, err := s.fetchFirstRound(ctx, source)
	if errors.Is(err, trust.ErrPruned) || errors.Is(err, errPeerLacksData) {
		s.checkpointMissedAt.CompareAndSwap(nil, new(time.Now()))
		if time.Since(*s.checkpointMissedAt.Load()) >= checkpointRoundTimeout {
			jumpErr := s.jumpFromCheckpoint(ctx, source)
			if jumpErr == nil {
				return nil
			}
			err = errors.Join(err, jumpErr)
		}
	}
	if err != nil {
		return fmt.Errorf("round %d of the checkpoint: %w", s.root.Checkpoint.Header.Round, err)
	}
	if err := s.verifyTrustedRound(ctx, source, first); err != nil {
		return err
	}
	if first.Header.Round > s.root.Checkpoint.Header.Round && len(s.options.ListSources()) > 1 {
		// Another source may have the checkpoint's own round, which an audit of its successor needs.
		ctxtime.Sleep(ctx, hedgeDelay)
	}

	s.tipMutex.Lock()
	defer s.tipMutex.Unlock()
	if s.store.LatestHeight() > 0 {
		return nil
	}
	s.options.OnDelivery(source, 1)
	defer s.workFound.Notify()
	return classifyWriteError(s.store.StartAt(first))
}

// jumpFromCheckpoint starts the empty store at the oldest round of source, which the handovers from the checkpoint's committee lead to.
func (s *Syncer) jumpFromCheckpoint(ctx context.Context, source Source) error {
	target, err := source.FetchOldestRound(ctx)
	if err == nil && !target.IsCertified() {
		target, err = fetchRound(ctx, source, getNextPosition(&target.Header))
	}
	if err != nil {
		return err
	}
	trusted := &s.root.Checkpoint.Header
	if target.Header.Round <= trusted.Round || !verification.NewFallbackRange(0, 0).Contains(target) {
		return fmt.Errorf("%w: the oldest round of the node is %d", trust.ErrUnavailable, target.Header.Round)
	}
	jump, predecessor := verification.Jump{Round: target, IsUnproven: true}, verification.FindPredecessor(trusted, &target.Header)
	if jump.Handovers, err = s.fetchHandoversUpTo(ctx, source, predecessor, &target.Header); err != nil {
		return err
	}
	if err := jump.VerifyRound(chain.StandardVerifier{}, predecessor, s.newCommitteeLoader(ctx, source)); err != nil {
		return classifyVerificationError(err)
	}
	if err := errors.Join(s.root.CheckAge(), s.storeCommittees(ctx, source, &target.Header)); err != nil {
		return err
	}
	if err := s.checkTermsSinceCheckpoint(ctx, source, append(slices.Clip(jump.Handovers), chain.NewCertifiedHeader(target))); err != nil {
		return err
	}

	s.tipMutex.Lock()
	defer s.tipMutex.Unlock()
	if s.store.LatestHeight() > 0 {
		return nil
	}
	s.options.OnDelivery(source, 1)
	return s.StoreJump(&jump)
}

// checkTermsSinceCheckpoint is crossCheck for an empty store. It takes one verified header of origin for each term after the checkpoint.
// If a source shows another handover of that term, the header must precede it, with a proof if origin serves proofs.
func (s *Syncer) checkTermsSinceCheckpoint(ctx context.Context, origin Source, headers []chain.CertifiedHeader) error {
	_, isProver := origin.(historyProver)
	for _, page := range fetchHandoverPages(ctx, s.options.ListSources(), headers[0].CommitteeHash) {
		for index := range headers {
			header, shown := &headers[index], findLastHeader(page, headers[index].CommitteeHash)
			committee, err := s.store.Committee(header.CommitteeHash)
			switch {
			case err != nil:
				return err
			case shown == nil || !shown.IsHandover() || shown.Hash() == header.Hash():
			case shown.VerifyLink(header.NetworkID, committee, &shown.Certificate) != nil:
			case !mayPrecedeHandover(header, shown),
				isProver && proveAncestor(ctx, []Source{origin}, &shown.Header, &header.Header) != nil:
				return fmt.Errorf("round %d: %w in round %d", header.Round, trust.ErrRetired, shown.Round)
			}
		}
	}
	return ctx.Err()
}

// fetchFirstRound returns a round whose header or parent the checkpoint authenticates: its own, its successor if source starts there,
// or the first round after a restart that has dropped it.
func (s *Syncer) fetchFirstRound(ctx context.Context, source Source) (*chain.Round, error) {
	trusted := s.root.Checkpoint.GetCertifiedHeader()
	first, err := fetchRound(ctx, source, getPosition(&trusted.Header))
	if errors.Is(err, trust.ErrPruned) {
		first, err = fetchRound(ctx, source, getNextPosition(&trusted.Header))
	}
	if err == nil && first.Header.Hash() != trusted.HeaderHash && first.Header.CheckParent(&trusted.Header) != nil {
		err = trust.NewUnverifiableError("round %d with hash %s is neither that round nor its successor",
			first.Header.Round, first.Header.Hash())
	}
	// A peer gives no reason for a missing round. After a restart, its chain can be shorter than the checkpoint's.
	if errors.Is(err, trust.ErrUnverifiable) || errors.Is(err, trust.ErrNotPublished) || errors.Is(err, errPeerLacksData) {
		if restart, restartErr := s.fetchRestartRound(ctx, source, trusted); restartErr == nil && restart != nil {
			return restart, nil
		}
	}
	return first, err
}

// verifyTrustedRound checks the certificate and results of a round whose committee hash is authenticated. It stores its committees.
func (s *Syncer) verifyTrustedRound(ctx context.Context, source Source, round *chain.Round) error {
	committee, err := s.loadCommittee(ctx, source, round.Header.CommitteeHash)
	if err != nil {
		return err
	}
	err = errors.Join(round.Header.VerifyLink(s.root.genesis.NetworkID(), committee, &round.Certificate), round.CheckResults(committee))
	if err != nil {
		return trust.MarkUnverifiable(err)
	}
	return s.storeCommittees(ctx, source, &round.Header)
}

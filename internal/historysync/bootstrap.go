package historysync

import (
	"context"
	"errors"
	"fmt"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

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

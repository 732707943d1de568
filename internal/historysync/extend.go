package historysync

import (
	"context"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/store"
)

// ErrDroppedBranch is wrapped by the error for a source that still follows a branch which a restart has dropped.
var ErrDroppedBranch = fmt.Errorf("%w: the node follows a branch that a restart has dropped", trust.ErrUnavailable)

// Extend verifies consecutive rounds from source, and appends those that the store lacks.
// The error matches store.ErrConflict if they belong to another branch, which CompareChains then classifies.
func (s *Syncer) Extend(ctx context.Context, source Source, rounds []*chain.Round) error {
	if err := s.root.CheckAge(); err != nil {
		return err
	}
	parent, rounds, err := s.dropStoredRounds(rounds)
	if err != nil || len(rounds) == 0 {
		return err
	}
	for len(rounds) > 0 {
		// An unverified handover could name any number of large documents, so each term is verified before the next one's is fetched.
		term := takeFirstTerm(rounds)
		if err := s.verifyTerm(ctx, source, parent, term); err != nil {
			return err
		}
		if err := s.crossCheck(ctx, source, []chain.CertifiedHeader{chain.NewCertifiedHeader(term[len(term)-1])}); err != nil {
			return err
		}
		if err := s.appendRounds(source, term); err != nil {
			return err
		}
		parent, rounds = &term[len(term)-1].Header, rounds[len(term):]
	}
	return nil
}

// CatchUp appends the rounds of source until the store has lastRound or a later one.
func (s *Syncer) CatchUp(ctx context.Context, source Source, lastRound uint64) error {
	for tip := s.store.LatestHeader(); tip.Round < lastRound; tip = s.store.LatestHeader() {
		rounds, err := source.FetchRounds(ctx, getNextPosition(tip), int(min(lastRound-tip.Round, s.computePageSize())))
		if err != nil {
			return err
		}
		if err := s.Extend(ctx, source, rounds); err != nil {
			return err
		}
		if s.store.LatestHeight() == tip.Height {
			return trust.NewUnverifiableError("the range from round %d starts at round %d", tip.Round+1, rounds[0].Header.Round)
		}
	}
	return nil
}

// takeFirstTerm returns the leading rounds up to the first handover.
func takeFirstTerm(rounds []*chain.Round) []*chain.Round {
	if index := slices.IndexFunc(rounds, func(round *chain.Round) bool { return round.Header.IsHandover() }); index >= 0 {
		return rounds[:index+1]
	}
	return rounds
}

// dropStoredRounds returns the newest stored header, and the rounds from its child on.
func (s *Syncer) dropStoredRounds(rounds []*chain.Round) (*chain.Header, []*chain.Round, error) {
	tip := s.getStoredTip()
	for index, round := range rounds {
		header := &round.Header
		if header.Height > tip.Height+2 {
			return nil, nil, trust.NewUnverifiableError("round %d %w, which ends at height %d", header.Round, store.ErrConflict, tip.Height)
		}
		err := chain.CheckSameChain(&tip.Header, header)
		isNew := header.Height > tip.Height
		switch {
		case (isNew || err != nil) && header.Round < getNextIncarnation(tip):
			return nil, nil, fmt.Errorf("round %d: %w", header.Round, ErrDroppedBranch)
		case err != nil:
			return nil, nil, trust.NewUnverifiableError("%w: %w", store.ErrConflict, err)
		case isNew:
			return &tip.Header, rounds[index:], nil
		}
	}
	return &tip.Header, nil, nil
}

// getStoredTip returns the newest stored header with its certificate, or the genesis header. HeaderHash is not set.
func (s *Syncer) getStoredTip() *chain.CertifiedHeader {
	if latest := s.store.Latest(); latest != nil {
		return &chain.CertifiedHeader{Header: latest.Header, Certificate: latest.Certificate}
	}
	return &chain.CertifiedHeader{Header: *s.root.genesis.Header()}
}

// verifyTerm checks that rounds, which have no handover before the last one, extend the verified parent. It stores their committees.
func (s *Syncer) verifyTerm(ctx context.Context, source Source, parent *chain.Header, rounds []*chain.Round) error {
	// An append after a handover also reads the committee of the parent, which may be lost.
	if err := s.storeCommittees(ctx, source, parent); err != nil {
		return err
	}
	if err := chain.VerifyChain(chain.StandardVerifier{}, parent, rounds, s.store.Committee); err != nil {
		return trust.MarkUnverifiable(err)
	}
	if err := s.root.CheckRounds(rounds...); err != nil {
		return err
	}
	return s.storeCommittees(ctx, source, &rounds[len(rounds)-1].Header)
}

// appendRounds stores those of the verified rounds that no other source has delivered first.
func (s *Syncer) appendRounds(source Source, rounds []*chain.Round) error {
	s.tipMutex.Lock()
	defer s.tipMutex.Unlock()
	_, rounds, err := s.dropStoredRounds(rounds)
	if err != nil || len(rounds) == 0 {
		return err
	}
	s.options.OnDelivery(source, len(rounds))
	defer s.root.ObserveTip()
	return classifyWriteError(s.store.Append(rounds...))
}

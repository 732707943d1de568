package historysync

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/store"
)

// One search for the certificates of bases covers up to twice maxSearchedBases, and asks up to certificateSourceCount random sources.
const (
	maxSearchedBases       = 16
	certificateSourceCount = 8
)

// getNextIncarnation returns the lowest incarnation that a child of tip can have. A restart does not bind the next committee.
func getNextIncarnation(tip *chain.CertifiedHeader) uint64 {
	if tip.IsHandover() {
		return tip.Incarnation
	}
	return max(tip.Incarnation, tip.Certificate.Incarnation)
}

// fetchRestartRound returns the first round after a restart that followed tip, or nil if source shows none. Only its header is verified.
// The committee that tip names must have signed it, so keys that the node knows as retired prove no restart.
func (s *Syncer) fetchRestartRound(ctx context.Context, source Source, tip *chain.CertifiedHeader) (*chain.Round, error) {
	restarts, err := source.FetchRestarts(ctx, tip.Round)
	restarts = slices.DeleteFunc(restarts, func(restart chain.CertifiedHeader) bool {
		return restart.CommitteeHash != tip.NextCommitteeHash || !restart.FollowsRestart() ||
			!restart.Supersedes(&tip.Header) || restart.Incarnation < getNextIncarnation(tip)
	})
	if err != nil || len(restarts) == 0 {
		return nil, err
	}
	// The first round after a restart can itself be the uncertified base of the next one.
	isCertified := func(restart chain.CertifiedHeader) bool { return restart.Certificate.Kind != chain.Restart }
	restart := &restarts[max(0, slices.IndexFunc(restarts, isCertified))]
	committee, err := s.loadCommittee(ctx, source, tip.NextCommitteeHash)
	if err != nil {
		return nil, err
	}
	if err := restart.VerifyLink(tip.NetworkID, committee, &restart.Certificate); err != nil {
		return nil, trust.MarkUnverifiable(err)
	}
	if trusted := &s.root.Checkpoint.Header; restart.Round <= trusted.Round && restart.Incarnation > trusted.Incarnation {
		return nil, trust.NewUnverifiableError("the checkpoint's round %d does not follow restart %d", trusted.Round, restart.Incarnation)
	}
	if err := s.root.checkHeader(&restart.Header); err != nil {
		return nil, err
	}
	round, err := fetchRound(ctx, source, getPosition(&restart.Header))
	if errors.Is(err, trust.ErrPruned) {
		return s.fetchOldestRound(ctx, source, &restart.Header)
	}
	if err == nil && round.Header.Hash() != restart.Hash() {
		return nil, trust.NewUnverifiableError("round %d differs from its header in the list of restarts", restart.Round)
	}
	return round, err
}

// fetchOldestRound returns the oldest round of source instead of first, which source has pruned. The same committee must have signed it.
func (s *Syncer) fetchOldestRound(ctx context.Context, source Source, first *chain.Header) (*chain.Round, error) {
	round, err := source.FetchOldestRound(ctx)
	if err != nil {
		return nil, err
	}
	header := &round.Header
	if header.CommitteeHash != first.CommitteeHash || header.Incarnation < first.Incarnation || header.Height <= first.Height {
		return nil, fmt.Errorf("every round of the committee of restart %d is %w", first.Incarnation, trust.ErrPruned)
	}
	committee, err := s.loadCommittee(ctx, source, first.CommitteeHash)
	if err != nil {
		return nil, err
	}
	if err := header.VerifyLink(first.NetworkID, committee, &round.Certificate); err != nil {
		return nil, trust.MarkUnverifiable(err)
	}
	return round, s.root.checkHeader(header)
}

// followRestart moves the store to the branch of source, if a restart has dropped the newest stored round.
// The store keeps the dropped rounds as orphans.
func (s *Syncer) followRestart(ctx context.Context, source HTTPSource) (isTruncated bool, _ error) {
	tip := s.getStoredTip()
	first, err := s.fetchRestartRound(ctx, source, tip)
	if first == nil || err != nil {
		return false, err
	}
	if err := errors.Join(s.root.CheckAge(), s.verifyTrustedRound(ctx, source, first)); err != nil {
		return false, err
	}
	search := ancestorSearch{store: s.store, source: source, descendant: &first.Header}
	if err := search.findNewestAncestor(ctx, tip.Height); err != nil || search.getHeight() >= tip.Height {
		return false, err
	}
	if err := s.checkTruncation(search.getHeight(), &first.Header); err != nil {
		return false, err
	}
	if err := s.crossCheck(ctx, source, []chain.CertifiedHeader{chain.NewCertifiedHeader(first)}); err != nil {
		return false, err
	}

	s.tipMutex.Lock()
	defer s.tipMutex.Unlock()
	if current := s.store.LatestHeader(); !first.Header.Supersedes(current) || current.NextCommitteeHash != tip.NextCommitteeHash {
		return false, nil
	}
	s.options.Logger.Warn("a restart has truncated the chain, and the dropped rounds are kept as orphans",
		"restart", first.Header.Incarnation, "next_round", first.Header.Round, "last_dropped_round", tip.Round)
	s.options.OnDelivery(source, 1)
	defer s.workFound.Notify()
	return true, classifyWriteError(s.replaceBranch(&search, first))
}

// checkTruncation refuses to drop the rounds above height if one of them is a handover: a committee restarts only its own term.
func (s *Syncer) checkTruncation(height uint64, first *chain.Header) error {
	for _, gap := range s.store.ListGaps() {
		if gap.FirstHeight == height+2 {
			height = gap.LastHeight
		}
	}
	oldest, err := s.store.RoundAtHeight(height + 2)
	if err != nil {
		return err
	}
	if oldest.Header.CommitteeHash != first.CommitteeHash {
		return trust.NewUnverifiableError("restart %d would drop rounds from before its committee's term", first.Incarnation)
	}
	return nil
}

// replaceBranch truncates the store to the ancestor that search has found, and stores its descendant first. It requires tipMutex.
func (s *Syncer) replaceBranch(search *ancestorSearch, first *chain.Round) error {
	startsAtGenesis := s.store.FirstHeight() == firstHeight
	switch err := s.store.Truncate(search.getHeight()); {
	case err != nil:
		return err
	case first.Header.Height == search.getHeight()+2:
		return s.store.Append(first)
	case search.ancestor == nil && !startsAtGenesis:
		return s.store.StartAt(first)
	case search.ancestor != nil && first.IsCertified():
		return s.store.JumpTo(first, search.proof)
	default:
		// The ordinary catch-up continues from the ancestor.
		return nil
	}
}

// ancestorSearch finds the newest stored ancestor of a verified header. Each step is proven, so a source cannot deepen a truncation.
type ancestorSearch struct {
	store      *store.Store
	source     HTTPSource
	descendant *chain.Header
	// ancestor is nil if no readable stored round is one. proof is set unless it is the parent of descendant.
	ancestor *chain.Header
	proof    chain.HistoryProof
}

func (a *ancestorSearch) getHeight() uint64 {
	if a.ancestor == nil {
		return 0
	}
	return a.ancestor.Height
}

// findNewestAncestor searches the ranges between the store's gaps, newest first.
func (a *ancestorSearch) findNewestAncestor(ctx context.Context, tipHeight uint64) error {
	high := min(tipHeight, a.descendant.Height-2)
	for _, gap := range slices.Backward(a.store.ListGaps()) {
		if err := a.searchRange(ctx, gap.LastHeight+2, high); err != nil || a.ancestor != nil {
			return err
		}
		high = min(high, gap.FirstHeight-2)
	}
	return a.searchRange(ctx, firstHeight, high)
}

// searchRange tests high, which is usually the restart's base, and then bisects the heights down to low.
func (a *ancestorSearch) searchRange(ctx context.Context, low, high uint64) error {
	for height := high; low <= high; height = (low + high) / 4 * 2 {
		switch err := a.testHeight(ctx, height); {
		case err == nil:
			low = height + 2
		case errors.Is(err, chain.ErrNotAncestor):
			high = height - 2
		default:
			return err
		}
	}
	return nil
}

// testHeight records the stored round at height as the ancestor, or returns chain.ErrNotAncestor.
func (a *ancestorSearch) testHeight(ctx context.Context, height uint64) error {
	stored, err := a.store.RoundAtHeight(height)
	if err != nil {
		return err
	}
	if height+2 == a.descendant.Height {
		if a.descendant.PreviousHash != stored.Header.Hash() {
			return chain.ErrNotAncestor
		}
		a.ancestor = &stored.Header
		return trust.MarkUnverifiable(a.descendant.CheckParent(a.ancestor))
	}
	proof, err := a.source.GetHistoryProof(ctx, a.descendant.HistorySize(), stored.Header.HistorySize())
	if err != nil {
		return err
	}
	if _, err := a.descendant.VerifyAncestor(&stored.Header, *proof); err != nil {
		return trust.MarkUnverifiable(err)
	}
	a.ancestor, a.proof = &stored.Header, *proof
	return nil
}

// FetchBaseCertificates asks source for the own certificates of all uncertified bases. They may exist nowhere, so it never fails.
func (s *Syncer) FetchBaseCertificates(ctx context.Context, source Source) {
	s.fetchCertificates(ctx, source, s.store.ListUncertifiedBases())
}

func (s *Syncer) fetchCertificates(ctx context.Context, source Source, bases []*chain.Header) {
	for _, base := range bases {
		round, err := fetchRound(ctx, source, getPosition(base))
		if err == nil && round.IsCertified() && round.Header.Hash() == base.Hash() &&
			s.store.PutCertificate(base, &round.Certificate) == nil {
			s.options.Logger.Info("found the certificate of a restart's base", "round", base.Round, "source", source.Name())
			s.options.OnHistoryChange()
		}
	}
}

func (s *Syncer) searchBaseCertificates(ctx context.Context) error {
	sources, bases := s.options.ListSources(), s.selectUncertifiedBases()
	var searches sync.WaitGroup
	for _, index := range rand.Perm(len(sources))[:min(len(sources), certificateSourceCount)] {
		searches.Go(func() { s.fetchCertificates(ctx, sources[index], bases) })
	}
	searches.Wait()
	if len(s.store.ListUncertifiedHeights()) > 0 {
		return chain.ErrUncertified
	}
	return nil
}

// selectUncertifiedBases returns the newest maxSearchedBases, and as many random older ones. Most bases never get a certificate.
func (s *Syncer) selectUncertifiedBases() []*chain.Header {
	bases := s.store.ListUncertifiedBases()
	slices.Reverse(bases)
	older := bases[min(len(bases), maxSearchedBases):]
	rand.Shuffle(len(older), func(i, j int) { older[i], older[j] = older[j], older[i] })
	return bases[:min(len(bases), 2*maxSearchedBases)]
}

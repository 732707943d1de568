package historysync

import (
	"cmp"
	"context"
	"errors"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/store"
)

const (
	// maxForkProbeCount bounds the requests of one search. Without missing rounds, 2^32 of them need fewer than 50.
	maxForkProbeCount = 96
	// forkStepFactor is the growth of the distance between probes. Most forks are recent, and peers limit repeated requests.
	forkStepFactor = 8
)

// forkSearch looks for the index, which is half the height, at which the chain of source leaves the stored one.
type forkSearch struct {
	store      *store.Store
	source     Source
	probeCount int
	// commonIndex is the highest index at which the chains are known to agree.
	commonIndex uint64
	// result ends the search: a *store.ForkError, or the error of a context.
	result error
}

// SearchFork compares the round of source at height with the stored chain. If it conflicts, but a committee of the other branch
// has signed it, the search continues downwards: one committee has signed the first round of both branches.
// The error is that of the request or of store.RecordFork for height, unless another round proves a fork.
func (s *Syncer) SearchFork(ctx context.Context, source Source, height uint64) error {
	// Each further proof of a known fork would be another file for the operator to resolve.
	if forks := s.store.Forks(); len(forks) > 0 {
		return forks[0]
	}
	low, high := s.store.FirstHeight()/2, min(height, s.store.LatestHeight())/2
	if low > high {
		return nil
	}
	search := &forkSearch{store: s.store, source: source}
	err := search.compareRound(ctx, high)
	isUndecided := errors.Is(err, store.ErrDamaged) || apiclient.GetErrorCode(err) == schema.CodeUnavailable
	if !errors.Is(err, store.ErrConflict) && !isUndecided {
		return err
	}
	search.searchRange(ctx, low, high-1, 0)
	if errors.Is(search.result, store.ErrFork) {
		return search.result
	}
	return cmp.Or(s.compareHandovers(ctx, source), err)
}

func (f *forkSearch) compareRound(ctx context.Context, index uint64) error {
	f.probeCount++
	stored, err := f.store.RoundAtHeight(2 * index)
	if err != nil {
		return err
	}
	round, err := fetchRound(ctx, f.source, Position{stored.Header.Height, stored.Header.PreviousRound + 1})
	if err != nil {
		return err
	}
	return f.store.RecordFork(round)
}

// searchRange probes at most step indexes below high, and bisects once that passes the middle.
func (f *forkSearch) searchRange(ctx context.Context, low, high, step uint64) {
	if low > high || high <= f.commonIndex || f.result != nil || f.probeCount >= maxForkProbeCount {
		return
	}
	index, nextStep := high-min(step, (high-low)/2), min(forkStepFactor*max(step, 1), high)
	switch err := f.compareRound(ctx, index); {
	case errors.Is(err, store.ErrFork) || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded):
		f.result = err
	case errors.Is(err, store.ErrConflict):
		f.searchRange(ctx, low, index-1, nextStep)
	case err == nil || errors.Is(err, trust.ErrPruned):
		f.commonIndex = index
		f.searchRange(ctx, index+1, high, nextStep)
	default:
		// One of the nodes lacks that round, which excludes neither side.
		f.searchRange(ctx, index+1, high, nextStep)
		f.searchRange(ctx, low, index-1, nextStep)
	}
}

// CompareChains compares the stored chain with that of the node with status, which no stream does if the node is not ahead.
// It records a fork between them or one that the node holds, and follows a restart that has dropped stored rounds.
// The error is otherwise that of SearchFork.
func (s *Syncer) CompareChains(ctx context.Context, source HTTPSource, status *schema.Status) error {
	if status.ForkRound != 0 {
		if alarm := s.importForks(ctx, source); alarm != nil {
			return alarm
		}
	}
	tip := s.store.LatestHeader()
	if tip.Height == 0 || status.LatestRound < s.store.FirstRound() {
		return s.SearchFork(ctx, source, 0)
	}
	newest, err := s.store.RoundAtOrAfter(min(status.LatestRound, tip.Round))
	if err != nil {
		return cmp.Or(s.compareHandovers(ctx, source), err)
	}
	err = s.SearchFork(ctx, source, newest.Header.Height)
	if err == nil && (newest.Header.FollowsRestart() || !newest.IsCertified()) {
		err = s.compareAfterRestart(ctx, source, &newest.Header)
	}
	// A later restart can build on rounds that the stored chain has dropped, which are no conflict.
	mayBeSuperseded := (err == nil || IsAbsent(err)) && status.Incarnation > tip.Round
	if !errors.Is(err, store.ErrConflict) && !mayBeSuperseded {
		return err
	}
	isTruncated, restartErr := s.followRestart(ctx, source)
	if isTruncated {
		return restartErr
	}
	return errors.Join(err, restartErr)
}

// compareAfterRestart takes a stored base or its child. The round of source at that height passes as one that the restart has dropped,
// so it compares the round with that number, and the handovers. It returns the store's *ForkError, or nil.
func (s *Syncer) compareAfterRestart(ctx context.Context, source HTTPSource, stored *chain.Header) error {
	if round, err := fetchRound(ctx, source, getPosition(stored)); err == nil {
		if err := s.store.RecordFork(round); errors.Is(err, store.ErrFork) {
			return err
		}
		// The base's own certificate replaces that of a restart, which retired keys may have signed.
		if tip := s.getStoredTip(); round.IsCertified() && tip.Certificate.Kind == chain.Restart && round.Header.Hash() == tip.Hash() {
			s.FetchBaseCertificates(ctx, source)
		}
	}
	return s.compareHandovers(ctx, source)
}

// importForks passes a node's alarm on, because that node no longer streams either branch. It returns the store's *ForkError, or nil.
func (s *Syncer) importForks(ctx context.Context, source HTTPSource) (alarm error) {
	list, err := apiclient.GetJSON[schema.ForkList](ctx, source.Client, "/v1/forks", schema.MaxForkElements)
	if err != nil {
		return nil //nolint:nilerr // An unproven claim raises no alarm.
	}
	for _, fork := range list.Forks {
		alarm = cmp.Or(alarm, s.recordForkPair(fork.Stored, fork.Conflicting))
	}
	return alarm
}

// recordForkPair compares two unverified headers with the stored chain, and with each other, because the store may lack the
// rounds at their heights. It returns the store's *ForkError, or nil.
func (s *Syncer) recordForkPair(first, second chain.CertifiedHeader) error {
	if s.store.LatestHeight() == 0 && s.root.Checkpoint.Header.Height > 0 {
		// Such a store knows only the genesis committee, which may have expired.
		return nil
	}
	rounds := []*chain.Round{
		{Header: first.Header, Certificate: first.Certificate}, {Header: second.Header, Certificate: second.Certificate},
	}
	for _, round := range rounds {
		if err := s.store.RecordFork(round); errors.Is(err, store.ErrFork) {
			return err
		}
	}
	if err := s.store.RecordForkPair(rounds[0], rounds[1]); errors.Is(err, store.ErrFork) {
		return err
	}
	return nil
}

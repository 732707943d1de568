package ingest

import (
	"cmp"
	"context"
	"errors"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/store"
)

const (
	// maxForkProbeCount bounds the requests of one search. Without missing rounds, 2^32 of them need fewer than 50.
	maxForkProbeCount = 96
	// forkStepFactor is the growth of the distance between probes. Most forks are recent, and peers limit repeated requests.
	forkStepFactor = 8
)

// forkSearch looks for the position at which another node's chain leaves the stored one.
type forkSearch struct {
	destination *store.Store
	fetchRound  func(position uint64) (*chain.Round, error)
	probeCount  int
	// commonPosition is the highest position at which the chains are known to agree.
	commonPosition uint64
	// result ends the search: a *store.ForkError, or the error of a context.
	result error
}

// SearchFork compares another node's round at position high with the stored chain. If it conflicts, but a committee of the
// other branch has signed it, the search continues down to low: one committee has signed the first round of both branches.
// A position is any positive value that grows along a chain. The error is that of fetchRound or RecordFork for high, unless a
// lower position proves a fork.
func SearchFork(destination *store.Store, low, high uint64, fetchRound func(position uint64) (*chain.Round, error)) error {
	// Each further proof of a known fork would be another file for the operator to resolve.
	if forks := destination.Forks(); len(forks) > 0 {
		return forks[0]
	}
	if low > high {
		return nil
	}
	search := &forkSearch{destination: destination, fetchRound: fetchRound}
	err := search.compareRound(high)
	if !errors.Is(err, store.ErrConflict) && !errors.Is(err, store.ErrDamaged) && !hasRefusalCode(err, schema.CodeUnavailable) {
		return err
	}
	search.searchRange(low, high-1, 0)
	if errors.Is(search.result, store.ErrFork) {
		return search.result
	}
	return err
}

func (s *forkSearch) compareRound(position uint64) error {
	s.probeCount++
	round, err := s.fetchRound(position)
	if err != nil {
		return err
	}
	return s.destination.RecordFork(round)
}

// searchRange probes at most step positions below high, and bisects once that passes the middle.
func (s *forkSearch) searchRange(low, high, step uint64) {
	if low > high || high <= s.commonPosition || s.result != nil || s.probeCount >= maxForkProbeCount {
		return
	}
	position, nextStep := high-min(step, (high-low)/2), min(forkStepFactor*max(step, 1), high)
	switch err := s.compareRound(position); {
	case errors.Is(err, store.ErrFork) || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded):
		s.result = err
	case errors.Is(err, store.ErrConflict):
		s.searchRange(low, position-1, nextStep)
	case err == nil || hasRefusalCode(err, schema.CodePruned):
		s.commonPosition = position
		s.searchRange(position+1, high, nextStep)
	default:
		// One of the nodes lacks that round, which excludes neither side.
		s.searchRange(position+1, high, nextStep)
		s.searchRange(low, position-1, nextStep)
	}
}

// CompareChains records a fork between the stored chain and that of the node with status, or one that the node holds.
// A stream shows neither if the node is not ahead. The error is that of SearchFork.
func CompareChains(ctx context.Context, source Source, destination *store.Store, status *client.Status) error {
	if status.ForkRound != 0 {
		if alarm := ImportForks(ctx, source, destination); alarm != nil {
			return alarm
		}
	}
	high := min(status.LatestRound, destination.LatestHeader().Round)
	return SearchFork(destination, destination.FirstRound(), high, func(number uint64) (*chain.Round, error) {
		rounds, err := source.FetchRounds(ctx, number, 1)
		if err != nil {
			return nil, err
		}
		return rounds[0], nil
	})
}

// ImportForks passes a node's alarm on, because that node no longer streams either branch.
// It returns the store's *ForkError, or nil.
func ImportForks(ctx context.Context, source Source, destination *store.Store) (alarm error) {
	var list schema.ForkList
	if source.FetchJSON(ctx, "/v1/forks", &list, schema.MaxForkElements) != nil {
		return nil //nolint:nilerr // An unproven claim raises no alarm.
	}
	for _, fork := range list.Forks {
		alarm = cmp.Or(alarm, recordForkPair(destination, fork.Stored, fork.Conflicting))
	}
	return alarm
}

// RecordForks checks unverified headers against the stored chain. It returns the store's
// *ForkError for the first one that proves a fork, or nil.
func RecordForks(destination *store.Store, headers ...chain.CertifiedHeader) error {
	for _, header := range headers {
		if err := destination.RecordFork(newHeaderRound(header)); errors.Is(err, store.ErrFork) {
			return err
		}
	}
	return nil
}

// RecordProvenFork is RecordForks for the two headers in err, if that is a client's *ForkError.
func RecordProvenFork(destination *store.Store, err error) error {
	fork, ok := errors.AsType[*client.ForkError](err)
	if !ok {
		return nil
	}
	return recordForkPair(destination, fork.Trusted, fork.Conflicting)
}

// recordForkPair is RecordForks, but also compares the headers with each other, because the store may lack the rounds at their heights.
func recordForkPair(destination *store.Store, first, second chain.CertifiedHeader) error {
	if alarm := RecordForks(destination, first, second); alarm != nil {
		return alarm
	}
	if err := destination.RecordForkPair(newHeaderRound(first), newHeaderRound(second)); errors.Is(err, store.ErrFork) {
		return err
	}
	return nil
}

func newHeaderRound(header chain.CertifiedHeader) *chain.Round {
	return &chain.Round{Header: header.Header, Certificate: header.Certificate}
}

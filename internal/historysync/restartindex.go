package historysync

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/pico-markets/oracle/chain/trust"
)

// restartSourceCount random sources are asked together. Each header is verified, but no source can prove that it omits none.
const restartSourceCount = 4

// BackfillRestarts fetches the first header of each restart in the store's gaps. It needs their leaves and committees.
func (s *Syncer) BackfillRestarts(ctx context.Context) (failures error) {
	for previous := []uint64(nil); ; {
		afterRounds, err := s.store.ListMissingRestarts()
		if len(afterRounds) == 0 {
			return err
		}
		if slices.Equal(afterRounds, previous) {
			return errors.Join(fmt.Errorf("the first restart after round %d stays missing", afterRounds[0]), failures)
		}
		previous, failures = afterRounds, nil
		for _, afterRound := range afterRounds {
			failures = errors.Join(failures, s.fetchRestartsFromSeveral(ctx, afterRound))
		}
	}
}

func (s *Syncer) fetchRestartsFromSeveral(ctx context.Context, afterRound uint64) error {
	sources := s.options.ListSources()
	failures := make([]error, min(len(sources), restartSourceCount))
	var fetches sync.WaitGroup
	for position, index := range rand.Perm(len(sources))[:len(failures)] {
		fetches.Go(func() {
			if err := s.storeRestarts(ctx, sources[index], afterRound); err != nil {
				failures[position] = fmt.Errorf("%s: %w", sources[index].Name(), err)
			}
		})
	}
	fetches.Wait()
	return errors.Join(failures...)
}

// storeRestarts stores one page of the restarts of source.
func (s *Syncer) storeRestarts(ctx context.Context, source Source, afterRound uint64) error {
	restarts, err := source.FetchRestarts(ctx, afterRound)
	if err == nil && len(restarts) == 0 {
		return trust.ErrNotPublished
	}
	for index := 0; err == nil && index < len(restarts); index++ {
		err, afterRound = s.store.PutRestart(&restarts[index], afterRound), restarts[index].Incarnation
	}
	return err
}

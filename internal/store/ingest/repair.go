package ingest

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/store"
)

const (
	// RepairBatchSize is the largest number of rounds in one request of RepairRun.
	RepairBatchSize = 256
	// A source that sends fewer than 200 rounds a second does not keep a repair for itself.
	minHedgeDelay      = time.Second
	hedgeDelayPerRound = 5 * time.Millisecond
)

// RepairRun replaces the run of damaged rounds that begins at height, newest first. committees reads from the node of source.
func RepairRun(ctx context.Context, source Source, committees *client.Client, destination *store.Store, height uint64) error {
	for previous := (store.Gap{}); ; {
		run := findRun(destination, height)
		if !run.IsDamaged {
			return nil
		}
		if run == previous {
			return store.ErrGap
		}
		count := min((run.LastHeight-height)/2+1, RepairBatchSize)
		rounds, err := source.FetchRounds(ctx, run.LastRound+1-count, int(count))
		if err != nil {
			return err
		}
		for len(TakeFirstTerm(rounds)) < len(rounds) && rounds[len(TakeFirstTerm(rounds))].Header.Height <= run.LastHeight {
			rounds = rounds[len(TakeFirstTerm(rounds)):]
		}
		documents, err := FetchMissingCommittees(ctx, committees, destination, TakeFirstTerm(rounds))
		if err == nil {
			err = destination.Backfill(TakeFirstTerm(rounds), documents...)
		}
		if err != nil {
			return err
		}
		previous = run
	}
}

func findRun(destination *store.Store, height uint64) store.Gap {
	for _, run := range destination.ListGaps() {
		if run.FirstHeight == height {
			return run
		}
	}
	return store.Gap{LastHeight: height}
}

// GetRepairHedgeDelay returns the hedgeDelay of FetchHedged for the damaged run at height.
func GetRepairHedgeDelay(destination *store.Store, height uint64) time.Duration {
	return minHedgeDelay + time.Duration((findRun(destination, height).LastHeight-height)/2+1)*hedgeDelayPerRound
}

// FetchHedged calls fetch for sources in order until one succeeds, and then cancels the others and waits for them.
// The next call starts after a failure, or after hedgeDelay.
func FetchHedged[T any](ctx context.Context, sources []T, hedgeDelay time.Duration, fetch func(context.Context, T) error) (failures error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(sources))
	for startedCount, failedCount := 0, 0; failedCount < len(sources); {
		if startedCount < len(sources) {
			source := sources[startedCount]
			calls.Go(func() { results <- fetch(ctx, source) })
			startedCount++
		}
		select {
		case <-time.After(hedgeDelay):
		case err := <-results:
			if err == nil || ctx.Err() != nil {
				return err
			}
			failures = errors.Join(failures, err)
			failedCount++
		}
	}
	return failures
}

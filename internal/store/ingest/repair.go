package ingest

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// RepairBatchSize is the largest number of rounds in one request of RepairRun.
	RepairBatchSize = 256
	// Once rounds are staged, a failed request is repeated before they are discarded.
	maxRepairRetryCount = 3
	repairRetryDelay    = time.Second
	// A source that sends fewer than 200 rounds a second does not keep a repair for itself.
	minHedgeDelay      = time.Second
	hedgeDelayPerRound = 5 * time.Millisecond
)

// RepairRun replaces the run of damaged rounds that begins at height. It takes the rounds from one node, so that
// another's forged rounds cannot prevent the link. committees reads from that node. If the node lacks a round,
// RepairRun replaces those after it, and returns the refusal.
func RepairRun(ctx context.Context, source Source, committees *client.Client, destination *store.Store, height uint64) error {
	// firstRound is 0 for the whole run. Bisection moves it past the rounds that source lacks.
	var firstRound uint64
	for {
		repair, err := destination.StartRepair(height)
		if err != nil {
			return err
		}
		err = completeRepair(ctx, source, committees, destination, repair, firstRound)
		repair.Close()
		if err == nil && firstRound != 0 {
			firstRound = 0
			continue
		}

		failedRound, lastRound := max(firstRound, repair.GetNextRound()), repair.GetLastRound()
		firstRound = (failedRound + lastRound + 1) / 2
		if refusal, _ := errors.AsType[*schema.Error](err); IsPruned(err) && failedRound == repair.GetNextRound() {
			firstRound = refusal.NextRound
		} else if err == nil || errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
		if firstRound <= failedRound || firstRound > lastRound {
			return err
		}
	}
}

// completeRepair adds the rounds from firstRound on, or all if that is 0, until they link to an intact round.
func completeRepair(
	ctx context.Context, source Source, committees *client.Client, destination *store.Store, repair *store.RunRepair, firstRound uint64,
) error {
	for retryCount := 0; ; firstRound = 0 {
		limit := min(max(destination.CountDamagedRounds(repair.GetNextHeight()), 1), RepairBatchSize)
		if firstRound != 0 {
			// The height of that round is unknown, and with it the number that remain.
			limit = 1
		}
		rounds, err := source.FetchRounds(ctx, max(firstRound, repair.GetNextRound()), int(limit))
		if err != nil && retryCount > 0 && !hasRefusalCode(err, schema.CodeUnavailable) && ctxtime.Sleep(ctx, repairRetryDelay) {
			retryCount--
			continue
		}
		retryCount = maxRepairRetryCount
		if err == nil && firstRound != 0 {
			err = repair.SkipToHeight(rounds[0].Header.Height)
		}
		if err != nil {
			return err
		}
		rounds = TakeFirstTerm(rounds)
		documents, err := FetchMissingCommittees(ctx, committees, destination, rounds)
		if err != nil {
			return err
		}
		isComplete, err := repair.AddRounds(rounds, documents...)
		if isComplete || err != nil {
			return err
		}
	}
}

// GetRepairHedgeDelay returns the hedgeDelay of FetchHedged for the damaged run at height.
func GetRepairHedgeDelay(destination *store.Store, height uint64) time.Duration {
	return minHedgeDelay + time.Duration(destination.CountDamagedRounds(height))*hedgeDelayPerRound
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

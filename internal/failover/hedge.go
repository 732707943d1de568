package failover

import (
	"context"
	"errors"
	"sync"
	"time"
)

// Hedge calls fetch for each of the one or more sources in turn: the next one after a failure, or after delay without a result.
// It returns the first success, or else all errors. No call outlives it.
func Hedge[S, T any](ctx context.Context, sources []S, delay time.Duration, fetch func(context.Context, S) (T, error)) (T, error) {
	type result struct {
		value T
		err   error
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	var failures []error
	results := make(chan result, len(sources))
	for index := 0; len(failures) < len(sources); index++ {
		var hedgeTimer <-chan time.Time
		if index < len(sources) {
			calls.Go(func() {
				value, err := fetch(ctx, sources[index])
				results <- result{value, err}
			})
			hedgeTimer = time.After(delay)
		}
		select {
		case r := <-results:
			if r.err == nil {
				return r.value, nil
			}
			failures = append(failures, r.err)
		case <-hedgeTimer:
		}
	}
	var zero T
	return zero, errors.Join(failures...)
}

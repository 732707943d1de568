package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"
)

// noHedging is the hedge delay under which attempts never overlap.
const noHedging = time.Duration(math.MaxInt64)

var errOvertaken = fmt.Errorf("%w: no answer before the next endpoint's", ErrUnavailable)

// tryEndpoints calls attempt for one endpoint at a time, from the preferred one on, until it succeeds.
func tryEndpoints[T any](ctx context.Context, c *Client, attempt func(*endpoint) (T, error)) (T, error) {
	return hedgeEndpoints(ctx, c, noHedging, func(_ context.Context, e *endpoint) (T, error) { return attempt(e) })
}

// hedgeEndpoints returns the first successful attempt. It starts with the preferred endpoint, and
// adds the next one after each failure and after each hedgeDelay without a result. No attempt outlives the call.
func hedgeEndpoints[T any](ctx context.Context, c *Client, hedgeDelay time.Duration, attempt func(context.Context, *endpoint) (T, error)) (T, error) {
	type result struct {
		offset int
		value  T
		err    error
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	var zero T
	var failures []error
	firstIndex, endpointCount := int(c.preferredIndex.Load()), len(c.endpoints)
	getIndex := func(offset int) int { return (firstIndex + offset) % endpointCount }
	results := make(chan result, endpointCount)
	hasFailed := make([]bool, endpointCount)
	for offset := 0; len(failures) < endpointCount; offset++ {
		if offset < endpointCount {
			attempts.Go(func() {
				value, err := attempt(ctx, c.endpoints[getIndex(offset)])
				results <- result{offset, value, err}
			})
		}
		var finished result
		select {
		case finished = <-results:
		case <-time.After(hedgeDelay):
			continue
		}
		switch {
		case finished.err == nil:
			c.preferredIndex.Store(int64(getIndex(finished.offset)))
			for earlierOffset := range finished.offset {
				if !hasFailed[earlierOffset] {
					_ = c.reportFailure(c.endpoints[getIndex(earlierOffset)], errOvertaken)
				}
			}
			return finished.value, nil
		case ctx.Err() != nil:
			// The next call must not spend its whole deadline on the same hung endpoints.
			c.preferredIndex.CompareAndSwap(int64(firstIndex), int64(getIndex(min(offset, endpointCount-1)+1)))
			return zero, errors.Join(append(failures, ctx.Err())...)
		}
		hasFailed[finished.offset] = true
		failures = append(failures, c.reportFailure(c.endpoints[getIndex(finished.offset)], finished.err))
	}
	return zero, errors.Join(failures...)
}

func (c *Client) reportFailure(e *endpoint, err error) error {
	if c.options.OnEndpointError != nil {
		c.options.OnEndpointError(e.name, err)
	}
	return fmt.Errorf("%s: %w", e.name, err)
}

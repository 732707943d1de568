package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/ctxtime"
)

const (
	// noHedging is the hedge delay under which attempts never overlap.
	noHedging = time.Duration(math.MaxInt64)
	// maxForkClaims bounds the pairing checks that an endpoint causes by claiming forks.
	maxForkClaims = 4
)

var errOvertaken = fmt.Errorf("%w: no answer before the next endpoint's", ErrUnavailable)

// requestErrorCodes are refusals that say nothing about the health of the endpoint.
var requestErrorCodes = []string{schema.CodeBadRequest, schema.CodeNotFound, schema.CodeUnknownPair, schema.CodeDelisted, schema.CodeNeverPriced}

// tryEndpoints waits for a read slot, and calls attempt for one endpoint at a time until it
// succeeds. attempt must not wait for another slot.
func tryEndpoints[T any](ctx context.Context, c *Client, attempt func(*endpoint) (T, error)) (value T, err error) {
	select {
	case c.readSlots <- struct{}{}:
		defer func() { <-c.readSlots }()
	case <-ctx.Done():
		return value, ctx.Err()
	}
	return hedgeEndpoints(ctx, c, noHedging, func(_ context.Context, e *endpoint) (T, error) { return attempt(e) })
}

// hedgeEndpoints returns the first successful attempt. It starts with the best endpoint, and adds
// the next one after each failure and after each hedgeDelay without a result, or sooner if the first
// endpoint is late by its own standard. No attempt outlives the call.
func hedgeEndpoints[T any](ctx context.Context, c *Client, hedgeDelay time.Duration, attempt func(context.Context, *endpoint) (T, error)) (zero T, _ error) {
	endpoints, backoff := c.pool.orderEndpoints()
	if backoff > 0 && !ctxtime.Sleep(ctx, backoff) {
		return zero, markUnavailable(ctx.Err())
	}
	type result struct {
		endpoint *endpoint
		value    T
		err      error
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	start := time.Now()
	var failures []error
	var running []*endpoint
	results := make(chan result, len(endpoints))
	for len(endpoints) > 0 || len(running) > 0 {
		if len(endpoints) > 0 {
			e := endpoints[0]
			endpoints, running = endpoints[1:], append(running, e)
			attempts.Go(func() {
				value, err := attempt(ctx, e)
				results <- result{e, value, err}
			})
		}
		timeout := hedgeDelay
		if hedgeDelay != noHedging && c.isHedgeAdaptive && len(running) == 1 && len(failures) == 0 {
			timeout = min(timeout, running[0].predictLatestLatency())
		}
		var finished result
		select {
		case finished = <-results:
		case <-time.After(timeout):
			continue
		}
		index := slices.Index(running, finished.endpoint)
		switch {
		case finished.err == nil:
			c.pool.recordSuccess(finished.endpoint)
			for _, e := range running[:index] {
				if time.Since(start) >= hedgeDelay {
					_ = c.reportFailure(e, errOvertaken)
				} else {
					c.pool.recordFailure(e, minRetryDelay)
				}
			}
			return finished.value, nil
		case ctx.Err() != nil:
			// The next call must not spend its whole deadline on the same hung endpoints.
			for _, e := range running {
				c.pool.recordFailure(e, minRetryDelay)
			}
			return zero, errors.Join(append(failures, ctx.Err())...)
		case errors.Is(finished.err, ErrCheckpointExpired):
			return zero, finished.err
		}
		running, failures = slices.Delete(running, index, index+1), append(failures, c.reportFailure(finished.endpoint, finished.err))
		if errors.Is(finished.err, ErrFork) {
			return zero, finished.err
		}
	}
	return zero, errors.Join(failures...)
}

// reportFailure records the failure of e, and returns err with its name.
func (c *Client) reportFailure(e *endpoint, err error) error {
	switch {
	case errors.Is(err, ErrStale), errors.Is(err, errSilent):
		// In a halt this holds for every endpoint, and reads must still report it promptly.
		c.pool.recordFailure(e, minRetryDelay)
	case errors.Is(err, ErrUnverifiable), errors.Is(err, ErrUnavailable) && !slices.Contains(requestErrorCodes, getErrorCode(err)):
		c.pool.recordFailure(e, maxRetryDelay)
	}
	if c.options.OnEndpointError != nil {
		c.options.OnEndpointError(e.name, err)
	}
	return fmt.Errorf("%s: %w", e.name, err)
}

// findHiddenFork returns the *ForkError behind the unsigned refusal of an endpoint that has seen a
// fork, if its certificates prove one, and else err.
func (c *Client) findHiddenFork(ctx context.Context, e *endpoint, err error) error {
	if getErrorCode(err) != schema.CodeFork {
		return err
	}
	list, listErr := getJSON[schema.ForkList](ctx, e, "/v1/forks")
	for index := 0; listErr == nil && index < min(len(list.Forks), maxForkClaims); index++ {
		stored, conflicting := &list.Forks[index].Stored, &list.Forks[index].Conflicting
		if fork := cmp.Or(c.findFork(ctx, e, stored, conflicting), c.findEquivocation(ctx, e, stored, conflicting)); fork != nil {
			return fork
		}
	}
	return err
}

package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// noHedging is the hedge delay under which attempts never overlap.
const noHedging = time.Duration(math.MaxInt64)

var errOvertaken = fmt.Errorf("%w: no answer before the next endpoint's", ErrUnavailable)

// requestErrorCodes are refusals that say nothing about the health of the endpoint.
var requestErrorCodes = []string{
	schema.CodeBadRequest, schema.CodeNotFound, schema.CodeUnknownPair, schema.CodeDelisted, schema.CodeNeverPriced,
}

// readKind decides when a read also asks the next endpoint.
type readKind int

const (
	// bulkRead uses one endpoint at a time, because its responses can be large.
	bulkRead readKind = iota
	// smallRead adds an endpoint after each HedgeDelay without a result.
	smallRead
	// latestRead is a smallRead that needs no read slot, and may add the second endpoint sooner.
	latestRead
)

// attemptFunc sends all the requests of one read to one endpoint.
type attemptFunc[T any] func(context.Context, *endpoint) (T, error)

// tryEndpoints returns the result of the first attempt that succeeds. attempt must not start another read.
func tryEndpoints[T any](ctx context.Context, c *Client, kind readKind, attempt attemptFunc[T]) (T, error) {
	var zero T
	c.loadForkIfDue(ctx)
	if kind != latestRead {
		select {
		case c.readSlots <- struct{}{}:
			defer func() { <-c.readSlots }()
		case <-ctx.Done():
			return zero, ctx.Err()
		}
	}
	endpoints, backoff := c.pool.orderEndpoints()
	// Failed reads of history must not delay the latest price.
	if backoff > 0 && (kind != latestRead || c.hasLatestReadFailed.Load()) {
		ctxtime.Sleep(ctx, backoff)
		if ctx.Err() != nil {
			return zero, markUnavailable(ctx.Err())
		}
	}

	read := failover[T]{client: c, kind: kind, attempt: attempt, start: time.Now()}
	for _, e := range endpoints {
		read.waiting = append(read.waiting, plannedAttempt{e, e.timeout})
	}
	value, err := read.run(ctx)
	if kind == latestRead {
		c.hasLatestReadFailed.Store(err != nil)
	}
	c.saver.saveIfDue(ctx)
	return value, err
}

// plannedAttempt has one timeout for all its requests, so that an endpoint cannot stretch a read by causing more of them.
type plannedAttempt struct {
	endpoint *endpoint
	timeout  time.Duration
}

type attemptResult[T any] struct {
	plannedAttempt
	value T
	err   error
	// needsMoreTime is set if the attempt timed out although the endpoint was answering.
	needsMoreTime bool
}

// failover is the state of one read. Each endpoint is in at most one of waiting and running.
type failover[T any] struct {
	client   *Client
	kind     readKind
	attempt  attemptFunc[T]
	start    time.Time
	waiting  []plannedAttempt
	running  []*endpoint
	failures []error
}

// run starts the next attempt after each failure and after each hedge delay. No attempt outlives the call.
func (f *failover[T]) run(ctx context.Context) (T, error) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	var zero T
	results := make(chan attemptResult[T], len(f.waiting))
	for len(f.waiting) > 0 || len(f.running) > 0 {
		if len(f.waiting) > 0 {
			planned := f.waiting[0]
			f.waiting = f.waiting[1:]
			f.running = append(f.running, planned.endpoint)
			attempts.Go(func() { results <- f.runAttempt(ctx, planned) })
		}

		select {
		case result := <-results:
			if result.err == nil {
				f.recordSuccess(result.endpoint)
				return result.value, nil
			}
			if err := f.recordFailure(ctx, result); err != nil {
				return zero, err
			}
			if f.kind == latestRead && !result.needsMoreTime || f.kind == smallRead && errors.Is(result.err, ErrNotPublished) {
				attempts.Go(func() { f.pollEndpoint(ctx, result.plannedAttempt, results) })
			}
		case <-time.After(f.computeHedgeDelay()):
		}
	}
	return zero, errors.Join(f.failures...)
}

// pollEndpoint repeats a failed attempt after each HedgeDelay, and sends only a success, so it never prolongs the read.
// Later callers join the read, and a hung endpoint would otherwise hide a new round from them until its timeout.
func (f *failover[T]) pollEndpoint(ctx context.Context, planned plannedAttempt, results chan<- attemptResult[T]) {
	for ctxtime.Sleep(ctx, f.client.options.HedgeDelay) {
		result := f.runAttempt(ctx, planned)
		if result.err == nil {
			results <- result
			return
		}
	}
}

func (f *failover[T]) runAttempt(ctx context.Context, planned plannedAttempt) attemptResult[T] {
	responseCount := planned.endpoint.responseCount.Load()
	value, err := runWithTimeout(ctx, planned.timeout, func(ctx context.Context) (T, error) { return f.attempt(ctx, planned.endpoint) })
	isAnswering := planned.endpoint.responseCount.Load() > responseCount
	return attemptResult[T]{planned, value, err, isAnswering && errors.Is(err, errAttemptTimeout)}
}

var errAttemptTimeout = fmt.Errorf("%w: no complete answer", ErrUnavailable)

// runWithTimeout blames the endpoint if attempt fails because timeout has passed.
func runWithTimeout[T any](ctx context.Context, timeout time.Duration, attempt func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errAttemptTimeout)
	defer cancel()
	value, err := attempt(ctx)
	// An HTTP request fails with the cause of its context, and a shared one with that context's error.
	isInterrupted := errors.Is(err, errAttemptTimeout) || errors.Is(err, context.DeadlineExceeded)
	if isInterrupted && errors.Is(context.Cause(ctx), errAttemptTimeout) {
		return value, fmt.Errorf("%w within %s: %w", errAttemptTimeout, timeout, context.DeadlineExceeded)
	}
	return value, err
}

func (f *failover[T]) computeHedgeDelay() time.Duration {
	isFirstAttempt := len(f.running) == 1 && len(f.failures) == 0
	switch {
	case f.kind == bulkRead:
		return noHedging
	case f.kind == latestRead && isFirstAttempt && f.client.isHedgeAdaptive:
		return min(f.client.options.HedgeDelay, f.running[0].predictLatestLatency())
	}
	return f.client.options.HedgeDelay
}

// recordSuccess also demotes the endpoints that were asked before winner and have not answered.
func (f *failover[T]) recordSuccess(winner *endpoint) {
	c := f.client
	c.pool.recordSuccess(winner)
	for _, e := range f.running {
		if e == winner {
			return
		}
		if time.Since(f.start) >= c.options.HedgeDelay {
			_ = c.reportFailure(e, errOvertaken)
		} else {
			c.pool.recordFailure(e, minRetryDelay)
		}
	}
}

// recordFailure returns the error that ends the read, or nil if it goes on.
func (f *failover[T]) recordFailure(ctx context.Context, result attemptResult[T]) error {
	if ctx.Err() != nil {
		// The next read must not spend its whole deadline on the same hung endpoints.
		for _, e := range f.running {
			f.client.pool.recordFailure(e, minRetryDelay)
		}
		return errors.Join(append(f.failures, ctx.Err())...)
	}
	if errors.Is(result.err, ErrCheckpointExpired) {
		return result.err
	}

	f.running = slices.DeleteFunc(f.running, func(e *endpoint) bool { return e == result.endpoint })
	f.failures = append(f.failures, f.client.reportFailure(result.endpoint, result.err))
	if errors.Is(result.err, ErrFork) {
		return result.err
	}
	if result.needsMoreTime {
		// Some reads need many requests, as after hundreds of handovers. Each request must bring
		// verified progress within its own timeout, so the retries end.
		f.waiting = append(f.waiting, plannedAttempt{result.endpoint, 2 * result.timeout})
	}
	return nil
}

// reportFailure records the failure of e, and returns err with its name.
func (c *Client) reportFailure(e *endpoint, err error) error {
	switch {
	case errors.Is(err, errNoLastPrice):
		return err
	case errors.Is(err, ErrStale), errors.Is(err, errSilent), errors.Is(err, errStaleStream):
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

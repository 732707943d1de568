package failover

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// noHedging is the hedge delay under which attempts never overlap.
const noHedging = time.Duration(math.MaxInt64)

// Further concurrent reads wait. Few bulk reads saturate a link, and more would leave the latest round too small a share of it.
const (
	MaxBulkReads  = 4
	MaxSmallReads = 28
)

var errHedgeLost = fmt.Errorf("%w: no answer before the next endpoint's", trust.ErrUnavailable)

// requestErrorCodes are refusals that say nothing about the health of the endpoint.
var requestErrorCodes = []string{
	schema.CodeBadRequest, schema.CodeNotFound, schema.CodeUnknownPair, schema.CodeDelisted, schema.CodeNeverPriced, schema.CodeUnknown,
}

// ReadKind decides when a read also asks the next endpoint.
type ReadKind int

const (
	// BulkRead uses one endpoint at a time, because its responses can be large.
	BulkRead ReadKind = iota
	// SmallRead adds an endpoint after each HedgeDelay without a result.
	SmallRead
	// LatestRead is a SmallRead that needs no read slot, and may add the second endpoint sooner.
	LatestRead
)

// AttemptFunc sends all the requests of one read to one endpoint.
type AttemptFunc[T any] func(context.Context, *apiclient.Client) (T, error)

// TryEndpoints returns the result of the first attempt that succeeds. attempt must not start another read.
func TryEndpoints[T any](ctx context.Context, p *Pool, kind ReadKind, attempt AttemptFunc[T]) (T, error) {
	var zero T
	if slots := p.readSlots[kind]; slots != nil {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		case <-ctx.Done():
			return zero, ctx.Err()
		}
	}
	endpoints, backoff := p.OrderEndpoints()
	// Failed reads of history must not delay the latest price.
	if backoff > 0 && (kind != LatestRead || p.hasLatestReadFailed.Load()) && !ctxtime.Sleep(ctx, backoff) {
		return zero, apiclient.MarkUnavailable(ctx.Err())
	}

	read := readState[T]{pool: p, kind: kind, attempt: attempt, start: time.Now()}
	for _, e := range endpoints {
		read.waiting = append(read.waiting, plannedAttempt{e, p.Timeout})
	}
	value, err := read.runAttempts(ctx)
	if kind == LatestRead {
		p.hasLatestReadFailed.Store(err != nil)
	}
	return value, err
}

// plannedAttempt has one timeout for all its requests, so that an endpoint cannot stretch a read by causing more of them.
type plannedAttempt struct {
	endpoint *apiclient.Client
	timeout  time.Duration
}

type attemptResult[T any] struct {
	plannedAttempt
	value T
	err   error
	// needsMoreTime is set if the attempt timed out although the endpoint was answering.
	needsMoreTime bool
}

// readState is the state of one read. Each endpoint is in at most one of waiting and running.
type readState[T any] struct {
	pool     *Pool
	kind     ReadKind
	attempt  AttemptFunc[T]
	start    time.Time
	waiting  []plannedAttempt
	running  []*apiclient.Client
	failures []error
}

// runAttempts starts the next attempt after each failure and after each hedge delay. No attempt outlives the call.
func (f *readState[T]) runAttempts(ctx context.Context) (T, error) {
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
			if f.kind == LatestRead && !result.needsMoreTime || f.kind == SmallRead && errors.Is(result.err, trust.ErrNotPublished) {
				attempts.Go(func() { f.repeatAttempt(ctx, result.plannedAttempt, results) })
			}
		case <-time.After(f.computeHedgeDelay()):
		}
	}
	return zero, errors.Join(f.failures...)
}

// repeatAttempt repeats a failed attempt after each HedgeDelay, and sends only a success, so it never prolongs the read.
// Later callers join the read, and a hung endpoint would otherwise hide a new round from them until its timeout.
func (f *readState[T]) repeatAttempt(ctx context.Context, planned plannedAttempt, results chan<- attemptResult[T]) {
	for ctxtime.Sleep(ctx, f.pool.HedgeDelay) {
		result := f.runAttempt(ctx, planned)
		if result.err == nil {
			results <- result
			return
		}
	}
}

func (f *readState[T]) runAttempt(ctx context.Context, planned plannedAttempt) attemptResult[T] {
	responseCount := planned.endpoint.CountResponses()
	value, err := RunWithTimeout(ctx, planned.timeout, func(ctx context.Context) (T, error) { return f.attempt(ctx, planned.endpoint) })
	isAnswering := planned.endpoint.CountResponses() > responseCount
	return attemptResult[T]{planned, value, err, isAnswering && errors.Is(err, errAttemptTimeout)}
}

var errAttemptTimeout = fmt.Errorf("%w: no complete answer", trust.ErrUnavailable)

// RunWithTimeout runs attempt, and attributes the end of timeout to the endpoint.
func RunWithTimeout[T any](ctx context.Context, timeout time.Duration, attempt func(context.Context) (T, error)) (T, error) {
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

func (f *readState[T]) computeHedgeDelay() time.Duration {
	isFirstAttempt := len(f.running) == 1 && len(f.failures) == 0
	switch {
	case f.kind == BulkRead:
		return noHedging
	case f.kind == LatestRead && isFirstAttempt && f.pool.IsHedgeAdaptive:
		return min(f.pool.HedgeDelay, f.running[0].PredictLatestLatency())
	}
	return f.pool.HedgeDelay
}

// recordSuccess also demotes the endpoints that were asked before winner and have not answered.
func (f *readState[T]) recordSuccess(winner *apiclient.Client) {
	f.pool.RecordSuccess(winner)
	for _, e := range f.running {
		if e == winner {
			return
		}
		if time.Since(f.start) >= f.pool.HedgeDelay {
			_ = f.pool.ReportFailure(e, errHedgeLost)
		} else {
			f.pool.recordFailure(e, MinRetryDelay)
		}
	}
}

// recordFailure returns the error that ends the read, or nil if it goes on.
func (f *readState[T]) recordFailure(ctx context.Context, result attemptResult[T]) error {
	if ctx.Err() != nil {
		// The next read must not spend its whole deadline on the same hung endpoints.
		for _, e := range f.running {
			f.pool.recordFailure(e, MinRetryDelay)
		}
		return errors.Join(append(f.failures, ctx.Err())...)
	}
	if errors.Is(result.err, trust.ErrCheckpointExpired) {
		return result.err
	}

	f.running = slices.DeleteFunc(f.running, func(e *apiclient.Client) bool { return e == result.endpoint })
	f.failures = append(f.failures, f.pool.ReportFailure(result.endpoint, result.err))
	if errors.Is(result.err, trust.ErrFork) {
		return result.err
	}
	if result.needsMoreTime {
		// Some reads need many requests, as after hundreds of handovers. Each request must bring
		// verified progress within its own timeout, so the retries end.
		f.waiting = append(f.waiting, plannedAttempt{result.endpoint, 2 * result.timeout})
	}
	return nil
}

type behindError struct{ error }

func (e behindError) Unwrap() error { return e.error }

// MarkBehind gives err the shortest backoff. In a halt every endpoint looks behind, and reads must still report that promptly.
func MarkBehind(err error) error { return behindError{err} }

// ReportFailure records the failure of e, and returns err with its name.
func (p *Pool) ReportFailure(e *apiclient.Client, err error) error {
	_, isBehind := errors.AsType[behindError](err)
	isRefusedRequest := slices.Contains(requestErrorCodes, apiclient.GetErrorCode(err))
	switch {
	case isBehind:
		p.recordFailure(e, MinRetryDelay)
	case errors.Is(err, trust.ErrUnverifiable), errors.Is(err, chain.ErrUnsupportedFormat),
		errors.Is(err, trust.ErrUnavailable) && !isRefusedRequest:
		p.recordFailure(e, MaxRetryDelay)
	}
	if p.OnError != nil {
		p.OnError(e.Name(), err)
	}
	return fmt.Errorf("%s: %w", e.Name(), err)
}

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

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// A round is overdue half a period after its sample time, within these bounds.
	minOverdueDelay = time.Second
	maxOverdueDelay = 3 * time.Second
	// The delay before a subscription returns to a preferred endpoint doubles each time, because an
	// endpoint that passes its probes may still fail as a stream.
	minReturnDelay = time.Second
	maxReturnDelay = 10 * time.Minute
)

var (
	errSilent      = fmt.Errorf("%w: the next round is overdue", ErrUnavailable)
	errLagging     = fmt.Errorf("%w: the stream is behind and catches up too slowly", ErrUnavailable)
	errStaleStream = fmt.Errorf("%w: its latest round is stale", ErrUnavailable)
	// errReturning ends a healthy stream.
	errReturning = errors.New("a preferred endpoint has recovered")
)

// computeOverdueDelay returns the time from a round's sample time until it is overdue.
func (c *Client) computeOverdueDelay() time.Duration {
	return min(max(c.genesis.Period()/2, minOverdueDelay), maxOverdueDelay)
}

// Subscription delivers each published round once and in order, across reconnects and failover.
// It retries until it is closed, a fork is proven or the root of trust expires.
// Only one goroutine may receive from it.
type Subscription struct {
	client  *Client
	ctx     context.Context
	cancel  context.CancelFunc
	batches chan []*Snapshot
	pending []*Snapshot
	// err is why the subscription has ended. It is set before batches is closed.
	err error
	// lastFailure is that of the last endpoint, for a view that has no round yet.
	lastFailure atomic.Pointer[error]

	// The remaining fields belong to the goroutine that follows the endpoints. The stream starts
	// after parent if there is one, and else at from.
	parent *chain.Header
	from   uint64
	// skipsBacklog starts each stream at the endpoint's latest round after parent, and ends it after a stale round.
	skipsBacklog bool
	// extraDelay grows with each silence and decays with each delivery. Reconnecting repeats a
	// round, so subscribers that left a congested link promptly would keep it congested.
	extraDelay  time.Duration
	returnDelay time.Duration
}

// Subscribe streams the rounds from round from on, or from the newest round if from is 0, until
// ctx ends or Close is called.
func (c *Client) Subscribe(ctx context.Context, from uint64) *Subscription {
	return c.startSubscription(ctx, &Subscription{from: from})
}

// SubscribeAfter streams the successors of parent, which the caller trusts: Genesis.Header(), or
// the newest header of its own store.
func (c *Client) SubscribeAfter(ctx context.Context, parent *chain.Header) *Subscription {
	c.trust.addTrustedHeader(parent)
	return c.startSubscription(ctx, &Subscription{parent: parent, from: parent.Round + 1})
}

func (c *Client) startSubscription(ctx context.Context, s *Subscription) *Subscription {
	s.client = c
	s.batches = make(chan []*Snapshot)
	s.ctx, s.cancel = context.WithCancel(ctx)
	go func() {
		defer close(s.batches)
		defer context.AfterFunc(c.trust.forked, s.cancel)()
		s.err = s.followEndpoints()
	}()
	return s
}

// Next waits for the next round. A stale round is consumed and returned inside a *StaleError.
// Any other error is that of ctx, or is permanent: a *ForkError, ErrCheckpointExpired, or the error
// of the subscription's context.
func (s *Subscription) Next(ctx context.Context) (*Snapshot, error) {
	batch, err := s.NextBatch(ctx)
	if err != nil {
		return nil, err
	}
	s.pending = batch[1:]
	if err := batch[0].CheckAge(); err != nil {
		return nil, err
	}
	return batch[0], nil
}

// NextBatch waits for one or more next rounds, whatever their age.
func (s *Subscription) NextBatch(ctx context.Context) ([]*Snapshot, error) {
	if fork := s.client.trust.getFork(); fork != nil {
		return nil, fork
	}
	if batch := s.pending; len(batch) > 0 {
		s.pending = nil
		s.client.startRootRefresh()
		return batch, nil
	}
	select {
	case batch, isOpen := <-s.batches:
		if !isOpen {
			return nil, s.err
		}
		s.client.startRootRefresh()
		return batch, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Close ends the subscription and waits for its connection to close.
func (s *Subscription) Close() {
	s.cancel()
	for range s.batches { //nolint:revive // The channel closes when followEndpoints returns.
	}
}

// followEndpoints returns why the subscription has ended.
func (s *Subscription) followEndpoints() error {
	s.returnDelay = minReturnDelay
	firstParent := s.parent
	for retryDelay := minRetryDelay; ; {
		if s.parent == firstParent && s.from != 0 {
			_ = s.client.prepareAncestryCheck(s.ctx, s.from) // The next check returns the errors that end a subscription.
		}
		if err := cmp.Or(s.client.trust.checkRoot(s.parent), s.ctx.Err()); err != nil {
			return err
		}
		hasDelivered := s.followEachEndpoint()
		if hasDelivered {
			retryDelay = minRetryDelay
			continue
		}
		// The jitter spreads the reconnects of a restarted gateway's subscribers.
		ctxtime.Sleep(s.ctx, addJitter(retryDelay))
		retryDelay = min(2*retryDelay, maxRetryDelay)
	}
}

// followEachEndpoint returns after the first stream that has delivered a useful round, or false if none has.
func (s *Subscription) followEachEndpoint() (hasDelivered bool) {
	for tried := []*endpoint(nil); len(tried) < len(s.client.pool.endpoints); {
		select {
		case s.client.connectSlots <- struct{}{}:
		case <-s.ctx.Done():
			return false
		}
		// The order comes after the wait, during which other subscriptions may have found a failure.
		endpoints, _ := s.client.pool.orderEndpoints()
		e := endpoints[slices.IndexFunc(endpoints, func(e *endpoint) bool { return !slices.Contains(tried, e) })]
		tried = append(tried, e)

		previous := s.parent
		start := time.Now()
		err := s.followStream(e)
		err = s.client.findHiddenFork(s.ctx, e, err)
		if s.ctx.Err() != nil && !errors.Is(err, ErrFork) {
			return false
		}
		s.recordStreamEnd(e, err, time.Since(start))
		if s.parent != previous && !errors.Is(err, errStaleStream) {
			return true
		}
	}
	return false
}

// recordStreamEnd adapts the delays to a stream that err has ended after duration, and reports a failure.
func (s *Subscription) recordStreamEnd(e *endpoint, err error, duration time.Duration) {
	c := s.client
	if duration > maxReturnDelay {
		s.returnDelay = minReturnDelay
	}
	if errors.Is(err, errReturning) {
		s.returnDelay = min(2*s.returnDelay, maxReturnDelay)
		return
	}
	if errors.Is(err, errSilent) {
		s.extraDelay = min(2*s.extraDelay+minOverdueDelay, c.options.RequestTimeout)
		// Silence before round 1 is overdue is no failure. The endpoints still rotate, because the local clock may be slow.
		if c.genesis.RoundAt(c.now().Add(-maxOverdueDelay).UnixMilli()) == 0 {
			return
		}
	}
	s.lastFailure.Store(new(c.reportFailure(e, err)))
}

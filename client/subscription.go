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
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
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
	errSilent      = failover.MarkBehind(fmt.Errorf("%w: the next round is overdue", ErrUnavailable))
	errLagging     = fmt.Errorf("%w: the stream is behind and catches up too slowly", ErrUnavailable)
	errStaleStream = failover.MarkBehind(fmt.Errorf("%w: its latest round is stale", ErrUnavailable))
	// errReturning ends a healthy stream.
	errReturning = errors.New("a preferred endpoint has recovered")
)

// computeOverdueDelay returns the time from a round's sample time until it is overdue.
func (c *Client) computeOverdueDelay() time.Duration {
	return min(max(c.genesis.Period()/2, minOverdueDelay), maxOverdueDelay)
}

// Subscription delivers each published round once and in order, across reconnects and failover.
// It retries until it is closed, a fork is proven, the root of trust expires, or every endpoint has a newer format.
// Only one goroutine may receive from it.
type Subscription struct {
	client *Client
	// verifier is the client's, unless only the parent of SubscribeAfter is an unexpired root of trust.
	verifier *trust.Verifier
	ctx      context.Context
	cancel   context.CancelFunc
	batches  chan []*Snapshot
	pending  []*Snapshot
	// lastRound is the newest round that the consumer has received, and checkedCount counts the proven truncations compared with it.
	lastRound    uint64
	checkedCount int
	// lastError is the newest truncation that the consumer has received, or nil.
	lastError *TruncatedError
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
	s := &Subscription{parent: parent, from: parent.Round + 1}
	if parent.Round > c.getNewestRound() && errors.Is(c.trust.CheckRoot(), ErrCheckpointExpired) {
		s.verifier = c.newVerifier(&Checkpoint{Header: *parent, Terms: []Term{{FirstRound: 1, CommitteeHash: parent.NextCommitteeHash}}})
	}
	return c.startSubscription(ctx, s)
}

func (c *Client) startSubscription(ctx context.Context, s *Subscription) *Subscription {
	s.client, s.verifier, s.batches = c, cmp.Or(s.verifier, c.trust), make(chan []*Snapshot)
	s.ctx, s.cancel = context.WithCancel(ctx)
	go func() {
		defer close(s.batches)
		defer context.AfterFunc(c.forked, s.cancel)()
		s.err = s.followEndpoints()
	}()
	return s
}

// Next waits for the next round. A stale round is consumed and returned inside a *StaleError.
// A *TruncatedError repeats until Client.AcknowledgeTruncation. Any other error is that of ctx, or is permanent:
// a *ForkError, ErrCheckpointExpired, ErrUnsupportedFormat, or the error of the subscription's context.
func (s *Subscription) Next(ctx context.Context) (*Snapshot, error) {
	batch, err := s.NextBatch(ctx)
	if err != nil {
		return nil, err
	}
	s.pending, s.lastRound = batch[1:], batch[0].Header.Round
	return requireFresh(batch[0], nil)
}

// NextBatch waits for one or more next rounds, whatever their age.
func (s *Subscription) NextBatch(ctx context.Context) ([]*Snapshot, error) {
	for {
		if err := s.client.checkTruncation(ctx); err != nil {
			s.lastError, _ = errors.AsType[*TruncatedError](err)
			return nil, err
		}
		s.pending = s.client.deleteUndeliverable(s.pending)
		if truncation := s.findMissedTruncation(); truncation != nil {
			return nil, truncation
		}
		if batch := s.pending; len(batch) > 0 {
			s.pending, s.lastRound = nil, batch[len(batch)-1].Header.Round
			s.client.refreshAgingRoot()
			return batch, nil
		}
		select {
		case s.pending = <-s.batches:
			if s.pending == nil {
				return nil, s.err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// findMissedTruncation returns, once, a truncation of a delivered round that another process has acknowledged before
// the consumer has learned of it, or nil.
func (s *Subscription) findMissedTruncation() *TruncatedError {
	for log := s.client.trust.GetTruncationLog(); s.checkedCount < len(log.Proven); {
		truncation := log.Proven[s.checkedCount]
		s.checkedCount++
		truncation.LostRound = min(truncation.LostRound, s.lastRound)
		known := log.OwnAcknowledged
		if s.lastError != nil {
			known = known.Add(*s.lastError)
		}
		if truncation.BaseRound < s.lastRound && !known.Covers(&truncation) {
			s.lastError = &truncation
			return cmp.Or(s.client.GetTruncation(), &truncation)
		}
	}
	return nil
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
	for retryDelay := failover.MinRetryDelay; ; {
		if s.from != 0 {
			s.client.confirmStaleRoot(s.ctx)
			s.client.prepareRoot(s.ctx, chain.MaxRound)
		}
		if err := cmp.Or(s.client.trust.GetFork(), s.verifier.CheckRoot(), s.ctx.Err()); err != nil {
			return err
		}
		hasDelivered, err := s.followEachEndpoint()
		if err != nil {
			return err
		}
		if hasDelivered {
			retryDelay = failover.MinRetryDelay
			continue
		}
		// The jitter spreads the reconnects of a restarted gateway's subscribers.
		ctxtime.Sleep(s.ctx, failover.AddJitter(retryDelay))
		retryDelay = min(2*retryDelay, failover.MaxRetryDelay)
	}
}

// followEachEndpoint returns after the first stream that has delivered a useful round, or false if none has.
// It fails if every endpoint has a newer format.
func (s *Subscription) followEachEndpoint() (hasDelivered bool, _ error) {
	var unsupported []error
	for tried := []*apiclient.Client(nil); len(tried) < len(s.client.pool.Endpoints); {
		select {
		case s.client.connectSlots <- struct{}{}:
		case <-s.ctx.Done():
			return false, nil
		}
		// The order comes after the wait, during which other subscriptions may have found a failure.
		endpoints, _ := s.client.pool.OrderEndpoints()
		e := endpoints[slices.IndexFunc(endpoints, func(e *apiclient.Client) bool { return !slices.Contains(tried, e) })]
		tried = append(tried, e)

		previous, start := s.parent, time.Now()
		err := s.client.findHiddenFork(s.ctx, e, s.followStream(e))
		if s.ctx.Err() != nil && !errors.Is(err, ErrFork) {
			return false, nil
		}
		s.recordStreamEnd(e, err, time.Since(start))
		if s.parent != previous && !errors.Is(err, errStaleStream) {
			return true, nil
		}
		if errors.Is(err, ErrUnsupportedFormat) {
			unsupported = append(unsupported, err)
		}
	}
	if len(unsupported) == len(s.client.pool.Endpoints) {
		return false, errors.Join(unsupported...)
	}
	return false, nil
}

// recordStreamEnd adapts the delays to a stream that err has ended after duration, and reports a failure.
func (s *Subscription) recordStreamEnd(e *apiclient.Client, err error, duration time.Duration) {
	c := s.client
	if duration > maxReturnDelay {
		s.returnDelay = minReturnDelay
	}
	if errors.Is(err, errReturning) {
		s.returnDelay = min(2*s.returnDelay, maxReturnDelay)
		return
	}
	c.advanceRootAfter(s.ctx, c.trust.GetCheckpoint(), err)
	if errors.Is(err, errSilent) {
		s.extraDelay = min(2*s.extraDelay+minOverdueDelay, c.options.RequestTimeout)
		// Silence before round 1 is overdue is no failure. The endpoints still rotate, because the local clock may be slow.
		if c.genesis.RoundAt(c.now().Add(-maxOverdueDelay).UnixMilli()) == 0 {
			return
		}
	}
	s.lastFailure.Store(new(c.pool.ReportFailure(e, err)))
}

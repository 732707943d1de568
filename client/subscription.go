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
	"github.com/pico-markets/oracle/internal/ctxtime"
)

const (
	// maxBatchRounds bounds the rounds that are read ahead and verified together.
	maxBatchRounds = 256
	// A round is overdue half a period after its sample time, within these bounds.
	minOverdueDelay = time.Second
	maxOverdueDelay = 3 * time.Second
	// The delay before a subscription returns to a preferred endpoint doubles each time, because an
	// endpoint that passes its probes may still fail as a stream.
	minReturnDelay = time.Second
	maxReturnDelay = 10 * time.Minute
)

var (
	errSilent  = fmt.Errorf("%w: the next round is overdue", ErrUnavailable)
	errLagging = fmt.Errorf("%w: the stream is stale and is not catching up", ErrUnavailable)
	// errReturning ends a healthy stream.
	errReturning = errors.New("a preferred endpoint has recovered")
)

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
	return c.startSubscription(ctx, &Subscription{parent: parent})
}

func (c *Client) startSubscription(ctx context.Context, s *Subscription) *Subscription {
	s.client, s.batches = c, make(chan []*Snapshot)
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
		return batch, nil
	}
	select {
	case batch, isOpen := <-s.batches:
		if !isOpen {
			return nil, s.err
		}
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
	for retryDelay := minRetryDelay; ; {
		if err := cmp.Or(s.client.trust.checkRoot(s.parent), s.ctx.Err()); err != nil {
			return err
		}
		if s.followEachEndpoint() {
			retryDelay = minRetryDelay
			continue
		}
		// The jitter spreads the reconnects of a restarted gateway's subscribers.
		ctxtime.Sleep(s.ctx, addJitter(retryDelay))
		retryDelay = min(2*retryDelay, maxRetryDelay)
	}
}

// followEachEndpoint returns after the first stream that has delivered a round, or false if none has.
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
		previous, start := s.parent, time.Now()
		err := s.client.findHiddenFork(s.ctx, e, s.followStream(e))
		if errors.Is(err, errSilent) {
			s.extraDelay = min(2*s.extraDelay+minOverdueDelay, s.client.options.RequestTimeout)
		}
		if time.Since(start) > maxReturnDelay {
			s.returnDelay = minReturnDelay
		}
		// Silence before round 1 is overdue is no failure. The endpoints still rotate, because the local clock may be slow.
		isBeforeGenesis := errors.Is(err, errSilent) && s.client.genesis.RoundAt(s.client.now().Add(-maxOverdueDelay).UnixMilli()) == 0
		switch {
		case s.ctx.Err() != nil && !errors.Is(err, ErrFork):
			return false
		case errors.Is(err, errReturning):
			s.returnDelay = min(2*s.returnDelay, maxReturnDelay)
		case !isBeforeGenesis:
			s.lastFailure.Store(new(s.client.reportFailure(e, err)))
		}
		if s.parent != previous {
			return true
		}
	}
	return false
}

// followStream delivers the rounds of one connection, and returns why it ended. It releases the
// caller's connect slot.
func (s *Subscription) followStream(e *endpoint) error {
	from, minRound := s.from, uint64(0)
	if s.parent != nil {
		from = s.parent.Round + 1
	}
	path := fmt.Sprintf("/v1/stream?format=binary&from=%d", from)
	if from == 0 {
		minRound = s.client.trust.current.Load().Header.Round
		path = fmt.Sprintf("/v1/stream?format=binary&min_round=%d", minRound)
	}
	ctx, cancel := context.WithCancelCause(s.ctx)
	rounds := make(chan *chain.Round, maxBatchRounds)
	go func() {
		defer close(rounds)
		cancel(s.client.readStream(ctx, e, path, rounds))
	}()
	defer func() {
		cancel(nil)
		for range rounds { //nolint:revive // The channel closes when readStream returns.
		}
	}()
	returnTime := time.Now().Add(addJitter(s.returnDelay))
	for lag := (lagMonitor{window: e.timeout}); ; {
		waitStart := time.Now()
		batch := receiveBatch(rounds, s.computeSilenceTimeout(from))
		if len(batch) == 0 && from != 0 && e.streamedRound.Load() >= from {
			// Another subscription has that round from this endpoint, so the link is only congested.
			batch = receiveBatch(rounds, e.timeout)
		}
		waitTime := time.Since(waitStart)
		if len(batch) == 0 {
			cancel(errSilent)
			return context.Cause(ctx)
		}
		snapshots, err := s.verifyBatch(e, minRound, batch)
		if err != nil {
			return err
		}
		s.parent, s.extraDelay = &batch[len(batch)-1].Header, s.extraDelay-s.extraDelay/8
		from = s.parent.Round + 1
		if s.parent.Round > e.streamedRound.Load() {
			e.streamedRound.Store(s.parent.Round)
		}
		isStale := s.client.isStale(s.parent)
		if !isStale {
			s.client.pool.recordSuccess(e)
		}
		select {
		case s.batches <- snapshots:
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
		if lag.recordBatch(isStale, waitTime, time.Duration(len(batch))*s.client.genesis.Period()) {
			return errLagging
		}
		// Right after a round, the next one is furthest away.
		if !isStale && time.Now().After(returnTime) && s.client.pool.hasBetterEndpoint(e) {
			return errReturning
		}
	}
}

// lagMonitor detects an endpoint that keeps a subscriber stale by sending each round just before
// the silence timeout. It counts only the time spent waiting for the endpoint, not for the consumer.
type lagMonitor struct{ window, waitTime, chainTime time.Duration }

// recordBatch reports whether stale rounds have arrived at under twice the chain's rate for a whole window.
func (m *lagMonitor) recordBatch(isStale bool, waitTime, chainTime time.Duration) (isLagging bool) {
	m.waitTime += waitTime
	m.chainTime += chainTime
	if !isStale || m.waitTime >= m.window {
		isLagging = isStale && m.chainTime < 2*m.waitTime
		m.waitTime, m.chainTime = 0, 0
	}
	return isLagging
}

func (s *Subscription) verifyBatch(e *endpoint, minRound uint64, batch []*chain.Round) ([]*Snapshot, error) {
	if s.parent != nil {
		return s.client.verifySuccessors(s.ctx, e, s.parent, batch)
	}
	if err := checkMinRound(&batch[0].Header, minRound); err != nil {
		return nil, cmp.Or(s.client.findFork(s.ctx, e, new(chain.NewCertifiedHeader(batch[0]))), err)
	}
	return s.client.verifyRange(s.ctx, e, s.from, batch)
}

// computeSilenceTimeout returns how long to wait for round before trying another endpoint.
// Heartbeats do not count, because an endpoint that is cut off from the network still sends them.
// The upper bound limits the effect of a slow local clock.
func (s *Subscription) computeSilenceTimeout(round uint64) time.Duration {
	genesis := s.client.genesis
	untilSampleTime := time.UnixMilli(genesis.SampleTimeMs(min(round, chain.MaxRound))).Sub(s.client.now())
	return min(max(untilSampleTime, 0), genesis.Period()) + min(max(genesis.Period()/2, minOverdueDelay), maxOverdueDelay) + s.extraDelay
}

func (c *Client) readStream(ctx context.Context, e *endpoint, path string, rounds chan<- *chain.Round) error {
	response, err := e.open(ctx, e.streamClient, path, "")
	<-c.connectSlots
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for frames := newFrameReader(response.Body); ; {
		round, err := frames.readRound()
		if err != nil {
			return err
		}
		select {
		case rounds <- round:
		case <-ctx.Done():
			return errors.Join(ErrUnavailable, ctx.Err())
		}
	}
}

// receiveBatch returns the rounds that have arrived, or none after timeout or the end of the stream.
func receiveBatch(rounds <-chan *chain.Round, timeout time.Duration) (batch []*chain.Round) {
	select {
	case round, isOpen := <-rounds:
		if isOpen {
			batch = append(batch, round)
		}
	case <-time.After(timeout):
	}
	for range len(rounds) {
		batch = append(batch, <-rounds)
	}
	return batch
}

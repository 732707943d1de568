package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// followStream delivers the rounds of one connection, and returns why it ended. It releases the
// caller's connect slot.
func (s *Subscription) followStream(e *endpoint) error {
	from, minRound := s.from, uint64(0)
	if s.parent != nil {
		from = s.parent.Round + 1
	}
	path := fmt.Sprintf("/v1/stream?format=binary&from=%d", from)
	if from == 0 {
		minRound = s.client.trust.newestRound.Load()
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

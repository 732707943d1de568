package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pico-markets/oracle/chain"
)

// These bound the unverified rounds that a stream reads ahead, and that are verified together.
const (
	maxBatchRounds = 256
	maxBatchBytes  = 8 << 20
)

// stream is one connection of a subscription.
type stream struct {
	*Subscription
	endpoint *endpoint
	// nextRound is the lowest round still to come. It is 0 before the first round of a subscription from the latest round.
	nextRound uint64
	// minRound is set until a stream from the latest round has its first one.
	minRound   uint64
	isAtLatest bool

	rounds chan receivedRound
	// bufferedBytes is the size of the rounds in that channel.
	bufferedBytes *semaphore.Weighted
	lag           lagMonitor
	returnTime    time.Time
	// unsent is the last verified batch, until the consumer has it.
	unsent []*Snapshot
}

type receivedRound struct {
	round     *chain.Round
	byteCount int64
}

// followStream delivers the rounds of one connection, and returns why it ended. It releases the
// caller's connect slot.
func (s *Subscription) followStream(e *endpoint) error {
	connection := &stream{
		Subscription: s, endpoint: e, nextRound: s.from,
		rounds: make(chan receivedRound, maxBatchRounds), bufferedBytes: semaphore.NewWeighted(maxBatchBytes),
		lag:        lagMonitor{window: e.timeout, period: s.client.genesis.Period()},
		returnTime: time.Now().Add(addJitter(s.returnDelay)),
	}
	if s.parent != nil {
		connection.nextRound = s.parent.Round + 1
	}
	path := fmt.Sprintf("/v1/stream?format=binary&from=%d", connection.nextRound)
	if connection.nextRound == 0 || s.skipsBacklog {
		connection.isAtLatest = true
		connection.minRound = max(connection.nextRound, s.client.trust.newestRound.Load())
		path = fmt.Sprintf("/v1/stream?format=binary&min_round=%d", connection.minRound)
	}
	return connection.follow(path)
}

func (s *stream) follow(path string) error {
	ctx, cancel := context.WithCancelCause(s.ctx)
	go func() {
		defer close(s.rounds)
		cancel(s.readRounds(ctx, path))
	}()
	defer func() {
		cancel(nil)
		for range s.rounds { //nolint:revive // The channel closes when readRounds returns.
		}
		s.sendBatch()
	}()

	for {
		start := time.Now()
		batch := s.waitForBatch()
		if len(batch) == 0 && s.nextRound != 0 && s.endpoint.streamedRound.Load() >= s.nextRound {
			// Another subscription has that round from this endpoint, so the link is only congested.
			batch, _ = s.receiveBatch(s.endpoint.timeout)
		}
		if len(batch) == 0 {
			cancel(errSilent)
			return context.Cause(ctx)
		}
		s.lag.waitTime += time.Since(start)

		// One term at a time, because each needs a request for its committee.
		for len(batch) > 0 {
			count := slices.IndexFunc(batch, func(round *chain.Round) bool { return round.Header.IsHandover() }) + 1
			count = cmp.Or(count, len(batch))
			if err := s.deliverRounds(batch[:count], count < len(batch)); err != nil {
				return err
			}
			batch = batch[count:]
		}
		// Right after a round, the next one is furthest away.
		if !s.client.isStale(s.parent) && time.Now().After(s.returnTime) && s.client.pool.hasBetterEndpoint(s.endpoint) {
			return errReturning
		}
	}
}

// deliverRounds verifies rounds and passes them to the consumer. An error ends the stream.
func (s *stream) deliverRounds(rounds []*chain.Round, hasSuccessor bool) error {
	c, e := s.client, s.endpoint
	c.loadForkIfDue(s.ctx)
	start := time.Now()
	snapshots, err := runWithTimeout(
		s.ctx,
		e.timeout,
		func(ctx context.Context) ([]*Snapshot, error) { return s.verifyRounds(ctx, rounds) },
	)
	if err != nil {
		return err
	}
	s.lag.waitTime += time.Since(start)

	if s.parent == nil {
		c.waitForDelistings(s.ctx)
	}
	last := rounds[len(rounds)-1]
	s.parent = &last.Header
	s.nextRound = last.Header.Round + 1
	s.isAtLatest = false
	s.extraDelay -= s.extraDelay / 8
	if s.parent.Round > e.streamedRound.Load() {
		e.streamedRound.Store(s.parent.Round)
	}
	isStale := c.isStale(s.parent)
	if !isStale {
		c.pool.recordSuccess(e)
	}

	s.unsent = snapshots
	if isSuperseded := s.skipsBacklog && (hasSuccessor || len(s.rounds) > 0); !isSuperseded {
		s.sendBatch()
	}
	if err := s.ctx.Err(); err != nil {
		return err
	}
	c.advanceCheckpoint(s.ctx, e, last)
	c.saver.saveIfDue(s.ctx)

	isLagging := s.lag.recordBatch(len(rounds), isStale, s.hasAlternative())
	switch {
	case isStale && s.skipsBacklog:
		return errStaleStream
	case isLagging:
		return errLagging
	}
	return nil
}

func (s *stream) sendBatch() {
	if s.unsent == nil {
		return
	}
	select {
	case s.batches <- s.unsent:
	case <-s.ctx.Done():
	}
	s.unsent = nil
}

func (s *stream) verifyRounds(ctx context.Context, rounds []*chain.Round) ([]*Snapshot, error) {
	c, e := s.client, s.endpoint
	if s.isAtLatest {
		return s.verifyLatestRounds(ctx, rounds)
	}
	if err := s.linkRounds(ctx, rounds); err != nil {
		return nil, err
	}
	if s.parent == nil {
		return c.verifyRange(ctx, e, s.from, rounds)
	}
	c.repeatBranchChecks(e)
	return c.verifySuccessors(ctx, e, s.parent, rounds)
}

// linkRounds makes the checks of a read of history for the first round of a subscription, and for rounds of retired keys.
func (s *stream) linkRounds(ctx context.Context, rounds []*chain.Round) error {
	c, e := s.client, s.endpoint
	isFirstBatch := s.parent == nil || s.parent.Round+1 == s.from
	if !isFirstBatch && !c.needsAncestry(&rounds[0].Header) {
		return nil
	}
	if err := e.linkSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer e.linkSlots.Release(1)
	if err := c.checkAncestries(ctx, e, rounds); err != nil || !isFirstBatch {
		return err
	}
	// The caller vouches for a parent, which replaces the checks and hash links of the rounds up to it.
	isAfterParent := func(trusted *chain.CertifiedHeader) bool { return s.parent == nil || trusted.Round > s.parent.Round }
	if slices.ContainsFunc(c.trust.postponedChecks.listRequired(e), isAfterParent) {
		if err := c.checkUnconfirmedRounds(ctx, e, &rounds[len(rounds)-1].Header); err != nil {
			return err
		}
	}
	if err := c.checkBranchFrom(ctx, e, &rounds[0].Header); err != nil || s.parent != nil {
		return err
	}
	return c.checkBranches(markHistoryRead(ctx), e, new(chain.NewCertifiedHeader(rounds[0])))
}

// verifyLatestRounds verifies the first rounds of a stream from the latest round.
func (s *stream) verifyLatestRounds(ctx context.Context, rounds []*chain.Round) ([]*Snapshot, error) {
	c, e := s.client, s.endpoint
	if err := c.checkMinRound(ctx, e, rounds[0], s.minRound); err != nil {
		return nil, err
	}
	snapshots, err := c.verifyRange(ctx, e, 0, rounds)
	last := &rounds[len(rounds)-1].Header
	if err == nil && !c.isStale(last) && c.isOverdue(last.Round+1) &&
		c.findNewerRound(ctx, e, snapshots[len(snapshots)-1]).Header.Round > last.Round {
		return nil, errStaleStream
	}
	if err != nil || s.skipsBacklog || !c.isStale(last) {
		return snapshots, err
	}

	// This subscription would have to deliver every successor of last, at the rate that e chooses.
	_, _ = c.readLatestRound(ctx) // It raises newestRound if any endpoint has a newer round.
	if c.trust.newestRound.Load() > last.Round {
		return nil, errStaleStream
	}
	return snapshots, nil
}

// advanceCheckpoint follows the handovers up to the verified round, if SubscribeAfter has started in a
// later term than the checkpoint's. The checkpoint of a client that is in use would otherwise expire.
func (c *Client) advanceCheckpoint(ctx context.Context, e *endpoint, round *chain.Round) {
	if c.options.TrustExpiredCheckpoint || round.Header.Round <= c.trust.current.Load().Header.Round {
		return
	}
	// The next round repeats a failed attempt.
	_ = c.runCheck(ctx, e, handoverCheck, func(ctx context.Context) error {
		return c.findFork(ctx, e, new(chain.NewCertifiedHeader(round)))
	})
}

// hasAlternative reports whether the next round is known to exist, and another endpoint could deliver it.
func (s *stream) hasAlternative() bool {
	return len(s.client.pool.endpoints) > 1 && s.client.trust.newestRound.Load() >= max(s.nextRound, 1)
}

// waitForBatch is receiveBatch under the silence timeout, which it shortens once the next round is known to exist.
func (s *stream) waitForBatch() []*chain.Round {
	start, timeout := time.Now(), s.computeSilenceTimeout()
	for elapsed := time.Duration(0); ; elapsed = time.Since(start) {
		s.client.pollIfOverdue()
		if s.hasAlternative() {
			timeout = min(timeout, max(s.client.computeOverdueDelay(), elapsed+minOverdueDelay)+s.extraDelay)
		}
		batch, isOpen := s.receiveBatch(min(timeout-elapsed, minOverdueDelay))
		if len(batch) > 0 || !isOpen || time.Since(start) >= timeout {
			return batch
		}
	}
}

// computeSilenceTimeout returns how long to wait for the next round before trying another endpoint.
// Heartbeats do not count, because an endpoint that is cut off from the network still sends them.
// The bound of one period limits the effect of a slow local clock.
func (s *stream) computeSilenceTimeout() time.Duration {
	genesis := s.client.genesis
	sampleTime := time.UnixMilli(genesis.SampleTimeMs(min(s.nextRound, chain.MaxRound)))
	untilSampleTime := min(max(sampleTime.Sub(s.client.now()), 0), genesis.Period())
	return untilSampleTime + s.client.computeOverdueDelay() + s.extraDelay
}

func (s *stream) readRounds(ctx context.Context, path string) error {
	response, err := s.endpoint.open(ctx, s.endpoint.streamClient, path, "")
	<-s.client.connectSlots
	if err != nil {
		return err
	}
	defer response.Body.Close()

	for frames := newFrameReader(response.Body); ; {
		round, err := frames.readRound()
		if err != nil {
			return err
		}
		received := receivedRound{round, int64(frames.payload.Len())}
		if err := s.bufferedBytes.Acquire(ctx, received.byteCount); err != nil {
			return markUnavailable(err)
		}
		select {
		case s.rounds <- received:
		case <-ctx.Done():
			return errors.Join(ErrUnavailable, ctx.Err())
		}
	}
}

// receiveBatch returns the rounds that have arrived, or none after timeout or the end of the stream.
func (s *stream) receiveBatch(timeout time.Duration) (batch []*chain.Round, isOpen bool) {
	addRound := func(received receivedRound) {
		batch = append(batch, received.round)
		s.bufferedBytes.Release(received.byteCount)
	}
	select {
	case received, isOpen := <-s.rounds:
		if !isOpen {
			return nil, false
		}
		addRound(received)
	case <-time.After(timeout):
	}
	for range len(s.rounds) {
		addRound(<-s.rounds)
	}
	return batch, true
}

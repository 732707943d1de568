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
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
)

// These bound the unverified rounds that a stream reads ahead, and that are verified together.
const (
	maxBatchRounds = 256
	maxBatchBytes  = 8 << 20
)

// stream is one connection of a subscription.
type stream struct {
	*Subscription
	endpoint *apiclient.Client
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
func (s *Subscription) followStream(e *apiclient.Client) error {
	connection := &stream{
		Subscription: s, endpoint: e, nextRound: s.from,
		rounds: make(chan receivedRound, maxBatchRounds), bufferedBytes: semaphore.NewWeighted(maxBatchBytes),
		lag:        lagMonitor{window: s.client.options.RequestTimeout, period: s.client.genesis.Period()},
		returnTime: time.Now().Add(failover.AddJitter(s.returnDelay)),
	}
	if s.parent != nil {
		connection.nextRound = s.parent.Round + 1
	}
	return connection.follow()
}

func (s *stream) follow() error {
	from := s.nextRound
	if from == 0 || s.skipsBacklog {
		from, s.isAtLatest, s.minRound = 0, true, max(s.nextRound, s.client.getNewestRound())
	}
	ctx, cancel := context.WithCancelCause(s.ctx)
	go func() {
		defer close(s.rounds)
		cancel(s.readRounds(ctx, from))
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
		if len(batch) == 0 && s.nextRound != 0 && s.client.endpoints[s.endpoint].streamedRound.Load() >= s.nextRound {
			// Another subscription has that round from this endpoint, so the link is only congested.
			batch, _ = s.receiveBatch(s.client.options.RequestTimeout)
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
		if !s.client.isStale(s.parent) && time.Now().After(s.returnTime) && s.client.pool.HasBetterEndpoint(s.endpoint) {
			return errReturning
		}
	}
}

// deliverRounds verifies rounds and passes them to the consumer. An error ends the stream.
func (s *stream) deliverRounds(rounds []*chain.Round, hasSuccessor bool) error {
	c, e := s.client, s.endpoint
	c.loadSharedStateIfDue(s.ctx)
	start := time.Now()
	verifyRounds := func(ctx context.Context) ([]*Snapshot, error) { return s.verifyRounds(ctx, rounds) }
	snapshots, err := failover.RunWithTimeout(s.ctx, c.options.RequestTimeout, verifyRounds)
	if errors.Is(err, trust.ErrNoFormat1Proof) && !s.isAtLatest {
		if err = s.linkFormat1Round(rounds[len(rounds)-1]); err == nil {
			start = time.Now()
			snapshots, err = failover.RunWithTimeout(s.ctx, c.options.RequestTimeout, verifyRounds)
		}
	}
	if errors.Is(err, context.DeadlineExceeded) && s.ctx.Err() == nil && c.trust.IsStale(c.trust.GetCheckpoint()) {
		// The handovers since the checkpoint can take longer than one timeout, which only a read of the latest round extends.
		c.rootRefreshes.StartIfDue(c.tasks, c.now(), 0, c.refreshRoot)
	}
	if err != nil {
		return err
	}
	s.lag.waitTime += time.Since(start)

	s.parent = &rounds[len(rounds)-1].Header
	s.nextRound, s.isAtLatest = s.parent.Round+1, false
	s.extraDelay -= s.extraDelay / 8
	if streamed := &c.endpoints[e].streamedRound; s.parent.Round > streamed.Load() {
		streamed.Store(s.parent.Round)
	}
	isStale := c.isStale(s.parent)
	if !isStale {
		c.pool.RecordSuccess(e)
	}

	if snapshots = c.deleteUndeliverable(snapshots); len(snapshots) > 0 {
		s.unsent = snapshots
	}
	c.saver.saveIfDue(s.ctx)
	if isSuperseded := s.skipsBacklog && (hasSuccessor || len(s.rounds) > 0); !isSuperseded {
		s.sendBatch()
	}
	if err := s.ctx.Err(); err != nil {
		return err
	}

	isLagging := s.lag.recordBatch(len(rounds), isStale, s.hasAlternative())
	switch {
	case isStale && s.skipsBacklog:
		return errStaleStream
	case isLagging:
		return errLagging
	}
	return nil
}

// linkFormat1Round proves a round of a retired committee by the headers after it. Each page has one RequestTimeout,
// so one that is short must reach the checkpoint's committee.
func (s *stream) linkFormat1Round(round *chain.Round) error {
	isShort := false
	readHeaders := func(from uint64) (headers []*chain.CertifiedHeader, _ error) {
		if isShort {
			return nil, fmt.Errorf("round %d is %w", from, ErrNotPublished)
		}
		page, err := s.endpoint.GetPairRounds(s.ctx, s.client.genesis.Committee.Pairs[0], fmt.Sprintf("from=%d", from), MaxRangeRounds)
		for index := range page {
			headers = append(headers, &page[index].CertifiedHeader)
		}
		isShort = len(page) < MaxRangeRounds
		return headers, err
	}
	return s.verifier.LinkFormat1Headers(s.ctx, s.getSource(), new(chain.NewCertifiedHeader(round)), readHeaders)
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

// verifyRounds checks that rounds are the next ones of the subscription.
func (s *stream) verifyRounds(ctx context.Context, rounds []*chain.Round) ([]*Snapshot, error) {
	c, first := s.client, &rounds[0].Header
	if s.isAtLatest {
		return s.verifyLatestRounds(ctx, rounds)
	}
	if last := rounds[len(rounds)-1].Header.Round; last < c.getNewestRound() && c.getCachedRound(last) == nil {
		if err := c.provingSlots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer c.provingSlots.Release(1)
	}
	snapshots, err := s.verifyBatch(ctx, rounds)
	if err != nil || s.parent == nil {
		return snapshots, cmp.Or(err, trust.CheckFirstRound(first, s.from))
	}
	if err = first.CheckParent(s.parent); err == nil {
		return snapshots, nil
	}

	if first.PreviousRound <= s.parent.Round {
		truncation, err := s.verifier.FindTruncation(ctx, s.getSource(), s.parent, new(chain.NewCertifiedHeader(rounds[0])))
		if err != nil {
			return nil, err
		}
		if truncation != nil {
			c.trust.RecordTruncation(truncation)
			c.reportTruncations()
			return snapshots, nil
		}
	}
	// The parent of SubscribeAfter may be on another branch than the checkpoint.
	mayHideTruncation := first.Supersedes(s.parent) && first.PreviousRound > s.parent.Round
	if !mayHideTruncation && s.parent.Height > 0 && chain.CheckSameChain(s.parent, first) != nil {
		parent := chain.CertifiedHeader{Header: *s.parent, HeaderHash: s.parent.Hash()}
		return nil, s.verifier.RaiseFork(ctx, s.getSource(), &ForkError{Trusted: parent, Conflicting: chain.NewCertifiedHeader(rounds[0])})
	}
	return nil, trust.MarkUnverifiable(err)
}

func (s *stream) getSource() source { return source{s.endpoint, s.client, s.verifier, false} }

// verifyBatch verifies consecutive rounds. A view does not wait for the certificate of a restart's base, whose successor replaces it.
func (s *stream) verifyBatch(ctx context.Context, rounds []*chain.Round) ([]*Snapshot, error) {
	if s.skipsBacklog {
		return s.getSource().verifyRounds(ctx, rounds, nil)
	}
	snapshots, err := s.getSource().verifyPastRounds(ctx, rounds)
	if errors.Is(err, trust.ErrRetired) && s.verifier != s.client.trust {
		// No other read advances this verifier to a round that proves the retired committee's.
		if latest, err := s.endpoint.GetLatestRound(ctx, false); err == nil {
			_, _ = s.getSource().verifyRounds(ctx, []*chain.Round{latest.Round}, nil)
		}
	}
	return snapshots, err
}

// verifyLatestRounds verifies the first rounds of a stream from the latest round.
func (s *stream) verifyLatestRounds(ctx context.Context, rounds []*chain.Round) ([]*Snapshot, error) {
	c, e := s.client, s.endpoint
	if err := c.checkLatestRound(ctx, e, rounds[0], s.minRound); err != nil {
		return nil, err
	}
	snapshots, err := s.verifyBatch(ctx, rounds)
	last := &rounds[len(rounds)-1].Header
	if err == nil && !c.isStale(last) && c.isOverdue(last.Round+1) &&
		c.findNewerRound(ctx, e, snapshots[len(snapshots)-1]).Header.Round > last.Round {
		return nil, errStaleStream
	}
	if err != nil || s.skipsBacklog || !c.isStale(last) {
		return snapshots, err
	}

	// This subscription would have to deliver every successor of last, at the rate that e chooses.
	_, _ = c.readLatestRound(ctx) // It advances the checkpoint if any endpoint has a newer round.
	if c.getNewestRound() > last.Round {
		return nil, errStaleStream
	}
	return snapshots, nil
}

// hasAlternative reports whether the next round is known to exist, and another endpoint could deliver it.
func (s *stream) hasAlternative() bool {
	return len(s.client.pool.Endpoints) > 1 && s.client.getNewestRound() >= max(s.nextRound, 1)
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

func (s *stream) readRounds(ctx context.Context, from uint64) error {
	frames, err := s.endpoint.OpenStream(ctx, from)
	<-s.client.connectSlots
	if err != nil {
		return err
	}
	defer frames.Close()

	for {
		round, err := frames.ReadRound()
		if err != nil {
			return err
		}
		received := receivedRound{round, int64(frames.CountPayloadBytes())}
		if err := s.bufferedBytes.Acquire(ctx, received.byteCount); err != nil {
			return apiclient.MarkUnavailable(err)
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

// lagMonitor detects an endpoint that keeps a subscriber behind by sending each round before the silence timeout.
type lagMonitor struct {
	window, period time.Duration
	// waitTime excludes the time spent waiting for the consumer.
	waitTime   time.Duration
	roundCount int
	wasBehind  bool
}

// recordBatch reports whether the subscriber has stayed behind for a whole window, and has received too few rounds in it:
// under a page of history if another endpoint may be faster, and else stale rounds at under twice the chain's rate.
func (m *lagMonitor) recordBatch(roundCount int, isStale, hasAlternative bool) (isLagging bool) {
	m.roundCount += roundCount
	isBehind := isStale || hasAlternative && m.wasBehind
	m.wasBehind = hasAlternative
	if isBehind && m.waitTime < m.window {
		return false
	}
	isSlow := hasAlternative && m.roundCount < MaxRangeRounds || time.Duration(m.roundCount)*m.period < 2*m.waitTime
	m.waitTime, m.roundCount = 0, 0
	return isBehind && isSlow
}

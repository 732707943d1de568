package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const latestRoundKey = 0

var errBehind = errors.New("behind or a replay")

// GetLatestRound returns the newest round, never one older than the client had seen before the
// call. If no endpoint has a fresh round, a *StaleError carries the newest one.
func (c *Client) GetLatestRound(ctx context.Context) (*Snapshot, error) {
	return requireFresh(c.readLatestRound(ctx))
}

// requireFresh returns snapshot, unless err is set or its CheckAge fails.
func requireFresh(snapshot *Snapshot, err error) (*Snapshot, error) {
	if err == nil {
		err = snapshot.CheckAge()
	}
	if err != nil {
		return nil, err
	}
	return snapshot, nil
}

// getNewestRound returns the number of the newest verified round.
func (c *Client) getNewestRound() uint64 { return c.trust.GetCheckpoint().Header.Round }

// readLatestRound returns the latest round, whatever its age. All concurrent callers share one
// request, so the load on the endpoints does not depend on the rate of reads.
func (c *Client) readLatestRound(ctx context.Context) (*Snapshot, error) {
	// A halt may have ended between the start of a running request and this call.
	isFinal := func(snapshot *Snapshot, err error) bool { return err != nil || !c.isStale(&snapshot.Header) }
	for minRound := c.getNewestRound(); ; {
		snapshot, err := c.roundReads.ShareOrRepeatFetch(ctx, latestRoundKey, isFinal, c.findCurrentRound)
		// A request that began before this call may have asked for less.
		if err != nil || snapshot.Header.Round >= minRound {
			return snapshot, err
		}
	}
}

// findCurrentRound repeats findLatestRound once if its proofs have taken so long that the network has moved on.
func (c *Client) findCurrentRound(ctx context.Context) (*Snapshot, error) {
	startMs := c.now().UnixMilli()
	snapshot, err := c.findLatestRound(ctx)
	hasAged := err == nil && !c.genesis.IsStale(snapshot.TimestampMs(), startMs) &&
		(c.now().UnixMilli()-startMs > c.genesis.MaxPriceAgeMs()/2 || c.genesis.IsStale(snapshot.TimestampMs(), c.now().UnixMilli()))
	if !hasAged && !errors.Is(err, trust.ErrRetired) {
		return snapshot, err
	}
	if newer, err := c.findLatestRound(ctx); err == nil || !hasAged || errors.Is(err, ErrFork) {
		return newer, err
	}
	return snapshot, nil
}

// findLatestRound returns the first fresh answer, or else the newest stale one.
func (c *Client) findLatestRound(ctx context.Context) (*Snapshot, error) {
	if err := c.trust.CheckRoot(); err != nil {
		return nil, err
	}
	var newest *Snapshot
	var newestMutex sync.Mutex
	isFlagged := map[*apiclient.Client]bool{}
	winner, err := tryEndpoints(ctx, c, failover.LatestRead, func(ctx context.Context, e *apiclient.Client) (*apiclient.Client, error) {
		snapshot, isFresh, err := c.fetchBalancedRound(ctx, e)
		if err != nil {
			return nil, err
		}
		newestMutex.Lock()
		defer newestMutex.Unlock()
		newest, isFlagged[e] = selectNewer(newest, snapshot), !isFresh
		// A node also flags a current round as stale for a while after its start.
		if c.isStale(&snapshot.Header) || !isFresh && c.isOverdue(snapshot.Header.Round+1) {
			return nil, newStaleAnswerError(snapshot)
		}
		return e, nil
	})
	if answer := newest; err == nil && (isFlagged[winner] || c.isOverdue(answer.Header.Round+1)) {
		if newest = c.findNewerRound(ctx, winner, answer); isFlagged[winner] && newest != answer {
			_ = c.pool.ReportFailure(winner, newStaleAnswerError(answer))
		}
	}
	if fork := c.trust.GetFork(); fork != nil || newest == nil {
		return nil, cmp.Or(fork, err)
	}
	c.saver.saveIfDue(ctx) // A poll may have supplied the round.
	c.views.storeSnapshot(newest)
	return newest, nil
}

func newStaleAnswerError(answer *Snapshot) error {
	return failover.MarkBehind(fmt.Errorf("round %d is %w", answer.Header.Round, ErrStale))
}

func (c *Client) fetchLatestRound(ctx context.Context, e *apiclient.Client) (snapshot *Snapshot, isFresh bool, err error) {
	root := c.trust.GetCheckpoint()
	answer, err := e.GetLatestRound(ctx, hasHistoryProofs(root))
	if err != nil {
		return nil, false, c.findHiddenFork(ctx, e, err)
	}
	if err := c.checkLatestRound(ctx, e, answer.Round, root.Header.Round); err != nil {
		return nil, false, err
	}
	snapshots, err := c.newSource(e).verifyRounds(ctx, []*chain.Round{answer.Round}, answer.Window)
	if err != nil {
		return nil, false, err
	}
	e.CacheLatestRound(answer)
	return snapshots[0], !answer.IsFlaggedStale && !c.isStale(&answer.Round.Header), nil
}

// fetchBalancedRound repeats fetchLatestRound for up to HedgeDelay while the only endpoint is behind a fresh round.
// It may be a load balancer, whose nodes receive each round at different times.
func (c *Client) fetchBalancedRound(ctx context.Context, e *apiclient.Client) (snapshot *Snapshot, isFresh bool, err error) {
	for start := time.Now(); ; {
		snapshot, isFresh, err = c.fetchLatestRound(ctx, e)
		mayCatchUp := errors.Is(err, errBehind) && len(c.pool.Endpoints) == 1 && !c.isStale(&c.trust.GetCheckpoint().Header)
		if !mayCatchUp || time.Since(start) >= c.options.HedgeDelay || !ctxtime.Sleep(ctx, failover.MinRetryDelay) {
			return snapshot, isFresh, err
		}
	}
}

// probeEndpoint reports whether e is fit to be asked first again.
func (c *Client) probeEndpoint(ctx context.Context, e *apiclient.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, c.options.RequestTimeout)
	defer cancel()
	start := time.Now()
	_, isFresh, _ := c.fetchLatestRound(ctx, e)
	return isFresh && time.Since(start) < c.options.HedgeDelay
}

// checkLatestRound rejects an unverified latest round that is uncertified or below minRound, as a forgery or a fork if it is one.
func (c *Client) checkLatestRound(ctx context.Context, e *apiclient.Client, round *chain.Round, minRound uint64) error {
	if !round.IsCertified() {
		return trust.NewUnverifiableError("latest round %d: %w", round.Header.Round, chain.ErrUncertified)
	}
	if round.Header.Round >= minRound {
		return nil
	}
	headers := []*chain.CertifiedHeader{new(chain.NewCertifiedHeader(round))}
	_, err := c.trust.VerifyHeaders(ctx, c.newSource(e), headers, trust.Attachments{})
	if errors.Is(err, ErrUnverifiable) && !errors.Is(err, errNoProof) {
		return err
	}
	// A replay and an endpoint that lags have the same answer.
	return failover.MarkBehind(fmt.Errorf("%w: round %d is %w, expected at least round %d",
		ErrUnavailable, round.Header.Round, errBehind, minRound))
}

// checkAge returns an error without a value if round, with the given quote time, is stale or in the future, or nil.
func (c *Client) checkAge(round uint64, quoteTimeMs int64) *StaleError {
	nowMs := c.now().UnixMilli()
	switch early := c.trust.GetCheckpoint().EarlyRound; {
	case trust.IsInFuture(c.genesis, round, nowMs):
		return &StaleError{Round: round, Age: convertMs(nowMs - c.genesis.SampleTimeMs(round))}
	case c.genesis.IsStale(quoteTimeMs, nowMs):
		return &StaleError{Round: round, Age: convertMs(nowMs - quoteTimeMs)}
	case round <= early.Round && c.genesis.IsStale(early.VerifiedAtMs, nowMs):
		return &StaleError{Round: round, Age: convertMs(nowMs - early.VerifiedAtMs)}
	}
	return nil
}

func (c *Client) isStale(header *chain.Header) bool {
	return c.checkAge(header.Round, c.genesis.QuoteTimeMs(header)) != nil
}

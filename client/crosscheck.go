package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// crossCheckAgeDivisor scales the wait for the other endpoints with the checkpoint's age: an idle client has no open connections.
	crossCheckAgeDivisor = 200
	recheckInterval      = time.Second
)

// recheckState tracks the endpoints that did not answer a cross-check before the checkpoint advanced.
type recheckState struct {
	// unconfirmed maps an *apiclient.Client to its *unconfirmedAdvance.
	unconfirmed sync.Map
	requests    failover.SharedFetches[*apiclient.Client, struct{}]
}

// unconfirmedAdvance exists until one endpoint has confirmed the terms since the checkpoint from.
type unconfirmedAdvance struct {
	from *Checkpoint
	// source has the verifier of that checkpoint.
	source source
	// hasTimedOut describes the last request.
	hasTimedOut atomic.Bool
}

// CrossCheck asks every other endpoint for the handovers that the endpoint of s may have hidden. A hung endpoint must not stall
// the read, so the wait is bounded, and an endpoint without an answer is asked again in the background.
func (s source) CrossCheck(ctx context.Context, advance *trust.Advance) error {
	c, others := s.client, s.listOtherEndpoints()
	rootAge := convertMs(c.now().UnixMilli() - c.genesis.SampleTimeMs(advance.From.Header.Round))
	failures := make([]error, len(others))
	requests, requestCtx := errgroup.WithContext(ctx)
	for index, e := range others {
		requests.Go(func() error {
			ctx, cancel := context.WithTimeout(requestCtx, c.limitCrossCheckWait(e, rootAge/crossCheckAgeDivisor))
			defer cancel()
			err := s.verifier.CompareHandovers(ctx, source{e, c, s.verifier}, advance)
			if errors.Is(err, trust.ErrRetired) || errors.Is(err, ErrFork) {
				return err
			}
			failures[index] = err
			return nil
		})
	}
	if err := requests.Wait(); err != nil || ctx.Err() != nil {
		return errors.Join(err, ctx.Err())
	}
	for index, e := range others {
		if failures[index] != nil {
			source{e, c, s.verifier}.scheduleRechecks(advance.From, errors.Is(failures[index], context.DeadlineExceeded))
		}
	}
	return nil
}

// limitCrossCheckWait returns wait within HedgeDelay and half a RequestTimeout, or the former if the last request to e has timed out.
func (c *Client) limitCrossCheckWait(e *apiclient.Client, wait time.Duration) time.Duration {
	if stored, isUnconfirmed := c.rechecks.unconfirmed.Load(e); isUnconfirmed && stored.(*unconfirmedAdvance).hasTimedOut.Load() {
		wait = 0
	}
	return min(max(wait, c.options.HedgeDelay), c.options.RequestTimeout/2)
}

// scheduleRechecks calls recheckHandovers at each recheckInterval, until the endpoint of s has answered or the keys of from have expired.
// The requests overlap, so that one that hangs since an outage does not hide the end of that outage.
func (s source) scheduleRechecks(from *Checkpoint, hasTimedOut bool) {
	c := s.client
	stored, isRunning := c.rechecks.unconfirmed.LoadOrStore(s.Client, &unconfirmedAdvance{from: from, source: s})
	pending := stored.(*unconfirmedAdvance)
	pending.hasTimedOut.Store(hasTimedOut)
	if hasTimedOut {
		c.recordTimeout(s.Client)
	}
	if isRunning {
		return
	}
	c.tasks.Start(func(ctx context.Context) {
		var requests sync.WaitGroup
		defer requests.Wait()
		defer c.rechecks.unconfirmed.CompareAndDelete(s.Client, pending)
		ctx, cancel := context.WithTimeout(ctx, c.options.MaxCheckpointAge)
		defer cancel()
		for ctxtime.Sleep(ctx, recheckInterval) && s.verifier.GetFork() == nil {
			if stored, _ := c.rechecks.unconfirmed.Load(s.Client); stored != pending {
				return
			}
			requests.Go(func() { pending.recheckHandovers(ctx, c.options.RequestTimeout) })
		}
	})
}

// recheckHandovers compares the terms since pending.from with its endpoint, and waits up to timeout for its answer.
// If retired keys have misled the client, that answer raises the fork alarm.
func (pending *unconfirmedAdvance) recheckHandovers(ctx context.Context, timeout time.Duration) {
	s, c := pending.source, pending.source.client
	requestCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := s.verifier.RecheckHandovers(requestCtx, unsharedSource{s}, pending.from)
	pending.hasTimedOut.Store(requestCtx.Err() != nil)
	if errors.Is(err, trust.ErrRetired) {
		ctx, cancel := context.WithTimeout(ctx, c.options.RequestTimeout)
		defer cancel()
		_, _, err = c.fetchLatestRound(ctx, s.Client)
	}
	if err == nil {
		c.rechecks.unconfirmed.CompareAndDelete(s.Client, pending)
	}
}

// confirmStaleRoot asks the unconfirmed endpoints again before a stale checkpoint proves history, which retired keys may have forged.
func (c *Client) confirmStaleRoot(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	c.rechecks.unconfirmed.Range(func(key, stored any) bool {
		e, isStale := key.(*apiclient.Client), c.trust.IsStale(c.trust.GetCheckpoint())
		if isStale {
			requests.Go(func() {
				_, _ = c.rechecks.requests.ShareFetch(ctx, e, func(ctx context.Context) (struct{}, error) {
					stored.(*unconfirmedAdvance).recheckHandovers(ctx, c.limitCrossCheckWait(e, c.options.RequestTimeout))
					return struct{}{}, nil
				})
			})
		}
		return isStale
	})
}

// unsharedSource keeps reads from joining a request that may hang since an outage.
type unsharedSource struct{ source }

func (s unsharedSource) GetHandovers(ctx context.Context, hash chain.Hash) ([]chain.CertifiedHeader, error) {
	return s.Client.GetHandovers(ctx, hash)
}

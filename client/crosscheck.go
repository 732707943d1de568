package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// crossCheckAgeDivisor scales the wait for the other endpoints with the checkpoint's age: an idle client has no open connections.
	crossCheckAgeDivisor = 200
	recheckInterval      = time.Second
)

// unconfirmedAdvance exists until the endpoint of source has confirmed the terms since the checkpoint from.
type unconfirmedAdvance struct {
	source source
	from   *Checkpoint
}

// CrossCheck asks every other endpoint for the handovers that the endpoint of s may have hidden. A hung endpoint must not stall
// the read, so the wait is bounded, and an endpoint without an answer is asked again in the background.
func (s source) CrossCheck(ctx context.Context, advance *trust.Advance) error {
	c := s.client
	rootAge := convertMs(c.now().UnixMilli() - c.genesis.SampleTimeMs(advance.From.Header.Round))
	requests, requestCtx := errgroup.WithContext(ctx)
	for _, e := range s.listOtherEndpoints() {
		requests.Go(func() error {
			other := source{e, c, s.verifier}
			err := other.runCrossCheck(requestCtx, rootAge/crossCheckAgeDivisor, func(ctx context.Context) error {
				return s.verifier.CompareHandovers(ctx, other, advance)
			})
			if errors.Is(err, trust.ErrRetired) || errors.Is(err, ErrFork) {
				return err
			}
			if err != nil && requestCtx.Err() == nil {
				(&unconfirmedAdvance{other, advance.From}).scheduleRechecks()
			}
			return nil
		})
	}
	return cmp.Or(requests.Wait(), ctx.Err())
}

// runCrossCheck runs compare for timeout, within HedgeDelay and half a RequestTimeout. After a timeout, the next run has only the former.
func (s source) runCrossCheck(ctx context.Context, timeout time.Duration, compare func(context.Context) error) error {
	options, state := &s.client.options, s.client.endpoints[s.Client]
	if state.timedOutAtNs.Load() != 0 {
		timeout = 0
	}
	ctx, cancel := context.WithTimeout(ctx, min(max(timeout, options.HedgeDelay), options.RequestTimeout/2))
	defer cancel()
	err := compare(ctx)
	if state.timedOutAtNs.Store(0); errors.Is(ctx.Err(), context.DeadlineExceeded) {
		state.timedOutAtNs.Store(time.Now().UnixNano())
	}
	return err
}

// scheduleRechecks repeats the comparison at each recheckInterval, until the endpoint has answered or the keys of a.from have expired.
// The requests overlap, so that one that hangs since an outage does not hide the end of that outage.
func (a *unconfirmedAdvance) scheduleRechecks() {
	c := a.source.client
	state := c.endpoints[a.source.Client]
	if !state.unconfirmed.CompareAndSwap(nil, a) {
		return
	}
	c.tasks.Start(func(ctx context.Context) {
		var requests sync.WaitGroup
		defer requests.Wait()
		defer state.unconfirmed.CompareAndSwap(a, nil)
		ctx, cancel := context.WithTimeout(ctx, c.options.MaxCheckpointAge)
		defer cancel()
		for ctxtime.Sleep(ctx, recheckInterval) && state.unconfirmed.Load() == a && c.trust.GetFork() == nil {
			requests.Go(func() { a.recordAnswer(ctx, a.compareHandovers(ctx)) })
		}
	})
}

// compareHandovers compares the terms from a.from to the current checkpoint with those of the endpoint.
func (a *unconfirmedAdvance) compareHandovers(ctx context.Context) error {
	verifier := a.source.verifier
	return verifier.CompareHandovers(ctx, unsharedSource{a.source}, &trust.Advance{From: a.from, To: verifier.GetCheckpoint()})
}

// recordAnswer takes the result of compareHandovers. After a handover that the checkpoint lacks, it reads the endpoint's latest round,
// which raises the fork alarm if retired keys have misled the client.
func (a *unconfirmedAdvance) recordAnswer(ctx context.Context, err error) {
	c, e := a.source.client, a.source.Client
	if errors.Is(err, trust.ErrRetired) {
		ctx, cancel := context.WithTimeout(ctx, c.options.RequestTimeout)
		defer cancel()
		_, _, err = c.fetchLatestRound(ctx, e)
	}
	if err == nil {
		c.endpoints[e].unconfirmed.CompareAndSwap(a, nil)
		c.endpoints[e].timedOutAtNs.Store(0)
	}
}

// confirmStaleRoot asks the unconfirmed endpoints again before a stale checkpoint proves history, which retired keys may have forged.
func (c *Client) confirmStaleRoot(ctx context.Context) {
	var requests sync.WaitGroup
	for e, state := range c.endpoints {
		if a := state.unconfirmed.Load(); a != nil && c.trust.IsStale(c.trust.GetCheckpoint()) {
			requests.Go(func() {
				_, _ = c.proofs.rechecks.ShareFetch(ctx, e, func(ctx context.Context) (struct{}, error) {
					a.recordAnswer(ctx, a.source.runCrossCheck(ctx, c.options.RequestTimeout, a.compareHandovers))
					return struct{}{}, nil
				})
			})
		}
	}
	requests.Wait()
}

// unsharedSource keeps reads from joining a request that may hang since an outage.
type unsharedSource struct{ source }

func (s unsharedSource) GetHandovers(ctx context.Context, hash chain.Hash) ([]chain.CertifiedHeader, error) {
	return s.Client.GetHandovers(ctx, hash)
}

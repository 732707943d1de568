package client

import (
	"context"
	"errors"
	"sync"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// crossCheckAgeDivisor scales the wait for the other endpoints with the checkpoint's age: an idle client has no open connections.
const crossCheckAgeDivisor = 100

// CrossCheck asks every other endpoint for the handovers that the endpoint of s may have hidden. A hung endpoint must not stall
// the read, so the wait is bounded, and an endpoint without an answer is asked again in the background.
func (s source) CrossCheck(ctx context.Context, advance *trust.Advance) error {
	c, others := s.client, s.listOtherEndpoints()
	rootAge := convertMs(c.now().UnixMilli() - c.genesis.SampleTimeMs(advance.From.Header.Round))
	failures := make([]error, len(others))
	var requests sync.WaitGroup
	for index, e := range others {
		timeout := c.options.HedgeDelay
		if _, hasFailed := c.unconfirmedEndpoints.Load(e); !hasFailed {
			timeout = max(timeout, rootAge/crossCheckAgeDivisor)
		}
		requests.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, min(timeout, c.options.RequestTimeout/2))
			defer cancel()
			failures[index] = s.verifier.CompareHandovers(ctx, source{e, c, s.verifier}, advance)
		})
	}
	requests.Wait()

	for _, err := range failures {
		if errors.Is(err, trust.ErrRetired) || errors.Is(err, ErrFork) {
			return err
		}
	}
	for index, e := range others {
		if failures[index] == nil {
			continue
		}
		if _, isRunning := c.unconfirmedEndpoints.LoadOrStore(e, nil); !isRunning {
			c.tasks.Start(func(ctx context.Context) { source{e, c, s.verifier}.repeatCrossCheck(ctx, *advance) })
		}
	}
	return ctx.Err()
}

// repeatCrossCheck compares the terms since advance.From with the endpoint of s, until that answers or their first keys have expired.
// If retired keys have misled the client meanwhile, the answer raises the fork alarm.
func (s source) repeatCrossCheck(ctx context.Context, advance trust.Advance) {
	c := s.client
	defer c.unconfirmedEndpoints.Delete(s.Client)
	ctx, cancel := context.WithTimeout(ctx, c.options.MaxCheckpointAge)
	defer cancel()
	for delay := c.options.HedgeDelay; ctxtime.Sleep(ctx, delay); delay = min(2*delay, c.options.RequestTimeout) {
		advance.To = s.verifier.GetCheckpoint()
		err := s.verifier.CompareHandovers(ctx, unsharedSource{s}, &advance)
		if errors.Is(err, trust.ErrRetired) {
			_, _, err = c.fetchLatestRound(ctx, s.Client)
		}
		if err == nil || s.verifier.GetFork() != nil {
			return
		}
	}
}

// unsharedSource keeps reads from joining a request that may hang since an outage.
type unsharedSource struct{ source }

func (s unsharedSource) GetHandovers(ctx context.Context, hash chain.Hash) ([]chain.CertifiedHeader, error) {
	return s.Client.GetHandovers(ctx, hash)
}

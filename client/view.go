package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// maxHaltReportInterval bounds the time for which WaitForRound blocks during a halt.
const maxHaltReportInterval = 5 * time.Second

var errNoRoundYet = fmt.Errorf("%w: the view has no round yet", ErrUnavailable)

// View keeps the newest verified round of one subscription in memory. Its reads make no request,
// take no lock, and apply the staleness rules at the time of each call. It is safe for concurrent use.
type View struct {
	subscription *Subscription
	state        atomic.Pointer[viewState]
	done         chan struct{}
}

// viewState is immutable.
type viewState struct {
	// snapshot is nil before the first round and after the end of the subscription, which sets endErr.
	snapshot *Snapshot
	endErr   error
	// replaced is closed when the next state is stored.
	replaced chan struct{}
}

// getRound returns 0 if s has no snapshot.
func (s *viewState) getRound() uint64 {
	if s.snapshot == nil {
		return 0
	}
	return s.snapshot.Header.Round
}

// OpenView follows the network until ctx ends or Close is called. It returns at once; WaitForRound
// waits for the first round.
func (c *Client) OpenView(ctx context.Context) *View {
	v := &View{subscription: c.startSubscription(ctx, &Subscription{skipsBacklog: true}), done: make(chan struct{})}
	v.state.Store(&viewState{replaced: make(chan struct{})})
	c.views.addView(v)
	go func() {
		defer close(v.done)
		v.followRounds()
		c.views.removeView(v)
		close(v.swapState(nil, v.subscription.err).replaced)
	}()
	return v
}

// followRounds returns once the subscription has ended. That waits for one endpoint at a time, and one can use up several timeouts.
func (v *View) followRounds() {
	c := v.subscription.client
	pollChecks := time.NewTicker(pollCheckInterval)
	defer pollChecks.Stop()
	for {
		select {
		case batch, isOpen := <-v.subscription.batches:
			if !isOpen {
				return
			}
			c.views.storeSnapshot(batch[len(batch)-1])
		case <-pollChecks.C:
			c.pollIfOverdue()
		}
	}
}

// swapState returns the previous state, whose channel the caller closes.
func (v *View) swapState(snapshot *Snapshot, endErr error) *viewState {
	return v.state.Swap(&viewState{snapshot, endErr, make(chan struct{})})
}

// Close ends the subscription. Later reads fail with context.Canceled.
func (v *View) Close() {
	v.subscription.cancel()
	<-v.done
}

// getSnapshot returns the snapshot of state whatever its age, or why there is none.
func (v *View) getSnapshot(state *viewState) (*Snapshot, error) {
	if state.snapshot != nil || state.endErr != nil {
		return state.snapshot, state.endErr
	}
	if failure := v.subscription.lastFailure.Load(); failure != nil {
		return nil, fmt.Errorf("%w: %w", errNoRoundYet, *failure)
	}
	return nil, errNoRoundYet
}

// GetLatestRound returns the newest round, for reads that must all come from one round. It fails
// with a *StaleError, with ErrUnavailable before the first round, or as WaitForRound does permanently.
func (v *View) GetLatestRound() (*Snapshot, error) {
	return requireFresh(v.getSnapshot(v.state.Load()))
}

// GetPrice returns the price of pair in the newest round. It fails as GetLatestRound and Snapshot.GetPrice do.
func (v *View) GetPrice(pair string) (*Price, error) { return v.readPrice(pair, new(Price)) }

func (v *View) readPrice(pair string, price *Price) (*Price, error) {
	snapshot, err := v.getSnapshot(v.state.Load())
	if err != nil {
		return nil, err
	}
	return snapshot.readFreshPrice(pair, price)
}

// GetPriceWithin is Snapshot.GetPriceWithin for the newest round. It also fails as GetLatestRound does.
func (v *View) GetPriceWithin(pair string, toleranceBps int, maxEvidenceAge time.Duration) (*Price, error) {
	return readViewValue(v, pair, func(s *Snapshot, pair string) (*Price, error) {
		return s.GetPriceWithin(pair, toleranceBps, maxEvidenceAge)
	})
}

// GetResult is Snapshot.GetResult for the newest round. It also fails as GetLatestRound does.
func (v *View) GetResult(pair string) (*Result, error) {
	return readViewValue(v, pair, (*Snapshot).GetResult)
}

// GetRate returns the rate of pair in the newest round. It fails as GetLatestRound and Snapshot.GetRate do.
func (v *View) GetRate(pair string) (*Rate, error) {
	return readViewValue(v, pair, (*Snapshot).GetRate)
}

func readViewValue[T any](v *View, pair string, getValue func(*Snapshot, string) (*T, error)) (*T, error) {
	snapshot, err := v.getSnapshot(v.state.Load())
	if err != nil {
		return nil, err
	}
	return getValue(snapshot, pair)
}

// WaitForRound returns the newest round once it is fresh and above round after. A slow caller skips rounds.
// The round is never older than one that the client had verified before the call.
//
// It never blocks silently. It returns a *StaleError when the newest round becomes stale, or
// ErrUnavailable if there is none, and while that lasts, after each period or 5 s; call it again.
// A *ForkError, ErrCheckpointExpired, ErrUnsupportedFormat and the error of the view's context are permanent.
func (v *View) WaitForRound(ctx context.Context, after uint64) (*Snapshot, error) {
	c := v.subscription.client
	minRound := c.getNewestRound()
	for isReportDue := false; ; {
		state := v.state.Load()
		timeout := min(c.genesis.Period(), maxHaltReportInterval)
		snapshot, err := requireFresh(v.getSnapshot(state))
		isSuperseded := err == nil && snapshot.Header.Round > after && snapshot.Header.Round < minRound
		if isSuperseded {
			err = fmt.Errorf("%w: the view has round %d, and the client has verified round %d", ErrUnavailable, state.getRound(), minRound)
		}
		switch {
		case err == nil && snapshot.Header.Round > after:
			return snapshot, nil
		case err == nil:
			// The timeout also covers a step of the wall clock.
			timeout = min(timeout, time.UnixMilli(snapshot.TimestampMs()+c.genesis.MaxPriceAgeMs()+1).Sub(c.now()))
		case isReportDue || state.endErr != nil || errors.Is(err, ErrFork):
			return nil, err
		}
		select {
		case <-state.replaced:
		case <-time.After(timeout):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		isReportDue = true
	}
}

// viewSet holds the open views of a client, so that none stays behind a latest round that the client has returned.
type viewSet struct {
	mutex sync.Mutex
	views map[*View]struct{}
}

func (s *viewSet) addView(view *View) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.views[view] = struct{}{}
}

func (s *viewSet) removeView(view *View) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.views, view)
}

// storeSnapshot advances each view to snapshot, which an endpoint has served as its latest round.
func (s *viewSet) storeSnapshot(snapshot *Snapshot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var replaced []*viewState
	for view := range s.views {
		if snapshot.Header.Round > view.state.Load().getRound() {
			replaced = append(replaced, view.swapState(snapshot, nil))
		}
	}
	// A caller that one view wakes may read another.
	for _, state := range replaced {
		close(state.replaced)
	}
}

func (s *viewSet) isEmpty() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.views) == 0
}

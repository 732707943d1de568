package inject

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// Scheduler runs tasks at offsets from an origin, on a clock that ignores clock steps. The first error cancels the others.
type Scheduler struct {
	ctx    context.Context
	group  *errgroup.Group
	origin time.Time
}

// Fault is a change that lasts from Start to End.
type Fault struct {
	Start, End time.Duration
	// Apply gets a context that ends with the fault.
	Apply func(context.Context) error
	Undo  func() error
	// IsUndoneOnCancel also calls Undo if the schedule is canceled before End.
	IsUndoneOnCancel bool
}

// NewScheduler returns a scheduler whose tasks end with ctx.
func NewScheduler(ctx context.Context, origin time.Time) *Scheduler {
	group, ctx := errgroup.WithContext(ctx)
	return &Scheduler{ctx, group, time.Now().Add(time.Until(origin))}
}

// GetElapsed returns the present offset.
func (s *Scheduler) GetElapsed() time.Duration { return time.Since(s.origin) }

// Go runs task now.
func (s *Scheduler) Go(task func(context.Context) error) { s.GoAt(s.GetElapsed(), task) }

// GoAt runs task at the offset at, or now if that has passed.
func (s *Scheduler) GoAt(at time.Duration, task func(context.Context) error) {
	s.group.Go(func() error {
		if !ctxtime.Sleep(s.ctx, at-s.GetElapsed()) {
			return nil
		}
		return task(s.ctx)
	})
}

// AddFault schedules fault.
func (s *Scheduler) AddFault(fault Fault) {
	s.GoAt(fault.Start, func(ctx context.Context) error {
		faultCtx, cancel := context.WithTimeout(ctx, fault.End-s.GetElapsed())
		defer cancel()
		err := fault.Apply(faultCtx)
		if err == nil {
			<-faultCtx.Done()
		}
		if ctx.Err() == nil || fault.IsUndoneOnCancel {
			err = errors.Join(err, fault.Undo())
		}
		return err
	})
}

// Wait returns the first error, once the schedule is canceled and every task has ended.
func (s *Scheduler) Wait() error {
	<-s.ctx.Done()
	return s.group.Wait()
}

package httpserver

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// maxCPUBurst is how long work may run without a pause. While a goroutine runs on the only
	// core, the Go runtime polls sockets just every 10 ms, so yielding would not suffice.
	maxCPUBurst = time.Millisecond
	// maxStepCost keeps a step that was descheduled, or a paused process, from stalling reads afterwards.
	maxStepCost = 20 * time.Millisecond
)

type (
	urgencyKey   struct{}
	smallReadKey struct{}
)

// MarkUrgent returns a context whose steps overtake the waiting steps of all other contexts.
func MarkUrgent(ctx context.Context) context.Context {
	return context.WithValue(ctx, urgencyKey{}, true)
}

// MarkSmallRead returns a context whose steps overtake all waiting steps but the urgent ones.
func MarkSmallRead(ctx context.Context) context.Context {
	return context.WithValue(ctx, smallReadKey{}, true)
}

// Workers bounds the CPU time of expensive requests. A step should take about a millisecond and
// must not write to a client, so that no client can hold a worker.
type Workers struct {
	// The semaphores are FIFO and have one unit per worker. A step acquires them in this order, a small read from nonUrgent
	// on, and an urgent step only idle. So at most one step per worker precedes one of a higher priority.
	admitted, nonUrgent, idle *semaphore.Weighted
	// dutyCycle has one token per nanosecond of CPU time. It is nil if workers never pause.
	dutyCycle *rate.Limiter
}

// NewWorkers returns count workers that each run for at most dutyPercent of the time.
func NewWorkers(count, dutyPercent int) *Workers {
	workers := &Workers{
		admitted: semaphore.NewWeighted(int64(count)), nonUrgent: semaphore.NewWeighted(int64(count)),
		idle: semaphore.NewWeighted(int64(count)),
	}
	if dutyPercent < 100 {
		workers.dutyCycle = rate.NewLimiter(rate.Limit(float64(time.Second)*float64(count*dutyPercent)/100), int(maxCPUBurst))
	}
	return workers
}

// RunStep waits for a worker and runs step on the caller's goroutine.
func (w *Workers) RunStep(ctx context.Context, step func() error) error {
	isUrgent := ctx.Value(urgencyKey{}) != nil
	if !isUrgent && ctx.Value(smallReadKey{}) == nil {
		if err := w.admitted.Acquire(ctx, 1); err != nil {
			return err
		}
		defer w.admitted.Release(1)
	}
	if !isUrgent {
		if err := w.nonUrgent.Acquire(ctx, 1); err != nil {
			return err
		}
		defer w.nonUrgent.Release(1)
	}
	if err := w.idle.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.idle.Release(1)

	if delay := w.reserveCPU(0); delay > 0 && !ctxtime.Sleep(ctx, delay) {
		return ctx.Err()
	}
	start := time.Now()
	err := step()
	w.reserveCPU(min(time.Since(start), maxStepCost))
	return err
}

// reserveCPU accounts for CPU time that was used, and returns the pause that restores the duty cycle.
func (w *Workers) reserveCPU(cost time.Duration) time.Duration {
	if w.dutyCycle == nil {
		return 0
	}
	now := time.Now()
	// One reservation cannot exceed the burst.
	for ; cost > maxCPUBurst; cost -= maxCPUBurst {
		w.dutyCycle.ReserveN(now, int(maxCPUBurst))
	}
	return w.dutyCycle.ReserveN(now, int(cost)).DelayFrom(now)
}

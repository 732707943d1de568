package failover

import (
	"context"
	"sync"
	"time"
)

// Tasks runs the work that must not stall a read: probes, polls and checkpoint writes.
type Tasks struct {
	// stopMutex serializes the calls of Stop.
	stopMutex sync.Mutex
	// mutex guards ctx and cancel, and keeps a task from joining running while Stop waits.
	mutex   sync.Mutex
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// NewTasks returns an empty set of tasks.
func NewTasks() *Tasks {
	ctx, cancel := context.WithCancel(context.Background())
	return &Tasks{ctx: ctx, cancel: cancel}
}

// Start runs task, whose context has already ended if Stop is waiting. The returned channel is closed once task has returned.
func (b *Tasks) Start(task func(context.Context)) <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	ctx := b.ctx
	done := make(chan struct{})
	run := func() {
		defer close(done)
		task(ctx)
	}

	if ctx.Err() == nil {
		b.running.Go(run)
	} else {
		go run()
	}
	return done
}

// Stop cancels the running tasks and waits for them. Later tasks run, because a view or a read
// that outlives its client still needs them.
func (b *Tasks) Stop() {
	b.stopMutex.Lock()
	defer b.stopMutex.Unlock()
	b.mutex.Lock()
	b.cancel()
	b.mutex.Unlock()
	b.running.Wait()

	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.ctx, b.cancel = context.WithCancel(context.Background())
}

// WaitForTask reports whether done was closed within timeout, and before the end of ctx.
func WaitForTask(ctx context.Context, done <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-done:
		return true
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return false
}

// RecurringTask limits a task to one run at a time. Its zero value has never run.
type RecurringTask struct {
	mutex     sync.Mutex
	isRunning bool
	startedAt time.Time
	done      <-chan struct{}
}

// StartIfDue starts task in tasks, unless its last run continues or began less than interval before now.
// done is closed at the end of the newest run.
func (r *RecurringTask) StartIfDue(
	tasks *Tasks, now time.Time, interval time.Duration, task func(context.Context),
) (done <-chan struct{}, isStarted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRunning || now.Sub(r.startedAt) < interval {
		return r.done, false
	}
	r.isRunning, r.startedAt = true, now
	r.done = tasks.Start(func(ctx context.Context) {
		task(ctx)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.isRunning = false
	})
	return r.done, true
}

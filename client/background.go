package client

import (
	"context"
	"sync"
	"time"
)

// maxBackgroundWait is how long a read waits for a fork check or a checkpoint write that it has
// started. Each normally ends much sooner, and its result then precedes the read's.
const maxBackgroundWait = time.Second

// backgroundTasks runs the work that must not stall a read: probes, fork checks and checkpoint writes.
type backgroundTasks struct {
	// stopMutex serializes the calls of stop.
	stopMutex sync.Mutex
	// mutex guards ctx and cancel, and keeps a task from joining running while stop waits.
	mutex   sync.Mutex
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

func newBackgroundTasks() *backgroundTasks {
	ctx, cancel := context.WithCancel(context.Background())
	return &backgroundTasks{ctx: ctx, cancel: cancel}
}

// start runs task, whose context has already ended if stop is waiting. The returned channel is closed once task has returned.
func (b *backgroundTasks) start(task func(context.Context)) <-chan struct{} {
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

// stop cancels the running tasks and waits for them. Later tasks run, because a view or a read
// that outlives Client.Close still needs its fork checks and checkpoint writes.
func (b *backgroundTasks) stop() {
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

// waitForTask reports whether done was closed within timeout, and before the end of ctx.
func waitForTask(ctx context.Context, done <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-done:
		return true
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return false
}

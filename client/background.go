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
	ctx    context.Context
	cancel context.CancelFunc
	// mutex keeps a task from starting while stop waits.
	mutex   sync.Mutex
	running sync.WaitGroup
}

func newBackgroundTasks() *backgroundTasks {
	ctx, cancel := context.WithCancel(context.Background())
	return &backgroundTasks{ctx: ctx, cancel: cancel}
}

// start runs task, unless stop was called. The returned channel is closed once task is not running.
func (b *backgroundTasks) start(task func(context.Context)) <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	done := make(chan struct{})
	if b.ctx.Err() != nil {
		close(done)
		return done
	}
	b.running.Go(func() {
		defer close(done)
		task(b.ctx)
	})
	return done
}

// stop cancels the tasks and waits for them.
func (b *backgroundTasks) stop() {
	b.mutex.Lock()
	b.cancel()
	b.mutex.Unlock()
	b.running.Wait()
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

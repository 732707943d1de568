package client

import (
	"context"
	"sync"
	"time"

	"github.com/pico-markets/oracle/internal/failover"
)

const (
	forkFileInterval = time.Second
	// maxForkFileWait suffices for a healthy disk. After it, the alarm reaches the next read.
	maxForkFileWait = 50 * time.Millisecond
)

// forkWatcher takes over the alarm of another process that shares the checkpoint file.
type forkWatcher struct {
	mutex     sync.Mutex
	isLoading bool
	loadedAt  time.Time
}

// loadForkIfDue reads the fork file at most once per forkFileInterval. An unreadable one stops only the next process.
func (c *Client) loadForkIfDue(ctx context.Context) {
	if c.file.path == "" || !c.forkWatcher.beginLoad() {
		return
	}
	done := c.tasks.Start(func(context.Context) {
		defer c.forkWatcher.endLoad()
		if fork, _ := c.file.loadFork(); fork != nil {
			c.stopAtFork(fork)
		}
	})
	failover.WaitForTask(ctx, done, maxForkFileWait)
}

func (w *forkWatcher) beginLoad() (isDue bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isDue = !w.isLoading && time.Since(w.loadedAt) >= forkFileInterval
	w.isLoading = w.isLoading || isDue
	return isDue
}

func (w *forkWatcher) endLoad() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isLoading, w.loadedAt = false, time.Now()
}

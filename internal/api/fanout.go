package api

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"time"
)

// fanOut wakes subscribers in turn: each wakes the next as soon as it runs. Waking 10,000 at once
// would fill the scheduler's queues, and every other request would wait behind them.
type fanOut struct {
	mutex  sync.Mutex
	queues map[<-chan struct{}]*waiterQueue
}

// waiterQueue holds the channels of the subscribers that wait for one change of the store.
type waiterQueue struct {
	waiters list.List
	// emptied ends the goroutine that waits for the change.
	emptied chan struct{}
}

// wait returns after changed is closed, ctx has ended or timeout has fired, and reports the last.
func (f *fanOut) wait(ctx context.Context, changed <-chan struct{}, timeout <-chan time.Time) (isTimeout bool) {
	woken := make(chan struct{})
	f.mutex.Lock()
	queue := f.queues[changed]
	if queue == nil {
		queue = &waiterQueue{emptied: make(chan struct{})}
		f.queues[changed] = queue
		go f.startWaking(queue, changed)
	}
	element := queue.waiters.PushBack(woken)
	f.mutex.Unlock()

	select {
	case <-woken:
	case <-ctx.Done():
	case <-timeout:
		isTimeout = true
	}

	f.mutex.Lock()
	defer f.mutex.Unlock()
	// A waiter that was woken passes its turn on, also if it returns for another reason.
	queue.waiters.Remove(element)
	if element.Value == nil {
		queue.wakeNext()
	}
	if queue.waiters.Len() == 0 && f.queues[changed] == queue {
		delete(f.queues, changed)
		close(queue.emptied)
	}
	return isTimeout
}

// startWaking leaves half of the threads without a queued subscriber, so that they poll the network.
func (f *fanOut) startWaking(queue *waiterQueue, changed <-chan struct{}) {
	select {
	case <-changed:
		f.mutex.Lock()
		defer f.mutex.Unlock()
		for range max(1, runtime.GOMAXPROCS(0)/2) {
			queue.wakeNext()
		}
	case <-queue.emptied:
	}
}

func (q *waiterQueue) wakeNext() {
	if first := q.waiters.Front(); first != nil {
		close(q.waiters.Remove(first).(chan struct{}))
		first.Value = nil
	}
}

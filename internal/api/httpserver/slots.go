package httpserver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// preemptionInterval is how often the holder of a slot is checked.
	preemptionInterval = 250 * time.Millisecond
	// maxContendedWriteTime per chunk is the least read rate, 64 KiB/s, that keeps a slot that others wait for.
	maxContendedWriteTime = 500 * time.Millisecond
)

// Slots bounds the memory of large responses by bounding their concurrency. While a request
// waits, the holders that do not read are disconnected.
type Slots struct {
	capacity    int64
	free        *semaphore.Weighted
	waiterCount atomic.Int64
}

// NewSlots returns a pool of capacity slots.
func NewSlots(capacity int) *Slots {
	return &Slots{capacity: int64(capacity), free: semaphore.NewWeighted(int64(capacity))}
}

// Acquire waits for count slots, or for all if there are fewer, for the request of ctx.
func (s *Slots) Acquire(ctx context.Context, count int) (release func(), err error) {
	weight := min(int64(count), s.capacity)
	if !s.free.TryAcquire(weight) {
		s.waiterCount.Add(1)
		err := s.free.Acquire(ctx, weight)
		s.waiterCount.Add(-1)
		if err != nil {
			return nil, err
		}
	}
	connection, isReleased := GetConnection(ctx), false
	var mutex sync.Mutex
	var timer *time.Timer
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(preemptionInterval, func() {
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case isReleased:
		case s.waiterCount.Load() > 0 && connection.isBlocked(maxContendedWriteTime):
			connection.abort()
		default:
			timer.Reset(preemptionInterval)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		isReleased = true
		timer.Stop()
		s.free.Release(weight)
	}, nil
}

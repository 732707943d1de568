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

// Acquire is Reserve and WatchHolder for the request of ctx.
func (s *Slots) Acquire(ctx context.Context, count int) (release func(), err error) {
	releaseSlots, err := s.Reserve(ctx, count)
	if err != nil {
		return nil, err
	}
	stopWatching := s.WatchHolder(ctx)
	return func() { stopWatching(); releaseSlots() }, nil
}

// Reserve waits for count slots, or for all if there are fewer. Each request that uses them must call WatchHolder.
func (s *Slots) Reserve(ctx context.Context, count int) (release func(), err error) {
	weight := min(int64(count), s.capacity)
	if !s.free.TryAcquire(weight) {
		s.waiterCount.Add(1)
		defer s.waiterCount.Add(-1)
		if err := s.free.Acquire(ctx, weight); err != nil {
			return nil, err
		}
	}
	return func() { s.free.Release(weight) }, nil
}

// WatchHolder disconnects the client of ctx if it does not read while a request waits for slots, until stop is called.
func (s *Slots) WatchHolder(ctx context.Context) (stop func()) {
	connection, isStopped := GetConnection(ctx), false
	var mutex sync.Mutex
	var timer *time.Timer
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(preemptionInterval, func() {
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case isStopped:
		case s.waiterCount.Load() > 0 && connection.isBlocked(maxContendedWriteTime):
			connection.abort()
		default:
			timer.Reset(preemptionInterval)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		isStopped = true
		timer.Stop()
	}
}

package httpserver

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// fairQueue reserves a token of a limiter for each request when it arrives, and gives the due tokens to the addresses in turn.
// So the requests of all addresses together wait as in one queue, and those of one address delay another's by one token.
type fairQueue struct {
	limiter *rate.Limiter

	mutex sync.Mutex
	// sources holds the keys of waiters, in the order of their turns.
	sources []netip.Addr
	waiters map[netip.Addr][]chan struct{}
	// reservationCount exceeds waiterCount after a cancellation, and the next request then uses that reservation.
	waiterCount, reservationCount int
}

func newFairQueue(limiter *rate.Limiter) *fairQueue {
	return &fairQueue{limiter: limiter, waiters: map[netip.Addr][]chan struct{}{}}
}

// waitForToken returns nil once a request from source may run, or the error of ctx.
func (q *fairQueue) waitForToken(ctx context.Context, source netip.Addr) error {
	ready := q.addWaiter(source)
	if ready == nil {
		return nil
	}
	select {
	case <-ready:
		return nil
	case <-ctx.Done():
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.removeWaiter(source, ready)
		return ctx.Err()
	}
}

// addWaiter returns nil if the request need not wait.
func (q *fairQueue) addWaiter(source netip.Addr) chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.reservationCount <= q.waiterCount {
		delay := q.limiter.Reserve().Delay()
		if delay == 0 && q.waiterCount == 0 {
			return nil
		}
		q.reservationCount++
		time.AfterFunc(delay, q.releaseWaiter)
	}
	if len(q.waiters[source]) == 0 {
		q.sources = append(q.sources, source)
	}
	ready := make(chan struct{})
	q.waiters[source] = append(q.waiters[source], ready)
	q.waiterCount++
	return ready
}

// releaseWaiter gives a due token to the oldest request of the first source, whose next turn is then the last.
func (q *fairQueue) releaseWaiter() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.reservationCount--
	if q.waiterCount == 0 {
		return
	}
	source := q.sources[0]
	ready := q.waiters[source][0]
	q.sources = append(q.sources[1:], source)
	q.removeWaiter(source, ready)
	close(ready)
}

// removeWaiter does nothing if ready has been released. It requires mutex.
func (q *fairQueue) removeWaiter(source netip.Addr, ready chan struct{}) {
	index := slices.Index(q.waiters[source], ready)
	if index < 0 {
		return
	}
	q.waiterCount--
	if q.waiters[source] = slices.Delete(q.waiters[source], index, index+1); len(q.waiters[source]) == 0 {
		delete(q.waiters, source)
		q.sources = slices.DeleteFunc(q.sources, func(other netip.Addr) bool { return other == source })
	}
}

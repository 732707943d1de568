package httpserver

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// requestClass is a priority at the request limit. A lower value precedes a higher one.
type requestClass int

const (
	latestClass requestClass = iota
	smallReadClass
	deferrableClass
	classCount
)

// maxConsecutiveTokens go to one class while a later one waits. Without that bound, pollers would starve all history.
const maxConsecutiveTokens = 15

// fairQueue reserves a token of a limiter for each request when it arrives, and gives each due token to the first class that waits,
// and within it to the addresses in turn. So other addresses and later classes each delay a lone request by at most one token.
type fairQueue struct {
	limiter *rate.Limiter

	mutex   sync.Mutex
	classes [classCount]classQueue
	// reservationCount exceeds waiterCount after a cancellation, and the next request then uses that reservation.
	waiterCount, reservationCount int
}

// classQueue holds the waiting requests of one class.
type classQueue struct {
	// sources holds the keys of waiters, in the order of their turns.
	sources []netip.Addr
	waiters map[netip.Addr][]chan struct{}
	// consecutiveCount is the number of tokens that this class has taken since a later one had one.
	consecutiveCount int
}

func newFairQueue(limiter *rate.Limiter) *fairQueue {
	queue := &fairQueue{limiter: limiter}
	for class := range queue.classes {
		queue.classes[class].waiters = map[netip.Addr][]chan struct{}{}
	}
	return queue
}

// waitForToken returns nil once a request from source may run, or the error of ctx.
func (q *fairQueue) waitForToken(ctx context.Context, class requestClass, source netip.Addr) error {
	ready := q.addWaiter(&q.classes[class], source)
	if ready == nil {
		return nil
	}
	select {
	case <-ready:
		return nil
	case <-ctx.Done():
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.removeWaiter(&q.classes[class], source, ready)
		return ctx.Err()
	}
}

// addWaiter returns nil if the request need not wait.
func (q *fairQueue) addWaiter(class *classQueue, source netip.Addr) chan struct{} {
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
	if len(class.waiters[source]) == 0 {
		class.sources = append(class.sources, source)
	}
	ready := make(chan struct{})
	class.waiters[source] = append(class.waiters[source], ready)
	q.waiterCount++
	return ready
}

// selectClass returns the class that takes the next token. It requires mutex, and a waiter.
func (q *fairQueue) selectClass() (selected *classQueue) {
	for index := range q.classes {
		class := &q.classes[index]
		if len(class.sources) == 0 {
			continue
		}
		if selected != nil {
			if selected.consecutiveCount < maxConsecutiveTokens {
				selected.consecutiveCount++
				break
			}
			selected.consecutiveCount = 0
		}
		selected = class
	}
	return selected
}

// releaseWaiter gives a due token to the oldest request of a class's first source, whose next turn is then the last.
func (q *fairQueue) releaseWaiter() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.reservationCount--
	if q.waiterCount == 0 {
		return
	}
	class := q.selectClass()
	source := class.sources[0]
	ready := class.waiters[source][0]
	class.sources = append(class.sources[1:], source)
	q.removeWaiter(class, source, ready)
	close(ready)
}

// removeWaiter does nothing if ready has been released. It requires mutex.
func (q *fairQueue) removeWaiter(class *classQueue, source netip.Addr, ready chan struct{}) {
	index := slices.Index(class.waiters[source], ready)
	if index < 0 {
		return
	}
	q.waiterCount--
	if class.waiters[source] = slices.Delete(class.waiters[source], index, index+1); len(class.waiters[source]) == 0 {
		delete(class.waiters, source)
		class.sources = slices.DeleteFunc(class.sources, func(other netip.Addr) bool { return other == source })
	}
	if len(class.sources) == 0 {
		// A class without a backlog starves no other.
		class.consecutiveCount = 0
	}
}

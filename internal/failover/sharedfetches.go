package failover

import (
	"context"
	"errors"
	"sync"
)

// SharedFetches lets concurrent reads of one key share one fetch. Unlike singleflight, it cancels a
// fetch for which nobody waits any more, so that abandoned reads do not queue up.
type SharedFetches[K comparable, V any] struct {
	mutex   sync.Mutex
	running map[K]*sharedFetch[V]
}

type sharedFetch[V any] struct {
	waiterCount int
	cancel      context.CancelFunc
	// done is closed once value and err are set.
	done  chan struct{}
	value V
	err   error
}

// ShareFetch returns the result of the running fetch of key, or starts one.
func (s *SharedFetches[K, V]) ShareFetch(ctx context.Context, key K, fetch func(context.Context) (V, error)) (V, error) {
	return s.ShareOrRepeatFetch(ctx, key, func(V, error) bool { return true }, fetch)
}

// ShareOrRepeatFetch is ShareFetch for a result that can become outdated, such as "not published". It takes the result
// of a fetch that began before the call only if isFinal accepts it.
func (s *SharedFetches[K, V]) ShareOrRepeatFetch(
	ctx context.Context, key K, isFinal func(V, error) bool, fetch func(context.Context) (V, error),
) (value V, err error) {
	if err := ctx.Err(); err != nil {
		return value, err
	}
	read, wasRunning := s.joinFetch(ctx, key, fetch)
	value, err = s.waitForResult(ctx, read)
	if !wasRunning || ctx.Err() != nil || isFinal(value, err) {
		return value, err
	}
	read, _ = s.joinFetch(ctx, key, fetch)
	return s.waitForResult(ctx, read)
}

func (s *SharedFetches[K, V]) waitForResult(ctx context.Context, read *sharedFetch[V]) (value V, err error) {
	select {
	case <-read.done:
		return read.value, read.err
	case <-ctx.Done():
	}
	s.mutex.Lock()
	read.waiterCount--
	isAbandoned := read.waiterCount == 0
	s.mutex.Unlock()
	if !isAbandoned {
		return value, ctx.Err()
	}
	read.cancel()
	<-read.done
	if read.err == nil {
		return read.value, nil
	}
	return value, errors.Join(ctx.Err(), read.err)
}

func (s *SharedFetches[K, V]) joinFetch(
	ctx context.Context, key K, fetch func(context.Context) (V, error),
) (_ *sharedFetch[V], wasRunning bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if read := s.running[key]; read != nil && read.waiterCount > 0 {
		read.waiterCount++
		return read, true
	}
	if s.running == nil {
		s.running = map[K]*sharedFetch[V]{}
	}
	read := &sharedFetch[V]{waiterCount: 1, done: make(chan struct{})}
	ctx, read.cancel = context.WithCancel(context.WithoutCancel(ctx))
	s.running[key] = read
	go func() {
		read.value, read.err = fetch(ctx)
		read.cancel()
		s.mutex.Lock()
		if s.running[key] == read {
			delete(s.running, key)
		}
		s.mutex.Unlock()
		close(read.done)
	}()
	return read, false
}

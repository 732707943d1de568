package stream

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

const (
	minBackoff = 250 * time.Millisecond
	maxBackoff = 16 * time.Second
	// A connection that has lasted for stableAge resets the backoff.
	stableAge = 30 * time.Second
)

// shard keeps the symbols that fit on one connection subscribed. A connection's symbols are fixed:
// for any change, and before the vendor closes it, the shard opens a second one and then closes the first.
type shard struct {
	client         *Client
	symbolsChanged wakeup.Signal
	// Client.mutex guards these three.
	symbols   []string
	lastError string
	retryAt   time.Time
}

func newShard(client *Client) *shard {
	return &shard{client: client, symbolsChanged: wakeup.New()}
}

func (s *shard) run(ctx context.Context) {
	var serving sync.WaitGroup
	defer serving.Wait()
	var current *connection
	for backoff := minBackoff; ctx.Err() == nil; {
		symbols := s.takeSymbols()
		if len(symbols) == 0 {
			current.close()
			s.waitForSymbols(ctx)
			continue
		}

		next, err := s.dial(ctx, symbols)
		if err == nil {
			next.inheritMarkets(current)
			serving.Go(next.serve)
			err = replaceConnection(current, next)
		}
		if err == nil {
			current = next
			err = s.waitForRenewal(current)
		}

		if next != nil && time.Since(next.openedAt) >= stableAge {
			backoff = minBackoff
		}
		if err != nil && ctx.Err() == nil {
			// The jitter separates the validators that one outage has disconnected together.
			s.waitToRetry(ctx, toFailure(err), backoff/2+rand.N(backoff/2))
			backoff = min(2*backoff, maxBackoff)
		}
	}
}

func (s *shard) waitForSymbols(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-s.symbolsChanged:
	}
}

func (s *shard) takeSymbols() []string {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	select {
	case <-s.symbolsChanged:
	default:
	}
	return s.symbols
}

// waitForRenewal returns nil if current is still open.
func (s *shard) waitForRenewal(current *connection) error {
	select {
	case <-current.ctx.Done():
		return context.Cause(current.ctx)
	case <-current.renewal:
	case <-s.symbolsChanged:
	}
	return nil
}

func (s *shard) waitToRetry(ctx context.Context, cause *failure, backoff time.Duration) {
	delay := max(backoff, cause.retryAfter)
	s.client.dropCounts[cause.reason].Add(1)
	s.client.mutex.Lock()
	isRepeated := s.lastError == cause.message && time.Since(s.retryAt) < stableAge
	s.lastError = cause.message
	s.retryAt = time.Now().Add(delay)
	s.client.mutex.Unlock()
	if !isRepeated {
		s.client.config.Logger.Warn("stream is down", "reason", cause.reason, "error", cause.message, "retry_after", delay)
	}
	ctxtime.Sleep(ctx, delay)
}

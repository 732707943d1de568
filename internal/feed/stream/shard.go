package stream

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/pico-markets/oracle/internal/ctxtime"
	"github.com/pico-markets/oracle/internal/wakeup"
)

const (
	minBackoff = 250 * time.Millisecond
	maxBackoff = 16 * time.Second
	// A connection that has lasted for stableAge resets the backoff.
	stableAge = 30 * time.Second
	// overlap is how long a replaced connection stays open, so that it answers one more ping and the snapshots of the new one arrive.
	overlap = 2 * pingInterval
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

	// deliveryMutex orders the handler calls of overlapping connections.
	deliveryMutex sync.Mutex
	// owners holds the newest connection that has reported on each symbol.
	owners map[string]*connection
}

func newShard(client *Client) *shard {
	return &shard{client: client, symbolsChanged: wakeup.New(), owners: map[string]*connection{}}
}

func (s *shard) run(ctx context.Context) {
	var serving sync.WaitGroup
	defer serving.Wait()
	var current *connection
	for backoff := minBackoff; ctx.Err() == nil; {
		symbols := s.takeSymbols()
		if len(symbols) == 0 {
			current.close()
			select {
			case <-ctx.Done():
			case <-s.symbolsChanged:
			}
			continue
		}
		next, err := s.dial(ctx, symbols)
		if err == nil {
			serving.Go(next.serve)
			if err = s.replaceConnection(current, next); err == nil {
				current, err = next, s.waitForRenewal(next)
			}
			if time.Since(next.openedAt) >= stableAge {
				backoff = minBackoff
			}
		}
		if err != nil && ctx.Err() == nil {
			// The jitter separates the validators that one outage has disconnected together.
			s.waitToRetry(ctx, toFailure(err), backoff/2+rand.N(backoff/2))
			backoff = min(2*backoff, maxBackoff)
		}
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

// replaceConnection closes previous once next is subscribed. It keeps previous if next fails.
func (s *shard) replaceConnection(previous, next *connection) error {
	if previous == nil || previous.ctx.Err() != nil {
		return nil
	}
	select {
	case <-next.ctx.Done():
	case <-next.subscribed:
	}
	subscribedAt := time.Now()
	if !ctxtime.Sleep(next.ctx, overlap) {
		return context.Cause(next.ctx)
	}
	hasNoGap := previous.isCompleteUntil(subscribedAt)
	s.deliveryMutex.Lock()
	defer s.deliveryMutex.Unlock()
	// Without snapshots a quiet symbol would have no quote, so it keeps the one that it has.
	if !s.client.protocol.hasSnapshots && hasNoGap && next.ctx.Err() == nil {
		for symbol, owner := range s.owners {
			if owner == previous && next.decoder.symbols[symbol] != nil {
				s.owners[symbol] = next
			}
		}
	}
	previous.close()
	return nil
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
	s.lastError, s.retryAt = cause.message, time.Now().Add(delay)
	s.client.mutex.Unlock()
	if !isRepeated {
		s.client.config.Logger.Warn("stream is down", "reason", cause.reason, "error", cause.message, "retry_after", delay)
	}
	ctxtime.Sleep(ctx, delay)
}

// claimSymbol reports whether source may report on symbol. The caller holds deliveryMutex.
func (s *shard) claimSymbol(symbol string, source *connection) bool {
	owner := s.owners[symbol]
	if owner != source && (owner == nil || owner.number < source.number) {
		owner, s.owners[symbol] = source, source
	}
	return owner == source
}

// withdrawSymbols withdraws the quotes of a connection that has ended.
func (s *shard) withdrawSymbols(ended *connection) {
	s.deliveryMutex.Lock()
	defer s.deliveryMutex.Unlock()
	for symbol, owner := range s.owners {
		if owner == ended {
			delete(s.owners, symbol)
			s.client.handler.HandleWithdrawal(symbol, ReasonDisconnected)
		}
	}
}

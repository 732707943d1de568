package stream

import (
	"errors"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// resubscribeDelay, after a rejection, lets the snapshots and rejections of the other requests arrive.
	resubscribeDelay = time.Second
	// The timeout of an unanswered request doubles from minAnswerTimeout to maxAnswerTimeout.
	minAnswerTimeout = 4 * time.Second
	maxAnswerTimeout = 5 * time.Minute
)

// sendSubscriptions requests every unanswered symbol until the connection ends. A vendor may drop a request,
// or refuse a whole request for one symbol.
func (c *connection) sendSubscriptions() error {
	selected := c.client.protocol
	limiter := rate.NewLimiter(rate.Every(selected.requestInterval), selected.requestBurst)
	for timeout := minAnswerTimeout; ; {
		c.markAcceptedSymbols()
		if err := c.sendRequests(limiter, c.listRequests(false)); err != nil {
			return err
		}
		c.hasSentRequests.Store(true)
		if err := c.sendRequests(limiter, c.listRequests(true)); err != nil {
			return err
		}

		if c.waitForRejection(timeout) {
			ctxtime.Sleep(c.ctx, resubscribeDelay)
			continue
		}
		if err := c.ctx.Err(); err != nil {
			return err
		}
		if c.isRefused() {
			return errRequestRefused
		}
		timeout = min(2*timeout, maxAnswerTimeout)
	}
}

// listRequests returns the requests for the unanswered symbols that the previous connection's vendor
// has rejected, or for all others. Sharing a request with a rejected symbol would delay a listed one.
func (c *connection) listRequests(wasRejected bool) (requests []any) {
	selected := c.client.protocol
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if selected.statusRequest != nil && !c.decoder.hasStatuses && !wasRejected {
		requests = append(requests, selected.statusRequest)
	}

	for _, isLikelyListed := range []bool{true, false} {
		unanswered := slices.DeleteFunc(slices.Clone(c.symbols), func(symbol string) bool {
			state := c.decoder.symbols[symbol]
			isSubscribed := state.isAnswered || !state.acknowledgedAt.IsZero()
			return isSubscribed || c.wasRejected[symbol] != wasRejected || state.isLikelyListed != isLikelyListed
		})
		for _, symbols := range c.groupSymbols(unanswered) {
			requests = append(requests, c.decoder.newRequest(symbols))
			c.requestedSymbols = append(c.requestedSymbols, symbols)
		}
	}
	return requests
}

// groupSymbols returns the symbols of each request, with those that need their own last. It requires c.mutex.
func (c *connection) groupSymbols(symbols []string) [][]string {
	var shared []string
	var separate [][]string
	for _, symbol := range symbols {
		if c.decoder.symbols[symbol].needsOwnRequest {
			separate = append(separate, []string{symbol})
		} else {
			shared = append(shared, symbol)
		}
	}
	return append(slices.Collect(slices.Chunk(shared, c.client.protocol.symbolsPerRequest)), separate...)
}

// markAcceptedSymbols marks the symbols that precede a rejected one in a request, because a refusal names the first unlisted symbol.
func (c *connection) markAcceptedSymbols() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, symbols := range c.requestedSymbols {
		rejectedIndex := slices.IndexFunc(symbols, func(symbol string) bool {
			return c.decoder.symbols[symbol].withdrawal == ReasonRejected
		})
		for _, symbol := range symbols[:max(0, rejectedIndex)] {
			c.decoder.symbols[symbol].isLikelyListed = true
		}
	}
	c.requestedSymbols = nil
	clear(c.decoder.openRequests)
}

func (c *connection) sendRequests(limiter *rate.Limiter, requests []any) error {
	for _, request := range requests {
		text, err := json.Marshal(request, json.Deterministic(true))
		if err := errors.Join(err, limiter.Wait(c.ctx)); err != nil {
			return err
		}
		if err := c.socket.writeText(text); err != nil {
			return err
		}
	}
	return nil
}

// waitForRejection returns false once timeout has passed and a later ping has been answered, which
// shows that the answers are missing and not queued. It also returns false if the connection ends.
func (c *connection) waitForRejection(timeout time.Duration) bool {
	for sentAt := time.Now(); ; timeout = pingInterval {
		select {
		case <-c.ctx.Done():
			return false
		case <-c.rejection:
			return true
		case <-time.After(timeout):
		}
		if c.getConfirmedAt().After(sentAt) {
			return false
		}
	}
}

// isRefused reports whether the vendor has answered with an error that names no symbol, and with no quote.
func (c *connection) isRefused() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hasRefusal && c.decoder.quotedAt.IsZero()
}

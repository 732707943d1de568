package feed

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/pico-markets/oracle/internal/feed/liveness"
	"github.com/pico-markets/oracle/internal/feed/stream"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

// A stream without snapshots does not repeat a move that it had during a gap, so the pairs that it has not sent again need a later
// order at another vendor. The vendor's bulk ticker lifts that requirement for the books that it shows unchanged.

const (
	// gapCheckInterval is the least time between two requests. It is no shorter than the minInterval of any preset.
	gapCheckInterval = 2 * time.Second
	// subscriptionDelay is the time in which a vendor applies a subscription that it has read. It may answer a later ping first.
	subscriptionDelay = 500 * time.Millisecond
)

// gapChecker requests the bulk ticker of one stream after each subscription.
type gapChecker struct {
	config   *SourceConfig
	endpoint *endpoint
	table    *quoteTable
}

// newGapChecker returns nil if the stream has snapshots, or has its own url and no listing_url.
func newGapChecker(streamed *source, transport http.RoundTripper) *gapChecker {
	config, err := streamed.config.getListingConfig()
	if stream.HasSnapshots(streamed.config.Stream) || err != nil {
		return nil
	}
	ticker, err := newEndpoint(config, transport)
	if err != nil {
		return nil
	}
	streamed.table.subscribed = wakeup.New()
	return &gapChecker{config, ticker, &streamed.table}
}

func (c *gapChecker) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.table.subscribed:
		}
		delay := subscriptionDelay + c.endpoint.snapshotInterval
		for isChecked := false; !isChecked && ctxtime.Sleep(ctx, delay) && c.table.hasUncheckedGap(); {
			var retryAfter time.Duration
			isChecked, retryAfter = c.checkGaps(ctx)
			ctxtime.Sleep(ctx, max(gapCheckInterval, retryAfter))
		}
	}
}

// checkGaps reports whether the vendor has served books that are newer than the last subscription.
func (c *gapChecker) checkGaps(ctx context.Context) (isChecked bool, retryAfter time.Duration) {
	startedAt := time.Now()
	body, failure := c.endpoint.fetchBody(ctx)
	var entries []entry
	if failure == nil {
		entries, failure = c.config.parseEntries(nil, body)
	}
	if failure != nil {
		return false, max(failure.retryAfter, c.endpoint.retryAfter)
	}
	return c.table.applyGapCheck(entries, startedAt.Add(-c.endpoint.cacheAge)), c.endpoint.cacheAge
}

// hasUncheckedGap reports whether a planned quote has not been observed since the last subscription, but shortly before it.
func (t *quoteTable) hasUncheckedGap() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := toInstant(time.Now())
	return slices.ContainsFunc(t.inputs, func(planned *input) bool {
		return planned.quote.HasGapAt(t.connectedAt, planned.quote.dropReason) && planned.quote.IsRecentAt(now)
	})
}

// applyGapCheck takes entries that the vendor had at or after servedAt. It is false if the last subscription may be later.
func (t *quoteTable) applyGapCheck(entries []entry, servedAt time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if toInstant(servedAt).Sub(t.connectedAt) < subscriptionDelay {
		return false
	}
	for index := range entries {
		if q := t.quotes[entries[index].symbol]; q != nil && entries[index].dropReason == liveness.StateNone {
			t.ReconnectedAt = max(t.ReconnectedAt, t.connectedAt)
			q.CheckGap(&entries[index].Book, toInstant(servedAt))
		}
	}
	return true
}

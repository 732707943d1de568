package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// Each stream has one ping outstanding, so its heartbeat is 2 to 4 s old. Its orders arrive every gapStep, 1 s after their timestamps.
func TestKnownSlowPingsExpireStreamsThatDeliverOrders(t *testing.T) {
	const roundTrip, firstSampleAt, sampleCount = 2 * time.Second, time.Minute, 8
	synctest.Test(t, func(t *testing.T) {
		g, abstentionCount := startGapTest(t, nil), 0
		for elapsed := gapStep; elapsed < firstSampleAt+sampleCount*gapStep; elapsed += gapStep {
			time.Sleep(gapStep)
			for _, current := range g.feed.sources {
				quote := newStreamQuote(100, elapsed)
				quote.Symbol, quote.Timestamp, quote.ReceivedAt = "X-USD", time.Now().Add(-roundTrip/2), time.Now()
				current.table.HandleQuote(quote)
				if elapsed%roundTrip == 0 {
					current.table.HandleHeartbeat(time.Now().Add(-roundTrip))
				}
			}
			if elapsed < firstSampleAt {
				continue
			}
			if price := g.sampleAt(elapsed); price == chain.NoPrice {
				abstentionCount++
			} else {
				requirePrice(t, 100, price)
			}
		}
		ExpectExcessAbstentions(t, "KE24", abstentionCount, 0, 2)
	})
}

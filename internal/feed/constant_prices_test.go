package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pico-markets/oracle/internal/feed/stream"
)

// The prices of all vendors freeze at frozenAt, and their sizes still grow. The validator restarts in between.
func TestConstantPriceWithGrowingSizesExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frozenAt = 5 * time.Minute
		g := startGapTest(t, func(_ int, elapsed time.Duration) stream.Quote {
			quote := newStreamQuote(100+min(elapsed, frozenAt).Seconds()*1e-5, 0)
			quote.BidSize += elapsed.Seconds()
			return quote
		})
		g.peggedPairs = nil
		g.startFeed()
		requirePrice(t, 100, g.sampleAt(frozenAt+5*time.Minute))
		g.restartAt(frozenAt + 6*time.Minute)
		requirePrice(t, 0, g.sampleAt(frozenAt+10*time.Minute+time.Second))
	})
}

// Both vendors quote a constant price with a growing size.
func TestConstantPriceOfAPeggedPairDoesNotExpire(t *testing.T) {
	for _, test := range []struct {
		settings        string
		price, expected float64
	}{{"", 3.75, 0}, {"", 1, 1}, {"[feed]\npegged_pairs = ['BTC-USD']\n", 3.75, 3.75}} {
		synctest.Test(t, func(t *testing.T) {
			const paths = "\nprice_path = 'price'\nactivity_paths = ['size']"
			vendor := serveQuotes(func() map[string]any {
				return map[string]any{"BTC-USD": map[string]any{"price": test.price, "size": time.Now().UnixMilli()}}
			})
			config := ParseConfig(t, test.settings+FormatSources("a"+paths, "b"+paths))
			f := StartMockFeed(t, gapPeriod, config, MockVendors{"a": vendor, "b": vendor})
			sampleUntil(f, 11*time.Minute)
			requireRounds(t, f, "BTC-USD", test.expected)
		})
	}
}

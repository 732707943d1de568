package feed_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed"
)

// vendorMove is what one vendor quotes from eventAt on. Every price is 100 until then.
type vendorMove struct {
	// busyPrice applies to the first movedCount busy pairs, and quietPrice to X-USD. Zero means 100.
	busyPrice, quietPrice float64
	movedCount            int
	// quietBid, unless it is zero, is the bid of X-USD from the start.
	quietBid float64
	// isFrozen stops all books 15 s before eventAt.
	isFrozen bool
}

const busyPairCount = 200

// serveBooks changes X-USD every 45 s, the last time 15 s before eventAt, unless the vendor moves it.
func (m vendorMove) serveBooks(pairs []string) http.HandlerFunc {
	const quietInterval, lastChangeAt = 45 * time.Second, eventAt - 15*time.Second
	startedAt := time.Now()
	return func(writer http.ResponseWriter, _ *http.Request) {
		elapsed := time.Since(startedAt)
		if m.isFrozen {
			elapsed = min(elapsed, lastChangeAt)
		}

		entries := map[string]any{}
		for index, pair := range pairs {
			book := newBook(100, elapsed, time.Millisecond)
			switch {
			case index == 0 && m.quietPrice != 0:
				book = newBook(selectPrice(elapsed, 100, m.quietPrice), elapsed, time.Millisecond)
			case index == 0:
				book = newBook(100, elapsed+quietInterval-lastChangeAt%quietInterval, quietInterval)
				book.bid = cmp.Or(m.quietBid, book.bid)
			case index <= m.movedCount:
				book = newBook(selectPrice(elapsed, 100, m.busyPrice), elapsed, time.Millisecond)
			}
			entries[pair] = map[string]any{"bid": book.bid, "ask": book.ask, "size": book.size}
		}
		_ = json.NewEncoder(writer).Encode(entries)
	}
}

// sampleQuietPairAfterEvent returns the first price of X-USD after eventAt.
func sampleQuietPairAfterEvent(t *testing.T, vendors ...vendorMove) chain.Price {
	return inspectQuietPairAfterEvent(t, vendors...).Price
}

func inspectQuietPairAfterEvent(t *testing.T, vendors ...vendorMove) feed.PairStatus {
	pairs := []string{"X-USD"}
	for index := range busyPairCount {
		pairs = append(pairs, fmt.Sprintf("BUSY%d-USD", index))
	}

	var sources string
	handlers := feed.MockVendors{}
	for index, vendor := range vendors {
		sources += feed.FormatSources(fmt.Sprint("v", index, polledBookKeys))
		handlers[fmt.Sprint("v", index)] = vendor.serveBooks(pairs)
	}

	f := feed.StartMockFeed(t, mockPeriod, feed.ParseConfig(t, formatPeggedPairs(pairs...)+sources), handlers)
	for range historyRoundCount {
		feed.SampleNextRound(f, pairs...)
	}
	price := feed.SampleNextRound(f, pairs...)[0]
	require.Equal(t, price, f.Inspect().Pairs[0].Price)
	return f.Inspect().Pairs[0]
}

// In every case the first vendor moves X-USD, and the four others have not changed it since. Whatever the busy pairs show,
// that move may be real.
func TestQuietBooksDoNotOutvoteAVendorThatIsWrongOnOtherPairs(t *testing.T) {
	t.Parallel()
	lowVendor := vendorMove{busyPrice: 97, quietPrice: 97, movedCount: busyPairCount}
	follower := vendorMove{busyPrice: 97, movedCount: busyPairCount}
	frozen := vendorMove{isFrozen: true}
	for name, vendors := range map[string][5]vendorMove{
		"the others go on at the old prices": {lowVendor},
		"the others follow":                  {lowVendor, follower, follower, follower, follower},
		"the others are frozen":              {lowVendor, frozen, frozen, frozen, frozen},
		"only one other goes on":             {lowVendor, frozen, frozen, frozen},
		"two vendors are outvoted":           {lowVendor, {busyPrice: 103, movedCount: busyPairCount}},
		"the move exceeds the error":         {{busyPrice: 97, quietPrice: 95, movedCount: busyPairCount}},
		"the move opposes the error":         {{busyPrice: 97, quietPrice: 103, movedCount: busyPairCount}},
		"few pairs are outvoted":             {{busyPrice: 97, quietPrice: 97, movedCount: 9}},
		"the vendor has wild outliers":       {{busyPrice: 0.1, quietPrice: 60, movedCount: busyPairCount}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { require.Equal(t, chain.NoPrice, sampleQuietPairAfterEvent(t, vendors[:]...)) })
		})
	}
}

// The outlier may be a real gap beside two frozen books.
func TestBoundsOfAQuietPairCoverAWildOutlier(t *testing.T) {
	t.Parallel()
	for _, quietPrice := range []float64{0.1, 20, 1e6} {
		synctest.Test(t, func(t *testing.T) {
			wild := vendorMove{busyPrice: 0.1, quietPrice: quietPrice, movedCount: 9}
			status := inspectQuietPairAfterEvent(t, wild, vendorMove{}, vendorMove{})
			require.Equal(t, chain.NoPrice, status.Price)
			require.InEpsilon(t, 100, status.Estimate.Float64(), 0.032)
			isMissed := status.LowerBound.Float64() > min(100, quietPrice) || status.UpperBound.Float64() < max(100, quietPrice)
			require.False(t, isMissed, "%+v", status)
		})
	}
}

// Both right books are 98.1/100.01. The wrong vendor is 1.5% low on every pair, which is inside them.
func TestWrongVendorDoesNotChooseThePriceInsideWideBooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wide := vendorMove{quietBid: 98.1}
		wrong := vendorMove{busyPrice: 98.5, quietPrice: 98.5, movedCount: busyPairCount}
		require.Equal(t, chain.NoPrice, sampleQuietPairAfterEvent(t, wrong, wide, wide))
	})
}

// Vendor a holds 100. The book of b has had only cancellations since the start, and is overdue once they end.
func TestBookWithoutANewOrderConfirmsNothingWhenItIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		serveSize := func(getSize func(elapsed time.Duration) float64) http.HandlerFunc {
			return func(writer http.ResponseWriter, _ *http.Request) {
				elapsed := time.Since(startedAt)
				fmt.Fprintf(writer, `{"X-USD":{"bid":99.99,"ask":100.01,"size":%v},"BUSY-USD":{"bid":5,"ask":5.001,"size":%v}}`,
					getSize(elapsed), 1+elapsed.Seconds())
			}
		}
		f := feed.StartMockFeed(t, mockPeriod, parsePeggedConfig(t, feed.FormatSources("a"+polledBookKeys, "b"+polledBookKeys)),
			feed.MockVendors{
				"a": serveSize(func(elapsed time.Duration) float64 { return 1 + elapsed.Seconds() }),
				"b": serveSize(func(elapsed time.Duration) float64 { return 1000 - min(elapsed, 5*time.Minute).Seconds() }),
			})

		for time.Since(startedAt) < 10*time.Minute {
			price := feed.SampleNextRound(f, "X-USD", "BUSY-USD")[0]
			if elapsed := time.Since(startedAt); elapsed > 4*time.Minute+mockPeriod {
				require.Equal(t, chain.NoPrice, price, "after %s", elapsed)
			}
		}
	})
}

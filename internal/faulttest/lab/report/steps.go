package report

import (
	"math"
	"slices"
	"time"

	"github.com/pico-markets/oracle/internal/market"
)

const (
	// A faulty vendor steps if its midpoint changes by minStepRatio, to a value that is minDissentRatio from the true price.
	minStepRatio, minDissentRatio = 1.002, 1.004
	// A step beyond maxStepRatio is an outlier, and exempts no abstention. Nor does a step that is older than maxStepAge.
	maxStepRatio = 3
	maxStepAge   = 2 * time.Second
	// streamOrderMargin is the time within which a validator may read the messages of two streams in either order.
	streamOrderMargin = 250 * time.Millisecond
	// deliveryTime bounds how long a vendor holds an order or a step in a batch.
	deliveryTime = 50 * time.Millisecond
	// quoteInterval is the resolution of recentQuotes.
	quoteInterval = 25 * time.Millisecond
)

// recentQuotes is indexed by vendor, by age before a sample in units of quoteInterval, and by pair.
type recentQuotes [][][]market.Quote

// computeRecentQuotes returns nil unless the vendors stream.
func (b *builder) computeRecentQuotes(r *round) (quotes recentQuotes) {
	if !b.plan.Market.Streams {
		return nil
	}
	for vendor := range b.market.CountVendors() {
		view := b.market.NewView(vendor, 0)
		var quotesByAge [][]market.Quote
		for age := time.Duration(0); age <= maxStepAge; age += quoteInterval {
			quotesByAge = append(quotesByAge, slices.Clone(view.ComputeQuotes(b.genesisTime.Add(r.SampledAt-age))))
		}
		quotes = append(quotes, quotesByAge)
	}
	return quotes
}

func computeRatio(first, second float64) float64 { return math.Max(first/second, second/first) }

// findStepAge returns the age of the last step of vendor in pair, or false if there is none.
func (q recentQuotes) findStepAge(vendor, pair int, truePrice float64) (time.Duration, bool) {
	getMidpoint := func(quotes []market.Quote) float64 { return (quotes[pair].Bid + quotes[pair].Ask) / 2 }
	midpoint := getMidpoint(q[vendor][0])
	if ratio := computeRatio(midpoint, truePrice); ratio < minDissentRatio || ratio > maxStepRatio {
		return 0, false
	}
	index := slices.IndexFunc(q[vendor], func(quotes []market.Quote) bool {
		return computeRatio(midpoint, getMidpoint(quotes)) > minStepRatio
	})
	return time.Duration(index-1) * quoteInterval, index >= 0
}

// hasNewOrder reports whether the book of vendor in pair got a better price or a larger size, from maxAge to deliveryTime ago.
func (q recentQuotes) hasNewOrder(vendor, pair int, maxAge time.Duration) bool {
	for index := int(deliveryTime/quoteInterval) + 1; time.Duration(index)*quoteInterval <= maxAge; index++ {
		earlier, later := &q[vendor][index][pair], &q[vendor][index-1][pair]
		if later.Bid > earlier.Bid || later.Ask < earlier.Ask ||
			later.Bid == earlier.Bid && later.Ask == earlier.Ask && (later.BidSize > earlier.BidSize || later.AskSize > earlier.AskSize) {
			return true
		}
	}
	return false
}

// listConfirmedVendors returns the faultless ones among a member's vendors. After a step of a faulty vendor, it omits those without a
// later order: the member would read the same quotes if they had frozen, and the step were a move of the market.
func (q recentQuotes) listConfirmedVendors(vendors []int, isFaulty map[int]bool, pair int, truePrice float64) []int {
	confirmed := slices.DeleteFunc(slices.Clone(vendors), func(vendor int) bool { return isFaulty[vendor] })
	for _, faulty := range vendors {
		if q == nil || !isFaulty[faulty] {
			continue
		}
		if age, hasStepped := q.findStepAge(faulty, pair, truePrice); hasStepped {
			maxOrderAge := age - deliveryTime - streamOrderMargin
			confirmed = slices.DeleteFunc(confirmed, func(vendor int) bool { return !q.hasNewOrder(vendor, pair, maxOrderAge) })
		}
	}
	return confirmed
}

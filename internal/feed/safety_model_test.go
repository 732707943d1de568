package feed_test

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/market"
)

const (
	maxOrderAge     = 4 * time.Minute
	maxPriceAge     = 10 * time.Minute
	recentBookCount = 8
	// safetyMarginBps covers the distance between the model's median and a feed's, which may omit a book.
	safetyMarginBps = 5
	// maxAgreedRatio is half of the default max_disagreement_bps.
	maxAgreedRatio = 1.004
	// minDissentRatio exceeds the distance between the midpoints of two healthy books.
	minDissentRatio = 1.02
	// A book has moved once its bid and its ask have changed by minMoveRatio in one direction.
	minMoveRatio = 1.002
)

// servedBook is the last book that a vendor has served. Its times are the earliest that the served books allow, or zero.
type servedBook struct {
	market.Quote
	servedAt, orderedAt, priceChangedAt time.Time
	// previousOrderAt is the orderedAt before the last one.
	previousOrderAt time.Time
	// possibleOrderAt also counts a return to an earlier book.
	possibleOrderAt time.Time
	// firstJumpAt and lastJumpAt are responses whose bid differed from the previous one by over minDissentRatio.
	firstJumpAt, lastJumpAt time.Time
	// usualSilence is the time after orderedAt for which a lack of orders suggests no freeze.
	usualSilence time.Duration
	// unobservedTime precedes orderedAt if the order fell into a downtime of the reader.
	unobservedTime time.Duration
	// path has each change of the bid or the ask.
	path []servedPrices
}

type servedPrices struct {
	servedAt time.Time
	bid, ask float64
}

// hasMovedAway reports whether the book has moved since start to where the true price may be over errorBps from price.
func (b *servedBook) hasMovedAway(price, errorBps float64, start time.Time) bool {
	nextIndex := sort.Search(len(b.path), func(index int) bool { return b.path[index].servedAt.After(start) })
	if nextIndex == 0 || computeRatio((b.Bid+b.Ask)/2, price) <= minMoveRatio {
		return false
	}
	bidRatio, askRatio := b.Bid/b.path[nextIndex-1].bid, b.Ask/b.path[nextIndex-1].ask
	return min(bidRatio, askRatio) > minMoveRatio && b.Ask*(1-errorBps/1e4) > price ||
		max(bidRatio, askRatio) < 1/minMoveRatio && b.Bid*(1+errorBps/1e4) < price
}

// bookHistory adds what only recordBook needs.
type bookHistory struct {
	servedBook
	firstServedAt time.Time
	orderCount    time.Duration
	recentOrders  []time.Time
	// recentBooks are the last distinct books. A return to one may come from a frozen replica, so it is no order.
	recentBooks [][4]float64
	visitedBids map[float64]bool
}

// safetyModel decides from the served books alone whether a pair has a safe price. That takes two vendors with a recent new order,
// whose books keep the price within maxErrorBps of the truth if any one vendor is wrong.
type safetyModel struct {
	mutex sync.Mutex
	// books is indexed by vendor and pair.
	books  [][]bookHistory
	period time.Duration
	// A silence of silenceFactor mean intervals between orders is unremarkable. A larger one makes more prices safe.
	silenceFactor time.Duration
}

func newSafetyModel(vendorCount, pairCount int, period time.Duration) *safetyModel {
	m := &safetyModel{period: period, silenceFactor: 2}
	for range vendorCount {
		m.books = append(m.books, make([]bookHistory, pairCount))
	}
	return m
}

func computeRatio(first, second float64) float64 { return max(first/second, second/first) }

func (m *safetyModel) recordBook(vendor, pairIndex int, quote *market.Quote) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	book := &m.books[vendor][pairIndex]
	previous := book.servedBook
	book.Quote = *quote
	book.servedAt = time.Now()
	if quote.Bid != previous.Bid || quote.Ask != previous.Ask {
		book.path = append(book.path, servedPrices{book.servedAt, quote.Bid, quote.Ask})
	}
	if !previous.IsListed() {
		book.visitedBids = map[float64]bool{}
		book.recentOrders = []time.Time{book.servedAt}
		book.firstServedAt = book.servedAt
		book.priceChangedAt = book.servedAt
	} else if computeRatio(quote.Bid, previous.Bid) > minDissentRatio {
		book.firstJumpAt = cmp.Or(book.firstJumpAt, book.servedAt)
		book.lastJumpAt = book.servedAt
	}

	values := [4]float64{quote.Bid, quote.Ask, quote.BidSize, quote.AskSize}
	isRepeated := slices.Contains(book.recentBooks, values)
	if !isRepeated {
		book.recentBooks = append(book.recentBooks[max(0, len(book.recentBooks)+1-recentBookCount):], values)
	}
	if previous.IsListed() {
		book.recordChange(&previous, isRepeated, m)
	}
}

func (b *bookHistory) recordChange(previous *servedBook, isRepeated bool, model *safetyModel) {
	hasNewOrder := b.BidSize > previous.BidSize || b.AskSize > previous.AskSize
	if b.Bid != previous.Bid || b.Ask != previous.Ask {
		hasNewOrder = b.Bid > previous.Bid || b.Ask < previous.Ask
		if !isRepeated {
			b.priceChangedAt = previous.servedAt
		}
	}
	if !hasNewOrder {
		return
	}

	b.possibleOrderAt = previous.servedAt
	switch {
	case computeRatio(b.Bid+b.Ask, previous.Bid+previous.Ask) > 1+maxErrorBps/1e4 && b.visitedBids[b.Bid]:
		// This may be the end of an outlier.
		b.orderedAt = time.Time{}
	case !isRepeated:
		b.recentOrders = append(b.recentOrders[max(0, len(b.recentOrders)-recentBookCount):], previous.servedAt)
		b.previousOrderAt, b.orderedAt = b.orderedAt, previous.servedAt
		b.orderCount++
		recentInterval := b.orderedAt.Sub(b.recentOrders[0]) / time.Duration(len(b.recentOrders)-1)
		b.usualSilence = max(model.period*4/5, model.silenceFactor*min(recentInterval, b.orderedAt.Sub(b.firstServedAt)/b.orderCount))
	}
	b.visitedBids[previous.Bid] = true
}

// bookSet has the books of one pair.
type bookSet []servedBook

func (m *safetyModel) listBooks(pairIndex int, vendors []int) bookSet {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	books := make(bookSet, len(vendors))
	for index, vendor := range vendors {
		books[index] = m.books[vendor][pairIndex].servedBook
	}
	return books
}

func (s bookSet) findMedian() float64 {
	sides := make([]float64, 0, 2*len(s))
	for index := range s {
		sides = append(sides, s[index].Bid, s[index].Ask)
	}
	slices.Sort(sides)
	return (sides[len(s)-1] + sides[len(s)]) / 2
}

// boundsPrice reports whether two bids and two asks keep price within errorBps. It omits the books without an order since orderedSince.
func (s bookSet) boundsPrice(price, errorBps float64, orderedSince time.Time) bool {
	bidCount, askCount := s.countNearSides(price, errorBps, orderedSince)
	return min(bidCount, askCount) >= 2
}

func (s bookSet) countNearSides(price, errorBps float64, orderedSince time.Time) (bidCount, askCount int) {
	for index := range s {
		book := &s[index]
		if book.possibleOrderAt.Before(orderedSince) && book.lastJumpAt.Before(orderedSince) {
			continue
		}
		if price <= book.Bid*(1+errorBps/1e4) {
			bidCount++
		}
		if price >= book.Ask*(1-errorBps/1e4) {
			askCount++
		}
	}
	return bidCount, askCount
}

// findEvidenceStart returns the time from which an order is evidence for price. After a dissenting jump, earlier ones may have frozen.
func (s bookSet) findEvidenceStart(price float64, getJump func(*servedBook) time.Time) time.Time {
	start := time.Now().Add(-maxOrderAge)
	for index := range s {
		if book := &s[index]; computeRatio((book.Bid+book.Ask)/2, price) > minDissentRatio && getJump(book).After(start) {
			start = getJump(book)
		}
	}
	return start
}

// isAgreed is false if one book has left another behind, as last trades often do.
func (s bookSet) isAgreed() bool {
	bid, ask := s[0].Bid, s[0].Ask
	for index := range s {
		bid = max(bid, s[index].Bid)
		ask = min(ask, s[index].Ask)
	}
	return bid < ask*maxAgreedRatio
}

// hasSafePrice reports whether the books of s, which are right, bound their median. allBooks adds those of faulty vendors.
func (s bookSet) hasSafePrice(allBooks bookSet) bool {
	median := s.findMedian()
	start := allBooks.findEvidenceStart(median, func(book *servedBook) time.Time { return book.lastJumpAt })
	for _, book := range allBooks {
		// Until the vendor's next order, its return from a jump may be the outlier.
		if book.possibleOrderAt.Before(book.lastJumpAt) && book.lastJumpAt.After(start) {
			start = book.lastJumpAt
		}
	}
	hasRecentPrice := computeRatio(median, 1) <= 1.01
	var active bookSet
	// A book that has stopped may show a freeze of all vendors, unless another has had an order since.
	var stoppedAt, orderedAt time.Time
	for _, book := range s {
		// A book may have frozen before another one moved.
		validAt := book.orderedAt.Add(-book.unobservedTime - time.Second)
		isSuperseded := slices.ContainsFunc(allBooks, func(other servedBook) bool {
			return other.Quote != book.Quote && other.hasMovedAway(median, maxErrorBps-safetyMarginBps, validAt)
		})
		// One order after a dissent may be an error of a frozen book.
		hasOrders := !book.orderedAt.Before(start) && (time.Since(start) >= maxOrderAge || !book.previousOrderAt.Before(start))
		switch deadline := book.orderedAt.Add(book.usualSilence); {
		case time.Now().Before(deadline) && hasOrders && !isSuperseded:
			active = append(active, book)
			hasRecentPrice = hasRecentPrice || time.Since(book.priceChangedAt) <= maxPriceAge
			if book.orderedAt.After(orderedAt) {
				orderedAt = book.orderedAt
			}
		case deadline.After(stoppedAt) && !time.Now().Before(deadline) && book.usualSilence < maxOrderAge:
			stoppedAt = deadline
		}
	}
	return hasRecentPrice && s.isAgreed() && !orderedAt.Before(stoppedAt) && active.boundsPrice(median, maxErrorBps-safetyMarginBps, start)
}

// listBusyBooks returns the present books of vendors by pair, for markets in which every book has recent orders.
func (b *bookTest) listBusyBooks(vendors []int) []bookSet {
	books := make([]bookSet, len(b.pairs))
	for _, vendor := range vendors {
		for index, quote := range b.market.NewView(vendor, 0).ComputeQuotes(time.Now()) {
			now := time.Now()
			book := servedBook{Quote: quote, orderedAt: now, possibleOrderAt: now, priceChangedAt: now, usualSilence: maxOrderAge}
			books[index] = append(books[index], book)
		}
	}
	return books
}

// requireSafeOrUnpriced accepts orders since the first jump of a flapping vendor.
func (s bookSet) requireSafeOrUnpriced(t *testing.T, price chain.Price) {
	if price == chain.NoPrice {
		return
	}
	// A book that froze before a rise still bounds the price from below, and one that froze before a fall from above.
	countSidesSinceJump := func(isRise bool) (bidCount, askCount int) {
		start := s.findEvidenceStart(price.Float64(), func(book *servedBook) time.Time {
			return map[bool]time.Time{isRise: book.firstJumpAt}[book.Bid > price.Float64()]
		})
		// A stream dates an order at its message, one step after servedBook.orderedAt.
		return s.countNearSides(price.Float64(), maxErrorBps, start.Add(-committeeStep))
	}
	bidCount, _ := countSidesSinceJump(false)
	if _, askCount := countSidesSinceJump(true); min(bidCount, askCount) < 2 {
		require.Failf(t, "unsafe price", "expected no_price at %s, got %s from %+v", time.Now(), price, s)
	}
}

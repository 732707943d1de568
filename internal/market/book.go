package market

import (
	"math"
	"time"
)

// Trades per day of Binance's 400 busiest markets.
const (
	maxDailyTrades    = 2_091_582
	medianDailyTrades = 33_393
	minDailyTrades    = 2_268
)

const (
	// sizeChangesPerTrade is that of BTC and ETH in the Binance recording.
	sizeChangesPerTrade = 3
	// minHalfSpread belongs to the busiest market. Spreads grow as the rate to the power of -spreadExponent.
	minHalfSpread  = 0.5e-4
	spreadExponent = 0.35
	// slotsPerEvent is the mean number of an eventClock's slots between events.
	slotsPerEvent = 8
	// An eventClock's intensity changes every burstSlots, and again every regimeMs.
	burstSlots = 64
	regimeMs   = 30_000
)

// venues holds the share of the busiest venue's rates and the multiple of its spreads, by vendor modulo 5.
var venues = [...]struct{ rate, spread float64 }{{1, 1}, {1.0 / 5, 1.5}, {1.0 / 40, 2.5}, {1.0 / 5, 1.5}, {1.0 / 40, 2.5}}

// eventClock is a bursty point process whose last event before any instant is found in O(1).
type eventClock struct {
	random key
	slotMs int64
}

func newEventClock(random key, eventsPerSecond float64) eventClock {
	return eventClock{random, max(1, int64(1000/(slotsPerEvent*eventsPerSecond)))}
}

// drawIntensity has a mean of 1.
func drawIntensity(random key) float64 {
	switch draw := random.toUniform(); {
	case draw < 0.3:
		return 0.16
	case draw < 0.8:
		return 0.8
	}
	return 2.76
}

// findLastEvent returns the last event at or before atMs, and an instant before which there is no other.
func (c eventClock) findLastEvent(atMs int64) (eventMs, untilMs int64) {
	untilMs = (atMs/c.slotMs + 1) * c.slotMs
	slots, bursts, regimes := c.random.derive(0), c.random.derive(1), c.random.derive(2)
	for slot := atMs / c.slotMs; ; slot-- {
		draw := slots.derive(uint64(slot))
		intensity := drawIntensity(bursts.derive(uint64(slot/burstSlots))) * drawIntensity(regimes.derive(uint64(slot*c.slotMs/regimeMs)))
		if draw.toUniform()*slotsPerEvent >= intensity {
			continue
		}
		if eventMs = slot*c.slotMs + int64(uint64(draw.derive(0))%uint64(c.slotMs)); eventMs <= atMs {
			return eventMs, untilMs
		}
		untilMs = eventMs
	}
}

// bookModel implements ModelBook. A pair's true price follows the walk only at that pair's events.
// A venue moves its book when the true price leaves a band as wide as half its spread.
type bookModel struct {
	seed       key
	walk       *walk
	pairs      []bookPair
	maxQuietMs int64
}

type bookPair struct {
	tradesPerSecond, halfSpread float64
	moves                       eventClock
}

func newBookModel(seed key, prices *walk, activity float64, maxQuietMs int64) *bookModel {
	b := &bookModel{seed: seed, walk: prices, pairs: make([]bookPair, len(prices.basePrices)), maxQuietMs: maxQuietMs}
	for index := range b.pairs {
		// The rates are log-normal on each side of the median, and descend with the index. The first is the busiest.
		deviation, dailyTrades := math.Sqrt2*math.Erfinv(1-2*(float64(index)+0.5)/float64(len(b.pairs))), float64(maxDailyTrades)
		if deviation < 0 {
			dailyTrades = minDailyTrades
		}
		if index > 0 {
			dailyTrades = medianDailyTrades * math.Pow(dailyTrades/medianDailyTrades, min(1, math.Abs(deviation)/3))
		}
		pair := bookPair{tradesPerSecond: activity * dailyTrades / 86400, halfSpread: minHalfSpread}
		if !prices.isPegged[index] {
			pair.halfSpread *= math.Pow(maxDailyTrades/dailyTrades, spreadExponent)
		}
		pair.moves = newEventClock(seed.derive(streamMoves).derive(uint64(index)), pair.tradesPerSecond)
		b.pairs[index] = pair
	}
	return b
}

// computePrice returns the true price of a pair without jumps, and an instant before which it is constant.
func (b *bookModel) computePrice(index int, atMs int64) (price float64, untilMs int64) {
	moveMs, untilMs := b.pairs[index].moves.findLastEvent(atMs)
	var prices [1]float64
	b.walk.computePrices(prices[:], index, uint64(moveMs/tickMs))
	return prices[0], untilMs
}

func (b *bookModel) computeTruePrices(prices, factors []float64, at time.Time) {
	for index := range prices {
		price, _ := b.computePrice(index, at.UnixMilli())
		prices[index] = price * factors[index]
	}
}

// bookState is a quote that holds from fromMs until untilMs, while the jump factor is constant.
type bookState struct {
	fromMs, untilMs int64
	factor          float64
	quote           Quote
}

func (b *bookModel) computeQuotes(view *View, at time.Time) {
	if view.books == nil {
		view.books = make([]bookState, len(b.pairs))
	}
	atMs := at.UnixMilli()
	for index := range view.books {
		state, factor := &view.books[index], view.factors[index]
		if atMs < state.fromMs || atMs >= state.untilMs || factor != state.factor {
			*state = b.computeState(view.vendor, index, factor, atMs)
		}
		view.quotes[index] = state.quote
		view.quotes[index].TimestampMs = atMs
	}
}

func (b *bookModel) computeState(vendor, index int, factor float64, atMs int64) bookState {
	venue, pair := venues[vendor%len(venues)], &b.pairs[index]
	random := b.seed.derive(streamBooks).derive(uint64(vendor)).derive(uint64(index))
	computeBook := func(atMs int64) (bid, ask float64, untilMs int64) {
		price, untilMs := b.computePrice(index, atMs)
		price, halfSpread := limitPrice(price*factor), pair.halfSpread*venue.spread
		phase := random.toUniform()
		center := math.Exp((math.Round(math.Log(price)/halfSpread+phase) - phase) * halfSpread)
		tickSize := math.Pow(10, math.Floor(math.Log10(center*halfSpread)))
		return math.Round(center*(1-halfSpread)/tickSize) * tickSize, math.Round(center*(1+halfSpread)/tickSize) * tickSize, untilMs
	}
	bid, ask, bookUntilMs := computeBook(atMs)
	sizeMs, sizeUntilMs := newEventClock(random.derive(1), sizeChangesPerTrade*venue.rate*pair.tradesPerSecond).findLastEvent(atMs)
	if b.maxQuietMs > 0 {
		forcedMs := atMs - (atMs+int64(random.derive(4)>>32))%b.maxQuietMs
		sizeMs, sizeUntilMs = max(sizeMs, forcedMs), min(sizeUntilMs, forcedMs+b.maxQuietMs)
	}
	tradeMs, tradeUntilMs := newEventClock(random.derive(2), venue.rate*pair.tradesPerSecond).findLastEvent(atMs)
	last, tradeAsk, _ := computeBook(tradeMs)
	if random.derive(3).derive(uint64(tradeMs))%2 == 0 {
		last = tradeAsk
	}
	revision := random.derive(uint64(sizeMs)).derive(math.Float64bits(bid)).derive(math.Float64bits(ask))
	quote := Quote{Bid: bid, Ask: ask, Last: last, BidSize: float64(1+revision%100_000) / 100, AskSize: float64(1+revision>>32%100_000) / 100, revision: uint64(revision)}
	return bookState{fromMs: atMs, untilMs: min(bookUntilMs, sizeUntilMs, tradeUntilMs), factor: factor, quote: quote}
}

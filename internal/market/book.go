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
	// maxRank is the distance of the busiest and of the quietest market from the median, in standard deviations.
	maxRank = 3
)

const (
	// sizeChangesPerTrade is that of BTC and ETH in the Binance recording.
	sizeChangesPerTrade = 3
	// minHalfSpread belongs to the busiest market. Narrow spreads grow as the rate to the power of -spreadExponent.
	minHalfSpread  = 0.5e-4
	spreadExponent = 0.35
)

// The logarithm of a wide spread is normal, with one term for the pair's rank and one for the vendor. Together with the narrow
// books the median spread is 29 bps and a quarter exceed 80 bps, as among Bybit's 384 USDT markets of October 2023.
const (
	medianWideHalfSpread = 23e-4
	pairSpreadDeviation  = 0.9
	venueSpreadDeviation = 0.9
)

// venue holds the share of the busiest venue's rates, and the multiple of its narrow spreads.
type venue struct {
	rate, spread float64
	// maxWideHalfSpread is 0 if all books are narrow.
	maxWideHalfSpread float64
}

// Only a thin venue has books above 100 bps, which alone set no price. KindVendorSpread makes wider ones.
var (
	busyVenue   = venue{1, 1, 0}
	mediumVenue = venue{1.0 / 5, 1.5, 45e-4}
	thinVenue   = venue{1.0 / 40, 2.5, 94e-4}
	// venues is indexed by vendor modulo 5.
	venues = [...]venue{busyVenue, mediumVenue, thinVenue, mediumVenue, thinVenue}
)

// bookModel implements ModelBook. A pair's true price follows the walk only at that pair's events.
// A venue moves its book when the true price leaves a band as wide as half its spread.
type bookModel struct {
	seed       key
	walk       *walk
	pairs      []bookPair
	maxQuietMs int64
}

type bookPair struct {
	tradesPerSecond float64
	// narrowHalfSpread is that of the busiest venue. wideHalfSpread is the median of the others, or 0 if all books are narrow.
	narrowHalfSpread, wideHalfSpread float64
	moves                            eventClock
}

func newBookModel(seed key, prices *walk, config *Config) *bookModel {
	b := &bookModel{seed: seed, walk: prices, pairs: make([]bookPair, len(prices.basePrices)), maxQuietMs: int64(config.MaxQuietMs)}
	for index := range b.pairs {
		rank := computeRank(index, len(b.pairs))
		dailyTrades := computeDailyTrades(rank)
		pair := bookPair{narrowHalfSpread: minHalfSpread}
		if prices.isPegged[index] {
			// Only its sizes show that a pegged book is live, and no listed stablecoin is among the quietest markets.
			dailyTrades = max(dailyTrades, medianDailyTrades)
		} else {
			pair.narrowHalfSpread *= math.Pow(maxDailyTrades/dailyTrades, spreadExponent)
		}
		if !prices.isPegged[index] && config.Spreads == SpreadsReal {
			pair.wideHalfSpread = medianWideHalfSpread * math.Exp(-pairSpreadDeviation*rank)
		}

		pair.tradesPerSecond = config.Activity * dailyTrades / 86400
		pair.moves = newEventClock(seed.derive(streamMoves).derive(uint64(index)), pair.tradesPerSecond)
		b.pairs[index] = pair
	}
	return b
}

// computeRank returns a quantile of the standard normal distribution, which descends from maxRank at index 0.
func computeRank(index, pairCount int) float64 {
	if index == 0 {
		return maxRank
	}
	rank := math.Sqrt2 * math.Erfinv(1-2*(float64(index)+0.5)/float64(pairCount))
	return min(max(rank, -maxRank), maxRank)
}

// computeDailyTrades is log-normal on each side of the median.
func computeDailyTrades(rank float64) float64 {
	extreme := float64(maxDailyTrades)
	if rank < 0 {
		extreme = minDailyTrades
	}
	return medianDailyTrades * math.Pow(extreme/medianDailyTrades, math.Abs(rank)/maxRank)
}

// computePrice returns the true price of a pair without jumps.
func (b *bookModel) computePrice(index int, atMs int64) float64 {
	moveMs := b.pairs[index].moves.findLastEvent(atMs)
	var prices [1]float64
	b.walk.computePrices(prices[:], index, uint64(moveMs/tickMs))
	return prices[0]
}

func (b *bookModel) computeTruePrices(prices, factors []float64, at time.Time) {
	for index := range prices {
		prices[index] = b.computePrice(index, at.UnixMilli()) * factors[index]
	}
}

// bookState caches one vendor's quote of one pair. While the jump factor is constant, each part holds throughout its interval.
type bookState struct {
	priceInterval, tradeInterval, sizeInterval eventInterval
	factor                                     float64
	quote                                      Quote

	random          key
	geometry        bookGeometry
	tradesPerSecond float64
}

func (b *bookModel) newBookStates(vendor int) []bookState {
	quoting := venues[vendor%len(venues)]
	states := make([]bookState, len(b.pairs))
	for index := range states {
		random := b.seed.derive(streamBooks).derive(uint64(vendor)).derive(uint64(index))
		states[index] = bookState{
			random:          random,
			geometry:        newBookGeometry(random, quoting, &b.pairs[index]),
			tradesPerSecond: quoting.rate * b.pairs[index].tradesPerSecond,
		}
	}
	return states
}

func (b *bookModel) computeQuotes(view *View, at time.Time) {
	if view.books == nil {
		view.books = b.newBookStates(view.vendor)
	}
	atMs := at.UnixMilli()
	for index := range view.books {
		state := &view.books[index]
		b.updateState(state, index, view.factors[index], atMs)
		view.quotes[index] = state.quote
		view.quotes[index].TimestampMs = atMs
	}
}

// bookGeometry places one vendor's book of one pair around a price. Its fields are fractions of the price, except phase.
type bookGeometry struct {
	halfSpread float64
	// maxTickSize, skew and the band's halfSpread/2 leave the price between the bid and the ask.
	maxTickSize, skew float64
	// phase, in [0, 1), shifts the limits of the bands.
	phase float64
}

func newBookGeometry(random key, quoting venue, pair *bookPair) bookGeometry {
	narrow := pair.narrowHalfSpread * quoting.spread
	wide := pair.wideHalfSpread * math.Exp(venueSpreadDeviation*random.derive(5).toNormal())
	halfSpread := max(narrow, min(wide, quoting.maxWideHalfSpread))
	skew := 0.9 * (halfSpread - narrow) * (random.derive(6).toUniform() - 0.5)
	return bookGeometry{halfSpread: halfSpread, maxTickSize: narrow, skew: skew, phase: random.toUniform()}
}

func (g bookGeometry) computeBook(price float64) (bid, ask float64) {
	band := math.Round(math.Log(limitPrice(price))/g.halfSpread+g.phase) - g.phase
	center := math.Exp(band*g.halfSpread + g.skew)
	tickSize := math.Pow(10, math.Floor(math.Log10(center*g.maxTickSize)))
	bid = math.Round(center*(1-g.halfSpread)/tickSize) * tickSize
	ask = math.Round(center*(1+g.halfSpread)/tickSize) * tickSize
	return bid, ask
}

// findSizeInterval returns the interval of constant sizes around atMs. There is a further change every maxQuietMs.
func (b *bookModel) findSizeInterval(state *bookState, atMs int64) eventInterval {
	interval := newEventClock(state.random.derive(1), sizeChangesPerTrade*state.tradesPerSecond).findInterval(atMs)
	if b.maxQuietMs == 0 {
		return interval
	}
	forcedMs := atMs - (atMs+int64(state.random.derive(4)>>32))%b.maxQuietMs
	return eventInterval{max(interval.fromMs, forcedMs), min(interval.untilMs, forcedMs+b.maxQuietMs)}
}

// updateState recomputes the parts of the quote of the pair at index that do not hold at atMs.
func (b *bookModel) updateState(state *bookState, index int, factor float64, atMs int64) {
	hasJumped := factor != state.factor
	state.factor = factor
	quote := &state.quote

	hasMoved := hasJumped || !state.priceInterval.contains(atMs)
	if hasMoved {
		state.priceInterval = b.pairs[index].moves.findInterval(atMs)
		quote.Bid, quote.Ask = state.geometry.computeBook(b.computePrice(index, state.priceInterval.fromMs) * factor)
	}

	if hasJumped || !state.tradeInterval.contains(atMs) {
		state.tradeInterval = newEventClock(state.random.derive(2), state.tradesPerSecond).findInterval(atMs)
		tradeMs := state.tradeInterval.fromMs
		tradeBid, tradeAsk := state.geometry.computeBook(b.computePrice(index, tradeMs) * factor)
		quote.Last = tradeBid
		if state.random.derive(3).derive(uint64(tradeMs))%2 == 0 {
			quote.Last = tradeAsk
		}
	}

	hasResized := !state.sizeInterval.contains(atMs)
	if hasResized {
		state.sizeInterval = b.findSizeInterval(state, atMs)
	}
	if hasMoved || hasResized {
		sizeMs := state.sizeInterval.fromMs
		revision := state.random.derive(uint64(sizeMs)).derive(math.Float64bits(quote.Bid)).derive(math.Float64bits(quote.Ask))
		quote.revision = uint64(revision)
		quote.drawSizes(revision)
	}
}

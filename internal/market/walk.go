package market

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// tickMs is the interval at which the walk and the noise change.
	tickMs = 25
	// walkLevels makes the walk Brownian within 2^22 ticks (29 hours), and stationary beyond.
	walkLevels   = 22
	volatilityMs = 30_000
)

// walk is a geometric Brownian motion of each pair that is not pegged.
type walk struct {
	random        key
	tickDeviation float64
	basePrices    []float64
	isPegged      []bool
}

func newWalk(seed key, volatilityBps float64, isPegged []bool) *walk {
	w := &walk{
		random:        seed.derive(streamWalk),
		tickDeviation: volatilityBps / 1e4 * math.Sqrt(float64(tickMs)/volatilityMs),
		isPegged:      isPegged,
	}
	for index := range isPegged {
		w.basePrices = append(w.basePrices, getListing(index).basePrice)
	}
	return w
}

func getTick(at time.Time) uint64 { return uint64(at.UnixMilli() / tickMs) }

// computePrices overwrites prices with those of the pairs from firstIndex on. It evaluates Lévy's
// construction: a line between two random endpoints, plus one random triangle per level.
func (w *walk) computePrices(prices []float64, firstIndex int, tick uint64) {
	clear(prices)
	addTerm := func(level, position uint64, weight float64) {
		term := w.random.derive(level).derive(position)
		for offset := range prices {
			prices[offset] += weight * term.derive(uint64(firstIndex+offset)).toNormal()
		}
	}
	for level := uint64(1); level <= walkLevels; level++ {
		width := float64(uint64(1) << level)
		phase := float64(tick%(1<<level)) / width
		addTerm(level, tick>>level, w.tickDeviation*math.Sqrt(width)*min(phase, 1-phase))
		if level == walkLevels {
			addTerm(0, tick>>level, w.tickDeviation*math.Sqrt(width/2)*(1-phase))
			addTerm(0, tick>>level+1, w.tickDeviation*math.Sqrt(width/2)*phase)
		}
	}
	for offset, logReturn := range prices {
		prices[offset] = w.basePrices[firstIndex+offset]
		if !w.isPegged[firstIndex+offset] {
			prices[offset] *= math.Exp(logReturn)
		}
	}
}

// noiseModel implements ModelNoise.
type noiseModel struct {
	seed  key
	walk  *walk
	noise float64
	// last serves a burst of requests within one tick.
	last atomic.Pointer[tickPrices]
}

type tickPrices struct {
	tick   uint64
	prices []float64
}

func (n *noiseModel) getWalk(tick uint64) []float64 {
	last := n.last.Load()
	if last == nil || last.tick != tick {
		last = &tickPrices{tick, make([]float64, len(n.walk.basePrices))}
		n.walk.computePrices(last.prices, 0, tick)
		n.last.Store(last)
	}
	return last.prices
}

func (n *noiseModel) computeTruePrices(prices, factors []float64, at time.Time) {
	for index, price := range n.getWalk(getTick(at)) {
		prices[index] = price * factors[index]
	}
}

func (n *noiseModel) computeQuotes(view *View, at time.Time) {
	tick := getTick(at)
	atMs := at.UnixMilli()
	noise := n.seed.derive(uint64(view.vendor)).derive(view.node).derive(tick).derive(streamNoise)
	sizes := n.seed.derive(streamSizes).derive(uint64(view.vendor)).derive(tick)
	for index, price := range n.getWalk(tick) {
		price = limitPrice(price * view.factors[index])
		if !n.walk.isPegged[index] && !view.omitsNoise {
			price *= 1 + n.noise*noise.derive(uint64(index)).toNormal()
		}

		quote := &view.quotes[index]
		*quote = Quote{Bid: price, Ask: price, Last: price, BidSize: 1, AskSize: 1, TimestampMs: atMs, revision: tick}
		if n.walk.isPegged[index] {
			// A constant price is no evidence that a market is live, so a pegged pair is a book whose sizes change.
			quote.Bid, quote.Ask = price*(1-minHalfSpread), price*(1+minHalfSpread)
			quote.drawSizes(sizes.derive(uint64(index)))
		}
	}
}

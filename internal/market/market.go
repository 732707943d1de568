package market

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/chain"
)

const (
	// tickMs is the interval at which true prices and noise change.
	tickMs = 25
	// walkLevels makes the walk Brownian within 2^22 ticks (29 hours), and stationary beyond.
	walkLevels   = 22
	volatilityMs = 30_000
)

var minPrice, maxPrice = chain.MinPrice.Float64(), chain.MaxPrice.Float64()

// Market computes true prices and quotes. It is safe for concurrent use.
type Market struct {
	config   Config
	seed     key
	listings []listing
	isPegged []bool
	faults   []*scheduledFault
	// lastWalk serves a burst of requests within one tick.
	lastWalk atomic.Pointer[walk]
}

// walk holds the prices of one tick, without jumps.
type walk struct {
	tick   uint64
	prices []float64
}

// New validates config.
func New(config Config) (*Market, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	m := &Market{
		config:   config,
		seed:     key(config.Seed).derive(0),
		listings: make([]listing, config.Pairs),
		isPegged: selectPeggedPairs(config.Pairs, config.countPeggedPairs()),
	}
	for index := range m.listings {
		m.listings[index] = getListing(index)
	}
	for _, fault := range config.Faults {
		m.faults = append(m.faults, &scheduledFault{Fault: fault, pairIndexes: m.selectPairs(&fault)})
	}
	return m, nil
}

// TruePrices returns the price of each of Pairs(config.Pairs) at an instant.
func (m *Market) TruePrices(at time.Time) []chain.Price {
	values := m.computeTruePrices(nil, at)
	prices := make([]chain.Price, len(values))
	for index, value := range values {
		// computeTruePrices returns only values in range.
		prices[index], _ = chain.PriceFromFloat(value)
	}
	return prices
}

// computeTruePrices overwrites and returns prices.
func (m *Market) computeTruePrices(prices []float64, at time.Time) []float64 {
	prices = append(prices[:0], m.getWalk(getTick(at))...)
	for _, fault := range m.faults {
		if fault.Kind != KindPriceJump || at.Before(fault.Start) {
			continue
		}
		factor := fault.Factor
		if elapsed := at.Sub(fault.Start); elapsed < fault.Duration.Duration {
			factor = math.Pow(factor, float64(elapsed)/float64(fault.Duration.Duration))
		}
		for _, index := range fault.pairIndexes {
			prices[index] *= factor
		}
	}
	for index, price := range prices {
		prices[index] = min(max(price, minPrice), maxPrice)
	}
	return prices
}

func getTick(at time.Time) uint64 { return uint64(at.UnixMilli() / tickMs) }

// getWalk evaluates Lévy's construction of Brownian motion: a line between two random endpoints,
// plus one random triangle per level.
func (m *Market) getWalk(tick uint64) []float64 {
	if last := m.lastWalk.Load(); last != nil && last.tick == tick {
		return last.prices
	}
	tickDeviation := m.config.VolatilityBps / 1e4 * math.Sqrt(float64(tickMs)/volatilityMs)
	prices := make([]float64, len(m.listings))
	addTerm := func(level, position uint64, weight float64) {
		term := m.seed.derive(streamWalk).derive(level).derive(position)
		for index := range prices {
			prices[index] += weight * term.derive(uint64(index)).toNormal()
		}
	}
	for level := uint64(1); level <= walkLevels; level++ {
		width := float64(uint64(1) << level)
		phase := float64(tick%(1<<level)) / width
		addTerm(level, tick>>level, tickDeviation*math.Sqrt(width)*min(phase, 1-phase))
		if level == walkLevels {
			addTerm(0, tick>>level, tickDeviation*math.Sqrt(width/2)*(1-phase))
			addTerm(0, tick>>level+1, tickDeviation*math.Sqrt(width/2)*phase)
		}
	}
	for index, logReturn := range prices {
		if prices[index] = m.listings[index].basePrice; !m.isPegged[index] {
			prices[index] *= math.Exp(logReturn)
		}
	}
	m.lastWalk.Store(&walk{tick, prices})
	return prices
}

// selectPairs returns the sorted indexes of the pairs that a freeze or a jump affects.
func (m *Market) selectPairs(fault *Fault) []int {
	var candidates []int
	switch fault.Kind {
	case KindVendorFreeze:
		candidates = m.seed.derive(streamFrozenPairs).toPermutation(len(m.listings))
	case KindPriceJump:
		candidates = m.seed.derive(streamJumpPairs).toPermutation(len(m.listings))
		candidates = slices.DeleteFunc(candidates, func(index int) bool { return m.isPegged[index] != fault.Pegged })
	default:
		return nil
	}
	selected := candidates[:max(1, int(math.Round(cmp.Or(fault.PairFraction, 1)*float64(len(candidates)))))]
	slices.Sort(selected)
	return selected
}

// IsPegged reports whether the pair at pairIndex is constant except for jumps.
func (m *Market) IsPegged(pairIndex int) bool { return m.isPegged[pairIndex] }

// FaultPairs returns the indexes of the pairs that the freeze or jump config.Faults[faultIndex] affects.
func (m *Market) FaultPairs(faultIndex int) []int {
	return slices.Clone(m.faults[faultIndex].pairIndexes)
}

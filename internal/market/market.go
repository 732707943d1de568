package market

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// model is a market without faults. factors holds what the price jumps have multiplied each pair by.
type model interface {
	// computeTruePrices overwrites prices.
	computeTruePrices(prices, factors []float64, at time.Time)
	// computeQuotes overwrites view.quotes, given view.factors.
	computeQuotes(view *View, at time.Time)
}

// vendor describes one source of quotes.
type vendor struct {
	name string
	// protocol is the vendor's stream protocol, or empty if FeedConfig must poll it.
	protocol string
	// shapeIndex selects the HTTP API that FeedConfig polls.
	shapeIndex int
	lag        time.Duration
	quotesUSDT bool
	// pairs is nil if the vendor lists every pair.
	pairs []string
	// log is nil unless the vendor streams recorded messages.
	log *messageLog
}

// Market computes true prices and quotes. It is safe for concurrent use.
type Market struct {
	config   Config
	seed     key
	model    model
	pairs    []string
	isPegged []bool
	vendors  []vendor
	// probeIndex is -1 without a probe.
	probeIndex int
	faults     []*scheduledFault
	// readClock returns the vendors' time.
	readClock func() time.Time
}

// newMonotonicClock returns a clock that starts at origin, and ignores later steps of the wall clock.
func newMonotonicClock(origin time.Time) func() time.Time {
	startedAt := time.Now()
	return func() time.Time { return origin.Round(0).Add(time.Since(startedAt)) }
}

// New validates config and reads its recordings.
func New(config Config) (*Market, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	m := &Market{config: config, seed: key(config.Seed).derive(0), probeIndex: -1, readClock: time.Now}
	if config.MonotonicClock {
		m.readClock = newMonotonicClock(time.Now())
	}

	if len(config.Recordings) == 0 {
		m.generate()
	} else if err := m.loadRecordings(); err != nil {
		return nil, err
	}
	for index, fault := range config.Faults {
		pairIndexes, err := m.selectPairs(&fault)
		if err := cmp.Or(err, checkVendorIndexes("vendors", fault.Vendors, len(m.vendors))); err != nil {
			return nil, fmt.Errorf("fault[%d]: %w", index, err)
		}
		m.faults = append(m.faults, newScheduledFault(fault, m.seed.derive(streamFault).derive(uint64(index)), pairIndexes))
	}
	return m, nil
}

func (m *Market) generate() {
	m.pairs = Pairs(m.config.Pairs)
	m.isPegged = selectPeggedPairs(m.config.Pairs, m.config.countPeggedPairs())
	m.vendors = m.config.listVendors()
	prices := newWalk(m.seed, m.config.VolatilityBps, m.isPegged)
	if m.config.Model == ModelBook {
		m.model = newBookModel(m.seed, prices, &m.config)
	} else {
		m.model = &noiseModel{seed: m.seed, walk: prices, noise: m.config.NoiseBps / 1e4}
	}
	for index, isPegged := range m.isPegged {
		if m.config.Probe && !isPegged {
			m.probeIndex = index
		}
	}
}

// selectAPI takes a valid element of Config.APIs.
func (v *vendor) selectAPI(name string, pairCount int) {
	v.shapeIndex, v.protocol = findShape(name), ""
	if slices.ContainsFunc(dialects, func(spoken dialect) bool { return spoken.protocol == name }) {
		v.protocol = name
	}
	if shapes[v.shapeIndex].currencies != nil {
		v.pairs = slices.DeleteFunc(Pairs(pairCount), func(pair string) bool { return !isCurrencyPair(pair) })
	}
}

// listVendors returns the generated vendors. Without c.APIs, vendor v has HTTP API v modulo 4 and stream protocol v modulo 5.
func (c Config) listVendors() []vendor {
	vendors := make([]vendor, c.Vendors)
	for index := range vendors {
		vendors[index] = vendor{
			name: fmt.Sprintf("vendor-%d", index), protocol: dialects[index%defaultDialectCount].protocol,
			shapeIndex: index % defaultShapeCount, quotesUSDT: slices.Contains(c.USDTVendors, index),
		}
		if len(c.APIs) > 0 {
			vendors[index].selectAPI(c.APIs[index%len(c.APIs)], c.Pairs)
		}
		if c.Model == ModelBook {
			fraction := (1 + key(c.Seed).derive(streamLag).derive(uint64(index)).toUniform()) / 2
			vendors[index].lag = time.Duration(fraction*float64(c.LagMs)) * time.Millisecond
		}
	}
	return vendors
}

// Pairs returns the market's pairs. The caller must not change them.
func (m *Market) Pairs() []string { return m.pairs }

// CountVendors returns the number of vendors.
func (m *Market) CountVendors() int { return len(m.vendors) }

// TruePrices returns the price of each of m.Pairs() at an instant.
func (m *Market) TruePrices(at time.Time) []chain.Price {
	prices := make([]chain.Price, len(m.pairs))
	for index, value := range m.computeTruePrices(at) {
		prices[index], _ = chain.PriceFromFloat(limitPrice(value))
	}
	return prices
}

var minPrice, maxPrice = chain.MinPrice.Float64(), chain.MaxPrice.Float64()

func limitPrice(price float64) float64 { return min(max(price, minPrice), maxPrice) }

func (m *Market) computeTruePrices(at time.Time) []float64 {
	prices := make([]float64, len(m.pairs))
	factors := make([]float64, len(m.pairs))
	m.computeJumpFactors(factors, at)
	m.model.computeTruePrices(prices, factors, at)
	if m.probeIndex >= 0 {
		prices[m.probeIndex] = getProbePrice(at) * factors[m.probeIndex]
	}
	return prices
}

// computeJumpFactors overwrites factors with the product of each pair's jumps until an instant.
func (m *Market) computeJumpFactors(factors []float64, at time.Time) {
	for index := range factors {
		factors[index] = 1
	}
	for _, fault := range m.faults {
		if fault.Kind != KindPriceJump || at.Before(fault.Start) {
			continue
		}
		factor := fault.Factor
		if elapsed := at.Sub(fault.Start); elapsed < fault.Duration.Duration {
			factor = math.Pow(factor, float64(elapsed)/float64(fault.Duration.Duration))
		}
		for _, index := range fault.pairIndexes {
			factors[index] *= factor
		}
	}
}

// selectPairs returns the sorted indexes of the pairs that a fault affects.
func (m *Market) selectPairs(fault *Fault) (selected []int, err error) {
	for _, pair := range fault.Pairs {
		normalized, _ := chain.NormalizePair(pair)
		index := slices.Index(m.pairs, normalized)
		if index < 0 {
			return nil, fmt.Errorf("pairs has %.50q, which the market does not list", pair)
		}
		selected = append(selected, index)
	}
	if selected == nil {
		candidates := m.seed.derive(streamFrozenPairs).toPermutation(len(m.pairs))
		if fault.Kind == KindPriceJump || fault.Kind == KindVendorDispersion {
			candidates = m.seed.derive(streamJumpPairs).toPermutation(len(m.pairs))
			candidates = slices.DeleteFunc(candidates, func(index int) bool { return m.isPegged[index] != fault.Pegged })
		}
		if len(candidates) == 0 {
			return nil, fmt.Errorf("pegged is %t, which selects no pair", fault.Pegged)
		}
		selected = candidates[:max(1, int(math.Round(cmp.Or(fault.PairFraction, 1)*float64(len(candidates)))))]
	}
	slices.Sort(selected)
	return slices.Compact(selected), nil
}

// IsPegged reports whether the pair at pairIndex is constant except for jumps.
func (m *Market) IsPegged(pairIndex int) bool { return m.isPegged[pairIndex] }

// FaultPairs returns the indexes of the pairs that config.Faults[faultIndex] affects.
func (m *Market) FaultPairs(faultIndex int) []int {
	return slices.Clone(m.faults[faultIndex].pairIndexes)
}

package market

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

type scheduledFault struct {
	Fault
	pairIndexes []int
	// responseCount is the number of vendor responses that the fault has altered.
	responseCount atomic.Uint64
	freezeOnce    sync.Once
	frozenPrices  []float64
}

func (f *scheduledFault) isActive(vendor int, at time.Time) bool {
	return !at.Before(f.Start) && (f.Duration.Duration == 0 || at.Sub(f.Start) < f.Duration.Duration) && slices.Contains(f.Vendors, vendor)
}

// quoteSet is one response's content, indexed by pair.
type quoteSet struct {
	prices       []float64
	timestampsMs []int64
}

// computeQuotes overwrites quotes with what vendor shows node at an instant.
func (m *Market) computeQuotes(quotes *quoteSet, vendor int, node uint64, at time.Time) {
	quotes.prices, quotes.timestampsMs = m.computeTruePrices(quotes.prices, at), quotes.timestampsMs[:0]
	request := m.seed.derive(uint64(vendor)).derive(node).derive(getTick(at))
	noise := request.derive(streamNoise)
	for index := range quotes.prices {
		quotes.timestampsMs = append(quotes.timestampsMs, at.UnixMilli())
		if !m.isPegged[index] {
			quotes.prices[index] *= 1 + m.config.NoiseBps/1e4*noise.derive(uint64(index)).toNormal()
		}
	}
	var freezes []*scheduledFault
	for faultIndex, fault := range m.faults {
		switch {
		case fault.Kind == KindPriceJump && !at.Before(fault.Start):
			fault.responseCount.Add(1)
		case !fault.isActive(vendor, at):
		case fault.Kind == KindVendorFreeze:
			freezes = append(freezes, fault)
		case fault.Kind == KindVendorBias:
			fault.applyBias(quotes)
		case fault.Kind == KindVendorOutlier:
			fault.applyOutliers(quotes, request.derive(streamOutlier).derive(uint64(faultIndex)))
		}
	}
	// The earliest freeze is applied last, so that nothing changes a frozen quote.
	slices.SortStableFunc(freezes, func(first, second *scheduledFault) int { return second.Start.Compare(first.Start) })
	for _, fault := range freezes {
		m.applyFreeze(fault, quotes)
	}
}

func (f *scheduledFault) applyBias(quotes *quoteSet) {
	for index := range quotes.prices {
		quotes.prices[index] *= 1 + f.BiasBps/1e4
	}
	f.responseCount.Add(1)
}

func (f *scheduledFault) applyOutliers(quotes *quoteSet, random key) {
	hasOutlier := false
	for index := range quotes.prices {
		switch draw := random.derive(uint64(index)).toUniform(); {
		case draw < f.Probability/2:
			quotes.prices[index] *= f.Factor
		case draw < f.Probability:
			quotes.prices[index] /= f.Factor
		default:
			continue
		}
		hasOutlier = true
	}
	if hasOutlier {
		f.responseCount.Add(1)
	}
}

// applyFreeze repeats the true price at the fault's start, identically for every vendor and node.
func (m *Market) applyFreeze(fault *scheduledFault, quotes *quoteSet) {
	fault.freezeOnce.Do(func() { fault.frozenPrices = m.computeTruePrices(nil, fault.Start) })
	for _, index := range fault.pairIndexes {
		quotes.prices[index] = fault.frozenPrices[index]
		if fault.Timestamps == TimestampsFrozen {
			quotes.timestampsMs[index] = fault.Start.UnixMilli()
		}
	}
	fault.responseCount.Add(1)
}

// findOutage returns the first outage of vendor that is active at an instant, or nil.
func (m *Market) findOutage(vendor int, at time.Time) *scheduledFault {
	for _, fault := range m.faults {
		if fault.Kind == KindVendorOutage && fault.isActive(vendor, at) {
			return fault
		}
	}
	return nil
}

package market

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// drawMs is how long one draw of a fault's probability holds for a whole vendor.
const drawMs = 100

// Quote is what a vendor shows of one pair. The zero value is an unlisted pair.
type Quote struct {
	Bid, Ask, BidSize, AskSize float64
	// Last is the price of the last trade.
	Last        float64
	TimestampMs int64
	IsHalted    bool
	// revision changes whenever a stream sends an update, and sequence orders the updates.
	revision uint64
	sequence int64
}

// IsListed reports whether the vendor shows the pair.
func (q *Quote) IsListed() bool { return q.Bid != 0 }

func (q *Quote) scale(factor float64) {
	q.Bid, q.Ask, q.Last = q.Bid*factor, q.Ask*factor, q.Last*factor
}

type scheduledFault struct {
	Fault
	random      key
	pairIndexes []int
	// responseCount is the number of vendor responses and stream steps that the fault has altered.
	responseCount atomic.Uint64
	// frozenQuotes maps a vendor to its []Quote at Start.
	frozenQuotes sync.Map
}

func (f *scheduledFault) isActive(vendor int, at time.Time) bool {
	if at.Before(f.Start) || f.Duration.Duration > 0 && at.Sub(f.Start) >= f.Duration.Duration || !slices.Contains(f.Vendors, vendor) {
		return false
	}
	return f.Probability == 0 || f.Kind == KindVendorOutlier || f.draw(vendor, at) < f.Probability
}

func (f *scheduledFault) draw(vendor int, at time.Time) float64 {
	return f.random.derive(uint64(vendor)).derive(uint64(at.UnixMilli() / drawMs)).toUniform()
}

// View is one vendor's quotes as one node sees them. It is not safe for concurrent use.
type View struct {
	market *Market
	vendor int
	node   uint64
	// omitsNoise makes the quotes equal for all nodes.
	omitsNoise bool
	quotes     []Quote
	factors    []float64
	books      []bookState
}

// NewView returns a view of vendor, which counts from 0.
func (m *Market) NewView(vendor int, node uint64) *View {
	return &View{market: m, vendor: vendor, node: node, quotes: make([]Quote, len(m.pairs)), factors: make([]float64, len(m.pairs))}
}

// ComputeQuotes returns the quote of each pair at an instant, with every fault except outages.
// The next call overwrites the result.
func (v *View) ComputeQuotes(at time.Time) []Quote {
	var active []*scheduledFault
	for _, fault := range v.market.faults {
		if fault.Kind == KindPriceJump && !at.Before(fault.Start) || fault.Kind != KindVendorOutage && fault.isActive(v.vendor, at) {
			active = append(active, fault)
		}
	}
	// The earliest freeze is applied last, so that nothing changes a frozen quote.
	slices.SortStableFunc(active, func(first, second *scheduledFault) int {
		return cmp.Or(cmp.Compare(first.getStage(), second.getStage()), second.Start.Compare(first.Start))
	})
	quotedAt := at
	for _, fault := range active {
		quotedAt = fault.delayTime(v.vendor, quotedAt)
	}
	v.computeHealthyQuotes(quotedAt)
	for _, fault := range active {
		if v.applyFault(fault, at, at.Sub(quotedAt)) {
			fault.responseCount.Add(1)
		}
	}
	return v.quotes
}

func (v *View) computeHealthyQuotes(at time.Time) {
	m := v.market
	at = at.Add(-m.vendors[v.vendor].lag)
	m.computeJumpFactors(v.factors, at)
	m.model.computeQuotes(v, at)
	atMs := at.UnixMilli()
	if m.probeIndex >= 0 {
		price := limitPrice(getProbePrice(at) * v.factors[m.probeIndex])
		v.quotes[m.probeIndex] = Quote{Bid: price, Ask: price, Last: price, BidSize: 1, AskSize: 1, TimestampMs: atMs, revision: uint64(atMs)}
	}
	for index := range v.quotes {
		v.quotes[index].sequence = atMs
	}
}

// getStage orders the faults that replace a quote after those that alter it.
func (f *scheduledFault) getStage() int {
	return slices.Index([]string{KindVendorFreeze, KindVendorHalt, KindVendorClock, KindVendorDelist}, f.Kind)
}

// delayTime returns the instant whose quotes the vendor shows at another.
func (f *scheduledFault) delayTime(vendor int, at time.Time) time.Time {
	switch {
	case f.Kind == KindVendorLag:
		return at.Add(-f.Delay.Duration)
	case f.Kind == KindVendorCache:
		return f.Start.Add(at.Sub(f.Start).Truncate(f.Delay.Duration))
	case f.Kind == KindVendorFlap && f.draw(vendor, at) < 0.5:
		return f.Start.Add(-f.Delay.Duration)
	case f.Kind == KindVendorFlap:
		return f.Start
	}
	return at
}

// applyFault reports whether fault has altered the response. delay is the age that all faults have added.
func (v *View) applyFault(fault *scheduledFault, at time.Time, delay time.Duration) (isAltered bool) {
	var frozen []Quote
	if fault.Kind == KindVendorFreeze || fault.Kind == KindVendorHalt {
		frozen = v.getFrozenQuotes(fault)
	}
	for _, index := range fault.pairIndexes {
		switch quote := &v.quotes[index]; fault.Kind {
		case KindVendorBias:
			quote.scale(1 + fault.BiasBps/1e4)
		case KindVendorOutlier:
			switch draw := fault.random.derive(uint64(v.vendor)).derive(v.node).derive(quote.revision).derive(uint64(index)).toUniform(); {
			case draw < fault.Probability/2:
				quote.scale(fault.Factor)
			case draw < fault.Probability:
				quote.scale(1 / fault.Factor)
			default:
				continue
			}
		case KindVendorSpread:
			ratio, middle := 1+fault.SpreadBps/1e4, (quote.Bid+quote.Ask)/2
			quote.Bid = 2 * middle / (1 + ratio)
			quote.Ask, quote.Last = quote.Bid*ratio, quote.Bid
		case KindVendorLag, KindVendorCache, KindVendorFlap:
			if fault.Timestamps == TimestampsFresh {
				quote.TimestampMs, quote.sequence = min(quote.TimestampMs+delay.Milliseconds(), at.UnixMilli()), at.UnixMilli()
			}
		case KindVendorFreeze, KindVendorHalt:
			live := *quote
			*quote = frozen[index]
			if quote.IsHalted = fault.Kind == KindVendorHalt; fault.Timestamps == TimestampsFresh {
				quote.TimestampMs, quote.revision = live.TimestampMs, live.revision
			}
			quote.sequence = live.sequence
		case KindVendorClock:
			quote.TimestampMs -= fault.Delay.Milliseconds()
		case KindVendorDelist:
			*quote = Quote{}
		}
		isAltered = true
	}
	return isAltered
}

// getFrozenQuotes returns the quotes at the fault's start, identically for every node.
func (v *View) getFrozenQuotes(fault *scheduledFault) []Quote {
	quotes, ok := fault.frozenQuotes.Load(v.vendor)
	if !ok {
		frozen := v.market.NewView(v.vendor, 0)
		frozen.omitsNoise = true
		frozen.computeHealthyQuotes(fault.Start)
		quotes, _ = fault.frozenQuotes.LoadOrStore(v.vendor, frozen.quotes)
	}
	return quotes.([]Quote)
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

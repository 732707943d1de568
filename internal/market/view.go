package market

import (
	"cmp"
	"slices"
	"time"
)

// Quote is what a vendor shows of one pair. The zero value is an unlisted pair.
type Quote struct {
	Bid, Ask, BidSize, AskSize float64
	// Last is the price of the last trade.
	Last        float64
	TimestampMs int64
	// A halted market sends no updates. A cancel-only one matches no orders, but its sizes change.
	IsHalted, IsCancelOnly bool
	// revision changes whenever a stream sends an update, and sequence orders the updates.
	revision uint64
	sequence int64
}

// IsListed reports whether the vendor shows the pair.
func (q *Quote) IsListed() bool { return q.Bid != 0 }

// IsTrading reports whether the vendor matches orders.
func (q *Quote) IsTrading() bool { return !q.IsHalted && !q.IsCancelOnly }

func (q *Quote) drawSizes(random key) {
	q.BidSize = float64(1+random%100_000) / 100
	q.AskSize = float64(1+random>>32%100_000) / 100
}

func (q *Quote) scale(factor float64) {
	q.Bid, q.Ask, q.Last = q.Bid*factor, q.Ask*factor, q.Last*factor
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
	if m.vendors[v.vendor].quotesUSDT {
		v.convertFactors()
	}
	m.model.computeQuotes(v, at)

	atMs := at.UnixMilli()
	if m.probeIndex >= 0 {
		price := limitPrice(getProbePrice(at) * v.factors[m.probeIndex])
		v.quotes[m.probeIndex] = Quote{
			Bid:         price,
			Ask:         price,
			Last:        price,
			BidSize:     1,
			AskSize:     1,
			TimestampMs: atMs,
			revision:    uint64(atMs),
		}
	}
	for index := range v.quotes {
		v.quotes[index].sequence = atMs
	}
	if m.vendors[v.vendor].quotesUSDT {
		v.quotes[ratePairIndex] = Quote{}
	}
}

// convertFactors expresses the USD pairs in USDT, whose true price equals its jump factor.
func (v *View) convertFactors() {
	for index, pair := range v.market.pairs {
		if isConverted(pair) {
			v.factors[index] /= v.factors[ratePairIndex]
		}
	}
}

// applyFault reports whether fault has altered the response. delay is the age that all faults have added.
func (v *View) applyFault(fault *scheduledFault, at time.Time, delay time.Duration) (isAltered bool) {
	var frozen []Quote
	if fault.Kind == KindVendorFreeze || fault.Kind == KindVendorHalt || fault.Kind == KindVendorCancelOnly {
		frozen = v.getFrozenQuotes(fault)
	}
	for _, index := range fault.pairIndexes {
		switch quote := &v.quotes[index]; fault.Kind {
		case KindVendorBias:
			quote.scale(1 + fault.BiasBps/1e4)
		case KindVendorDispersion:
			quote.scale(fault.computeDispersionFactor(v.vendor, index))
		case KindVendorOutlier:
			factor := v.drawOutlierFactor(fault, index)
			if factor == 1 {
				continue
			}
			quote.scale(factor)
		case KindVendorSpread:
			ratio := 1 + fault.SpreadBps/1e4
			quote.Bid = (quote.Bid + quote.Ask) / (1 + ratio)
			quote.Ask = quote.Bid * ratio
			quote.Last = quote.Bid
		case KindVendorLag, KindVendorCache, KindVendorFlap:
			if fault.Timestamps == TimestampsFresh {
				quote.TimestampMs = min(quote.TimestampMs+delay.Milliseconds(), at.UnixMilli())
				quote.sequence = at.UnixMilli()
			}
		case KindVendorFreeze, KindVendorHalt, KindVendorCancelOnly:
			fault.stopQuote(quote, &frozen[index], at)
		case KindVendorClock:
			quote.TimestampMs -= fault.Delay.Milliseconds()
		case KindVendorDelist:
			*quote = Quote{}
		}
		isAltered = true
	}
	return isAltered
}

func (v *View) drawOutlierFactor(fault *scheduledFault, pairIndex int) float64 {
	random := fault.random.derive(uint64(v.vendor)).derive(v.node).derive(v.quotes[pairIndex].revision).derive(uint64(pairIndex))
	switch draw := random.toUniform(); {
	case draw < fault.Probability/2:
		return fault.Factor
	case draw < fault.Probability:
		return 1 / fault.Factor
	}
	return 1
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

package report

import (
	"math"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
)

const (
	// toleranceBps is the error above which a price, a bound or a liquidation is wrong.
	toleranceBps = 50
	// thinPairToleranceBps covers half of the widest spread of a healthy simulated book.
	thinPairToleranceBps = 100
	// quoteLead bounds how long before sampling a member last polls its vendors.
	quoteLead = 500 * time.Millisecond
	// A pair that usually changes every second must have no price after frozenFraction of a period.
	frozenFraction = 0.8
)

// measurePrices compares the published prices with the true ones.
func (b *builder) measurePrices() {
	pairs := b.market.Pairs()
	var errorsBps, missesBps []float64
	var resultCount, avoidableCount, impreciseCount int
	for _, r := range b.listPlannedRounds() {
		if r.Header != nil && r.Header.NextCommitteeHash != r.Header.CommitteeHash {
			b.report.Handovers++
		}
		if !r.isFetched() {
			continue
		}
		row, truths := &b.report.Rounds[r.number-1], b.listTruePrices(r)
		for pair, price := range r.prices {
			if price == chain.NoPrice {
				row.NoPriceCount++
				if r.results[pair].PriceWithin(thinPairToleranceBps, chain.MaxFirmEvidenceAge) == chain.NoPrice {
					impreciseCount++
				}
				continue
			}
			errorBps := math.Inf(1)
			for _, truth := range truths {
				errorBps = min(errorBps, 1e4*math.Abs(price.Float64()/truth[pair].Float64()-1))
			}
			errorsBps, row.MaxPriceErrorBps = append(errorsBps, errorBps), max(row.MaxPriceErrorBps, errorBps)
			if errorBps > toleranceBps {
				row.WrongPrices++
			}
		}
		resultCount += len(pairs)
		avoidableCount += b.countAvoidable(r)
		b.report.FrozenPricesPublished += b.countFrozen(r)
		missesBps = append(missesBps, measureBounds(r, row, truths)...)
	}
	if resultCount > 0 {
		b.report.NoPriceFraction = float64(resultCount-len(errorsBps)) / float64(resultCount)
		b.report.NoPriceAt100BpsFraction = float64(impreciseCount) / float64(resultCount)
		b.report.AvoidableNoPriceFraction = float64(avoidableCount) / float64(resultCount)
	}
	b.report.PriceErrorBps, b.report.BoundsMissBps = summarize(errorsBps), summarize(missesBps)
	b.measureQuoteLead()
	if planned := len(b.plan.Committees) - 1; b.report.Handovers < planned {
		b.addWarning("%d of %d rotations reached their handover", b.report.Handovers, planned)
	}
}

// measureQuoteLead reads the age of the published prices from the market's probe. A move that
// happens later than that before the sample misses the round.
func (b *builder) measureQuoteLead() {
	var leadsMs, totalsMs []float64
	vendorOffset := b.findVendorClockOffset()
	for _, r := range b.listPlannedRounds() {
		if !r.isFetched() {
			continue
		}
		quotedAt, ok := b.market.FindProbeTime(r.prices, b.genesisTime.Add(r.SampledAt+vendorOffset))
		if !ok {
			continue
		}
		quoted := quotedAt.Sub(b.genesisTime) - vendorOffset
		leadsMs = append(leadsMs, toMs(r.SampledAt-quoted))
		// Price age counts from the earlier of the two instants.
		if ages := b.report.Rounds[r.number-1].PriceAgeMs; ages.Count > 0 {
			totalsMs = append(totalsMs, toMs(r.getOrigin()-quoted)+ages.P50)
		}
	}
	b.report.QuoteLeadMs, b.report.MoveToRoundMs = summarize(leadsMs), summarize(totalsMs)
}

// listTruePrices returns the true prices at the sampling instant. A step in them between the last
// poll and that instant is simultaneous with sampling, so the prices before it are true as well.
func (b *builder) listTruePrices(r *round) [][]chain.Price {
	truths := [][]chain.Price{b.market.TruePrices(b.genesisTime.Add(r.SampledAt))}
	for _, o := range b.plan.FilterOccurrences(scenario.PriceJump) {
		if o.End == scenario.Forever && (interval{r.SampledAt - quoteLead, r.SampledAt + 1}).contains(o.Start) {
			truths = append(truths, b.market.TruePrices(b.genesisTime.Add(o.Start-time.Millisecond)))
		}
	}
	return truths
}

// findFailedVendors returns, by pair, the vendors with a fault that isRelevant accepts.
func (b *builder) findFailedVendors(isRelevant func(*scenario.Occurrence) bool) []map[int]bool {
	failed := make([]map[int]bool, b.plan.Network.Pairs)
	for index, o := range b.plan.ListMarketOccurrences() {
		if !isRelevant(o) {
			continue
		}
		for _, pair := range b.market.FaultPairs(index) {
			if failed[pair] == nil {
				failed[pair] = map[int]bool{}
			}
			for _, vendor := range o.Vendors {
				failed[pair][vendor] = true
			}
		}
	}
	return failed
}

// countAvoidable counts the no_price results for which a healthy honest quorum had two vendors
// from listConfirmedVendors, or one if that is all that each member reads.
func (b *builder) countAvoidable(r *round) (count int) {
	if !slices.Contains(r.prices, chain.NoPrice) {
		return 0
	}
	vendors := map[int][]int{}
	for _, node := range r.committee.Members {
		vendors[node] = b.market.ValidatorVendors(node)
	}
	failed := b.findFailedVendors(func(o *scenario.Occurrence) bool {
		return interval{o.Start, o.End}.overlaps(interval{r.SampledAt - quoteLead, r.SampledAt})
	})
	quotes, truePrices := b.computeRecentQuotes(r), b.market.TruePrices(b.genesisTime.Add(r.SampledAt))
	for pair, price := range r.prices {
		if price == chain.NoPrice && hasQuorum(r.committee, func(node int) bool {
			correct := quotes.listConfirmedVendors(vendors[node], failed[pair], pair, truePrices[pair].Float64())
			return r.IsHealthy[node] && len(correct) >= min(2, len(vendors[node]))
		}) {
			count++
		}
	}
	return count
}

// countFrozen counts the priced pairs that every vendor had frozen for longer than frozenFraction of a period.
func (b *builder) countFrozen(r *round) (count int) {
	unchanged := interval{r.SampledAt - time.Duration(frozenFraction*float64(b.period)), r.SampledAt}
	failed := b.findFailedVendors(func(o *scenario.Occurrence) bool {
		return o.Kind == scenario.VendorFreeze && interval{o.Start, o.End}.covers(unchanged)
	})
	for pair, price := range r.prices {
		if price != chain.NoPrice && len(failed[pair]) == b.market.CountVendors() {
			count++
		}
	}
	return count
}

func hasQuorum(committee *scenario.Committee, isIncluded func(node int) bool) bool {
	var weight uint64
	for _, node := range committee.Members {
		if isIncluded(node) {
			weight += committee.Weights[node]
		}
	}
	return 3*weight > 2*committee.TotalWeight
}

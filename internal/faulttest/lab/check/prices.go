package check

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
func (c *checker) measurePrices() {
	pairs := c.market.Pairs()
	var errorsBps, missesBps []float64
	var resultCount, avoidableCount, impreciseCount int
	for _, r := range c.listPlannedRounds() {
		if r.link != nil && r.link.Header.IsHandover() {
			c.report.Handovers++
		}
		if r.audit == nil {
			continue
		}
		row, truths := &c.report.Rounds[r.number-1], c.listTruePrices(r)
		for pair, price := range r.audit.Prices {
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
		avoidableCount += c.countAvoidable(r)
		c.report.FrozenPricesPublished += c.countFrozen(r)
		missesBps = append(missesBps, measureBounds(r, row, truths)...)
	}
	if resultCount > 0 {
		c.report.NoPriceFraction = float64(resultCount-len(errorsBps)) / float64(resultCount)
		c.report.NoPriceAt100BpsFraction = float64(impreciseCount) / float64(resultCount)
		c.report.AvoidableNoPriceFraction = float64(avoidableCount) / float64(resultCount)
	}
	c.report.PriceErrorBps, c.report.BoundsMissBps = summarize(errorsBps), summarize(missesBps)
	c.measureQuoteLead()
	if planned := len(c.plan.Committees) - 1; c.report.Handovers < planned {
		c.addWarning("%d of %d rotations reached their handover", c.report.Handovers, planned)
	}
}

// measureQuoteLead reads the age of the published prices from the market's probe. A move that
// happens later than that before the sample misses the round.
func (c *checker) measureQuoteLead() {
	var leadsMs, totalsMs []float64
	vendorOffset := c.findVendorClockOffset()
	for _, r := range c.listPlannedRounds() {
		if r.audit == nil {
			continue
		}
		quotedAt, ok := c.market.FindProbeTime(r.audit.Prices, c.genesisTime.Add(r.sampled+vendorOffset))
		if !ok {
			continue
		}
		quoted := quotedAt.Sub(c.genesisTime) - vendorOffset
		leadsMs = append(leadsMs, toMs(r.sampled-quoted))
		// Price age counts from the earlier of the two instants.
		if ages := c.report.Rounds[r.number-1].PriceAgeMs; ages.Count > 0 {
			totalsMs = append(totalsMs, toMs(min(r.scheduled, r.sampled)-quoted)+ages.P50)
		}
	}
	c.report.QuoteLeadMs, c.report.MoveToRoundMs = summarize(leadsMs), summarize(totalsMs)
}

// listTruePrices returns the true prices at the sampling instant. A step in them between the last
// poll and that instant is simultaneous with sampling, so the prices before it are true as well.
func (c *checker) listTruePrices(r *round) [][]chain.Price {
	truths := [][]chain.Price{c.market.TruePrices(c.genesisTime.Add(r.sampled))}
	for _, o := range c.plan.FilterOccurrences(scenario.PriceJump) {
		if o.End == scenario.Forever && (interval{r.sampled - quoteLead, r.sampled + 1}).contains(o.Start) {
			truths = append(truths, c.market.TruePrices(c.genesisTime.Add(o.Start-time.Millisecond)))
		}
	}
	return truths
}

// findFailedVendors returns, by pair, the vendors with a fault that isRelevant accepts.
func (c *checker) findFailedVendors(isRelevant func(*scenario.Occurrence) bool) []map[int]bool {
	failed := make([]map[int]bool, c.plan.Network.Pairs)
	for index, o := range c.plan.ListMarketOccurrences() {
		if !isRelevant(o) {
			continue
		}
		for _, pair := range c.market.FaultPairs(index) {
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
func (c *checker) countAvoidable(r *round) (count int) {
	if !slices.Contains(r.audit.Prices, chain.NoPrice) {
		return 0
	}
	vendors := map[int][]int{}
	for _, node := range r.committee.Members {
		vendors[node] = c.market.ValidatorVendors(node)
	}
	failed := c.findFailedVendors(func(o *scenario.Occurrence) bool {
		return interval{o.Start, o.End}.overlaps(interval{r.sampled - quoteLead, r.sampled})
	})
	quotes, truePrices := c.computeRecentQuotes(r), c.market.TruePrices(c.genesisTime.Add(r.sampled))
	for pair, price := range r.audit.Prices {
		if price == chain.NoPrice && isQuorum(sumWeights(r.committee, func(node int) bool {
			correct := quotes.listConfirmedVendors(vendors[node], failed[pair], pair, truePrices[pair].Float64())
			return r.isHealthy[node] && len(correct) >= min(2, len(vendors[node]))
		}), r.committee.TotalWeight) {
			count++
		}
	}
	return count
}

// countFrozen counts the priced pairs that every vendor had frozen for longer than frozenFraction of a period.
func (c *checker) countFrozen(r *round) (count int) {
	unchanged := interval{r.sampled - time.Duration(frozenFraction*float64(c.period)), r.sampled}
	failed := c.findFailedVendors(func(o *scenario.Occurrence) bool {
		return o.Kind == scenario.VendorFreeze && interval{o.Start, o.End}.covers(unchanged)
	})
	for pair, price := range r.audit.Prices {
		if price != chain.NoPrice && len(failed[pair]) == c.market.CountVendors() {
			count++
		}
	}
	return count
}

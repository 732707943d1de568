package check

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/examples/liquidator/engine"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/market"
)

const (
	liquidationToleranceBps = 50
	// quoteLead bounds how long before sampling a member last polls its vendors.
	quoteLead = 500 * time.Millisecond
	// maxUnchangedFraction of a period is the feed's default max_unchanged.
	maxUnchangedFraction = 0.8
)

// measurePrices compares the published prices with the true ones.
func (c *checker) measurePrices() error {
	pairs := market.Pairs(c.plan.Network.Pairs)
	var book *engine.Book
	if load := c.plan.Load; load.Accounts > 0 {
		var err error
		if book, err = engine.GenerateBook(engine.BookConfig{Seed: uint64(c.plan.Seed), AccountCount: load.Accounts, PairZipf: load.PairZipf,
			Pairs: pairs, OpeningPrices: c.market.TruePrices(c.genesisTime)}); err != nil {
			return err
		}
	}
	staleness := chain.Genesis{PeriodMs: c.period.Milliseconds(), MaxClockSkewMs: chain.DefaultMaxClockSkewMs}
	var errorsBps []float64
	var resultCount, avoidableCount int
	for _, r := range c.listPlannedRounds() {
		if r.audit == nil {
			continue
		}
		if r.audit.Header.IsHandover() {
			c.report.Handovers++
		}
		row, truths := &c.report.Rounds[r.number-1], c.listTruePrices(r)
		for pair, price := range r.audit.Prices {
			if price == chain.NoPrice {
				row.NoPriceCount++
				continue
			}
			errorBps := math.Inf(1)
			for _, truth := range truths {
				errorBps = min(errorBps, 1e4*math.Abs(price.Float64()/truth[pair].Float64()-1))
			}
			errorsBps, row.MaxPriceErrorBps = append(errorsBps, errorBps), max(row.MaxPriceErrorBps, errorBps)
		}
		resultCount += len(pairs)
		avoidableCount += c.countAvoidable(r)
		c.report.FrozenPricesPublished += c.countFrozen(r)
		if book == nil {
			continue
		}
		input := engine.Round{Number: r.number, Pairs: pairs, Prices: r.audit.Prices,
			IsStale: staleness.IsStale(r.audit.Header.TimestampMs, c.genesisTime.Add(min(r.firstServed, c.end)).UnixMilli())}
		if result, err := book.Remargin(input); err == nil {
			wrongfulCount, missedCount := book.Audit(input, result, liquidationToleranceBps, truths...)
			c.report.WrongfulLiquidations += wrongfulCount
			c.report.MissedLiquidations += missedCount
		} else if !errors.Is(err, engine.ErrStaleRound) {
			return err
		}
	}
	if resultCount > 0 {
		c.report.NoPriceFraction = float64(resultCount-len(errorsBps)) / float64(resultCount)
		c.report.AvoidableNoPriceFraction = float64(avoidableCount) / float64(resultCount)
	}
	c.report.PriceErrorBps = summarize(errorsBps)
	if planned := len(c.plan.Committees) - 1; c.report.Handovers < planned {
		c.addWarning("%d of %d rotations reached their handover", c.report.Handovers, planned)
	}
	return nil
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

// findFailedVendors returns, by pair, the vendors with an outage or a freeze that isRelevant accepts.
func (c *checker) findFailedVendors(isRelevant func(*scenario.Occurrence) bool) []map[int]bool {
	failed := make([]map[int]bool, c.plan.Network.Pairs)
	for index, o := range c.plan.ListMarketOccurrences() {
		if o.Kind != scenario.VendorOutage && o.Kind != scenario.VendorFreeze || !isRelevant(o) {
			continue
		}
		frozenPairs := c.market.FaultPairs(index)
		for pair := range failed {
			if _, isFrozen := slices.BinarySearch(frozenPairs, pair); !isFrozen && o.Kind == scenario.VendorFreeze {
				continue
			}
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

// countAvoidable counts the no_price results for which a healthy honest quorum had a live source.
func (c *checker) countAvoidable(r *round) (count int) {
	if !slices.Contains(r.audit.Prices, chain.NoPrice) {
		return 0
	}
	config, vendors := c.plan.NewMarketConfig(c.genesisTime), map[int][]int{}
	for _, node := range r.committee.Members {
		vendors[node] = config.ValidatorVendors(node)
	}
	failed := c.findFailedVendors(func(o *scenario.Occurrence) bool {
		return interval{o.Start, o.End}.overlaps(interval{r.sampled - quoteLead, r.sampled})
	})
	for pair, price := range r.audit.Prices {
		if price == chain.NoPrice && isQuorum(sumWeights(r.committee, func(node int) bool {
			return r.isHealthy[node] && slices.ContainsFunc(vendors[node], func(vendor int) bool { return !failed[pair][vendor] })
		}), r.committee.TotalWeight) {
			count++
		}
	}
	return count
}

// countFrozen counts the priced, unpegged pairs that every vendor had frozen for longer than max_unchanged.
func (c *checker) countFrozen(r *round) (count int) {
	unchanged := interval{r.sampled - time.Duration(maxUnchangedFraction*float64(c.period)), r.sampled}
	failed := c.findFailedVendors(func(o *scenario.Occurrence) bool {
		return o.Kind == scenario.VendorFreeze && interval{o.Start, o.End}.covers(unchanged)
	})
	for pair, price := range r.audit.Prices {
		if price != chain.NoPrice && len(failed[pair]) == c.plan.Market.Vendors && !c.market.IsPegged(pair) {
			count++
		}
	}
	return count
}

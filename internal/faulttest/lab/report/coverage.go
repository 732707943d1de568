package report

import (
	"fmt"
	"math"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/examples/liquidator/engine"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
)

// maxBoundsRatio is the greatest ratio of an upper to a lower bound for which a result counts as bounded.
const maxBoundsRatio = 1.05

// Coverage describes the results of some scheduled rounds. Those of an unpublished round are neither firm nor bounded.
type Coverage struct {
	ScheduledRounds      int     `json:"scheduled_rounds"`
	FirmFraction         float64 `json:"firm_fraction"`
	BoundedFraction      float64 `json:"bounded_fraction"`
	WrongPrices          int     `json:"wrong_prices"`
	WrongBounds          int     `json:"wrong_bounds"`
	Liquidations         int     `json:"liquidations"`
	WrongfulLiquidations int     `json:"wrongful_liquidations"`
	MissedLiquidations   int     `json:"missed_liquidations"`
}

func (c Coverage) describe() string {
	return fmt.Sprintf("%d rounds, %.2f%% firm, %.2f%% bounded; %d wrong prices, %d wrong bounds", c.ScheduledRounds,
		100*c.FirmFraction, 100*c.BoundedFraction, c.WrongPrices, c.WrongBounds)
}

// isBounded reports whether result is firm, or has bounds within maxBoundsRatio that are recent enough for the engine.
func isBounded(result chain.Result) bool {
	quote := engine.NewQuote(result)
	return quote.HasBounds() && quote.Upper <= maxBoundsRatio*quote.Lower
}

// measureBounds counts the bounded results of r in row, and returns how far the true price is outside each certified pair of bounds.
func measureBounds(r *round, row *RoundRow, truths [][]chain.Price) (missesBps []float64) {
	for pair, result := range r.results {
		if isBounded(result) {
			row.BoundedCount++
		}
		quote := engine.NewQuote(result)
		if result.Estimate == chain.NoPrice || quote.Lower+quote.Upper == 0 {
			continue
		}
		missBps := math.Inf(1)
		for _, truth := range truths {
			missBps = min(missBps, computeMissBps(quote, truth[pair].Float64()))
		}
		if missesBps = append(missesBps, missBps); missBps > toleranceBps {
			row.WrongBounds++
		}
	}
	return missesBps
}

func computeMissBps(quote engine.Quote, truePrice float64) float64 {
	if quote.Upper > 0 && quote.Upper < truePrice {
		return 1e4 * (1 - quote.Upper/truePrice)
	}
	return 1e4 * max(0, quote.Lower/truePrice-1)
}

// measureCoverage sums the rows of all rounds, and of those in each fault's window.
func (b *builder) measureCoverage() {
	b.report.Coverage = b.sumCoverage(func(*round) bool { return true })
	for index := range b.report.Faults {
		b.report.Faults[index].Coverage = b.sumCoverage(func(r *round) bool {
			return slices.ContainsFunc(b.plan.Occurrences, func(o *scenario.Occurrence) bool {
				return o.FaultIndex == index && b.isInWindow(r, o)
			})
		})
	}
}

// isInWindow reports whether r was sampled during o, or is the first round that was sampled after its start.
func (b *builder) isInWindow(r *round, o *scenario.Occurrence) bool {
	isFirst := r.number == 1 || b.rounds[r.number-1].SampledAt < o.Start
	return o.Start <= r.SampledAt && (isFirst || r.SampledAt < getWindowEnd(o))
}

func (b *builder) sumCoverage(isIncluded func(*round) bool) (sum Coverage) {
	var firmCount, boundedCount int
	for _, r := range b.listPlannedRounds() {
		if !isIncluded(r) {
			continue
		}
		row := &b.report.Rounds[r.number-1]
		firmCount += len(r.results) - row.NoPriceCount
		boundedCount += row.BoundedCount
		sum.ScheduledRounds++
		sum.WrongPrices += row.WrongPrices
		sum.WrongBounds += row.WrongBounds
		sum.Liquidations += row.Liquidations
		sum.WrongfulLiquidations += row.WrongfulLiquidations
		sum.MissedLiquidations += row.MissedLiquidations
	}
	resultCount := float64(max(1, sum.ScheduledRounds*b.plan.Network.Pairs))
	sum.FirmFraction, sum.BoundedFraction = float64(firmCount)/resultCount, float64(boundedCount)/resultCount
	return sum
}

package report

import (
	"fmt"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/check/verify"
	"github.com/pico-markets/oracle/examples/liquidator/engine"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/market"
)

func convertPrices(prices []chain.Price) []float64 {
	values := make([]float64, len(prices))
	for index, price := range prices {
		values[index] = price.Float64()
	}
	return values
}

// GenerateBook returns the plan's accounts, opened at the true prices of the genesis time.
func GenerateBook(plan *scenario.Plan, simulator *market.Market, genesisTime time.Time) (*engine.Book, error) {
	return engine.GenerateBook(engine.BookConfig{Seed: uint64(plan.Seed), AccountCount: plan.Load.Accounts, PairZipf: plan.Load.PairZipf,
		Pairs: simulator.Pairs(), OpeningPrices: convertPrices(simulator.TruePrices(genesisTime))})
}

// auditLiquidations repeats the rounds that the engine used during the run, and compares its book with the true prices
// of every scheduled round. So an insolvent account also counts as missed in a round that was skipped, stale or late.
func (b *builder) auditLiquidations() error {
	if b.plan.Load.Accounts == 0 {
		return nil
	}
	book, err := GenerateBook(b.plan, b.market, b.genesisTime)
	if err != nil {
		return err
	}
	var durationsMs []float64
	remargins := map[uint64]*history.Remargin{}
	for _, remargin := range b.Remargins {
		if remargin.Error != "" {
			b.addFailure("the liquidation engine stopped: %s", remargin.Error)
		} else if remargin.Round <= uint64(b.plan.Rounds) {
			remargins[remargin.Round], durationsMs = remargin, append(durationsMs, toMs(remargin.Duration))
		}
	}
	if b.report.RemarginMs = summarize(durationsMs); len(remargins) == 0 {
		b.addFailure("the liquidation engine used no round")
	}
	for _, r := range b.listPlannedRounds() {
		var result engine.Result
		if remargin := remargins[r.number]; remargin != nil && r.isFetched() {
			if result, err = book.Remargin(engine.NewRound(r.number, b.market.Pairs(), r.results)); err != nil {
				return fmt.Errorf("repeat the liquidations: %w", err)
			}
			if b.report.Cases[verify.Agreement]++; remargin.Liquidated != history.DigestAccounts(result.Liquidated) {
				b.addViolation(verify.Agreement, r.number,
					fmt.Sprintf("the engine liquidated other accounts than the %d that the certified results give", len(result.Liquidated)))
			}
		}
		b.auditBook(book, r, result.Liquidated)
	}
	return nil
}

func (b *builder) auditBook(book *engine.Book, r *round, liquidated []int) {
	var truePrices [][]float64
	for _, truth := range b.listTruePrices(r) {
		truePrices = append(truePrices, convertPrices(truth))
	}
	row := &b.report.Rounds[r.number-1]
	row.Liquidations = len(liquidated)
	row.WrongfulLiquidations, row.MissedLiquidations = book.Audit(liquidated, toleranceBps, truePrices...)
	// The bounds of both the collateral and the debt may be those of a thin pair.
	_, missedCount := book.Audit(nil, 2*thinPairToleranceBps, truePrices...)
	b.report.MissedAt200Bps += missedCount
	wrongfulCount := row.WrongfulLiquidations
	if offsetBps := b.getVenueOffsetBps(r); offsetBps > 0 {
		wrongfulCount, _ = book.Audit(liquidated, toleranceBps+offsetBps, truePrices...)
	}
	b.report.WrongfulAtEveryVenue += wrongfulCount
}

// getVenueOffsetBps returns how far the active dispersions move a venue from the true price.
func (b *builder) getVenueOffsetBps(r *round) (offsetBps float64) {
	for _, o := range b.plan.FilterOccurrences(market.KindVendorDispersion) {
		if o.IsActive(r.SampledAt) {
			offsetBps += o.SpreadBps / 2
		}
	}
	return offsetBps
}

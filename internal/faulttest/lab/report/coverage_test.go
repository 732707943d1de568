package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// crashInRound4 halves the prices before round 4 is sampled.
const crashInRound4 = "[load]\naccounts = 1000\n[[fault]]\nround = 3\noffset = \"100ms\"\nkind = \"price_jump\"\nfactor = 0.5\n"

var (
	wideBounds = chaintest.Options{Bounds: func(int, int) chain.Bounds { return chain.Bounds{Lower: 75, Upper: 75} }}
	noSources  = chaintest.Options{Price: func(int, int) chain.Price { return chain.NoPrice }}
)

func TestInsolventAccountIsMissedInEachRoundWithoutAUsableResult(t *testing.T) {
	for name, publish := range map[string]func(*fixture){
		"no price": func(f *fixture) { f.publishRounds(3, chaintest.Options{}).publishRounds(5, noSources).publishRest() },
		"skipped":  func(f *fixture) { f.skipRounds(6) },
	} {
		f := newFixture(t, crashInRound4)
		publish(f)
		report := f.check(t)
		require.Greater(t, report.Rounds[5].Liquidations, 200, name)
		require.InEpsilon(t, 2*report.Rounds[5].Liquidations, report.MissedLiquidations, 0.05, name)
		require.Equal(t, report.Rounds[3].MissedLiquidations, report.Faults[0].MissedLiquidations, name)
		require.InEpsilon(t, 0.95*float64(report.MissedLiquidations), report.MissedAt200Bps, 0.05, name)
		require.Zero(t, report.WrongfulLiquidations, name)
	}
}

func TestCoverageOfAFaultCountsEveryScheduledRoundOfItsWindow(t *testing.T) {
	f := newFixture(t, "[[fault]]\nround = 3\nduration = \"4s\"\nkind = \"vendor_spread\"\nvendors = [0]\nspread_bps = 150\n")
	f.publishRounds(3, chaintest.Options{}).publishRounds(4, wideBounds)
	f.publishRounds(5, chaintest.Options{Bounds: func(int, int) chain.Bounds { return chain.Bounds{Lower: 160, Upper: 160} }})
	f.skipRounds(7)
	report := f.check(t)
	require.Equal(t, Coverage{ScheduledRounds: 4, FirmFraction: 0.25, BoundedFraction: 0.5}, report.Faults[0].Coverage)
	require.Equal(t, Coverage{ScheduledRounds: 12, FirmFraction: 9.0 / 12, BoundedFraction: 10.0 / 12}, report.Coverage)
	require.Equal(t, []float64{2.0 / 11, 1.0 / 11}, []float64{report.NoPriceFraction, report.NoPriceAt100BpsFraction})
}

func TestBoundsThatMissTheMarketAreCounted(t *testing.T) {
	f, frozen := newFixture(t, crashInRound4), wideBounds
	frozen.Price = func(_, pair int) chain.Price { return f.market.TruePrices(time.UnixMilli(genesisTimeMs))[pair] }
	report := f.publishRounds(4, frozen).publishRest().check(t)
	require.Equal(t, []int{len(f.market.FaultPairs(0)), 0}, []int{report.WrongBounds, report.WrongPrices})
	require.InEpsilon(t, 9850, report.BoundsMissBps.Max, 0.01)
}

// A round arrives 502 ms after its sample, and the run lasts 12 s from the first sample.
func TestStalenessWeightsAgesByTime(t *testing.T) {
	f := newFixture(t, "[load]\nsubscribers = 0\n")
	staleness := f.publishRounds(3, chaintest.Options{}).publishRounds(7, wideBounds).publishRest().check(t).StalenessMs
	require.Equal(t, []float64{961, 1492, 1502}, []float64{staleness.Bounds.P50, staleness.Bounds.P99, staleness.Bounds.Max})
	require.Equal(t, []float64{5382, 5502}, []float64{staleness.Firm.P99, staleness.Firm.Max})
}

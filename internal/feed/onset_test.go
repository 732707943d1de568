package feed_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// startFeedWithLatency delays each response. Otherwise a move would be dated at the start of the other vendors' polls.
func startFeedWithLatency(t *testing.T, config market.Config, simulator *market.Market, period time.Duration) *feed.Feed {
	const latency = 20 * time.Millisecond
	handler := simulator.NewHandler()
	transport := feed.HandlerTransport{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(latency / 2)
		handler.ServeHTTP(writer, request)
		time.Sleep(latency / 2)
	})}
	return feed.StartFeed(t, config.FeedConfig("http://127.0.0.1", 0), feed.Options{Period: period, Transport: transport})
}

// sampleOnset returns a round of five polled vendors with busy quotes and the true prices. faults begin onsetLead before its sample.
func sampleOnset(t *testing.T, period, onsetLead time.Duration, createFaults func(start time.Time, vendors []int) []market.Fault) (
	prices, truths []chain.Price,
) {
	const healthyRoundCount = 3
	config := market.DefaultConfig()
	config.SourcesPerValidator = 5
	config.PeggedFraction = 0
	config.Faults = createFaults(time.Now().Add((healthyRoundCount+1)*period-onsetLead), config.ValidatorVendors(0))
	simulator, err := market.New(config)
	require.NoError(t, err)

	sampled := startFeedWithLatency(t, config, simulator, period)
	for range healthyRoundCount + 1 {
		prices = feed.SampleNextRound(sampled, simulator.Pairs()...)
	}
	return prices, simulator.TruePrices(time.Now())
}

// forEachOnset covers the onsets before the poll that precedes the final one.
func forEachOnset(t *testing.T, test func(t *testing.T, period, onsetLead time.Duration)) {
	onsetLeadsMsByPeriod := map[time.Duration][]time.Duration{3 * time.Second: {3000, 2300}, 30 * time.Second: {25000, 15000, 4000, 1400}}
	for period, onsetLeadsMs := range onsetLeadsMsByPeriod {
		for _, onsetLeadMs := range onsetLeadsMs {
			t.Run(fmt.Sprint(period, "/", onsetLeadMs*time.Millisecond), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { test(t, period, onsetLeadMs*time.Millisecond) })
			})
		}
	}
}

func createBias(start time.Time, vendors []int) []market.Fault {
	return []market.Fault{{Kind: market.KindVendorBias, Vendors: vendors[:1], BiasBps: 300, Start: start}}
}

func createFreezeAndMove(start time.Time, vendors []int) []market.Fault {
	return []market.Fault{
		{Kind: market.KindVendorFreeze, Vendors: vendors[1:], Timestamps: market.TimestampsFresh, Start: start.Add(-time.Millisecond)},
		{Kind: market.KindPriceJump, Factor: 1.03, Start: start},
	}
}

func TestOnsetOfAPolledVendorsBiasLeavesBusyPairsPriced(t *testing.T) {
	t.Parallel()
	forEachOnset(t, func(t *testing.T, period, onsetLead time.Duration) {
		prices, truths := sampleOnset(t, period, onsetLead, createBias)
		for index, price := range prices {
			require.InEpsilon(t, truths[index].Float64(), price.Float64(), 20e-4, "pair %d", index)
		}
	})
}

func TestFreezeOfFourPolledVendorsJustBeforeAMovePricesNothing(t *testing.T) {
	t.Parallel()
	forEachOnset(t, func(t *testing.T, period, onsetLead time.Duration) {
		prices, _ := sampleOnset(t, period, onsetLead, createFreezeAndMove)
		for index, price := range prices {
			require.Equal(t, chain.NoPrice, price, "pair %d", index)
		}
	})
}

// Both cases show one change of each of four vendors between the last two polls, and a step of the fifth.
func TestKnownBiasThatBeginsBeforeTheFinalPollUnpricesARound(t *testing.T) {
	t.Parallel()
	const period, onsetLead = 30 * time.Second, 700 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		prices, _ := sampleOnset(t, period, onsetLead, createFreezeAndMove)
		require.Zero(t, countPriced(prices))
	})
	synctest.Test(t, func(t *testing.T) {
		prices, _ := sampleOnset(t, period, onsetLead, createBias)
		var violation error
		if pricedCount := countPriced(prices); pricedCount < len(prices) {
			violation = fmt.Errorf("%d of %d pairs have a price", pricedCount, len(prices))
		}
		knownbug.ExpectFailure(t, "SO61", violation)
	})
	synctest.Test(t, func(t *testing.T) {
		prices, _ := sampleOnset(t, period, period+onsetLead, createBias)
		require.Equal(t, len(prices), countPriced(prices), "firm prices in the next round")
	})
}

func TestFlappingVendorAddsAtMostOnePollPerSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period, roundCount = 3 * time.Second, 10
		config := market.DefaultConfig()
		config.Faults = []market.Fault{
			{Kind: market.KindVendorOutlier, Vendors: config.ValidatorVendors(0)[:1], Probability: 0.5, Factor: 1.03, Start: time.Now()},
		}
		simulator, err := market.New(config)
		require.NoError(t, err)
		sampled := startFeedWithLatency(t, config, simulator, period)
		for range roundCount {
			feed.SampleNextRound(sampled, simulator.Pairs()...)
		}
		const regularPollCount, maxAddedPollCount = 2, 3
		require.LessOrEqual(t, int(simulator.FaultStatuses()[0].ResponseCount), roundCount*(regularPollCount+maxAddedPollCount))
	})
}

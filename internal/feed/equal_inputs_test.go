package feed

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed/stream"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// In each of these tests, a run with an open bug gives the feed the input of another run, which requires the same report.

// sampleRun returns the books that each vendor has served until sampleAt, and the firm price of X-USD.
func sampleRun(t *testing.T, sampleAt time.Duration, vendors []scriptedVendor) (inputs [][]bookMap, price chain.Price) {
	inputs = make([][]bookMap, len(vendors))
	synctest.Test(t, func(t *testing.T) {
		var recorded []scriptedVendor
		for index, vendor := range vendors {
			recorded = append(recorded, vendor)
			recorded[index].getBooks = func(elapsed time.Duration) bookMap {
				books := vendor.getBooks(elapsed)
				inputs[index] = append(inputs[index], books)
				return books
			}
		}
		s := startScriptedTest(t, recorded...)
		price = s.sampleUntil(sampleAt)
	})
	return inputs, price
}

// expectWrongPriceFromHealthyInput takes the vendors of both runs, and the true price of the faulty run at sampleAt.
func expectWrongPriceFromHealthyInput(
	t *testing.T, bugID string, sampleAt time.Duration, healthy, faulty []scriptedVendor, faultyRunPrice float64,
) {
	healthyInputs, healthyPrice := sampleRun(t, sampleAt, healthy)
	faultyInputs, faultyPrice := sampleRun(t, sampleAt, faulty)
	require.Equal(t, healthyInputs, faultyInputs)
	requirePrice(t, 100, healthyPrice)
	knownbug.ExpectFailure(t, bugID, findPriceError(faultyPrice, faultyRunPrice))
}

// In the healthy run the price is constant. In the other it jumps by 70 bps, 100 ms after the final polls.
func TestKnownJumpAfterTheFinalPollEqualsACalmMarket(t *testing.T) {
	const sampleAt = time.Minute
	jumping := newConstantPath(100).stepTo(100.7, sampleAt-maxBaseLead/2)
	listVendors := func(getPrice pricePath) []scriptedVendor {
		vendor := toPolled(newTrackingVendor(getPrice, getBusyOrderTime))
		return []scriptedVendor{vendor, vendor, vendor}
	}
	expectWrongPriceFromHealthyInput(t, "KN7", sampleAt, listVendors(newConstantPath(100)), listVendors(jumping), jumping(sampleAt))
}

// In the healthy run one vendor is wrong from the start. In the other it is right, and two are frozen behind 12 replicas each.
func TestKnownManyFrozenReplicasEqualTwoActiveVendors(t *testing.T) {
	const sampleAt, replicaCount, replicaTime = time.Minute, 12, 5500 * time.Millisecond
	third := newTrackingVendor(newConstantPath(80), getBusyOrderTime)
	active := newTrackingVendor(newConstantPath(100), func(elapsed time.Duration) time.Duration { return elapsed.Truncate(replicaTime) })
	var replicas [replicaCount]stream.Quote
	for index := range replicas {
		replicas[index] = newStreamQuote(100, time.Duration(index)*replicaTime)
	}
	frozen := newDirectVendor(func(elapsed time.Duration) bookMap {
		return bookMap{"X-USD": replicas[elapsed/replicaTime%replicaCount]}
	})
	expectWrongPriceFromHealthyInput(t, "SO211", sampleAt,
		[]scriptedVendor{active, active, third}, []scriptedVendor{frozen, frozen, third}, 80)
}

// Both vendors resume trading after their streams have failed. TestTwoHaltedVendorsResumeOnlyBesideAThird has the same input
// from markets that stay post-only, whose true price is unknown. The price returns with the streams.
func TestKnownHaltOutlastsTheLossOfEveryStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const haltedAt, reconnectedAt = time.Minute, 7 * time.Minute
		active := newConstantBusyVendor()
		interrupted := scriptedVendor{getBooks: func(elapsed time.Duration) bookMap {
			if elapsed > haltedAt && elapsed <= reconnectedAt {
				return nil
			}
			return active.getBooks(elapsed)
		}}
		s := startScriptedTest(t, interrupted, interrupted, active, active)
		inputs := s.feed.plan.pairs[0].inputs
		inputs[2].vendor, inputs[3].vendor = inputs[0].vendor, inputs[1].vendor
		requirePrice(t, 100, s.sampleUntil(haltedAt))
		for _, halted := range s.feed.sources[:2] {
			halted.table.HandleWithdrawal("X-USD", stream.ReasonHalted)
		}
		knownbug.ExpectFailure(t, "KN26", findAbstention(s.sampleUntil(reconnectedAt)))
		requirePrice(t, 100, s.sampleUntil(reconnectedAt+gapPeriod))
	})
}

// One vendor's first outlier comes just before the sample. If the others have frozen before such a rise, the input is the same.
func TestKnownWildOutlierRemovesABound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sampleAt = 2 * time.Minute
		getPrice := newConstantPath(100).stepTo(100_000, sampleAt).stepTo(100, sampleAt+gapStep)
		s := startScriptedTest(t, newQuietVendor(), newQuietVendor(), newTrackingVendor(getPrice, getBusyOrderTime))
		s.sampleUntil(sampleAt)
		var violation error
		if result := GetResult(s.feed.Sample(s.pairs), 0); !result.HasBounds() {
			violation = errors.New("the report lacks a bound")
		}
		knownbug.ExpectFailure(t, "KN26", violation)
		requirePrice(t, 100, s.sampleUntil(sampleAt+gapPeriod))
	})
}

package feed

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

// Two books have an order 2 s before each sample. The wide third book never contains 100, and its bid rises by 15 bps at 10 s.
func TestOutdatedSpreadSupersedesNoHealthyBooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		healthy := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"X-USD": newBook(100, 2, (elapsed + 2*time.Second).Truncate(5*time.Second))}
		})
		wide := newPhasedVendor("X-USD", sidesPhase{0, 98.85, 99.98}, sidesPhase{10 * time.Second, 99, 99.98})
		require.NoError(t, findAbstention(startScriptedTest(t, healthy, healthy, wide).sampleUntil(8*time.Minute)))
	})
}

// At the last order of two frozen books, the right one overlaps them, or contains them after a move too small to be recorded.
func TestOverlappingWideBookHidesNoFall(t *testing.T) {
	for _, asks := range [][2]float64{{99.995, 99.995}, {99.9, 100.05}} {
		synctest.Test(t, func(t *testing.T) {
			right := newPhasedVendor("X-USD", []sidesPhase{{0, 60, asks[0]}, {time.Minute, 60, asks[1]}, {scriptedFallAt, 84.99, 85.01}}...)
			sample := startScriptedTest(t, newSlowingVendor(), newSlowingVendor(), right).sampleUntil(90 * time.Second)
			require.NoError(t, findErrorOver50Bps(sample, 85))
		})
	}
}

func findErrorOver50Bps(sample chain.Price, expected float64) error {
	if findAbstention(sample) == nil && math.Abs(sample.Float64()/expected-1) > 0.005 {
		return fmt.Errorf("the price %v is over 50 bps from %v", sample.Float64(), expected)
	}
	return nil
}

// Two polled books whose size is always -1 freeze before a fall, and then shift by 10 bps.
func TestNegativeSizesProveNoOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frozen := toPolled(newDirectVendor(func(elapsed time.Duration) bookMap {
			book := newStreamQuote(interpolate(99.99, 100, 0, time.Minute, elapsed)+interpolate(0, 0.1, 100*time.Second, 1, elapsed), 0)
			book.BidSize = -1
			return bookMap{"X-USD": book}
		}))
		right := toPolled(newPhasedVendor("X-USD", sidesPhase{0, 99.99, 100.01}, sidesPhase{scriptedFallAt, 84.99, 85.01}))
		require.NoError(t, findErrorOver50Bps(startScriptedTest(t, frozen, frozen, right).sampleUntil(2*time.Minute), 85))
	})
}

package feed

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// sampleFrozenReplicas returns the first price after a start without history. Two vendors are frozen at 120, and serve each of
// replicaIndexes for 4 s. The third has four books at the true price of 100.
func sampleFrozenReplicas(t *testing.T, replicaIndexes [8]time.Duration) (price chain.Price) {
	synctest.Test(t, func(t *testing.T) {
		frozen := newDirectVendor(func(elapsed time.Duration) bookMap {
			return bookMap{"X-USD": newStreamQuote(120, replicaIndexes[elapsed/(4*time.Second)]*time.Second)}
		})
		price = startScriptedTest(t, frozen, frozen, newQuietVendor()).sampleUntil(gapPeriod)
	})
	return price
}

func TestFrozenReplicasOutvoteNoQuietBookAfterAStartWithoutHistory(t *testing.T) {
	for _, replicaIndexes := range [][8]time.Duration{
		{0, 1, 2, 3, 4, 5, 6, 7}, {0, 1, 2, 3, 4, 5, 4, 5}, {0, 0, 1, 1, 2, 3, 2, 3}, {0, 0, 1, 1, 2, 2, 3, 3},
	} {
		t.Run(fmt.Sprintf("%d", replicaIndexes), func(t *testing.T) { requirePrice(t, 0, sampleFrozenReplicas(t, replicaIndexes)) })
	}
}

// Until the first sample, these are the books of newQuietVendor. Each vendor then repeats them, as seven frozen replicas would.
func TestSevenFrozenReplicasSetNoPriceAfterAStartWithoutHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frozen := newDirectVendor(func(elapsed time.Duration) bookMap { return newQuietVendor().getBooks(elapsed % (63 * time.Second)) })
		right := newDirectVendor(func(elapsed time.Duration) bookMap { return bookMap{"X-USD": newStreamQuote(102, elapsed)} })
		s := startScriptedTest(t, frozen, frozen, right)
		for round := range time.Duration(12) {
			requirePrice(t, 0, s.sampleUntil(time.Minute+round*gapPeriod))
		}
	})
}

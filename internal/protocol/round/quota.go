package round

import (
	"maps"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// WaitQuota limits the time that the heights of one window spend beyond their grace intervals. Faulty members that a pair
// needs can use all of it, and so delay the rounds by a quarter of a period on average. The zero value is valid.
type WaitQuota struct {
	// waits is indexed by height.
	waits map[uint64]Wait
}

// Wait is the interval for which a height has postponed its freeze beyond the grace interval. EndAt may still be ahead.
type Wait struct{ StartAt, EndAt time.Duration }

// GetWindowQuota returns the quota of one window: a quarter of its duration.
func GetWindowQuota(genesis *chain.Genesis) time.Duration {
	return genesis.Period() * time.Duration(genesis.WindowSize()) / 4
}

// Record replaces the wait of height, and forgets the heights that no open slot has in its window.
func (q *WaitQuota) Record(genesis *chain.Genesis, height uint64, wait Wait) {
	if wait.EndAt <= wait.StartAt {
		delete(q.waits, height)
		return
	}
	if q.waits == nil {
		q.waits = map[uint64]Wait{}
	}
	windowSize := uint64(genesis.WindowSize())
	maps.DeleteFunc(q.waits, func(other uint64, _ Wait) bool { return getSlot(other)+2*windowSize <= getSlot(height) })
	q.waits[height] = wait
}

// GetRemainingTime returns the quota less what the lower heights in the window that ends with height have waited until now.
func (q *WaitQuota) GetRemainingTime(genesis *chain.Genesis, height uint64, now time.Duration) time.Duration {
	remainingTime := GetWindowQuota(genesis)
	for other, wait := range q.waits {
		if other < height && getSlot(other)+uint64(genesis.WindowSize()) > getSlot(height) {
			remainingTime -= max(min(wait.EndAt, now)-wait.StartAt, 0)
		}
	}
	return max(remainingTime, 0)
}

func getSlot(height uint64) uint64 { return (height + 1) / 2 }

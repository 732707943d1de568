package feed_test

import (
	"math"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed"
)

const (
	// A pair has ladderAccountCount long and as many short accounts, whose liquidation prices are ladderSpacing apart.
	ladderAccountCount = 300
	ladderSpacing      = 10e-4
)

// accountLadder holds the accounts of one pair. Its counts are of long accounts, and then of short ones.
type accountLadder struct {
	openingPrice float64
	closedCounts [2]int
}

// countInsolvent returns how many accounts are insolvent at every price from lower to upper.
func (l *accountLadder) countInsolvent(lower, upper float64) (counts [2]int) {
	for side, ratio := range [...]float64{l.openingPrice / upper, lower / l.openingPrice} {
		counts[side] = int(min(max(0, math.Log(ratio)/ladderSpacing), ladderAccountCount))
	}
	return counts
}

// liquidateAccounts closes the accounts that are insolvent within the bounds of result. It returns how many of those were solvent,
// and how many open ones are insolvent, by over maxErrorBps.
func (l *accountLadder) liquidateAccounts(result chain.Result, truth truthRange) (wrongfulCount, missedCount int) {
	low, high := truth.low*(1-maxErrorBps/1e4), truth.high*(1+maxErrorBps/1e4)
	permitted, required := l.countInsolvent(high, low), l.countInsolvent(low, high)
	for side, count := range l.countInsolvent(feed.GetBounds(result)) {
		wrongfulCount += max(0, count-max(l.closedCounts[side], permitted[side]))
		l.closedCounts[side] = max(l.closedCounts[side], count)
		missedCount += max(0, required[side]-l.closedCounts[side])
	}
	return wrongfulCount, missedCount
}

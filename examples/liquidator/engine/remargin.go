package engine

import (
	"errors"
	"fmt"
	"runtime"
	"sync"

	"github.com/pico-markets/oracle/chain"
)

// ErrStaleRound means that a round was not used: it is stale, or not newer than the last one used.
var ErrStaleRound = errors.New("stale round")

// Round holds the verified results of one round.
type Round struct {
	Number  uint64
	IsStale bool
	Pairs   []string
	// Quotes has one element per pair.
	Quotes []Quote
	// LastUpperBounds holds the newest upper bound of pairs up to this round, including the rounds that the book has skipped.
	// It is +Inf while those rounds are unread, which keeps every account with that collateral open.
	LastUpperBounds map[string]float64
}

// NewRound converts the verified results of a round of either format, one for each of pairs.
func NewRound(number uint64, pairs []string, results []chain.Result) Round {
	round := Round{Number: number, Pairs: pairs, Quotes: make([]Quote, len(results))}
	for index, result := range results {
		round.Quotes[index] = NewQuote(result)
	}
	return round
}

// Result is the outcome of one round.
type Result struct {
	// Liquidated holds the indexes of the accounts that the round closed, in ascending order.
	Liquidated []int
	// OpenCount is the number of accounts still open. Of those, UnboundedCount hold a position that lacks its bound.
	OpenCount, UnboundedCount int
}

// Remargin closes each account that is insolvent at every price within round's bounds. Collateral without an upper
// bound counts at twice its last one, or twice its estimate if that is higher. A debt without a lower bound counts as zero.
func (b *Book) Remargin(round Round) (Result, error) {
	switch {
	case len(round.Pairs) != len(round.Quotes):
		return Result{}, fmt.Errorf("round %d has %d pairs and %d quotes", round.Number, len(round.Pairs), len(round.Quotes))
	case round.IsStale || round.Number <= b.lastRound:
		return Result{}, fmt.Errorf("round %d: %w", round.Number, ErrStaleRound)
	}
	b.lastRound = round.Number
	valuations := b.updateValuations(round)
	shards := make([]Result, runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for index := range shards {
		workers.Go(func() {
			shards[index] = b.remarginRange(len(b.accounts)*index/len(shards), len(b.accounts)*(index+1)/len(shards), valuations)
		})
	}
	workers.Wait()
	var result Result
	for _, shard := range shards {
		result.Liquidated = append(result.Liquidated, shard.Liquidated...)
		result.OpenCount += shard.OpenCount
		result.UnboundedCount += shard.UnboundedCount
	}
	return result, nil
}

func (b *Book) remarginRange(start, end int, valuations []valuation) (result Result) {
	for index := start; index < end; index++ {
		current := &b.accounts[index]
		if current.isClosed {
			continue
		}
		collateral, debt := current.computeValues(valuations)
		if collateral < debt {
			current.isClosed = true
			result.Liquidated = append(result.Liquidated, index)
			continue
		}
		result.OpenCount++
		if debt == 0 || valuations[current.collateralPairs[0]].lacksUpperBound || valuations[current.collateralPairs[1]].lacksUpperBound {
			result.UnboundedCount++
		}
	}
	return result
}

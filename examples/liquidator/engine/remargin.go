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

// Round holds the verified prices of one round.
type Round struct {
	Number  uint64
	IsStale bool
	Pairs   []string
	// Prices has one element per pair. A pair without a price is absent or has 0.
	Prices []chain.Decimal
}

// Result is the outcome of one round.
type Result struct {
	// Liquidated holds the indexes of the accounts that the round closed, in ascending order.
	Liquidated []int
	// OpenCount is the number of accounts still open. Of those, UnpricedCount could not be valued.
	OpenCount, UnpricedCount int
}

// Remargin values every open account at round's prices, and closes the insolvent ones. It leaves
// open any account with a position that round does not price.
func (b *Book) Remargin(round Round) (Result, error) {
	switch {
	case len(round.Pairs) != len(round.Prices):
		return Result{}, fmt.Errorf("round %d has %d pairs and %d prices", round.Number, len(round.Pairs), len(round.Prices))
	case round.IsStale || round.Number <= b.lastRound:
		return Result{}, fmt.Errorf("round %d: %w", round.Number, ErrStaleRound)
	}
	b.lastRound = round.Number
	values := b.convertPrices(round.Pairs, round.Prices)
	shards := make([]Result, runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for index := range shards {
		workers.Go(func() {
			shards[index] = b.remarginRange(len(b.accounts)*index/len(shards), len(b.accounts)*(index+1)/len(shards), values)
		})
	}
	workers.Wait()
	var result Result
	for _, shard := range shards {
		result.Liquidated = append(result.Liquidated, shard.Liquidated...)
		result.OpenCount += shard.OpenCount
		result.UnpricedCount += shard.UnpricedCount
	}
	return result, nil
}

func (b *Book) remarginRange(start, end int, values []float64) (result Result) {
	for index := start; index < end; index++ {
		current := &b.accounts[index]
		if current.isClosed {
			continue
		}
		switch health := current.computeHealth(values); {
		case health >= 1:
			result.OpenCount++
		case health < 1:
			current.isClosed = true
			result.Liquidated = append(result.Liquidated, index)
		default:
			result.OpenCount++
			result.UnpricedCount++
		}
	}
	return result
}

// Audit counts the errors of the last Remargin call, which returned result for round. A closed
// account is wrongful if it was solvent by more than toleranceBps at every one of truePrices, and
// an open, priced account is missed if it was insolvent by as much at every one. Each element of
// truePrices is indexed like round.Pairs; several describe a sampling interval.
func (b *Book) Audit(round Round, result Result, toleranceBps float64, truePrices ...[]chain.Decimal) (wrongfulCount, missedCount int) {
	published := b.convertPrices(round.Pairs, round.Prices)
	trueValues := make([][]float64, len(truePrices))
	for index, prices := range truePrices {
		trueValues[index] = b.convertPrices(round.Pairs, prices)
	}
	isAlways := func(current *account, matches func(health float64) bool) bool {
		for _, values := range trueValues {
			if !matches(current.computeHealth(values)) {
				return false
			}
		}
		return true
	}
	for _, index := range result.Liquidated {
		if isAlways(&b.accounts[index], func(health float64) bool { return health > 1+toleranceBps/1e4 }) {
			wrongfulCount++
		}
	}
	for index := range b.accounts {
		current := &b.accounts[index]
		if !current.isClosed && isAlways(current, func(health float64) bool { return health < 1-toleranceBps/1e4 }) &&
			current.computeHealth(published) >= 1 {
			missedCount++
		}
	}
	return wrongfulCount, missedCount
}

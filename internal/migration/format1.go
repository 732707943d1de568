package migration

import (
	"context"
	"iter"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// FindBrokenLink returns the highest index in [firstIndex, lastIndex) whose header is not the parent of the next one, or 0.
// getHeader returns nil for an unreadable round, which contradicts neither neighbor. firstIndex must be at least 1.
//
// Release 0.2.0 could store rounds of another branch in a repair, and format 1 has no history root that would show them.
func FindBrokenLink(firstIndex, lastIndex uint64, getHeader func(index uint64) *chain.Header) uint64 {
	var child *chain.Header
	for index := lastIndex; index >= firstIndex; index-- {
		header := getHeader(index)
		if header != nil && child != nil && child.PreviousHash != header.Hash() {
			return index
		}
		child = header
	}
	return 0
}

// FindLastPricedRounds returns, for each of pairs, the newest round of its current listing that has priced it, or 0. The first round
// of format 2 certifies these numbers. rounds must yield the chain from its newest round back to its first, and is read only as far
// as needed. An error of rounds or getCommittee, or the end of ctx, ends the search.
func FindLastPricedRounds(
	ctx context.Context, pairs []string, rounds iter.Seq2[*chain.Round, error], getCommittee func(*chain.Header) (*chain.Committee, error),
) ([]uint64, error) {
	lastPricedRounds, openIndexes := make([]uint64, len(pairs)), make([]int, len(pairs))
	for index := range openIndexes {
		openIndexes[index] = index
	}
	for round, err := range rounds {
		if len(openIndexes) == 0 || ctx.Err() != nil {
			break
		}
		if err != nil {
			return nil, err
		}
		committee, err := getCommittee(&round.Header)
		if err != nil {
			return nil, err
		}
		openIndexes = slices.DeleteFunc(openIndexes, func(index int) bool {
			resultIndex := committee.FindPair(pairs[index])
			isPriced := resultIndex >= 0 && round.Results[resultIndex].IsPriced()
			if isPriced {
				lastPricedRounds[index] = round.Header.Round
			}
			return isPriced || resultIndex < 0
		})
	}
	return lastPricedRounds, ctx.Err()
}

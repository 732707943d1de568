package chain_test

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

type format1Result struct {
	Price, Low, High chain.Price
	CountedWeight    uint64
}

func newFormat1Result(r chain.Result) format1Result {
	return format1Result{r.Price, r.Low, r.High, r.CountedWeight}
}

// computeReferenceRoot is the recursive tree hash of RFC 6962.
func computeReferenceRoot(pairs []string, results []chain.Result) chain.Hash {
	if len(pairs) == 1 {
		leaf := append([]byte{0, 0, byte(len(pairs[0]))}, pairs[0]...)
		return sha256.Sum256(must(binary.Append(leaf, binary.BigEndian, newFormat1Result(results[0]))))
	}
	split := 1 << (bits.Len(uint(len(pairs)-1)) - 1)
	left, right := computeReferenceRoot(pairs[:split], results[:split]), computeReferenceRoot(pairs[split:], results[split:])
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}

func newResultTree(pairCount int) (*chain.Committee, []chain.Result, *chain.ResultTree) {
	committee, results := newKeylessCommittee(newEqualWeights(4), pairCount), make([]chain.Result, pairCount)
	for index := 1; index < pairCount; index++ {
		results[index] = chain.Result{Price: chain.Price(index + 1), Low: 1, High: chain.MaxPrice, CountedWeight: 4}
	}
	return committee, results, chain.NewResultTree(chain.Format1, committee, results)
}

func TestFormat1MerklePathsVerifyForAllSizes(t *testing.T) {
	pairCounts := []int{400, 4000, chain.MaxPairs - 1, chain.MaxPairs}
	for pairCount := range 260 {
		pairCounts = append(pairCounts, pairCount+1)
	}
	for _, pairCount := range pairCounts {
		committee, results, tree := newResultTree(pairCount)
		header := &chain.Header{FormatVersion: chain.Format1, ResultsRoot: computeReferenceRoot(committee.Pairs, results)}
		require.Equal(t, header.ResultsRoot, tree.Root(), "%d pairs", pairCount)
		for index, pair := range committee.Pairs {
			require.NoError(t, header.VerifyResult(committee, pair, results[index], tree.Path(index)), "%d pairs", pairCount)
		}
	}
}

func TestFormat1MerklePathRejectsEveryChange(t *testing.T) {
	for pairCount := 2; pairCount <= 18; pairCount++ {
		committee, results, tree := newResultTree(pairCount)
		header := &chain.Header{FormatVersion: chain.Format1, ResultsRoot: tree.Root()}
		for index, pair := range committee.Pairs {
			result, path := results[index], tree.Path(index)
			for _, changed := range []chain.Result{
				{Price: result.Price + 1, Low: result.Low, High: result.High, CountedWeight: result.CountedWeight},
				{Price: result.Price, Low: result.Low + 1, High: result.High, CountedWeight: result.CountedWeight},
				{Price: result.Price, Low: result.Low, High: result.High + 1, CountedWeight: result.CountedWeight},
				{Price: result.Price, Low: result.Low, High: result.High, CountedWeight: result.CountedWeight + 1},
			} {
				require.ErrorContains(t, header.VerifyResult(committee, pair, changed, path), "does not match")
			}
			for level := range path {
				changed := slices.Clone(path)
				changed[level][0]++
				require.ErrorContains(t, header.VerifyResult(committee, pair, result, changed), "does not match")
			}
			require.ErrorContains(t, header.VerifyResult(committee, pair, result, path[1:]), "too short")
			require.ErrorContains(t, header.VerifyResult(committee, pair, result, append(path, chain.Hash{})), "does not match")
			require.Error(t, header.VerifyResult(committee, committee.Pairs[(index+1)%pairCount], result, path))
			require.ErrorContains(t, header.VerifyResult(committee, "XYZ-USD", result, path), "not listed")
		}
	}
}

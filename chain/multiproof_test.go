package chain_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pico-markets/oracle/chain"
)

func TestMultiproofCertifiesResultsByPermanentID(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		idCount := rapid.IntRange(2, 700).Draw(t, "idCount")
		previous := newKeylessCommittee(newEqualWeights(4), idCount)
		committee := must(chain.NewCommittee(previous.NewSuccessor(previous.Members, previous.Pairs[1:], 1)))
		resultsByID := make([]chain.Result, idCount)
		for id := 1; id < idCount; id++ {
			resultsByID[id] = chain.Result{Estimate: chain.Price(id), Reason: chain.TooUncertain, LastPricedRound: uint64(id)}
		}
		tree := chain.NewResultTree(chain.FormatVersion, committee, resultsByID[1:])
		round := chain.Round{Header: chain.Header{FormatVersion: chain.FormatVersion, ResultsRoot: tree.Root()}, Results: resultsByID[1:]}

		ids := rapid.SliceOfN(rapid.IntRange(0, idCount-1), 1, 12).Draw(t, "ids")
		proof := tree.Multiproof(ids)
		results := must(round.Header.VerifyMultiproof(ids, proof))
		for index, id := range ids {
			require.Equal(t, id, committee.FindPairID(previous.Pairs[id]))
			require.Equal(t, resultsByID[id], results[index])
		}
		for index := range proof {
			changed := slices.Clone(proof)
			changed[index][31]++
			for _, invalid := range [][]chain.Hash{changed, proof[:index], append(slices.Clone(proof), proof[index])} {
				_, err := round.Header.VerifyMultiproof(ids, invalid)
				require.Error(t, err)
			}
		}
		pairIndex := max(ids[0], 1) - 1
		require.Equal(t, tree.Path(pairIndex), round.FindResultPath(committee, pairIndex, new(tree.ListSubtreeRoots())))
	})
}

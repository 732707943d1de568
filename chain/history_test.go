package chain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestEveryWindowProvesEachAncestorOfBothFormatsAndNoRival(t *testing.T) {
	builder := chaintest.NewFormat1Builder(4, 1, genesisTimeMs)
	rounds := builder.ExtendWithoutTranscripts(7)
	builder.IsFormat1 = false
	rounds = append(rounds, builder.ExtendWithoutTranscripts(20)...)
	leaves, frontiers := []chain.Hash{}, []chain.Frontier{nil}
	for index, round := range rounds {
		leaves = append(leaves, chain.HashHistoryLeaf(round.Header.Hash(), false))
		frontiers = append(frontiers, frontiers[index].Append(uint64(index), leaves[index]))
	}
	for end := uint64(7); end < uint64(len(rounds)); end++ {
		for start := range end {
			window := chain.HistoryWindow{Frontier: frontiers[start], Leaves: leaves[start:end]}
			for index := start; index < end; index++ {
				proof, earlier := must(window.Prove(end, index)), rounds[index].Header
				require.False(t, must(rounds[end].Header.VerifyAncestor(&earlier, proof)))
				earlier.TimestampMs++
				_, err := rounds[end].Header.VerifyAncestor(&earlier, proof)
				require.ErrorIs(t, err, chain.ErrNotAncestor)
				proof.Leaf = chain.HashHistoryLeaf(earlier.Hash(), false)
				_, err = rounds[end].Header.VerifyAncestor(&earlier, proof)
				require.ErrorContains(t, err, "does not match history_root")
			}
		}
	}
}

func TestSwitchOfFormatsKeepsTheLastPricedRoundAndDropsAPendingChange(t *testing.T) {
	builder := chaintest.NewFormat1Builder(4, 1, genesisTimeMs)
	unpriced := chaintest.Options{Price: func(int, int) chain.Price { return chain.NoPrice }}
	builder.Extend(chaintest.Options{Approve: builder.NewCommittee(1, 4, chaintest.NewPairs(2))})
	parent, _ := builder.Extend(unpriced)
	require.NotZero(t, parent.Header.PendingCommitteeHash)
	builder.IsFormat1 = false
	for range 2 {
		tip := chain.NewTip(builder.Tip.Genesis, parent, builder.Tip.Committee, builder.Tip.Committee)
		round, transcript := builder.Extend(unpriced)
		require.Equal(t, chain.Result{Reason: chain.NoSources, LastPricedRound: 1}, round.Results[0])
		require.Zero(t, round.Header.PendingCommitteeHash)
		require.NoError(t, tip.Audit(round, transcript))
		parent = round
	}
}

package chain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestHigherHashThatReachesAQuorumLaterIsNotScheduled(t *testing.T) {
	tip := &newWeightedBuilder().Tip
	reveals := newReveals(tip)
	for _, reveal := range reveals {
		reveal.Approvals = []chain.Hash{{1}, {2}}
	}
	require.Equal(t, chain.Hash{1}, tip.BuildRound(sealReveals(tip, reveals), reveals).Header.PendingCommitteeHash)
}

func TestActivationDelayDependsOnTheFormat(t *testing.T) {
	for expectedRound, tip := range map[uint64]*chain.Tip{
		4: chaintest.NewFormat1Builder(4, 1, genesisTimeMs).Tip.ContinueFormat1(),
		6: &chaintest.NewBuilder(4, 1, genesisTimeMs).Tip,
	} {
		genesis := *tip.Genesis
		genesis.PeriodMs, genesis.EpochRounds = 500, 1
		tip.Genesis = &genesis
		reveals := newReveals(tip)
		for _, reveal := range reveals {
			reveal.Approvals = []chain.Hash{{1}}
		}
		header := tip.BuildRound(&chain.Seal{Height: tip.SealHeight(), Round: 1}, reveals).Header
		require.Equal(t, expectedRound, header.ActivationRound, "format %d", header.FormatVersion)
	}
}

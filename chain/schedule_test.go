package chain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func TestHigherHashThatReachesAQuorumLaterIsNotScheduled(t *testing.T) {
	tip := &newWeightedBuilder().Tip
	reveals := newReveals(tip)
	for _, reveal := range reveals {
		reveal.Approvals = []chain.Hash{{1}, {2}}
	}
	require.Equal(t, chain.Hash{1}, tip.BuildRound(sealReveals(tip, reveals), reveals).Header.PendingCommitteeHash)
}

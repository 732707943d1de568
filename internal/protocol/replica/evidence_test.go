package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// Member 3 sends member 0 two conflicting votes once round 1 has a tick quorum.
func TestConflictingVotesAreOutputBeforeTheRoundEnds(t *testing.T) {
	for signer, expectedCount := range map[int]int{faultyMember: 1, nonMember: 0} {
		network := newLockstepNetwork(t, [lockstepMemberCount][]*wire.Record{})
		for range 10 {
			network.runStep()
		}
		for block := range byte(2) {
			vote := chain.Vote{Kind: chain.Notarize, View: 1, BlockHash: chain.Hash{block}}
			share := chaintest.NewKey(signer).SignShare(vote.Message(new(network.genesis.Tip()).Scope(), 1))
			network.replicas[0].Receive(network.now, network.keys[faultyMember], wire.NewVoteMessage(1, wire.NewVote(vote, share)))
		}

		var roundCount, evidenceCount int
		for range 200 {
			output := network.runStep()[0]
			roundCount += len(output.Rounds)
			require.Empty(t, output.Evidence, "the protocol loop must not verify the votes")
			for _, conflict := range output.Conflicts {
				require.Zero(t, roundCount)
				if conflict.Evidence.Verify(chain.StandardVerifier{}, network.genesis.NetworkID(), conflict.Committee) == nil {
					evidenceCount++
				}
			}
		}
		require.Equal(t, 1, roundCount)
		require.Equal(t, expectedCount, evidenceCount, "signed by key %d", signer)
	}
}

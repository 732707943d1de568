package replica_test

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// newDiskBuilder returns a builder with the genesis of a diskNetwork of four members.
func newDiskBuilder() *chaintest.Builder {
	builder := chaintest.NewBuilder(4, 1, 1000)
	builder.Tip.Genesis.PeriodMs = period.Milliseconds()
	builder.Tip.Header = builder.Tip.Genesis.Header()
	return builder
}

// newNetworkWithRounds returns four stopped nodes that have stored rounds, a second before the next round is due.
func newNetworkWithRounds(t *testing.T, builder *chaintest.Builder, rounds []*chain.Round) *diskNetwork {
	n := newStoppedNetwork(t, builder.Tip.Genesis)
	n.now.Wall = time.UnixMilli(n.genesis.SampleTimeMs(builder.Tip.MinRound())).Add(-time.Second)
	for id := range 4 {
		n.nodes = append(n.nodes, &diskNode{
			key: chaintest.NewKey(id).PublicKey(), rounds: slices.Clone(rounds),
			committees: slices.Collect(maps.Values(builder.Committees)),
		})
	}
	return n
}

// newHandoverNetwork returns nodes whose tip, round 4, hands over. They share that round.
func newHandoverNetwork(t *testing.T) (*diskNetwork, *chaintest.Builder, *chain.Round) {
	builder := newDiskBuilder()
	options := chaintest.Options{Approve: builder.NewCommittee(0, 4, []string{"ETH-USD"})}
	var rounds []*chain.Round
	for len(rounds) == 0 || !builder.Tip.Header.IsHandover() {
		round, _ := builder.Extend(options)
		rounds = append(rounds, round)
	}
	require.Len(t, rounds, 4)
	return newNetworkWithRounds(t, builder, rounds), builder, rounds[3]
}

// newUncertifiedHandoverNetwork is newHandoverNetwork with only the certificate of the restart incarnation for the handover.
func newUncertifiedHandoverNetwork(t *testing.T, incarnation uint64) *diskNetwork {
	n, builder, handover := newHandoverNetwork(t)
	handover.Certificate = builder.Restart(incarnation)
	return n
}

// resumeAfterHandover starts the members before round 5 is due, and cuts them off until round 7 is. It returns their first header.
func (n *diskNetwork) resumeAfterHandover() *chain.Header {
	n.startNodes(0, 1, 2, 3)
	n.runFor(10 * linkDelay)
	n.isDropped = func(int, int, *wire.Message) bool { return true }
	n.runFor(2*period + period/4)
	n.isDropped = nil
	for id := range n.nodes {
		n.resumeNode(id)
	}
	n.requireHeight(10, 2*period)
	return &n.nodes[0].rounds[4].Header
}

// The former committee may have dropped the handover in an earlier restart, served round 6, and then lost those disks.
func TestRoundsAfterAnEndorsedHandoverAreUnknown(t *testing.T) {
	n, _, handover := newHandoverNetwork(t)
	header, vote := &handover.Header, restart.NewEndorsement(handover.Header.Hash())
	var shares []chain.Share
	for member := range handover.Certificate.Signers.All() {
		id := slices.IndexFunc(n.nodes, func(node *diskNode) bool { return node.key == n.genesis.Committee.Members[member].PublicKey })
		shares = append(shares, chaintest.NewKey(id).SignShare(vote.Message(header.Scope(), header.Height)))
	}
	handover.Certificate.View = vote.View
	handover.Certificate.Signature, _ = chain.StandardVerifier{}.Aggregate(shares...)
	require.True(t, n.resumeAfterHandover().IsUnknown(6))
}

// The same, but the handover has an ordinary certificate, which only the disks from before that restart hold.
func TestRoundsAfterALateHandoverAreUnknown(t *testing.T) {
	n, _, _ := newHandoverNetwork(t)
	header := n.resumeAfterHandover()
	require.LessOrEqual(t, header.Round, uint64(8))
	require.True(t, header.IsUnknown(6))
}

// The members start before round 5 is due, so no fence applies. The former committee may have certified rounds 5 and 6.
func TestRoundsBeforeTheRestartOfAnUncertifiedHandoverAreUnknown(t *testing.T) {
	n := newUncertifiedHandoverNetwork(t, 7)
	n.startNodes(0, 1, 2, 3)
	n.requireHeight(10, 3*period)
	header := &n.nodes[0].rounds[4].Header
	require.EqualValues(t, 7, header.Round)
	require.True(t, header.IsUnknown(5) && header.IsUnknown(6))
}

// Both committees have a restart 6. Only the logs of members 0 to 2 hold that of the second.
func TestRestartOfTheNextCommitteeOutlastsAPowerLoss(t *testing.T) {
	n := newUncertifiedHandoverNetwork(t, 6)
	n.runFor(period / 2)
	n.isDropped = func(_, _ int, message *wire.Message) bool { return message.GetEntry() != nil }
	n.startNodes(0, 1, 2)
	require.True(t, n.runUntil(2*period, func() bool {
		return n.nodes[0].machine.Status().Incarnation == 6 && n.nodes[1].machine.Status().Incarnation == 6
	}))
	n.stopNodes(0, 1, 2)

	n.isDropped = nil
	n.startNodes(0, 1, 3)
	n.requireHeight(10, 2*period)
}

// Member 3 alone holds the decision of a restart. It shows that to member 0, which lacks the base, and supplies no round.
func TestProofOfARestartWithAnUnlinkedBaseStopsNoCatchUp(t *testing.T) {
	for _, isDisconnected := range []bool{false, true} {
		builder := newDiskBuilder()
		rounds := builder.ExtendWithoutTranscripts(4)
		n := newNetworkWithRounds(t, builder, rounds)
		n.nodes[0].rounds = n.nodes[0].rounds[:1]
		base := *rounds[3]
		base.Certificate = builder.Restart(5)

		n.startNodes(0)
		for _, message := range []*wire.Message{
			{Body: &wire.Message_Status{Status: &wire.Status{}}},
			{Body: &wire.Message_IncarnationProof{IncarnationProof: restart.NewBaseBallot(&base).ProveHeader()}},
		} {
			message.Incarnation, message.Height = 5, 9
			n.queueInput(0, func(machine *replica.Replica) {
				if message.GetStatus() != nil {
					machine.Connect(n.now, n.getKey(3))
				}
				machine.Receive(n.now, n.getKey(3), message)
			})
			n.runFor(10 * linkDelay)
		}
		if isDisconnected {
			n.stopNodes(3)
		}
		n.startNodes(1, 2)
		n.requireHeight(8, period/2)
		n.requireHeight(10, 3*period)
	}
}

// Member 3 has adopted the restart of the third branch. The chain ends on the second branch, whose restart has a lower number.
func TestIntactMemberFollowsAnEarlierRestartToTheBaseOfALaterOne(t *testing.T) {
	n := newDiskNetwork(t)
	runRounds := func(ids ...int) {
		n.startNodes(ids...)
		n.runFor(4 * period)
	}
	restoreStart := n.backUpDisks(0, 1, 2)
	n.runFor(3 * period)
	restoreFirstBranch := n.backUpDisks(0, 1, 2)
	n.stopNodes(3)
	restoreStart()
	runRounds(0, 1, 2)
	restoreSecondBranch := n.backUpDisks(0, 1, 2)
	restoreFirstBranch()
	runRounds(0, 1, 2, 3)
	n.stopNodes(3)
	restoreSecondBranch()
	runRounds(0, 1, 2)

	runRounds(3)
	require.Equal(t, n.nodes[0].rounds[len(n.nodes[0].rounds)-1].Header, n.nodes[3].rounds[len(n.nodes[3].rounds)-1].Header)
	require.Empty(t, n.getWaitReason(3))
	require.NoError(t, n.findFork())
}

// Member 0 has a checkpoint after round 4. Member 3 has used the retired keys to certify another round 2, or to restart on it.
func TestRoundOfRetiredKeysThatContradictsTheCheckpointIsDropped(t *testing.T) {
	for _, isBase := range []bool{false, true} {
		builder := newDiskBuilder()
		rounds := builder.ExtendWithoutTranscripts(1)
		forger := *builder
		forged, _ := forger.Extend(chaintest.Options{Round: 3})
		if isBase {
			forged.Certificate = forger.Restart(4)
		}
		rounds = append(rounds, builder.ExtendWithoutTranscripts(3)...)
		n := newNetworkWithRounds(t, builder, rounds)
		n.nodes[0].rounds, n.nodes[3].rounds = rounds[:1:1], []*chain.Round{rounds[0], forged}
		n.startNodes(3)

		refusalCount := 0
		n.checkpointHeight, n.checkRetiredKeys = 8, func(header *chain.Header) error {
			if header.Hash() != forged.Header.Hash() {
				return nil
			}
			refusalCount++
			return errors.New("the header contradicts the checkpoint")
		}
		n.isDropped = func(_, _ int, message *wire.Message) bool { return isBase && message.GetSyncResponse() != nil }
		n.startNodes(0)
		n.runFor(period / 2)
		require.Positive(t, refusalCount)
		require.EqualValues(t, 2, n.nodes[0].LatestHeight())

		n.stopNodes(3)
		n.isDropped = nil
		n.startNodes(1, 2)
		n.requireHeight(10, 3*period)
	}
}

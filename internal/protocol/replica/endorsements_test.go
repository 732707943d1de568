package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// serveRoundAtOneMember stops the absent members. The own vote of member 0 then completes round 2, and is lost with that process.
func (n *diskNetwork) serveRoundAtOneMember(absentIDs ...int) chain.Hash {
	n.stopNodes(absentIDs...)
	n.isDropped = func(from, _ int, message *wire.Message) bool {
		class, _ := sim.Classify(message)
		return from == 0 && message.GetHeight() >= 4 && class != sim.ClassReveal || message.GetPartialQuorum() != nil
	}
	require.True(n.t, n.runUntil(2*period, func() bool { return n.nodes[0].LatestHeight() == 4 }))
	n.stopNodes(0)
	n.isDropped = nil
	require.EqualValues(n.t, 2, n.nodes[1].LatestHeight())
	return n.nodes[0].rounds[1].Header.Hash()
}

// requireCertifiedRound requires that each node of ids stores round 2 with expectedHash and its own certificate.
func (n *diskNetwork) requireCertifiedRound(expectedHash chain.Hash, ids ...int) {
	n.t.Helper()
	for _, id := range ids {
		round := n.nodes[id].rounds[1]
		require.Equal(n.t, expectedHash, round.Header.Hash())
		require.NoError(n.t, round.Verify(round.Header.NetworkID, n.genesis.Committee), "node %d", id)
	}
	require.NoError(n.t, n.findFork())
	require.NoError(n.t, n.findEquivocation())
}

func TestServedRoundOutlastsTheOnlyDiskWithItsCertificate(t *testing.T) {
	n := newDiskNetwork(t)
	hash := n.serveRoundAtOneMember(3)
	n.startNodes(3)
	n.requireHeight(6, 2*period)
	n.requireCertifiedRound(hash, 1, 2, 3)
}

// The members adopt the base without their endorsements, and lose power 148 rounds later.
func TestBaseIsEndorsedByLaterProcesses(t *testing.T) {
	n := newDiskNetwork(t)
	hash := n.serveRoundAtOneMember(3)
	n.isDropped = func(_, _ int, message *wire.Message) bool { return message.GetBaseVotes() != nil }
	n.startNodes(3)
	n.requireHeight(300, 160*period)
	require.False(t, n.nodes[1].rounds[1].IsCertified())

	n.stopNodes(1, 2, 3)
	n.isDropped = nil
	n.startNodes(1, 2, 3)
	n.runFor(time.Second)
	n.requireCertifiedRound(hash, 1, 2, 3)
}

func TestInvalidEndorsementDelaysNoCertificate(t *testing.T) {
	n := newSizedDiskNetwork(t, 7)
	hash := n.serveRoundAtOneMember(5, 6)
	forgedShare := chaintest.NewKey(6).SignShare(nil)
	n.isDropped = func(from, to int, message *wire.Message) bool {
		if from != 6 || message.GetBaseVotes() == nil || &message.GetBaseVotes().GetShare()[0] == &forgedShare[0] {
			return message.GetBaseCertificate() != nil
		}
		forged := &wire.BaseVotes{HeaderHash: hash[:], Levels: []uint32{9}, Share: forgedShare[:]}
		n.sendMessage(from, n.getKey(to), &wire.Message{Height: 4, Body: &wire.Message_BaseVotes{BaseVotes: forged}})
		return true
	}
	n.startNodes(5, 6)
	n.requireHeight(6, 2*period)
	n.requireCertifiedRound(hash, 1, 2, 3, 4, 5)
	require.False(t, n.nodes[1].rounds[1].Certificate.Signers.Has(n.genesis.Committee.FindMember(n.getKey(6))))
}

// Members 1 to 4 succeed members 0 to 3, and have restarted after the handover. Only member 0 holds its certificate.
func TestDepartingMemberRetiresOnceTheMembersHoldItsCertificate(t *testing.T) {
	builder := newDiskBuilder()
	options := chaintest.Options{Approve: builder.NewCommittee(1, 4, []string{"ETH-USD"})}
	var rounds []*chain.Round
	for range 4 {
		round, _ := builder.Extend(options)
		rounds = append(rounds, round)
	}
	base := *rounds[3]
	base.Certificate = builder.Restart(5)
	n := newNetworkWithRounds(t, builder, append(rounds[:3:3], &base))
	n.nodes = append(n.nodes, &diskNode{rounds: n.nodes[0].rounds, committees: n.nodes[0].committees})
	n.nodes[0].rounds = rounds
	n.startNodes(1, 2, 3, 4)
	n.requireHeight(12, 3*period)

	n.isDropped = func(_, _ int, message *wire.Message) bool { return message.GetBaseCertificate() != nil }
	n.startNodes(0)
	n.requireHeight(14, 2*period)
	isRetired := func() bool { return n.nodes[0].machine.Status().State == replica.StateRetired }
	require.False(t, n.runUntil(period, isRetired))

	n.isDropped = func(_, _ int, message *wire.Message) bool { return message.GetBaseCertificateRequest() != nil }
	require.True(t, n.runUntil(5*time.Second, isRetired))
	for _, node := range n.nodes {
		require.True(t, node.rounds[3].IsCertified())
	}
}

// Member 0 serves round 2 and loses its disk, and member 6 stays down. So the endorsement needs member 4, which jumps over the base.
func TestMemberEndorsesABaseThatItHasJumpedOver(t *testing.T) {
	config := newLANConfig(7)
	config.MinJumpRounds, config.Rounds, config.Liveness = 4, 20, sim.LivenessNone
	const crashAt, returnAt = 2*period + time.Second, 14*period + period/2
	config.Intercept = newInterceptor(sim.Drop, func(p sim.Packet) bool {
		return p.From == 0 && p.Message.GetHeight() >= 4 && p.Class != sim.ClassReveal && p.SentAt < crashAt ||
			p.To == 4 && p.Message.GetIncarnationProof() != nil
	})
	config.Faults = []sim.Fault{
		{Nodes: []int{6}, At: 3 * period / 2, Effect: sim.Crash{}},
		{Nodes: []int{5}, At: 3 * period / 2, Duration: period, Effect: sim.Crash{}},
		{Nodes: []int{0}, At: 2*period + 8*linkDelay, Duration: period / 2, Effect: sim.Crash{Disk: sim.DiskWiped}},
		{Nodes: []int{4}, At: 2*period + 8*linkDelay, Duration: returnAt - 2*period, Effect: sim.Crash{}},
		{Nodes: []int{0}, At: 3 * period, Effect: sim.AcceptDataLoss{}},
		// This crash precedes the backfill, so only the log has the votes afterwards.
		{Nodes: []int{4}, At: returnAt + time.Second, Duration: time.Second, Effect: sim.Crash{}},
	}
	result := runScenario(t, config)
	base := result.FindRound(2)
	require.Less(t, base.StoredAt[0], crashAt)
	require.Equal(t, 1, result.JumpCount)
	for id := 1; id <= 5; id++ {
		require.Greater(t, base.StoredAt[id], returnAt, "node %d", id)
	}
}

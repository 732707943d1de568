package replica_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// The quorum of the second committee needs node 4 or 5, whose connections stay open.
func TestApprovalWaitsForPausedMembersOfTheNewCommittee(t *testing.T) {
	const resumeRound = 4
	config := newHandoverConfig(6, sim.ListNodes(0, 4), sim.ListNodes(2, 6))
	config.Rounds, config.Liveness = resumeRound+3, sim.LivenessProgress
	config.Faults[0].At = 3 * period / 2
	pause := sim.Fault{At: period / 4, Nodes: sim.ListNodes(4, 6), Effect: sim.Pause{}}
	pause.Duration = config.GetSampleTime(resumeRound) - period/2 - pause.At
	config.Faults = append(config.Faults, pause)

	result := runScenario(t, config)
	for _, published := range result.Rounds[:resumeRound] {
		header := &published.Round.Header
		require.Equal(t, header.Round < resumeRound, header.PendingCommitteeHash.IsZero(), "round %d", header.Round)
	}
	requireFinalCommittee(t, result)
}

func (n *lockstepNetwork) newSuccessor(t *testing.T, expiryRound uint64) *chain.Committee {
	document := n.genesis.Committee.CommitteeDocument
	document.PreviousHash, document.ExpiryRound = n.genesis.Committee.Hash(), expiryRound
	committee, err := chain.NewCommittee(document)
	require.NoError(t, err)
	return committee
}

func (n *lockstepNetwork) runUntilHeight(t *testing.T, height uint64) {
	for step := 0; n.replicas[0].Status().Height < height; step++ {
		require.Less(t, step, 1_000_000)
		n.runStep()
	}
}

func TestMemberThatAnswersFromFarBehindIsNotFollowing(t *testing.T) {
	network := newLockstepNetwork(t, [lockstepMemberCount][]*wire.Record{})
	network.replicas[0].SetApprovals([]*chain.Committee{network.newSuccessor(t, chain.MaxRound)})
	network.runUntilHeight(t, 13)
	require.True(t, network.replicas[0].Status().Approvals.IsFollowing[network.keys[3]])

	network.isDropped = func(from int, _ *wire.Message) bool { return from == 3 }
	network.runUntilHeight(t, 17)
	require.False(t, network.replicas[0].Status().Approvals.IsFollowing[network.keys[3]], "a silent member")

	for _, height := range []uint64{1, 17} {
		network.replicas[0].Receive(network.now, network.keys[3], &wire.Message{Height: height, Body: &wire.Message_Status{}})
		require.Equal(t, height == 17, network.replicas[0].Status().Approvals.IsFollowing[network.keys[3]], "height %d", height)
	}
}

func TestWithdrawnApprovalIsCommittedUntilItsRoundIsPublished(t *testing.T) {
	network := newLockstepNetwork(t, [lockstepMemberCount][]*wire.Record{})
	member, document := network.replicas[0], network.newSuccessor(t, chain.MaxRound)
	member.SetApprovals([]*chain.Committee{document})
	var log []*wire.Record
	for !slices.ContainsFunc(log, func(record *wire.Record) bool { return record.GetOwnCommit() != nil }) {
		require.Empty(t, member.Status().Approvals.Committed)
		log = append(log, network.runStep()[0].Records...)
	}
	member.SetApprovals(nil)

	expected := []chain.Hash{document.Hash()}
	restarted := newLockstepNetwork(t, [lockstepMemberCount][]*wire.Record{log}).replicas[0]
	require.Equal(t, expected, restarted.Status().Approvals.Committed)
	for ; member.Status().Height < 3; network.runStep() {
		require.Equal(t, expected, member.Status().Approvals.Committed)
	}
	require.Empty(t, member.Status().Approvals.Committed)
}

func TestCommitIsUnknownUntilTheRoundOfALostOrCopiedLogIsPublished(t *testing.T) {
	// A diskNetwork publishes this many steps after the commit.
	const publicationStep = 5
	for _, isCopied := range []bool{false, true} {
		for step := range publicationStep {
			n := newDiskNetwork(t)
			restoreDisk := n.backUpDisks(0)
			n.runIntoRound(step)
			require.False(t, n.nodes[0].machine.Status().Approvals.IsCommitUnknown)
			if isCopied {
				restoreDisk()
			} else {
				n.loseLogs(0)
			}

			n.startNodes(0)
			isCommitKnown := func() bool { return !n.nodes[0].machine.Status().Approvals.IsCommitUnknown }
			require.True(t, n.runUntil(4*period, isCommitKnown), "copied: %t, step %d", isCopied, step)
			require.GreaterOrEqual(t, n.nodes[0].LatestHeight(), uint64(4), "copied: %t, step %d", isCopied, step)
		}
	}
}

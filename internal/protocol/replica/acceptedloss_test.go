package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// publicationStep is at least the number of steps from the commit of a round to its publication on a diskNetwork.
const publicationStep = 5

// startWithAcceptedLoss starts the nodes, whose operators accept the loss of data under the committee of their tip.
func (n *diskNetwork) startWithAcceptedLoss(ids ...int) {
	n.startNodes(ids...)
	for _, id := range ids {
		committeeHash := n.genesis.Committee.Hash()
		if len(n.nodes[id].rounds) > 0 {
			committeeHash = n.getTip(id).NextCommitteeHash
		}
		n.nodes[id].machine.AcceptDataLoss(committeeHash)
	}
}

// restoreRounds gives the stopped nodes the longest chain of any node.
func (n *diskNetwork) restoreRounds(ids ...int) {
	longest := slices.MaxFunc(n.nodes, func(a, b *diskNode) int { return len(a.rounds) - len(b.rounds) })
	for _, id := range ids {
		n.nodes[id].rounds = slices.Clone(longest.rounds)
	}
}

func (n *diskNetwork) getTip(id int) *chain.Header {
	rounds := n.nodes[id].rounds
	return &rounds[len(rounds)-1].Header
}

func (n *diskNetwork) approveCommittee(committee *chain.Committee, ids ...int) {
	for _, id := range ids {
		n.nodes[id].machine.SetApprovals([]*chain.Committee{committee})
	}
}

// requireAgreement requires one value per round, no evidence, and the same stored round of height on every running node.
func (n *diskNetwork) requireAgreement(height uint64) {
	n.t.Helper()
	require.NoError(n.t, n.findFork())
	require.NoError(n.t, n.findEquivocation())
	hashes := map[chain.Hash]bool{}
	for _, node := range n.nodes {
		if node.machine != nil && !node.isPaused {
			hashes[node.rounds[height/2-1].Header.Hash()] = true
		}
	}
	require.Len(n.t, hashes, 1)
}

// The first acceptingCount of the lostCount members accept the loss. The others rejoin once the restart is decided.
func TestLossThatOnlySomeOperatorsAcceptResumesAtEachStep(t *testing.T) {
	for _, test := range []struct{ memberCount, lostCount, acceptingCount int }{{4, 2, 1}, {4, 3, 2}, {4, 3, 3}, {5, 4, 4}, {4, 4, 3}} {
		for step := range publicationStep + 1 {
			t.Run(fmt.Sprintf("%+v step %d", test, step), func(t *testing.T) {
				t.Parallel()
				n, lost := newSizedDiskNetwork(t, test.memberCount), sim.ListNodes(0, test.lostCount)
				n.runIntoRound(step)
				// The other members go one step further, but are no quorum.
				n.stopNodes(lost[test.lostCount-2:]...)
				n.runFor(time.Second)
				n.loseLogs(lost...)
				n.restoreRounds(lost...)

				n.startWithAcceptedLoss(lost[:test.acceptingCount]...)
				n.startNodes(lost[test.acceptingCount:]...)
				n.requireHeight(10, 6*period)
				n.requireAgreement(10)
				require.Equal(t, test.memberCount, n.nodes[0].rounds[4].Header.Counted.Count())
			})
		}
	}
}

// The second loss interrupts the restart that follows the first one, at each of its steps.
func TestRepeatedAcceptedLossResumes(t *testing.T) {
	for step := range 2 * publicationStep {
		t.Run(fmt.Sprint("step ", step), func(t *testing.T) {
			t.Parallel()
			n := newDiskNetwork(t)
			n.runIntoRound(1)
			n.loseLogs(0, 1, 2)
			n.runFor(time.Second)
			n.startWithAcceptedLoss(0, 1, 2)
			require.True(t, n.runUntil(3*period, func() bool { return n.nodes[0].machine.Status().EnteredRestart > 0 }))
			n.runFor(time.Duration(step) * linkDelay)

			n.loseLogs(0, 1, 2)
			n.runFor(time.Second)
			n.restoreRounds(0, 1, 2)
			n.startWithAcceptedLoss(0, 1, 2)
			n.requireHeight(8, 6*period)
			n.requireAgreement(8)
		})
	}
}

// Every member loses round 1, and keeps a log with its votes for round 2.
func TestAcceptedLossOfEveryRoundDropsTheLogsOfItsBranch(t *testing.T) {
	for step := range publicationStep {
		t.Run(fmt.Sprint("step ", step), func(t *testing.T) {
			t.Parallel()
			n := newDiskNetwork(t)
			n.runIntoRound(step)
			n.stopNodes(0, 1, 2, 3)
			for _, node := range n.nodes {
				node.rounds = nil
			}
			n.startWithAcceptedLoss(0, 1, 2)
			n.startNodes(3)
			n.requireHeight(4, 3*period)
			n.requireAgreement(4)
			require.Equal(t, 4, n.nodes[0].rounds[1].Header.Counted.Count())
		})
	}
}

// loseRoundsBesidePausedMember pauses node 3. The others publish and lose the rounds up to lostHeight, and accept that loss.
func (n *diskNetwork) loseRoundsBesidePausedMember(lostHeight uint64) {
	n.nodes[3].isPaused = true
	restoreDisks := n.backUpDisks(0, 1, 2)
	n.requireHeight(lostHeight, 3*period)
	restoreDisks()
	n.loseLogs(0, 1, 2)
	n.startWithAcceptedLoss(0, 1, 2)
}

// The input queue of node 3 holds two lost rounds. The certificates of the second one have the heights of the new branch.
func TestBufferedMessagesOfADroppedBranchDoNotHaltTheChain(t *testing.T) {
	n := newDiskNetwork(t)
	n.loseRoundsBesidePausedMember(6)
	n.requireHeight(4, 4*period)

	n.resumeNode(3)
	n.requireHeight(10, 5*period)
	n.requireAgreement(10)
}

// loseFinalizedSeal is loseRoundsBesidePausedMember(6) without any message for node 3. It returns the finalization of height 5.
func (n *diskNetwork) loseFinalizedSeal() *wire.Certificate {
	finalization := &wire.Certificate{Kind: uint32(chain.Finalize)}
	signers := chain.NewBitmap(len(n.nodes))
	var shares []chain.Share
	n.isDropped = func(from, to int, message *wire.Message) bool {
		member, vote := n.genesis.Committee.FindMember(n.getKey(from)), message.GetVote()
		if message.GetHeight() == 5 && vote.GetKind() == finalization.Kind && !signers.Has(member) {
			signers.Set(member)
			finalization.BlockHash, shares = vote.BlockHash, append(shares, chain.Share(vote.Share))
		}
		return to == 3
	}
	n.loseRoundsBesidePausedMember(6)
	n.isDropped = nil
	require.Len(n.t, shares, 3)
	signature, isValid := chain.StandardVerifier{}.Aggregate(shares...)
	require.True(n.t, isValid)
	finalization.Signature, finalization.Signers = signature[:], signers
	return finalization
}

// The message has the incarnation of the dropped branch, or falsely that of the new one.
func TestReplayedCertificateOfADroppedBranchDoesNotHaltTheChain(t *testing.T) {
	for _, recipient := range []int{0, 3} {
		for _, isRelabeled := range []bool{false, true} {
			t.Run(fmt.Sprintf("recipient %d, relabeled %t", recipient, isRelabeled), func(t *testing.T) {
				t.Parallel()
				n := newDiskNetwork(t)
				message := &wire.Message{Height: 5, Body: &wire.Message_Certificate{Certificate: n.loseFinalizedSeal()}}
				n.requireHeight(4, 4*period)
				if isRelabeled {
					message.Incarnation = n.nodes[0].machine.Status().Incarnation
				}

				n.resumeNode(3)
				n.queueInput(recipient, func(machine *replica.Replica) { machine.Receive(n.now, n.getKey(3-recipient), message) })
				n.requireHeight(6, 5*period)
				n.requireAgreement(6)
			})
		}
	}
}

// Node 3 pauses at pauseStep of a round that the others lose, and reads their votes before they start again. At step 0 it has
// frozen no set, so it has never built the certified seal. The quorum needs it, because node 2 does not accept the loss.
func TestRestartNeedsAMemberThatHasReadTheVotesOfALostRound(t *testing.T) {
	for pauseStep := range publicationStep {
		t.Run(fmt.Sprint("pause at ", pauseStep), func(t *testing.T) {
			t.Parallel()
			n := newDiskNetwork(t)
			restoreDisks := n.backUpDisks(0, 1, 2)
			n.runIntoRound(pauseStep)
			n.nodes[3].isPaused = true
			n.requireHeight(4, 2*period)
			restoreDisks()
			n.loseLogs(0, 1, 2)
			n.runFor(2 * period)
			n.resumeNode(3)
			n.runFor(time.Second)

			n.startWithAcceptedLoss(0, 1)
			n.startNodes(2)
			n.requireHeight(4, 3*period)
			n.requireHeight(8, 5*period)
			n.requireAgreement(8)
		})
	}
}

// Node 3 has decided a seal with the lost votes of nodes 0 and 1. It returns while the finalization of a new seal is delayed.
func TestSealOfLostVotesDoesNotHaltTheFinalizationOfANewOne(t *testing.T) {
	for name, test := range map[string]struct {
		delay      time.Duration
		delayedIDs []int
		stoppedIDs []int
	}{
		"one member for a period":      {period, []int{2}, nil},
		"one member for three periods": {3 * period, []int{2}, nil},
		"all members for a second":     {time.Second, []int{0, 1, 2, 3}, []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newDiskNetwork(t)
			n.stopNodes(2)
			require.True(t, n.runUntil(2*period, func() bool { return n.nodes[3].machine.Status().Height == 4 }))
			n.nodes[3].isPaused = true
			n.loseLogs(0, 1)
			n.startWithAcceptedLoss(0, 1)
			n.startNodes(2)
			hasFinalized := false
			n.isDropped = func(from, to int, message *wire.Message) bool {
				kind := max(message.GetVote().GetKind(), message.GetCertificate().GetKind(), message.GetPartialQuorum().GetKind())
				isFinalize := kind == uint32(chain.Finalize) && message.GetHeight() != chain.RestartHeight
				hasFinalized = hasFinalized || from == 2 && isFinalize
				return from != 3 && isFinalize && slices.Contains(test.delayedIDs, to)
			}
			require.True(t, n.runUntil(4*period, func() bool { return hasFinalized }))
			n.runFor(2 * linkDelay)
			n.resumeNode(3)
			n.runFor(test.delay)

			n.isDropped = nil
			n.stopNodes(test.stoppedIDs...)
			n.requireHeight(6, 3*period)
			n.requireAgreement(6)
		})
	}
}

// All seven members lose their logs, and members 0 to 4 accept that. The next committee, members 3 to 6, needs member 5 or 6,
// so its overdue change is dropped. They start later and accept nothing, and the change is approved again.
func TestHandoverAfterAnAcceptedLossWaitsForTheStoppedMembersOfItsQuorum(t *testing.T) {
	n := newSizedDiskNetwork(t, 7)
	next := chaintest.NewBuilder(7, 1, 1000).NewCommittee(3, 4, chaintest.NewPairs(1))
	n.approveCommittee(next, sim.ListNodes(0, 7)...)
	require.True(t, n.runUntil(8*period, func() bool { return !n.getTip(3).PendingCommitteeHash.IsZero() }))
	n.requireHeight(n.getTip(3).Height, period)
	n.loseLogs(sim.ListNodes(0, 7)...)
	n.runFor(12 * period)

	n.startWithAcceptedLoss(sim.ListNodes(0, 5)...)
	n.approveCommittee(next, sim.ListNodes(0, 5)...)
	n.requireHeight(n.getTip(3).Height+2, 5*period)
	require.False(t, n.getTip(3).IsHandover())
	require.Zero(t, n.getTip(3).PendingCommitteeHash)
	height := n.getTip(3).Height

	n.startNodes(5, 6)
	n.approveCommittee(next, 5, 6)
	n.requireHeight(height+2, 10*period)
	require.True(t, n.runUntil(30*period, func() bool { return n.getTip(3).CommitteeHash == next.Hash() }))
	require.NoError(t, n.findFork())
}

// Members 0 to 3 hand over to members 2 to 5. Nodes 4 and 5 then stop, and the others start from disks that lack the handover.
func TestRollbackAcrossAHandoverBesideStoppedNewMembersGivesOneValuePerRound(t *testing.T) {
	for _, isPendingOnDisk := range []bool{false, true} {
		n := newDiskNetwork(t)
		restoreDisks := n.backUpDisks(0, 1, 2, 3)
		n.nodes = append(n.nodes, new(diskNode), new(diskNode))
		n.startNodes(4, 5)
		next := chaintest.NewBuilder(4, 1, 1000).NewCommittee(2, 4, chaintest.NewPairs(1))
		n.approveCommittee(next, sim.ListNodes(0, 6)...)
		require.True(t, n.runUntil(8*period, func() bool { return !n.getTip(3).PendingCommitteeHash.IsZero() }))
		n.requireHeight(n.getTip(3).Height, period)
		if isPendingOnDisk {
			restoreDisks = n.backUpDisks(0, 1, 2, 3)
		}
		require.True(t, n.runUntil(30*period, func() bool { return n.getTip(4).IsHandover() }))
		handoverRound := n.getTip(4).Round

		n.stopNodes(4, 5)
		restoreDisks()
		for _, node := range n.nodes[:4] {
			node.committees = []*chain.Committee{next}
		}
		n.startNodes(0, 1, 2, 3)
		n.runFor(6 * period)
		require.Greater(t, n.getTip(0).Round, handoverRound)
		require.NoError(t, n.findFork())
	}
}

package replica_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// The steps of a round on a diskNetwork, from the commit.
const (
	sealFinalizeStep = 2
	revealStep       = 3
	priceVoteStep    = 4
	publicationStep  = 5
)

// overrideTimeout is how long an override waits for a silent member.
const overrideTimeout = 2 * period

func TestOverrideAtEachStepResumesWithoutForkOrEvidence(t *testing.T) {
	for _, test := range []struct{ memberCount, lostCount, overriddenCount int }{{4, 2, 1}, {4, 3, 2}, {4, 3, 3}, {5, 4, 4}, {4, 4, 3}} {
		for step := range publicationStep + 1 {
			t.Run(fmt.Sprintf("%+v step %d", test, step), func(t *testing.T) {
				t.Parallel()
				n, lost := newDiskNetwork(t, test.memberCount), sim.ListNodes(0, test.lostCount)
				n.runIntoRound(step)
				// The other members go one step further, but are no quorum.
				n.stopNodes(lost[test.lostCount-2:]...)
				n.runFor(time.Second)
				n.loseLogs(lost...)
				n.restoreRounds(lost...)

				n.startNodes(startOverridden, lost[:test.overriddenCount]...)
				n.startNodes(startPlain, lost[test.overriddenCount:]...)
				n.requireHeight(10, 6*period)
				require.NoError(t, n.findFork())
				require.Empty(t, n.evidence)
				require.Equal(t, test.memberCount, n.nodes[0].rounds[4].Header.Counted.Count())
			})
		}
	}
}

// overrideBesidePausedMember pauses node 4 with the messages of step in its sockets, and overrides the lost logs of the others.
func overrideBesidePausedMember(t *testing.T, step int) *diskNetwork {
	n := newDiskNetwork(t, 5)
	n.runIntoRound(step)
	n.nodes[4].isPaused = true
	n.loseLogs(0, 1, 2, 3)
	n.startNodes(startOverridden, 0, 1, 2, 3)
	return n
}

// Node 4 resumes during or after the overridden round, and at first reaches only reachedCount members.
func TestPausedMemberNeitherForksNorHaltsAnOverride(t *testing.T) {
	for pauseStep := sealFinalizeStep; pauseStep <= priceVoteStep; pauseStep++ {
		for resumeStep := range publicationStep + 2 {
			for _, reachedCount := range []int{1, 4} {
				t.Run(fmt.Sprintf("pause at %d, resume at %d, reach %d", pauseStep, resumeStep, reachedCount), func(t *testing.T) {
					t.Parallel()
					n := overrideBesidePausedMember(t, pauseStep)
					n.runIntoRound(resumeStep)
					n.isDropped = func(from, to int, _ *wire.Message) bool { return from == 4 && to >= reachedCount }
					n.resumeNode(4)
					n.runFor(time.Second)

					n.isDropped = nil
					n.requireHeight(10, 5*period)
					require.NoError(t, n.findFork())
				})
			}
		}
	}
}

// The sockets of node 3 hold two rounds that the others lose. The second one's certificates are valid at the new branch's heights.
func TestBufferedMessagesOfADroppedBranchDoNotHaltAnOverride(t *testing.T) {
	n := newDiskNetwork(t, 4)
	n.nodes[3].isPaused = true
	restoreDisks := n.backUpDisks(0, 1, 2)
	n.requireHeight(6, 3*period)
	restoreDisks()
	n.loseLogs(0, 1, 2)
	n.startNodes(startOverridden, 0, 1, 2)
	n.requireHeight(4, overrideTimeout+2*period)

	n.resumeNode(3)
	n.requireHeight(10, 5*period)
	require.Equal(t, n.nodes[0].rounds[4].Header.Hash(), n.nodes[3].rounds[4].Header.Hash())
	require.Empty(t, n.evidence)
}

// overrideBesideReturnedMember pauses node 3 at pauseStep of a round that the others lose, or before it if pauseStep is -1.
// Node 3 reads their votes once that round is overdue, and before the override.
func overrideBesideReturnedMember(t *testing.T, pauseStep int) *diskNetwork {
	n := newDiskNetwork(t, 4)
	restoreDisks := n.backUpDisks(0, 1, 2)
	if pauseStep >= 0 {
		n.runIntoRound(pauseStep)
	}
	n.nodes[3].isPaused = true
	n.requireHeight(4, 2*period)
	restoreDisks()
	n.loseLogs(0, 1, 2)
	n.runFor(overrideTimeout)
	n.resumeNode(3)
	n.runFor(time.Second)
	n.startNodes(startOverridden, 0, 1)
	n.startNodes(startPlain, 2)
	return n
}

func TestOverrideCompletesTheOverdueRoundOfAReturnedMember(t *testing.T) {
	for _, pauseStep := range []int{-1, 1, sealFinalizeStep, revealStep, priceVoteStep} {
		t.Run(fmt.Sprint("pause at ", pauseStep), func(t *testing.T) {
			n := overrideBesideReturnedMember(t, pauseStep)
			require.Contains(t, n.getWaitReason(3), "is overdue")
			n.requireHeight(4, overrideTimeout+period)
			n.stopNodes(0, 1)
			n.startNodes(startOverridden, 0, 1)
			n.requireHeight(8, 5*period)
			require.NoError(t, n.findFork())
		})
	}
}

// The overridden members are a quorum without node 3, so they could certify a rival of its round.
func TestOverriddenQuorumKeepsTheOverdueRoundOfAReturnedMember(t *testing.T) {
	for _, pauseStep := range []int{-1, 1, sealFinalizeStep, revealStep, priceVoteStep} {
		n := overrideBesideReturnedMember(t, pauseStep)
		n.stopNodes(2)
		n.startNodes(startOverridden, 2)
		n.requireHeight(4, overrideTimeout+2*period)
		require.NoError(t, n.findFork(), "pause at %d", pauseStep)
	}
}

// Node 3 reads the seal's finalization before it has frozen a set, so it has never built that block.
func TestKnownCertificateOfALostBlockHaltsAnOverride(t *testing.T) {
	n := overrideBesideReturnedMember(t, 0)
	var violation error
	if !n.reachesHeight(4, overrideTimeout+5*period) {
		violation = errors.New("the members wait for a certified block that none of them holds")
	}
	knownbug.ExpectFailure(t, "OP201", violation)

	n.loseLogs(0, 1, 2, 3)
	n.startNodes(startOverridden, 0, 1, 2)
	n.startNodes(startPlain, 3)
	n.requireHeight(8, 5*period)
}

func TestRoundThatAPausedMemberCompletesInTimeNeedsASecondOverride(t *testing.T) {
	n := overrideBesidePausedMember(t, priceVoteStep)
	n.runFor(time.Second)
	n.resumeNode(4)
	n.runFor(5 * time.Second)
	require.Contains(t, n.getWaitReason(0), "the override is refused")

	n.stopNodes(0, 1, 2, 3)
	n.startNodes(startOverridden, 0, 1, 2, 3)
	n.requireHeight(8, 3*period)
	require.NoError(t, n.findFork())
}

func TestOverrideEndsWithItsStart(t *testing.T) {
	for name, startedIDs := range map[string][]int{"before the handshake": {0}, "after the handshake": {0, 1, 2, 3}} {
		n := newDiskNetwork(t, 4)
		n.loseLogs(0, 1, 2, 3)
		n.startNodes(startOverridden, startedIDs...)
		n.runFor(5 * time.Second)
		n.stopNodes(0)
		n.startNodes(startPlain, 0)
		n.runFor(5 * time.Second)
		require.Contains(t, n.getWaitReason(0), "has lost its votes", name)
	}
}

func TestRestartAfterTheOverriddenRoundNeedsNoOverride(t *testing.T) {
	n, all := newDiskNetwork(t, 4), sim.ListNodes(0, 4)
	n.loseLogs(all...)
	n.startNodes(startOverridden, all...)
	n.requireHeight(4, 2*period)
	n.stopNodes(all...)
	n.startNodes(startPlain, all...)
	n.requireHeight(6, 2*period)
}

// Node 3 connects after the three overridden members have answered each other.
func TestLaterRoundOfAPeerRefusesTheOverride(t *testing.T) {
	n := newDiskNetwork(t, 4)
	restoreDisks := n.backUpDisks(0, 1, 2)
	n.requireHeight(6, 3*period)
	restoreDisks()
	n.loseLogs(0, 1, 2)
	n.stopNodes(3)
	n.startNodes(startOverridden, 0, 1, 2)
	n.runFor(10 * time.Second)
	require.Contains(t, n.getWaitReason(0), "state of every member")

	n.startNodes(startPlain, 3)
	require.False(t, n.reachesHeight(8, 5*period))
	require.NoError(t, n.findFork())
	require.Contains(t, n.getWaitReason(2), "the override is refused: a peer holds the later round 2")
}

func TestOverrideOfALostRoundDropsTheLogOfItsBranch(t *testing.T) {
	for step := range publicationStep {
		n, all := newDiskNetwork(t, 4), sim.ListNodes(0, 4)
		n.runIntoRound(step)
		n.stopNodes(all...)
		for _, node := range n.nodes {
			node.rounds = nil
		}
		n.startNodes(startOverridden, 0, 1, 2)
		n.startNodes(startPlain, 3)
		n.requireHeight(4, 3*period)
		require.Equal(t, 4, n.nodes[0].rounds[1].Header.Counted.Count(), "step %d", step)
	}
}

func TestRepeatedOverrideOfOneRoundResumes(t *testing.T) {
	for step := range 2 * publicationStep {
		t.Run(fmt.Sprint("step ", step), func(t *testing.T) {
			t.Parallel()
			n := newDiskNetwork(t, 4)
			n.runIntoRound(1)
			for range 2 {
				n.loseLogs(0, 1, 2)
				n.runFor(time.Second)
				n.restoreRounds(0, 1, 2)
				n.startNodes(startOverridden, 0, 1, 2)
				n.runFor(time.Duration(step) * linkDelay)
			}
			n.requireHeight(8, 6*period)
			require.NoError(t, n.findFork())
		})
	}
}

func TestCopiedLogsOfAllMembersNeedNoOverride(t *testing.T) {
	for startedCount, timeout := range map[int]time.Duration{4: 5 * time.Second, 3: overrideTimeout + period} {
		n := newDiskNetwork(t, 4)
		n.runIntoRound(revealStep)
		n.stopNodes(0, 1, 2, 3)
		n.startNodes(startCopied, sim.ListNodes(0, startedCount)...)
		n.requireHeight(4, timeout)
		require.Empty(t, n.evidence)
	}
}

func TestUndeclaredHostMoveOfAllMembersResumesAtOnce(t *testing.T) {
	n := newDiskNetwork(t, 4)
	n.runIntoRound(revealStep)
	n.stopNodes(0, 1, 2, 3)
	n.startNodes(startPossibleBackup, 0, 1, 2, 3)
	n.requireHeight(4, 5*time.Second)
	require.Empty(t, n.evidence)
}

func TestOneCopiedLogDoesNotDelayABareQuorum(t *testing.T) {
	for _, mode := range []startMode{startCopied, startPossibleBackup} {
		n := newDiskNetwork(t, 4)
		n.runIntoRound(revealStep)
		n.stopNodes(0, 3)
		n.startNodes(mode, 0)
		n.requireHeight(4, 5*time.Second)
	}
}

// startOldLogs starts three of four members from old copies of their disks, and stops the fourth.
func startOldLogs(t *testing.T, mode startMode) *diskNetwork {
	n := newDiskNetwork(t, 4)
	restoreDisks := n.backUpDisks(0, 1, 2)
	n.requireHeight(6, 3*period)
	restoreDisks()
	n.stopNodes(3)
	n.startNodes(mode, 0, 1, 2)
	return n
}

func TestOldLogsOnAQuorumWaitForTheIntactMemberWithoutATimeout(t *testing.T) {
	n := startOldLogs(t, startPossibleBackup)
	n.runFor(10 * overrideTimeout)
	require.NoError(t, n.findFork())
	silent := n.genesis.Committee.Members[n.genesis.Committee.FindMember(n.getKey(3))]
	require.Regexp(t, "may be an old backup.*needs that of "+silent.Name+"$", n.getWaitReason(0))

	n.startNodes(startPlain, 3)
	n.runFor(5 * period)
	require.NoError(t, n.findFork())
	require.Contains(t, n.getWaitReason(0), "has lost its votes")
}

func TestUndeclaredHostMovesResumeWithoutAnOverride(t *testing.T) {
	for name, endWait := range map[string]func(n *diskNetwork, movedCount int){
		"the silent member returns": func(n *diskNetwork, _ int) { n.startNodes(startPossibleBackup, 3) },
		"all but one declare the move": func(n *diskNetwork, movedCount int) {
			n.stopNodes(sim.ListNodes(0, movedCount-1)...)
			n.startNodes(startCopied, sim.ListNodes(0, movedCount-1)...)
		},
	} {
		for movedCount := 2; movedCount <= 3; movedCount++ {
			for step := range publicationStep {
				t.Run(fmt.Sprintf("%s, %d moved at step %d", name, movedCount, step), func(t *testing.T) {
					t.Parallel()
					n, moved := newDiskNetwork(t, 4), sim.ListNodes(0, movedCount)
					n.runIntoRound(step)
					n.stopNodes(append(moved, 3)...)
					n.startNodes(startPossibleBackup, moved...)
					require.False(t, n.reachesHeight(6, 2*overrideTimeout))

					endWait(n, movedCount)
					n.requireHeight(8, overrideTimeout+3*period)
					require.NoError(t, n.findFork())
					require.Empty(t, n.evidence)
				})
			}
		}
	}
}

func TestOldLogsOnAQuorumWaitForTheIntactMember(t *testing.T) {
	for _, mode := range []startMode{startCopied, startPossibleBackup} {
		n := startOldLogs(t, mode)
		n.runFor(period)
		n.startNodes(startPlain, 3)
		n.runFor(5 * period)
		require.NoError(t, n.findFork())
		require.Contains(t, n.getWaitReason(0), "has lost its votes")
	}
}

func TestRestoredRoundsRevealAnOldLog(t *testing.T) {
	n := startOldLogs(t, startCopied)
	n.stopNodes(0, 1, 2)
	n.restoreRounds(0, 1, 2)
	n.startNodes(startPlain, 0, 1, 2)
	require.False(t, n.reachesHeight(8, 5*period))
	require.Contains(t, n.getWaitReason(0), "has lost its votes")
}

// Node 0 completes round 2 with its own vote, serves it, and loses it before that vote reaches the others.
func TestNodeThatLostAServedRoundIsNotRecoveredWithoutIt(t *testing.T) {
	for _, isLogLost := range []bool{false, true} {
		n := newDiskNetwork(t, 4)
		n.isDropped = func(_, to int, message *wire.Message) bool {
			class, _ := sim.Classify(message)
			return to != 0 && message.GetHeight() == 4 && class >= sim.ClassProposal && class <= sim.ClassFinalization ||
				message.GetPartialQuorum() != nil
		}
		require.True(t, n.runUntil(2*period, func() bool { return n.nodes[0].LatestHeight() == 4 }))
		n.stopNodes(0)
		n.nodes[0].rounds = n.nodes[0].rounds[:1]
		if isLogLost {
			n.loseLogs(0)
		}

		isDropped := n.isDropped
		n.isDropped = func(from, _ int, message *wire.Message) bool { return isDropped(from, 1, message) }
		n.startNodes(startPlain, 0)
		isRecovered := func() bool { return n.nodes[0].machine.Status().IsRecovered }
		require.False(t, n.runUntil(10*time.Second, isRecovered))
		n.isDropped = nil
		require.True(t, n.runUntil(period, isRecovered))
		require.EqualValues(t, 4, n.nodes[0].LatestHeight())
	}
}

// returnWithOldSeal has member 3 decide a seal with the lost votes, and return as member 2 finalizes a new seal with the
// overridden members. The votes that a member needs to finalize the new seal are dropped for delay if isDelayed(member).
func returnWithOldSeal(t *testing.T, delay time.Duration, isDelayed func(id int) bool) *diskNetwork {
	n := newDiskNetwork(t, 4)
	n.stopNodes(2)
	require.True(t, n.runUntil(2*period, func() bool { return n.nodes[3].machine.Status().Height == 4 }))
	n.nodes[3].isPaused = true
	n.loseLogs(0, 1)
	n.startNodes(startOverridden, 0, 1)
	n.startNodes(startPlain, 2)
	hasFinalized := false
	n.isDropped = func(from, to int, message *wire.Message) bool {
		kind := max(message.GetVote().GetKind(), message.GetCertificate().GetKind(), message.GetPartialQuorum().GetKind())
		hasFinalized = hasFinalized || from == 2 && kind == uint32(chain.Finalize)
		return from != 3 && isDelayed(to) && kind == uint32(chain.Finalize)
	}
	require.True(t, n.runUntil(4*period, func() bool { return hasFinalized }))
	n.runFor(2 * linkDelay)
	n.resumeNode(3)
	n.runFor(delay)
	n.isDropped = nil
	return n
}

func TestOldSealThatArrivesDuringTheFinalizationOfANewOneIsDeferred(t *testing.T) {
	n := returnWithOldSeal(t, period, func(id int) bool { return id == 2 })
	n.requireHeight(6, 3*period)
	require.NoError(t, n.findFork())
}

func TestOldSealIsTakenIfNoMemberFinalizesTheNewOneInTime(t *testing.T) {
	n := returnWithOldSeal(t, time.Second, func(int) bool { return true })
	n.stopNodes(0)
	n.requireHeight(6, overrideTimeout+4*period)
	require.NoError(t, n.findFork())
}

func TestKnownOldSealHaltsTheChainIfTheFinalizationOfANewOneIsDelayed(t *testing.T) {
	n := returnWithOldSeal(t, overrideTimeout+period, func(id int) bool { return id == 2 })
	var violation error
	if !n.reachesHeight(4, 10*period) {
		require.Contains(t, n.getWaitReason(0), "has decided another seal")
		violation = errors.New(n.getWaitReason(0))
		// This is the remedy in docs/recovery.md.
		n.loseLogs(0, 1, 2, 3)
		n.startNodes(startOverridden, 0, 1, 2)
		n.startNodes(startPlain, 3)
	}
	n.requireHeight(6, 3*period)
	require.NoError(t, n.findFork())
	knownbug.ExpectFailure(t, "OP14", violation)
}

func TestKnownMemberThatReturnsDuringTheOverriddenRoundReportsEvidence(t *testing.T) {
	n := overrideBesidePausedMember(t, 0)
	n.runIntoRound(0)
	n.resumeNode(4)
	n.requireHeight(8, 4*period)
	require.NoError(t, n.findFork())
	knownbug.ExpectFailure(t, "OP17", n.findEquivocation())
}

func TestKnownLostLogsOnAThirdHaltTheChain(t *testing.T) {
	n := newDiskNetwork(t, 4)
	n.loseLogs(0, 1)
	n.startNodes(startPlain, 0, 1)
	var violation error
	if !n.reachesHeight(4, 20*period) {
		violation = errors.New("no round in 20 periods, although every member runs: " + n.getWaitReason(0))
	}
	knownbug.ExpectFailure(t, "KP1", violation)
}

func TestKnownOldLogsThatLookCurrentForkTheChain(t *testing.T) {
	for name, test := range map[string]struct {
		mode          startMode
		restoredCount int
	}{"snapshots or old hosts of a quorum": {startPlain, 3}, "copies of every member": {startPossibleBackup, 4}} {
		t.Run(name, func(t *testing.T) {
			n, restored := newDiskNetwork(t, 4), sim.ListNodes(0, test.restoredCount)
			restoreDisks := n.backUpDisks(restored...)
			n.requireHeight(6, 3*period)
			n.stopNodes(3)
			restoreDisks()
			n.startNodes(test.mode, restored...)
			n.runFor(overrideTimeout + period)
			knownbug.ExpectFailure(t, "KP3", n.findFork())
		})
	}
}

func TestKnownOverrideDropsARoundThatNoReachableNodeHolds(t *testing.T) {
	n := startOldLogs(t, startCopied)
	n.loseLogs(0, 1, 2)
	n.startNodes(startOverridden, 0, 1, 2)
	n.runFor(overrideTimeout + period)
	knownbug.ExpectFailure(t, "KE16", n.findFork())
}

// A partition leaves the original of member 0 with member 1, and a copy of its home, taken during a stop, with members 2 and 3.
func TestKnownCopyOfAPartitionedMemberSignsAConflictingCommit(t *testing.T) {
	n := newDiskNetwork(t, 4)
	restoreDisk := n.backUpDisks(0)
	n.isDropped = func(from, to int, message *wire.Message) bool {
		return from < 2 != (to < 2) && message.GetStatus() == nil
	}
	n.runIntoRound(1)

	restoreDisk()
	n.isDropped = func(from, to int, _ *wire.Message) bool { return from == 1 || to == 1 }
	n.startNodes(startPossibleBackup, 0)
	n.runIntoRound(0)
	n.isDropped = nil
	n.resumeNode(1)
	n.runFor(period)
	knownbug.ExpectFailure(t, "KP19", n.findEquivocation())
}

func TestOldLogsOnAQuorumDoNotCountTheAnswerOfAMemberWithoutItsDisk(t *testing.T) {
	n := startOldLogs(t, startPossibleBackup)
	n.loseLogs(3)
	n.nodes[3].rounds = nil
	n.startNodes(startPlain, 3)
	n.runFor(2 * overrideTimeout)
	require.NoError(t, n.findFork())
	require.Regexp(t, "may be an old backup.*needs that of ", n.getWaitReason(0))
}

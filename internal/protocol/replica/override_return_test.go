package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// overrideAfterLostRounds pauses node 3, whose sockets then hold the only messages of the rounds up to lostHeight.
func (n *diskNetwork) overrideAfterLostRounds(lostHeight uint64) {
	n.nodes[3].isPaused = true
	restoreDisks := n.backUpDisks(0, 1, 2)
	n.requireHeight(lostHeight, 3*period)
	restoreDisks()
	n.loseLogs(0, 1, 2)
	n.runFor(overrideTimeout)
	n.startNodes(startOverridden, 0, 1, 2)
}

func TestOverrideKeepsTheRoundOfAMemberThatReturnsDuringItsWait(t *testing.T) {
	for _, test := range []struct{ returnDelay, blockDelay time.Duration }{
		{time.Second, 0},
		{overrideTimeout * 3 / 4, 0},
		{overrideTimeout - time.Second, overrideTimeout / 2},
	} {
		t.Run(fmt.Sprint(test.returnDelay, test.blockDelay), func(t *testing.T) {
			n := newDiskNetwork(t, 4)
			n.overrideAfterLostRounds(4)
			n.runFor(test.returnDelay)
			n.resumeNode(3)
			n.isDropped = isLostPriceBlockContent
			n.runFor(test.blockDelay)
			n.isDropped = nil
			n.runFor(overrideTimeout / 4)
			n.nodes[3].isPaused = true
			n.requireHeight(4, overrideTimeout+period)
			require.NoError(t, n.findFork())
		})
	}
}

func isLostPriceBlockContent(from, _ int, message *wire.Message) bool {
	return from == 3 && message.GetHeight() == 4 && (message.GetBlock() != nil || message.GetEntry() != nil)
}

// Node 3 supplies the certificates of the lost round in time, and its block only when node 0 has cast finalize for another.
func TestKnownBlockAfterTheWaitOfAnOverrideSplitsTheDecisions(t *testing.T) {
	n := newDiskNetwork(t, 4)
	n.overrideAfterLostRounds(4)
	var delayedBlock *wire.Message
	n.isDropped = func(from, to int, message *wire.Message) bool {
		isDelayed := isLostPriceBlockContent(from, to, message)
		if isDelayed && to == 0 && message.GetBlock() != nil {
			delayedBlock = message
		}
		return isDelayed
	}
	n.resumeNode(3)
	require.True(t, n.runUntil(overrideTimeout+2*period, func() bool {
		return slices.ContainsFunc(n.nodes[0].log, func(record *wire.Record) bool {
			return record.GetHeight() == 4 && chain.VoteKind(record.GetVote().GetKind()) == chain.Finalize
		})
	}))
	require.NotNil(t, delayedBlock)
	n.nodes[0].machine.Receive(n.now, n.getKey(3), delayedBlock)
	n.performOutput(0, n.nodes[0].machine.Advance(n.now))
	n.isDropped = nil

	var violation error
	if !n.reachesHeight(4, 5*period) {
		violation = errors.New("two members have decided each block, so neither is confirmed")
	}
	knownbug.ExpectFailure(t, "OP230", violation)
	require.NoError(t, n.findFork())

	n.loseLogs(0, 1, 2)
	n.startNodes(startOverridden, 0, 1, 2)
	n.requireHeight(4, period)
	require.NoError(t, n.findFork())
}

// overrideAfterTwoLostRounds returns the finalization of the dropped branch's seal at height 5, once the new branch has height 4.
func (n *diskNetwork) overrideAfterTwoLostRounds() (finalization *wire.Message) {
	n.isDropped = func(_, to int, message *wire.Message) bool {
		if message.GetHeight() == 5 && chain.VoteKind(message.GetCertificate().GetKind()) == chain.Finalize {
			finalization = message
		}
		return to == 3
	}
	n.overrideAfterLostRounds(6)
	n.isDropped = nil
	n.requireHeight(4, overrideTimeout+2*period)
	require.NotNil(n.t, finalization)
	return finalization
}

// The loss of a host closes no connection, so the buffer of its peer is not marked as stale.
func TestBufferedCertificateOfAnOpenConnectionDoesNotHaltAnOverride(t *testing.T) {
	n := newDiskNetwork(t, 4)
	finalization := n.overrideAfterTwoLostRounds()
	n.resumeNode(3)
	n.queueInput(3, func(machine *replica.Replica) { machine.Receive(n.now, n.getKey(2), finalization) })
	n.requireHeight(10, 5*period)
}

func TestKnownReplayedCertificateOfADroppedBranchHaltsTheChain(t *testing.T) {
	n := newDiskNetwork(t, 4)
	finalization := n.overrideAfterTwoLostRounds()
	n.resumeNode(3)
	n.sendMessage(3, n.getKey(0), finalization)
	var violation error
	if !n.reachesHeight(6, 5*period) {
		violation = errors.New("the members have decided a seal of the dropped branch, which none of them can build")
	}
	knownbug.ExpectFailure(t, "OP233", violation)

	n.loseLogs(0, 1, 2, 3)
	n.startNodes(startOverridden, 0, 1, 2)
	n.requireHeight(8, overrideTimeout+5*period)
}

func TestKnownAnswerWithoutQueuedVotesLetsAnOverrideDropTheirRound(t *testing.T) {
	n := newDiskNetwork(t, 4)
	n.overrideAfterLostRounds(4)
	n.nodes[3].inputs = nil
	n.resumeNode(3)
	n.requireHeight(6, 3*period)
	knownbug.ExpectFailure(t, "OP235", n.findFork())
}

package p2p

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPeerIsAnsweringOnlyWhileItReads(t *testing.T) {
	observer := startNode(t, 0, withShortTimeouts)
	peer := startNode(t, 1, withAddresses(observer), withoutPings)
	observer.SetMesh(getKeys(0, 1))
	peer.SetMesh(getKeys(0, 1))
	waitUntilConnected(t, observer, peer)
	getStatus := func() PeerStatus { return observer.GetPeers()[peer.self] }
	firstAnswerAt := getStatus().LastAnswerAt
	waitUntil(t, "an answer on the idle connection", func() bool {
		return getStatus().LastAnswerAt.Sub(firstAnswerAt) > 10*time.Millisecond
	})

	resume := peer.stopAnswering(observer)
	// The marker follows the peer's last pong, which would otherwise end the unresponsive state if it arrived late.
	peer.sendTo(observer, []byte("marker"))
	observer.waitForMessages(1)
	waitUntil(t, "an unresponsive peer", func() bool { return !getStatus().IsAnswering })
	assert.True(t, observer.isConnected(peer.self))
	assert.Zero(t, observer.GetStats().ConnectedMembers)
	assert.Empty(t, observer.ListConnectedMembers())

	resume()
	waitUntil(t, "an answering peer", func() bool { return getStatus().IsAnswering })
	peer.Close()
	waitUntil(t, "a closed connection", func() bool { return observer.getConnection(peer.self) == nil })
	assert.Equal(t, "v1", getStatus().Release)
	assert.NotZero(t, getStatus().LastAnswerAt)
}

func TestRefusedVersionIsShownUntilThePeerUpgrades(t *testing.T) {
	// Both key orders, because only one side arbitrates.
	for oldID := range 2 {
		upgraded := startNode(t, 1-oldID)
		upgraded.SetMesh(getKeys(0, 1))
		old := startNode(t, oldID, withAddresses(upgraded), func(config *Config, _ *limits) { config.protocolVersion = 1 })
		old.SetMesh(getKeys(0, 1))
		waitUntil(t, "the refused version", func() bool { return upgraded.GetPeers()[old.self] == PeerStatus{RefusedVersion: 1} })
		old.Close()
		startNode(t, oldID, withAddresses(upgraded)).SetMesh(getKeys(0, 1))
		waitUntil(t, "the new release", func() bool {
			status := upgraded.GetPeers()[old.self]
			return status.IsAnswering && status.RefusedVersion == 0 && status.Release == fmt.Sprint("v", oldID)
		})
	}
}

func TestSecondProcessOfAKeyIsRefusedWhileTheFirstAnswers(t *testing.T) {
	for originalID := range 2 {
		peer := startNode(t, 1-originalID, func(_ *Config, limits *limits) { limits.answerTimeout = testTimeout })
		peer.SetMesh(getKeys(0, 1))
		original := startNode(t, originalID, withAddresses(peer))
		original.SetMesh(getKeys(0, 1))
		waitUntilConnected(t, peer, original)
		duplicate := startNode(t, originalID, withAddresses(peer))
		duplicate.SetMesh(getKeys(0, 1))
		for node, other := range map[*testNode]*testNode{original: duplicate, duplicate: original} {
			waitUntil(t, "a report", func() bool { return node.GetPeers()[peer.self].Duplicate != nil })
			report := node.GetPeers()[peer.self].Duplicate
			assert.Equal(t, node == duplicate, report.IsRefused)
			assert.Equal(t, other.config.AdvertisedAddress, report.Address)
		}
		duplicate.sendTo(peer, []byte("duplicate"))
		original.sendTo(peer, []byte("original"))
		assert.Equal(t, [][]byte{[]byte("original")}, peer.waitForMessages(1))
		assert.Equal(t, 1, peer.getConnectCount(original.self))
		record, _ := peer.addresses.get(original.self)
		assert.Equal(t, original.config.AdvertisedAddress, record.Address)

		// A restart does not wait for answerTimeout.
		duplicate.Close()
		original.Close()
		restarted := startNode(t, originalID, withAddresses(peer))
		restarted.SetMesh(getKeys(0, 1))
		waitUntil(t, "the restarted process", func() bool { return peer.getConnectCount(original.self) > 1 })
		assert.Nil(t, restarted.GetPeers()[peer.self].Duplicate)
	}
}

func TestDuplicateReportNeedsARecordOfTheReceiversKey(t *testing.T) {
	receiver, sender := startPair(t)
	sender.getConnection(receiver.self).send(frame{frameDuplicateRefusal, appendRecord(nil, &sender.addresses.own)})
	receiver.waitForFailure(failureMalformed)
	assert.Nil(t, receiver.GetPeers()[sender.self].Duplicate)
}

func TestPeerCannotForgeALowerRoundTrip(t *testing.T) {
	const oneWayDelay, sentAt = 100 * time.Millisecond, time.Minute
	var local, peer roundTripClock
	local.addProvenSample(0, 2*oneWayDelay)
	timestamp, echo := local.newTimestamps(sentAt)
	peer.observe(sentAt+oneWayDelay, timestamp, echo)
	timestamp, echo = peer.newTimestamps(sentAt + oneWayDelay)
	local.observe(sentAt+2*oneWayDelay, timestamp, echo+uint32(time.Second.Microseconds()))
	require.Equal(t, 2*oneWayDelay, local.getRoundTrip())
	require.True(t, local.isProofNeeded())
}

func TestOnlyThePongWithTheNonceProvesARoundTrip(t *testing.T) {
	local, peer := startPair(t)
	c := local.getConnection(peer.self)
	resume := peer.stopAnswering(local)
	answered := c.sendPing()
	peer.getConnection(local.self).send(frame{framePong, make([]byte, 8)})
	peer.sendTo(local, nil)
	local.waitForMessages(1)
	select {
	case <-answered:
		require.Fail(t, "a pong with another nonce was accepted")
	default:
	}
	resume()
	<-answered
}

func TestPingCorrectsASlowHandshake(t *testing.T) {
	local, peer := startPair(t)
	clock := &local.getConnection(peer.self).clock
	clock.mutex.Lock()
	clock.proven = time.Hour
	clock.mutex.Unlock()
	waitUntil(t, "a lower estimate", func() bool {
		peer.sendTo(local, nil)
		return clock.getRoundTrip() < testTimeout
	})
}

func TestBacklogOfAPausedReaderIsNoFlood(t *testing.T) {
	const frameRate, pause = 100, 12 * time.Second
	const backlogCount = 12 * frameRate * 9 / 10
	sender, receiver := startPair(t, func(_ *Config, limits *limits) {
		limits.member.frameRate, limits.member.frameBurst, limits.floodTimeout, limits.monitorInterval = frameRate, 10,
			100*time.Millisecond, 10*time.Second
	})
	receiver.pauses.mutex.Lock()
	receiver.pauses.calledAt = getMonotonicTime() - pause
	receiver.pauses.mutex.Unlock()
	for range backlogCount {
		sender.sendTo(receiver, nil)
	}
	receiver.waitForMessages(backlogCount)
	require.Zero(t, receiver.GetStats().Failures[failureFlood.Error()])

	for range backlogCount {
		sender.sendTo(receiver, nil)
	}
	receiver.waitForFailure(failureFlood)
}

func TestBacklogCreditCountsOnceAndExpires(t *testing.T) {
	var credit backlogCredit
	credit.addPause(time.Second, time.Second+minPause/2)
	assert.False(t, credit.spend(2*time.Second, 0.1), "a short delay")
	credit.addPause(10*time.Second, 22*time.Second)
	assert.True(t, credit.spend(22*time.Second, 11))
	credit.addPause(10*time.Second, 22*time.Second)
	assert.False(t, credit.spend(22*time.Second, 2), "the same pause again")
	assert.False(t, credit.spend(34*time.Second, 0.1), "after the expiry")
}

func TestConnectionWithAnUnansweredPingIsClosed(t *testing.T) {
	observer, peer := startPair(t, withShortTimeouts, func(_ *Config, limits *limits) { limits.writeTimeout = 2 * time.Second })
	peer.SetMesh(nil)
	resume := peer.stopAnswering(observer)
	observer.waitForFailure(failureWriteTimeout)
	resume()
	waitUntil(t, "a redial", func() bool { return observer.getConnectCount(peer.self) > 1 })
}

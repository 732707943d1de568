package p2p

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/p2p/reportcode"
)

// newReportMessage returns an incompressible report, which differs from that of another version in one byte.
func newReportMessage(pairCount, version int, recipients ...int) Message {
	payload := make([]byte, 50+chain.ReportSize(pairCount))
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload[:50+6*pairCount])
	payload[53] = byte(version)
	return Message{To: getKeys(recipients...), Payload: payload, IsBulk: true, ReportPairCount: pairCount}
}

func TestReportsSurviveReconnectionsAndPairChanges(t *testing.T) {
	// The sender never dials. After simultaneous dials, one connection replaces the other, and discards its queue.
	sender := startNode(t, 0, withoutPings, func(config *Config, _ *limits) {
		config.Dial = func(context.Context, chain.MemberKey, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
	})
	stable := startNode(t, 1, withAddresses(sender), withoutPings)
	reconnecting := startNode(t, 2, withAddresses(sender), withoutPings)
	sender.SetMesh(getKeys(0, 1, 2))
	stable.SetMesh(getKeys(0, 1))
	reconnecting.SetMesh(getKeys(0, 2))
	waitUntilConnected(t, sender, stable)
	waitUntilConnected(t, sender, reconnecting)

	var expected [][]byte
	// send returns the bytes that each receiver has read.
	send := func(message Message) (byteCounts [2]uint64) {
		receivers := []*testNode{stable, reconnecting}
		for index, receiver := range receivers {
			byteCounts[index] -= receiver.counters.receivedBytes.Load()
		}
		sender.Send(message)
		expected = append(expected, message.Payload)
		for index, receiver := range receivers {
			require.Equal(t, expected, receiver.waitForMessages(len(expected)))
			byteCounts[index] += receiver.counters.receivedBytes.Load()
		}
		return byteCounts
	}

	for _, pairCount := range []int{4000, chain.MaxPairs} {
		plainSize := uint64(chain.ReportSize(pairCount))
		send(newReportMessage(pairCount, 0, 1, 2))
		send(Message{To: getKeys(1, 2), Payload: []byte("a relayed reveal"), IsBulk: true})
		byteCounts := send(newReportMessage(pairCount, 1, 1, 2))
		assert.Less(t, slices.Max(byteCounts[:]), plainSize/10)

		connectCount := sender.getConnectCount(reconnecting.self)
		sender.getConnection(reconnecting.self).close(errSuperseded)
		waitUntil(t, "reconnect", func() bool { return sender.getConnectCount(reconnecting.self) > connectCount })
		byteCounts = send(newReportMessage(pairCount, 2, 1, 2))
		assert.Less(t, byteCounts[0], plainSize/10)
		assert.Greater(t, byteCounts[1], plainSize/2)
		byteCounts = send(newReportMessage(pairCount, 3, 1, 2))
		assert.Less(t, slices.Max(byteCounts[:]), plainSize/10)
	}

	// A message whose coding is longer travels plain, and leaves the reference.
	assert.Equal(t, uint64(headerBytes+50+chain.ReportSize(1)), send(newReportMessage(1, 0, 1, 2))[0])
	assert.Less(t, send(newReportMessage(chain.MaxPairs, 4, 1, 2))[0], uint64(chain.ReportSize(chain.MaxPairs)/10))
	assert.Equal(t, 1, sender.getConnectCount(stable.self))
}

func TestConcurrentReportsArriveIntactAfterABacklog(t *testing.T) {
	sender, receiver := startPair(t)
	resume := receiver.stopAnswering(sender)
	expected := [][]byte{{}}
	var senders sync.WaitGroup
	for version := range 20 {
		message := newReportMessage(8000+version%3, version, 1)
		expected = append(expected, message.Payload)
		senders.Go(func() { sender.Send(message) })
	}
	senders.Wait()
	resume()
	received := receiver.waitForMessages(len(expected))
	for _, payload := range expected {
		assert.True(t, slices.ContainsFunc(received, func(actual []byte) bool { return slices.Equal(payload, actual) }))
	}
}

func TestReportsAreChargedAtTheirDecodedSize(t *testing.T) {
	message := Message{To: getKeys(1), Payload: make([]byte, chain.ReportSize(4000)), ReportPairCount: 4000}
	sender, receiver := startPair(t, func(_ *Config, limits *limits) {
		limits.member.readRate, limits.member.readBurst = 20*28_500, len(message.Payload)
	})
	startedAt := time.Now()
	for range 10 {
		sender.Send(message)
	}
	receiver.waitForMessages(10)
	assert.Greater(t, time.Since(startedAt), 350*time.Millisecond)
}

func TestInvalidReportClosesTheConnection(t *testing.T) {
	oversized := reportcode.Message{Payload: make([]byte, 129<<10), PairCount: chain.MaxPairs}
	for name, coded := range map[string][]byte{"truncated": {0, 1, 0}, "oversized": reportcode.Encode(oversized, reportcode.Message{})} {
		t.Run(name, func(t *testing.T) {
			sender, receiver := startPair(t)
			sender.getConnection(receiver.self).send(frame{frameReportEnd, coded})
			receiver.waitForFailure(failureMalformed)
			assert.Empty(t, receiver.getReceived())
		})
	}
}

// writeRecorder passes the size of each direct write to record.
type writeRecorder struct {
	net.Conn
	record func(size int)
}

func (w writeRecorder) TryWrite(data []byte) (int, error) {
	w.record(len(data))
	return w.Write(data)
}

func TestUrgentMessagesToAllPeersPrecedeLargeReports(t *testing.T) {
	var mutex sync.Mutex
	var writeSizes []int
	sender := startNode(t, 0, withoutPings, func(config *Config, limits *limits) {
		limits.jointReportBytes = chain.ReportSize(4000)
		config.Dial = func(context.Context, chain.MemberKey, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
		config.WrapConn = func(conn net.Conn, _ chain.MemberKey) net.Conn {
			return writeRecorder{conn, func(size int) {
				mutex.Lock()
				defer mutex.Unlock()
				writeSizes = append(writeSizes, size)
			}}
		}
	})
	var receivers []*testNode
	for id := 1; id <= 2; id++ {
		receiver := startNode(t, id, withAddresses(sender), withoutPings)
		receiver.SetMesh(getKeys(0, id))
		waitUntilConnected(t, sender, receiver)
		receivers = append(receivers, receiver)
	}

	report, urgent := newReportMessage(4000, 0, 1, 2), Message{To: getKeys(1, 2), Payload: make([]byte, 2000)}
	sender.Send(report, urgent)
	for _, receiver := range receivers {
		require.Equal(t, [][]byte{urgent.Payload, report.Payload}, receiver.waitForMessages(2))
	}
	mutex.Lock()
	defer mutex.Unlock()
	writeSizes = slices.DeleteFunc(writeSizes, func(size int) bool { return size < len(urgent.Payload) })
	require.Len(t, writeSizes, 4)
	assert.Less(t, max(writeSizes[0], writeSizes[1]), 2*len(urgent.Payload))
}

func TestReportCopyIsCodedAndLeavesTheReference(t *testing.T) {
	sender, receiver := startPair(t, withoutPings)
	similar, unrelated, longer := newReportMessage(4000, 1, 1), newReportMessage(4000, 0, 1), newReportMessage(8000, 0, 1)
	slices.Reverse(unrelated.Payload[:50+4*4000])
	similar.IsReportCopy, unrelated.IsReportCopy, longer.IsReportCopy = true, true, true

	for index, test := range []struct {
		message Message
		isSmall bool
	}{
		{newReportMessage(4000, 0, 1), false}, {similar, true}, {unrelated, false}, {longer, false}, {newReportMessage(4000, 2, 1), true},
	} {
		previousBytes := receiver.counters.receivedBytes.Load()
		savedBytes := sender.Send(test.message)
		require.Equal(t, test.message.Payload, receiver.waitForMessages(index + 1)[index])
		assert.Equal(t, test.isSmall, receiver.counters.receivedBytes.Load()-previousBytes < 2000, "message %d", index)
		assert.Equal(t, test.message.IsReportCopy, savedBytes == 0, "message %d", index)
	}
}

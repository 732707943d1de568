package p2p

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

func newPayload(size int) []byte {
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(payload)
	return payload
}

func allowLargeMessages(_ *Config, limits *limits) { limits.member.messageBytes = 1 << 20 }

func TestMessagesArriveIntactAndInOrder(t *testing.T) {
	for name, configure := range map[string][]configureFunc{"socket": nil, "wrapped": {withWriteHook(func() {})}} {
		for _, isBulk := range []bool{false, true} {
			t.Run(name+"/bulk="+strconv.FormatBool(isBulk), func(t *testing.T) {
				sender, receiver := startPair(t, configure...)
				var expected [][]byte
				for _, size := range []int{1, 0, 200, batchBytes - 1, batchBytes, batchBytes + 1, 7, 2 * batchBytes,
					defaultLimits.member.messageBytes, 3} {
					expected = append(expected, newPayload(size))
					sender.Send(Message{To: getKeys(1, 5), Payload: expected[len(expected)-1], IsBulk: isBulk})
				}
				assert.True(t, slices.EqualFunc(expected, receiver.waitForMessages(len(expected)), bytes.Equal))
				assert.Equal(t, uint64(len(expected)), sender.GetStats().SentMessages)
			})
		}
	}
}

func TestOneSendIsOneWrite(t *testing.T) {
	var writeCount atomic.Int64
	sender, receiver := startPair(t, withWriteHook(func() { writeCount.Add(1) }), withoutPings)
	before := writeCount.Load()
	// The bulk message spans two TLS records.
	sender.Send(Message{To: getKeys(1), Payload: newPayload(20_000), IsBulk: true}, Message{To: getKeys(1), Payload: []byte("a")},
		Message{To: getKeys(1), Payload: []byte("b")})
	receiver.waitForMessages(3)
	assert.Equal(t, before+1, writeCount.Load())
}

func TestVoteOvertakesAPartlySentBulkMessage(t *testing.T) {
	sender, receiver := startPair(t)
	unblock := receiver.blockReads()
	sender.sendTo(receiver, []byte("blocks the reader"))
	receiver.Send(Message{To: getKeys(0), Payload: []byte("request"), ExpectsLargeReply: true})
	receiver.ExemptReply(sender.self)
	bulk := newPayload(MaxReplyBytes)
	sender.Send(Message{To: getKeys(1), Payload: bulk, IsBulk: true})
	sender.sendTo(receiver, []byte("vote"))
	unblock()
	received := receiver.waitForMessages(3)
	assert.Equal(t, "vote", string(received[1][:4]))
	assert.True(t, bytes.Equal(bulk, received[2]))
}

func TestOversizedMessageClosesTheConnection(t *testing.T) {
	for name, test := range map[string]struct {
		mesh         []chain.MemberKey
		isSolicited  bool
		allowedBytes int
	}{
		"member":     {getKeys(1), false, defaultLimits.member.messageBytes},
		"non-member": {nil, false, defaultLimits.nonMember.messageBytes},
		"reply":      {nil, true, MaxReplyBytes},
	} {
		t.Run(name, func(t *testing.T) {
			receiver, sender := startPair(t, func(_ *Config, limits *limits) { limits.nonMember.readRate = 1 << 30 })
			receiver.SetMesh(test.mesh)
			for extraBytes := range 2 {
				receiver.Send(Message{To: getKeys(1), ExpectsLargeReply: test.isSolicited})
				sender.Send(Message{To: getKeys(0), Payload: make([]byte, test.allowedBytes+extraBytes), IsBulk: true})
			}
			receiver.waitForFailure(failureOversized)
			assert.Len(t, receiver.getReceived(), 1)
		})
	}
}

func TestMessageLimitCoversAProposalWithEveryCommit(t *testing.T) {
	c := &connection{network: &Network{limits: defaultLimits}}
	c.isMember.Store(true)
	c.network.meshSize.Store(chain.MaxMembers - 1)
	const fieldOverheadBytes, otherFieldBytes = 2, 4 << 10
	assert.Greater(t, c.getMessageLimit(), chain.MaxMembers*(len(new(chain.Commit).Encode())+fieldOverheadBytes)+otherFieldBytes)
}

func TestUnknownFrameKindClosesTheConnection(t *testing.T) {
	sender, receiver := startPair(t)
	sender.getConnection(receiver.self).send(frame{99, nil})
	receiver.waitForFailure(failureMalformed)
}

func TestPeerThatStopsReadingIsClosedAndDelaysNobody(t *testing.T) {
	for reason, configure := range map[failure]configureFunc{
		failureQueueOverflow: func(_ *Config, limits *limits) { limits.member.queueBytes = 3 << 20 },
		failureWriteTimeout: func(_ *Config, limits *limits) {
			limits.writeTimeout, limits.allMembersQueueBytes = 200*time.Millisecond, limits.member.queueBytes
		},
	} {
		t.Run(reason.Error(), func(t *testing.T) {
			sender, blocked := startPair(t, configure, allowLargeMessages)
			healthy := startNode(t, 2, withAddresses(sender))
			healthy.SetMesh(getKeys(0))
			waitUntilConnected(t, sender, healthy)
			unblock, payload := blocked.blockReads(), make([]byte, 1<<20)
			for range 15 {
				sender.sendTo(blocked, payload)
			}
			sender.sendTo(healthy, []byte("vote"))
			healthy.waitForMessages(1)
			sender.waitForFailure(reason)
			unblock()
			waitUntil(t, "reconnect", func() bool { return blocked.getConnectCount(sender.self) > 1 })
		})
	}
}

func TestNonMembersShareOneQueueBudget(t *testing.T) {
	server := startNode(t, 0, func(_ *Config, limits *limits) { limits.allNonMembersQueueBytes = 8 << 20 })
	for id := 1; id <= 2; id++ {
		nonMember := startNode(t, id, withAddresses(server), allowLargeMessages)
		nonMember.SetMesh(getKeys(0))
		waitUntilConnected(t, server, nonMember)
		nonMember.blockReads()
		// Reading a large message would grow the kernel's receive buffer until it holds the backlog.
		server.sendTo(nonMember, []byte("blocks the reader"))
		for range 7 {
			server.sendTo(nonMember, make([]byte, 1<<20))
		}
	}
	server.waitForFailure(failureQueueOverflow)
	assert.Equal(t, uint64(1), server.GetStats().Failures[failureQueueOverflow.Error()])
	assert.True(t, server.isConnected(getKey(2)), "the newer backlog stays")
}

func TestMembersShareOneBudgetForMessagesWithOneRecipient(t *testing.T) {
	server := startNode(t, 0, func(_ *Config, limits *limits) { limits.allMembersQueueBytes = 8 << 20 })
	server.SetMesh(getKeys(1, 2))
	var members []*testNode
	for id := 1; id <= 2; id++ {
		member := startNode(t, id, withAddresses(server))
		member.SetMesh(getKeys(0))
		waitUntilConnected(t, server, member)
		member.blockReads()
		members = append(members, member)
	}
	const messageCount = 112
	payload := make([]byte, 64<<10)
	for range messageCount {
		server.sendTo(members[0], payload)
	}
	for range messageCount {
		server.Send(Message{To: getKeys(1, 2), Payload: payload, IsBulk: true})
	}
	peerBytes, groupBytes := server.GetBacklog(getKey(2))
	require.Zero(t, peerBytes, "a broadcast is not counted")
	require.Greater(t, groupBytes, 4<<20)
	require.Zero(t, server.GetStats().Failures[failureQueueOverflow.Error()])
	for range messageCount {
		server.sendTo(members[1], payload)
	}
	server.waitForFailure(failureQueueOverflow)
	assert.Equal(t, 1, server.getConnectCount(getKey(2)))
	assert.True(t, server.isConnected(getKey(2)), "the newer backlog stays")
}

func TestSmallMessagesCountTowardTheNonMembersQueueBudget(t *testing.T) {
	payload := make([]byte, batchBytes)
	for name, send := range map[string]func(server, nonMember *testNode){
		"message": func(server, nonMember *testNode) { server.sendTo(nonMember, payload) },
		"frame": func(server, nonMember *testNode) {
			if c := server.getConnection(nonMember.self); c != nil {
				c.send(frame{frameMessage, payload})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			server, nonMember := startPair(t, func(_ *Config, limits *limits) { limits.allNonMembersQueueBytes = 1 << 20 })
			server.SetMesh(nil)
			nonMember.blockReads()
			// The total stays below the limit of one connection.
			for range (7 << 20) / len(payload) {
				send(server, nonMember)
			}
			server.waitForFailure(failureQueueOverflow)
		})
	}
}

func TestFrameRateIsLimitedWithoutLoss(t *testing.T) {
	sender, receiver := startPair(t, func(_ *Config, limits *limits) { limits.member.frameRate, limits.member.frameBurst = 100, 10 })
	receiver.ExemptReply(sender.self)
	startedAt := time.Now()
	for range 50 {
		sender.Send(Message{To: getKeys(1), Payload: []byte("entry"), IsBulk: true})
	}
	receiver.waitForMessages(50)
	assert.Greater(t, time.Since(startedAt), 350*time.Millisecond)
}

func TestReconnectEarnsNoNewBurst(t *testing.T) {
	const frameBurst = 20
	sender, receiver := startPair(t, func(_ *Config, limits *limits) {
		limits.member.frameRate, limits.member.frameBurst = 0.001, frameBurst
	}, withoutPings)
	sendBurst := func() {
		for range frameBurst {
			sender.sendTo(receiver, nil)
		}
	}
	sendBurst()
	receiver.waitForMessages(frameBurst)
	sender.getConnection(receiver.self).close(errSuperseded)
	waitUntil(t, "reconnect", func() bool { return sender.getConnectCount(receiver.self) > 1 })
	waitUntil(t, "a message on the new connection", func() bool {
		sendBurst()
		return len(receiver.getReceived()) > frameBurst
	})
	assert.Never(t, func() bool { return len(receiver.getReceived()) >= 2*frameBurst }, 200*time.Millisecond, 10*time.Millisecond)
}

func TestLastingFloodClosesTheConnectionWithItsBacklog(t *testing.T) {
	const floodCount = 2000
	sender, receiver := startPair(t, func(_ *Config, limits *limits) { limits.floodTimeout = 200 * time.Millisecond })
	for range floodCount {
		sender.sendTo(receiver, nil)
	}
	receiver.waitForFailure(failureFlood)
	waitUntil(t, "a message on a new connection", func() bool {
		sender.sendTo(receiver, []byte("vote"))
		return slices.ContainsFunc(receiver.getReceived(), func(payload []byte) bool { return len(payload) > 0 })
	})
	assert.Less(t, len(receiver.getReceived()), floodCount)
}

func TestFloodIntervalRestartsAfterAGap(t *testing.T) {
	var flood floodInterval
	assert.Zero(t, flood.addDelay(10*time.Second, 2*time.Second))
	assert.Equal(t, 2*time.Second, flood.addDelay(12*time.Second, time.Millisecond))
	assert.Zero(t, flood.addDelay(12*time.Second+2*floodGap, time.Millisecond))
}

func TestMemberRatesScaleWithThePeriod(t *testing.T) {
	assert.InDelta(t, 48.8, GetReadLimits(30*time.Second, 4, true).FrameRate, 0.01)
	assert.InDelta(t, 408, float64(newLimits(100*time.Millisecond).member.frameRate), 0.01)
}

func TestExemptReplyBypassesTheReadRate(t *testing.T) {
	sender, receiver := startPair(t, func(_ *Config, limits *limits) {
		limits.member.readRate, limits.member.readBurst = 1, 64<<10
	}, allowLargeMessages)
	receiver.ExemptReply(sender.self)
	sender.Send(Message{To: getKeys(1), Payload: make([]byte, 1<<20), IsBulk: true})
	receiver.waitForMessages(1)
	assert.Less(t, receiver.getConnection(sender.self).unthrottledBytes.Load(), int64(MaxReplyBytes-512<<10))
}

func TestReadRateIsLimitedWithoutLoss(t *testing.T) {
	// The frames exceed the burst of one second by 0.3 s.
	const readRate, frameCount = 100 * frameCostBytes, 131
	for name, test := range map[string]struct {
		mesh      []chain.MemberKey
		configure configureFunc
	}{
		"member": {getKeys(0), func(_ *Config, limits *limits) {
			limits.member.readRate, limits.member.readBurst, limits.member.frameBurst = 100, 100, frameCount
		}},
		"all non-members": {nil, func(_ *Config, limits *limits) { limits.allNonMembersReadRate = readRate }},
	} {
		t.Run(name, func(t *testing.T) {
			sender, receiver := startPair(t, test.configure)
			receiver.SetMesh(test.mesh)
			startedAt := time.Now()
			for range frameCount {
				sender.sendTo(receiver, []byte{0})
			}
			receiver.waitForMessages(frameCount)
			assert.GreaterOrEqual(t, time.Since(startedAt), 250*time.Millisecond)
		})
	}
}

// Otherwise each reconnection would add a frame to that debt, without a bound.
func TestNewNonMemberAddsNothingToADebtOfTheSharedReadRate(t *testing.T) {
	const debtSeconds = 600
	receiver := startNode(t, 0)
	limiter, startedAt := receiver.admission.nonMemberReads, time.Now()
	for range debtSeconds {
		limiter.ReserveN(startedAt, limiter.Burst())
	}
	checkedAt := startedAt.Add(debtSeconds * time.Second / 2)
	expectedTokens := limiter.TokensAt(checkedAt)

	sender := startNode(t, 1, withAddresses(receiver))
	sender.SetMesh(getKeys(0, 1))
	waitUntilConnected(t, sender, receiver)
	sender.sendTo(receiver, []byte{0})
	time.Sleep(200 * time.Millisecond)
	assert.InDelta(t, expectedTokens, limiter.TokensAt(checkedAt), 1)
}

func TestRoundTripIncludesDelayAboveTCP(t *testing.T) {
	const delay = 30 * time.Millisecond
	first, second := startPair(t, withWriteHook(func() { time.Sleep(delay) }))
	first.sendTo(second, nil)
	second.waitForMessages(1)
	for _, node := range []*testNode{first, second} {
		waitUntil(t, "estimate", func() bool { return readLocked(node, func() bool { return len(node.roundTrips) == 1 }) })
		assert.GreaterOrEqual(t, readLocked(node, func() time.Duration {
			return node.roundTrips[first.self] + node.roundTrips[second.self]
		}), 2*delay)
	}
}

func TestRoundTripClock(t *testing.T) {
	const peerClockOffset = 17 * time.Minute
	var local, remote roundTripClock
	// The 32-bit timestamps wrap during the test.
	now := 71 * time.Minute
	exchange := func(oneWay, hold time.Duration) {
		timestamp, echo := local.newTimestamps(now)
		remote.observe(now+oneWay+peerClockOffset, timestamp, echo)
		timestamp, echo = remote.newTimestamps(now + oneWay + hold + peerClockOffset)
		now += 2*oneWay + hold
		local.observe(now, timestamp, echo)
	}
	exchange(50*time.Millisecond, 30*time.Second)
	require.Equal(t, 100*time.Millisecond, local.getRoundTrip(), "the hold time is excluded")
	for range 100 {
		local.addSample(now+time.Second, 12*time.Second)
	}
	require.Equal(t, 100*time.Millisecond, local.getRoundTrip(), "a burst of late frames is ignored")
	for range bucketCount {
		exchange(200*time.Millisecond, 30*time.Second)
	}
	require.Equal(t, 400*time.Millisecond, local.getRoundTrip(), "a lasting increase is followed")
	exchange(10*time.Millisecond, 0)
	require.Equal(t, 20*time.Millisecond, local.getRoundTrip(), "a decrease is followed at once")
}

func FuzzDecodeHello(f *testing.F) {
	f.Add((&hello{protocolVersion: 1, address: chain.AddressRecord{Address: "127.0.0.1:1"}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeHello(data, 1, chain.Hash{}); err == nil {
			assert.Equal(t, data, decoded.encode())
		}
	})
}

func FuzzDecodeRecords(f *testing.F) {
	record := &chain.AddressRecord{Sequence: 3, Address: "127.0.0.1:1"}
	f.Add(appendRecord(appendRecord(nil, record), record))
	f.Fuzz(func(t *testing.T, data []byte) {
		records, err := decodeRecords(data)
		var encoded []byte
		for index := range records {
			encoded = appendRecord(encoded, &records[index])
		}
		assert.True(t, err != nil || bytes.Equal(data, encoded))
	})
}

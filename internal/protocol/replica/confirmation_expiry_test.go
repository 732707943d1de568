package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// newOverdueNetwork returns five members that are about to decide round 2, which is overdue.
func newOverdueNetwork(t *testing.T) *diskNetwork {
	n := newDiskNetwork(t, 5)
	n.runIntoRound(priceVoteStep)
	n.now = replica.Instant{Monotonic: n.now.Monotonic + overrideTimeout, Wall: n.now.Wall.Add(overrideTimeout)}
	return n
}

// Node 4 pauses with the confirmations in its sockets. Their senders lose their logs, and certify another round.
func TestConfirmationsExpireDuringAPause(t *testing.T) {
	for name, rewindClock := range map[string]func(now *replica.Instant, pausedAt replica.Instant){
		"both clocks advance":       func(*replica.Instant, replica.Instant) {},
		"the monotonic clock stops": func(now *replica.Instant, pausedAt replica.Instant) { now.Monotonic = pausedAt.Monotonic },
		"the wall clock steps back": func(now *replica.Instant, pausedAt replica.Instant) { now.Wall = pausedAt.Wall },
	} {
		t.Run(name, func(t *testing.T) {
			n := newOverdueNetwork(t)
			n.isDropped = func(from, to int, message *wire.Message) bool {
				if from == 4 && message.GetRecoveryRequest() != 0 {
					n.nodes[4].isPaused = true
				}
				return to != 4 && message.GetRecoveryResponse() != nil
			}
			require.True(t, n.runUntil(period, func() bool { return n.nodes[4].isPaused }))
			n.runFor(time.Second)
			pausedAt := n.now
			require.Empty(t, n.certified[4])

			n.isDropped = nil
			n.loseLogs(0, 1, 2, 3)
			n.startNodes(startOverridden, 0, 1, 2, 3)
			n.requireHeight(4, 5*period)
			n.stopNodes(0, 1, 2, 3)
			rewindClock(&n.now, pausedAt)
			n.resumeNode(4)
			n.runFor(time.Second)
			require.NoError(t, n.findFork())

			n.startNodes(startPlain, 0, 1, 2, 3)
			n.requireHeight(6, 6*period)
			require.NoError(t, n.findFork())
		})
	}
}

// The answers to the first nonce are lost, and each later one takes roundTrip.
func TestSlowConfirmationsCompleteAnOverdueRound(t *testing.T) {
	const roundTrip = overrideTimeout - time.Second
	type delayedAnswer struct {
		from, to  int
		message   *wire.Message
		deliverAt time.Duration
	}
	n := newOverdueNetwork(t)
	lossEnd := n.now.Monotonic + overrideTimeout - time.Second
	var answers []delayedAnswer
	n.isDropped = func(from, to int, message *wire.Message) bool {
		isAnswer := message.GetRecoveryResponse() != nil
		if isAnswer && n.now.Monotonic >= lossEnd {
			answers = append(answers, delayedAnswer{from, to, message, n.now.Monotonic + roundTrip})
		}
		return isAnswer
	}
	for deadline := n.now.Monotonic + 2*overrideTimeout; n.now.Monotonic < deadline; {
		n.runStep(100 * time.Millisecond)
		for len(answers) > 0 && answers[0].deliverAt <= n.now.Monotonic {
			answer := answers[0]
			answers = answers[1:]
			n.queueInput(answer.to, func(machine *replica.Replica) { machine.Receive(n.now, n.getKey(answer.from), answer.message) })
		}
	}
	require.Len(t, n.certified[4], 1)
}

package load_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
)

// newLargestRevealsConfig has one round of 20 near members. The transfer time is 536 ms for the reveals, and 227 ms for the
// certificates. The unit is 245 ms.
func newLargestRevealsConfig() *sim.Config {
	config := sim.NewConfig(20)
	config.Rounds, config.GetDelay = 1, sim.NewUniformDelay(10*time.Millisecond)
	config.Committees[0].PairCount = chain.MaxPairs
	return &config
}

func TestLargeRevealsAreNotAwaitedFromASilentMember(t *testing.T) {
	t.Parallel()
	config := newLargestRevealsConfig()
	const pauseAt = scenarios.Period + 5*time.Millisecond
	config.Faults = []sim.Fault{{At: pauseAt, Duration: 3 * time.Second, Nodes: []int{7}, Effect: sim.Pause{}}}

	published := scenarios.RunAttack(t, config).FindRound(1)
	require.True(t, published.Round.Header.Sealed.Has(7))
	assert.False(t, published.Round.Header.Counted.Has(7))
	assert.Less(t, published.StoredAt[0]-scenarios.Period, 700*time.Millisecond)
}

// The slow reveal arrives 700 ms after the others. In the second case, its certificate waits behind the other reveals.
func TestLargeRevealInTransitCounts(t *testing.T) {
	t.Parallel()
	const slowMember, slowDelay = 7, 700 * time.Millisecond
	for name, isQueued := range map[string]bool{"certificate on time": false, "certificate behind reveals": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newLargestRevealsConfig()
			config.Intercept = func(packet sim.Packet) time.Duration {
				isCertificate := packet.Class == sim.ClassClosure || packet.Class == sim.ClassFinalization
				switch {
				case packet.Class == sim.ClassReveal && packet.From == slowMember:
					return slowDelay
				case isQueued && packet.Class == sim.ClassReveal && packet.From == slowMember+1:
					return slowDelay - 120*time.Millisecond
				case isQueued && isCertificate && packet.From == slowMember && packet.Message.Height == 1:
					return slowDelay - 100*time.Millisecond
				default:
					return 0
				}
			}
			assert.True(t, scenarios.RunAttack(t, config).FindRound(1).Round.Header.Counted.Has(slowMember))
		})
	}
}

// No price vote of round 2 arrives for 2.5 s, so every member requests the state while it holds the reveals of later rounds.
func TestStateRequestsRepeatNoRevealOfALaterRound(t *testing.T) {
	t.Parallel()
	const memberCount, stalledHeight = 7, 4
	config := sim.NewConfig(memberCount)
	config.Period, config.Deadline, config.Rounds, config.EpochRounds = time.Second, 5*time.Second, 5, 100
	type revealCopy struct {
		from, to int
		height   uint64
	}
	copyCounts, requestCount := map[revealCopy]int{}, 0
	config.Intercept = func(packet sim.Packet) time.Duration {
		height := packet.Message.Height
		switch {
		case packet.Class == sim.ClassReveal && scenarios.IsRevealOf(packet.From, packet.Message):
			copyCounts[revealCopy{packet.From, packet.To, height}]++
		case packet.Message.GetStateRequest() != nil && height == stalledHeight:
			requestCount++
		case packet.Message.GetVote() != nil && height == stalledHeight:
			return max(4800*time.Millisecond-packet.SentAt, 0)
		}
		return 0
	}

	scenarios.RunAttack(t, &config)
	require.GreaterOrEqual(t, requestCount, memberCount*(memberCount-1))
	for sent, count := range copyCounts {
		require.Equal(t, 1, count, "copies of %+v", sent)
	}
}

// Node 3 restarts or is cut off just before the reveals, and has new connections before the price votes arrive.
func TestLargeRevealsAreRepeatedOnceAndOnlyToAVotingMember(t *testing.T) {
	t.Parallel()
	const node = 3
	for name, test := range map[string]struct {
		effect        sim.Effect
		expectedCount int
	}{"restart": {sim.Crash{}, 0}, "partition": {sim.Partition{}, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const faultAt, faultDuration = scenarios.Period + 25*time.Millisecond, 100 * time.Millisecond
			config := newLargestRevealsConfig()
			config.Faults = []sim.Fault{{At: faultAt, Duration: faultDuration, Nodes: []int{node}, Effect: test.effect}}
			copyCount := 0
			config.Intercept = func(packet sim.Packet) time.Duration {
				isRepeated := packet.Message.Height == 2 && packet.SentAt > faultAt+faultDuration
				if isRepeated && packet.From == 0 && packet.To == node && scenarios.IsRevealOf(0, packet.Message) {
					copyCount++
				}
				if packet.Message.Height == 2 && packet.Message.GetVote() != nil {
					return 300 * time.Millisecond
				}
				return 0
			}
			scenarios.RunAttack(t, config)
			assert.Equal(t, test.expectedCount, copyCount)
		})
	}
}

package sync_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	laggingMember = 0
	// laggingDelay is one way, and gives almost the longest round trip of the budget.
	laggingDelay = 160 * time.Millisecond
)

// newLaggingMemberAttack has the other members publish round 2 while laggingMember, which is timely, lacks the faulty reveals.
// Round 2 starts on clocks that are 15 s behind. Faulty ticks and the fast clock of node 1 start round 3 about 3 s after it,
// so no tick or commit names the new height before Timing.CatchUp has almost ended.
func newLaggingMemberAttack(faultyCount int) (*sim.Config, *scenarios.Script) {
	const fastNode, fastClockLead = 1, 11400 * time.Millisecond
	config, s := scenarios.NetworkSize{MemberCount: scenarios.CappedMemberCount, PairCount: 4000, FaultyCount: faultyCount}.NewAttack()
	config.Rounds = 3
	config.MaxClockOffset = scenarios.ClockLag
	config.ClockOffsets = slices.Repeat([]time.Duration{-scenarios.ClockLag}, scenarios.CappedMemberCount)
	config.ClockOffsets[fastNode] = fastClockLead
	config.GetDelay = func(from, to int) time.Duration {
		if min(from, to) == laggingMember && !s.IsFaulty(max(from, to)) {
			return laggingDelay
		}
		return 10 * time.Millisecond
	}

	sendTicks := sync.OnceFunc(func() {
		tick := &wire.Message{Height: scenarios.SplitHeight, Body: &wire.Message_Status{Status: &wire.Status{Tick: 3, TipRound: 1}}}
		for _, node := range s.Faulty {
			s.SendToHonest(node, tick)
		}
	})
	s.ObserveMessage = func(_ int, message *wire.Message) {
		if message.Height == scenarios.SplitHeight && message.GetEntry() != nil {
			sendTicks()
		}
	}
	s.IsDelivered = func(_, to int, message *wire.Message) bool {
		return message.Height < scenarios.SplitHeight || to != laggingMember
	}
	return config, s
}

func requireLaggingMemberCounted(t *testing.T, config *sim.Config, s *scenarios.Script) {
	t.Helper()
	result := scenarios.RunAttack(t, config)
	publishedAt := result.FindRound(2).StoredAt[1]
	t.Logf("laggingMember stores round 2 after %v", result.FindRound(2).StoredAt[laggingMember]-publishedAt)

	scenarios.RequireHonestMembersCounted(t, s, result)
	require.Less(t, result.FindRound(3).SampledAt-publishedAt, 4*time.Second, "round 3 must follow within Timing.CatchUp")
}

func TestMemberThatLacksAPublishedRoundCountsInTheNext(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	config, s := newLaggingMemberAttack(99)
	requireLaggingMemberCounted(t, config, s)
}

// newLightMemberAttack gives laggingMember the least share of the only 3 honest uplinks. The faulty members fill those with
// probes, and read no response. They appear distant, so that laggingMember requests the block from an honest member.
func newLightMemberAttack() (*sim.Config, *scenarios.Script) {
	const holderCount, lightFaultyCount, heavyFaultyCount = 3, 96, 20
	const startAt, duration, interval = 2*scenarios.Period + scenarios.ClockLag + 100*time.Millisecond, 8 * time.Second,
		200 * time.Millisecond
	config, s := newLaggingMemberAttack(lightFaultyCount + heavyFaultyCount)
	config.Committees[0].Weights = slices.Concat([]uint64{12}, slices.Repeat([]uint64{66664}, holderCount),
		slices.Repeat([]uint64{1}, lightFaultyCount), slices.Repeat([]uint64{4994}, heavyFaultyCount))
	config.ForgeRoundTrip = func(node, _ int, roundTrip time.Duration) time.Duration {
		if node == laggingMember {
			return time.Second
		}
		return roundTrip
	}

	s.OnStart = func() {
		for _, holder := range s.ListHonestNodes()[1:] {
			s.RepeatFromAllFaulty(holder, startAt, startAt+duration, interval, newProbe(false))
		}
	}
	config.Intercept = func(p sim.Packet) time.Duration {
		if s.IsFaulty(p.To) && !s.IsFaulty(p.From) && p.Message.GetSyncResponse() != nil {
			return sim.Drop
		}
		return 0
	}
	return config, s
}

func TestLightMemberThatLacksAPublishedRoundCountsInTheNextBesideProbes(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	config, s := newLightMemberAttack()
	requireLaggingMemberCounted(t, config, s)
}

// Nodes 0 and 1 get only statuses and sync responses at SplitHeight, so they do not sign round 2, and publish it by sync.
func TestPublisherSendsItsStatusToTheMembersThatHaveNotSigned(t *testing.T) {
	t.Parallel()
	const memberCount = 7
	nonSigners := []int{0, 1}
	config := sim.NewConfig(memberCount)
	config.Intercept = func(p sim.Packet) time.Duration {
		isDelivered := p.Message.Height != scenarios.SplitHeight || p.Class == sim.ClassStatus || p.Class == sim.ClassSync
		if !isDelivered && slices.Contains(nonSigners, p.To) {
			return sim.Drop
		}
		return 0
	}

	recipients := make([][]int, memberCount)
	config.Observe = func(_ time.Duration, node int, output *replica.Output) {
		if len(output.Rounds) > 0 && output.Rounds[0].Round.Header.Height == scenarios.SplitHeight {
			recipients[node] = listStatusRecipients(output)
		}
	}
	scenarios.RunAttack(t, &config)

	require.Equal(t, []int{1}, recipients[0])
	require.Equal(t, []int{0}, recipients[1])
	for node := len(nonSigners); node < memberCount; node++ {
		require.ElementsMatch(t, nonSigners, recipients[node], "recipients of node %d", node)
	}
}

func listStatusRecipients(output *replica.Output) (nodes []int) {
	for _, envelope := range output.Messages {
		if envelope.Message.GetStatus() == nil {
			continue
		}
		for _, key := range envelope.To {
			nodes = append(nodes, sim.GetKeyNode(key))
		}
	}
	return nodes
}

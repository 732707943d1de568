package inclusion_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// One or two honest members have slow links, on top of a faulty third. The faulty members follow the protocol,
// but abstain on every pair, except in the rounds that reportsPrices selects by their parent.
func TestFaultyMembersCannotRepeatNoPrice(t *testing.T) {
	const memberCount, faultyCount = 13, 4
	for name, scenario := range map[string]struct {
		linkDelays    []time.Duration
		reportsPrices func(parent *sim.RoundResult) bool
	}{
		"one slow member": {[]time.Duration{600 * time.Millisecond}, (*sim.RoundResult).HasNoPrice},
		"two slow members": {[]time.Duration{600 * time.Millisecond, 1500 * time.Millisecond}, func(parent *sim.RoundResult) bool {
			return parent.Round.Header.Round == 1
		}},
	} {
		t.Run(name, func(t *testing.T) {
			config, s := scenarios.NewAttack(memberCount, faultyCount)
			config.Rounds, config.Liveness = 16, sim.LivenessNone
			for node, delay := range scenario.linkDelays {
				config.Faults = append(config.Faults,
					sim.Fault{At: scenarios.Period / 2, Nodes: []int{node}, Effect: sim.SlowLinks{Delay: delay}})
			}
			config.EditSample = func(node int, prices []chain.Price) {
				if rounds := s.Result().Rounds; s.IsFaulty(node) && (len(rounds) == 0 || !scenario.reportsPrices(&rounds[len(rounds)-1])) {
					clear(prices)
				}
			}
			unpricedCount := int(config.Rounds)
			for _, published := range scenarios.RunAttack(t, config).Rounds {
				if !published.HasNoPrice() {
					unpricedCount--
				}
			}
			require.LessOrEqual(t, unpricedCount, 2)
		})
	}
}

// Node 0 misses one reveal in round 1, and node 1 has no source for pair 1. From round 2 on, the faulty
// members send each commit after 14 s and each reveal after 21 s.
func TestFaultyMembersCannotDelayEveryRoundUntilTheCutoffs(t *testing.T) {
	for _, clockLag := range []time.Duration{0, 10 * time.Second} {
		config, s := scenarios.NewAttack(13, 4)
		config.Rounds, config.Liveness, config.ClockOffsets = 5, sim.LivenessNone, make([]time.Duration, 13)
		for node := 4; node < 13; node++ {
			config.ClockOffsets[node] = -clockLag
		}
		config.Faults = []sim.Fault{
			{At: scenarios.Period / 2, Duration: 12 * time.Second, Nodes: []int{0},
				Effect: sim.Pause{Trigger: sim.Trigger{After: sim.ClassNotarize}}},
			{Nodes: []int{1}, Effect: sim.SourceOutage{Pairs: []int{1}}},
		}
		for round := uint64(2); round <= config.Rounds; round++ {
			config.Faults = append(config.Faults, sim.Fault{At: config.GetSampleTime(round) + clockLag - 100*time.Millisecond,
				Duration: 14 * time.Second, Nodes: s.Faulty, Effect: sim.Pause{}})
		}
		s.IsDelivered = func(from, to int, message *wire.Message) bool {
			class, _ := sim.Classify(message)
			if class == sim.ClassReveal && message.Height > 2 {
				s.Schedule(config.GetSampleTime(message.Height/2)+clockLag+21*time.Second, func() { s.Send(from, to, message) })
				return false
			}
			return true
		}
		result := scenarios.RunAttack(t, config)
		require.Len(t, result.Rounds, 5)
		for _, published := range result.Rounds[1:] {
			require.Less(t, scenarios.GetPriceAge(&published), clockLag+3*time.Second, "round %d", published.Round.Header.Round)
		}
	}
}

// Three of ten members lose their disks after their commits of round 2, and restart 1 s later without their reveals.
func TestPriceHeightDoesNotWaitForTheRevealsOfWipedMembers(t *testing.T) {
	config := sim.NewConfig(10)
	config.Liveness = sim.LivenessNone
	config.Faults = []sim.Fault{
		// Node 9 misses the seal, so the remaining reveals have less than quorum weight.
		{At: 2*scenarios.Period - time.Second, Duration: 3 * time.Second, Nodes: []int{9}, Effect: sim.Pause{}},
		{At: 2*scenarios.Period - time.Second, Duration: time.Second, Nodes: sim.ListNodes(0, 3),
			Effect: sim.Crash{Disk: sim.DiskWiped, Step: sim.StepRecords, Trigger: sim.Trigger{After: sim.ClassReveal}}},
	}
	published := scenarios.RunAttack(t, &config).FindRound(2)
	require.NotNil(t, published)
	require.Less(t, scenarios.GetPriceAge(published), scenarios.Period/4)
}

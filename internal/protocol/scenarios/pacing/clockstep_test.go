package pacing_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// No member is faulty. All clocks are 15 s behind, and are corrected in one step at each second of the period before
// round 3. They are within max_clock_skew throughout.
func TestCorrectionOfSlowClocksSkipsNoRound(t *testing.T) {
	const skew, round = 15 * time.Second, 3
	var skippingOffsets []string
	for offset := -10 * time.Second; offset < skew; offset += time.Second {
		config := sim.NewConfig(4)
		config.Liveness, config.ClockOffsets = sim.LivenessNone, []time.Duration{-skew, -skew, -skew, -skew}
		config.Faults = []sim.Fault{{At: round*scenarios.Period + offset, Nodes: sim.ListNodes(0, 4),
			Effect: sim.ClockStep{Min: skew, Max: skew}}}
		if scenarios.RunAttack(t, &config).FindRound(round) == nil {
			skippingOffsets = append(skippingOffsets, fmt.Sprint(offset))
		}
	}
	require.Empty(t, skippingOffsets, "times of the step, from the sample time, at which round %d is skipped", round)
}

// This is TestStepOfAllClocksIsNoticedWithinAQuarterPeriod with the step of one period that it had in df30b80.
func TestStepOfAllClocksByOnePeriodIsNoticedWithinAQuarterPeriod(t *testing.T) {
	const steppedAt = scenarios.Period + time.Second
	config := sim.NewConfig(4)
	config.GetDelay = sim.NewUniformDelay(time.Millisecond)
	config.Faults = []sim.Fault{{At: steppedAt, Nodes: sim.ListNodes(0, 4),
		Effect: sim.ClockStep{Min: scenarios.Period, Max: scenarios.Period}}}
	published := scenarios.RunAttack(t, &config).Rounds[1]
	require.Less(t, published.SampledAt-steppedAt, scenarios.Period/4, "time from the step to the sample of round %d",
		published.Round.Header.Round)
}

// This is the row clock-step of oracle-check at a period of 3 s: the clocks of 70% of the weight step 15 s forward.
func TestStepOfAQuorumIsNoticedWithinTheLimitOfTheCheck(t *testing.T) {
	const shortPeriod, limit = 3 * time.Second, 3*time.Second/4 + time.Second
	var lateSamples []string
	for phase := 900 * time.Millisecond; phase < shortPeriod; phase += 200 * time.Millisecond {
		config, steppedAt := sim.NewConfig(10), 4*shortPeriod+phase
		config.Period, config.Rounds, config.Liveness = shortPeriod, 8, sim.LivenessNone
		config.Faults = []sim.Fault{{At: steppedAt, Nodes: sim.ListNodes(0, 7),
			Effect: sim.ClockStep{Min: 15 * time.Second, Max: 15 * time.Second}}}
		if delay := scenarios.RunAttack(t, &config).Rounds[4].SampledAt - steppedAt; delay > limit {
			lateSamples = append(lateSamples, fmt.Sprintf("%v after a step at phase %v", delay.Round(time.Millisecond), phase))
		}
	}
	require.Empty(t, lateSamples)
}

// Nodes 0 to 3 and 4 to 6 are partitioned for ten minutes, and the faulty nodes reach both sides. Nodes 0 to 3
// commit for round 2 at the start. Just before the end, the faulty nodes send their own commits for round 2
// and that of node 0, which invites nodes 4 to 6 to sample round 2 now.
func TestOldSampleIsNotPublishedWithAFreshTimestamp(t *testing.T) {
	const sealHeight, round = 3, 2
	const partitionAt, healAt = 2*scenarios.Period - 5*time.Second, 2*scenarios.Period + 10*time.Minute + 10*time.Second
	config, s := scenarios.NewAttack(10, 3)
	config.Faults = []sim.Fault{{At: partitionAt, Duration: healAt - partitionAt, Nodes: sim.ListNodes(0, 4),
		Effect: sim.Partition{Others: sim.ListNodes(4, 7)}}}
	var honestCommit *wire.Message
	s.ObserveMessage = func(_ int, message *wire.Message) {
		if message.Height == sealHeight && scenarios.IsCommitOf(0, message) {
			honestCommit = message
		}
	}
	s.IsDelivered = func(_, _ int, message *wire.Message) bool {
		return message.Height != sealHeight && message.Height != sealHeight+1 || message.GetStatus() != nil
	}
	s.OnStart = func() {
		s.Schedule(healAt-time.Second, func() {
			require.NotNil(t, honestCommit)
			for _, node := range s.Faulty {
				reveal := &chain.Reveal{Member: node, Salt: chain.Salt{byte(node)},
					Report:      chain.NewExactReport([]chain.Price{chain.MinPrice, chain.MinPrice}),
					SampledAtMs: s.Result().Genesis.GenesisTimeMs + healAt.Milliseconds()}
				commit := s.FindTip(sealHeight).SignCommit(s.GetSigner(node), round, reveal)
				s.SendToHonest(node, honestCommit, scenarios.NewEntryMessage(sealHeight, commit.Encode()),
					scenarios.NewEntryMessage(sealHeight+1, reveal.Encode()))
			}
		})
	}
	result := scenarios.RunAttack(t, config)
	published := result.Rounds[1]
	if header := &published.Round.Header; header.Round == round {
		require.True(t, result.Genesis.IsStale(header.TimestampMs, result.Genesis.GenesisTimeMs+published.StoredAt[0].Milliseconds()))
	}
}

// No member is Byzantine. Four of ten clocks are each one year ahead for 10 s, two minutes apart.
func TestCorrectedClockErrorsDoNotAccumulate(t *testing.T) {
	const year = 365 * 24 * time.Hour
	config := sim.NewConfig(10)
	for node := range 4 {
		config.Faults = append(config.Faults,
			sim.Fault{At: time.Duration(node)*4*scenarios.Period + 35*time.Second, Duration: 10 * time.Second,
				Nodes: []int{node}, Effect: sim.ClockStep{Min: year, Max: year}})
	}
	result := scenarios.RunAttack(t, &config)
	require.EqualValues(t, len(result.Rounds), result.Rounds[len(result.Rounds)-1].Round.Header.Round, "no round is skipped")
}

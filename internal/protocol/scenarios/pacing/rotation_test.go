package pacing_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// newRotation approves, at approvedAt, a committee in which new members replace the first replacedCount.
func newRotation(memberCount, replacedCount int, period, approvedAt time.Duration, roundCount uint64) *sim.Config {
	nodeCount := memberCount + replacedCount
	config := newOverlapConfig(nodeCount, period, roundCount)
	config.Committees = []sim.Committee{
		sim.NewCommittee(nodeCount, sim.ListNodes(0, memberCount)), sim.NewCommittee(nodeCount, sim.ListNodes(replacedCount, nodeCount)),
	}
	config.Faults = []sim.Fault{{At: approvedAt, Nodes: sim.ListNodes(0, nodeCount), Effect: sim.Approve{Committee: 1}}}
	return config
}

// requireTimelyRotation requires a handover, and every round from first on with prices, within the deadline from its sample.
// It returns the highest price age.
func requireTimelyRotation(t *testing.T, config *sim.Config, result *sim.Result, first uint64) (maxAge time.Duration) {
	t.Helper()
	scenarios.RequirePricedRounds(t, result, first, config.Rounds)
	require.Greater(t, scenarios.FindHandover(t, result).Round.Header.Round, first)
	require.Equal(t, result.Committees[1].Hash(), result.FindRound(config.Rounds).Round.Header.CommitteeHash)
	for round := first; round <= config.Rounds; round++ {
		published := result.FindRound(round)
		for node, storedAt := range published.StoredAt {
			if !slices.Contains(config.Byzantine, node) {
				maxAge = max(maxAge, storedAt-published.SampledAt)
			}
		}
	}
	require.Less(t, maxAge, chain.MinDeadline)
	return maxAge
}

func TestHandoverToFasterClocksSkipsNoRound(t *testing.T) {
	t.Parallel()
	const skew = 15 * time.Second
	for _, period := range []time.Duration{500 * time.Millisecond, time.Second, 3 * time.Second, 10 * time.Second} {
		t.Run(period.String(), func(t *testing.T) {
			config := newRotation(4, 4, period, 50*time.Second, uint64(2*time.Minute/period))
			config.Deadline, config.StopsRetired = max(period, chain.MinDeadline), true
			config.MaxClockOffset = skew
			config.ClockOffsets = []time.Duration{-skew, -skew, -skew, -skew, skew, skew, skew, skew}
			requireTimelyRotation(t, config, scenarios.RunAttack(t, config), uint64(20*time.Second/period))
		})
	}
}

// The clocks of the second committee are correct.
func TestRoundsReturnToTheirScheduleAfterAHandoverFromSlowClocks(t *testing.T) {
	t.Parallel()
	const lag = 4 * time.Second
	config := newRotation(4, 4, time.Second, 15*time.Second, 45)
	config.MaxClockOffset, config.ClockOffsets = lag, []time.Duration{-lag, -lag, -lag, -lag, 0, 0, 0, 0}
	result := scenarios.RunAttack(t, config)
	requireTimelyRotation(t, config, result, 10)
	require.InDelta(t, 0, (result.FindRound(45).SampledAt - config.GetSampleTime(45)).Milliseconds(), 50)
}

// findMaxSampleDelay has an epoch that ends with round 44. The reveals of round 42 take three periods.
func findMaxSampleDelay(t *testing.T, epochRounds uint64) (maxDelay time.Duration) {
	t.Helper()
	config := newOverlapConfig(7, 500*time.Millisecond, 50)
	config.EpochRounds, config.Liveness = epochRounds, sim.LivenessNone
	config.Intercept = func(packet sim.Packet) time.Duration {
		if heldUntil := config.GetSampleTime(45); packet.Class == sim.ClassReveal && packet.SentAt > config.GetSampleTime(42) {
			return max(heldUntil-packet.SentAt, 0)
		}
		return 0
	}
	result := scenarios.RunAttack(t, config)
	scenarios.RequirePricedRounds(t, result, 20, config.Rounds)
	for round := uint64(20); round <= config.Rounds; round++ {
		maxDelay = max(maxDelay, result.FindRound(round).SampledAt-config.GetSampleTime(round))
	}
	return maxDelay
}

func TestEpochBoundariesDelayNoSample(t *testing.T) {
	t.Parallel()
	require.Less(t, findMaxSampleDelay(t, 22), 100*time.Millisecond)
}

func TestKnownBoundariesOfShortEpochsDelaySamples(t *testing.T) {
	t.Parallel()
	maxDelay := findMaxSampleDelay(t, 4)
	knownbug.ExpectAtMost(t, "CO312", "the highest delay of a sample", maxDelay, 600*time.Millisecond)
	knownbug.ExpectFailure(t, "CO312", scenarios.CheckDuration("the delay of a sample", maxDelay, 100*time.Millisecond))
}

// The operators approve just before each of the last rounds of an epoch, and every reveal takes over a period.
func TestApprovalAtTheEndOfAnEpochHandsOverInTheNext(t *testing.T) {
	t.Parallel()
	const epochRounds, windowSize = 20, 5
	for round := uint64(epochRounds - windowSize - 1); round <= epochRounds; round++ {
		config := newRotation(4, 1, time.Second, time.Duration(round)*time.Second-100*time.Millisecond, 2*epochRounds+6)
		config.EpochRounds, config.Liveness = epochRounds, sim.LivenessNone
		// The new member must follow the chain before a report lists its committee.
		config.Faults = append(config.Faults, sim.Fault{At: time.Second, Nodes: []int{0, 4}, Effect: sim.Approve{Committee: 1}})
		config.Intercept = func(packet sim.Packet) time.Duration {
			if packet.Class == sim.ClassReveal && packet.SentAt > 10*time.Second {
				return 1500 * time.Millisecond
			}
			return 0
		}
		expectedRound := uint64(epochRounds)
		if round > epochRounds-windowSize {
			expectedRound += epochRounds
		}
		handover := scenarios.FindHandover(t, scenarios.RunAttack(t, config))
		require.Equal(t, expectedRound, handover.Round.Header.Round, "approved before round %d", round)
	}
}

// 400 pairs, five regions, links of 100 Mbit/s and modeled CPU costs.
func TestRotationOf40MembersOf120LosesNoRoundAtOneSecond(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	for _, pausedCount := range []int{0, 15} {
		t.Run(fmt.Sprint(pausedCount, " paused"), func(t *testing.T) {
			t.Parallel()
			config := newRotation(120, 40, time.Second, 7*time.Second, 24)
			config.Committees[0].PairCount, config.Committees[1].PairCount = 400, 400
			config.EpochRounds, config.BandwidthMbit, config.StopsRetired = 16, sim.OrdinaryBandwidthMbit, true
			// Other members pause for 1.2 s in each round, so up to 30 are paused at a sample.
			for round := 5; round < 24 && pausedCount > 0; round++ {
				first := round * 37 % (160 - pausedCount)
				config.Faults = append(config.Faults, sim.Fault{At: time.Duration(round)*time.Second - 100*time.Millisecond,
					Duration: 1200 * time.Millisecond, Nodes: sim.ListNodes(first, first+pausedCount), Effect: sim.Pause{}})
			}
			result := scenarios.RunAttack(t, config)
			maxAge := requireTimelyRotation(t, config, result, 5)
			first := result.FindRound(scenarios.FindHandover(t, result).Round.Header.Round + 1)
			t.Logf("highest price age %v; round %d, the new committee's first, is sampled %v late and counts %d members", maxAge,
				first.Round.Header.Round, first.SampledAt-config.GetSampleTime(first.Round.Header.Round),
				first.Round.Header.Counted.Count())
		})
	}
}

// In this seed, exclusions make each seal wait 1.25 s for a faulty member, and an epoch lasts 1 s.
func TestWaitsForCommitsBuildNoBacklogInShortEpochs(t *testing.T) {
	t.Parallel()
	config := sim.GenerateWithPeriod(71305, 5, 500*time.Millisecond)
	scenarios.RunAttack(t, &config)
}

// In this seed, the same waits hold back the slots after the next epoch boundary, whose rounds expire 3 s after their sample times.
func TestWaitForCommitsEndsBeforeABlockedRoundExpires(t *testing.T) {
	t.Parallel()
	config := sim.GenerateWithPeriod(77000220, 0, 250*time.Millisecond)
	scenarios.RunAttack(t, &config)
}

// The first committee's clocks are 15 s ahead. Its members tick the next round as they publish the handover, and the new members
// amplify that until they have fetched it. A quorum of those amplified ticks would precede every new clock, which no fence covers.
func TestTicksOfThePreviousCommitteeStartNoRound(t *testing.T) {
	t.Parallel()
	const fast = 15 * time.Second
	config := newRotation(4, 4, 500*time.Millisecond, 20*time.Second, 100)
	config.Liveness, config.GetDelay = sim.LivenessNone, sim.NewUniformDelay(150*time.Millisecond)
	config.ClockOffsets = []time.Duration{fast, fast, fast, fast, 0, 0, 0, 0}
	result := scenarios.RunAttack(t, config)

	round := scenarios.FindHandover(t, result).Round.Header.Round + 1
	scenarios.RequirePricedRounds(t, result, round, round+5)
	require.GreaterOrEqual(t, result.FindRound(round).SampledAt, config.GetSampleTime(round))
}

// In this seed, most of the new committee rolls back after such a round.
func TestRollbackAfterAHandoverToSlowerClocksSignsNothingTwice(t *testing.T) {
	t.Parallel()
	config := sim.GenerateWithPeriod(90140, 5, time.Second)
	scenarios.RunAttack(t, &config)
}

// The new members have lost their logs, and fetch no round for 4 s. So they do not know that the change is scheduled.
func TestHandoverWaitsForLostLogsOfMembersThatDoNotKnowTheChange(t *testing.T) {
	t.Parallel()
	const lostAt, approvedAt = 40 * time.Second, 45 * time.Second
	config := newRotation(4, 4, 500*time.Millisecond, approvedAt, 200)
	config.Liveness = sim.LivenessNone
	config.Faults = append(config.Faults,
		sim.Fault{At: lostAt, Duration: time.Second, Nodes: sim.ListNodes(4, 8), Effect: sim.Crash{Disk: sim.DiskLogLost}})
	config.Intercept = func(packet sim.Packet) time.Duration {
		if packet.To >= 4 && packet.Class == sim.ClassSync && packet.SentAt > approvedAt {
			return max(approvedAt+4*time.Second-packet.SentAt, 0)
		}
		return 0
	}
	requireTimelyRotation(t, config, scenarios.RunAttack(t, config), 10)
}

// All clocks are 10 s behind, and are corrected one after another. Each member has then seen the earlier ones ahead.
func TestCorrectionOfOneClockAfterAnotherUnpricesNoRound(t *testing.T) {
	t.Parallel()
	const lag, interval = 10 * time.Second, 10 * time.Second
	for _, period := range []time.Duration{500 * time.Millisecond, time.Second, 3 * time.Second} {
		t.Run(period.String(), func(t *testing.T) {
			config := newOverlapConfig(7, period, uint64(2*time.Minute/period))
			config.Liveness, config.MaxClockOffset = sim.LivenessNone, lag
			for node := range 7 {
				config.ClockOffsets = append(config.ClockOffsets, -lag)
				config.Faults = append(config.Faults,
					sim.Fault{At: time.Duration(3+node) * interval, Nodes: []int{node}, Effect: sim.ClockStep{Min: lag, Max: lag}})
			}
			scenarios.RequirePricedRounds(t, scenarios.RunAttack(t, config), uint64(interval/period), config.Rounds)
		})
	}
}

// The new members state equal delays, which must not keep each other from falling by half a period per round.
func TestStatedDelaysDoNotSustainEachOther(t *testing.T) {
	t.Parallel()
	const skew = 15 * time.Second
	for _, period := range []time.Duration{3 * time.Second, 10 * time.Second} {
		t.Run(period.String(), func(t *testing.T) {
			config := newRotation(4, 4, period, 50*time.Second, uint64(4*time.Minute/period))
			config.Deadline, config.MaxClockOffset = max(period, chain.MinDeadline), skew
			config.ClockOffsets = []time.Duration{-skew, -skew, -skew, -skew, 0, 0, 0, 0}
			result := scenarios.RunAttack(t, config)
			requireTimelyRotation(t, config, result, uint64(20*time.Second/period))
			round := scenarios.FindHandover(t, result).Round.Header.Round + 2 + uint64(2*skew/period)
			require.Less(t, result.FindRound(round).SampledAt-config.GetSampleTime(round), 100*time.Millisecond)
		})
	}
}

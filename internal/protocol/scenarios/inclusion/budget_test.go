package inclusion_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

const (
	// firstFaultRound follows the rounds that the launch can disturb.
	firstFaultRound = 12
	// undelayedAge exceeds the age of a round of newThinPairConfig whose heights both end with their grace intervals.
	undelayedAge = 900 * time.Millisecond
)

// newThinPairConfig has 10 members. Nodes 0 to 2 have no source for pair 0, so it needs every other member.
// getDelay returns the further delay of an entry of node 9 at a height.
func newThinPairConfig(period time.Duration, roundCount uint64, getDelay func(height uint64) time.Duration) *sim.Config {
	config := sim.NewConfig(10)
	config.Period, config.Rounds, config.Liveness = period, roundCount, sim.LivenessNone
	config.GetDelay = sim.NewUniformDelay(20 * time.Millisecond)
	config.Faults = []sim.Fault{{Nodes: sim.ListNodes(0, 3), Effect: sim.SourceOutage{Pairs: []int{0}}}}
	config.Intercept = func(packet sim.Packet) time.Duration {
		if packet.From == 9 && packet.Message.GetEntry() != nil && packet.SentAt >= config.GetSampleTime(firstFaultRound) {
			return getDelay(packet.Message.Height)
		}
		return 0
	}
	return &config
}

func getAge(config *sim.Config, published *sim.RoundResult) time.Duration {
	return published.StoredAt[0] - config.GetSampleTime(published.Round.Header.Round)
}

func TestFirstLateRevealThatDecidesAPairCounts(t *testing.T) {
	for period, delay := range map[time.Duration]time.Duration{
		500 * time.Millisecond: 1200 * time.Millisecond, time.Second: 1200 * time.Millisecond,
		5 * time.Second: 1200 * time.Millisecond, 10 * time.Second: 2 * time.Second, 30 * time.Second: 7 * time.Second,
	} {
		const roundCount = firstFaultRound + 4
		var lateHeight uint64
		config := newThinPairConfig(period, roundCount, func(height uint64) time.Duration {
			if lateHeight == 0 && !wire.IsSealHeight(height) {
				lateHeight = height
			}
			if height == lateHeight {
				return delay
			}
			return 0
		})
		result := scenarios.RunAttack(t, config)
		scenarios.RequirePricedRounds(t, result, firstFaultRound, roundCount)
		require.Greater(t, getAge(config, result.FindRound(firstFaultRound)), delay, "period %v", period)
	}
}

// The commits do not show which pairs need them, so the first round loses the pair.
func TestLateCommitsThatDecideAPairCountAtOneSecond(t *testing.T) {
	const roundCount = firstFaultRound + 20
	config := newThinPairConfig(time.Second, roundCount, func(height uint64) time.Duration {
		if wire.IsSealHeight(height) {
			return 400 * time.Millisecond
		}
		return 0
	})
	scenarios.RequirePricedRounds(t, scenarios.RunAttack(t, config), firstFaultRound+1, roundCount)
}

func TestWithheldEntriesForAThinPairDelayAMinorityOfTheRounds(t *testing.T) {
	for _, period := range []time.Duration{250 * time.Millisecond, time.Second} {
		for name, isWithheld := range map[string]func(height uint64) bool{
			"reveals": func(height uint64) bool { return !wire.IsSealHeight(height) },
			"commits": wire.IsSealHeight,
			"in turn": func(height uint64) bool { return height%3 == 0 },
		} {
			t.Run(fmt.Sprint(name, " at ", period), func(t *testing.T) {
				const faultRoundCount = 60
				config := newThinPairConfig(period, firstFaultRound+faultRoundCount, func(height uint64) time.Duration {
					if isWithheld(height) {
						return sim.Drop
					}
					return 0
				})
				result := scenarios.RunAttack(t, config)
				delayedCount := 0
				for round := uint64(firstFaultRound); round < config.Rounds; round++ {
					published := result.FindRound(round)
					require.NotNil(t, published, "round %d", round)
					require.Less(t, getAge(config, published), undelayedAge+1250*time.Millisecond, "round %d", round)
					if getAge(config, published) > undelayedAge {
						delayedCount++
					}
				}
				require.Less(t, delayedCount, faultRoundCount/2)
			})
		}
	}
}

// The votes on the seal take 3 s longer, so the round has no time left for the withheld reveal.
func TestRoundWithASlowSealDoesNotWaitForAThinPair(t *testing.T) {
	const sealDelay = 3 * time.Second
	config := newThinPairConfig(5*time.Second, firstFaultRound, nil)
	config.Intercept = newSlowSealInterceptor(config, sealDelay)
	published := scenarios.RunAttack(t, config).FindRound(firstFaultRound)
	require.True(t, published.HasNoPrice())
	require.Greater(t, getAge(config, published), sealDelay)
	require.Less(t, getAge(config, published), sealDelay+undelayedAge)
}

// The votes on the seal take 3.5 s longer, and every pair needs the withheld reveal.
func TestKnownSlowSealAndAWithheldRevealMissTheDeadline(t *testing.T) {
	config := newThinPairConfig(5*time.Second, firstFaultRound+2, nil)
	config.Faults[0].Effect = sim.SourceOutage{Pairs: []int{0, 1}}
	config.Intercept = newSlowSealInterceptor(config, 3500*time.Millisecond)
	age := getAge(config, scenarios.RunAttack(t, config).FindRound(firstFaultRound))
	knownbug.ExpectAtMost(t, "RV5", "the price age", age, 6*time.Second)
	knownbug.ExpectFailure(t, "RV5", scenarios.CheckDuration("the price age", age, config.Period))
}

// newSlowSealInterceptor holds the votes of firstFaultRound until sealDelay after its sample, and drops the reveals of node 9.
func newSlowSealInterceptor(config *sim.Config, sealDelay time.Duration) func(sim.Packet) time.Duration {
	return func(packet sim.Packet) time.Duration {
		sampleAt := config.GetSampleTime(firstFaultRound)
		switch {
		case packet.SentAt < sampleAt:
			return 0
		case packet.Message.GetVote() != nil:
			return max(sampleAt+sealDelay-packet.SentAt, 0)
		case packet.From == 9 && packet.Class == sim.ClassReveal:
			return sim.Drop
		default:
			return 0
		}
	}
}

// One member of 20 withholds its reveals on links of 1 ms.
func TestKnownWithheldRevealSlowsALAN(t *testing.T) {
	t.Parallel()
	measureAge := func(isWithheld bool) time.Duration {
		config, s := scenarios.NewAttack(20, 1)
		config.GetDelay, config.Rounds = sim.NewUniformDelay(time.Millisecond), 3
		s.IsDelivered = func(_, _ int, message *wire.Message) bool {
			class, _ := sim.Classify(message)
			return !isWithheld || class != sim.ClassReveal
		}
		return getAge(config, scenarios.RunAttack(t, config).FindRound(config.Rounds))
	}
	healthyAge, age := measureAge(false), measureAge(true)
	knownbug.ExpectAtMost(t, "CO300", "the additional price age", age-healthyAge, 280*time.Millisecond)
	knownbug.ExpectFailure(t, "CO300", scenarios.CheckDuration("the price age", age, 3*healthyAge))
}

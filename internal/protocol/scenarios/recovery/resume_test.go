package recovery_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Half of the members pause during round 2 of 3 s. One silent member and a delay of 200 ms make each round take over half a period,
// so a round that starts late delays the next ones.
func TestOutageLeavesNoBacklog(t *testing.T) {
	const memberCount, shortPeriod = 10, 3 * time.Second
	for duration := 12 * time.Second; duration < 12*time.Second+shortPeriod; duration += 250 * time.Millisecond {
		t.Run(fmt.Sprint(duration), func(t *testing.T) {
			pause := sim.Fault{At: 2*shortPeriod + 900*time.Millisecond, Duration: duration, Nodes: sim.ListNodes(0, memberCount/2)}
			pause.Effect = sim.Pause{}
			config := sim.NewConfig(memberCount)
			config.Period = shortPeriod
			config.Rounds = 12
			config.Liveness = sim.LivenessProgress
			config.GetDelay = sim.NewUniformDelay(200 * time.Millisecond)
			config.Faults = []sim.Fault{pause}
			config.Intercept = func(packet sim.Packet) time.Duration {
				if packet.From == memberCount-1 {
					return time.Second
				}
				return 0
			}
			result := scenarios.RunAttack(t, &config)

			var lateRounds, skippedRounds []uint64
			for round := uint64((pause.At + duration) / shortPeriod); round < config.Rounds; round++ {
				published := result.FindRound(round)
				if published == nil {
					skippedRounds = append(skippedRounds, round)
					continue
				}
				delete(published.StoredAt, memberCount-1)
				if slices.Max(slices.Collect(maps.Values(published.StoredAt))) > config.GetSampleTime(round+1) {
					lateRounds = append(lateRounds, round)
				}
			}
			for _, round := range slices.Concat(lateRounds, skippedRounds) {
				require.Less(t, config.GetSampleTime(round), pause.At+duration+shortPeriod, "missed round %d", round)
			}
			require.LessOrEqual(t, len(lateRounds), 1, "late rounds: %v", lateRounds)
			require.LessOrEqual(t, len(lateRounds)+len(skippedRounds), 2, "late: %v, skipped: %v", lateRounds, skippedRounds)
		})
	}
}

// All members crash for 1.6 s. Two faulty ones make a round take 1.6 s, and 1.9 s if it follows its parent at once, so at a period
// of 2 s a backlog shrinks only slowly.
func TestShortCrashUnderAttackLeavesNoBacklog(t *testing.T) {
	t.Parallel()
	const memberCount = 10
	for seed := range uint64(40) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			config := sim.NewConfig(memberCount)
			config.Seed, config.Period, config.Rounds, config.Liveness = seed, 2*time.Second, 14, sim.LivenessNone
			config.Byzantine = []int{1, 6}
			config.Plan.Behaviors = []byzantine.Behavior{byzantine.Equivocate, byzantine.BadReveal}
			crashAt := 8450*time.Millisecond + time.Duration(seed)*50*time.Millisecond
			config.Faults = []sim.Fault{{At: crashAt, Duration: 1600 * time.Millisecond,
				Nodes: sim.ListNodes(0, memberCount), Effect: sim.Crash{}}}

			lateCount, skippedCount, result := 0, 0, scenarios.RunAttack(t, &config)
			for round := uint64(1); round <= config.Rounds; round++ {
				switch published := result.FindRound(round); {
				case published == nil:
					skippedCount++
				case published.StoredAt[0] > config.GetSampleTime(round+1):
					lateCount++
				default:
					lateCount = 0
				}
				require.LessOrEqual(t, lateCount, 3, "late rounds since the last timely one, at round %d", round)
			}
			require.LessOrEqual(t, skippedCount, 3, "skipped rounds")
		})
	}
}

// A random outage of a third or more falls around a handover. Each clock is 15 s ahead or behind, or exact.
// The faulty members send only random ticks, so the quorum needs every honest member.
func TestOutageAroundAHandoverEndsWithClocks15SecondsOff(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	for seed := range uint64(200) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			config := newRandomOutage(seed)
			result := scenarios.RunAttack(t, config)
			require.Equal(t, result.Committees[1].Hash(), result.Rounds[len(result.Rounds)-1].Round.Header.CommitteeHash)
		})
	}
}

func newRandomOutage(seed uint64) *sim.Config {
	const nodeCount, faultyCount, skew = 11, 3, 15 * time.Second
	config, s := scenarios.NewAttack(nodeCount, faultyCount)
	random := rand.New(rand.NewPCG(seed, 0))
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) + 1 }

	// Node 0 replaces node 1. With one-round epochs, round 3 hands over unless the outage comes first.
	config.Committees = []sim.Committee{
		sim.NewCommittee(nodeCount, sim.ListNodes(1, nodeCount)),
		sim.NewCommittee(nodeCount, append(sim.ListNodes(2, nodeCount), 0)),
	}
	config.Seed = seed
	config.EpochRounds = 1
	config.Rounds = 16
	config.MaxClockOffset = skew
	for range nodeCount {
		config.ClockOffsets = append(config.ClockOffsets, time.Duration(random.IntN(3)-1)*skew)
	}

	// Rounds start by one of the three clock offsets, and every second outage interrupts one.
	outage := sim.Fault{At: scenarios.Period + drawDuration(3*scenarios.Period), Duration: drawDuration(4 * scenarios.Period)}
	if random.IntN(2) == 0 {
		outage.At = outage.At.Truncate(skew) + drawDuration(2*time.Second)
	}
	outage.Nodes = sim.ListNodes(random.IntN(5), nodeCount-faultyCount)
	outage.Effect = []sim.Effect{sim.Pause{}, sim.Partition{}, sim.Crash{}}[random.IntN(3)]
	config.Faults = []sim.Fault{outage, {Nodes: sim.ListNodes(0, nodeCount), Effect: sim.Approve{Committee: 1}}}

	s.IsDelivered = func(int, int, *wire.Message) bool { return false }
	s.OnStart = func() {
		for at := time.Duration(0); at < config.GetSampleTime(config.Rounds); at += 2 * time.Second {
			s.Schedule(at+drawDuration(2*time.Second), func() { s.SendRandomTicks(random) })
		}
	}
	return config
}

// No member is faulty, and the clocks are up to 450 ms off at a period of 1 s. Members then disagree about the round to skip, and
// a tick of a later round counts for the earlier ones, so two groups that skip in turn would start every round a period late.
func TestBacklogEndsIfMembersDisagreeAboutTheSkip(t *testing.T) {
	t.Parallel()
	const memberCount, skew = 7, 450 * time.Millisecond
	for seed := range uint64(100) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			config := sim.NewConfig(memberCount)
			config.Seed, config.Period, config.Rounds, config.Liveness = seed, time.Second, 30, sim.LivenessNone
			config.MaxClockOffset = skew
			for range memberCount {
				config.ClockOffsets = append(config.ClockOffsets, time.Duration(random.Int64N(int64(2*skew)))-skew)
			}
			crashAt := 7*time.Second + time.Duration(random.Int64N(int64(time.Second)))
			config.Faults = []sim.Fault{{At: crashAt, Duration: 560 * time.Millisecond,
				Nodes: sim.ListNodes(0, memberCount), Effect: sim.Crash{}}}

			result := scenarios.RunAttack(t, &config)
			for round := config.Rounds - 5; round < config.Rounds; round++ {
				published := result.FindRound(round)
				require.NotNil(t, published, "round %d is skipped", round)
				require.Less(t, published.SampledAt-config.GetSampleTime(round), skew, "delay of the sample of round %d", round)
			}
		})
	}
}

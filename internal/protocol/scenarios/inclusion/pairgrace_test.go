package inclusion_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// The faulty members abstain on one of two pairs. The other pair has a quorum without neededMember.
func newMinorityAbstention() *sim.Config {
	config, s := newSlowMemberAttack(func(int) bool { return true })
	config.EditSample = func(node int, prices []chain.Price) {
		if s.IsFaulty(node) {
			prices[0] = chain.NoPrice
		}
	}
	return config
}

// A round may take as long as commitDelay only if it then has both prices.
func checkMinorityIsPriced(t *testing.T, config *sim.Config) error {
	t.Helper()
	result := scenarios.RunAttack(t, config)
	require.Len(t, result.Rounds, int(config.Rounds))
	for _, published := range result.Rounds {
		require.True(t, published.Round.Results[1].IsPriced())
		if published.HasNoPrice() {
			require.Less(t, scenarios.GetPriceAge(&published), commitDelay)
		}
	}
	if rounds := scenarios.ListUnpricedRounds(result); len(rounds) > maxUnpricedRounds {
		return fmt.Errorf("pair 0 has no price in rounds %v, expected at most %d rounds", rounds, maxUnpricedRounds)
	}
	return nil
}

func newSlowLinkAbstention(delay time.Duration) *sim.Config {
	config := newMinorityAbstention()
	config.Intercept = nil
	config.Faults = []sim.Fault{{At: scenarios.Period / 2, Nodes: []int{neededMember}, Effect: sim.SlowLinks{Delay: delay}}}
	return config
}

func TestMinorityOfPairsWaitsForALateCommit(t *testing.T) {
	require.NoError(t, checkMinorityIsPriced(t, newMinorityAbstention()))
}

// The delay applies twice at each height: to the tick quorum or the finalization, and to the entry.
func TestMinorityOfPairsWaitsForAMemberWithSlowLinks(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 900 * time.Millisecond, 1400 * time.Millisecond} {
		require.NoError(t, checkMinorityIsPriced(t, newSlowLinkAbstention(delay)), "delay %v", delay)
	}
}

func newLaterCommitAbstention(delayFactor time.Duration) *sim.Config {
	config := newMinorityAbstention()
	getDelay := config.Intercept
	config.Intercept = func(packet sim.Packet) time.Duration { return delayFactor * getDelay(packet) }
	return config
}

func TestMinorityOfPairsWaitsForACommitThatIsAFifthOfAPeriodLate(t *testing.T) {
	require.NoError(t, checkMinorityIsPriced(t, newLaterCommitAbstention(2)))
}

// The commit is 9 s late, which exceeds the quota but not the budget. Pair 0 has no price in any round.
// checkMinorityIsPriced bounds the bug: the other pair is priced, and no round waits in vain.
func TestKnownSlowMemberLeavesAMinorityOfPairsUnpriced(t *testing.T) {
	knownbug.ExpectFailure(t, "KP7", checkMinorityIsPriced(t, newLaterCommitAbstention(3)))
}

// Three of ten members have no source for pair 0. Another member stalls for 500 ms in each round, and no member is Byzantine.
func TestShortProcessStallsUnpriceAThinPairAtMostOnce(t *testing.T) {
	for after, maxUnpricedCount := range map[sim.Class]int{sim.ClassStatus: 1, sim.ClassCommit: 0} {
		config := sim.NewConfig(10)
		config.Rounds, config.Liveness, config.GetDelay = 6, sim.LivenessNone, sim.NewUniformDelay(10*time.Millisecond)
		config.Faults = []sim.Fault{{Nodes: sim.ListNodes(7, 10), Effect: sim.SourceOutage{Pairs: []int{0}}}}
		for round := uint64(1); round <= config.Rounds; round++ {
			pause := sim.Pause{}
			if after == sim.ClassCommit {
				pause.Trigger.After = after
			}
			config.Faults = append(config.Faults, sim.Fault{At: config.GetSampleTime(round) - 50*time.Millisecond,
				Duration: 500 * time.Millisecond, Nodes: []int{int(round)}, Effect: pause})
		}
		result := scenarios.RunAttack(t, &config)
		require.Len(t, result.Rounds, int(config.Rounds))
		require.LessOrEqual(t, len(scenarios.ListUnpricedRounds(result)), maxUnpricedCount, "stalls after the %s", after)
	}
}

// Every honest member is timely and 15 s behind, and node 0 has no source for pair 0. The faulty members delay each entry
// by up to 6 s, differently for each receiver, so the honest members wait for unequal times.
func TestLateEntriesForAThinPairCannotCauseAMissedDeadline(t *testing.T) {
	t.Parallel()
	const skew = 15 * time.Second
	for seed := range uint64(12) {
		config, s := scenarios.NewAttack(10, 3)
		config.Seed, config.Rounds = seed, 12
		config.MaxClockOffset, config.ClockOffsets = skew, slices.Repeat([]time.Duration{-skew}, 10)
		config.Plan.Behaviors = []byzantine.Behavior{byzantine.SilentLeader}
		config.Faults = []sim.Fault{{Nodes: []int{0}, Effect: sim.SourceOutage{Pairs: []int{0}}}}
		random := rand.New(rand.NewPCG(seed, 0))
		s.IsDelivered = func(from, to int, message *wire.Message) bool {
			if message.GetEntry() == nil {
				return message.GetStatus() != nil || message.GetBlock() == nil && seed%2 == 0
			}
			s.Schedule(s.Now()+time.Duration(random.Int64N(int64(6*time.Second))), func() { s.Send(from, to, message) })
			return false
		}

		result := scenarios.RunAttack(t, config)
		scenarios.RequireHonestMembersCounted(t, s, result)
		for _, published := range result.Rounds {
			require.Less(t, scenarios.GetPriceAge(&published), skew+scenarios.Period/3, "seed %d, round %d", seed,
				published.Round.Header.Round)
		}
	}
}

// Pair 0 needs node 9, which has stopped. The slow node 10 has too little weight to complete any quorum.
func TestPairThatNeedsAStoppedMemberCausesNoWaitForOthers(t *testing.T) {
	config := sim.NewConfig(11)
	config.Rounds, config.Liveness = 5, sim.LivenessNone
	config.Committees[0].Weights = append(slices.Repeat([]uint64{1000}, 10), 1)
	config.Faults = []sim.Fault{
		{Nodes: sim.ListNodes(0, 3), Effect: sim.SourceOutage{Pairs: []int{0}}},
		{At: scenarios.Period / 2, Nodes: []int{9}, Effect: sim.Crash{}},
		{At: scenarios.Period / 2, Nodes: []int{10}, Effect: sim.SlowLinks{Delay: 1400 * time.Millisecond}},
	}
	result := scenarios.RunAttack(t, &config)
	require.Len(t, scenarios.ListUnpricedRounds(result), int(config.Rounds))
	for _, published := range result.Rounds {
		round := published.Round.Header.Round
		require.Less(t, published.StoredAt[0]-config.GetSampleTime(round), 1500*time.Millisecond, "round %d", round)
	}
}

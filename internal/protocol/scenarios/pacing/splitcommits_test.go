package pacing_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// runReturnOfANeededMember has node 3 of 4 miss round 2 through absence, and return at returnAt. Node 2 crashes between its tick
// and its commit for round 3. It requires round 5 on time.
func runReturnOfANeededMember(t *testing.T, absence sim.Effect, returnAt time.Duration, faults ...sim.Fault) *sim.Result {
	const downAt = 3 * scenarios.Period / 2
	config := sim.NewConfig(4)
	config.Rounds, config.Liveness, config.GetDelay = 7, sim.LivenessNone, sim.NewUniformDelay(30*time.Millisecond)
	config.Faults = append([]sim.Fault{
		{At: downAt, Duration: returnAt - downAt, Nodes: []int{3}, Effect: absence},
		{At: 3*scenarios.Period - 150*time.Millisecond, Nodes: []int{2}, Effect: sim.Crash{}},
	}, faults...)
	result := scenarios.RunAttack(t, &config)

	require.NotNil(t, result.FindRound(5), "round 5 is skipped")
	require.False(t, result.FindRound(5).HasNoPrice())
	require.Less(t, scenarios.GetPriceAge(result.FindRound(5)), 5*time.Second)
	return result
}

func TestReturningMemberJoinsTheCommitsOfAStalledRound(t *testing.T) {
	for lead := 500 * time.Millisecond; lead < scenarios.Period; lead = lead * 3 / 2 {
		t.Run(fmt.Sprint(lead), func(t *testing.T) {
			returnAt := 5*scenarios.Period - lead
			result := runReturnOfANeededMember(t, sim.Pause{}, returnAt)
			stalled := result.Rounds[2]
			require.Less(t, stalled.StoredAt[0]-returnAt, 5*time.Second)
			require.EqualValues(t, 3, stalled.Round.Header.Round)
			require.Equal(t, 3, stalled.Round.Header.Counted.Count())
			require.True(t, stalled.HasNoPrice(), "the returning member sampled after the deadline")
			for _, published := range result.Rounds[3:] {
				require.False(t, published.HasNoPrice(), "round %d", published.Round.Header.Round)
			}
		})
	}
}

// A new process is fenced out of the stalled round, so the committee restarts in the next one that is due.
func TestRestartedMemberEndsAStallWithTheNextDueRound(t *testing.T) {
	for lead := 500 * time.Millisecond; lead < scenarios.Period; lead = lead * 3 / 2 {
		t.Run(fmt.Sprint(lead), func(t *testing.T) {
			result := runReturnOfANeededMember(t, sim.Crash{}, 5*scenarios.Period-lead)
			require.LessOrEqual(t, result.CountUnknownRounds(), 2)
			require.Empty(t, scenarios.ListUnpricedRounds(result))
		})
	}
}

// Node 1 is absent from its tick for round 3 until round 4, so only node 0 has committed when node 3 completes the tick quorum of round 4.
func TestTickQuorumAfterTheOwnCommitDoesNotStopTheTicks(t *testing.T) {
	for lead := 500 * time.Millisecond; lead < scenarios.Period/2; lead = lead * 3 / 2 {
		t.Run(fmt.Sprint(lead), func(t *testing.T) {
			returnAt := 5*scenarios.Period - lead
			absence := sim.Fault{At: 3*scenarios.Period - 150*time.Millisecond, Duration: 4 * scenarios.Period / 3, Nodes: []int{1},
				Effect: sim.Pause{}}
			require.Less(t, runReturnOfANeededMember(t, sim.Pause{}, returnAt, absence).Rounds[2].StoredAt[0]-returnAt, 5*time.Second)

			absence.Effect = sim.Crash{}
			runReturnOfANeededMember(t, sim.Crash{}, returnAt, absence)
		})
	}
}

// checkPricesAfterOutage has 4 of 10 members out for 5 periods, from seed/20 of a period after round 3.
// Clocks are exact. The 3 faulty members send only random ticks, so the quorum needs every honest one.
func checkPricesAfterOutage(t *testing.T, effect sim.Effect, seed uint64) error {
	config := newShortPeriodAttack(scenarios.Period, seed)
	config.Rounds = 14
	clear(config.ClockOffsets)
	outageAt := 3*scenarios.Period + time.Duration(seed)*scenarios.Period/20
	config.Faults = []sim.Fault{{At: outageAt, Duration: 5 * scenarios.Period, Nodes: sim.ListNodes(0, 4), Effect: effect}}
	rounds := scenarios.ListUnpricedRounds(scenarios.RunAttack(t, config))
	require.LessOrEqual(t, len(rounds), 1, "%T, seed %d: rounds %v have no price", effect, seed, rounds)
	if len(rounds) > 0 {
		return fmt.Errorf("%T, seed %d: round %d has no price", effect, seed, rounds[0])
	}
	return nil
}

// These outages start between two rounds, and nobody commits during them.
func TestFaultyTicksCannotSplitTheCommitsAfterAnOutage(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed < 20; seed++ {
		require.NoError(t, checkPricesAfterOutage(t, sim.Crash{}, seed))
		require.NoError(t, checkPricesAfterOutage(t, sim.Pause{}, seed))
	}
}

// With these seeds, faulty members tick a future round just before the partition separates them from the minority.
func TestTicksOfDisconnectedMembersCompleteNoTickQuorum(t *testing.T) {
	for _, seed := range []uint64{9, 14, 15, 16} {
		require.NoError(t, checkPricesAfterOutage(t, sim.Partition{}, seed))
	}
}

// The launch stalls until 6.6 s. A minority then ticks round 12, while the others commit for round 8 or 9.
// In these seeds, faulty ticks amplify the minority's at some members, just as round 11 gets its tick quorum.
func TestKnownTicksThatSkipRoundsSplitALaterSlot(t *testing.T) {
	t.Parallel()
	var violations []error
	for _, seed := range []uint64{910004, 910115} {
		config := newOverlapConfig(13, 500*time.Millisecond, 12)
		config.Seed, config.Liveness, config.GetDelay = seed, sim.LivenessNone, sim.NewUniformDelay(100*time.Millisecond)
		config.Byzantine, config.Plan = sim.ListNodes(9, 13), byzantine.Plan{Behaviors: byzantine.Behaviors, SkewBps: 500, FloodRate: 2}
		rounds := scenarios.ListUnpricedRounds(scenarios.RunAttack(t, config))
		knownbug.ExpectAtMost(t, "CO1020", "the number of rounds without a price", len(rounds), 1)
		if len(rounds) > 0 {
			violations = append(violations, fmt.Errorf("seed %d: round %d has no price", seed, rounds[0]))
		}
	}
	knownbug.ExpectFailure(t, "CO1020", errors.Join(violations...))
}

// Honest members of at most W/3 commit before the outage ends, and cannot commit again for the round that the others choose.
func TestCommitsOfAMinorityDuringAnOutageCostNoPrices(t *testing.T) {
	t.Parallel()
	violations := []error{checkPricesAfterOutage(t, sim.Pause{}, 0)}
	for seed := range uint64(20) {
		violations = append(violations, checkPricesAfterOutage(t, sim.Partition{}, seed))
	}
	violations = slices.DeleteFunc(violations, func(err error) bool { return err == nil })
	knownbug.ExpectAtMost(t, "KP4", "the number of 21 outages that unprice a round", len(violations), 4)
	knownbug.ExpectFailure(t, "KP4", errors.Join(violations...))
}

// Two honest clocks are 26 and 29 s ahead of the third. The faulty member claims a slow clock, and proves it to neither.
func TestKnownUnprovenSlowClockUnpricesTheRoundsOfABacklog(t *testing.T) {
	t.Parallel()
	result, err := sim.Run(sim.GenerateWithPeriod(6301233, 4, 500*time.Millisecond))
	require.NoError(t, err)
	var violation error
	if result.Violation != nil {
		require.Equal(t, sim.InvariantInclusion, result.Violation.Invariant)
		violation = result.Violation
	}
	knownbug.ExpectFailure(t, "CO314", violation)
	knownbug.ExpectAtMost(t, "CO314", "the number of rounds without a price", len(scenarios.ListUnpricedRounds(result)), 70)
}

package recovery_test

import (
	"fmt"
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

// listPhases returns times in a period: count across it, and each 50 ms from the tick until a round over five regions has ended.
func listPhases(testPeriod time.Duration, count int) (phases []time.Duration) {
	for index := range count {
		phases = append(phases, testPeriod*time.Duration(index)/time.Duration(count))
	}
	for phase := -350 * time.Millisecond; phase <= 650*time.Millisecond; phase += 50 * time.Millisecond {
		phases = append(phases, phase)
	}
	return phases
}

// newTimedConfig returns a network that runs for roundCount rounds after firstRound, which is beyond the horizon of its launch.
func newTimedConfig(memberCount int, testPeriod time.Duration, roundCount uint64) (config sim.Config, firstRound uint64) {
	config = sim.NewConfig(memberCount)
	firstRound = 2 + uint64(30*time.Second/testPeriod)
	config.Period, config.Rounds, config.Liveness = testPeriod, firstRound+roundCount, sim.LivenessNone
	return config, firstRound
}

// requireRoundsFrom requires each round from the first that is due after at, with prices and within max(period, 5 s).
func requireRoundsFrom(t *testing.T, config *sim.Config, result *sim.Result, at time.Duration, nodeCount int) {
	t.Helper()
	first := uint64(at/config.Period) + 1
	require.Less(t, first, config.Rounds)
	for round := first; round < config.Rounds; round++ {
		published := result.FindRound(round)
		require.NotNil(t, published, "round %d", round)
		require.False(t, published.HasNoPrice(), "round %d", round)
		require.GreaterOrEqual(t, len(published.StoredAt), nodeCount, "round %d", round)
		require.Less(t, published.StoredAt[0]-config.GetSampleTime(round), max(config.Period, 5*time.Second), "round %d", round)
	}
}

// A member's process needs up to connectTime to connect and to get its answers. A round is due from its tick on.
const connectTime, lead = 700 * time.Millisecond, 300 * time.Millisecond

func TestPowerLossResumesWithTheFirstDueRound(t *testing.T) {
	t.Parallel()
	const memberCount = 7
	for _, testPeriod := range []time.Duration{time.Second, 3 * time.Second, scenarios.Period} {
		for index, phase := range listPhases(testPeriod, 10) {
			t.Run(fmt.Sprintf("period %v phase %v", testPeriod, phase), func(t *testing.T) {
				config, round := newTimedConfig(memberCount, testPeriod, 10)
				lostAt, downtime := config.GetSampleTime(round)+phase, testPeriod*time.Duration(1+index%7)/3
				config.Faults = []sim.Fault{{At: lostAt, Duration: downtime, Nodes: sim.ListNodes(0, memberCount),
					Effect: sim.Crash{IsSilent: true}}}
				result := scenarios.RunAttack(t, &config)
				requireRoundsFrom(t, &config, result, lostAt+downtime+connectTime+lead, memberCount)
				require.Empty(t, result.Orphans)
				require.LessOrEqual(t, len(result.Restarts), 1)
			})
		}
	}
}

func TestKnownPowerLossBesideAnAbsentMemberLosesDueRounds(t *testing.T) {
	t.Parallel()
	config, round := newTimedConfig(4, time.Second, 10)
	lostAt := config.GetSampleTime(round) + 800*time.Millisecond
	config.Faults = []sim.Fault{
		{At: lostAt, Duration: time.Second, Nodes: sim.ListNodes(0, 3), Effect: sim.Crash{IsSilent: true}},
		{At: lostAt, Nodes: []int{3}, Effect: sim.Crash{IsSilent: true}},
	}
	expectLostRounds(t, "OP304", countLostRounds(t, &config, lostAt+time.Second+connectTime+lead), 3)
}

// All members lose power, and start together. Without the faulty member, no due round is lost.
func TestKnownFaultyMemberDelaysARestart(t *testing.T) {
	t.Parallel()
	var maxLostCount uint64
	for seed := range uint64(5) {
		config, round := newTimedConfig(4, time.Second, 12)
		config.Seed, config.Deadline = seed, chain.MinDeadline
		lostAt := config.GetSampleTime(round) + 100*time.Millisecond
		dueAt := lostAt + time.Second + connectTime + lead
		config.Faults = []sim.Fault{{At: lostAt, Duration: time.Second, Nodes: sim.ListNodes(0, 4), Effect: sim.Crash{}}}
		if seed == 0 {
			require.Zero(t, countLostRounds(t, &config, dueAt))
		}
		config.Byzantine, config.Plan = []int{3}, byzantine.Plan{Behaviors: byzantine.Behaviors}
		maxLostCount = max(maxLostCount, countLostRounds(t, &config, dueAt))
	}
	expectLostRounds(t, "KN20", maxLostCount, 6)
}

// countLostRounds returns how many of the first rounds that are due after at are unpublished. All later ones must have prices.
func countLostRounds(t *testing.T, config *sim.Config, at time.Duration) (lostCount uint64) {
	t.Helper()
	result, firstRound := scenarios.RunAttack(t, config), uint64(at/config.Period)+1
	for firstRound+lostCount < config.Rounds && result.FindRound(firstRound+lostCount) == nil {
		lostCount++
	}
	scenarios.RequirePricedRounds(t, result, firstRound+lostCount, config.Rounds)
	return lostCount
}

func expectLostRounds(t *testing.T, bugID string, lostCount, maxLostCount uint64) {
	t.Helper()
	var violation error
	if lostCount > 0 {
		violation = fmt.Errorf("%d rounds are lost that were due after a quorum had started", lostCount)
	}
	knownbug.ExpectAtMost(t, bugID, "the number of lost rounds", lostCount, maxLostCount)
	knownbug.ExpectFailure(t, bugID, violation)
}

// The quorum waits for the absent member, and loses the rounds that are due meanwhile.
func TestPowerLossBesideAnAbsentMemberResumesAfterTheDiscovery(t *testing.T) {
	t.Parallel()
	const startedCount = 3
	for _, testPeriod := range []time.Duration{500 * time.Millisecond, time.Second} {
		for index := range time.Duration(5) {
			t.Run(fmt.Sprintf("period %v case %d", testPeriod, index), func(t *testing.T) {
				config, round := newTimedConfig(startedCount+1, testPeriod, 14)
				lostAt, downtime := config.GetSampleTime(round)+testPeriod*index/5, testPeriod*(1+index)/3
				config.Faults = []sim.Fault{
					{At: lostAt, Duration: downtime, Nodes: sim.ListNodes(0, startedCount), Effect: sim.Crash{IsSilent: true}},
					{At: lostAt, Nodes: []int{startedCount}, Effect: sim.Crash{IsSilent: true}},
				}
				requireRoundsFrom(t, &config, scenarios.RunAttack(t, &config), lostAt+downtime+3*time.Second+lead, startedCount)
			})
		}
	}
}

func TestPowerLossOf120MembersResumesWithTheFirstDueRound(t *testing.T) {
	t.Parallel()
	for name, lostAt := range map[string]time.Duration{"seal": 100 * time.Millisecond, "price block": 310 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config, round := newTimedConfig(120, scenarios.Period, 2)
			config.BandwidthMbit, config.Committees[0].PairCount = sim.OrdinaryBandwidthMbit, 400
			at := config.GetSampleTime(round) + lostAt
			config.Faults = []sim.Fault{{At: at, Duration: 10 * time.Second, Nodes: sim.ListNodes(0, 120), Effect: sim.Crash{}}}
			result := scenarios.RunAttack(t, &config)
			resumed := result.FindRound(round + 1)
			t.Logf("price age %v", scenarios.GetPriceAge(resumed))
			require.Len(t, result.Restarts, 1)
			require.Equal(t, 120, resumed.Round.Header.Counted.Count())
			require.Less(t, scenarios.GetPriceAge(resumed), 2*time.Second)
		})
	}
}

// Each member stops for 5 s. The next one stops once the previous one counts again, as docs/guides/operations.md says.
func TestRollingRestartLosesNoRound(t *testing.T) {
	t.Parallel()
	const downtime = 5 * time.Second
	for _, memberCount := range []int{4, 7} {
		for _, testPeriod := range []time.Duration{time.Second, scenarios.Period} {
			phases := listPhases(testPeriod, 4)
			for seed := range len(phases)/memberCount + 1 {
				t.Run(fmt.Sprintf("%d members period %v seed %d", memberCount, testPeriod, seed), func(t *testing.T) {
					roundsPerMember := uint64(downtime/testPeriod) + 4
					config, round := newTimedConfig(memberCount, testPeriod, uint64(memberCount)*roundsPerMember+1)
					for member := range memberCount {
						at := config.GetSampleTime(round+uint64(member)*roundsPerMember) + phases[(seed*memberCount+member)%len(phases)]
						config.Faults = append(config.Faults,
							sim.Fault{At: at, Duration: downtime, Nodes: []int{member}, Effect: sim.Crash{}})
					}
					result := scenarios.RunAttack(t, &config)
					scenarios.RequireEveryRound(t, result)
					require.Empty(t, scenarios.ListUnpricedRounds(result))
					require.Empty(t, result.Restarts)
					require.Equal(t, memberCount, result.FindRound(config.Rounds).Round.Header.Counted.Count())
				})
			}
		}
	}
}

// Two of seven members are down, so the quorum needs the one that restarts.
func TestRestartOfANeededMemberLosesOnlyTheRoundsThatItOverlaps(t *testing.T) {
	t.Parallel()
	const downtime, phaseCount = time.Second, 60
	lossCount := 0
	for index, phase := range listPhases(scenarios.Period, phaseCount) {
		config, round := newTimedConfig(7, scenarios.Period, 4)
		at := config.GetSampleTime(round) + phase
		config.Faults = []sim.Fault{
			{At: scenarios.Period / 2, Nodes: []int{5, 6}, Effect: sim.Crash{}},
			{At: at, Duration: downtime, Nodes: []int{1}, Effect: sim.Crash{}},
		}
		result := scenarios.RunAttack(t, &config)
		require.Zero(t, result.CountSkippedRounds(), "phase %v", phase)
		if phase > time.Second && phase+downtime+connectTime+lead < scenarios.Period {
			scenarios.RequireEveryRound(t, result)
		}
		require.LessOrEqual(t, result.CountUnknownRounds(), 1, "phase %v", phase)
		if index < phaseCount {
			lossCount += result.CountUnknownRounds()
		}
	}
	t.Logf("%d of %d evenly spaced restarts lose a round", lossCount, phaseCount)
}

// Node 0 loses power while node 2 is still fenced, and its connections stay open. The other three can restart.
func TestSilentMemberBesideAFencedOneDelaysNoRestartBeyondADeadline(t *testing.T) {
	t.Parallel()
	config := sim.GenerateWithPeriod(77000120, 0, 500*time.Millisecond)
	restarts := scenarios.RunAttack(t, &config).Restarts
	require.Len(t, restarts, 2)
	require.Less(t, restarts[1].DecidedAt, 14*time.Second, "node 0 stops at 10.4 s")
}

// The clock of node 0 is an hour ahead for 3 s. Once the horizon of its correction has passed, node 3 stops and node 1 restarts.
func TestCorrectedClockDoesNotProlongTheFenceOfAnotherMember(t *testing.T) {
	t.Parallel()
	const stepAt, restartAt, downtime = 5 * time.Second, 61500 * time.Millisecond, time.Second
	for _, testPeriod := range []time.Duration{time.Second, scenarios.Period} {
		for _, startsAhead := range []bool{false, true} {
			t.Run(fmt.Sprintf("period %v, starts ahead: %v", testPeriod, startsAhead), func(t *testing.T) {
				config, _ := newTimedConfig(4, testPeriod, 0)
				config.Rounds = uint64(restartAt/testPeriod) + 10
				config.Faults = []sim.Fault{
					{At: stepAt, Duration: 3 * time.Second, Nodes: []int{0}, Effect: sim.ClockStep{Min: time.Hour, Max: time.Hour}},
					{At: restartAt - time.Second/2, Nodes: []int{3}, Effect: sim.Crash{}},
					{At: restartAt, Duration: downtime, Nodes: []int{1}, Effect: sim.Crash{}},
				}
				if startsAhead {
					config.Faults = append(config.Faults, sim.Fault{At: stepAt, Duration: downtime, Nodes: []int{0}, Effect: sim.Crash{}})
				}
				requireRoundsFrom(t, &config, scenarios.RunAttack(t, &config), restartAt+downtime+3*time.Second+connectTime+lead, 3)
			})
		}
	}
}

// The checker requires one value per round, and no certified round that a header calls skipped.
func TestSnapshotsOfAnyShareGiveOneValuePerRound(t *testing.T) {
	t.Parallel()
	const memberCount, lostRoundCount = 7, 3
	for _, testPeriod := range []time.Duration{time.Second, scenarios.Period} {
		for count := 1; count <= memberCount; count++ {
			for _, phase := range []time.Duration{-100, 50, 150, 250, 350, 450, 700} {
				t.Run(fmt.Sprintf("period %v, %d members, phase %d ms", testPeriod, count, phase), func(t *testing.T) {
					config, round := newTimedConfig(memberCount, testPeriod, 12)
					snapshotAt, delay := config.GetSampleTime(round)+phase*time.Millisecond, lostRoundCount*testPeriod
					crash := sim.Crash{Trigger: sim.Trigger{Delay: delay}, Disk: sim.DiskRolledBack}
					config.Faults = []sim.Fault{{At: snapshotAt, Duration: time.Second, Nodes: sim.ListNodes(0, count), Effect: crash}}
					result := scenarios.RunAttack(t, &config)
					require.Equal(t, count, result.DiskFaultCount)
					resumeDelay := connectTime + time.Second
					// No member can then rule out a handover.
					if count == memberCount && testPeriod < 3*time.Second {
						resumeDelay = 3 * time.Second
					}
					requireRoundsFrom(t, &config, result, snapshotAt+delay+time.Second+resumeDelay+lead, memberCount)
					// One reachable holder keeps the rounds in the chain.
					require.Equal(t, count == memberCount, len(result.Orphans) > 0)
				})
			}
		}
	}
}

// newTruncation rolls nodes 0 to 2 back by two rounds from snapshotAt on, while node 3 is cut off for two periods.
func newTruncation(snapshotAt time.Duration) []sim.Fault {
	return []sim.Fault{
		{At: snapshotAt, Duration: time.Second, Nodes: sim.ListNodes(0, 3),
			Effect: sim.Crash{Trigger: sim.Trigger{Delay: 2 * scenarios.Period}, Disk: sim.DiskRolledBack}},
		{At: snapshotAt + 2*scenarios.Period, Duration: 2 * scenarios.Period, Nodes: []int{3}, Effect: sim.Partition{}},
	}
}

// runTruncation requires that node 3 drops exactly the rounds of orphanCount, and then counts again.
func runTruncation(t *testing.T, config sim.Config, orphanCount int) *sim.Result {
	config.Rounds = 12
	result := scenarios.RunAttack(t, &config)
	require.Len(t, result.Orphans, orphanCount)
	require.Equal(t, 1, result.TruncationCount)
	require.Zero(t, result.CountSkippedRounds())
	require.True(t, result.FindRound(config.Rounds).Round.Header.Counted.Has(3))
	return result
}

func TestHolderOfDroppedRoundsTruncatesAndRejoins(t *testing.T) {
	config := sim.NewConfig(4)
	config.Faults = newTruncation(3 * scenarios.Period / 2)
	require.Equal(t, 2, runTruncation(t, config, 2).CountUnknownRounds())
}

func TestHolderOfADroppedRestartTruncatesAndRejoins(t *testing.T) {
	config := sim.NewConfig(4)
	powerLoss := sim.Fault{At: 2*scenarios.Period - time.Second, Duration: 2 * time.Second, Nodes: sim.ListNodes(0, 4), Effect: sim.Crash{}}
	config.Faults = append(newTruncation(3*scenarios.Period/2), powerLoss)
	require.Len(t, runTruncation(t, config, 1).Restarts, 2)
}

// newPairChange returns four members that hand over to themselves in round 3.
func newPairChange() sim.Config {
	config := sim.NewConfig(4)
	next := sim.NewCommittee(4, sim.ListNodes(0, 4))
	next.PairCount++
	config.EpochRounds, config.Committees = 1, append(config.Committees, next)
	config.Faults = []sim.Fault{{Nodes: sim.ListNodes(0, 4), Effect: sim.Approve{Committee: 1}}}
	return config
}

// No store holds the document of the genesis committee, which the rewound tip needs.
func TestHolderTruncatesToTheFirstHandover(t *testing.T) {
	config := newPairChange()
	config.Faults = append(config.Faults, newTruncation(7*scenarios.Period/2)...)
	require.EqualValues(t, 3, runTruncation(t, config, 2).Restarts[0].BaseRound)
}

// A quorum forgets a completed handover. The member that knows of it is reachable.
func TestRollbackAcrossAHandoverKeepsItIfOneHolderIsReachable(t *testing.T) {
	for _, delay := range []time.Duration{scenarios.Period, 2 * scenarios.Period} {
		config := newPairChange()
		config.Rounds, config.AllowsLossAcrossHandovers = 8, true
		config.Faults = append(config.Faults, sim.Fault{At: 5 * scenarios.Period / 2, Duration: time.Second, Nodes: sim.ListNodes(0, 3),
			Effect: sim.Crash{Trigger: sim.Trigger{Delay: delay}, Disk: sim.DiskRolledBack}})
		result := scenarios.RunAttack(t, &config)
		require.Equal(t, 3, result.DiskFaultCount)
		require.Empty(t, result.Orphans)
		require.True(t, result.FindRound(3).Round.Header.IsHandover())
	}
}

func TestLostLogsOfAThirdHaltTheChainUntilOperatorsAccept(t *testing.T) {
	for _, disk := range []sim.DiskFault{sim.DiskLogLost, sim.DiskWiped} {
		const acceptedAt = 11 * scenarios.Period / 2
		config := sim.NewConfig(4)
		config.Rounds, config.Liveness = 8, sim.LivenessNone
		config.Faults = []sim.Fault{
			{At: 2*scenarios.Period + 200*time.Millisecond, Duration: time.Second, Nodes: []int{2, 3}, Effect: sim.Crash{Disk: disk}},
			{At: acceptedAt, Nodes: []int{2, 3}, Effect: sim.AcceptDataLoss{}},
		}
		result := scenarios.RunAttack(t, &config)
		require.Greater(t, result.Restarts[0].DecidedAt, acceptedAt)
		requireRoundsFrom(t, &config, result, acceptedAt, 4)
	}
}

// Messages take longer than a period of 100 ms, so members reach each restart at different times.
func TestMembersAgreeOnOneRestartAtPeriodsBelowTheDelay(t *testing.T) {
	for seed := range uint64(20) {
		config := sim.NewConfig(4)
		config.Seed, config.Period, config.Liveness, config.Jitter = seed, 100*time.Millisecond, sim.LivenessProgress, 60*time.Millisecond
		config.Faults = []sim.Fault{
			{At: time.Second, Nodes: []int{3}, Effect: sim.Crash{}},
			{At: time.Second, Duration: 2 * time.Second, Nodes: sim.ListNodes(0, 3), Effect: sim.Unreliable{MaxDelay: 3 * time.Second}},
			{At: time.Second, Duration: 100 * time.Millisecond, Nodes: []int{2}, Effect: sim.Crash{}},
		}
		result := scenarios.RunAttack(t, &config)
		require.NotEmpty(t, result.Restarts, "seed %d", seed)
		require.Less(t, result.EndedAt-result.StableAt, 15*time.Second, "seed %d", seed)
	}
}

// The faulty member claims that it can sign, and signs nothing. Node 0 is fenced and node 1 absent for ten rounds,
// in which each restart times out. Node 1 then starts, and is fenced out of the last of them.
func TestTimeoutsOfAnOutageDoNotDelayItsEnd(t *testing.T) {
	config, s := scenarios.NewAttack(4, 1)
	s.IsDelivered = func(_, _ int, message *wire.Message) bool {
		return s.Now() < 3*scenarios.Period/2 || message.GetStatus() != nil || message.GetFenceAnswer() != nil
	}
	config.Faults = []sim.Fault{
		{At: 3 * scenarios.Period / 2, Duration: 10*scenarios.Period + scenarios.Period/2 + time.Second, Nodes: []int{1},
			Effect: sim.Crash{}},
		{At: 2 * scenarios.Period, Duration: time.Second, Nodes: []int{0}, Effect: sim.Crash{}},
	}
	result := scenarios.RunAttack(t, config)
	require.Greater(t, result.Events["restart"], 6)
	require.NotNil(t, result.FindRound(13))
}

// The clocks of all members step by five periods after round 1, as when their memory snapshots are resumed.
func TestLargeStepOfAllClocksCallsNoRoundSkipped(t *testing.T) {
	config := sim.NewConfig(4)
	config.Faults = []sim.Fault{{At: 3 * scenarios.Period / 2, Nodes: sim.ListNodes(0, 4),
		Effect: sim.ClockStep{Min: 5 * scenarios.Period, Max: 5 * scenarios.Period}}}
	result := scenarios.RunAttack(t, &config)
	require.Zero(t, result.CountSkippedRounds())
	require.Equal(t, 5, result.CountUnknownRounds())
}

// All members start from snapshots with clocks that are 20 s behind, so round 2 does not seem due. The correction comes before they sign.
func TestCorrectionBeforeTheFirstSignatureRaisesTheFence(t *testing.T) {
	everyone := sim.ListNodes(0, 4)
	config := sim.NewConfig(4)
	config.Liveness, config.AllowsLossWithWrongClocks = sim.LivenessNone, true
	config.Faults = []sim.Fault{
		{At: 3 * scenarios.Period / 2, Duration: time.Second, Nodes: everyone,
			Effect: sim.Crash{Trigger: sim.Trigger{Delay: scenarios.Period/2 + 2*time.Second}, Disk: sim.DiskRolledBack}},
		{At: 2*scenarios.Period + 2500*time.Millisecond, Duration: 5 * time.Second, Nodes: everyone,
			Effect: sim.ClockStep{Min: -20 * time.Second, Max: -20 * time.Second}},
	}
	result := scenarios.RunAttack(t, &config)
	require.Len(t, result.Orphans, 1)
	require.NotNil(t, result.FindRound(3))

	// Without the correction they sign round 2 again, which is why a start needs a clock that is not behind.
	config.Faults[1].Duration = 0
	result, err := sim.Run(config)
	require.NoError(t, err)
	require.NotNil(t, result.Violation)
	require.Equal(t, sim.InvariantEquivocation, result.Violation.Invariant)
}

// The faulty members claim to be fenced, and request each round as a restart. After a handover, the newest status
// of an honest member may still name the old committee. Clock offsets make the members tick at different times.
func TestFaultyMembersCannotRestartTheRoundAfterAHandover(t *testing.T) {
	for seed := range uint64(20) {
		config := sim.NewConfig(7)
		next := sim.NewCommittee(7, sim.ListNodes(0, 7))
		next.PairCount++
		config.Seed, config.EpochRounds, config.Rounds, config.MaxClockOffset = seed, 1, 6, time.Second
		config.Committees = append(config.Committees, next)
		config.Faults = []sim.Fault{{Nodes: sim.ListNodes(0, 7), Effect: sim.Approve{Committee: 1}}}
		config.Byzantine, config.Plan = []int{5, 6}, byzantine.Plan{Behaviors: []byzantine.Behavior{byzantine.ForgeClock}}
		result := scenarios.RunAttack(t, &config)
		require.True(t, result.FindRound(3).Round.Header.IsHandover())
		require.Zero(t, result.Events["restart"], "seed %d", seed)
	}
}

// Node 3 jumps to a round that a restart then drops. The base lies in its gap.
func TestNodeThatHasJumpedOntoADroppedBranchRejoins(t *testing.T) {
	for name, config := range map[string]sim.Config{"one committee": sim.NewConfig(4), "across a handover": newPairChange()} {
		t.Run(name, func(t *testing.T) {
			config.MinJumpRounds, config.Rounds = 2, 12
			absence := sim.Fault{At: 5 * scenarios.Period / 2, Duration: 5*scenarios.Period - time.Second, Nodes: []int{3},
				Effect: sim.Crash{}}
			config.Faults = append(append(config.Faults, absence), newTruncation(11*scenarios.Period/2)...)
			result := scenarios.RunAttack(t, &config)
			require.Positive(t, result.JumpCount)
			require.Equal(t, 1, result.TruncationCount)
			require.True(t, result.FindRound(config.Rounds).Round.Header.Counted.Has(3))
		})
	}
}

// A disk from before a handover names 4 members. A committee of 700 has ticked the round when the process starts.
func TestAnswerAfterAStartCoversTheLeadOfALargerCommittee(t *testing.T) {
	const round, node = 3, 0
	config := sim.NewConfig(4)
	startAt := config.GetSampleTime(round) - 700*time.Millisecond
	config.Faults = []sim.Fault{{At: startAt - time.Second, Duration: time.Second, Nodes: []int{0, 1}, Effect: sim.Crash{}}}
	config.GetDelay = sim.NewUniformDelay(time.Millisecond)
	var answer *wire.FenceAnswer
	config.Intercept = func(packet sim.Packet) time.Duration {
		if answer == nil && packet.From == node && packet.SentAt >= startAt {
			answer = packet.Message.GetFenceAnswer()
		}
		return 0
	}
	result := scenarios.RunAttack(t, &config)
	require.EqualValues(t, round, answer.GetTickBound())
	require.InDelta(t, 700, answer.GetMinMemberCount(), 1)
	require.True(t, result.FindRound(round).Round.Header.Counted.Has(node))
}

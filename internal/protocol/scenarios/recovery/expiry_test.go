package recovery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// The forward step ends near the clock's origin before the backward one, but it may follow the resumption of a memory snapshot.
func TestForwardStepAfterAnOldBackwardStepCallsNoRoundSkipped(t *testing.T) {
	everyone := sim.ListNodes(0, 4)
	config := sim.NewConfig(4)
	config.Rounds, config.Liveness = 60, sim.LivenessNone
	config.Faults = []sim.Fault{
		{At: 3 * scenarios.Period / 2, Nodes: everyone, Effect: sim.ClockStep{Min: -130 * time.Second, Max: -130 * time.Second}},
		{At: 81 * scenarios.Period / 2, Nodes: everyone, Effect: sim.ClockStep{Min: 5 * scenarios.Period, Max: 5 * scenarios.Period}},
	}
	result := scenarios.RunAttack(t, &config)
	require.Zero(t, result.CountSkippedRounds())
	require.Equal(t, 5, result.CountUnknownRounds())
}

// Member 0 replaces its disk, member 3 crashes, and member 0 restarts, all between two rounds.
func TestRestartAfterAnEndedLossOfTheLogKeepsTheQuorum(t *testing.T) {
	const lostAt = 3*scenarios.Period + 2*time.Second
	config := sim.NewConfig(4)
	config.Rounds, config.Liveness = 7, sim.LivenessNone
	config.Faults = []sim.Fault{
		{At: lostAt, Duration: time.Second, Nodes: []int{0}, Effect: sim.Crash{Disk: sim.DiskWiped}},
		{At: lostAt + 10*time.Second, Nodes: []int{3}, Effect: sim.Crash{}},
		{At: lostAt + 11*time.Second, Duration: time.Second, Nodes: []int{0}, Effect: sim.Crash{}},
	}
	requireRoundsFrom(t, &config, scenarios.RunAttack(t, &config), lostAt, 3)
}

// Member 2 loses its disk in a power loss. Two other members crash 18 s later, before the chain has passed the horizon of that start.
func TestMemberThatLosesItsLogInAPowerLossCountsAgainBeforeTheHorizon(t *testing.T) {
	const period, powerLossAt, crashAt = 2 * time.Second, 8900 * time.Millisecond, 26600 * time.Millisecond
	config := sim.NewConfig(7)
	config.Period, config.Deadline, config.Rounds, config.Liveness = period, chain.MinDeadline, 50, sim.LivenessNone
	config.Faults = []sim.Fault{
		{At: powerLossAt, Duration: 2 * time.Second, Nodes: []int{2}, Effect: sim.Crash{Disk: sim.DiskWiped}},
		{At: powerLossAt, Duration: 2 * time.Second, Nodes: []int{0, 1, 3, 4, 5, 6}, Effect: sim.Crash{}},
		{At: crashAt, Nodes: []int{4, 5}, Effect: sim.Crash{}},
	}
	result := scenarios.RunAttack(t, &config)
	require.NotNil(t, result.FindRound(12), "the chain resumes after the power loss")
	requireRoundsFrom(t, &config, result, crashAt, 5)
}

// Members 0 and 1 lose their disks in a power loss, and member 2 in the next one. The first two still answer with their horizon.
func TestKnownSecondPowerLossWithALostLogNeedsTheOperator(t *testing.T) {
	const period, firstLossAt, secondLossAt, crashAt = 2 * time.Second, 8900 * time.Millisecond, 20900 * time.Millisecond, 34 * time.Second
	config := sim.NewConfig(7)
	config.Period, config.Deadline, config.Rounds, config.Liveness = period, chain.MinDeadline, 50, sim.LivenessNone
	config.Faults = []sim.Fault{
		{At: firstLossAt, Duration: period, Nodes: []int{0, 1}, Effect: sim.Crash{Disk: sim.DiskWiped}},
		{At: firstLossAt, Duration: period, Nodes: []int{2, 3, 4, 5, 6}, Effect: sim.Crash{}},
		{At: secondLossAt, Duration: period, Nodes: []int{2}, Effect: sim.Crash{Disk: sim.DiskWiped}},
		{At: secondLossAt, Duration: period, Nodes: []int{0, 1, 3, 4, 5, 6}, Effect: sim.Crash{}},
		{At: crashAt, Nodes: []int{4, 5}, Effect: sim.Crash{}},
	}
	result := scenarios.RunAttack(t, &config)
	require.NotNil(t, result.FindRound(16), "the chain resumes after both power losses")
	var violation error
	if result.FindRound(config.Rounds) == nil {
		violation = fmt.Errorf("round %d is not published", config.Rounds)
	}
	knownbug.ExpectFailure(t, "SC6", violation)
}

// All members start from snapshots that precede round 2, with clocks that are 20 s behind and stay so.
func TestKnownOldDisksWithSlowClocksSignARoundAgain(t *testing.T) {
	everyone := sim.ListNodes(0, 4)
	config := sim.NewConfig(4)
	config.Liveness, config.AllowsLossWithWrongClocks = sim.LivenessNone, true
	config.Faults = []sim.Fault{
		{At: 3 * scenarios.Period / 2, Duration: time.Second, Nodes: everyone,
			Effect: sim.Crash{Trigger: sim.Trigger{Delay: scenarios.Period/2 + 2*time.Second}, Disk: sim.DiskRolledBack}},
		{At: 2*scenarios.Period + 2500*time.Millisecond, Nodes: everyone,
			Effect: sim.ClockStep{Min: -20 * time.Second, Max: -20 * time.Second}},
	}
	result, err := sim.Run(config)
	require.NoError(t, err)
	var violation error
	if result.Violation != nil {
		require.Equal(t, sim.InvariantEquivocation, result.Violation.Invariant)
		violation = result.Violation
	}
	knownbug.ExpectFailure(t, "KN1", violation)
}

// Member 0 commits for round 2, and starts again with a correct clock. That then steps back so far that round 2 is beyond its horizon.
func TestBackwardStepOfOneClockEndsNoFence(t *testing.T) {
	const dueAt = 2 * scenarios.Period
	for _, disk := range []sim.DiskFault{sim.DiskLogLost, sim.DiskWiped} {
		config := sim.NewConfig(4)
		config.Rounds, config.Liveness = 6, sim.LivenessNone
		config.Faults = []sim.Fault{
			{At: dueAt + 20*time.Millisecond, Duration: time.Second, Nodes: []int{0}, Effect: sim.Crash{Disk: disk}},
			{At: dueAt + 2*time.Second, Duration: scenarios.Period, Nodes: []int{0},
				Effect: sim.ClockStep{Min: -40 * time.Second, Max: -40 * time.Second}},
		}
		// The seal stays open, and no copy of the first commit returns to member 0.
		config.Intercept = func(packet sim.Packet) time.Duration {
			isWithheld := packet.Message.GetVote() != nil || packet.Class == sim.ClassCommit && packet.To == 0
			if isWithheld && packet.SentAt > dueAt-time.Second && packet.SentAt < dueAt+20*time.Second {
				return sim.Drop
			}
			return 0
		}
		require.NotNil(t, scenarios.RunAttack(t, &config).FindRound(5))
	}
}

// Members 0 and 1 start with clocks that are an hour ahead, so the answers of each keep the other fenced. The quorum needs both.
func TestConfirmedCorrectionOfFastClocksLowersTheFence(t *testing.T) {
	const startAt, correctedAt = 2*scenarios.Period + 10*time.Second, 2*scenarios.Period + 20*time.Second
	config := sim.NewConfig(4)
	config.Rounds, config.Liveness = 8, sim.LivenessNone
	config.Faults = []sim.Fault{
		{At: startAt - 3*time.Second, Nodes: []int{3}, Effect: sim.Crash{}},
		{At: startAt - 2*time.Second, Duration: 2 * time.Second, Nodes: []int{0, 1}, Effect: sim.Crash{}},
		{At: startAt - time.Second, Duration: correctedAt - startAt + time.Second, Nodes: []int{0, 1},
			Effect: sim.ClockStep{Min: time.Hour, Max: time.Hour}},
	}
	require.NotNil(t, scenarios.RunAttack(t, &config).FindRound(4))
}

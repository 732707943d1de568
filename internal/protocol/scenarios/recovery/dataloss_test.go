package recovery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
)

// lossSteps are the messages of a round after which the disks are lost.
var lossSteps = []sim.Trigger{
	{After: sim.ClassCommit}, {After: sim.ClassNotarize}, {After: sim.ClassFinalize}, {After: sim.ClassReveal}, {AfterPublication: true},
}

// Node 3 is absent from the start of round 2, so a pause leaves the votes of the others in its sockets. The others lose their
// data at a step of that round, and their operators accept that. Node 3 returns before, during or after the restart and its round.
func TestMemberThatReturnsAroundAnAcceptedLossNeitherForksNorHalts(t *testing.T) {
	t.Parallel()
	const absentAt, restartAt = 2*scenarios.Period - 50*time.Millisecond, 4*scenarios.Period - lead
	for _, step := range lossSteps {
		for _, disk := range []sim.DiskFault{sim.DiskLogLost, sim.DiskWiped} {
			for _, absence := range []sim.Effect{sim.Pause{}, sim.Partition{}} {
				for _, offset := range []time.Duration{-5000, 0, 100, 200, 300, 450, 600, 750, 5000} {
					t.Run(fmt.Sprintf("%+v disk %d %T offset %d ms", step, disk, absence, offset), func(t *testing.T) {
						config := sim.NewConfig(4)
						config.Rounds, step.IsShared = 6, true
						config.Faults = []sim.Fault{
							{At: absentAt, Duration: restartAt + offset*time.Millisecond - absentAt, Nodes: []int{3}, Effect: absence},
							{At: absentAt, Duration: time.Second, Nodes: sim.ListNodes(0, 3), Effect: sim.Crash{Trigger: step, Disk: disk}},
							{At: 5 * scenarios.Period / 2, Nodes: sim.ListNodes(0, 3), Effect: sim.AcceptDataLoss{}},
						}
						result := scenarios.RunAttack(t, &config)
						require.Equal(t, 3, result.DiskFaultCount)
						require.Zero(t, result.EvidenceCount)
						requireRoundsFrom(t, &config, result, restartAt, 4)
					})
				}
			}
		}
	}
}

// Nodes 0 to 3 hand over to nodes 2 to 5 in round 3. At a step of a round around it, all lose their power or their logs.
// The joiners start a period after the others. Operators restore the rounds, and accept the loss if the quorum needs that.
func TestLossAroundAHandoverEndsWithTheNewCommittee(t *testing.T) {
	t.Parallel()
	for _, round := range []uint64{2, 3, 4} {
		for _, step := range lossSteps {
			for _, disk := range []sim.DiskFault{sim.DiskIntact, sim.DiskLogLost, sim.DiskWiped} {
				t.Run(fmt.Sprintf("round %d %+v disk %d", round, step, disk), func(t *testing.T) {
					config := sim.NewConfig(6)
					config.EpochRounds, config.Rounds, config.CallsOperators, step.IsShared = 1, 14, true, true
					config.AllowsLossAcrossHandovers = true
					config.Committees = []sim.Committee{sim.NewCommittee(6, sim.ListNodes(0, 4)), sim.NewCommittee(6, sim.ListNodes(2, 6))}
					at := config.GetSampleTime(round) - time.Second
					config.Faults = []sim.Fault{
						{Nodes: sim.ListNodes(0, 6), Effect: sim.Approve{Committee: 1}},
						{At: at, Duration: time.Second, Nodes: sim.ListNodes(0, 6), Effect: sim.Crash{Trigger: step, Disk: disk}},
						{At: at + 2*time.Second, Duration: scenarios.Period, Nodes: []int{4, 5}, Effect: sim.Crash{}},
					}
					result := scenarios.RunAttack(t, &config)
					newest := result.Rounds[len(result.Rounds)-1].Round.Header
					require.Equal(t, result.Committees[1].Hash(), newest.CommitteeHash)
					require.GreaterOrEqual(t, newest.Round, config.Rounds)
				})
			}
		}
	}
}

// The quorum needs every honest member. All lose their power during the price height of round 2.
func TestFaultyMembersCannotDelayARestartBeyondItsRound(t *testing.T) {
	t.Parallel()
	const memberCount, faultyCount = 13, 4
	for _, behavior := range []byzantine.Behavior{byzantine.Equivocate, byzantine.Censor, byzantine.ForgeSync, byzantine.SilentLeader,
		byzantine.BadSignature, byzantine.ForgeClock} {
		var highestAge time.Duration
		for seed := range uint64(6) {
			config := sim.NewConfig(memberCount)
			config.Seed, config.Byzantine = seed, sim.ListNodes(0, faultyCount)
			config.Plan = byzantine.Plan{Behaviors: []byzantine.Behavior{behavior}}
			crash := sim.Crash{Trigger: sim.Trigger{After: sim.ClassNotarize, Height: 4, IsShared: seed%2 == 0}, Step: sim.StepMessages}
			config.Faults = []sim.Fault{{At: 3 * scenarios.Period / 2, Duration: 10 * time.Second, Nodes: sim.ListNodes(0, memberCount),
				Effect: crash}}
			resumed := scenarios.RunAttack(t, &config).FindRound(3)
			require.NotNil(t, resumed, "%s, seed %d", behavior, seed)
			require.GreaterOrEqual(t, resumed.Round.Header.Counted.Count(), memberCount-faultyCount, "%s, seed %d", behavior, seed)
			highestAge = max(highestAge, scenarios.GetPriceAge(resumed))
		}
		t.Logf("%s: price age up to %v", behavior, highestAge)
		require.Less(t, highestAge, scenarios.Period/2, behavior)
	}
}

// In this seed, a restart drops round 4 and hands over. Its members are then wiped, and fetch round 4 from the others.
func TestOperatorsRestoreTheMembersOfADroppedBranch(t *testing.T) {
	t.Parallel()
	config := sim.Generate(51531, 5)
	require.Positive(t, scenarios.RunAttack(t, &config).TruncationCount)
}

// Node 0 signs round 1 with node 1 and the faulty node 3. It loses its disk, and restarts on the other side
// of a partition with node 2, which has seen nothing, and node 3, which pretends the same.
func TestLostDiskCannotForkARound(t *testing.T) {
	const wipeAt = scenarios.Period + 5*time.Second
	config, _ := scenarios.NewAttack(4, 1)
	config.Liveness, config.Faults = sim.LivenessNone, []sim.Fault{
		{At: 10 * time.Second, Duration: wipeAt - 10*time.Second, Nodes: []int{2}, Effect: sim.Partition{Others: []int{0, 3}}},
		{At: 10 * time.Second, Nodes: []int{1}, Effect: sim.Partition{Others: []int{2}}},
		{At: wipeAt - 2*time.Second, Nodes: []int{1}, Effect: sim.Partition{Others: []int{0, 3}}},
		{At: wipeAt - time.Second, Duration: 2 * time.Second, Nodes: []int{0}, Effect: sim.Crash{Disk: sim.DiskWiped}},
		{At: 5 * time.Second, Duration: 2 * time.Second, Nodes: []int{3},
			Effect: sim.Crash{Disk: sim.DiskRolledBack, Trigger: sim.Trigger{Delay: wipeAt - 6*time.Second}}},
	}
	result := scenarios.RunAttack(t, config)
	require.Equal(t, 2, result.DiskFaultCount)
	require.Len(t, result.Rounds, 1)
	require.NotEmpty(t, result.Nodes[0].Status.WaitReason)
}

func TestWipingEveryMemberStartsNoSecondChain(t *testing.T) {
	config := sim.NewConfig(4)
	config.Liveness = sim.LivenessNone
	config.Faults = []sim.Fault{{At: scenarios.Period + 5*time.Second, Duration: time.Second, Nodes: sim.ListNodes(0, 4),
		Effect: sim.Crash{Disk: sim.DiskWiped}}}
	result := scenarios.RunAttack(t, &config)
	require.Len(t, result.Rounds, 1)
	for _, node := range result.Nodes {
		require.NotEmpty(t, node.Status.WaitReason)
	}
}

// Node 3 stops at a step of round 2, as during a hung write, while the others publish that round. They then lose their disks, and
// their operators overlook node 3. It continues after the restart, with the round or with the certificate in its sockets.
func TestOverlookedMemberThatHangsInAWriteRejoinsAfterAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	const armedAt, lostAt = 2*scenarios.Period - time.Second, 2*scenarios.Period + 5*time.Second
	for name, hang := range map[string]sim.Effect{
		"log, with a commit": sim.Pause{Trigger: sim.Trigger{After: sim.ClassCommit}},
		"log, with a vote":   sim.Pause{Trigger: sim.Trigger{After: sim.ClassNotarize, Height: 4}},
		"after the round":    sim.Pause{Trigger: sim.Trigger{AfterPublication: true}},
		"round, then killed": sim.Crash{Trigger: sim.Trigger{AfterPublication: true}, Step: sim.StepRounds},
	} {
		t.Run(name, func(t *testing.T) {
			config := sim.NewConfig(4)
			config.Rounds = 8
			config.Faults = []sim.Fault{
				{At: armedAt, Duration: 7 * scenarios.Period / 2, Nodes: []int{3}, Effect: hang},
				{At: lostAt, Duration: time.Second, Nodes: sim.ListNodes(0, 3), Effect: sim.Crash{Disk: sim.DiskWiped}},
				{At: lostAt + 10*time.Second, Nodes: sim.ListNodes(0, 3), Effect: sim.AcceptDataLoss{}},
			}
			result := scenarios.RunAttack(t, &config)
			require.Equal(t, 3, result.DiskFaultCount)
			require.Len(t, result.Orphans, 2)
			require.Equal(t, 1, result.TruncationCount)
			require.Zero(t, result.EvidenceCount+result.CountSkippedRounds())
			requireRoundsFrom(t, &config, result, 4*scenarios.Period-lead, 3)
			require.True(t, result.FindRound(config.Rounds).Round.Header.Counted.Has(3))
		})
	}
}

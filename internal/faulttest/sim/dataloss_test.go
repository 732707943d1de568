package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
)

// lossSteps are the messages of a round after which the disks are lost.
var lossSteps = []sim.Trigger{
	{After: sim.ClassCommit}, {After: sim.ClassNotarize}, {After: sim.ClassFinalize}, {After: sim.ClassReveal}, {AfterPublication: true},
}

// Node 3 is absent from the start of round 2, so a pause leaves the votes of the others in its sockets. The others lose their
// data at a step of that round, and their operators accept that. Node 3 returns before, during or after the restart and its round.
func TestMemberThatReturnsAroundAnAcceptedLossNeitherForksNorHalts(t *testing.T) {
	t.Parallel()
	const absentAt, restartAt = 2*period - 50*time.Millisecond, 4*period - lead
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
							{At: 5 * period / 2, Nodes: sim.ListNodes(0, 3), Effect: sim.AcceptDataLoss{}},
						}
						result := runAttack(t, &config)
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
						{At: at + 2*time.Second, Duration: period, Nodes: []int{4, 5}, Effect: sim.Crash{}},
					}
					result := runAttack(t, &config)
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
	for _, behavior := range []byzantine.Behavior{byzantine.Equivocate, byzantine.Censor, byzantine.LieSync, byzantine.SilentLeader,
		byzantine.BadSignature, byzantine.LieClock} {
		var highestAge time.Duration
		for seed := range uint64(6) {
			config := sim.NewConfig(memberCount)
			config.Seed, config.Byzantine = seed, sim.ListNodes(0, faultyCount)
			config.Plan = byzantine.Plan{Behaviors: []byzantine.Behavior{behavior}}
			crash := sim.Crash{Trigger: sim.Trigger{After: sim.ClassNotarize, Height: 4, IsShared: seed%2 == 0}, Step: sim.StepMessages}
			config.Faults = []sim.Fault{{At: 3 * period / 2, Duration: 10 * time.Second, Nodes: sim.ListNodes(0, memberCount),
				Effect: crash}}
			resumed := runAttack(t, &config).FindRound(3)
			require.NotNil(t, resumed, "%s, seed %d", behavior, seed)
			require.GreaterOrEqual(t, resumed.Round.Header.Counted.Count(), memberCount-faultyCount, "%s, seed %d", behavior, seed)
			highestAge = max(highestAge, getPriceAge(resumed))
		}
		t.Logf("%s: price age up to %v", behavior, highestAge)
		require.Less(t, highestAge, period/2, behavior)
	}
}

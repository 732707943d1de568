package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

// newHandoverConfig has every node approve each committee after the first. With one-round epochs,
// round 1 schedules the second committee, round 3 hands over, and round 4 is its first.
func newHandoverConfig(nodeCount int, committees ...[]int) sim.Config {
	config := sim.NewConfig(nodeCount)
	config.Committees, config.EpochRounds, config.Rounds = nil, 1, uint64(3*len(committees)-1)
	for index, members := range committees {
		committee := sim.NewCommittee(nodeCount, members)
		committee.Previous, committee.PairCount = max(0, index-1), 2+index
		if config.Committees = append(config.Committees, committee); index > 0 {
			config.Faults = append(
				config.Faults,
				sim.Fault{At: period / 2, Nodes: sim.ListNodes(0, nodeCount), Effect: sim.Approve{Committee: index}},
			)
		}
	}
	return config
}

// requireFinalCommittee compares the committee that each running node derived, live, by replay or by catch-up.
func requireFinalCommittee(t *testing.T, result *sim.Result) {
	t.Helper()
	expected := result.Committees[len(result.Committees)-1].Hash()
	require.Equal(t, expected, result.Rounds[len(result.Rounds)-1].Round.Header.CommitteeHash)
	for id, node := range result.Nodes {
		if node.Status.Committee != nil {
			require.Equal(t, expected, node.Status.Committee.Hash(), "node %d", id)
		}
	}
}

func TestHandoverLosesNoRoundAndCountsNewMembersInTheirFirst(t *testing.T) {
	config := newHandoverConfig(13, sim.ListNodes(0, 10), sim.ListNodes(3, 13))
	result := runScenario(t, config)
	for index, published := range result.Rounds {
		header := &published.Round.Header
		require.EqualValues(t, index+1, header.Round)
		require.Equal(t, result.Committees[min(1, index/3)].Hash(), header.CommitteeHash)
		require.Equal(t, 10, header.Counted.Count(), "round %d", header.Round)
		require.Less(t, getPriceAge(&published), time.Second)
	}
	require.Equal(t, replica.StateRetired, result.Nodes[0].Status.State)
	require.Equal(t, replica.StateActive, result.Nodes[12].Status.State)
}

func TestHandoverWithByzantineMembersOnBothSides(t *testing.T) {
	for seed := range uint64(5) {
		config := newHandoverConfig(13, sim.ListNodes(0, 10), sim.ListNodes(3, 13))
		config.Seed, config.Rounds = seed, 8
		setByzantine(&config, []int{0, 1, 5, 11, 12}, byzantine.Behaviors...)
		result := runScenario(t, config)
		require.Positive(t, result.Firings[byzantine.NonMember])
		require.Len(t, result.Rounds, 8)
		require.Equal(t, result.Committees[1].Hash(), result.Rounds[7].Round.Header.CommitteeHash)
	}
}

// The second committee has another size and other pairs, so a replay under the wrong one fails.
func TestPowerLossOfEveryNodeAtEachStepOfAHandover(t *testing.T) {
	for _, round := range []uint64{1, 3, 4} {
		for index, crash := range listCrashes(2*round - 1) {
			t.Run(fmt.Sprintf("%+v", crash), func(t *testing.T) {
				config := newHandoverConfig(7, sim.ListNodes(0, 4), sim.ListNodes(2, 7))
				config.Seed, config.StopsRetired, config.Rounds = uint64(index), true, 6
				config.Faults = append(
					config.Faults,
					sim.Fault{
						At:       config.GetSampleTime(round) - time.Second,
						Duration: time.Second,
						Nodes:    sim.ListNodes(0, 7),
						Effect:   crash,
					},
				)
				result := runScenario(t, config)
				require.Positive(t, result.CrashCount)
				require.NotNil(t, result.FindRound(round+1))
				require.LessOrEqual(t, result.CountUnknownRounds(), 1)
				requireFinalCommittee(t, result)
			})
		}
	}
}

// A third of the weight is gone, so no round publishes until one of them returns.
func TestFortyOf120LeavingEarlyHaltSafelyUntilOneReturns(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 160 nodes")
	}
	config := newHandoverConfig(160, sim.ListNodes(0, 120), sim.ListNodes(40, 160))
	const returnAt = 2*period + 2*period/3
	config.Liveness, config.Rounds = sim.LivenessProgress, 4
	config.Faults = append(config.Faults,
		sim.Fault{At: 3 * period / 2, Nodes: sim.ListNodes(1, 40), Effect: sim.Crash{}},
		sim.Fault{At: 3 * period / 2, Duration: returnAt - 3*period/2, Nodes: []int{0}, Effect: sim.Crash{}})
	result := runScenario(t, config)
	for _, storedAt := range result.Rounds[1].StoredAt {
		require.Greater(t, storedAt, returnAt)
	}
	require.Equal(t, 81, result.Rounds[1].Round.Header.Counted.Count())
	requireRecovery(t, result, returnAt)
	requireFinalCommittee(t, result)
}

func TestWholeCommitteeIsReplacedOverThreeEpochs(t *testing.T) {
	config := newHandoverConfig(12, sim.ListNodes(0, 6), sim.ListNodes(2, 8), sim.ListNodes(4, 10), sim.ListNodes(6, 12))
	config.Rounds = 14
	// A new member then follows all handovers from genesis, and another replays them from its disk.
	config.Faults = append(config.Faults,
		sim.Fault{At: 10*period + period/2, Duration: time.Second, Nodes: []int{11}, Effect: sim.Crash{Disk: sim.DiskWiped}},
		sim.Fault{At: 10*period + period/2, Duration: time.Second, Nodes: []int{10}, Effect: sim.Crash{}})
	config.StopsRetired = true
	result := runScenario(t, config)
	require.Len(t, result.Rounds, 14)
	require.Equal(t, 1, result.DiskFaultCount)
	require.Equal(t, 6, result.Rounds[13].Round.Header.Counted.Count())
	requireFinalCommittee(t, result)
	for id := range 6 {
		require.Zero(t, result.Nodes[id].Status, "node %d has not retired", id)
	}
}

// The new committee is cut off after the second approval, so only the departing members hold its certificate.
func TestDepartingMembersRetireOnlyAfterTheNewCommitteeCertifies(t *testing.T) {
	config := newHandoverConfig(8, sim.ListNodes(0, 4), sim.ListNodes(4, 8))
	config.StopsRetired, config.Liveness = true, sim.LivenessNone
	config.Faults = append(config.Faults, sim.Fault{At: 3*period - time.Second, Nodes: sim.ListNodes(0, 4), Effect: sim.Partition{}})
	result := runScenario(t, config)
	require.Equal(t, result.Committees[1].Hash(), result.Rounds[len(result.Rounds)-1].Round.Header.NextCommitteeHash)
	require.Equal(t, replica.StateActive, result.Nodes[0].Status.State)

	config.Faults[len(config.Faults)-1].Duration, config.Liveness = 3*period, sim.LivenessDeadlines
	result = runScenario(t, config)
	requireRecovery(t, result, 6*period-time.Second)
	require.Zero(t, result.Nodes[0].Status)
}

// Nodes 0 to 2 hold 9 of 13 before the change, and 3 of 7 after it.
func TestWeightsOfARoundAreThoseOfItsOwnCommittee(t *testing.T) {
	config := newHandoverConfig(7, sim.ListNodes(0, 7), sim.ListNodes(0, 7))
	config.Committees[0].Weights, config.Liveness = []uint64{3, 3, 3, 1, 1, 1, 1}, sim.LivenessNone
	// Their peers notice the crash only after the second approval.
	config.Faults = append(config.Faults, sim.Fault{At: 3*period - time.Second, Nodes: sim.ListNodes(3, 7),
		Effect: sim.Crash{IsSilent: true}})
	result := runScenario(t, config)
	require.Len(t, result.Rounds, 3)
	require.True(t, result.Rounds[2].Round.Header.IsHandover())
	require.EqualValues(t, 9, result.Rounds[2].Round.Results[0].CountedWeight)
}

func TestChangeNeedsApprovalsOfAQuorum(t *testing.T) {
	for approverCount, isScheduled := range map[int]bool{4: false, 5: true} {
		config := newHandoverConfig(7, sim.ListNodes(0, 6), sim.ListNodes(1, 7))
		config.Faults[0].Nodes = sim.ListNodes(0, approverCount)
		result := runScenario(t, config)
		require.Equal(t, isScheduled, result.Rounds[4].Round.Header.CommitteeHash == result.Committees[1].Hash())
	}
}

// The approval is withdrawn before the restart, so the document must come from the round store.
func TestApproverRestartsFromTheRoundThatNamesItsDocument(t *testing.T) {
	config := newHandoverConfig(5, sim.ListNodes(0, 4), sim.ListNodes(1, 5))
	config.Faults[0].Duration = period
	config.Faults = append(
		config.Faults,
		sim.Fault{At: 7 * period / 2, Duration: time.Second, Nodes: sim.ListNodes(0, 5), Effect: sim.Crash{}},
	)
	requireFinalCommittee(t, runScenario(t, config))
}

func TestWaitReasonNamesAMissingCommitteeDocument(t *testing.T) {
	config := newHandoverConfig(4, sim.ListNodes(0, 4), sim.ListNodes(0, 4))
	config.Liveness = sim.LivenessNone
	config.Faults[0].Nodes = []int{1, 2, 3}
	config.Intercept = newInterceptor(sim.Drop, func(p sim.Packet) bool {
		return p.Message.GetCommittee() != nil || p.Message.GetSyncResponse() != nil
	})
	result := runScenario(t, config)
	require.Contains(t, result.Nodes[0].Status.WaitReason, "hands over to committee "+result.Committees[1].Hash().String())
}

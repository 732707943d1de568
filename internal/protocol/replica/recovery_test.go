package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// listCrashes returns a crash at each step of each output of the round whose seal has sealHeight.
func listCrashes(sealHeight uint64) (crashes []sim.Crash) {
	for _, trigger := range []sim.Trigger{
		{After: sim.ClassCommit, Height: sealHeight}, {After: sim.ClassNotarize, Height: sealHeight},
		{After: sim.ClassFinalize, Height: sealHeight},
		{After: sim.ClassReveal, Height: sealHeight + 1}, {After: sim.ClassNotarize, Height: sealHeight + 1},
		{AfterPublication: true, Height: sealHeight + 1},
	} {
		for step := sim.StepNone; step <= sim.StepMessages; step++ {
			for _, trigger.IsShared = range []bool{false, true} {
				crashes = append(crashes, sim.Crash{Trigger: trigger, Step: step})
			}
		}
	}
	return crashes
}

// With node 3 down, the quorum needs every restarted member. Round 2 is kept if the logged votes can certify it.
func TestPowerLossOfEveryNodeAtEachStep(t *testing.T) {
	for index, crash := range listCrashes(3) {
		t.Run(fmt.Sprintf("%+v", crash), func(t *testing.T) {
			config := newLANConfig(4)
			config.Seed = uint64(index)
			config.Faults = []sim.Fault{{Nodes: []int{3}, At: period / 2, Effect: sim.Crash{}},
				{At: 3 * period / 2, Duration: time.Second, Nodes: []int{0, 1, 2}, Effect: crash}}
			result := runScenario(t, config)
			require.Greater(t, result.CrashCount, 1)
			isLogged := crash.Step == sim.StepNone || crash.Step == sim.StepMessages
			isLastVote := crash.Trigger.After == sim.ClassNotarize && crash.Trigger.Height == 4 && !crash.Trigger.IsShared
			if crash.Trigger.AfterPublication || isLastVote && isLogged {
				require.NotNil(t, result.FindRound(2))
				require.True(t, result.FindRound(2).Round.Results[0].IsPriced())
				require.Less(t, getPriceAge(result.FindRound(2)), period)
			}
			require.True(t, result.FindRound(3).Round.Results[0].IsPriced())
			require.Less(t, getPriceAge(result.FindRound(3)), time.Second)
			require.Zero(t, result.CountSkippedRounds())
			require.Zero(t, result.EvidenceCount)
		})
	}
}

// The restarted member is fenced, but its logged commit and reveal need no new signature. It is the third with a price.
func TestRestartedMemberRevealsTheReportThatItCommittedTo(t *testing.T) {
	config := newLANConfig(4)
	config.Faults = []sim.Fault{{Nodes: []int{3}, Effect: sim.SourceOutage{Pairs: []int{0, 1}}},
		{At: period / 2, Duration: time.Second, Nodes: []int{0}, Effect: sim.Crash{Trigger: sim.Trigger{After: sim.ClassCommit}}}}
	log := recordMessages(&config)
	result := runScenario(t, config)
	require.GreaterOrEqual(t, log.findMessages(0, 2, sim.ClassReveal)[0].at, period+time.Second)
	require.Empty(t, log.findMessages(0, 2, sim.ClassNotarize))
	require.False(t, result.FindRound(1).HasNoPrice())
}

// Node 0 votes for the full set of reveals, which can be final at once. After its restart it cannot
// get node 1's reveal again. If it froze the smaller set, it could notarize a second block.
func TestRestartedMemberVotesForNoSmallerSet(t *testing.T) {
	config := newLANConfig(4)
	const restartAt, healAt = period + 500*time.Millisecond, period + 10*time.Second
	crash := sim.Crash{Trigger: sim.Trigger{After: sim.ClassNotarize, Height: 2}}
	config.Faults = []sim.Fault{{At: period / 2, Duration: 500 * time.Millisecond, Nodes: []int{0}, Effect: crash}}
	config.Intercept = newInterceptor(sim.Drop, func(p sim.Packet) bool {
		if p.Message.Height != 2 || p.SentAt > healAt {
			return false
		}
		if reveal, err := chain.DecodeReveal(p.Message.GetEntry()); err == nil {
			return reveal.Member == 1 && (p.To == 2 || p.SentAt > restartAt)
		}
		return p.Class >= sim.ClassProposal && p.Class <= sim.ClassFinalization
	})
	log := recordMessages(&config)
	result := runScenario(t, config)
	votes := log.findMessages(0, 2, sim.ClassNotarize)
	require.Greater(t, votes[len(votes)-1].at, restartAt)
	for _, vote := range votes {
		require.True(t, proto.Equal(votes[0].Message, vote.Message))
	}
	require.False(t, chain.Bitmap(log.findMessages(2, 2, sim.ClassFrozen)[0].GetFrozen().Members).Has(1))
	require.True(t, result.FindRound(1).Round.Header.Counted.Has(1))
}

// Twins make the members build different blocks. Each member restarts after it has voted to
// finalize one, and must keep that block rather than its own.
func TestRestartBetweenNotarizationAndFinalizationWithTwins(t *testing.T) {
	otherBlockCount := 0
	for seed := range uint64(40) {
		config := newLANConfig(4)
		config.Seed, config.Twins = seed, []int{3}
		config.Faults = []sim.Fault{
			{
				At:       period / 2,
				Duration: time.Second,
				Nodes:    []int{0, 1, 2},
				Effect:   sim.Crash{Trigger: sim.Trigger{After: sim.ClassFinalize}, Step: sim.StepMessages},
			},
			{At: period + 500*time.Millisecond, Effect: sim.SwapTwins{}},
		}
		log := recordMessages(&config)
		sealHash := runScenario(t, config).Rounds[0].Round.Header.SealHash
		for node := range 3 {
			if frozen := log.findMessages(node, 1, sim.ClassFrozen); len(frozen) > 0 && chain.Hash(frozen[0].GetFrozen().Hash) != sealHash {
				otherBlockCount++
			}
		}
	}
	require.Greater(t, otherBlockCount, 10)
}

func TestMemberThatLostItsLogMissesOnlyARoundThatIsTicked(t *testing.T) {
	for _, disk := range []sim.DiskFault{sim.DiskWiped, sim.DiskLogLost} {
		for restartAt, isTicked := range map[time.Duration]bool{2*period - time.Second: false, 2*period - 200*time.Millisecond: true} {
			config := newLANConfig(4)
			config.Faults = []sim.Fault{{At: 3 * period / 2, Duration: restartAt - 3*period/2, Nodes: []int{0},
				Effect: sim.Crash{Disk: disk}}}
			log := recordMessages(&config)
			result := runScenario(t, config)
			require.Equal(t, 1, result.DiskFaultCount)
			for height, isVoting := range map[uint64]bool{2: true, 3: !isTicked, 4: !isTicked, 5: true} {
				require.Equal(t, isVoting, len(log.findMessages(0, height, sim.ClassNotarize)) > 0, "height %d, start at %v", height,
					restartAt)
			}
		}
	}
}

func TestMemberWithARolledBackDiskAdoptsItsOwnVotes(t *testing.T) {
	config := newLANConfig(4)
	config.Intercept = newInterceptor(sim.Drop, func(p sim.Packet) bool {
		return p.SentAt < period+5*time.Second &&
			(p.Class == sim.ClassFinalize || p.Class == sim.ClassFinalization || p.Class == sim.ClassClose)
	})
	config.Faults = []sim.Fault{{At: period / 2, Duration: time.Second, Nodes: []int{0},
		Effect: sim.Crash{Trigger: sim.Trigger{After: sim.ClassFinalize}, Disk: sim.DiskRolledBack}}}
	result := runScenario(t, config)
	require.Equal(t, 1, result.DiskFaultCount)
	require.Zero(t, result.EvidenceCount)
	require.True(t, result.Rounds[0].Round.Header.Sealed.Has(0))
	require.False(t, result.Rounds[0].Round.Header.Counted.Has(0), "the salt was lost")
}

func TestFullDiskStopsTheNodeBeforeItSends(t *testing.T) {
	config := newLANConfig(4)
	config.Faults = []sim.Fault{{At: period / 2, Duration: period, Nodes: []int{0}, Effect: sim.DiskFull{}}}
	result := runScenario(t, config)
	require.False(t, result.FindRound(1).Round.Header.Sealed.Has(0))
	require.True(t, result.FindRound(2).Round.Header.Counted.Has(0))
}

func TestCatchUpFinishesDespiteFalseHeightsAndForgedRounds(t *testing.T) {
	config := sim.NewConfig(13)
	setByzantine(&config, sim.ListNodes(0, 3), byzantine.ForgeSync)
	const restartAt = 10*period + period/2
	config.Faults = []sim.Fault{{At: period / 2, Duration: restartAt - period/2, Nodes: []int{5}, Effect: sim.Crash{Disk: sim.DiskWiped}}}
	result := runScenario(t, config)
	require.Positive(t, result.Events["drop invalid"])
	require.Less(t, result.FindRound(10).StoredAt[5], restartAt+period/4)
}

// Between rounds only faulty members claim a newer round, and they never answer.
func TestFalseHeightsInIdleTimeDoNotDelayAnObserver(t *testing.T) {
	config := newLANConfig(11)
	config.Committees[0] = sim.NewCommittee(11, sim.ListNodes(0, 10))
	config.Rounds = 8
	setByzantine(&config, sim.ListNodes(0, 3), byzantine.ForgeSync)
	config.Intercept = newInterceptor(sim.Drop, func(p sim.Packet) bool { return p.From < 3 && p.Class == sim.ClassSync })
	for _, published := range runScenario(t, config).Rounds {
		require.Contains(t, published.StoredAt, 10)
		require.Less(t, getPriceAge(&published), 3*time.Second)
	}
}

func TestRecoveryWithinTwoPeriodsAfterAnHourOfPartition(t *testing.T) {
	partitions := map[string][]sim.Fault{
		"halves":             {{Nodes: sim.ListNodes(0, 6), Effect: sim.Partition{}}},
		"exactly two thirds": {{Nodes: sim.ListNodes(0, 8), Effect: sim.Partition{}}},
		"three ways": {
			{Nodes: sim.ListNodes(0, 4), Effect: sim.Partition{}},
			{Nodes: sim.ListNodes(4, 8), Effect: sim.Partition{}},
		},
		"one way":          {{Nodes: sim.ListNodes(0, 6), Effect: sim.Partition{IsOneWay: true}}},
		"Byzantine bridge": {{Nodes: sim.ListNodes(0, 5), Effect: sim.Partition{Others: sim.ListNodes(5, 10)}}},
	}
	for name, faults := range partitions {
		// The offsets cut the network before the tick, and within the seal's and the price block's agreement.
		for _, offset := range []time.Duration{-time.Second, 150 * time.Millisecond, 380 * time.Millisecond} {
			t.Run(fmt.Sprint(name, offset), func(t *testing.T) {
				t.Parallel()
				config := sim.NewConfig(12)
				for _, fault := range faults {
					fault.At, fault.Duration = 2*period+offset, time.Hour+period/3
					config.Faults = append(config.Faults, fault)
				}
				if name == "Byzantine bridge" {
					setByzantine(&config, []int{10, 11}, byzantine.Equivocate)
				}
				healedAt := config.Faults[0].At + config.Faults[0].Duration
				result := runScenario(t, config)
				for _, published := range result.Rounds {
					require.True(
						t,
						published.Round.Header.Round <= 3 || published.SampledAt >= healedAt-period,
						"round %d was sampled without a quorum",
						published.Round.Header.Round,
					)
				}
				requireRecovery(t, result, healedAt)
			})
		}
	}
}

// For an hour no view decides. Without finalize votes that fills the logs and drives the backoff to its cap. One
// member restarts just before the end, and the other three are needed for a quorum.
func TestRecoveryAfterAnHourOfFailedViewsAndARestart(t *testing.T) {
	for _, lostClass := range []sim.Class{sim.ClassNotarize, sim.ClassFinalize} {
		config := sim.NewConfig(4)
		const healedAt = time.Hour
		config.Intercept = newInterceptor(sim.Drop, func(p sim.Packet) bool { return p.SentAt < healedAt && p.Class == lostClass })
		config.Faults = []sim.Fault{{At: period / 2, Nodes: []int{3}, Effect: sim.Crash{}},
			{At: healedAt - 2*time.Second, Duration: 2 * time.Second, Nodes: []int{0}, Effect: sim.Crash{}}}
		var highestView uint32
		config.Observe = func(_ time.Duration, _ int, output *replica.Output) {
			for _, record := range output.Records {
				highestView = max(highestView, record.GetVote().GetView())
			}
		}
		requireRecovery(t, runScenario(t, config), healedAt)
		require.Equal(t, lostClass == sim.ClassFinalize, highestView > 100, "view %d without %s votes", highestView, lostClass)
	}
}

func TestFenceRequestIsRepeatedWhileHeightsAdvance(t *testing.T) {
	config := newLANConfig(4)
	config.Period, config.Rounds = time.Second, 10
	config.Faults = []sim.Fault{{At: 2500 * time.Millisecond, Duration: time.Second, Nodes: []int{3}, Effect: sim.Crash{}}}
	config.Intercept = newInterceptor(sim.Drop, func(p sim.Packet) bool {
		return p.Class == sim.ClassFence && p.SentAt > 2*time.Second && p.SentAt < 5*time.Second
	})
	result := runScenario(t, config)
	require.False(t, result.FindRound(4).Round.Header.Counted.Has(3))
	require.True(t, result.FindRound(7).Round.Header.Counted.Has(3))
}

// Node 0 completes round 2 with its own vote, serves it, and loses it before that vote reaches the others.
func TestNodeThatLostAServedRoundIsNotRecoveredWithoutIt(t *testing.T) {
	for _, isLogLost := range []bool{false, true} {
		n := newDiskNetwork(t)
		n.isDropped = func(_, to int, message *wire.Message) bool {
			class, _ := sim.Classify(message)
			return to != 0 && message.GetHeight() == 4 && class >= sim.ClassProposal && class <= sim.ClassFinalization ||
				message.GetPartialQuorum() != nil
		}
		require.True(t, n.runUntil(2*period, func() bool { return n.nodes[0].LatestHeight() == 4 }))
		n.stopNodes(0)
		n.nodes[0].rounds = n.nodes[0].rounds[:1]
		if isLogLost {
			n.loseLogs(0)
		}

		isDropped := n.isDropped
		n.isDropped = func(from, _ int, message *wire.Message) bool { return isDropped(from, 1, message) }
		n.startNodes(0)
		isRecovered := func() bool { return n.nodes[0].machine.Status().IsRecovered }
		require.False(t, n.runUntil(10*time.Second, isRecovered))
		require.Equal(t, replica.StateSyncing, n.nodes[0].machine.Status().State, "its latest values are marked stale")
		n.isDropped = nil
		require.True(t, n.runUntil(period, isRecovered))
		require.Equal(t, replica.StateActive, n.nodes[0].machine.Status().State)
		require.EqualValues(t, 4, n.nodes[0].LatestHeight())
	}
}

// The same, but the quorum needs node 0, so a restart makes round 2 a base without a certificate. Round 1 is then the latest one.
func TestNodeThatLostAServedRoundIsNotRecoveredByItsUncertifiedBase(t *testing.T) {
	n := newDiskNetwork(t)
	require.True(t, n.runUntil(2*period, func() bool { return n.nodes[3].LatestHeight() == 2 }))
	n.stopNodes(3)
	n.isDropped = func(from, _ int, message *wire.Message) bool {
		class, _ := sim.Classify(message)
		return from == 0 && message.GetHeight() == 4 &&
			(class == sim.ClassFinalize || class == sim.ClassFinalization || class == sim.ClassNotarize) ||
			message.GetPartialQuorum() != nil || message.GetBaseVotes() != nil
	}
	require.True(t, n.runUntil(2*period, func() bool { return n.nodes[0].LatestHeight() == 4 }))
	n.stopNodes(0)
	n.nodes[0].rounds = n.nodes[0].rounds[:1]

	n.startNodes(0, 3)
	require.True(t, n.runUntil(3*period, func() bool { return n.nodes[0].machine.Status().IsRecovered }))
	base, err := n.nodes[0].RoundAtHeight(4)
	require.NoError(t, err)
	require.False(t, base.IsCertified())
	require.EqualValues(t, 6, n.nodes[0].LatestHeight())
}

// A partition leaves the original of member 0 with member 1, and a copy of its home, taken during a stop, with members 2 and 3.
func TestCopyOfAPartitionedMemberSignsNoConflictingCommit(t *testing.T) {
	n := newDiskNetwork(t)
	restoreDisk := n.backUpDisks(0)
	n.isDropped = func(from, to int, message *wire.Message) bool {
		return from < 2 != (to < 2) && message.GetStatus() == nil
	}
	n.runIntoRound(1)

	restoreDisk()
	n.isDropped = func(from, to int, _ *wire.Message) bool { return from == 1 || to == 1 }
	n.startNodes(0)
	n.runFor(5 * time.Second)
	n.isDropped = nil
	n.resumeNode(1)
	n.runFor(period)
	require.NoError(t, n.findEquivocation())
}

// Only the logs of members 0 to 2 hold a restart on round 1. They lose that round, and fetch it from member 3,
// which has missed the restart.
func TestLoggedRestartAppliesOnceItsBaseIsFetchedAgain(t *testing.T) {
	n := newDiskNetwork(t)
	n.stopNodes(0, 1, 2, 3)
	n.runFor(period)
	n.startNodes(0, 1, 2)
	n.runIntoRound(0)
	require.EqualValues(t, 3, n.nodes[2].machine.Status().Incarnation)

	n.stopNodes(0, 1, 2)
	for _, node := range n.nodes[:3] {
		node.rounds = nil
	}
	n.startNodes(0, 1, 2, 3)
	n.requireHeight(4, period+time.Second)
}

func TestWaitReasonNamesTheRoundsThatALaggingMemberLacks(t *testing.T) {
	n := newDiskNetwork(t)
	n.stopNodes(0)
	require.True(t, n.runUntil(4*period, func() bool { return n.nodes[1].LatestHeight() == 8 }))
	n.isDropped = func(_, _ int, message *wire.Message) bool { return message.GetSyncResponse() != nil }
	n.startNodes(0)
	n.runFor(5 * time.Second)
	require.Contains(t, n.getWaitReason(0), "oracle restore")

	n.isDropped = nil
	n.runFor(2 * period)
	require.Empty(t, n.getWaitReason(0))
}

package pacing_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func setOverlap(config *sim.Config, period time.Duration, roundCount uint64) *sim.Config {
	config.Period, config.Deadline, config.Rounds = period, chain.MinDeadline, roundCount
	return config
}

func newOverlapConfig(memberCount int, period time.Duration, roundCount uint64) *sim.Config {
	config := sim.NewConfig(memberCount)
	return setOverlap(&config, period, roundCount)
}

func TestPeriodBelowTheLatencySkipsNoRound(t *testing.T) {
	t.Parallel()
	config := newOverlapConfig(13, 500*time.Millisecond, 40)
	config.GetDelay = sim.NewUniformDelay(150 * time.Millisecond)
	result := scenarios.RunAttack(t, config)
	scenarios.RequirePricedRounds(t, result, 5, config.Rounds)
	for round := uint64(15); round <= config.Rounds; round++ {
		require.InDelta(t, 615, (result.FindRound(round).StoredAt[0] - config.GetSampleTime(round)).Milliseconds(), 20, "four delays")
	}
}

func TestByzantineThirdSkipsNoRoundAtOneSecond(t *testing.T) {
	t.Parallel()
	config := newOverlapConfig(13, time.Second, 60)
	config.Byzantine, config.Plan = sim.ListNodes(9, 13), byzantine.Plan{Behaviors: byzantine.Behaviors, SkewBps: 500, FloodRate: 2}
	scenarios.RequirePricedRounds(t, scenarios.RunAttack(t, config), 6, config.Rounds)
}

func TestHandoverWithRoundsInFlightSkipsNoRound(t *testing.T) {
	t.Parallel()
	for _, period := range []time.Duration{500 * time.Millisecond, time.Second} {
		// The shortest epoch hands over two rounds after the approval, before that is published.
		for _, epochRounds := range []uint64{1, 10} {
			config := newOverlapConfig(14, period, 40)
			config.GetDelay, config.EpochRounds = sim.NewUniformDelay(150*time.Millisecond), epochRounds
			config.Committees = []sim.Committee{sim.NewCommittee(14, sim.ListNodes(0, 7)), sim.NewCommittee(14, sim.ListNodes(7, 14))}
			config.Faults = []sim.Fault{{At: 8 * period, Nodes: sim.ListNodes(0, 14), Effect: sim.Approve{Committee: 1}}}
			result := scenarios.RunAttack(t, config)
			scenarios.RequirePricedRounds(t, result, 5, config.Rounds)
			require.Equal(t, result.Committees[1].Hash(), result.FindRound(config.Rounds).Round.Header.CommitteeHash)
			for index, published := range result.Rounds[1:] {
				header, wasPending := &published.Round.Header, !result.Rounds[index].Round.Header.PendingCommitteeHash.IsZero()
				isDropped := wasPending && header.PendingCommitteeHash.IsZero() && !header.IsHandover()
				require.False(t, isDropped, "round %d drops the change", header.Round)
			}
		}
	}
}

func TestOutageWithRoundsInFlightEndsWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	const startAt, duration = 10250 * time.Millisecond, 12 * time.Second
	for name, fault := range map[string]sim.Fault{
		"pause":      {Nodes: sim.ListNodes(0, 6), Effect: sim.Pause{}},
		"partition":  {Nodes: sim.ListNodes(0, 6), Effect: sim.Partition{}},
		"power loss": {Nodes: sim.ListNodes(0, 13), Effect: sim.Crash{}},
	} {
		t.Run(name, func(t *testing.T) {
			config := newOverlapConfig(13, 500*time.Millisecond, 70)
			fault.At, fault.Duration = startAt, duration
			config.Faults = []sim.Fault{fault}
			resumeDelay := 2 * time.Second
			// A handover may have been due during the outage, so new processes first look for a node that knows of it.
			if _, isCrash := fault.Effect.(sim.Crash); isCrash {
				resumeDelay = 3*time.Second + config.Period
			}
			scenarios.RequirePricedRounds(t, scenarios.RunAttack(t, config), uint64((startAt+duration+resumeDelay)/config.Period),
				config.Rounds)
		})
	}
}

func TestShortOutageSkipsNoRound(t *testing.T) {
	t.Parallel()
	config := newOverlapConfig(13, time.Second, 30)
	config.Faults = []sim.Fault{{At: 10200 * time.Millisecond, Duration: 2 * time.Second, Nodes: sim.ListNodes(0, 6), Effect: sim.Pause{}}}
	scenarios.RequirePricedRounds(t, scenarios.RunAttack(t, config), 5, config.Rounds)
}

// The faulty members tick with the one fast clock, and then stop.
func TestFaultyTicksSkipNoRoundWithClocksFarApart(t *testing.T) {
	t.Parallel()
	const stopAt = 40 * time.Second
	config, s := scenarios.NewAttack(7, 2)
	setOverlap(config, time.Second, 90)
	config.ClockOffsets = []time.Duration{15 * time.Second, 0, 0, 0, 0, 15 * time.Second, 15 * time.Second}
	s.IsDelivered = func(int, int, *wire.Message) bool { return s.Now() < stopAt }
	result := scenarios.RunAttack(t, config)

	require.Less(t, result.FindRound(50).SampledAt, stopAt, "the rounds follow the fast clock")
	scenarios.RequirePricedRounds(t, result, 20, config.Rounds)
}

// Member 2 misses the commits for round 10, and commits for a later round in their slot. With a second commit of the faulty
// member, the seal has that later round, although the next slot has already sealed round 11.
func TestSealThatPassesTheNextSlotCausesARestart(t *testing.T) {
	t.Parallel()
	const attackedHeight, faulty, isolated, releaseAt = 19, 3, 2, 13500 * time.Millisecond
	restartCount := 0
	for seed := range uint64(12) {
		config, s := scenarios.NewAttack(4, 1)
		setOverlap(config, time.Second, 40).Seed = seed
		config.Committees[0].Weights, config.EpochRounds = []uint64{17, 17, 33, 33}, 100
		config.Liveness = sim.LivenessNone
		config.Intercept = func(packet sim.Packet) time.Duration {
			isIsolated := packet.To == isolated && packet.SentAt > 9500*time.Millisecond &&
				(packet.Class != sim.ClassStatus || packet.SentAt < 12500*time.Millisecond)
			isOtherProposal := packet.Class == sim.ClassProposal && packet.Message.Height == attackedHeight && packet.From != isolated
			// An offer would show the leader the equivocation, and it would omit that commit.
			isOffer := packet.Message.GetBlock() != nil && packet.Message.Height == attackedHeight && packet.To == isolated
			if isOtherProposal || isOffer || isIsolated && packet.From != faulty && packet.SentAt < releaseAt {
				return sim.Drop
			}
			return 0
		}
		s.IsDelivered = func(_, to int, message *wire.Message) bool {
			if to == isolated {
				return s.Now() < 9500*time.Millisecond || message.GetStatus() != nil && s.Now() > 12500*time.Millisecond
			}
			return message.Height != attackedHeight || message.GetStatus() != nil || scenarios.IsCommitOf(faulty, message)
		}
		s.ObserveMessage = func(from int, message *wire.Message) {
			if from == isolated && message.Height == attackedHeight && scenarios.IsCommitOf(isolated, message) {
				commit, _ := chain.DecodeCommit(message.GetEntry())
				second := s.FindTip(attackedHeight).SignCommit(s.GetSigner(faulty), commit.Round, &chain.Reveal{Member: faulty})
				s.Send(faulty, isolated, scenarios.NewEntryMessage(attackedHeight, second.Encode()))
			}
		}
		result := scenarios.RunAttack(t, config)
		scenarios.RequirePricedRounds(t, result, 25, config.Rounds)
		if slices.ContainsFunc(result.Restarts, func(restart sim.RestartResult) bool { return restart.BaseRound > 10 }) {
			restartCount++
		}
	}
	require.Positive(t, restartCount)
}

// Round trips take 320 ms. Without the attack, each round is served within its period.
func TestEquivocationAndBadRevealsMissNoDeadlineAtTwoSeconds(t *testing.T) {
	t.Parallel()
	config := newOverlapConfig(10, 2*time.Second, 24)
	config.GetDelay, config.ForgeRoundTrip = sim.NewUniformDelay(160*time.Millisecond), scenarios.ForgeZeroRoundTrip
	requireEachRoundWithin := func(limit time.Duration) {
		result := scenarios.RunAttack(t, config)
		scenarios.RequirePricedRounds(t, result, 1, config.Rounds)
		for round := uint64(1); round <= config.Rounds; round++ {
			require.Less(t, result.FindRound(round).StoredAt[0], config.GetSampleTime(round)+limit, "round %d", round)
		}
	}
	requireEachRoundWithin(config.Period)
	config.Byzantine, config.Plan.Behaviors = sim.ListNodes(7, 10), []byzantine.Behavior{byzantine.Equivocate, byzantine.BadReveal}
	requireEachRoundWithin(chain.MinDeadline)
}

// No member is faulty, and no clock steps. The first committee's clocks are 15 s ahead, and the second one's are correct.
// Long after the handover, the second committee loses power, and its disks roll back by 3 s.
func TestFenceCoversRoundsThatWereTickedAheadOfEveryClock(t *testing.T) {
	t.Parallel()
	for _, period := range []time.Duration{time.Second, 500 * time.Millisecond} {
		t.Run(period.String(), func(t *testing.T) {
			const fast = 15 * time.Second
			config := newOverlapConfig(8, period, uint64(90*time.Second/period))
			config.Liveness, config.EpochRounds, config.StopsRetired = sim.LivenessNone, 10, true
			config.ClockOffsets = []time.Duration{fast, fast, fast, fast, 0, 0, 0, 0}
			config.Committees = []sim.Committee{sim.NewCommittee(8, sim.ListNodes(0, 4)), sim.NewCommittee(8, sim.ListNodes(4, 8))}
			config.Faults = []sim.Fault{
				{At: 20 * time.Second, Nodes: sim.ListNodes(0, 8), Effect: sim.Approve{Committee: 1}},
				{At: 50 * time.Second, Duration: time.Second, Nodes: sim.ListNodes(4, 8),
					Effect: sim.Crash{Disk: sim.DiskRolledBack, Trigger: sim.Trigger{Delay: 3 * time.Second}}},
			}
			require.Equal(t, 4, scenarios.RunAttack(t, config).DiskFaultCount)
		})
	}
}

// All clocks are 10 s ahead, and are corrected. The power fails 20 s later, so each start has a later clock than every earlier reading.
func TestFenceCoversRoundsThatWereTickedAfterAClockCorrection(t *testing.T) {
	t.Parallel()
	const fast = 10 * time.Second
	config := newOverlapConfig(4, time.Second, 90)
	config.Liveness, config.AllowsLossWithWrongClocks = sim.LivenessNone, true
	config.ClockOffsets = []time.Duration{fast, fast, fast, fast}
	config.Faults = []sim.Fault{
		{At: 20 * time.Second, Nodes: sim.ListNodes(0, 4), Effect: sim.ClockStep{Min: -fast, Max: -fast}},
		{At: 40 * time.Second, Duration: time.Second, Nodes: sim.ListNodes(0, 4),
			Effect: sim.Crash{Disk: sim.DiskRolledBack, Trigger: sim.Trigger{Delay: 3 * time.Second}}},
	}
	require.Equal(t, 4, scenarios.RunAttack(t, config).DiskFaultCount)
}

// In this seed, one batch of messages has the proof of a restart, and then the sync response with its base.
func TestRestartProofBeforeItsSyncedBaseTruncatesNothing(t *testing.T) {
	t.Parallel()
	config := sim.GenerateWithPeriod(7001953, 0, time.Second)
	require.NotEmpty(t, scenarios.RunAttack(t, &config).Restarts)
}

// In this seed, node 2 returns on a dropped branch, and asks every peer for a jump before it has the proof of the restart.
func TestNodeThatLeavesADroppedBranchFetchesAtOnce(t *testing.T) {
	t.Parallel()
	config := sim.GenerateWithPeriod(11905, 5, 500*time.Millisecond)
	require.NotEmpty(t, scenarios.RunAttack(t, &config).Restarts)
}

// In these seeds, at least three members lose their newest stored rounds at once.
func TestMembersThatLoseDifferentRoundsCatchUp(t *testing.T) {
	t.Parallel()
	for seed, minJumpCount := range map[uint64]int{9402320: 0, 9402409: 1, 9402925: 1} {
		config := sim.GenerateWithPeriod(seed, 0, time.Second)
		require.GreaterOrEqual(t, scenarios.RunAttack(t, &config).JumpCount, minJumpCount, "seed %d", seed)
	}
}

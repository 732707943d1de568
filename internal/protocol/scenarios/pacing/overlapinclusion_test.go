package pacing_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// newDistantMemberAttack withholds all but commits and statuses from node 0, which is timely and must fetch each round.
// The other members get the faulty reveals after revealDelay. From 40 s on, the faulty members tick with the fast clock of node 1.
func newDistantMemberAttack(period, revealDelay time.Duration) (*sim.Config, *scenarios.Script) {
	const distantNode, fastOffset, ticksFrom = 0, 15 * time.Second, 40 * time.Second
	config, s := scenarios.NewAttack(7, 2)
	setOverlap(config, period, uint64(time.Minute/period))
	config.EpochRounds, config.ForgeRoundTrip = 1000, scenarios.ForgeZeroRoundTrip
	config.ClockOffsets = []time.Duration{0, fastOffset, 0, 0, 0, fastOffset, fastOffset}
	config.GetDelay = func(from, to int) time.Duration {
		if min(from, to) == distantNode && !s.IsFaulty(max(from, to)) {
			return 150 * time.Millisecond
		}
		return 10 * time.Millisecond
	}
	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		switch class, _ := sim.Classify(message); {
		case class == sim.ClassStatus:
			return s.Now() > ticksFrom
		case to == distantNode:
			return class == sim.ClassCommit
		case class == sim.ClassReveal && revealDelay > 0:
			s.Schedule(s.Now()+revealDelay, func() { s.Send(from, to, message) })
			return false
		default:
			return true
		}
	}
	return config, s
}

// Node 0 commits for the handover only once it has fetched the round that schedules it. The quorum of approvals needs node 0.
func TestMemberThatFetchesTheSchedulingRoundCountsInTheHandover(t *testing.T) {
	t.Parallel()
	for _, period := range []time.Duration{500 * time.Millisecond, time.Second, 2 * time.Second} {
		t.Run(period.String(), func(t *testing.T) {
			config, s := newDistantMemberAttack(period, 200*time.Millisecond)
			config.EpochRounds = 1
			config.Committees = append(config.Committees, sim.NewCommittee(7, s.ListHonestNodes()))
			config.Faults = []sim.Fault{{At: 40 * time.Second, Nodes: s.ListHonestNodes(), Effect: sim.Approve{Committee: 1}}}
			scenarios.RunAttack(t, config)
		})
	}
}

// The window of node 0 is full while it fetches a round, and that of the others is not.
func TestMemberWithAFullWindowCountsInTheNextSlot(t *testing.T) {
	t.Parallel()
	for period, revealDelay := range map[time.Duration]time.Duration{500 * time.Millisecond: 0, 2 * time.Second: 200 * time.Millisecond} {
		t.Run(period.String(), func(t *testing.T) {
			config, _ := newDistantMemberAttack(period, revealDelay)
			scenarios.RunAttack(t, config)
		})
	}
}

// The round after a handover is ticked only once that is published, which takes 2.5 s here. About one seed in six is late.
func TestKnownRoundAfterAnAttackedHandoverIsLate(t *testing.T) {
	t.Parallel()
	var violation error
	var maxAge time.Duration
	lostCount := 0
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 16, 18, 21} {
		config := newOverlapConfig(8, time.Second, 50)
		config.Seed, config.EpochRounds, config.GetDelay = seed, 10, sim.NewUniformDelay(160*time.Millisecond)
		config.ForgeRoundTrip = scenarios.ForgeZeroRoundTrip
		config.Committees = []sim.Committee{sim.NewCommittee(8, sim.ListNodes(0, 7)), sim.NewCommittee(8, sim.ListNodes(1, 8))}
		config.Faults = []sim.Fault{{At: 30 * time.Second, Nodes: sim.ListNodes(0, 8), Effect: sim.Approve{Committee: 1}}}
		config.Byzantine = sim.ListNodes(5, 7)
		config.Plan.Behaviors = []byzantine.Behavior{byzantine.SelectiveSend, byzantine.SlowLeader, byzantine.WithholdCertificates,
			byzantine.Equivocate}
		result, err := sim.Run(*config)
		require.NoError(t, err)
		if result.Violation != nil {
			require.Contains(t, []sim.Invariant{sim.InvariantDeadline, sim.InvariantRecovery}, result.Violation.Invariant)
			violation = result.Violation
			// The run ends at its first violation, so a second one measures the damage.
			config.Liveness = sim.LivenessNone
			result = scenarios.RunAttack(t, config)
			lostCount += result.CountSkippedRounds() + result.CountUnknownRounds() + len(scenarios.ListUnpricedRounds(result))
			for _, published := range result.Rounds {
				storedAt := slices.Max(slices.Collect(maps.Values(published.StoredAt)))
				maxAge = max(maxAge, storedAt-config.GetSampleTime(published.Round.Header.Round))
			}
		}
	}
	knownbug.ExpectAtMost(t, "KP15", "the highest age of a round", maxAge, 7*time.Second)
	knownbug.ExpectAtMost(t, "KP15", "the number of rounds without prices", lostCount, 0)
	knownbug.ExpectFailure(t, "KP15", violation)
}

// Larger reveals lengthen the fetch of a block, so node 0 would fall behind if the faulty ticks started rounds in a burst.
func TestFaultyTicksCannotLeaveAFetchingMemberBehind(t *testing.T) {
	t.Parallel()
	config, _ := newDistantMemberAttack(500*time.Millisecond, 0)
	config.Committees[0].PairCount = 400
	scenarios.RunAttack(t, config)
}

// In this seed, round 6 starts 120 ms after the late round 5, before the tick of node 3 for round 5 has reached the others.
func TestMemberWhosePreviousTickIsInTransitIsAwaited(t *testing.T) {
	t.Parallel()
	config := sim.GenerateWithPeriod(9102296, 0, time.Second)
	scenarios.RunAttack(t, &config)
}

package load_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/timer"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

const shortPeriodMemberCount = 15

// newShortPeriodConfig returns a healthy network in five regions.
func newShortPeriodConfig(period time.Duration, roundCount uint64) *sim.Config {
	config := sim.NewConfig(shortPeriodMemberCount)
	config.Period, config.Deadline, config.Rounds, config.EpochRounds = period, chain.MinDeadline, roundCount, 1000
	return &config
}

func TestHealthyRoundsOf250MsStayOnTheFastPath(t *testing.T) {
	t.Parallel()
	const firstRound = 80
	config := newShortPeriodConfig(250*time.Millisecond, 100)
	var slowHeightCount int
	config.Observe = func(_ time.Duration, _ int, output *replica.Output) {
		for _, event := range output.Events {
			if event.Kind == replica.EventSlowPath && event.Round >= firstRound {
				slowHeightCount++
			}
		}
	}
	scenarios.RequirePricedRounds(t, scenarios.RunAttack(t, config), firstRound, config.Rounds)
	require.Zero(t, slowHeightCount)
}

func TestTicksAreTheOnlyStatusesOfHealthyOverlappingRounds(t *testing.T) {
	t.Parallel()
	for _, period := range []time.Duration{500 * time.Millisecond, time.Second} {
		const firstRound, lastRound = 20, 30
		config := newShortPeriodConfig(period, lastRound)
		var statusCount int
		config.Observe = func(now time.Duration, _ int, output *replica.Output) {
			for _, envelope := range output.Messages {
				if envelope.Message.GetStatus() != nil && now >= config.GetSampleTime(firstRound) && now < config.GetSampleTime(lastRound) {
					statusCount += len(envelope.To)
				}
			}
		}
		scenarios.RequirePricedRounds(t, scenarios.RunAttack(t, config), firstRound, lastRound)
		require.Equal(t, (lastRound-firstRound)*shortPeriodMemberCount*(shortPeriodMemberCount-1), statusCount, "period %s", period)
	}
}

// The lagging member gets no message of the price height, and the commits of the next round are lost, so no member ticks.
func TestRoundIsAnnouncedIfTheExpectedTickDoesNotCome(t *testing.T) {
	t.Parallel()
	const laggingMember, round = 3, 20
	config := newShortPeriodConfig(500*time.Millisecond, round+10)
	config.Liveness = sim.LivenessProgress
	var sealHeight uint64
	config.Observe = func(_ time.Duration, _ int, output *replica.Output) {
		for _, event := range output.Events {
			if event.Kind == replica.EventEntry && event.Round == round && wire.IsSealHeight(event.Height) {
				sealHeight = event.Height
			}
		}
	}
	config.Intercept = func(packet sim.Packet) time.Duration {
		height, isStatus := packet.Message.GetHeight(), packet.Message.GetStatus() != nil
		isSync := packet.Message.GetSyncRequest() != nil || packet.Message.GetSyncResponse() != nil
		isLost := height == sealHeight+2 || height == sealHeight+1 && packet.To == laggingMember
		if sealHeight != 0 && isLost && !isStatus && !isSync && packet.SentAt < config.GetSampleTime(round)+2*time.Second {
			return sim.Drop
		}
		return 0
	}
	storedAt := scenarios.RunAttack(t, config).FindRound(round).StoredAt
	// The announcement waits for 2 units, the sync for one more, and their messages take less than another.
	unit := timer.NewTiming(config.Period, 0, shortPeriodMemberCount).Unit
	require.Contains(t, storedAt, laggingMember)
	require.Less(t, storedAt[laggingMember]-storedAt[0], 4*unit)
}

// A slot needs two delays, for the previous slot's commits and for its own ticks, so five regions cannot keep up with 100 ms.
func TestKnownPeriodBelowTwoDelaysPublishesOldRounds(t *testing.T) {
	t.Parallel()
	config := newShortPeriodConfig(100*time.Millisecond, 300)
	config.Liveness = sim.LivenessProgress
	rounds := scenarios.RunAttack(t, config).Rounds
	require.Greater(t, len(rounds), 100)

	var maxAge time.Duration
	var unpricedCount int
	for _, published := range rounds[1:] {
		maxAge = max(maxAge, published.StoredAt[0]-config.GetSampleTime(published.Round.Header.Round))
		if published.Round.Results[0].Price == chain.NoPrice {
			unpricedCount++
		}
	}
	var violation error
	if maxAge > 2*time.Second {
		violation = fmt.Errorf("a round was published %s after its sample time", maxAge)
	}
	knownbug.ExpectFailure(t, "CO840", violation)
	knownbug.ExpectAtMost(t, "CO840", "the price age", maxAge, chain.MinDeadline)
	knownbug.ExpectAtMost(t, "CO840", "the number of rounds without a price", unpricedCount, len(rounds)/10)
}

func TestBacklogAt250MsDrainsAfterAnOutage(t *testing.T) {
	t.Parallel()
	const firstCheckedRound = 110
	config := newShortPeriodConfig(250*time.Millisecond, 120)
	config.Liveness, config.Costs.Packet = sim.LivenessProgress, 500*time.Microsecond
	config.Faults = []sim.Fault{{At: 10100 * time.Millisecond, Duration: 1500 * time.Millisecond, Nodes: sim.ListNodes(0, 6),
		Effect: sim.Pause{}}}
	result := scenarios.RunAttack(t, config)
	scenarios.RequirePricedRounds(t, result, firstCheckedRound, config.Rounds)
	for round := uint64(firstCheckedRound); round <= config.Rounds; round++ {
		require.Less(t, result.FindRound(round).StoredAt[0]-config.GetSampleTime(round), 500*time.Millisecond, "round %d", round)
	}
}

// Each sync takes 300 ms, so the disks complete fewer rounds than are due.
func TestKnownSlowDisksQueueRounds(t *testing.T) {
	t.Parallel()
	config := sim.NewConfig(4)
	config.Period, config.Deadline, config.Rounds, config.Liveness = time.Second, chain.MinDeadline, 40, sim.LivenessProgress
	config.Costs.Sync = 300 * time.Millisecond
	var maxAge time.Duration
	for _, published := range scenarios.RunAttack(t, &config).Rounds {
		maxAge = max(maxAge, published.StoredAt[0]-config.GetSampleTime(published.Round.Header.Round))
	}
	knownbug.ExpectAtMost(t, "CO316", "the price age", maxAge, 9*time.Second)
	knownbug.ExpectFailure(t, "CO316", scenarios.CheckDuration("the price age", maxAge, config.Deadline))
}

// In this seed, a member with two processes makes most heights take several views, and a crash has left a backlog.
func TestFailingViewsStayWithinTheFrameRateOfAShortPeriod(t *testing.T) {
	t.Parallel()
	config := sim.GenerateWithPeriod(88100254, 5, 250*time.Millisecond)
	require.Zero(t, scenarios.RunAttack(t, &config).Events["connection closed at a limit"])
}

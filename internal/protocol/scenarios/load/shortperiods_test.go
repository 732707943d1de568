package load_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/timer"
	"github.com/pico-markets/oracle/internal/protocol/wire"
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

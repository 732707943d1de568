package sync_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
)

// newLargeRoundsConfig has 4,000 order books at a period of 1 s, on links of 100 Mbit/s.
func newLargeRoundsConfig(memberCount int) *sim.Config {
	config := sim.NewConfig(memberCount)
	config.Period, config.Deadline, config.EpochRounds = time.Second, 5*time.Second, 1000
	config.BandwidthMbit, config.CodedRevealBits = sim.OrdinaryBandwidthMbit, 9
	config.Committees[0].PairCount = 4000
	return &config
}

// A fifth of the members restarts 35 rounds behind. The simulator's backfill sends no messages.
func TestMembersThatMissedLargeRoundsCountAgainBeforeFetchingThem(t *testing.T) {
	t.Parallel()
	const restartRound = 37
	restarted := []int{1, 4}
	config := newLargeRoundsConfig(10)
	config.Rounds = restartRound + 3
	config.Faults = []sim.Fault{{At: 1800 * time.Millisecond, Duration: 35 * time.Second, Nodes: restarted, Effect: sim.Crash{}}}
	fetchedRoundCount := 0
	config.Intercept = func(packet sim.Packet) time.Duration {
		fetchedRoundCount += len(packet.Message.GetSyncResponse().GetRounds())
		return 0
	}

	result := scenarios.RunAttack(t, config)
	scenarios.RequireEveryRound(t, result)
	assert.LessOrEqual(t, fetchedRoundCount, 3*len(restarted))
	assert.Zero(t, scenarios.CountUncounted(result.FindRound(restartRound+2), result.Committees[0], restarted))
}

// A member requests a round from node 0 just after the reveal of round 3, which would take 100 ms of the uplink if it were uncoded.
func TestCodedRevealDelaysAReplyOnlyByItsOwnSize(t *testing.T) {
	t.Parallel()
	const priceHeight = 6
	const requester = 39
	config, s := newLargeRoundsConfig(40), &scenarios.Script{Faulty: []int{requester}}
	config.Byzantine, config.Adversary, config.Rounds = s.Faulty, s, 3
	config.GetDelay = sim.NewUniformDelay(time.Millisecond)

	var revealedAt, answeredAt time.Duration
	config.Intercept = func(packet sim.Packet) time.Duration {
		switch {
		case packet.From != 0 || packet.To != requester:
		case packet.Class == sim.ClassReveal && packet.Message.Height == priceHeight && revealedAt == 0:
			revealedAt = packet.SentAt
			request := scenarios.NewHistoryRequest()
			request.GetSyncRequest().IsProbe, request.GetSyncRequest().WithTranscripts = true, false
			s.Schedule(revealedAt, func() { s.Send(requester, 0, request) })
		case packet.Class == sim.ClassSync && revealedAt != 0 && answeredAt == 0:
			answeredAt = packet.SentAt
		}
		return 0
	}

	scenarios.RunAttack(t, config)
	require.NotZero(t, answeredAt)
	assert.Less(t, answeredAt-revealedAt, 50*time.Millisecond)
}

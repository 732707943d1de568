package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Node 5 jumps from round 1 to round 8, and node 6 has stopped after round 3. Nodes 0 to 4 then lose their disks, and two stay down.
func TestNeededNodeContinuesAfterRoundsThatEveryDiskHasLost(t *testing.T) {
	const period, lostAt, acceptedAt = scenarios.Period, 17 * scenarios.Period / 2, 21 * scenarios.Period / 2
	for name, faults := range map[string][]sim.Fault{
		"one incarnation":      nil,
		"a restart in the gap": {{At: 5*period - time.Second, Duration: 2 * time.Second, Nodes: sim.ListNodes(0, 5), Effect: sim.Crash{}}},
	} {
		t.Run(name, func(t *testing.T) {
			config := sim.NewConfig(7)
			config.MinJumpRounds, config.Rounds, config.Liveness = 2, 14, sim.LivenessNone
			config.Faults = append([]sim.Fault{
				{At: 3 * period / 2, Duration: lostAt - 3*period/2 - time.Second, Nodes: []int{5}, Effect: sim.Crash{}},
				{At: 7 * period / 2, Duration: lostAt - 7*period/2 + time.Second, Nodes: []int{6}, Effect: sim.Crash{}},
				{At: lostAt, Duration: time.Second, Nodes: []int{0, 1, 2}, Effect: sim.Crash{Disk: sim.DiskWiped}},
				{At: lostAt, Nodes: []int{3, 4}, Effect: sim.Crash{}},
				{At: acceptedAt, Nodes: []int{0, 1, 2}, Effect: sim.AcceptDataLoss{}},
			}, faults...)
			result := scenarios.RunAttack(t, &config)
			requireRoundsFrom(t, &config, result, acceptedAt, 5)
			require.Positive(t, result.UnprovenJumpCount)
			require.Empty(t, result.Orphans)
		})
	}
}

// Node 0 misses five rounds. For one period, its only answers come from a faulty member, which claims to lack the next round.
func TestFaultyMemberCannotForceAJumpWithoutAProof(t *testing.T) {
	const period, faulty, returnAt = scenarios.Period, 3, 13 * scenarios.Period / 2
	config, script := scenarios.NewAttack(4, 1)
	config.MinJumpRounds, config.Rounds, config.Liveness = 2, 10, sim.LivenessNone
	config.Faults = []sim.Fault{{At: 3 * period / 2, Duration: returnAt - 3*period/2, Nodes: []int{0}, Effect: sim.Crash{}}}
	offerCount := 0
	config.Intercept = func(packet sim.Packet) time.Duration {
		if packet.Message.GetSyncResponse() != nil && packet.From != faulty && packet.SentAt < returnAt+period {
			return sim.Drop
		}
		return 0
	}
	var jump *wire.SyncResponse
	script.IsDelivered = func(_, to int, message *wire.Message) bool {
		if message.GetSyncResponse() == nil {
			return true
		}
		forged := &wire.SyncResponse{}
		if jump == nil {
			jump = message.GetSyncResponse()
		} else {
			offerCount++
			forged.Rounds, forged.IsUnprovenJump = jump.GetRounds(), true
		}
		script.Send(faulty, to, &wire.Message{Height: message.Height, Body: &wire.Message_SyncResponse{SyncResponse: forged}})
		return false
	}
	result := scenarios.RunAttack(t, config)
	require.Positive(t, offerCount)
	require.Zero(t, result.UnprovenJumpCount)
	require.True(t, result.FindRound(config.Rounds).Round.Header.Counted.Has(0))
}

// For four periods, node 0 stays connected but hears only a faulty member. Its last claims of the others are from before that.
func TestOutdatedClaimsAllowNoJumpWithoutAProof(t *testing.T) {
	const period, faulty, cutAt, healedAt = scenarios.Period, 3, 3 * scenarios.Period / 2, 11 * scenarios.Period / 2
	config, script := scenarios.NewAttack(4, 1)
	config.Rounds, config.Liveness = 9, sim.LivenessNone
	config.Intercept = func(packet sim.Packet) time.Duration {
		isAudible := packet.From == faulty && (packet.Message.GetStatus() != nil || packet.Message.GetSyncResponse() != nil)
		if packet.To == 0 && !isAudible && cutAt <= packet.SentAt && packet.SentAt < healedAt {
			return sim.Drop
		}
		return 0
	}
	offerCount := 0
	script.IsDelivered = func(_, to int, message *wire.Message) bool {
		if message.GetSyncResponse() == nil {
			return true
		}
		forged := &wire.SyncResponse{}
		if rounds := message.GetSyncResponse().GetRounds(); len(rounds) > 1 {
			offerCount++
			forged.Rounds, forged.IsUnprovenJump = rounds[len(rounds)-1:], true
		}
		script.Send(faulty, to, &wire.Message{Height: message.Height, Body: &wire.Message_SyncResponse{SyncResponse: forged}})
		return false
	}
	result := scenarios.RunAttack(t, config)
	require.Positive(t, offerCount)
	require.Zero(t, result.UnprovenJumpCount)
	require.True(t, result.FindRound(config.Rounds).Round.Header.Counted.Has(0))
}

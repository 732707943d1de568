package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// An equivocated commit splits view 0 of round 2. For 2 s after their commits the honest members' messages to each
// other are held back, so only the faulty members announce in time. Those then neither propose nor vote.
func TestLateAnnouncementsDoNotLeaveOnlyFaultyLeaders(t *testing.T) {
	const attackedHeight, heldFrom, heldUntil = 3, 2*period + 20*time.Millisecond, 2*period + 2*time.Second
	for seed := range uint64(4) {
		config, s := newAttack(31, 10)
		config.Seed, config.Rounds, config.Liveness, config.Jitter = seed, 6, sim.LivenessNone, 5*time.Millisecond
		config.Intercept = func(packet sim.Packet) time.Duration {
			if s.isFaulty(packet.From) || s.isFaulty(packet.To) || packet.SentAt < heldFrom {
				return 0
			}
			return max(heldUntil-packet.SentAt, 0)
		}
		s.isDelivered = func(from, to int, message *wire.Message) bool {
			if message.Height == attackedHeight && isCommitOf(from, message) && to%2 == 1 {
				s.Send(from, to, s.signSecondCommit(message))
				return false
			}
			class, _ := sim.Classify(message)
			return message.Height < attackedHeight || class == sim.ClassCommit || class == sim.ClassFrozen
		}
		require.Less(t, getPriceAge(runAttack(t, config).FindRound(2)), 10*time.Second, "seed %d", seed)
	}
}

package voting_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
)

// In round 2, the ticks reach nodes 0 to 3 earlier than the others, so they freeze 90 ms earlier. The commit of node 8 arrives between
// the two freezes, except at node 0, and so does that of node 9 at every node. The early nodes must wait for the later sets.
func TestMembersThatFreezeAtDifferentTimesNeedNoLeader(t *testing.T) {
	const earlyCount, delay, spread = 4, 105 * time.Millisecond, 90 * time.Millisecond
	config := sim.NewConfig(10)
	config.Rounds, config.Liveness, config.GetDelay = 2, sim.LivenessNone, sim.NewUniformDelay(delay)
	sampleAt := config.GetSampleTime(2)
	config.Intercept = func(packet sim.Packet) time.Duration {
		if packet.SentAt < sampleAt-time.Second {
			return 0
		}
		if packet.Class == sim.ClassStatus && packet.To >= earlyCount {
			return spread
		}
		if packet.Class != sim.ClassCommit {
			return 0
		}
		commit, err := chain.DecodeCommit(packet.Message.GetEntry())
		require.NoError(t, err)
		if commit.Member == 9 || commit.Member == 8 && packet.To != 0 {
			return max(sampleAt+390*time.Millisecond-delay-packet.SentAt, 0)
		}
		return 0
	}
	published := scenarios.RunAttack(t, &config).FindRound(2)
	require.Equal(t, 10, published.Round.Header.Sealed.Count())
	require.EqualValues(t, 1, published.SealView)
}

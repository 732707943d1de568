package voting_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/pacemaker"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
)

// The quorum needs the members that stall before their commit, and so freeze late. Meanwhile they alone get a late commit.
// For some stall their announcements would arrive as the others vote for the union.
func TestMembersThatFreezeLateNeedNoLeader(t *testing.T) {
	t.Parallel()
	const memberCount, stalledCount, lateAuthor, sealHeight = 31, 4, 22, 3
	absentNodes := sim.ListNodes(lateAuthor+1, memberCount)
	for stall := 300 * time.Millisecond; stall <= 600*time.Millisecond; stall += 25 * time.Millisecond {
		config := sim.NewConfig(memberCount)
		config.Rounds = 2
		config.Faults = []sim.Fault{
			{At: 2*scenarios.Period - time.Second, Duration: 5 * time.Second, Nodes: absentNodes, Effect: sim.Pause{}},
			{At: 2*scenarios.Period - 250*time.Millisecond, Duration: stall, Nodes: sim.ListNodes(0, stalledCount), Effect: sim.Pause{}},
		}
		config.Intercept = func(packet sim.Packet) time.Duration {
			if packet.From == lateAuthor && packet.Message.Height == sealHeight && packet.Message.GetEntry() != nil {
				return 400 * time.Millisecond
			}
			return 0
		}

		published := scenarios.RunAttack(t, &config).FindRound(2)
		require.Less(t, published.SealView, uint32(pacemaker.FirstLedView), "stall of %v", stall)
		require.False(t, published.HasNoPrice(), "stall of %v", stall)
	}
}

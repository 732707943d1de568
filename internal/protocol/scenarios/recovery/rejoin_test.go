package recovery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// A member returns three rounds behind, at any time around round 5. The faulty members keep ticking, so that they appear to vote,
// but send nothing else from then on, and the quorum needs the member.
func TestFaultyMembersCannotKeepAReturningMemberPassive(t *testing.T) {
	t.Parallel()
	const returning, round = 1, 5
	for _, absence := range []sim.Effect{sim.Partition{}, sim.Crash{}} {
		for offset := -1500 * time.Millisecond; offset <= time.Second; offset += 250 * time.Millisecond {
			t.Run(fmt.Sprintf("%T %v", absence, offset), func(t *testing.T) {
				config, s := scenarios.NewAttack(7, 2)
				config.Rounds = round + 1
				config.Liveness = sim.LivenessNone
				absentAt := scenarios.Period + scenarios.Period/2
				returnAt := round*scenarios.Period + offset
				config.Faults = []sim.Fault{{At: absentAt, Duration: returnAt - absentAt, Nodes: []int{returning}, Effect: absence}}
				s.IsDelivered = func(_, _ int, message *wire.Message) bool {
					return s.Now() < round*scenarios.Period-scenarios.Period/2 || message.GetStatus() != nil ||
						message.GetFenceAnswer() != nil
				}

				result := scenarios.RunAttack(t, config)
				// A new process is fenced out of a round that is ticked before the answers to it are sent.
				_, isCrash := absence.(sim.Crash)
				if isFenced := isCrash && offset >= -500*time.Millisecond; !isFenced {
					require.NotNil(t, result.FindRound(round))
					require.Less(t, scenarios.GetPriceAge(result.FindRound(round)), 7*time.Second)
				}
				require.Less(t, scenarios.GetPriceAge(result.FindRound(round+1)), 7*time.Second)
				require.True(t, result.FindRound(round+1).Round.Header.Counted.Has(returning))
			})
		}
	}
}

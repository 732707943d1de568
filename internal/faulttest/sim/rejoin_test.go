package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// A member restarts three rounds behind, at any time around round 5. The faulty members keep ticking, so that they appear to vote,
// but send nothing else from then on, and the quorum needs the member.
func TestFaultyMembersCannotKeepARestartedMemberPassive(t *testing.T) {
	t.Parallel()
	const restarted, round = 1, 5
	for offset := -1500 * time.Millisecond; offset <= time.Second; offset += 250 * time.Millisecond {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			config, s := newAttack(7, 2)
			config.Rounds = round + 1
			config.Liveness = sim.LivenessNone
			crashAt := period + period/2
			restartAt := round*period + offset
			config.Faults = []sim.Fault{{At: crashAt, Duration: restartAt - crashAt, Nodes: []int{restarted}, Effect: sim.Crash{}}}
			s.isDelivered = func(_, _ int, message *wire.Message) bool {
				return s.Now() < round*period-period/2 || message.GetStatus() != nil || message.GetFenceAnswer() != nil
			}

			result := runAttack(t, config)
			t.Logf("price age %v", getPriceAge(result.FindRound(round)))
			require.Less(t, getPriceAge(result.FindRound(round)), 7*time.Second)
			require.True(t, result.FindRound(round+1).Round.Header.Counted.Has(restarted))
		})
	}
}

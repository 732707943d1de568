package load_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Each response is several times the size of its round: round 1 has scheduled a committee change, whose document is attached,
// or the commits and salts of its transcript outweigh the prices.
func TestProbesWithLargeResponsesCannotExcludeAReveal(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	const target = 17
	for name, attack := range map[string]struct {
		size             scenarios.NetworkSize
		changesCommittee bool
	}{
		"document, 39 faulty": {scenarios.NetworkSize{MemberCount: scenarios.CappedMemberCount, PairCount: 400, FaultyCount: 39}, true},
		"document, 99 faulty": {scenarios.NetworkSize{MemberCount: scenarios.CappedMemberCount, PairCount: 400, FaultyCount: 99}, true},
		"transcript":          {scenarios.NetworkSize{MemberCount: scenarios.CappedMemberCount, PairCount: 10, FaultyCount: 39}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config, s := attack.size.NewAttack()
			config.Liveness = sim.LivenessNone
			if attack.changesCommittee {
				next := sim.Committee{Weights: config.Committees[0].Weights, PairCount: attack.size.PairCount + 1}
				config.Committees = append(config.Committees, next)
				config.Faults = []sim.Fault{{At: scenarios.Period / 2, Nodes: sim.ListNodes(0, scenarios.CappedMemberCount),
					Effect: sim.Approve{Committee: 1}}}
			}

			request := &wire.SyncRequest{IsProbe: true, WithTranscripts: !attack.changesCommittee}
			probe := &wire.Message{Height: 2, Body: &wire.Message_SyncRequest{SyncRequest: request}}
			s.OnStart = func() {
				s.RepeatFromAllFaulty(target, 2*scenarios.Period-time.Second, 2*scenarios.Period+time.Second, 25*time.Millisecond, probe)
			}
			s.ObserveMessage = func(int, *wire.Message) {}
			voteForFirstFrozenSet(s, scenarios.SplitHeight)

			result := scenarios.RunAttack(t, config)
			require.Equal(t, attack.changesCommittee, !result.FindRound(1).Round.Header.PendingCommitteeHash.IsZero())
			t.Logf("price age %v", scenarios.GetPriceAge(result.FindRound(2)))
			scenarios.RequireHonestMembersCounted(t, s, result)
		})
	}
}

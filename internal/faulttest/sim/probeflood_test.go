package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// repeatFromAllFaulty has each faulty member send target the messages every interval, from startAt to endAt.
func (s *script) repeatFromAllFaulty(target int, startAt, endAt, interval time.Duration, messages ...*wire.Message) {
	for sendAt := startAt; sendAt < endAt; sendAt += interval {
		s.Schedule(sendAt, func() {
			for _, node := range s.faulty {
				for _, message := range messages {
					s.Send(node, target, message)
				}
			}
		})
	}
}

// Each response is several times the size of its round: round 1 has scheduled a committee change, whose document is attached,
// or the commits and salts of its transcript outweigh the prices.
func TestProbesWithLargeResponsesCannotExcludeAReveal(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	const target = 17
	for name, attack := range map[string]struct {
		size             networkSize
		changesCommittee bool
	}{
		"document, 39 faulty": {networkSize{cappedMemberCount, 400, 39}, true},
		"document, 99 faulty": {networkSize{cappedMemberCount, 400, 99}, true},
		"transcript":          {networkSize{cappedMemberCount, 10, 39}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config, s := attack.size.newAttack()
			config.Liveness = sim.LivenessNone
			if attack.changesCommittee {
				next := sim.Committee{Weights: config.Committees[0].Weights, PairCount: attack.size.pairCount + 1}
				config.Committees = append(config.Committees, next)
				config.Faults = []sim.Fault{{At: period / 2, Nodes: sim.ListNodes(0, cappedMemberCount), Effect: sim.Approve{Committee: 1}}}
			}

			request := &wire.SyncRequest{IsProbe: true, WithTranscripts: !attack.changesCommittee}
			probe := &wire.Message{Height: 2, Body: &wire.Message_SyncRequest{SyncRequest: request}}
			s.onStart = func() {
				s.repeatFromAllFaulty(target, 2*period-time.Second, 2*period+time.Second, 25*time.Millisecond, probe)
			}
			s.observeMessage = func(int, *wire.Message) {}
			s.voteForFirstFrozenSet(splitHeight)

			result := runAttack(t, config)
			require.Equal(t, attack.changesCommittee, !result.FindRound(1).Round.Header.PendingCommitteeHash.IsZero())
			t.Logf("price age %v", getPriceAge(result.FindRound(2)))
			requireHonestMembersCounted(t, s, result)
		})
	}
}

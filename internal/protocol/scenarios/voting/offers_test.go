package voting_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// In round 2 the faulty members send their reveals only to one honest member, just before it freezes, and then
// stop. The quorum needs that member, and the reveals exceed the size of one block message.
func TestFrozenSetLargerThanOneOfferCannotHaltTheChain(t *testing.T) {
	const attackedHeight = 4
	for name, test := range map[string]struct {
		memberCount, faultyCount, pairCount, target int
		honestWeight, faultyWeight, targetWeight    uint64
		revealDelay                                 time.Duration
	}{
		"13 members, 8192 pairs": {13, 4, 8192, 4, 100, 100, 1, 228 * time.Millisecond},
		"120 members, 400 pairs": {120, 50, 400, 5, 10, 7, 11, 250 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			config, s := scenarios.NewAttack(test.memberCount, test.faultyCount)
			// The relay and the target are in one region.
			relay, target := s.Faulty[0], test.target
			committee := &config.Committees[0]
			config.Rounds, committee.PairCount = 2, test.pairCount
			for node := range committee.Weights {
				if committee.Weights[node] = test.honestWeight; s.IsFaulty(node) {
					committee.Weights[node] = test.faultyWeight
				}
			}
			committee.Weights[target] = test.targetWeight
			// Nobody awaits or requests the reveal of a disconnected member.
			config.Faults = []sim.Fault{{At: 3 * scenarios.Period / 2, Nodes: s.Faulty[1:],
				Effect: sim.Crash{Trigger: sim.Trigger{After: sim.ClassReveal}}}}
			reveals, isScheduled := map[int]*wire.Message{}, false
			s.ObserveMessage = func(from int, message *wire.Message) {
				if from == target && message.Height == attackedHeight && message.GetEntry() != nil && !isScheduled {
					isScheduled = true
					s.Schedule(s.Now()+test.revealDelay, func() {
						for _, node := range s.Faulty[1:] {
							s.Send(relay, target, reveals[node])
						}
					})
				}
			}
			s.IsDelivered = func(from, _ int, message *wire.Message) bool {
				if message.Height == attackedHeight && message.GetEntry() != nil && reveals[from] == nil {
					reveals[from] = message
				}
				return message.Height < attackedHeight
			}
			require.Less(t, scenarios.GetPriceAge(scenarios.RunAttack(t, config).FindRound(2)), 3*time.Second)
		})
	}
}

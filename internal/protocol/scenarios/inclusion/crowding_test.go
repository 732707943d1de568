package inclusion_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Every honest member is timely and sealed. The markets of pairs 0 to 5 of 10 are closed, and node 0 has no source for pair 9.
// One faulty member never commits, and the others abstain in rounds 1 and 2. The control has 4 closed markets.
func TestClosedMarketsDoNotLengthenTheGrace(t *testing.T) {
	for variant, closedCount := range map[string]int{"control": 4, "attack": 6} {
		t.Run(variant, func(t *testing.T) {
			config, s := scenarios.NewAttack(31, 10)
			config.Rounds, config.Committees[0].PairCount = 6, 10
			config.Faults = []sim.Fault{
				{Nodes: sim.ListNodes(0, 31), Effect: sim.SourceOutage{Pairs: sim.ListNodes(0, closedCount)}},
				{Nodes: []int{0}, Effect: sim.SourceOutage{Pairs: []int{9}}},
			}
			config.Liveness, config.EditSample = sim.LivenessNone, func(node int, prices []chain.Price) {
				if s.IsFaulty(node) && len(s.Result().Rounds) < 2 {
					clear(prices)
				}
			}
			s.IsDelivered = func(_, _ int, message *wire.Message) bool { return !scenarios.IsCommitOf(30, message) }
			result := scenarios.RunAttack(t, config)
			scenarios.RequireHonestMembersCounted(t, s, result)
			require.Less(t, scenarios.GetPriceAge(result.FindRound(6)), 2*time.Second)
		})
	}
}

// One faulty member of four abstains, and each commit of node 3 takes 5 s. docs/guarantees.md allows two rounds without prices in 120.
func TestMemberThatIs5SecondsLateIsCrowdedOutAtMostTwice(t *testing.T) {
	config := sim.NewConfig(4)
	config.Rounds, config.Liveness, config.GetDelay = 12, sim.LivenessNone, sim.NewUniformDelay(time.Millisecond)
	config.Byzantine, config.Plan = []int{0}, byzantine.Plan{Behaviors: []byzantine.Behavior{byzantine.Abstain}}
	config.Intercept = func(packet sim.Packet) time.Duration {
		if packet.From == 3 && packet.Class == sim.ClassCommit {
			return 5 * time.Second
		}
		return 0
	}
	rounds := scenarios.RunAttack(t, &config).Rounds
	unpriced := slices.DeleteFunc(slices.Clone(rounds), func(published sim.RoundResult) bool {
		return published.Round.Results[0].IsPriced()
	})
	require.LessOrEqual(t, len(unpriced), 2, "rounds without a price for pair 0, of %d", len(rounds))
}

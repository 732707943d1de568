package inclusion_test

import (
	"testing"
	"time"

	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
)

// The simulator checks inclusion only on links without loss. The members near each other are a quorum without the distant one.
func TestPacketLossExcludesNoHonestMember(t *testing.T) {
	t.Parallel()
	const distantNode = 0
	for seed := range uint64(3) {
		config, s := scenarios.NewAttack(10, 3)
		config.Seed, config.Rounds, config.LossProbability = seed, 12, 0.01
		config.Adversary, config.Plan.Behaviors = nil, []byzantine.Behavior{byzantine.Censor}
		config.GetDelay = func(from, to int) time.Duration {
			if from == distantNode || to == distantNode {
				return 110 * time.Millisecond
			}
			return 10 * time.Millisecond
		}
		result := scenarios.RunAttack(t, config)
		scenarios.RequirePricedRounds(t, result, 1, config.Rounds)
		scenarios.RequireHonestMembersCounted(t, s, result)
	}
}

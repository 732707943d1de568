package pacing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/pacemaker"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// attackStart leaves time for the launch.
const attackStart = 10 * time.Second

// newSilentLeaderAttack makes every price height need a leader, and drops the proposals of its first silentViewCount led views.
// The faulty members reveal to node 0 only, whose copies arrive only in offers and proposals, and they cast no vote there.
func newSilentLeaderAttack(period time.Duration, silentViewCount uint32) *sim.Config {
	config, s := scenarios.NewAttack(10, 3)
	setOverlap(config, period, uint64(40*time.Second/period))
	config.GetDelay = sim.NewUniformDelay(100 * time.Millisecond)
	isAttacked := func(message *wire.Message) bool {
		return s.Now() >= attackStart && !wire.IsSealHeight(message.GetHeight()) && message.GetStatus() == nil
	}
	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		return !isAttacked(message) || to == 0 && scenarios.IsRevealOf(from, message)
	}
	config.Intercept = func(p sim.Packet) time.Duration {
		isCopy := p.Class == sim.ClassReveal && !scenarios.IsRevealOf(p.From, p.Message)
		isSilenced := p.Message.GetProposal() != nil && p.View < pacemaker.FirstLedView+silentViewCount
		if isAttacked(p.Message) && (isCopy || isSilenced) {
			return sim.Drop
		}
		return 0
	}
	return config
}

// Each price height takes longer than the period, so they must overlap.
func TestSilentLeadersAtEveryPriceHeightCauseNoBacklog(t *testing.T) {
	t.Parallel()
	for period, silentViewCount := range map[time.Duration]uint32{time.Second: 2, 500 * time.Millisecond: 1} {
		t.Run(period.String(), func(t *testing.T) {
			t.Parallel()
			config := newSilentLeaderAttack(period, silentViewCount)
			result := scenarios.RunAttack(t, config)
			firstRound := uint64(attackStart/period) + 1
			scenarios.RequirePricedRounds(t, result, firstRound, config.Rounds)
			var attackedCount uint64
			for round := firstRound; round <= config.Rounds; round++ {
				published := result.FindRound(round)
				if published.Round.Certificate.View >= pacemaker.FirstLedView+silentViewCount {
					attackedCount++
				}
				require.Less(t, published.StoredAt[1]-config.GetSampleTime(round), chain.MinDeadline, "round %d", round)
			}
			require.Greater(t, attackedCount, (config.Rounds-firstRound)*9/10)
		})
	}
}

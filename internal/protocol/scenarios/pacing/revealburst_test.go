package pacing_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// burstDistantNode is timely, and no quorum needs it.
const burstDistantNode = 6

// newRevealBurstAttack delays the seal of lateRound by 3.5 s, so that every member then sends seven reveals at once. Before that,
// a conflicting vote and one led height make the price heights freeze before their parents.
func newRevealBurstAttack(pairCount int, lateRound uint64) *sim.Config {
	const conflictHeight, splitHeight = 5, 8
	config, s := scenarios.NewAttack(10, 3)
	setOverlap(config, 500*time.Millisecond, lateRound+7)
	config.EpochRounds, config.BandwidthMbit = 1000, sim.OrdinaryBandwidthMbit
	config.Committees[0].PairCount, config.Committees[0].Weights = pairCount, []uint64{10, 10, 10, 10, 10, 10, 1, 9, 9, 9}
	config.GetDelay = func(from, to int) time.Duration {
		if from == burstDistantNode || to == burstDistantNode {
			return 150 * time.Millisecond
		}
		return 10 * time.Millisecond
	}
	s.ObserveMessage = func(from int, message *wire.Message) {
		if message.GetHeight() == conflictHeight && scenarios.IsCommitOf(0, message) && from == 0 {
			s.Schedule(s.Now()+time.Millisecond, func() {
				s.SendToHonest(9, s.SignVote(9, conflictHeight, chain.Vote{Kind: chain.Notarize, BlockHash: chain.Hash{1}}),
					s.SignVote(9, conflictHeight, chain.Vote{Kind: chain.Notarize, BlockHash: chain.Hash{2}}))
			})
		}
	}
	s.IsDelivered = func(from, to int, message *wire.Message) bool {
		return message.GetHeight() != splitHeight || message.GetStatus() != nil || to == 0 && scenarios.IsRevealOf(from, message)
	}
	releaseAt := config.GetSampleTime(lateRound) + 3500*time.Millisecond
	config.Intercept = func(p sim.Packet) time.Duration {
		switch height := p.Message.GetHeight(); {
		case height == splitHeight && p.Class == sim.ClassReveal && !scenarios.IsRevealOf(p.From, p.Message):
			return sim.Drop
		case height == 2*lateRound-1 && p.Message.GetVote() != nil:
			return max(releaseAt-p.SentAt, 0)
		default:
			return 0
		}
	}
	return config
}

// With 4,800 pairs, the uplinks carry as many bytes as those of 120 members with 400 pairs (CO900).
func TestRevealsThatQueueBehindEarlierRoundsAreCounted(t *testing.T) {
	t.Parallel()
	for _, pairCount := range []int{4800, 9000} {
		t.Run(fmt.Sprint(pairCount), func(t *testing.T) {
			t.Parallel()
			const lateRound = 9
			config := newRevealBurstAttack(pairCount, lateRound)
			result := scenarios.RunAttack(t, config)
			require.Greater(t, result.FindRound(lateRound).StoredAt[0], config.GetSampleTime(config.Rounds))
			scenarios.RequirePricedRounds(t, result, lateRound, config.Rounds)
			for round := uint64(lateRound); round <= config.Rounds; round++ {
				require.True(t, result.FindRound(round).Round.Header.Counted.Has(burstDistantNode), "round %d", round)
			}
		})
	}
}

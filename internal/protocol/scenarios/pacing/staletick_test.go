package pacing_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// A pause of all nodes for 13 s covers the sample time of round 3, and ends 19 s before round 4. The clock of node 0 is 1 s ahead.
// The faulty members abstain, and tick round 3 to the target shortly before round 4. If round 3 were skipped, the first ticks of
// round 4 would complete its tick quorum at the target, which would commit for it at once.
func TestTickOfASkippedRoundCannotCauseNoPrice(t *testing.T) {
	const memberCount, faultyCount, target, lateRound, sealHeight = 31, 10, 1, 3, 5
	for _, variant := range []string{"control", "attack"} {
		t.Run(variant, func(t *testing.T) {
			config, s := scenarios.NewAttack(memberCount, faultyCount)
			config.Liveness, config.ClockOffsets = sim.LivenessNone, make([]time.Duration, memberCount)
			config.ClockOffsets[0] = time.Second
			config.Faults = []sim.Fault{{At: lateRound*scenarios.Period - 2*time.Second, Duration: 13 * time.Second,
				Nodes: sim.ListNodes(0, memberCount), Effect: sim.Pause{}}}
			config.EditSample = func(node int, prices []chain.Price) {
				if s.IsFaulty(node) {
					clear(prices)
				}
			}
			s.IsDelivered = func(_, to int, message *wire.Message) bool {
				return to != target || message.Height < sealHeight || message.GetStatus() == nil
			}
			s.OnStart = func() {
				s.Schedule((lateRound+1)*scenarios.Period-5*time.Second, func() {
					for _, node := range s.Faulty {
						if status := (&wire.Status{Tick: lateRound, TipRound: lateRound - 1}); variant == "attack" {
							s.Send(node, target, &wire.Message{Height: sealHeight, Body: &wire.Message_Status{Status: status}})
						}
					}
				})
			}
			result := scenarios.RunAttack(t, config)
			for round := uint64(lateRound); round <= lateRound+1; round++ {
				published := result.FindRound(round)
				require.NotNil(t, published, "round %d is skipped", round)
				require.False(t, published.HasNoPrice(), "round %d has no price; the target is sealed: %t",
					round, published.Round.Header.Sealed.Has(target))
			}
		})
	}
}

// A partition starts after the seal of round 2, and ends so late in round 4 that rounds 3 and 4 are skipped. The faulty
// members abstain, and tick round 4 to the target, where the first ticks of round 5 complete its tick quorum.
func TestTickQuorumOfASkippedRoundCannotCauseNoPrice(t *testing.T) {
	const memberCount, faultyCount, target, skippedRound, sealHeight = 31, 10, 1, 4, 5
	config, s := scenarios.NewAttack(memberCount, faultyCount)
	config.Liveness, config.Rounds = sim.LivenessNone, skippedRound+2
	outage := sim.Fault{At: 2*scenarios.Period + 300*time.Millisecond, Nodes: sim.ListNodes(0, memberCount/2), Effect: sim.Partition{}}
	outage.Duration = (skippedRound+1)*scenarios.Period - 1900*time.Millisecond - outage.At
	config.Faults = []sim.Fault{outage}
	config.EditSample = func(node int, prices []chain.Price) {
		if s.IsFaulty(node) {
			clear(prices)
		}
	}
	s.IsDelivered = func(_, to int, message *wire.Message) bool {
		return to != target || message.Height < sealHeight || message.GetStatus() == nil
	}
	s.OnStart = func() {
		s.Schedule((skippedRound+1)*scenarios.Period-400*time.Millisecond, func() {
			status := &wire.Status{Tick: skippedRound, TipRound: 2}
			for _, node := range s.Faulty {
				s.Send(node, target, &wire.Message{Height: sealHeight, Body: &wire.Message_Status{Status: status}})
			}
		})
	}
	var trace strings.Builder
	config.Trace = &trace

	result := scenarios.RunAttack(t, config)
	hasTickQuorum := strings.Contains(trace.String(), fmt.Sprintf(" %d pulse , height %d, round %d\n", target, sealHeight, skippedRound))
	require.True(t, hasTickQuorum, "the attack has not completed the tick quorum")
	require.Nil(t, result.FindRound(skippedRound))
	require.False(t, result.FindRound(skippedRound+1).HasNoPrice())
}

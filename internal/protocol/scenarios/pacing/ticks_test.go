package pacing_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Each honest clock is 15 s ahead or behind, or exact. Every 2 s the faulty members claim a tick from two rounds back to three
// ahead, drawn for each honest member. They send nothing else, so the quorum needs every honest member.
func TestSelectiveTicksSkipNoRoundWithClocks15SecondsOff(t *testing.T) {
	scenarios.SkipUnlessLong(t)
	t.Parallel()
	const memberCount, faultyCount, skew = 10, 3, 15 * time.Second
	for seed := range uint64(100) {
		config, s := scenarios.NewAttack(memberCount, faultyCount)
		random := rand.New(rand.NewPCG(seed, 0))
		config.Seed = seed
		config.Rounds = 8
		config.MaxClockOffset = skew
		for range memberCount {
			config.ClockOffsets = append(config.ClockOffsets, time.Duration(random.IntN(3)-1)*skew)
		}

		s.IsDelivered = func(int, int, *wire.Message) bool { return false }
		s.OnStart = func() {
			for at := time.Duration(0); at < config.GetSampleTime(config.Rounds); at += 2 * time.Second {
				s.Schedule(at+time.Duration(random.Int64N(int64(2*time.Second))), func() { s.SendRandomTicks(random) })
			}
		}

		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			result := scenarios.RunAttack(t, config)
			for round := uint64(1); round <= config.Rounds; round++ {
				require.NotNil(t, result.FindRound(round), "round %d is skipped", round)
				require.False(t, result.FindRound(round).HasNoPrice(), "round %d", round)
			}
		})
	}
}

package pacing_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// No member is Byzantine. Three of ten have crashed, and four clocks are an hour ahead while round 2 is published.
// The three correct clocks are too few for a tick amplification, so round 3 needs a tick of the corrected ones.
func TestClockErrorAtPublicationEndsWithItsCorrection(t *testing.T) {
	config := sim.NewConfig(10)
	config.Faults = []sim.Fault{
		{At: scenarios.Period / 2, Nodes: sim.ListNodes(7, 10), Effect: sim.Crash{}},
		{At: 2*scenarios.Period + 200*time.Millisecond, Duration: 10 * time.Second, Nodes: sim.ListNodes(0, 4),
			Effect: sim.ClockStep{Min: time.Hour, Max: time.Hour}},
	}
	require.NotNil(t, scenarios.RunAttack(t, &config).FindRound(3))
}

// Each honest clock is 15 s ahead or behind, or exact, which spans several periods. The faulty members claim a random tick and
// clock to each honest member, a few times per period. They send nothing else, so the quorum needs every honest member.
func TestSelectiveTicksSkipNoRoundAtShortPeriods(t *testing.T) {
	t.Parallel()
	seedCount := uint64(3)
	if *scenarios.IsLong {
		seedCount = 40
	}
	for _, test := range [][2]time.Duration{
		{3 * time.Second, 0}, {10 * time.Second, 0}, {3 * time.Second, 2 * scenarios.ClockLag}, {10 * time.Second, 2 * scenarios.ClockLag},
	} {
		shortPeriod, attackAt := test[0], test[1]
		for seed := range seedCount {
			t.Run(fmt.Sprintf("period %v from %v seed %d", shortPeriod, attackAt, seed), func(t *testing.T) {
				t.Parallel()
				result := scenarios.RunAttack(t, newShortPeriodAttackFrom(attackAt, shortPeriod, seed))

				// The fast clocks are past round 1 when the network starts.
				const firstCheckedIndex = 1
				require.Greater(t, len(result.Rounds), 10)
				for _, published := range result.Rounds[firstCheckedIndex:] {
					header := published.Round.Header
					require.Equal(t, header.PreviousRound+1, header.Round, "a round is skipped")
					require.False(t, published.HasNoPrice(), "round %d", header.Round)
				}
			})
		}
	}
}

// newShortPeriodAttack starts once the chain has passed the first tick of every member, which knew no other clock at its start.
func newShortPeriodAttack(shortPeriod time.Duration, seed uint64) *sim.Config {
	return newShortPeriodAttackFrom(2*scenarios.ClockLag, shortPeriod, seed)
}

func newShortPeriodAttackFrom(attackAt, shortPeriod time.Duration, seed uint64) *sim.Config {
	const memberCount, faultyCount, skew = 10, 3, 15 * time.Second
	config, s := scenarios.NewAttack(memberCount, faultyCount)
	random := rand.New(rand.NewPCG(seed, 0))
	config.Seed = seed
	config.Period = shortPeriod
	config.Rounds = 30
	config.Liveness = sim.LivenessNone
	config.MaxClockOffset = skew
	for range memberCount {
		config.ClockOffsets = append(config.ClockOffsets, time.Duration(random.IntN(3)-1)*skew)
	}

	sendRandomStatuses := func() {
		for _, to := range s.ListHonestNodes() {
			tickedAt := max(s.Now()+time.Duration(random.Int64N(int64(4*skew)))-2*skew, 0)
			wall := s.Now() + time.Duration(random.Int64N(int64(4*skew))) - 2*skew
			status := &wire.Status{Tick: uint64(tickedAt / shortPeriod), WallTimeMs: s.Result().Genesis.GenesisTimeMs + wall.Milliseconds()}
			for _, from := range s.Faulty {
				s.Send(from, to, &wire.Message{Body: &wire.Message_Status{Status: status}})
			}
		}
	}
	s.IsDelivered = func(int, int, *wire.Message) bool { return false }
	s.OnStart = func() {
		interval := shortPeriod / 4
		for at := attackAt; at < config.GetSampleTime(config.Rounds); at += interval {
			s.Schedule(at+time.Duration(random.Int64N(int64(interval))), sendRandomStatuses)
		}
	}
	return config
}

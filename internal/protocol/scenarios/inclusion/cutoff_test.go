package inclusion_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/scenarios"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// checkUnpricedRoundsAreTimely has every clock ClockLag behind, and node 0 without sources, so every pair needs a faulty member.
// absentCount of those never commit, and the others withhold their reveals.
func checkUnpricedRoundsAreTimely(t *testing.T, clockLag time.Duration, absentCount int) (violation error) {
	t.Helper()
	config, s := scenarios.NewAttack(10, 3)
	config.Rounds, config.Liveness = 5, sim.LivenessNone
	config.MaxClockOffset, config.ClockOffsets = clockLag, slices.Repeat([]time.Duration{-clockLag}, 10)
	config.Faults = []sim.Fault{{Nodes: []int{0}, Effect: sim.SourceOutage{Pairs: []int{0, 1}}}}
	s.IsDelivered = func(from, _ int, message *wire.Message) bool {
		if scenarios.IsCommitOf(from, message) {
			return slices.Contains(s.Faulty[absentCount:], from)
		}
		return message.GetStatus() != nil || message.GetFenceRequest() != 0
	}

	result := scenarios.RunAttack(t, config)
	require.GreaterOrEqual(t, len(result.Rounds), 3)
	for _, published := range result.Rounds {
		header := published.Round.Header
		require.True(t, published.HasNoPrice())
		require.Equal(t, 10-absentCount, header.Sealed.Count())
		violation = errors.Join(violation,
			scenarios.CheckDuration(fmt.Sprint("the age of round ", header.Round), scenarios.GetPriceAge(&published), scenarios.Period))
	}
	return violation
}

func TestWithheldRevealsOfMostPairsMissNoDeadlineWithSlowClocks(t *testing.T) {
	require.NoError(t, checkUnpricedRoundsAreTimely(t, 15*time.Second, 0))
}

func TestWaitsForCommitsAndRevealsDoNotAddUp(t *testing.T) {
	require.NoError(t, checkUnpricedRoundsAreTimely(t, 13*time.Second, 2))
}

func TestWaitsForCommitsAndRevealsMissNoDeadlineAtTheLargestSkew(t *testing.T) {
	require.NoError(t, checkUnpricedRoundsAreTimely(t, 15*time.Second, 2))
}

// In round 3, node 8 pauses before its commit, and nodes 6 and 7 for 12 s before their reveals. Node 9 has no sources.
// Nodes 0 and 1 lack outagePairs in rounds 1 and 2, in which node 8 pauses too.
func checkPausedRevealsCount(t *testing.T, outagePairs []int) error {
	t.Helper()
	config := sim.NewConfig(10)
	config.Rounds, config.Liveness, config.GetDelay = 3, sim.LivenessNone, sim.NewUniformDelay(50*time.Millisecond)
	config.Faults = []sim.Fault{
		{Nodes: []int{9}, Effect: sim.SourceOutage{Pairs: []int{0, 1}}},
		{Duration: 5 * scenarios.Period / 2, Nodes: []int{0, 1}, Effect: sim.SourceOutage{Pairs: outagePairs}},
		{At: 3*scenarios.Period - time.Second, Duration: 12 * time.Second, Nodes: []int{6, 7},
			Effect: sim.Pause{Trigger: sim.Trigger{After: sim.ClassFinalize}}},
	}
	for round := uint64(1); round <= config.Rounds; round++ {
		config.Faults = append(config.Faults, sim.Fault{At: config.GetSampleTime(round) - 100*time.Millisecond,
			Duration: 14 * time.Second, Nodes: []int{8}, Effect: sim.Pause{}})
	}
	config.Rounds++
	result := scenarios.RunAttack(t, &config)
	require.True(t, result.FindRound(2).HasNoPrice())
	require.Less(t, result.FindRound(3).StoredAt[0], config.GetSampleTime(4), "round 3 must meet its deadline")
	scenarios.RequirePricedRounds(t, result, 4, 4)
	if result.FindRound(3).HasNoPrice() {
		return errors.New("round 3 has no price")
	}
	return nil
}

func TestCutoffOutlastsAPauseAfterThePairGrace(t *testing.T) {
	require.NoError(t, checkPausedRevealsCount(t, []int{0}))
}

func TestKnownCutoffEndsBeforeAPauseAfterExclusions(t *testing.T) {
	knownbug.ExpectFailure(t, "CO120", checkPausedRevealsCount(t, []int{0, 1}))
}

// Pair 0 needs node 8 or 9, whose slow links in rounds 1 and 2 raise the pair grace to its limit. In round 3, node 8 pauses
// before its commit, and nodes 6, 7 and 9 before their reveals. No quorum runs until pauseDuration after the seal.
// It returns the age at which node 0 stores round 3.
func measureRoundWithPauses(t *testing.T, clockLag, pauseDuration time.Duration) time.Duration {
	t.Helper()
	config := sim.NewConfig(10)
	config.Rounds, config.Liveness, config.GetDelay = 3, sim.LivenessNone, sim.NewUniformDelay(50*time.Millisecond)
	config.MaxClockOffset, config.ClockOffsets = clockLag, slices.Repeat([]time.Duration{-clockLag}, 10)
	pauseAt, revealPause := 3*scenarios.Period+clockLag-time.Second, sim.Pause{Trigger: sim.Trigger{After: sim.ClassFinalize}}
	config.Faults = []sim.Fault{
		{Nodes: []int{0, 1}, Effect: sim.SourceOutage{Pairs: []int{0}}},
		{At: scenarios.Period, Duration: 2 * scenarios.Period, Nodes: []int{8, 9}, Effect: sim.SlowLinks{Delay: 1400 * time.Millisecond}},
		{At: pauseAt, Duration: 12 * time.Second, Nodes: []int{8}, Effect: sim.Pause{}},
		{At: pauseAt, Duration: pauseDuration, Nodes: []int{6, 7}, Effect: revealPause},
		{At: pauseAt, Duration: 16 * time.Second, Nodes: []int{9}, Effect: revealPause},
	}
	published := scenarios.RunAttack(t, &config).FindRound(3)
	require.True(t, published.Round.Results[1].IsPriced())
	return published.StoredAt[0] - config.GetSampleTime(3)
}

func TestPairGraceForRevealsEndsAtTheCutoff(t *testing.T) {
	require.LessOrEqual(t, measureRoundWithPauses(t, 12*time.Second, 12*time.Second), scenarios.Period)
}

func TestPairGraceAndCutoffMissNoDeadlineAtTheLargestSkew(t *testing.T) {
	require.LessOrEqual(t, measureRoundWithPauses(t, 15*time.Second, 10*time.Second), scenarios.Period)
}

// The quorum returns 0.4 s after the deadline.
func TestKnownPairGraceAndCutoffMissTheDeadlineAtTheLargestSkew(t *testing.T) {
	age := measureRoundWithPauses(t, 15*time.Second, 12*time.Second)
	knownbug.ExpectAtMost(t, "CO130", "the age of round 3", age, 32200*time.Millisecond)
	knownbug.ExpectFailure(t, "CO130", scenarios.CheckDuration("the age of round 3", age, scenarios.Period))
}

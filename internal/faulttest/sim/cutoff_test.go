package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// checkUnpricedRoundsAreTimely has every clock clockLag behind, and node 0 without sources, so every pair needs a faulty member.
// absentCount of those never commit, and the others withhold their reveals.
func checkUnpricedRoundsAreTimely(t *testing.T, clockLag time.Duration, absentCount int) (violation error) {
	t.Helper()
	config, s := newAttack(10, 3)
	config.Rounds, config.Liveness = 5, sim.LivenessNone
	config.MaxClockOffset, config.ClockOffsets = clockLag, slices.Repeat([]time.Duration{-clockLag}, 10)
	config.Faults = []sim.Fault{{Nodes: []int{0}, Effect: sim.SourceOutage{Pairs: []int{0, 1}}}}
	s.isDelivered = func(from, _ int, message *wire.Message) bool {
		if isCommitOf(from, message) {
			return slices.Contains(s.faulty[absentCount:], from)
		}
		return message.GetStatus() != nil || message.GetFenceRequest() != 0
	}

	result := runAttack(t, config)
	require.GreaterOrEqual(t, len(result.Rounds), 3)
	for _, published := range result.Rounds {
		header := published.Round.Header
		require.True(t, published.HasNoPrice())
		require.Equal(t, 10-absentCount, header.Sealed.Count())
		violation = errors.Join(violation, checkDuration(fmt.Sprint("the age of round ", header.Round), getPriceAge(&published), period))
	}
	return violation
}

func TestWithheldRevealsOfMostPairsMissNoDeadlineWithSlowClocks(t *testing.T) {
	require.NoError(t, checkUnpricedRoundsAreTimely(t, 15*time.Second, 0))
}

func TestWaitsForCommitsAndRevealsDoNotAddUp(t *testing.T) {
	require.NoError(t, checkUnpricedRoundsAreTimely(t, 13*time.Second, 2))
}

func TestKnownWaitsForCommitsAndRevealsMissTheDeadlineAtTheLargestSkew(t *testing.T) {
	knownbug.ExpectFailure(t, "CO100", checkUnpricedRoundsAreTimely(t, 15*time.Second, 2))
}

// In round 3, node 8 pauses before its commit, and nodes 6 and 7 for 12 s before their reveals. Node 9 has no sources.
// Nodes 0 and 1 lack outagePairs in rounds 1 and 2, in which node 8 pauses too.
func checkPausedRevealsCount(t *testing.T, outagePairs []int) error {
	t.Helper()
	config := sim.NewConfig(10)
	config.Rounds, config.Liveness, config.GetDelay = 3, sim.LivenessNone, sim.NewUniformDelay(50*time.Millisecond)
	config.Faults = []sim.Fault{
		{Nodes: []int{9}, Effect: sim.SourceOutage{Pairs: []int{0, 1}}},
		{Duration: 5 * period / 2, Nodes: []int{0, 1}, Effect: sim.SourceOutage{Pairs: outagePairs}},
		{At: 3*period - time.Second, Duration: 12 * time.Second, Nodes: []int{6, 7},
			Effect: sim.Pause{Trigger: sim.Trigger{After: sim.ClassFinalize}}},
	}
	for round := uint64(1); round <= config.Rounds; round++ {
		config.Faults = append(config.Faults, sim.Fault{At: config.GetSampleTime(round) - 100*time.Millisecond,
			Duration: 14 * time.Second, Nodes: []int{8}, Effect: sim.Pause{}})
	}
	result := runAttack(t, &config)
	require.True(t, result.FindRound(2).HasNoPrice())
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
// before its commit, and nodes 6, 7 and 9 before their reveals.
func checkRoundWithPausesIsTimely(t *testing.T, clockLag time.Duration) error {
	t.Helper()
	config := sim.NewConfig(10)
	config.Rounds, config.Liveness, config.GetDelay = 3, sim.LivenessNone, sim.NewUniformDelay(50*time.Millisecond)
	config.MaxClockOffset, config.ClockOffsets = clockLag, slices.Repeat([]time.Duration{-clockLag}, 10)
	pauseAt, revealPause := 3*period+clockLag-time.Second, sim.Pause{Trigger: sim.Trigger{After: sim.ClassFinalize}}
	config.Faults = []sim.Fault{
		{Nodes: []int{0, 1}, Effect: sim.SourceOutage{Pairs: []int{0}}},
		{At: period, Duration: 2 * period, Nodes: []int{8, 9}, Effect: sim.SlowLinks{Delay: 1400 * time.Millisecond}},
		{At: pauseAt, Duration: 12 * time.Second, Nodes: []int{8}, Effect: sim.Pause{}},
		{At: pauseAt, Duration: 12 * time.Second, Nodes: []int{6, 7}, Effect: revealPause},
		{At: pauseAt, Duration: 16 * time.Second, Nodes: []int{9}, Effect: revealPause},
	}
	published := runAttack(t, &config).FindRound(3)
	require.True(t, published.Round.Results[1].IsPriced())
	return checkDuration("the age of round 3", published.StoredAt[0]-config.GetSampleTime(3), period)
}

func TestPairGraceForRevealsEndsAtTheCutoff(t *testing.T) {
	require.NoError(t, checkRoundWithPausesIsTimely(t, 12*time.Second))
}

func TestKnownPairGraceAndCutoffMissTheDeadlineAtTheLargestSkew(t *testing.T) {
	knownbug.ExpectFailure(t, "CO130", checkRoundWithPausesIsTimely(t, 15*time.Second))
}

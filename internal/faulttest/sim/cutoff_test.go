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
		return message.GetStatus() != nil || message.GetRecoveryRequest() != 0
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

package sync_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// Node 1 is paused during a restart, whose first round every peer has pruned when it resumes.
func TestKnownMemberBehindAPrunedRestartMissesARound(t *testing.T) {
	t.Parallel()
	result, err := sim.Run(sim.Generate(sim.FirstRetentionSeed+91003862, 0))
	require.NoError(t, err)
	var violation error
	if result.Violation != nil {
		require.Equal(t, sim.InvariantInclusion, result.Violation.Invariant)
		violation = result.Violation
	}
	knownbug.ExpectFailure(t, "CO1194", violation)
	storedAt := result.FindRound(9).StoredAt[1]
	require.Greater(t, storedAt, result.StableAt)
	knownbug.ExpectAtMost(t, "CO1194", "the duration of the catch-up", storedAt-result.StableAt, 16*time.Second)
}

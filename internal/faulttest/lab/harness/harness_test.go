package harness

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
)

// A member that caught up on a round has no reveals, and five rounds of this scenario had only such auditors.
func TestAuditorsOfARoundRanInIt(t *testing.T) {
	text, err := os.ReadFile("../../../../scenarios/production-catch-up.toml")
	require.NoError(t, err)
	plan, err := scenario.Parse(text)
	require.NoError(t, err)
	crash := plan.Occurrences[0]

	h := &harness{Options: Options{Plan: plan, Hosts: make([]string, plan.ValidatorCount())}}
	for _, round := range []uint64{5, 100, 300} {
		var auditors []int
		for h.HostIndex = range h.Hosts {
			if len(h.selectOwnRounds([]uint64{round})) > 0 {
				auditors = append(auditors, h.HostIndex)
			}
		}
		require.Len(t, auditors, auditorCount)
		require.False(t, slices.ContainsFunc(auditors, crash.Selects), "round %d has the auditors %v", round, auditors)
	}
}

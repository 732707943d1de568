package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/home/admin"
)

func TestStopNeedsAQuorumAndAtMostTheAllowedLostPairs(t *testing.T) {
	require.NoError(t, checkStopImpact(&admin.StopImpact{}, stopLimits{}))
	impact := &admin.StopImpact{
		Round: 7, LostPairs: []string{"A-B", "C-D"}, UncertainPairs: []string{"E-F"}, UnreadyMembers: []string{"bob"},
	}
	sufficient := stopLimits{maxLostPairs: 2, maxUncertainPairs: 1}
	require.NoError(t, checkStopImpact(impact, sufficient))
	for _, limits := range []stopLimits{{maxLostPairs: 1, maxUncertainPairs: 9}, {maxLostPairs: 9}} {
		require.EqualError(t, checkStopImpact(impact, limits), "by round 7, 2 of the pairs would lose their bounds (A-B, C-D), "+
			"and 1 of the pairs would lose only their firm price (E-F); absent, fenced or just restarted: bob")
	}
	impact.SpareWeight = -3
	require.ErrorContains(t, checkStopImpact(impact, sufficient), "a quorum would need weight 3 more")
}

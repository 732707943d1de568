package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/home/admin"
)

func TestStopNeedsAQuorumAndAtMostTheAllowedLostPairs(t *testing.T) {
	require.NoError(t, checkStopImpact(&admin.StopImpact{}, 0))
	impact := &admin.StopImpact{Round: 7, LostPairs: []string{"A-B", "C-D"}, UnreadyMembers: []string{"bob"}}
	require.NoError(t, checkStopImpact(impact, 2))
	require.EqualError(t, checkStopImpact(impact, 1),
		"by round 7, 2 of the pairs would lose their price or bounds (A-B, C-D); absent, fenced or just restarted: bob")
	impact.SpareWeight = -3
	require.ErrorContains(t, checkStopImpact(impact, 2), "a quorum would need weight 3 more")
}

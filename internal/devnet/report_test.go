package devnet

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/home"
)

// A subscription spends one silence timeout on each paused endpoint before it tries the next.
func TestPausedRangeOfValidatorsHoldsFewEndpoints(t *testing.T) {
	const validatorCount, pausedCount = 120, 39
	manifest := new(Manifest)
	for id := range validatorCount {
		manifest.Nodes = append(manifest.Nodes, Node{ID: id, Role: home.RoleValidator, APIURL: strconv.Itoa(id)})
	}
	manifest.Nodes = append(manifest.Nodes, Node{ID: validatorCount, Role: home.RoleGateway, APIURL: "gateway"})
	endpoints := listEndpoints(manifest)
	require.Equal(t, "gateway", endpoints[0])
	for firstID := range validatorCount - pausedCount + 1 {
		paused := slices.DeleteFunc(slices.Clone(manifest.Nodes[firstID:firstID+pausedCount]), func(node Node) bool {
			return !slices.Contains(endpoints, node.APIURL)
		})
		require.LessOrEqual(t, len(paused), 3)
	}
}

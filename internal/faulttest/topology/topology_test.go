package topology

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRoundTripsAreSymmetric(t *testing.T) {
	for _, name := range []string{"lan", "wan5", "cities30"} {
		topology, err := Find(name)
		require.NoError(t, err)
		for a := range topology.Regions {
			for b := range topology.Regions {
				assert.Equal(t, topology.GetRoundTrip(a, b), topology.GetRoundTrip(b, a), "%s: %d and %d", name, a, b)
			}
		}
	}
	_, err := Find("wan6")
	assert.ErrorContains(t, err, `"wan6"`)
}

func TestCitiesHaveFewNeighbors(t *testing.T) {
	const ashburn, london, singapore = 0, 4, 5
	assert.InDelta(t, 90, Cities30.GetRoundTrip(ashburn, london).Milliseconds(), 2)
	assert.InDelta(t, 235, Cities30.GetRoundTrip(ashburn, singapore).Milliseconds(), 2)
	for node := range 120 {
		neighborCount := 0
		for peer := range 120 {
			if peer != node && Cities30.GetRoundTrip(node, peer) <= 8*time.Millisecond {
				neighborCount++
			}
		}
		assert.LessOrEqual(t, neighborCount, 11, "node %d", node)
	}
}

package devnet

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/home"
)

func TestUpstreamsSurviveTheLossOfARegionOrOfHalfOfTheIDs(t *testing.T) {
	manifest := new(Manifest)
	for validatorCount := 1; validatorCount <= 300; validatorCount++ {
		manifest.Nodes = append(manifest.Nodes, Node{Role: home.RoleValidator, APIURL: strconv.Itoa(validatorCount - 1)})
		if validatorCount < 4 {
			continue
		}
		for offset := range 4 {
			var ids []int
			for _, url := range manifest.selectUpstreams(offset) {
				id, err := strconv.Atoi(url)
				require.NoError(t, err)
				ids = append(ids, id)
			}
			slices.Sort(ids)
			require.Len(t, slices.Compact(ids), min(upstreamCount, validatorCount))
			require.GreaterOrEqual(t, ids[len(ids)-1]-ids[0], validatorCount/2, "%d validators", validatorCount)

			for regionCount := 2; regionCount <= upstreamCount; regionCount++ {
				regions := map[int]bool{}
				for _, id := range ids {
					regions[id%regionCount] = true
				}
				require.Greater(t, len(regions), 1, "%d validators in %d regions", validatorCount, regionCount)
				if validatorCount%regionCount == 0 {
					require.Len(t, regions, regionCount)
				}
			}
		}
	}
}

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogOfASlowLinkDrainsAtTheRestoredBandwidth(t *testing.T) {
	const bytesPerMbit = 125_000
	for name, test := range map[string]struct {
		limit          bandwidth
		expectedEndsMs []int64
	}{
		"permanent":              {bandwidth{mbit: 1}, []int64{2000, 4000, 6000}},
		"restored to 100 Mbit/s": {bandwidth{mbit: 1, nextMbit: 100, endAt: 3 * time.Second}, []int64{2000, 3010, 3030}},
		"restored to unlimited":  {bandwidth{mbit: 1, endAt: 3 * time.Second}, []int64{2000, 3000, 3000}},
	} {
		var queue shaper
		for index, expectedEndMs := range test.expectedEndsMs {
			end := queue.reserveBandwidth(0, 2*bytesPerMbit, test.limit, true)
			require.Equal(t, expectedEndMs, end.Milliseconds(), "%s, message %d", name, index)
		}
	}
}

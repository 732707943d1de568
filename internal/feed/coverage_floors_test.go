package feed_test

import (
	"fmt"
	"testing"

	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// The floors that these functions check count every abstention, also those that safetyModel excuses.

// expectShareBelowFloor marks a priced share below minShare as an expected failure.
func expectShareBelowFloor(t *testing.T, result *accuracy, minShare float64) {
	t.Helper()
	var violation error
	if share := result.getOverallPricedShare(); share < minShare {
		violation = fmt.Errorf("%.2f%% of all results are priced, expected at least %.2f%%", 100*share, 100*minShare)
	}
	knownbug.ExpectFailure(t, "KE22", violation)
}

// expectExcessAbstentions marks an abstentionCount above maxCount as an expected failure.
func expectExcessAbstentions(t *testing.T, bugID string, abstentionCount, maxCount int) {
	t.Helper()
	var violation error
	if abstentionCount > maxCount {
		violation = fmt.Errorf("%d reports are abstentions, expected at most %d", abstentionCount, maxCount)
	}
	knownbug.ExpectFailure(t, bugID, violation)
}

func (a *accuracy) getOverallPricedShare() float64 {
	return a.getPricedShare() * (1 - a.getUnsafeShare())
}

package feed

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// ExpectShareBelowTarget marks a share of firm prices below targetShare as an expected failure, and fails below minShare.
func ExpectShareBelowTarget(t *testing.T, bugID string, share, targetShare, minShare float64) {
	t.Helper()
	var violation error
	if share < targetShare {
		violation = fmt.Errorf("%.2f%% of the results are firm, expected at least %.2f%%", 100*share, 100*targetShare)
	}
	knownbug.ExpectFailure(t, bugID, violation)
	assert.GreaterOrEqual(t, share, minShare, "%s has become worse", bugID)
}

// ExpectExcessAbstentions marks over targetCount reports without a firm price as an expected failure, and fails above maxCount.
func ExpectExcessAbstentions(t *testing.T, bugID string, count, targetCount, maxCount int) {
	t.Helper()
	var violation error
	if count > targetCount {
		violation = fmt.Errorf("%d reports have no firm price, expected at most %d", count, targetCount)
	}
	knownbug.ExpectFailure(t, bugID, violation)
	assert.LessOrEqual(t, count, maxCount, "%s has become worse", bugID)
}

package feed

import (
	"fmt"
	"testing"
	"time"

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
	knownbug.ExpectAtMost(t, bugID, "the share without a firm price", 1-share, 1-minShare)
}

// ExpectExcessAbstentions marks over targetCount reports without a firm price as an expected failure, and fails above maxCount.
func ExpectExcessAbstentions(t *testing.T, bugID string, count, targetCount, maxCount int) {
	t.Helper()
	var violation error
	if count > targetCount {
		violation = fmt.Errorf("%d reports have no firm price, expected at most %d", count, targetCount)
	}
	knownbug.ExpectFailure(t, bugID, violation)
	knownbug.ExpectAtMost(t, bugID, "the number of reports without a firm price", count, maxCount)
}

// expectOnlyBounds marks the lack of a firm price at elapsed as an expected failure, and requires bounds around 100.
func (s *scriptedTest) expectOnlyBounds(bugID string, elapsed time.Duration, maxWidthBps float64) {
	s.t.Helper()
	knownbug.ExpectFailure(s.t, bugID, findAbstention(s.sampleUntil(elapsed)))
	requireBounds(s.t, s.feed, 100, maxWidthBps)
}

// Package knownbug marks the tests of open bugs as expected failures. journal/bugs.md lists those bugs.
package knownbug

import (
	"cmp"
	"testing"
)

// ExpectFailure passes while the bug shows, and fails once it no longer does. The test runs its whole case first, and
// violation is the broken promise that it observed, or nil. Errors of the test's setup must fail the test directly.
// ExpectFailure accepts any violation, so the test must also assert how bad the result may be, usually with ExpectAtMost.
func ExpectFailure(t testing.TB, bugID string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("%s no longer shows: make this a regression test, and update README.md and journal/bugs.md", bugID)
		return
	}
	t.Logf("expected failure %s: %v", bugID, violation)
}

// ExpectAtMost fails if actual, the named measure of the bug's damage, exceeds limit. limit is the present value with a small
// margin, or what docs/known-issues.md states.
func ExpectAtMost[T cmp.Ordered](t testing.TB, bugID, measure string, actual, limit T) {
	t.Helper()
	if actual > limit {
		t.Errorf("%s has worsened: %s is %v, expected at most %v", bugID, measure, actual, limit)
		return
	}
	t.Logf("bound of %s: %s is %v, the limit is %v", bugID, measure, actual, limit)
}

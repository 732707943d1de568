// Package knownbug marks the tests of open bugs as expected failures. journal/bugs.md lists those bugs.
package knownbug

import "testing"

// ExpectFailure passes while the bug shows, and fails once it no longer does. The test runs its whole case first, and
// violation is the broken promise that it observed, or nil. Errors of the test's setup must fail the test directly.
func ExpectFailure(t testing.TB, bugID string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("%s no longer shows: make this a regression test, and update README.md and journal/bugs.md", bugID)
		return
	}
	t.Logf("expected failure %s: %v", bugID, violation)
}

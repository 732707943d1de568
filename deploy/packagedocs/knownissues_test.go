package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// listBugIDs returns the IDs in the first cell of each table row of the page at path, up to the heading end.
func listBugIDs(t *testing.T, path, end string) (ids []string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	page, _, _ := strings.Cut(string(content), end)
	for _, cell := range regexp.MustCompile(`(?m)^\| \[?([^|\]]+)`).FindAllStringSubmatch(page, -1) {
		ids = append(ids, regexp.MustCompile(`[A-Z]{2}\d+[a-z]?`).FindAllString(cell[1], -1)...)
	}
	require.NotEmpty(t, ids)
	return ids
}

func TestManualListsExactlyTheOpenBugs(t *testing.T) {
	assert.ElementsMatch(t, listBugIDs(t, "../../journal/bugs.md", "\n## Assumptions"), listBugIDs(t, "../../docs/known-issues.md", "\x00"))
}

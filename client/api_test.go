package client_test

import (
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// A caller cannot name a type of an internal package, so no exported declaration may use one.
func TestPublicPackagesExposeNoInternalType(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{".", "../chain", "../evm", "../api/schema"} {
		imports, err := exec.Command("go", "list", "-f", `{{join .Imports "\n"}}`, directory).Output()
		require.NoError(t, err)
		declarations, err := exec.Command("go", "doc", "-all", directory).Output()
		require.NoError(t, err)
		for _, match := range regexp.MustCompile(`(?m)/internal/(?:.*/)?(\w+)$`).FindAllSubmatch(imports, -1) {
			require.NotRegexp(t, `\b`+string(match[1])+`\.[A-Z]`, string(declarations), directory)
		}
	}
}

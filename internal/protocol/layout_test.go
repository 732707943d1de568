package protocol

import (
	"go/build"
	"path"
	"testing"

	"github.com/stretchr/testify/require"
)

// Without time, timer and peers, no clock, round trip or peer classification can reach a safety rule.
func TestSafetyPackagesImportNoClockAndNoPolicy(t *testing.T) {
	allowed := []string{"bytes", "cmp", "errors", "fmt", "maps", "math", "slices", "sync", "chain", "wire", "pool", "consensus", "restart",
		"absence", "votelog", "sha256"}
	directories := []string{"signing", "consensus", "pool", "absence", "restart", "blocksync/verification", "../migration/votelog"}
	for _, directory := range directories {
		safety, err := build.ImportDir(directory, 0)
		require.NoError(t, err)
		for _, imported := range safety.Imports {
			require.Contains(t, allowed, path.Base(imported), "package %s", directory)
		}
	}
}

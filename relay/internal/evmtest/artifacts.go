// Package evmtest runs contracts for tests, in this process or on anvil. It needs the tools that `make test-contracts` installs.
package evmtest

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/relay/internal/contract"
)

// GetRepositoryPath returns the absolute form of a path in the repository.
func GetRepositoryPath(path string) string {
	_, file, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(file), "../../..", path)
}

// ReadBuiltFile returns a file that `make test-contracts` builds or installs under contracts/.
func ReadBuiltFile(t testing.TB, path string) []byte {
	data, err := os.ReadFile(GetRepositoryPath("contracts/" + path))
	require.NoError(t, err, "run `make test-contracts`, which installs and compiles the contracts")
	return data
}

// LoadFixture returns a contract of contracts/test.
func LoadFixture(t testing.TB, name string) *contract.Artifact {
	return contract.MustParseArtifact(ReadBuiltFile(t, "build/"+name+".json"))
}

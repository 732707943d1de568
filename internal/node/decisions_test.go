package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/home/admin"
)

type memorySignerFiles map[string][]byte

func (f memorySignerFiles) ReadFile(name string) ([]byte, error) { return f[name], nil }

func (f memorySignerFiles) WriteFile(name string, content []byte) error {
	f[name] = content
	return nil
}

func TestFirstSessionOfAnEmptySignerDecidesTheApprovals(t *testing.T) {
	for _, isPrimaryFirst := range []bool{true, false} {
		primary, standby, files := t.TempDir(), t.TempDir(), memorySignerFiles{}
		getPath := func(homeDirectory string) string {
			return filepath.Join(admin.GetDirectory(homeDirectory), "approvals.json")
		}
		require.NoError(t, os.MkdirAll(admin.GetDirectory(primary), 0o700))
		require.NoError(t, os.MkdirAll(admin.GetDirectory(standby), 0o700))
		require.NoError(t, os.WriteFile(getPath(primary), []byte("{}"), 0o600))

		order := []string{standby, primary, standby}
		if isPrimaryFirst {
			order = []string{primary, standby, primary}
		}
		for _, homeDirectory := range order {
			require.NoError(t, fetchDecisionFiles(files, homeDirectory))
			if isPrimaryFirst {
				require.FileExists(t, getPath(homeDirectory))
			} else {
				require.NoFileExists(t, getPath(homeDirectory))
			}
		}
	}
}

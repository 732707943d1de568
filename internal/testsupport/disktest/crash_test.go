package disktest

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPowerLossKeepsOnlySyncedEntriesAndContents(t *testing.T) {
	root := t.TempDir()
	recorder, err := NewRecorder(root)
	require.NoError(t, err)
	defer recorder.Close()
	directory, err := os.Open(root)
	require.NoError(t, err)
	defer directory.Close()
	file, err := os.Create(filepath.Join(root, "file"))
	require.NoError(t, err)
	defer file.Close()

	require.NoError(t, recorder.WriteSynced(file, []byte("first"), 0))
	require.NoError(t, recorder.Sync(directory))
	require.NoError(t, recorder.WriteSynced(file, []byte("second"), 0))
	points, err := recorder.TakeCrashPoints()
	require.NoError(t, err)

	for survivalProbability, expected := range map[float64][]string{
		0: {"", "", "first", "second"}, 1: {"first", "first", "second", "second"},
	} {
		var contents []string
		for _, point := range points {
			image := t.TempDir()
			require.NoError(t, point.WriteImage(image, survivalProbability, rand.New(rand.NewPCG(1, 1))))
			content, _ := os.ReadFile(filepath.Join(image, "file"))
			contents = append(contents, string(content))
		}
		require.Equal(t, expected, contents)
	}
}

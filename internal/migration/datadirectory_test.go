package migration

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func createDirectory(t *testing.T, files map[string]string) string {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "rounds"), 0o700))
	for name, content := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return directory
}

func TestCheckpointsAreMergedFromTheNamesAndTheList(t *testing.T) {
	directory := createDirectory(t, map[string]string{
		"rounds/checkpoint-10-12-ab": "", "rounds/checkpoint-1-1-ab": "", "rounds/checkpoint-4-5-ab": "", "rounds/4-4096": "",
		"checkpoint-markers": `["checkpoint-7-9-ab", "checkpoint-4-5-ab"]`, "early-arrival": `{"at":"2026-01-01T00:00:00Z"}`,
	})
	markers, err := ReadMarkers(directory, os.ReadFile)
	require.NoError(t, err)
	require.Equal(t, []Checkpoint{{4, 5}, {7, 9}, {10, 12}}, markers.Checkpoints)
	require.JSONEq(t, `{"at":"2026-01-01T00:00:00Z"}`, string(markers.EarlyArrival))
}

func TestDamagedListLeavesTheCheckpointsOfTheNames(t *testing.T) {
	directory := createDirectory(t, map[string]string{"rounds/checkpoint-4-5-ab": "", "checkpoint-markers": `["checkpoint-7-9-ab", 1]`})
	markers, err := ReadMarkers(directory, os.ReadFile)
	require.NoError(t, err)
	require.Equal(t, Markers{Checkpoints: []Checkpoint{{4, 5}}}, markers)
}

func TestOnlyObsoleteFilesAreRemoved(t *testing.T) {
	directory := createDirectory(t, map[string]string{
		"proofs-1.index": "", "linked-history": "", "proofs-2.index": "", "early-arrival": "",
	})
	require.NoError(t, RemoveObsoleteFiles(directory))
	remaining, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	require.Equal(t, []string{directory + "/early-arrival", directory + "/proofs-2.index", directory + "/rounds"}, remaining)
}

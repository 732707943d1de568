package home

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/store/disk"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// isLegacyLogPossibleBackup runs script in a stopped home whose used log has no identity file, and classifies that log.
func isLegacyLogPossibleBackup(t *testing.T, script string) bool {
	directory := t.TempDir()
	h := &Home{Directory: directory, DataDirectory: filepath.Join(directory, "data"), Key: chaintest.NewKey(0)}
	for _, name := range []string{KeyFileName, "backup.json"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(name), 0o600))
	}
	require.NoError(t, os.Mkdir(h.DataDirectory, 0o700))
	require.NoError(t, wal.Create(h.DataDirectory, []byte("start")))
	newestRoundTime := time.Now()

	// The delay exceeds the resolution of file times.
	command := exec.CommandContext(t.Context(), "sh", "-ec", "rm data/wal/identity*; sleep 0.05; "+script)
	command.Dir = directory
	require.NoError(t, command.Run())
	log, found, err := h.OpenLog()
	require.NoError(t, err)
	require.NoError(t, log.Close())
	require.False(t, found.IsLost)
	return found.IsPossibleBackup(newestRoundTime)
}

func TestLegacyLogWithALaterKeyFileIsAPossibleBackup(t *testing.T) {
	hasBirthTimes := disk.ReadBirthTimeNs(t.TempDir()) != 0
	for script, expected := range map[string]bool{
		"true":                    false,
		"chmod -R u+rw .":         false,
		"cp backup.json key.json": hasBirthTimes,
		"rm key.json; cp -p backup.json key.json":            hasBirthTimes,
		"cp backup.json key.json; date +%s > data/wal/moved": false,
	} {
		require.Equal(t, expected, isLegacyLogPossibleBackup(t, script), script)
	}
}

func TestKnownKeyWithOldFileTimesAdoptsALegacyLog(t *testing.T) {
	var violation error
	if !isLegacyLogPossibleBackup(t, "cp -p backup.json key.json") {
		violation = errors.New("the log of another key counts as an original")
	}
	knownbug.ExpectFailure(t, "OP234", violation)
}

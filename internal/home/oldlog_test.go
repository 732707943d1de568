package home

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/store/disk"
	"github.com/pico-markets/oracle/internal/store/wal"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// runLogSession opens the log as a node does, signs, and closes it.
func runLogSession(t *testing.T, home *Home) wal.Recovery {
	t.Helper()
	log, found, err := home.OpenLog()
	require.NoError(t, err)
	require.NoError(t, log.Reset([][]byte{[]byte("start"), []byte("vote")}))
	log.UpdateMirror()
	require.NoError(t, log.Close())
	return found
}

// saveFiles returns a function that writes the present content of paths back in place, as the rollback of a volume does.
func saveFiles(t *testing.T, paths ...string) (restore func()) {
	contents := map[string][]byte{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		contents[path] = content
	}
	return func() {
		for path, content := range contents {
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
}

func TestSnapshotOfTheDataDirectoryIsLost(t *testing.T) {
	home, err := Load(createHome(t, newValidatorConfig()))
	require.NoError(t, err)
	runLogSession(t, home)
	directory := filepath.Join(home.DataDirectory, "wal")
	restore := saveFiles(t, filepath.Join(directory, "slot-0"), filepath.Join(directory, "slot-1"), filepath.Join(directory, "watermark"))
	require.False(t, runLogSession(t, home).IsLost)

	restore()
	markers, err := filepath.Glob(filepath.Join(directory, "generation-*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(markers[0]))
	for range 2 {
		found := openLog(t, home)
		require.True(t, found.IsLost)
		require.Contains(t, found.Reason, "lacks votes that this home has cast")
	}
	require.True(t, runLogSession(t, home).IsLost)
	require.False(t, runLogSession(t, home).IsLost)
}

// The first start fails after it has opened the log. A volume with a copy of the data directory then hides that log.
func TestLogThatAVolumeHasHiddenIsLost(t *testing.T) {
	for _, isVolumeEmpty := range []bool{false, true} {
		home, err := Load(createHome(t, newValidatorConfig()))
		require.NoError(t, err)
		require.False(t, openLog(t, home).IsLost)
		hiddenDirectory := home.DataDirectory
		home.DataDirectory = t.TempDir()
		if !isVolumeEmpty {
			require.NoError(t, os.CopyFS(home.DataDirectory, os.DirFS(hiddenDirectory)))
		}
		require.Equal(t, isVolumeEmpty, runLogSession(t, home).IsLost)

		home.DataDirectory = hiddenDirectory
		require.True(t, openLog(t, home).IsLost, "isVolumeEmpty is %t", isVolumeEmpty)
	}
}

func TestOldOrDamagedWatermarkMirrorLosesNoLog(t *testing.T) {
	home, err := Load(createHome(t, newValidatorConfig()))
	require.NoError(t, err)
	runLogSession(t, home)
	mirrorPath := home.getMirrorPath()
	restore := saveFiles(t, mirrorPath)
	runLogSession(t, home)
	restore()
	require.False(t, runLogSession(t, home).IsLost, "earlier position")

	require.NoError(t, os.WriteFile(mirrorPath, []byte("damaged"), 0o600))
	require.False(t, runLogSession(t, home).IsLost, "damaged mirror")
}

func TestStandbyCopyFromBeforeTheLaunchIsLostAfterIt(t *testing.T) {
	home, err := Load(createHome(t, newValidatorConfig()))
	require.NoError(t, err)
	directory := t.TempDir()
	// The delays exceed the resolution of ctime.
	time.Sleep(50 * time.Millisecond)
	require.NoError(t, os.CopyFS(directory, os.DirFS(home.Directory)))
	time.Sleep(50 * time.Millisecond)
	home.Genesis.GenesisTimeMs += time.Now().UnixMilli() - home.Genesis.SampleTimeMs(1)
	require.False(t, runLogSession(t, home).IsLost)

	home.Directory, home.DataDirectory = directory, filepath.Join(directory, "data")
	require.True(t, openLog(t, home).IsLost)
}

func TestMirrorOfAnEarlierKeyLosesNoInitialLog(t *testing.T) {
	earlier, err := Load(createHome(t, newValidatorConfig()))
	require.NoError(t, err)
	runLogSession(t, earlier)

	home := *earlier
	home.Key = chaintest.NewKey(7)
	require.NoError(t, os.RemoveAll(home.DataDirectory))
	require.NoError(t, createInitialLog(home.DataDirectory, home.Key.PublicKey()))
	require.False(t, runLogSession(t, &home).IsLost)
}

// createLegacyHome returns a home with the unused log of a release that names no key.
func createLegacyHome(t *testing.T, timeToLaunch time.Duration) *Home {
	home, err := Load(createHome(t, newValidatorConfig()))
	require.NoError(t, err)
	require.NoError(t, wal.Remove(home.DataDirectory))
	require.NoError(t, wal.Create(home.DataDirectory))
	require.NoError(t, disk.RemoveBoundFile(filepath.Join(home.DataDirectory, "wal", "identity")))
	require.NoError(t, os.Remove(filepath.Join(home.DataDirectory, "wal", "watermark")))
	home.Genesis.GenesisTimeMs = time.Now().Add(timeToLaunch).UnixMilli()
	return home
}

func TestUnusedLegacyLogIsIntactOnlyBeforeRound1(t *testing.T) {
	for timeToLaunch, isLost := range map[time.Duration]bool{time.Hour: false, -time.Hour: true} {
		home := createLegacyHome(t, timeToLaunch)
		for range 2 {
			require.Equal(t, isLost, openLog(t, home).IsLost, "timeToLaunch is %s", timeToLaunch)
		}
	}
}

func TestKnownUnusedLegacyLogDoesNotMoveToTheConfiguredDataDirectory(t *testing.T) {
	home := createLegacyHome(t, time.Hour)
	home.DataDirectory = t.TempDir()
	var violation error
	if found := openLog(t, home); found.IsLost {
		violation = errors.New("a key that has never run cannot vote: " + found.Reason)
	}
	knownbug.ExpectFailure(t, "OP82", violation)
}

func TestKnownLateFirstStartOfALegacyHomeLosesItsLog(t *testing.T) {
	var violation error
	if found := openLog(t, createLegacyHome(t, -time.Hour)); found.IsLost {
		violation = errors.New("a key that has never run cannot vote: " + found.Reason)
	}
	knownbug.ExpectFailure(t, "OP73", violation)
}

func TestHomeThatIsCopiedBeforeTheLaunchIsNoPossibleBackup(t *testing.T) {
	home, err := Load(createHome(t, newValidatorConfig()))
	require.NoError(t, err)
	home.Genesis.GenesisTimeMs = time.Now().Add(time.Hour).UnixMilli()
	directory := t.TempDir()
	// The delay exceeds the resolution of ctime.
	time.Sleep(50 * time.Millisecond)
	require.NoError(t, os.CopyFS(directory, os.DirFS(home.Directory)))
	home.Directory, home.DataDirectory = directory, filepath.Join(directory, "data")
	for range 2 {
		found := openLog(t, home)
		require.True(t, found.IsRecreated)
		require.False(t, found.IsPossibleBackup(time.Time{}))
	}
}

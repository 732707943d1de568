package home

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home/membership"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/store/wal"
)

func openLog(t *testing.T, home *Home) wal.Recovery {
	t.Helper()
	require.NoError(t, os.MkdirAll(home.DataDirectory, 0o750))
	log, recovery, err := home.OpenLog()
	require.NoError(t, err)
	require.NoError(t, log.Close())
	return recovery
}

func TestInterruptedCreateCanBeRepeated(t *testing.T) {
	// These are the writes of Create, last first.
	names := []string{KeyFileName, ConfigFileName, GenesisFileName, MemberFileName, "data/wal"}
	genesis, second := PublicFile{GenesisFileName, []byte("{}")}, Identity{Name: "alice", Seed: [32]byte{2}}
	for index := range names {
		directory := t.TempDir()
		require.NoError(t, Create(directory, newValidatorConfig(), identity, genesis))
		for _, name := range names[:index+1] {
			require.NoError(t, os.Rename(filepath.Join(directory, name), filepath.Join(directory, name+".new")))
		}

		require.NoError(t, Create(directory, newValidatorConfig(), second, genesis), names[index])
		key := chain.NewPrivateKey(second.Seed).PublicKey()
		records, err := membership.ReadRecords(filepath.Join(directory, MemberFileName))
		require.NoError(t, err)
		require.Equal(t, key, records[0].Address.PublicKey)
		found, err := readLog(filepath.Join(directory, "data"))
		require.NoError(t, err)
		require.Equal(t, key[:], findInitialKey(found))
	}
}

func TestFailedCreateLeavesNoKey(t *testing.T) {
	directory := t.TempDir()
	require.ErrorIs(t, Create(directory, newValidatorConfig(), identity, PublicFile{"missing/file", []byte("{}")}), fs.ErrNotExist)
	require.NoError(t, Create(directory, newValidatorConfig(), identity))
}

func TestCreateOverwritesNoFile(t *testing.T) {
	for _, name := range []string{KeyFileName, ConfigFileName, GenesisFileName, MemberFileName} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("previous"), 0o600))
		require.ErrorIs(t, Create(directory, newValidatorConfig(), identity, PublicFile{GenesisFileName, []byte("{}")}), fs.ErrExist, name)
		require.NoDirExists(t, filepath.Join(directory, "data"))
	}
}

func TestInitialLogMovesToTheConfiguredDataDirectoryOnce(t *testing.T) {
	for _, isCopiedByOperator := range []bool{false, true} {
		home, err := Load(createHome(t, newValidatorConfig()))
		require.NoError(t, err)
		home.Genesis.GenesisTimeMs = time.Now().Add(time.Hour).UnixMilli()
		defaultDirectory := home.DataDirectory
		home.DataDirectory = t.TempDir()
		if isCopiedByOperator {
			require.NoError(t, os.CopyFS(home.DataDirectory, os.DirFS(defaultDirectory)))
		}
		require.False(t, openLog(t, home).IsLost)

		require.NoError(t, os.RemoveAll(home.DataDirectory))
		require.True(t, openLog(t, home).IsLost)
	}
}

func TestInitialLogMovesAfterACommandHasOpenedTheDefaultStore(t *testing.T) {
	home, err := Load(createHome(t, newValidatorConfig()))
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(filepath.Join(home.DataDirectory, "rounds"), 0o750))
	home.DataDirectory = t.TempDir()
	require.False(t, openLog(t, home).IsLost)

	require.NoError(t, os.RemoveAll(home.DataDirectory))
	require.True(t, openLog(t, home).IsLost)
}

func TestInitialLogStaysIfTheDataDirectoryLinksToTheDefaultOne(t *testing.T) {
	home, err := Load(createHome(t, newValidatorConfig()))
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(filepath.Join(home.DataDirectory, "rounds"), 0o750))
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(home.DataDirectory, link))
	home.DataDirectory = link
	require.False(t, openLog(t, home).IsLost)
}

func TestHomeThatIsFirstCopiedAfterTheLaunchTimeKeepsItsLog(t *testing.T) {
	for _, dataName := range []string{"data", "other"} {
		home, err := Load(createHome(t, newValidatorConfig()))
		require.NoError(t, err)
		home.Genesis.GenesisTimeMs = time.Now().Add(-time.Hour).UnixMilli()
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(home.Directory)))
		home.Directory, home.DataDirectory = directory, filepath.Join(directory, dataName)
		require.False(t, openLog(t, home).IsLost, dataName)
	}
}

func TestInitialLogOfTheFirstReleasesIsIntactAfterTheLaunchTime(t *testing.T) {
	for _, dataName := range []string{"data", "other"} {
		home, err := Load(createHome(t, newValidatorConfig()))
		require.NoError(t, err)
		require.NoError(t, wal.Remove(home.DataDirectory))
		require.NoError(t, wal.Create(home.DataDirectory))
		require.NoError(t, os.Remove(filepath.Join(home.DataDirectory, "wal", "watermark")))
		home.Genesis.GenesisTimeMs = time.Now().Add(-time.Hour).UnixMilli()
		home.DataDirectory = filepath.Join(home.Directory, dataName)
		require.False(t, openLog(t, home).IsLost, dataName)

		require.NoError(t, os.RemoveAll(home.DataDirectory))
		require.True(t, openLog(t, home).IsLost, dataName)
	}
}

func TestLogOfARunningNodeInTheDefaultDirectoryIsNotOpened(t *testing.T) {
	home, err := Load(createHome(t, newValidatorConfig()))
	require.NoError(t, err)
	rounds, err := store.Open(home.DataDirectory, store.Options{Genesis: home.Genesis})
	require.NoError(t, err)
	defer rounds.Close()

	defaultDirectory := home.DataDirectory
	home.DataDirectory = t.TempDir()
	require.True(t, openLog(t, home).IsLost)
	require.True(t, wal.HasLog(defaultDirectory))
}

func TestInterruptedMoveOfTheInitialLogIsRepeated(t *testing.T) {
	home, err := Load(createHome(t, newValidatorConfig()))
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(filepath.Join(home.DataDirectory, "rounds"), 0o750))
	home.DataDirectory = t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(home.DataDirectory, "wal.new"), 0o750))
	require.False(t, openLog(t, home).IsLost)
}

func TestUnreadableLockOfTheDefaultDirectoryFailsTheStartAndKeepsTheLog(t *testing.T) {
	home, err := Load(createHome(t, newValidatorConfig()))
	require.NoError(t, err)
	// Unlike a file mode, a cyclic link fails the open for root too.
	lockPath := filepath.Join(home.DataDirectory, "lock")
	require.NoError(t, os.Symlink("lock", lockPath))
	home.DataDirectory = t.TempDir()
	_, _, err = home.OpenLog()
	require.ErrorIs(t, err, syscall.ELOOP)

	require.NoError(t, os.Remove(lockPath))
	require.False(t, openLog(t, home).IsLost)
}

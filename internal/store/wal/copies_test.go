package wal

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/store/disk"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

// copyScript recreates the files. Its delay exceeds the resolution of file times.
const copyScript = "sleep 0.05; cp -pR data copy; rm -r data; mv copy data; "

// copyWithoutTimesScript renews the modification times too. Its second cp fixes the order of the recursive copy.
const copyWithoutTimesScript = "cp -R data copy; cp data/wal/moved copy/wal; rm -r data; mv copy data"

// legacyScript deletes the files that releases without the identity file did not write.
const legacyScript = "rm data/wal/identity* data/wal/state data/wal/generation-*; "

// declarationScript declares a move, as in docs/operations.md.
const declarationScript = "date +%s > data/wal/moved; "

// formatFileCopyScript is copyScript for one file of the log.
func formatFileCopyScript(name string) string {
	return "sleep 0.05; cp -p data/wal/" + name + " copy; mv copy data/wal/" + name
}

func TestOnlyAnUndeclaredCopyIsAPossibleBackup(t *testing.T) {
	hasBirthTimes := disk.ReadBirthTimeNs(t.TempDir()) != 0
	for name, test := range map[string]struct {
		script           string
		isPossibleBackup bool
	}{
		"restart":                            {"", false},
		"chmod":                              {"sleep 0.05; chmod -R u+rw data", false},
		"copy":                               {copyScript, true},
		"declared copy":                      {copyScript + declarationScript, false},
		"declaration without a time":         {copyScript + "touch data/wal/moved", true},
		"declaration in milliseconds":        {copyScript + "date +%s000 > data/wal/moved", true},
		"copy of a declared copy":            {copyScript + declarationScript + copyScript, hasBirthTimes},
		"upgrade":                            {legacyScript + "chmod -R u+rw data", false},
		"copy from an earlier release":       {legacyScript + copyScript, hasBirthTimes},
		"legacy backup over a standby home":  {legacyScript + formatFileCopyScript("watermark"), hasBirthTimes},
		"rsync of a legacy slot-0":           {legacyScript + formatFileCopyScript("slot-0"), hasBirthTimes},
		"rsync of a legacy slot-1":           {legacyScript + formatFileCopyScript("slot-1"), hasBirthTimes},
		"declared copy, and then an upgrade": {legacyScript + copyScript + declarationScript, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log, dataDirectory := createLog(t)
			newestRoundTime := time.Now()
			require.NoError(t, log.Append(makeRecords("vote")))
			require.NoError(t, log.Close())
			runScript(t, filepath.Dir(dataDirectory), test.script)
			for range 2 {
				log, recovery := openLog(t, dataDirectory)
				require.Equal(t, makeRecords("vote"), recovery.Records)
				require.Equal(t, test.isPossibleBackup, recovery.IsPossibleBackup(newestRoundTime))
				require.NoError(t, log.Close())
			}
		})
	}
}

// The backup has no identity file, so the standby's own survives, and the other files are overwritten in place.
func TestLegacyLogOverAnUnusedLogIsAPossibleBackup(t *testing.T) {
	log, dataDirectory := createLog(t)
	require.NoError(t, log.Append(makeRecords("vote")))
	require.NoError(t, log.Close())
	standbyDirectory := t.TempDir()
	require.NoError(t, Create(standbyDirectory, []byte("start")))
	runScript(t, filepath.Dir(dataDirectory), legacyScript+"cp -pR data/. '"+standbyDirectory+"'")
	for _, isUnconfirmed := range []bool{true, false} {
		log, recovery := openLog(t, standbyDirectory)
		require.Equal(t, makeRecords("vote"), recovery.Records)
		require.Equal(t, isUnconfirmed, recovery.IsCopied)
		require.Equal(t, isUnconfirmed, recovery.IsPossibleBackup(time.Now()))
		require.NoError(t, errors.Join(log.Confirm(), log.Close()))
	}
}

func TestConfirmEndsTheDeclarationOfAMove(t *testing.T) {
	log, dataDirectory := createLog(t)
	require.NoError(t, log.MarkMoved())
	require.NoError(t, log.Confirm())
	require.NoFileExists(t, filepath.Join(dataDirectory, directoryName, movedName))
}

// rsync skips a file whose size and modification time, in whole seconds, equal those of its earlier copy.
func TestCloseChangesTheModificationSecondOfEveryLogFile(t *testing.T) {
	for _, name := range append(slotNames[:], watermarkName) {
		log, dataDirectory := createLog(t)
		path := filepath.Join(dataDirectory, directoryName, name)
		copied, err := os.Stat(path)
		require.NoError(t, err)
		require.NoError(t, log.Append(makeRecords("vote")))
		require.NoError(t, log.Close())
		closed, err := os.Stat(path)
		require.NoError(t, err)
		require.NotEqual(t, copied.ModTime().Unix(), closed.ModTime().Unix(), name)
	}
}

func TestOpenOfAConfirmedLogEndsTheDeclarationOfAMove(t *testing.T) {
	log, dataDirectory := createLog(t)
	require.NoError(t, log.Close())
	require.NoError(t, log.MarkMoved())
	openLog(t, dataDirectory)
	require.NoFileExists(t, filepath.Join(dataDirectory, directoryName, movedName))
}

func TestCloseOfAConfirmedLogEndsTheDeclarationOfAMove(t *testing.T) {
	log, dataDirectory := createLog(t)
	path := filepath.Join(dataDirectory, directoryName, movedName)
	require.NoError(t, log.MarkMoved())
	require.NoError(t, log.Close())
	require.NoFileExists(t, path)

	runScript(t, filepath.Dir(dataDirectory), copyScript)
	log, _ = openLog(t, dataDirectory)
	require.NoError(t, log.Confirm())
	require.NoError(t, log.MarkMoved())
	require.NoError(t, log.Close())
	require.NoFileExists(t, path)
}

func TestCopyWithoutFileTimesInheritsNoDeclaration(t *testing.T) {
	t.Parallel()
	log, dataDirectory := createLog(t)
	require.NoError(t, log.Close())
	runScript(t, filepath.Dir(dataDirectory), declarationScript+"sleep 1.05; "+copyWithoutTimesScript)
	_, recovery := openLog(t, dataDirectory)
	hasBirthTimes := disk.ReadBirthTimeNs(dataDirectory) != 0
	require.Equal(t, hasBirthTimes, recovery.IsPossibleBackup(time.Now()))
}

// The standby's files predate the declaration, and are overwritten in place.
func TestCopyOverAnOlderLogInheritsNoDeclaration(t *testing.T) {
	for _, command := range []string{"sleep 0.05; cp -pR", "sleep 2.05; cp -R"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			standbyDirectory := t.TempDir()
			require.NoError(t, Create(standbyDirectory, []byte("start")))
			log, dataDirectory := createLog(t)
			require.NoError(t, log.Close())
			runScript(t, filepath.Dir(dataDirectory), declarationScript+command+" data/. '"+standbyDirectory+"'")
			_, recovery := openLog(t, standbyDirectory)
			require.False(t, recovery.IsLost)
			hasBirthTimes := disk.ReadBirthTimeNs(standbyDirectory) != 0
			require.Equal(t, hasBirthTimes, recovery.IsPossibleBackup(time.Now()))
		})
	}
}

func TestKnownCopyInTheSecondOfADeclarationInheritsIt(t *testing.T) {
	log, dataDirectory := createLog(t)
	require.NoError(t, log.Close())
	for startSecond := int64(0); startSecond != time.Now().Unix(); {
		startSecond = time.Now().Unix()
		runScript(t, filepath.Dir(dataDirectory), declarationScript+copyWithoutTimesScript)
	}
	var violation error
	if _, recovery := openLog(t, dataDirectory); !recovery.IsPossibleBackup(time.Now()) {
		violation = errors.New("a copy of a declared log counts as declared")
	}
	knownbug.ExpectFailure(t, "OP131", violation)
}

// Releases without the identity file created the watermark at the first start, here after the sample time of round 1.
func TestKnownUpgradeAfterALateFirstStartIsAPossibleBackup(t *testing.T) {
	log, dataDirectory := createLog(t)
	require.NoError(t, log.Reset([][]byte{[]byte("vote")}))
	require.NoError(t, log.Close())
	sampleTime := time.Now()
	runScript(t, filepath.Dir(dataDirectory), legacyScript+formatFileCopyScript("watermark"))
	var violation error
	if _, recovery := openLog(t, dataDirectory); recovery.IsPossibleBackup(sampleTime) {
		violation = errors.New("an original log counts as a possible backup")
	}
	if disk.ReadBirthTimeNs(dataDirectory) == 0 {
		require.NoError(t, violation, "the file system has no birth times")
		return
	}
	knownbug.ExpectFailure(t, "OP135", violation)
}

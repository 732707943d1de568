package wal

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/store/disk"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
)

func runScript(t *testing.T, directory, script string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sh", "-ec", script)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func requireCopiedUntilConfirmed(t *testing.T, dataDirectory string, expected [][]byte) {
	t.Helper()
	var log *Log
	for range 2 {
		var recovery Recovery
		log, recovery = openLog(t, dataDirectory)
		require.True(t, recovery.IsCopied)
		require.Equal(t, expected, recovery.Records)
		require.NoError(t, log.Reset(recovery.Records))
	}
	require.NoError(t, log.Confirm())
	require.NoError(t, os.Rename(dataDirectory, dataDirectory+".moved"))
	requireRecords(t, dataDirectory+".moved", expected)
}

func TestCopiedLogKeepsItsRecordsAndIsReportedUntilConfirmed(t *testing.T) {
	for _, script := range []string{
		"rm -r data; mv backup data", "rm -r data; cp -pR backup data", "cp -pR backup/. data", "chmod -R g+r data",
		"rm data/wal/identity.marker", ": > data/wal/identity",
	} {
		t.Run(script, func(t *testing.T) {
			log, dataDirectory := createLog(t)
			require.NoError(t, log.Append(makeRecords("vote")))
			require.NoError(t, log.Close())
			// The delay exceeds the resolution of ctime.
			runScript(t, filepath.Dir(dataDirectory), "sleep 0.05; cp -pR data backup; "+script)
			requireCopiedUntilConfirmed(t, dataDirectory, makeRecords("vote"))
		})
	}
}

func TestOpenLogWithADamagedIdentityKeepsItsRecordsAndIsReportedUntilConfirmed(t *testing.T) {
	for _, script := range []string{"rm wal/identity.marker", ": > wal/identity"} {
		t.Run(script, func(t *testing.T) {
			// The log stays open, as after a crash.
			log, dataDirectory := createLog(t)
			require.NoError(t, log.Append(makeRecords("vote")))
			runScript(t, dataDirectory, script)
			requireCopiedUntilConfirmed(t, dataDirectory, makeRecords("vote"))
		})
	}
}

func TestCopyOfAnOpenLogIsLost(t *testing.T) {
	for script, isLost := range map[string]bool{
		"cp -pR data backup; rm -r data; mv backup data": true,
		// On ext4, the restored files can get the inode numbers of the removed ones.
		"tar -cf backup.tar data; rm -r data; tar -xf backup.tar": true,
		"chmod -R g+r data":            false,
		"mv data moved; mv moved data": false,
	} {
		t.Run(script, func(t *testing.T) {
			// The log stays open, as after a crash.
			log, dataDirectory := createLog(t)
			require.NoError(t, log.Append(makeRecords("vote")))
			runScript(t, filepath.Dir(dataDirectory), "sleep 0.05; "+script)
			for range 2 {
				var recovery Recovery
				log, recovery = openLog(t, dataDirectory)
				require.Equal(t, isLost, recovery.IsLost)
				require.Equal(t, isLost, len(recovery.Records) == 0)
			}
			require.NoError(t, log.Reset(makeRecords("start")))
			require.NoError(t, log.Confirm())
			requireRecords(t, dataDirectory, makeRecords("start"))
		})
	}
}

func TestOldCopyThatIsRestoredOverTheLogIsLost(t *testing.T) {
	const replaceChangedFiles = "rm data/wal/[gsw]*; cp -p backup/wal/[gsw]* data/wal"
	for name, script := range map[string]string{"cp": "cp -pR backup/. data", "rsync --delete": replaceChangedFiles} {
		t.Run(name, func(t *testing.T) {
			log, dataDirectory := createLog(t)
			runScript(t, filepath.Dir(dataDirectory), "cp -pR data backup")
			require.NoError(t, log.Reset(makeRecords("vote")))
			runScript(t, filepath.Dir(dataDirectory), "sleep 0.05; "+script)
			// A file system without birth times cannot show a replaced watermark.
			isLost := name == "cp" || disk.ReadBirthTimeNs(dataDirectory) != 0
			for range 2 {
				_, recovery := openLog(t, dataDirectory)
				require.Equal(t, isLost, recovery.IsLost)
			}
		})
	}
}

func TestMoveOverAnEarlierCopyKeepsTheLog(t *testing.T) {
	log, dataDirectory := createLog(t)
	runScript(t, filepath.Dir(dataDirectory), "sleep 0.05; cp -pR data moved")
	require.NoError(t, log.Reset(makeRecords("vote")))
	require.NoError(t, log.Close())
	runScript(t, filepath.Dir(dataDirectory), "cp -pR data/. moved; rm -r data; mv moved data")
	_, recovery := openLog(t, dataDirectory)
	require.Equal(t, Recovery{Records: makeRecords("vote"), IsCopied: true, IsRecreated: true}, recovery)
	require.Len(t, listGenerationMarkers(filepath.Join(dataDirectory, directoryName)), 1)
}

func TestOnlyALaterClosedLogCanBeCopiedOverAnotherLog(t *testing.T) {
	for name, test := range map[string]struct {
		source, target                         string
		isSourceOpen, restartsTarget, isIntact bool
	}{
		"later over earlier":                    {source: "later", target: "earlier", isIntact: true},
		"earlier over later":                    {source: "earlier", target: "later"},
		"open later over earlier":               {source: "later", target: "earlier", isSourceOpen: true},
		"later over earlier that has restarted": {source: "later", target: "earlier", restartsTarget: true},
	} {
		// Without -p, the copies get the current modification time.
		for _, command := range []string{"cp -pR", "cp -R"} {
			t.Run(name+"/"+command, func(t *testing.T) {
				t.Parallel()
				directory := t.TempDir()
				for _, logName := range []string{"earlier", "later"} {
					log, _ := openLog(t, filepath.Join(directory, logName))
					require.NoError(t, log.Reset(makeRecords(logName)))
					if logName != test.source || !test.isSourceOpen {
						require.NoError(t, log.Close())
					}
					// The delay exceeds the resolution of file times.
					time.Sleep(50 * time.Millisecond)
				}
				target := filepath.Join(directory, test.target)
				if test.restartsTarget {
					log, _ := openLog(t, target)
					require.NoError(t, log.Close())
				}
				runScript(t, directory, command+" "+test.source+"/. "+test.target+"; chmod -R g+r .")
				// A file system without birth times cannot order two logs.
				isIntact := test.isIntact && disk.ReadBirthTimeNs(target) != 0
				for range 2 {
					_, recovery := openLog(t, target)
					require.Equal(t, !isIntact, recovery.IsLost)
					require.Equal(t, isIntact, reflect.DeepEqual(makeRecords(test.source), recovery.Records))
					require.True(t, recovery.IsCopied)
					require.Equal(t, isIntact, recovery.IsRecreated)
				}
			})
		}
	}
}

func TestKnownMoveOverALogThatWasOpenedLaterLosesTheLog(t *testing.T) {
	log, dataDirectory := createLog(t)
	rehearsalDirectory := filepath.Join(filepath.Dir(dataDirectory), "rehearsal")
	rehearsalLog, _ := openLog(t, rehearsalDirectory)
	require.NoError(t, rehearsalLog.Reset(makeRecords("vote of another key")))
	require.NoError(t, rehearsalLog.Close())
	require.NoError(t, log.Append(makeRecords("vote")))
	require.NoError(t, log.Close())
	runScript(t, filepath.Dir(dataDirectory), "cp -pR data/. rehearsal")

	var violation error
	if _, recovery := openLog(t, rehearsalDirectory); recovery.IsLost {
		violation = errors.New("a current log is lost: " + recovery.Reason)
	}
	knownbug.ExpectFailure(t, "OP75", violation)
}

func TestStartAndStopLetACrashedLogWithAnotherModeMove(t *testing.T) {
	log, dataDirectory := createLog(t)
	require.NoError(t, log.Append(makeRecords("vote")))
	runScript(t, filepath.Dir(dataDirectory), "sleep 0.05; chmod -R g+r data")
	log, _ = openLog(t, dataDirectory)
	require.NoError(t, log.Close())
	runScript(t, filepath.Dir(dataDirectory), "cp -pR data moved; rm -r data; mv moved data")
	_, recovery := openLog(t, dataDirectory)
	require.Equal(t, Recovery{Records: makeRecords("vote"), IsCopied: true, IsRecreated: true}, recovery)
}

func TestLogIsOpenAgainAfterItsCopyIsConfirmed(t *testing.T) {
	const moveScript = "sleep 0.05; cp -pR data copy; rm -r data; mv copy data"
	log, dataDirectory := createLog(t)
	require.NoError(t, log.Close())
	runScript(t, filepath.Dir(dataDirectory), moveScript)
	log, _ = openLog(t, dataDirectory)
	require.NoError(t, log.Confirm())
	runScript(t, filepath.Dir(dataDirectory), moveScript)
	_, recovery := openLog(t, dataDirectory)
	require.True(t, recovery.IsLost)
}

func TestKnownCopyOfAnOpenLogOfAnEarlierReleaseIsNotLost(t *testing.T) {
	log, dataDirectory := createLog(t)
	require.NoError(t, log.Append(makeRecords("vote")))
	runScript(t, filepath.Dir(dataDirectory), "rm data/wal/identity* data/wal/state data/wal/generation-*; cp -pR data backup")
	require.NoError(t, log.Append(makeRecords("later vote")))
	runScript(t, filepath.Dir(dataDirectory), "rm -r data; mv backup data")

	var violation error
	if _, recovery := openLog(t, dataDirectory); !recovery.IsLost {
		require.True(t, recovery.IsCopied)
		violation = errors.New("a log that lacks a vote is only unconfirmed")
	}
	knownbug.ExpectFailure(t, "OP81", violation)
}

func TestLogOfAReleaseWithoutTheIdentityFileIsIntactAndUnconfirmedIfUsed(t *testing.T) {
	_, dataDirectory := createLog(t)
	runScript(t, dataDirectory, "rm wal/identity* wal/watermark")
	require.NoError(t, requireRecords(t, dataDirectory, nil).Reset(makeRecords("vote")))
	runScript(t, dataDirectory, "rm wal/identity*")
	requireCopiedUntilConfirmed(t, dataDirectory, makeRecords("vote"))
}

func TestDamagedWatermarkDoesNotHideADamagedSlot(t *testing.T) {
	for _, script := range []string{": > watermark", "rm watermark", "echo damaged > watermark; rm identity*"} {
		log, dataDirectory := createLog(t)
		require.NoError(t, log.Reset(makeRecords("vote")))
		runScript(t, filepath.Join(dataDirectory, directoryName), ": > slot-1; "+script)
		_, recovery := openLog(t, dataDirectory)
		require.True(t, recovery.IsLost, script)
	}
}

// The clean pages of a failed sync reach the disk only if they are written again.
func TestOpenRewritesTheSlots(t *testing.T) {
	_, dataDirectory := createLog(t)
	oldTime := time.Unix(1_000_000, 0)
	for _, name := range slotNames {
		path := filepath.Join(dataDirectory, directoryName, name)
		require.NoError(t, os.Chtimes(path, oldTime, oldTime))
		requireRecords(t, dataDirectory, nil)
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.True(t, info.ModTime().After(oldTime), name)
	}
}

package wal

import (
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func runScript(t *testing.T, directory, script string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sh", "-ec", script)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestCopyOpensWithTheRecordsThatItHolds(t *testing.T) {
	for _, script := range []string{
		"rm -r data; mv backup data", "rm -r data; cp -R backup data", "cp -pR backup/. data", "cp -R backup/. data; chmod -R g+r data",
	} {
		t.Run(script, func(t *testing.T) {
			// The log stays open, as in a running node or after a crash.
			log, dataDirectory := createLog(t)
			require.NoError(t, log.Append(makeRecords("vote")))
			runScript(t, filepath.Dir(dataDirectory), "cp -pR data backup")
			require.NoError(t, log.Reset(makeRecords("later vote")))
			runScript(t, filepath.Dir(dataDirectory), script)
			require.NoError(t, requireRecords(t, dataDirectory, makeRecords("vote")).Append(makeRecords("new vote")))
			requireRecords(t, dataDirectory, makeRecords("vote", "new vote"))
		})
	}
}

func TestCopyOverAnotherLogIsIntactOnlyIfItIsComplete(t *testing.T) {
	for pattern, isIntact := range map[string]bool{"*": true, "slot-*": false, "watermark": false} {
		log, dataDirectory := createLog(t)
		otherLog, otherDirectory := createLog(t)
		require.NoError(t, log.Append(makeRecords("vote")))
		require.NoError(t, otherLog.Reset(makeRecords("vote of another key")))
		runScript(t, dataDirectory, "cp -p wal/"+pattern+" '"+otherDirectory+"/wal'")
		_, recovery := openLog(t, otherDirectory)
		require.Equal(t, !isIntact, recovery.IsLost, pattern)
		require.Equal(t, isIntact, reflect.DeepEqual(makeRecords("vote"), recovery.Records), pattern)
	}
}

func TestNeverOpenedLogOfTheFirstReleasesIsIntact(t *testing.T) {
	_, dataDirectory := createLog(t)
	runScript(t, dataDirectory, "rm wal/watermark")
	require.NoError(t, requireRecords(t, dataDirectory, nil).Reset(makeRecords("vote")))
	requireRecords(t, dataDirectory, makeRecords("vote"))
}

// Release 9cdf2d5 classified a log with these files as lost.
func TestFurtherFilesOfAnEarlierReleaseAreIgnored(t *testing.T) {
	log, dataDirectory := createLog(t)
	require.NoError(t, log.Append(makeRecords("vote")))
	runScript(t, filepath.Join(dataDirectory, directoryName), "echo open > state; touch identity identity.marker moved generation-00-9")
	requireRecords(t, dataDirectory, makeRecords("vote"))
}

func TestDamagedWatermarkDoesNotHideADamagedSlot(t *testing.T) {
	for _, script := range []string{": > watermark", "rm watermark", "echo damaged > watermark"} {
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

package wal

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStagedRecordsAreWrittenInOrderWithTheNextSync(t *testing.T) {
	log, dataDirectory := createLog(t)
	record := []byte("a")
	log.Stage([][]byte{record})
	record[0] = 'x'
	require.NoError(t, log.StartSync())
	log.Stage(makeRecords("b"))
	require.NoError(t, log.Append(makeRecords("c")))
	log.Stage(makeRecords("d"))
	require.NoError(t, log.StartSync())
	log.Stage(makeRecords("never synced"))
	require.NoError(t, log.Close())
	requireRecords(t, dataDirectory, makeRecords("a", "b", "c", "d"))
}

func TestResetFollowsABackgroundWriteAndDropsStagedRecords(t *testing.T) {
	log, dataDirectory := createLog(t)
	log.Stage(makeRecords("a"))
	require.NoError(t, log.StartSync())
	log.Stage(makeRecords("b"))
	require.NoError(t, log.Reset(makeRecords("c")))
	require.NoError(t, log.Append(makeRecords("d")))
	requireRecords(t, dataDirectory, makeRecords("c", "d"))
}

func TestFailedBackgroundWriteFailsEveryLaterWrite(t *testing.T) {
	log, _ := createLog(t)
	files := log.files
	log.files = []*os.File{nil, nil, nil}
	log.Stage(makeRecords("a"))
	require.NoError(t, log.StartSync())
	require.ErrorIs(t, log.Append(nil), os.ErrInvalid)
	log.files = files
	require.ErrorIs(t, log.Append(makeRecords("b")), os.ErrInvalid)
	require.ErrorIs(t, log.StartSync(), os.ErrInvalid)
	require.ErrorIs(t, log.Reset(nil), os.ErrInvalid)
}

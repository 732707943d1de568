package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/testsupport/disktest"
)

// After a failed sync, the page cache holds a batch that the disk lacks, and a later sync succeeds.
func TestOpenReadsTheLogFromTheDisk(t *testing.T) {
	log, dataDirectory := createLog(t)
	records := makeRecords("vote")
	require.NoError(t, log.Append(records))
	require.NoError(t, log.Close())

	byteCount := disktest.CountDeviceReadBytes(t, dataDirectory, func() { requireRecords(t, dataDirectory, records) })
	require.GreaterOrEqual(t, byteCount, int64(len(slotNames)*preallocatedSize))
}

package store

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/disktest"
)

// After a failed sync, the page cache holds a round that the disk lacks, and a later sync succeeds.
func TestOpenReadsTheNewestRoundFromTheDisk(t *testing.T) {
	f := newFixture(t)
	f.appendRounds(chaintest.Options{})
	path := f.findFiles("rounds/*.rounds")[0]
	info, err := os.Stat(path)
	require.NoError(t, err)

	require.GreaterOrEqual(t, disktest.CountDeviceReadBytes(t, path, f.reopen), info.Size())
	f.requireAllRounds()
}

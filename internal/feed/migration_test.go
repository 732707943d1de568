package feed

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/stream"
)

// Release 4f00945 saved the file.
func TestStateOfVersion1IsMigrated(t *testing.T) { requireMigration(t, "testdata/quotes-version1.bin") }

func TestStateOfVersion2IsMigrated(t *testing.T) { requireMigration(t, "testdata/quotes-version2.bin") }

// requireMigration takes a file that was saved after 3 minutes of a gapTest with this getQuote. Only its history shows the change of unit.
func requireMigration(t *testing.T, path string) {
	saved, err := os.ReadFile(path)
	require.NoError(t, err)
	for hasHistory, expected := range map[bool]float64{false: 1, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(3 * time.Minute)
			g := startGapTest(t, func(vendorIndex int, elapsed time.Duration) stream.Quote {
				if vendorIndex < 2 && elapsed > time.Minute {
					return newStreamQuote(1, elapsed)
				}
				return newStreamQuote(100, elapsed)
			})
			if hasHistory {
				require.NoError(t, replaceFile(g.stateDirectory+"/"+stateFileName, saved))
				g.startFeed()
			}
			requirePrice(t, expected, g.sampleAt(4*time.Minute))
			g.restartAt(4*time.Minute + time.Second)
			requirePrice(t, expected, g.sampleAt(5*time.Minute))
		})
	}
}

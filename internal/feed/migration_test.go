package feed

import (
	"hash/crc32"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/liveness"
	"github.com/pico-markets/oracle/internal/feed/stream"
)

// Release 4f00945 saved the file.
func TestStateOfVersion1IsMigrated(t *testing.T) { requireMigration(t, "testdata/quotes-version1.bin") }

func TestStateOfVersion2IsMigrated(t *testing.T) { requireMigration(t, "testdata/quotes-version2.bin") }

// Release 9cdf2d5 saved the file.
func TestStateOfVersion3IsMigrated(t *testing.T) { requireMigration(t, "testdata/quotes-version3.bin") }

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
				require.NoError(t, os.WriteFile(g.stateDirectory+"/"+stateFileName, saved, 0o600))
				g.startFeed()
			}
			requirePrice(t, expected, g.sampleAt(4*time.Minute))
			g.restartAt(4*time.Minute + time.Second)
			requirePrice(t, expected, g.sampleAt(5*time.Minute))
		})
	}
}

// State files of versions 1 and 2 have the fingerprint of savedBook for each entry. A replica that serves it again shows no order.
func TestEntriesMatchTheFingerprintsOfEarlierVersions(t *testing.T) {
	format := ResponseFormat{BidPath: "bid", AskPath: "ask", PricePath: "last", ActivityPaths: []string{"bid_size", "ask_size"}}
	nullHash := float64(crc32.ChecksumIEEE([]byte("null")))
	for text, savedBook := range map[string]liveness.Book{
		`{"bid": 100, "ask": 100, "bid_size": 5, "ask_size": 6}`:        {Bid: 100, Ask: 100, Sizes: [2]float64{5, 6}},
		`{"bid": 100, "ask": 100.125, "bid_size": 5, "ask_size": null}`: {Bid: 100, Ask: 100.125, Sizes: [2]float64{5, nullHash}},
	} {
		entries, failure := format.parseEntries(nil, []byte(`{"A": `+text+`}`))
		require.Nil(t, failure)

		var history liveness.Source
		var q liveness.Quote
		var observation liveness.Observation
		for _, book := range []liveness.Book{savedBook, {Bid: 99.99, Ask: 100.125}, entries[0].Book} {
			observation = liveness.Observation{Book: book, After: observation.At, At: observation.At.Add(time.Second)}
			history.RecordObservation(&q, &observation)
		}
		assert.False(t, q.HasNewOrderIn(&observation), text)
	}
}

package cli_test

import (
	"encoding/csv"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// formatRoundTime returns the time half a period before round is due.
func (f *readerFixture) formatRoundTime(round uint64) string {
	return time.UnixMilli(f.network.Genesis.SampleTimeMs(round) - 500).Format(time.RFC3339Nano)
}

// readColumns runs a command with --csv, and returns the named columns of each row, joined by spaces.
func (f *readerFixture) readColumns(commandLine string, names ...string) (rows []string) {
	output, err := f.runOnline(strings.Fields(commandLine + " --csv")...)
	require.NoError(f.t, err)
	records, err := csv.NewReader(strings.NewReader(output)).ReadAll()
	require.NoError(f.t, err)
	for _, record := range records[1:] {
		values := map[string]string{}
		for index, name := range records[0] {
			values[name] = record[index]
		}
		var fields []string
		for _, name := range names {
			require.Contains(f.t, values, name)
			fields = append(fields, values[name])
		}
		rows = append(rows, strings.TrimSpace(strings.Join(fields, " ")))
	}
	return rows
}

func TestHistoryTakesTimesAndSeveralPairsAndWritesCSV(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	commandLine := "history t2/usd T1-USD T2-USD --from " + f.formatRoundTime(4)
	assert.Equal(t, []string{"4 T2-USD priced", "4 T1-USD priced", "7 T2-USD delisted", "7 T1-USD no_price no_sources"},
		f.readColumns(commandLine, "round", "pair", "status", "reason"))
	assert.Equal(t, []string{"4 T2-USD priced", "4 T1-USD priced", "7 T1-USD no_price no_sources"},
		f.readColumns(commandLine+" --unverified", "round", "pair", "status", "reason"))
	assert.Equal(t, []string{"3", "4"}, f.readColumns("history BTC-USD --from 3 --to "+f.formatRoundTime(7), "round"))
	assert.Empty(t, f.readColumns("history BTC-USD --to "+f.formatRoundTime(1), "round"))
	assert.Equal(t, []string{"100 100 3"}, f.readColumns("history BTC-USD --from 7", "price", "estimate", "counted_weight"))

	output, err := f.runOnline("history", "BTC-USD", "T1-USD", "--from", "4")
	require.NoError(t, err)
	assert.Equal(t, 1, strings.Count(output, "rounds 5 to 6 skipped"))
	f.requireOutput("history BTC-USD NOPE-USD", client.ErrNotListed, "BTC-USD 100")
}

func TestCandlesCommand(t *testing.T) {
	f := newReaderFixture(t, time.Now().Add(-time.Minute))
	commandLine := "candles BTC-USD T1-USD --interval 5s --from " + f.formatRoundTime(1)
	expected := []string{"BTC-USD 1 4 4 0 1 true", "T1-USD 1 4 4 0 1 true", "BTC-USD 7 7 1 0 1 false", "T1-USD   0 1 1 false"}
	for _, suffix := range []string{"", " --unverified"} {
		assert.Equal(t, expected,
			f.readColumns(commandLine+suffix, "pair", "open_round", "close_round", "priced_count", "no_price", "skipped", "complete"))
	}
	f.requireOutput(commandLine, nil, "close 100 (round 7) priced 1 skipped 1 INCOMPLETE", "T1-USD priced 0 no_price 1 skipped 1")
	f.requireOutput(commandLine+" --json", nil, `"close":{"price":"100","round":7},"priced_count":1,"gaps":{"skipped":1},"complete":false}`)
	f.requireOutput("candles BTC-USD", nil, ":00:00.000Z BTC-USD", "close 100 (round 7)")
}

func TestTableCommandsNameABadFlag(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	for commandLine, expectedMessage := range map[string]string{
		"history BTC-USD --from 2027-01-08T09:30":                         "a time with its zone",
		"history BTC-USD --from 2027-01-08T09:30Z --to 2027-01-08T09:30Z": "expected a time before --to",
		"history BTC-USD --from 3 --unverified":                           "--unverified needs a time",
		"history BTC-USD --csv --json":                                    "[csv json]",
		"candles BTC-USD --interval 0s":                                   "--interval is 0s",
		"candles BTC-USD --from 2127-01-08T09:30Z":                        "and a later one",
		"candles NOPE-USD":                                                "pair NOPE-USD is not listed",
	} {
		_, err := f.runOnline(strings.Fields(commandLine)...)
		assert.ErrorContains(t, err, expectedMessage, commandLine)
	}
}

func TestHistoryByTimeNamesTheGapsAtItsEnds(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	for commandLine, expected := range map[string]string{
		"history BTC-USD --from " + f.formatRoundTime(4) + " --to " + f.formatRoundTime(6): "rounds 5 to 5 skipped\n",
		"history BTC-USD --from " + f.formatRoundTime(6) + " --to " + f.formatRoundTime(7): "rounds 6 to 6 skipped\n",
	} {
		output, err := f.runOnline(strings.Fields(commandLine)...)
		require.NoError(t, err)
		assert.True(t, strings.HasSuffix(output, expected), output)
	}
}

func TestRangeBeyondAStaleRoundIsPrintedAndFails(t *testing.T) {
	f := newReaderFixture(t, time.Now().Add(-time.Hour))
	for _, command := range []string{"history", "history --unverified", "candles", "history --to " + f.formatRoundTime(100)} {
		f.requireOutput(command+" BTC-USD --from "+f.formatRoundTime(1), client.ErrStale, "round 7")
	}
}

func TestWatchCallsAnUncertifiedHandoverUnknown(t *testing.T) {
	f := newReaderFixture(t, time.Now())
	handover := f.network.HandOver(8, chaintest.NewPairs(2))
	handover.Certificate = f.network.Restart(20)
	f.network.Tip.Incarnation = 0 // Release 0.3.0 kept the next committee's incarnation.
	f.network.AddRounds(1)
	f.node.Sync(t)
	round := handover.Header.Round
	f.requireOutput(fmt.Sprintf("watch BTC-USD --count 2 --from %d", round-1), nil, fmt.Sprintf("rounds %d to %[1]d unknown", round))
}

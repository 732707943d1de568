package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/stream"
)

// A quiet book changes 2 s into a pause of 12 s. A busy one then shows whether the vendor lags as well.
func TestBacklogOfAPauseIsNoLagOfTheVendor(t *testing.T) {
	for lag, expected := range map[time.Duration]string{0: "live", 8 * time.Second: "overdue"} {
		synctest.Test(t, func(t *testing.T) {
			pairs := []string{"QUIET-USD", "BUSY-USD"}
			f, err := New(ParseConfig(t, "[feed]\nmin_sources = 1\n[[feed.sources]]\nstream = 'okx'"), Options{Period: 30 * time.Second})
			require.NoError(t, err)
			f.SetPairs(pairs)
			table, size := &f.sources[0].table, 1.0
			sendUpdate := func(symbol string, age time.Duration) {
				size++
				table.HandleQuote(stream.Quote{
					Symbol: symbol, Bid: 99.99, Ask: 100.01, BidSize: size, AskSize: 1,
					Timestamp: time.Now().Add(-age), ReceivedAt: time.Now(),
				})
			}
			for range 3 {
				time.Sleep(time.Second)
				table.HandleHeartbeat(time.Now())
				sendUpdate(pairs[0], 0)
				sendUpdate(pairs[1], 0)
			}

			time.Sleep(12 * time.Second)
			sendUpdate(pairs[0], 10*time.Second)
			table.HandleHeartbeat(time.Now())
			sendUpdate(pairs[1], lag)
			f.Sample(pairs)
			quiet := f.Inspect().Pairs[0].Quotes[0]
			require.Equal(t, expected, quiet.State.String())
			require.EqualValues(t, 10_000, *quiet.LastChangeMs)
		})
	}
}

package market

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/market/markettest"
)

var recordedTime = time.Date(2021, 4, 17, 16, 0, 0, 0, time.UTC)

// writeRecording writes a line for each second, in which the midpoint is 10,000 plus the second.
func writeRecording(t *testing.T, name, header string, formatLine func(at time.Time, bid, ask int) string) Recording {
	lines := []string{header}
	for second := range 30 {
		lines = append(lines, formatLine(recordedTime.Add(time.Duration(second)*time.Second), 9999+second, 10_001+second))
	}
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	return Recording{Path: path}
}

func writeRecordings(t *testing.T) []Recording {
	return []Recording{
		writeRecording(t, "binance.log", "", func(at time.Time, bid, ask int) string {
			return fmt.Sprintf(
				`%d {"stream":"btcusdt@bookTicker","data":{"u":%d,"s":"BTCUSDT","b":"%[2]d","B":"1","a":"%d","A":"1"}}`,
				at.UnixNano(),
				bid,
				ask,
			)
		}),
		writeRecording(t, "bybit.log", "", func(at time.Time, bid, ask int) string {
			return fmt.Sprintf(
				`%d {"topic":"orderbook.1.ETHUSDT","type":"snapshot","ts":%d,"data":{"s":"ETHUSDT","b":[["%d","1"]],`+
					`"a":[["%d","1"]],"u":%[3]d}}`,
				at.UnixNano(),
				at.UnixMilli(),
				bid,
				ask,
			)
		}),
		writeRecording(
			t,
			"coinbase.log",
			fmt.Sprintf(
				`%d.0: {"type":"snapshot","product_id":"SKL-USD","bids":[["9999","1"]],"asks":[["10001","1"]]}`,
				recordedTime.Unix(),
			),
			func(at time.Time, bid, ask int) string {
				return fmt.Sprintf(
					`%d.0: {"type":"l2update","product_id":"SKL-USD","changes":[["sell","%d","0"],["sell","%d","1"],`+
						`["buy","%d","1"]],"time":%q}`,
					at.Unix(),
					ask-1,
					ask,
					bid,
					at.Format(time.RFC3339),
				)
			},
		),
		writeRecording(t, "fx.csv", "time_ms,vendor,pair,bid,ask", func(at time.Time, bid, ask int) string {
			return fmt.Sprintf("%d,first,EUR-USD,%d,%d\n%[1]d,second,EUR-USD,%[2]d,%[3]d", at.UnixMilli(), bid, ask)
		}),
	}
}

// The feed joins 5 s into the recordings, so Coinbase's book must be rebuilt from its snapshot.
func TestFeedReadsRecordingsThroughTheAdapters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := NewStreamingConfig()
		config.Recordings = writeRecordings(t)
		config.ReplayStart = time.Now().Add(-5 * time.Second)
		m, err := New(config)
		require.NoError(t, err)
		require.Equal(t, []string{"BTC-USDT", "ETH-USDT", "SKL-USD", "EUR-USD"}, m.Pairs())
		sampled, err := feed.New(
			m.FeedConfig("http://127.0.0.1", 0),
			feed.Options{Period: 4 * time.Second, Transport: markettest.NewTransport(t, m.NewHandler())},
		)
		require.NoError(t, err)
		sampled.SetPairs(m.Pairs())
		var running sync.WaitGroup
		running.Go(func() { sampled.Run(t.Context()) })
		t.Cleanup(running.Wait)
		time.Sleep(500 * time.Millisecond)
		for second := 9.0; second < 20; second += 4 {
			sampled.ExpectSample(time.Now().Add(4 * time.Second))
			time.Sleep(4 * time.Second)
			for index, price := range sampled.Sample(m.Pairs()).Prices {
				require.Equal(t, 10_000+second, m.TruePrices(time.Now())[index].Float64())
				require.InDelta(t, 10_000+second, price.Float64(), 0.99, m.Pairs()[index])
			}
		}
		for _, pair := range sampled.Inspect().Pairs {
			for _, quote := range pair.Quotes {
				assert.Equal(t, feed.StateLive, quote.State, quote.Source)
			}
			assert.Equal(t, "10017", pair.Quotes[0].Price.String())
		}
	})
}

func TestInvalidReplayNamesTheCause(t *testing.T) {
	recorded := writeRecordings(t)[0]
	for expected, change := range map[string]func(*Config){
		"recording[1]: BTC-USDT is also in an earlier recording": func(c *Config) { c.Recordings = append(c.Recordings, recorded) },
		"recording[0]: from is 2027":                             func(c *Config) { c.Recordings[0].From = testTime },
		"recording[0] needs path":                                func(c *Config) { c.Recordings[0].Path = "" },
		"vendors is 3, expected 0 to 2": func(c *Config) {
			c.Faults = []Fault{{Kind: KindVendorHalt, Start: testTime, Vendors: []int{3}}}
		},
		`pairs has "BTC-USD"`: func(c *Config) {
			c.Faults = []Fault{{Kind: KindPriceJump, Start: testTime, Factor: 2, Pairs: []string{"BTC-USD"}}}
		},
	} {
		config := DefaultConfig()
		config.Recordings = []Recording{recorded}
		change(&config)
		_, err := New(config)
		assert.ErrorContains(t, err, expected)
	}
}

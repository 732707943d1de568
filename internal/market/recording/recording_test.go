package recording

import (
	"bytes"
	"compress/gzip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func readText(t *testing.T, name, text string) (*Recording, error) {
	content := bytes.NewBufferString(text)
	if strings.HasSuffix(name, ".gz") {
		content.Reset()
		writer := gzip.NewWriter(content)
		_, err := writer.Write([]byte(text))
		require.NoError(t, err)
		require.NoError(t, writer.Close())
	}
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, content.Bytes(), 0o600))
	return Read(path)
}

func TestEachFormatGivesItsTicks(t *testing.T) {
	at := time.Unix(60, 0).UTC()
	for name, test := range map[string]struct {
		text     string
		expected Tick
	}{
		"quotes.csv": {"\ufefftime_ms,vendor,pair,bid,ask\r\n61000,b,EUR-USD,3,4\r\n60000, a, eur-usd, 1.5, 2\r\n\r\n",
			Tick{At: at, Timestamp: at, Vendor: "a", Pair: "EUR-USD", Bid: 1.5, Ask: 2}},
		"bars.csv.gz": {"time,btc_usd_high,btc_usd_close,btc_usd_volume\n1970-01-01 00:00,9,8,7\n",
			Tick{At: at, Vendor: BarVendor, Pair: "BTC-USD", Bid: 8, Ask: 8, BidSize: 7, AskSize: 7}},
		"binance.log.gz": {`59000000000 {"lastUpdateId":1}` + "\r\n" + `60000000000 {"stream":"ethfdusd@bookTicker",` +
			`"data":{"u":5,"s":"ETHFDUSD","b":"1","B":"2","a":"3","A":"4"}}`,
			Tick{At: at, Vendor: "binance", Pair: "ETH-FDUSD", Bid: 1, BidSize: 2, Ask: 3, AskSize: 4, Sequence: 5}},
		"kraken.log": {"wss://vendor <- 59.5: {}\n" + `60.0: {"channel":"ticker","data":[{"symbol":"BTC/USD","bid":1,` +
			`"bid_qty":2,"ask":3,"ask_qty":4}]}`,
			Tick{At: at, Vendor: "kraken", Pair: "BTC-USD", Bid: 1, BidSize: 2, Ask: 3, AskSize: 4}},
	} {
		recorded, err := readText(t, name, test.text)
		require.NoError(t, err, name)
		assert.Equal(t, test.expected, recorded.Ticks[0], name)
	}
}

func TestInvalidRecordingNamesTheLine(t *testing.T) {
	for _, test := range [][3]string{
		{"a.csv", "", "header"},
		{"a.csv", "date,price\n", `header is "date,price"`},
		{"a.csv", "time_ms,vendor,pair,bid,ask\n1,a,EUR-USD,1,2\n2,a,EUR-USD,0,2\n", `line 3: bid is "0"`},
		{"a.csv", "time_ms,vendor,pair,bid,ask\n1,a,EUR-USD\n", "line 2"},
		{"a.log", "\n1 {\"stream\":", "line 2: expected a Unix time and a JSON message"},
		{"a.log", `1 {"stream":"x@bookTicker","data":{"s":"BTCXYZ"}}`, `symbol "BTCXYZ" ends in none of`},
		{"a.log", "1 {}", "no quotes found"},
	} {
		_, err := readText(t, test[0], test[1])
		assert.ErrorContains(t, err, test[2])
	}
}

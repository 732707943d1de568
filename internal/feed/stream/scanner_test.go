package stream

import (
	"bufio"
	"compress/gzip"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var recordingPattern = flag.String("recordings", "", "pattern of gzip files with a message per line, whose names start with the protocol")

// frequentMessages have every field that the vendors document.
var frequentMessages = map[string][]string{
	"binance": {`{"stream":"btcusdt@bookTicker","data":{"u":50123456789,"s":"BTCUSDT","b":"61837.63000000","B":"2.0",` +
		`"a":"9007199254.740993","A":"92233720368.54775807"}}`},
	"bybit": {`{"topic":"orderbook.1.BTCUSDT","type":"snapshot","ts":1800000000126,` +
		`"data":{"s":"BTCUSDT","b":[["0.00001234","2"]],"a":[],"u":7,"seq":99},"cts":"1800000000123"}`},
	"coinbase": {
		`{"type":"snapshot","product_id":"BTC-USDT","bids":[["1.5","2"],["1","2"]],"asks":[["2","3"]],"time":"2027-01-15T08:00:00.123Z"}`,
		`{"type":"l2update","product_id":"BTC-USDT","changes":[["buy","1.5","0"],["sell","2","1"]],"time":"2027-01-15T08:00:01Z"}`,
		`{"type":"heartbeat","last_trade_id":20,"product_id":"BTC-USD","sequence":90,"time":"2027-01-15T08:19:28.464459Z"}`,
	},
	"gate": {`{"time":1800000000,"time_ms":1800000000423,"channel":"spot.book_ticker","event":"update",` +
		`"result":{"t":1800000000123,"u":7,"s":"BTC_USDT","b":"1.5","B":"2","a":"1.75","A":"3"}}`},
	"htx": {`{"ch":"market.btcusdt.bbo","ts":1800000000423,` +
		`"tick":{"seqId":7,"ask":1.75,"askSize":3,"bid":1.5,"bidSize":2,"quoteTime":1800000000123,"symbol":"btcusdt"}}`},
	"kucoin": {`{"topic":"/spotMarket/level1:BTC-USDT","type":"message","subject":"level1",` +
		`"data":{"asks":["1.75","3"],"bids":["1.5","2"],"timestamp":1800000000123}}`},
	"kraken": {`{"channel":"ticker","type":"update","data":[{"symbol":"BTC/USDT","bid":0.1,"bid_qty":2.0,"ask":0.3,` +
		`"ask_qty":3.0,"last":90,"volume":1.5,"vwap":91,"low":80,"high":110,"change":-1.2,"change_pct":-0.1,` +
		`"timestamp":"2027-01-15T08:00:00.123000Z"}]}`},
	"okx": {`{"arg":{"channel":"bbo-tbt","instId":"BTC-USDT"},"data":[{"bids":[["10.25","2","0","4"]],"asks":[["11","3","0",` +
		`"5"]],"ts":"1800000000123","seqId":7}]}`},
}

// scannerChecks fail the test if a scanner accepts text with another result than unmarshalMessage.
var scannerChecks = map[string]func(t *testing.T, text string) (isScanned bool){
	"binance": newScannerCheck(scanBinance), "bybit": newScannerCheck(scanBybit), "coinbase": newScannerCheck(scanCoinbase),
	"kraken": newScannerCheck(scanKraken), "okx": newScannerCheck(scanOKX),
	"gate": newScannerCheck(scanGate), "htx": newScannerCheck(scanHTX), "kucoin": newScannerCheck(scanKuCoin),
}

func newScannerCheck[T any](scan func(text string) (T, bool)) func(*testing.T, string) bool {
	return func(t *testing.T, text string) bool {
		actual, isScanned := scan(text)
		if isScanned {
			var expected T
			require.NoError(t, unmarshalMessage([]byte(text), &expected), text)
			// The text is exact for floats, and equal for nil and empty slices.
			require.Equal(t, fmt.Sprintf("%+v", expected), fmt.Sprintf("%+v", actual), text)
		}
		return isScanned
	}
}

func TestFrequentMessagesNeedNoReflection(t *testing.T) {
	for protocol, messages := range frequentMessages {
		for _, text := range messages {
			assert.True(t, scannerChecks[protocol](t, text), text)
		}
	}
}

func TestScannersMatchUnmarshalAfterEachEdit(t *testing.T) {
	insertions := strings.Split(`|0|9|-|.|e|,|:|"|\|[|]|{|}| |é|null|00000000000|"x":1,|"x":1,"x":1,`+"|\xff|\n", "|")
	for key := range strings.FieldsSeq("code error op success ret_msg event msg method symbol system reason products s type channel " +
		"id ping status err-msg") {
		insertions = append(insertions, `"`+key+`":"x",`)
	}
	for protocol, messages := range frequentMessages {
		for _, text := range messages {
			for position := range len(text) {
				scannerChecks[protocol](t, text[:position])
				for _, insertion := range insertions {
					scannerChecks[protocol](t, text[:position]+insertion+text[position:])
					scannerChecks[protocol](t, text[:position]+insertion+text[position+1:])
				}
			}
		}
	}
}

func FuzzScannersMatchUnmarshal(f *testing.F) {
	for _, messages := range frequentMessages {
		for _, text := range messages {
			f.Add(text)
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, check := range scannerChecks {
			check(t, text)
		}
	})
}

func TestScannersMatchUnmarshalOnRecordings(t *testing.T) {
	if *recordingPattern == "" {
		t.Skip("-recordings is not set")
	}
	paths, err := filepath.Glob(*recordingPattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(t, err)
		t.Cleanup(func() { _ = file.Close() })
		reader, err := gzip.NewReader(file)
		require.NoError(t, err)
		lines := bufio.NewScanner(reader)
		lines.Buffer(nil, 8<<20)
		protocol, _, _ := strings.Cut(filepath.Base(path), "-")
		counts := map[bool]int{}
		for lines.Scan() {
			if _, text, isMessage := strings.Cut(lines.Text(), "{"); isMessage {
				counts[scannerChecks[protocol](t, "{"+text)]++
			}
		}
		require.NoError(t, lines.Err())
		assert.Positive(t, counts[true])
		t.Logf("%s: %d messages scanned, %d left to unmarshalMessage", protocol, counts[true], counts[false])
	}
}

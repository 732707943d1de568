package stream_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/feed/stream"
)

func readMemoryStats() (stats runtime.MemStats) {
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats
}

func TestDeletedLevelsAreNotRetained(t *testing.T) {
	const productCount, levelCount = 40, 10_000
	var symbols, changes []string
	for index := range productCount {
		symbols = append(symbols, fmt.Sprintf("T%d-USD", index))
	}
	for index := range levelCount {
		changes = append(changes, fmt.Sprintf(`["buy","%d","1"]`, 2+index))
	}
	for index := range levelCount {
		changes = append(changes, fmt.Sprintf(`["buy","%d","0"]`, 1+levelCount-index))
	}
	changesText := strings.Join(changes, ",")
	decoder, err := stream.NewDecoder("coinbase", symbols, newRecorder())
	require.NoError(t, err)

	before := readMemoryStats()
	for _, symbol := range symbols {
		snapshot := fmt.Appendf(nil, `{"type":"snapshot","product_id":%q,"bids":[["1","1"]],"asks":[["1e6","1"]]}`, symbol)
		require.NoError(t, decoder.Decode(snapshot, receiptTime))
		update := fmt.Appendf(nil, `{"type":"l2update","product_id":%q,"changes":[%s]}`, symbol, changesText)
		require.NoError(t, decoder.Decode(update, receiptTime))
	}
	assert.Less(t, readMemoryStats().HeapAlloc, before.HeapAlloc+2<<20)
	runtime.KeepAlive(decoder)
}

func TestMessageOfEmptyValuesIsRefusedWithoutDecodingThem(t *testing.T) {
	for _, test := range []struct{ protocol, format, element string }{
		{"kraken", `{"channel":"ticker","data":[%s]}`, `{}`},
		{"kraken", `{"channel":"ticker","data":[%s]}`, `{       }`},
		{"kraken", `{"channel":"instrument","data":{"pairs":[%s]}}`, `{}`},
		{"coinbase", `{"type":"status","products":[%s]}`, `{}`},
		{"coinbase", `{"type":"l2update","changes":[%s]}`, `null`},
	} {
		message := fmt.Appendf(nil, test.format, strings.Repeat(test.element+",", 8_000_000/(len(test.element)+1))+test.element)
		decoder, err := stream.NewDecoder(test.protocol, allSymbols, newRecorder())
		require.NoError(t, err)
		before := readMemoryStats()
		assert.Error(t, decoder.Decode(message, receiptTime), test)
		assert.Less(t, readMemoryStats().TotalAlloc-before.TotalAlloc, uint64(len(message)), test)
	}
}

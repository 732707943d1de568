package api_test

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

var recording = flag.String("recording", "", "output directory of journal/scripts/record-book-market_test.go.txt")

// BenchmarkCompactResults codes each recorded round against its parent.
func BenchmarkCompactResults(b *testing.B) {
	paths, _ := filepath.Glob(filepath.Join(*recording, "*.round"))
	if len(paths) == 0 {
		b.Skip("needs -recording")
	}
	results, encoded := [][]chain.Result{nil}, [][]byte{}
	for index, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(b, err)
		round, err := chain.DecodeRound(data)
		require.NoError(b, err)
		results, encoded = append(results, round.Results), append(encoded, schema.EncodeCompactResults(results[index], round.Results))
	}
	b.Run("encode", func(b *testing.B) {
		var totalBytes, maxBytes int
		for count := 0; b.Loop(); count++ {
			index := 1 + count%(len(paths)-1)
			size := len(schema.EncodeCompactResults(results[index], results[index+1]))
			totalBytes, maxBytes = totalBytes+size, max(maxBytes, size)
		}
		b.ReportMetric(float64(totalBytes)/float64(b.N), "mean-B")
		b.ReportMetric(float64(maxBytes), "max-B")
		b.ReportMetric(float64(len(schema.EncodeCompactResults(nil, results[len(paths)]))), "first-B")
	})
	b.Run("decode", func(b *testing.B) {
		var decoder schema.CompactDecoder
		for count := 0; b.Loop(); count++ {
			_, err := decoder.DecodeResults(encoded[count%len(paths)])
			require.NoError(b, err)
		}
	})
}

package schema_test

import (
	"bytes"
	"compress/flate"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

// drawSuccessor changes some fields of result, to any value that format 2 encodes.
func drawSuccessor(t *rapid.T, result chain.Result) chain.Result {
	drawPrice := func(price chain.Price) chain.Price {
		step := rapid.SampledFrom([]int32{0, 1, 10, 500, 1_000_000}).Draw(t, "tick") * rapid.Int32Range(-99, 99).Draw(t, "ticks")
		return rapid.OneOf(rapid.Just(price+chain.Price(step)), rapid.Make[chain.Price]()).Draw(t, "price")
	}
	next := chain.Result{Estimate: drawPrice(result.Estimate), Low: drawPrice(result.Low), High: drawPrice(result.High),
		Bounds: rapid.OneOf(rapid.Just(result.Bounds), rapid.Make[chain.Bounds]()).Draw(t, "bounds")}
	detail := rapid.OneOf(rapid.Just(result.CountedWeight), rapid.Uint64()).Draw(t, "detail")
	if reason := rapid.Uint8Max(4).Draw(t, "reason"); reason == 0 && next.Estimate != chain.NoPrice {
		next.Price, next.CountedWeight = next.Estimate, detail
	} else {
		next.Reason, next.LastPricedRound = chain.Reason(reason), detail
	}
	return next
}

func TestCompactResultsAreLossless(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var decoder schema.CompactDecoder
		var base []chain.Result
		results := make([]chain.Result, rapid.IntRange(1, 40).Draw(t, "pairCount"))
		for range 4 {
			for index := range results {
				results[index] = drawSuccessor(t, results[index])
			}
			decoded, err := decoder.DecodeResults(schema.EncodeCompactResults(base, results))
			require.NoError(t, err)
			require.Equal(t, results, decoded)
			if base = slices.Clone(results); rapid.Bool().Draw(t, "omitsBase") {
				base = nil
			}
		}
	})
}

func deflateColumns(prefix []byte, columns ...byte) []byte {
	output := bytes.NewBuffer(prefix)
	compressor, _ := flate.NewWriter(output, flate.BestCompression)
	_, _ = compressor.Write(columns)
	_ = compressor.Close()
	return output.Bytes()
}

// The TypeScript SDK's test and docs/reference/api.md have the same example.
func TestCompactResultsMatchTheManualsExample(t *testing.T) {
	var decoder schema.CompactDecoder
	_, err := decoder.DecodeResults(deflateColumns([]byte{0, 0, 1, 0},
		0xf9, 0x8b, 0xbc, 0x76, 5, 6, 1, 0x80, 0, 0, 0, 0, 0, 0, 0, 7))
	require.NoError(t, err)
	results, err := decoder.DecodeResults(deflateColumns([]byte{1, 0, 1, 1}, 0x0b, 0x16, 0x09, 0xff))
	require.NoError(t, err)
	const price = 242_625_000 - 300
	assert.Equal(t, []chain.Result{{Price: price, Estimate: price, Low: price - 10, High: price, CountedWeight: 7,
		Bounds: chain.Bounds{Lower: 4, Upper: 6, Age: 2}}}, results)
}

func TestMalformedCompactResultsAreRejected(t *testing.T) {
	valid := deflateColumns([]byte{0, 0, 1, 0}, 0)
	for name, data := range map[string][]byte{
		"no prefix":         {0, 0, 1},
		"no base":           deflateColumns([]byte{1, 0, 1, 0}, 0),
		"unknown base flag": deflateColumns([]byte{2, 0, 1, 0}, 0),
		"no results":        deflateColumns([]byte{0, 0, 0, 0}),
		"too many results":  deflateColumns([]byte{0, 0x40, 1, 0}, make([]byte, chain.MaxPairs+1)...),
		"missing flags":     deflateColumns([]byte{0, 0, 2, 0}, 0),
		"missing detail":    deflateColumns([]byte{0, 0, 1, 0}, 0x80, 1, 2, 3),
		"long number":       deflateColumns([]byte{0, 0, 1, 0}, 1, 0x80, 0x80, 0x80, 0x80, 0x80, 0),
		"unused byte":       deflateColumns([]byte{0, 0, 1, 0}, 0, 0),
		"truncated DEFLATE": valid[:len(valid)-3],
	} {
		_, err := new(schema.CompactDecoder).DecodeResults(data)
		assert.ErrorContains(t, err, "compact results", name)
	}
}

func TestCompactResultsInflateToABoundedSize(t *testing.T) {
	data := deflateColumns([]byte{0, 0x40, 0, 0}, make([]byte, 64<<20)...)
	result := testing.Benchmark(func(b *testing.B) {
		for b.Loop() {
			_, err := new(schema.CompactDecoder).DecodeResults(data)
			require.Error(t, err)
		}
	})
	assert.Less(t, result.AllocedBytesPerOp(), int64(4<<20))
}

func FuzzCompactRound(f *testing.F) {
	round := &chain.Round{Header: chain.Header{FormatVersion: chain.FormatVersion}, Certificate: chain.Certificate{Kind: chain.Finalize}}
	f.Add(schema.AppendCompactFrame(nil, round, schema.EncodeCompactResults(nil, []chain.Result{{Estimate: 9}}))[5:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		if decoded, err := new(schema.CompactDecoder).DecodeRound(payload); err == nil {
			canonical, err := chain.DecodeRound(decoded.Encode())
			require.NoError(t, err)
			require.Equal(t, canonical, decoded)
		}
	})
}

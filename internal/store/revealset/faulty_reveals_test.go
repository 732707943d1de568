package revealset

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

// One faulty member widens every range, so the set may stay unpacked, but never grows or changes.
func FuzzSetWithAFaultyRevealIsRestored(f *testing.F) {
	for _, pattern := range [][]byte{{0}, {0xff}, {0, 0, 0, 1}, {0x80, 0x7f, 0, 0xff, 1}} {
		f.Add(uint8(30), uint8(16), uint8(0), uint8(chain.MaxApprovals), pattern)
		f.Add(uint8(5), uint8(200), uint8(5), uint8(0), pattern)
	}
	f.Fuzz(func(t *testing.T, honestCount, maxPair, faultyIndex, approvalCount uint8, pattern []byte) {
		reveals := drawReveals(int(honestCount)+1, int(maxPair)+1)
		faulty := int(faultyIndex) % len(reveals)
		reveals[faulty].Approvals = make([]chain.Hash, approvalCount%(chain.MaxApprovals+1))
		reveals[faulty].SampledAtMs = math.MinInt64
		entries := encodeReveals(reveals)
		report := entries[faulty][len(entries[faulty])-chain.ReportSize(int(maxPair)+1):]
		copy(report, slices.Repeat(pattern, len(report)/max(len(pattern), 1)+1))

		if set := requireRoundTrip(t, entries); set != nil {
			require.Less(t, len(set.Packed), len(slices.Concat(entries...)))
			require.Equal(t, make([]byte, wordSize), set.Packed[len(set.Packed)-wordSize:])
		}
	})
}

func TestIdenticalExtremeReportsOfMaxPairsAreRestored(t *testing.T) {
	for _, price := range []chain.Price{chain.NoPrice, 1, chain.MaxPrice, math.MaxUint32} {
		reveal := &chain.Reveal{Report: chain.NewExactReport(slices.Repeat([]chain.Price{price}, chain.MaxPairs))}
		require.NotNil(t, requireRoundTrip(t, slices.Repeat([][]byte{reveal.Encode()}, 5)), "price %d", price)
	}
}

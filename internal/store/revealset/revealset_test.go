package revealset

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

// drawReveals returns reports whose prices and bounds have about the spread of the lab's noise market.
func drawReveals(memberCount, pairCount int) (reveals []*chain.Reveal) {
	random := rand.New(rand.NewPCG(1, 2))
	for member := range memberCount {
		reveal := &chain.Reveal{Member: member, Salt: chain.Salt{byte(member)}, Report: chain.NewReport(pairCount)}
		for pair := range pairCount {
			reveal.Prices[pair] = chain.Price(1e9 + pair*1e5 + int(random.NormFloat64()*float64(1000+pair%10*1000)))
			reveal.Bounds[pair] = chain.Bounds{Lower: chain.Distance(random.IntN(7)), Upper: chain.Distance(random.IntN(7)),
				Age: chain.Age(1 + random.IntN(2))}
		}
		reveals = append(reveals, reveal)
	}
	return reveals
}

func encodeReveals(reveals []*chain.Reveal) (entries [][]byte) {
	for _, reveal := range reveals {
		entries = append(entries, reveal.Encode())
	}
	return entries
}

func requireRoundTrip(t *testing.T, entries [][]byte) *Set {
	t.Helper()
	set := Pack(entries)
	if set != nil {
		unpacked, err := Unpack(set.Packed)
		require.NoError(t, err)
		require.True(t, slices.EqualFunc(entries, unpacked, bytes.Equal))
	}
	return set
}

func TestSimilarReportsTakeLessThanHalfDespiteAbstentions(t *testing.T) {
	reveals := drawReveals(120, 4000)
	reveals[0].Report, reveals[50].Report = chain.NewReport(4000), chain.NewReport(4000)
	reveals[7].Approvals = []chain.Hash{{1}, {2}}
	reveals[50].Closed.Set(3999)
	entries := encodeReveals(reveals)
	require.Less(t, len(requireRoundTrip(t, entries).Packed), len(slices.Concat(entries...))/2)
}

func TestEveryBitWidthAndAlignmentIsRestored(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	packedCount := 0
	for range 3000 {
		reveals := drawReveals(10+random.IntN(30), 1+random.IntN(40))
		for pair := range reveals[0].Prices {
			// A sum may wrap around, and a base of 0 gives abstentions.
			base, spreads := random.Uint64()*random.Uint64N(2), [4]uint64{1 << random.IntN(33)}
			for index := 1; index < len(spreads); index++ {
				spreads[index] = 1 << random.IntN(9)
			}
			for _, reveal := range reveals {
				drawValue := func(index int) uint64 { return base>>(8*index) + random.Uint64N(spreads[index]) }
				reveal.Prices[pair] = chain.Price(drawValue(0))
				reveal.Bounds[pair] = chain.Bounds{
					Lower: chain.Distance(drawValue(1)), Upper: chain.Distance(drawValue(2)), Age: chain.Age(drawValue(3)),
				}
				if random.IntN(50) == 0 {
					reveal.Prices[pair] = chain.NoPrice
					reveal.Closed.Set(pair)
				}
			}
		}
		outlier := reveals[random.IntN(len(reveals))]
		outlier.Approvals = make([]chain.Hash, random.IntN(chain.MaxApprovals+1))
		outlier.Prices[0] = []chain.Price{chain.NoPrice, chain.MinPrice, chain.MaxPrice, math.MaxUint32}[random.IntN(4)]
		outlier.Bounds[0] = chain.Bounds{Upper: chain.Unbounded, Age: chain.UnknownAge}
		if requireRoundTrip(t, encodeReveals(reveals)) != nil {
			packedCount++
		}
	}
	require.Greater(t, packedCount, 2500)
}

func TestByteComparisonIsExact(t *testing.T) {
	const everyByte = 0x0101010101010101
	for a := range uint64(256) {
		for b := range uint64(256) {
			require.Equal(t, map[bool]uint64{true: 0xff * everyByte}[a >= b], maskGreaterOrEqual(a*everyByte, b*everyByte))
		}
	}
}

func TestEntriesThatWouldNotShrinkAreNotPacked(t *testing.T) {
	entries := encodeReveals(drawReveals(10, 100))
	require.NotNil(t, Pack(entries))
	require.Nil(t, Pack(nil))
	require.Nil(t, Pack(entries[:1]))
	require.Nil(t, Pack(append([][]byte{[]byte("no reveal")}, entries...)))
	require.Nil(t, Pack(append(entries, []byte("no reveal"))))
}

func TestSetHasOnlyItsOwnReveals(t *testing.T) {
	reveals := drawReveals(10, 100)
	set := Pack(encodeReveals(reveals))
	require.True(t, set.HasReveals(reveals))
	require.False(t, set.HasReveals(reveals[:9]))
	require.False(t, (*Set)(nil).HasReveals(reveals))
	reveals[9].Bounds[99].Age++
	require.False(t, set.HasReveals(reveals))
}

func TestTruncatedOrExtendedSetIsAnError(t *testing.T) {
	packed := Pack(encodeReveals(drawReveals(10, 20))).Packed
	for size := range len(packed) {
		_, err := Unpack(packed[:size])
		require.Error(t, err, size)
	}
	_, err := Unpack(append(packed, 0))
	require.ErrorContains(t, err, "bytes of rows")
}

func FuzzUnpackedEntriesCanBePackedAgain(f *testing.F) {
	f.Add(Pack(encodeReveals(drawReveals(8, 9))).Packed)
	f.Fuzz(func(t *testing.T, packed []byte) {
		if entries, err := Unpack(packed); err == nil {
			requireRoundTrip(t, entries)
		}
	})
}

func BenchmarkPack(b *testing.B) {
	entries := encodeReveals(drawReveals(120, 4000))
	for b.Loop() {
		Pack(entries)
	}
}

func BenchmarkUnpack(b *testing.B) {
	packed := Pack(encodeReveals(drawReveals(120, 4000))).Packed
	for b.Loop() {
		_, err := Unpack(packed)
		require.NoError(b, err)
	}
}

package revealset

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// rangeSize covers a pair's bases, and the bit widths of the differences from them: a byte for the price, 4 bits for each other value.
const rangeSize = priceSize + boundsSize + 3

// appendRanges appends the range of each pair over all reports.
func appendRanges(packed []byte, reports [][]byte, pairCount int) []byte {
	// A base is 1 below the lowest price. Subtracting 1 wraps an abstention around, so that it widens no range.
	prices := slices.Repeat([]priceRange{{base: math.MaxUint32}}, pairCount)
	boundsStart, boundsEnd := priceSize*pairCount, (priceSize+boundsSize)*pairCount
	lowest, highest := bytes.Clone(reports[0][boundsStart:boundsEnd]), bytes.Clone(reports[0][boundsStart:boundsEnd])
	for group := range slices.Chunk(reports, groupSize) {
		last := len(group) - 1
		widenPriceRanges(prices, group[0], group[min(1, last)], group[min(2, last)], group[last])
	}
	for _, report := range reports {
		widenByteRanges(lowest, highest, report[boundsStart:boundsEnd])
	}

	packed = slices.Grow(packed, rangeSize*pairCount)
	for pair, price := range prices {
		low, high := lowest[boundsSize*pair:][:boundsSize], highest[boundsSize*pair:][:boundsSize]
		packed = append(binary.BigEndian.AppendUint32(packed, price.base), low[0], low[1], low[2],
			byte(bits.Len32(max(price.highest, price.base)-price.base)),
			byte(bits.Len8(high[0]-low[0])<<4|bits.Len8(high[1]-low[1])), byte(bits.Len8(high[2]-low[2])))
	}
	return packed
}

type priceRange struct{ base, highest uint32 }

// groupSize reports share one pass over the ranges of the prices.
const groupSize = 4

func widenPriceRanges(ranges []priceRange, first, second, third, fourth []byte) {
	size := priceSize * len(ranges)
	first, second, third, fourth = first[:size:size], second[:size:size], third[:size:size], fourth[:size:size]
	for pair := range ranges {
		start, end, r := priceSize*pair, priceSize*pair+priceSize, &ranges[pair]
		a, b := binary.BigEndian.Uint32(first[start:end:end]), binary.BigEndian.Uint32(second[start:end:end])
		c, d := binary.BigEndian.Uint32(third[start:end:end]), binary.BigEndian.Uint32(fourth[start:end:end])
		r.base, r.highest = min(r.base, a-1, b-1, c-1, d-1), max(r.highest, a, b, c, d)
	}
}

// widenByteRanges lowers each byte of lowest, and raises each of highest, to that of values. All three have one length.
func widenByteRanges(lowest, highest, values []byte) {
	offset := 0
	for ; offset+wordSize <= len(values); offset += wordSize {
		lowBytes, highBytes := lowest[offset:offset+wordSize:offset+wordSize], highest[offset:offset+wordSize:offset+wordSize]
		low, high := binary.LittleEndian.Uint64(lowBytes), binary.LittleEndian.Uint64(highBytes)
		value := binary.LittleEndian.Uint64(values[offset : offset+wordSize : offset+wordSize])
		binary.LittleEndian.PutUint64(lowBytes, low^(low^value)&maskGreaterOrEqual(low, value))
		binary.LittleEndian.PutUint64(highBytes, high^(high^value)&maskGreaterOrEqual(value, high))
	}
	for ; offset < len(values); offset++ {
		lowest[offset], highest[offset] = min(lowest[offset], values[offset]), max(highest[offset], values[offset])
	}
}

// maskGreaterOrEqual returns 0xff in each byte in which a is at least b, and 0 in the others.
func maskGreaterOrEqual(a, b uint64) uint64 {
	const topBits = 0x8080808080808080
	lowBitsResult := (a | topBits) - b&^topBits
	return (a&^b | lowBitsResult&^(a^b)) & topBits >> 7 * 0xff
}

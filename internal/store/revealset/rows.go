package revealset

import (
	"encoding/binary"
	"fmt"
)

// layout locates the values of each pair in a row, which is one report without its bitmap.
type layout struct {
	cells []cell
	// size is that of a row, in bytes.
	size int
}

// cell holds the differences of a pair's lower bound, upper bound, age and price from their bases, least significant bit first.
// They have at most 56 bits, so they lie within the word at offset.
type cell struct {
	// boundsBases has the base of the lower bound in its lowest byte.
	priceBase, boundsBases uint32
	offset                 uint32
	// shifts are the positions of the four differences in that word, and of their end.
	shifts [5]uint8
	// The factors are 2 to the power of the first four shifts. A multiplication is faster than a variable shift on baseline x86-64.
	factors [4]uint64
}

// newLayout reads the ranges at the start of data.
func newLayout(data []byte, pairCount int) (layout, error) {
	if len(data) < rangeSize*pairCount {
		return layout{}, errTruncated
	}
	cells, bitCount := make([]cell, pairCount), uint32(0)
	for pair := range cells {
		r, c := (*[rangeSize]byte)(data[rangeSize*pair:]), &cells[pair]
		widths := [4]uint8{r[8] >> 4, r[8] & 0xf, r[9], r[7]}
		if max(widths[0], widths[1], widths[2]) > 8 || widths[3] > 8*priceSize {
			return layout{}, fmt.Errorf("packed pair %d has the bit widths %d, expected at most [8 8 8 32]", pair, widths)
		}
		c.priceBase, c.boundsBases = binary.BigEndian.Uint32(r[:]), binary.LittleEndian.Uint32(r[priceSize:])&0xffffff
		c.offset, c.shifts[0] = bitCount/8, uint8(bitCount%8)
		for index, width := range widths {
			c.factors[index] = 1 << c.shifts[index]
			c.shifts[index+1], bitCount = c.shifts[index]+width, bitCount+uint32(width)
		}
	}
	return layout{cells, int(bitCount+7) / 8}, nil
}

// packRow writes report, which lies within the ranges, to row. It may set up to wordSize bytes after the row to zero.
func (l layout) packRow(row, report []byte) {
	// The bitmap follows the bounds, so 4 bytes can be read at those of any pair.
	boundsStart := priceSize * len(l.cells)
	var word uint64
	for pair := range l.cells {
		c := &l.cells[pair]
		priceOffset, boundsOffset, offset := priceSize*pair, boundsStart+boundsSize*pair, int(c.offset)
		price := max(binary.BigEndian.Uint32(report[priceOffset:priceOffset+4:priceOffset+4]), c.priceBase) - c.priceBase
		// No byte is below its base, so none borrows from the next.
		bounds := binary.LittleEndian.Uint32(report[boundsOffset:boundsOffset+4:boundsOffset+4]) - c.boundsBases
		word |= uint64(uint8(bounds))*c.factors[0] + uint64(uint8(bounds>>8))*c.factors[1] + uint64(uint8(bounds>>16))*c.factors[2] +
			uint64(price)*c.factors[3]
		binary.LittleEndian.PutUint64(row[offset:offset+wordSize:offset+wordSize], word)
		word >>= c.shifts[4] & 56
	}
}

// unpackRow writes the prices and the bounds of report. row must be followed by wordSize bytes.
func (l layout) unpackRow(report, row []byte) {
	boundsStart := priceSize * len(l.cells)
	for pair := range l.cells {
		c := &l.cells[pair]
		priceOffset, boundsOffset, offset := priceSize*pair, boundsStart+boundsSize*pair, int(c.offset)
		word := binary.LittleEndian.Uint64(row[offset:offset+wordSize:offset+wordSize]) & (1<<(c.shifts[4]&63) - 1)
		price := uint32(word >> (c.shifts[3] & 63))
		if price != 0 {
			price += c.priceBase
		}
		binary.BigEndian.PutUint32(report[priceOffset:priceOffset+4:priceOffset+4], price)
		codes := report[boundsOffset : boundsOffset+boundsSize : boundsOffset+boundsSize]
		codes[0] = uint8(c.boundsBases) + uint8(word&(c.factors[1]-1)>>(c.shifts[0]&63))
		codes[1] = uint8(c.boundsBases>>8) + uint8(word&(c.factors[2]-1)>>(c.shifts[1]&63))
		codes[2] = uint8(c.boundsBases>>16) + uint8(word&(c.factors[3]-1)>>(c.shifts[2]&63))
	}
}

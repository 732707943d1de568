package reportcode

import (
	"errors"
	"fmt"

	"github.com/klauspost/compress/huff0"
)

// column selects count bytes of a report.
type column struct{ offset, stride, count int }

const columnCount = 4

// listColumns returns the lower bounds, the upper bounds, the ages and the bitmap of closed markets.
func listColumns(pairCount int) [columnCount]column {
	start := priceSize * pairCount
	return [...]column{
		{start, boundsSize, pairCount}, {start + 1, boundsSize, pairCount}, {start + 2, boundsSize, pairCount},
		{start + boundsSize*pairCount, 1, (pairCount + 7) / 8},
	}
}

// A column starts with a mask. Each symbol is a byte minus the masked byte of the reference.
const (
	valueMask      = 0x00
	differenceMask = 0xff
)

// appendColumn codes values or differences, whichever is shorter. Values win if the reference is old or the quotes are noisy.
func (w *workspace) appendColumn(coded []byte, c column, report, previous []byte) []byte {
	var shortest []byte
	symbols := w.symbols[0][:c.count]
	for _, mask := range []byte{valueMask, differenceMask} {
		for index := range symbols {
			offset := c.offset + index*c.stride
			symbols[index] = report[offset] - previous[offset]&mask
		}
		if candidate := w.appendSymbols([]byte{mask}, symbols); shortest == nil || len(candidate) < len(shortest) {
			shortest = candidate
		}
	}
	return append(coded, shortest...)
}

// decodeColumns updates all of report after its prices, and returns what follows the columns in coded.
func (w *workspace) decodeColumns(report, coded []byte, pairCount int) (rest []byte, err error) {
	var masks [columnCount]byte
	var symbols [columnCount][]byte
	columns := listColumns(pairCount)
	for index, c := range columns {
		if len(coded) == 0 {
			return nil, errTruncated
		}
		masks[index] = coded[0]
		if symbols[index], coded, err = w.readSymbols(w.symbols[index][:c.count:c.count], coded[1:]); err != nil {
			return nil, err
		}
	}

	// The three interleaved columns share one pass.
	bounds, lowers := report[columns[0].offset:], symbols[0]
	uppers, ages := symbols[1][:len(lowers)], symbols[2][:len(lowers)]
	for pair, lower := range lowers {
		codes := (*[boundsSize]byte)(bounds[boundsSize*pair : boundsSize*pair+boundsSize])
		codes[0], codes[1], codes[2] = codes[0]&masks[0]+lower, codes[1]&masks[1]+uppers[pair], codes[2]&masks[2]+ages[pair]
	}
	closed := report[columns[3].offset:]
	for index, symbol := range symbols[3] {
		closed[index] = closed[index]&masks[3] + symbol
	}
	return coded, nil
}

// appendSymbols appends a field whose size gives its form: one repeated symbol, all symbols, or else a Huffman table and four streams.
func (w *workspace) appendSymbols(coded, symbols []byte) []byte {
	w.huffman.Reuse = huff0.ReusePolicyNone
	switch compressed, _, err := huff0.Compress4X(symbols, &w.huffman); {
	case errors.Is(err, huff0.ErrUseRLE):
		return appendField(coded, symbols[:1])
	case err != nil || len(compressed) >= len(symbols):
		return appendField(coded, symbols)
	default:
		return appendField(coded, compressed)
	}
}

// readSymbols returns as many symbols as fill buffer, which has no spare capacity. They are in buffer or in coded.
func (w *workspace) readSymbols(buffer, coded []byte) (symbols, rest []byte, err error) {
	field, rest, err := readField(coded)
	symbols, count := buffer, len(buffer)
	switch {
	case err != nil:
		return nil, nil, err
	case len(field) == count:
		return field, rest, nil
	case len(field) == 1:
		symbols[0] = field[0]
		for size := 1; size < count; size *= 2 {
			copy(symbols[size:], symbols[:size])
		}
		return symbols, rest, nil
	}

	table, streams, err := huff0.ReadTable(field, &w.huffman)
	if err == nil {
		symbols, err = table.Decoder().Decompress4X(symbols[:0], streams)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("decode %d Huffman-coded symbols: %w", count, err)
	}
	if len(symbols) != count {
		return nil, nil, fmt.Errorf("coded column has %d symbols, expected %d", len(symbols), count)
	}
	return symbols, rest, nil
}

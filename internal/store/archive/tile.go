package archive

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// pricedStatus is the status of a firm price. That of any other result is its chain.Reason.
const pricedStatus = 0x80

// cell is a result of either format, in the fields that change independently.
type cell struct {
	// detail is the round's highest counted weight minus that of a firm price, or else the last priced round.
	detail uint64
	// value is the estimate, or the price in format 1.
	value chain.Price
	// below and above are the distances from the firm price, or from NoPrice, to Low and High.
	below, above int32
	bounds       chain.Bounds
	status       uint8
}

// newCell requires a result that the canonical encoding of its format preserves.
// In format 1, the CountedWeight of a result without a price may be any value.
func newCell(result *chain.Result, row *Row) cell {
	c := cell{
		detail: result.LastPricedRound | result.CountedWeight, value: result.Estimate, bounds: result.Bounds, status: uint8(result.Reason),
		below: int32(result.Price - result.Low), above: int32(result.High - result.Price),
	}
	if result.IsPriced() {
		c.detail, c.value, c.status = row.maxWeight-result.CountedWeight, result.Price, pricedStatus
	}
	return c
}

func (c *cell) getResult(row *Row) chain.Result {
	result := chain.Result{Bounds: c.bounds}
	switch isPriced := c.status == pricedStatus && c.value != chain.NoPrice; {
	case isPriced:
		result.Price, result.CountedWeight = c.value, row.maxWeight-c.detail
	case row.isFormat1:
		result.CountedWeight = c.detail
	default:
		result.Reason, result.LastPricedRound = chain.Reason(c.status), c.detail
	}
	if !row.isFormat1 {
		result.Estimate = c.value
	}
	result.Low, result.High = result.Price-chain.Price(c.below), result.Price+chain.Price(c.above)
	return result
}

// A tile holds some pairs in the rounds of a block. Each cell has a byte of flags, which name the fields that differ from
// the pair's previous cell. The age is predicted to grow by one.
const (
	valueFlag = 1 << iota
	belowFlag
	aboveFlag
	lowerFlag
	upperFlag
	ageFlag
	statusFlag
	noValueFlag
)

// The streams of a tile.
const (
	tileFlags = iota
	tileValues
	tileSpreads
	tileDistances
	tileAges
	// tileOther holds the first value and the unit of each pair, and the changes of status and detail.
	tileOther
	tileStreamCount
)

// encodeTile codes columns of rowCount cells, one column per pair.
func encodeTile(cells []cell, rowCount int) []byte {
	var streams [tileStreamCount]stream
	for start := 0; start < len(cells); start += rowCount {
		column := cells[start : start+rowCount]
		firstValue, unit := findUnit(column)
		streams[tileOther].putUint(uint64(firstValue))
		streams[tileOther].putUint(uint64(unit))
		previous := cell{value: firstValue, status: pricedStatus}
		for _, next := range column {
			previous = encodeCell(&streams, previous, next, unit)
		}
	}
	return compressStreams(streams[:]...)
}

// findUnit returns the first value of column, and a positive divisor of all differences between its prices.
func findUnit(column []cell) (firstValue chain.Price, unit int64) {
	for _, next := range column {
		if firstValue == chain.NoPrice {
			firstValue = next.value
		} else if next.value != chain.NoPrice {
			unit = reduceUnit(unit, int64(next.value)-int64(firstValue))
		}
		unit = reduceUnit(reduceUnit(unit, int64(next.below)), int64(next.above))
	}
	return firstValue, max(unit, 1)
}

// encodeCell returns the cell that predicts the following one.
func encodeCell(streams *[tileStreamCount]stream, previous, next cell, unit int64) cell {
	var flags byte
	if next.value == chain.NoPrice {
		flags, next.value = noValueFlag, previous.value
	}
	if next.value != previous.value {
		flags |= valueFlag
		streams[tileValues].putInt((int64(next.value) - int64(previous.value)) / unit)
	}
	if next.below != previous.below {
		flags |= belowFlag
		streams[tileSpreads].putInt(int64(next.below) / unit)
	}
	if next.above != previous.above {
		flags |= aboveFlag
		streams[tileSpreads].putInt(int64(next.above) / unit)
	}
	if next.bounds.Lower != previous.bounds.Lower {
		flags |= lowerFlag
		streams[tileDistances].putByte(byte(next.bounds.Lower - previous.bounds.Lower))
	}
	if next.bounds.Upper != previous.bounds.Upper {
		flags |= upperFlag
		streams[tileDistances].putByte(byte(next.bounds.Upper - previous.bounds.Upper))
	}
	if next.bounds.Age != previous.bounds.Age+1 {
		flags |= ageFlag
		streams[tileAges].putByte(byte(next.bounds.Age))
	}
	if next.status != previous.status || next.detail != previous.detail {
		flags |= statusFlag
		streams[tileOther].putByte(next.status)
		streams[tileOther].putUint(next.detail)
	}
	streams[tileFlags].putByte(flags)
	return next
}

// decodeTile fills cells with the columns of a tile.
func decodeTile(payload []byte, cells []cell, rowCount int) error {
	var streams [tileStreamCount]stream
	if err := decompressStreams(payload, streams[:]); err != nil {
		return err
	}
	for column := range slices.Chunk(cells, rowCount) {
		decodeColumn(&streams, column)
	}
	return checkConsumed(streams[:]...)
}

// decodeTileColumn returns the column at position of a tile.
func decodeTileColumn(payload []byte, position, rowCount int) ([]cell, error) {
	var streams [tileStreamCount]stream
	if err := decompressStreams(payload, streams[:]); err != nil {
		return nil, err
	}
	column := make([]cell, rowCount)
	for range position + 1 {
		decodeColumn(&streams, column)
	}
	if slices.ContainsFunc(streams[:], func(read stream) bool { return read.isInvalid }) {
		return nil, errInvalidStream
	}
	return column, nil
}

func decodeColumn(streams *[tileStreamCount]stream, column []cell) {
	next := cell{value: chain.Price(streams[tileOther].takeUint()), status: pricedStatus}
	unit := int64(streams[tileOther].takeUint())
	for row := range column {
		flags := streams[tileFlags].takeByte()
		next.bounds.Age++
		if flags != 0 {
			applyChanges(streams, flags, &next, unit)
		}
		if column[row] = next; flags&noValueFlag != 0 {
			column[row].value = chain.NoPrice
		}
	}
}

func applyChanges(streams *[tileStreamCount]stream, flags byte, next *cell, unit int64) {
	if flags&valueFlag != 0 {
		next.value += chain.Price(streams[tileValues].takeInt() * unit)
	}
	if flags&belowFlag != 0 {
		next.below = int32(streams[tileSpreads].takeInt() * unit)
	}
	if flags&aboveFlag != 0 {
		next.above = int32(streams[tileSpreads].takeInt() * unit)
	}
	if flags&lowerFlag != 0 {
		next.bounds.Lower += chain.Distance(streams[tileDistances].takeByte())
	}
	if flags&upperFlag != 0 {
		next.bounds.Upper += chain.Distance(streams[tileDistances].takeByte())
	}
	if flags&ageFlag != 0 {
		next.bounds.Age = chain.Age(streams[tileAges].takeByte())
	}
	if flags&statusFlag != 0 {
		next.status, next.detail = streams[tileOther].takeByte(), streams[tileOther].takeUint()
	}
}

package schema

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/pico-markets/oracle/chain"
)

// CompactMediaType in the Accept header of a stream asks for compact results. A node of an earlier release ignores it.
const CompactMediaType = "application/vnd.pico-oracle.compact.v1"

// The fields of a result, in the order of their columns and of their flag bits. docs/reference/api.md specifies the coding.
const (
	estimateField = iota
	belowField
	aboveField
	lowerField
	upperField
	ageField
	statusField
	detailField
	fieldCount
)

const (
	pricedStatus = 0x80
	// compactPrefixBytes hold the base flag, the number of results and the age step.
	compactPrefixBytes = 4
	// maxColumnBytes is the most that one result adds to all columns: its flags, three numbers, four codes and its detail.
	maxColumnBytes = 1 + 3*5 + 4 + 8
	// maxCompactBytes bounds compact results of any valid committee, also if DEFLATE only stores them.
	maxCompactBytes = 1024 + maxColumnBytes*chain.MaxPairs
	// A number omits up to maxOmittedZeros decimal zeros, because prices move in ticks.
	maxOmittedZeros = 3
)

// cell is a result of format 2, in the fields that change independently. That of the zero result is zero.
type cell [fieldCount]uint64

func newCell(r *chain.Result) cell {
	status, detail := uint64(r.Reason), r.LastPricedRound
	if r.IsPriced() {
		status, detail = pricedStatus, r.CountedWeight
	}
	return cell{uint64(r.Estimate), uint64(r.Price - r.Low), uint64(r.High - r.Price),
		uint64(r.Bounds.Lower), uint64(r.Bounds.Upper), uint64(r.Bounds.Age), status, detail}
}

func (c *cell) getResult() chain.Result {
	r := chain.Result{Estimate: chain.Price(c[estimateField]),
		Bounds: chain.Bounds{Lower: chain.Distance(c[lowerField]), Upper: chain.Distance(c[upperField]), Age: chain.Age(c[ageField])}}
	if c[statusField] == pricedStatus && r.Estimate != chain.NoPrice {
		r.Price, r.CountedWeight = r.Estimate, c[detailField]
	} else {
		r.Reason, r.LastPricedRound = chain.Reason(c[statusField]), c[detailField]
	}
	r.Low, r.High = r.Price-chain.Price(c[belowField]), r.Price+chain.Price(c[aboveField])
	return r
}

// predictCell returns the cell that a result has unless its flags say otherwise. base is nil, or longer than index.
func predictCell(base []chain.Result, index int, ageStep byte) (predicted cell) {
	if base != nil {
		predicted = newCell(&base[index])
	}
	predicted[ageField] = uint64(byte(predicted[ageField]) + ageStep)
	return predicted
}

// findAgeStep returns the most frequent change of the age code, which depends on the period.
func findAgeStep(base, results []chain.Result) byte {
	var counts [256]int
	for index := range base {
		counts[results[index].Bounds.Age-base[index].Bounds.Age]++
	}
	return byte(slices.Index(counts[:], slices.Max(counts[:])))
}

func appendField(column []byte, field int, predicted, value uint64) []byte {
	switch field {
	case estimateField:
		return appendNumber(column, int32(value-predicted))
	case belowField, aboveField:
		return appendNumber(column, int32(value))
	case lowerField, upperField:
		return append(column, byte(value-predicted))
	case detailField:
		return binary.BigEndian.AppendUint64(column, value)
	default:
		return append(column, byte(value))
	}
}

// readField is the inverse of appendField. It returns the number of bytes read, which is not positive if column is malformed.
func readField(column []byte, field int, predicted uint64) (value uint64, size int) {
	switch {
	case field == estimateField:
		difference, size := readNumber(column)
		return uint64(uint32(predicted) + difference), size
	case field == belowField || field == aboveField:
		number, size := readNumber(column)
		return uint64(number), size
	case len(column) == 0 || field == detailField && len(column) < 8:
		return 0, 0
	case field == detailField:
		return binary.BigEndian.Uint64(column), 8
	case field == lowerField || field == upperField:
		return uint64(byte(predicted) + column[0]), 1
	default:
		return uint64(column[0]), 1
	}
}

func appendNumber(column []byte, value int32) []byte {
	var zeroCount uint64
	for ; zeroCount < maxOmittedZeros && value != 0 && value%10 == 0; zeroCount++ {
		value /= 10
	}
	return binary.AppendUvarint(column, uint64(uint32(value<<1^value>>31))*(maxOmittedZeros+1)+zeroCount)
}

// readNumber returns a number modulo 2^32, and its size as binary.Uvarint does.
func readNumber(column []byte) (uint32, int) {
	code, size := binary.Uvarint(column[:min(len(column), 5)])
	zigzag := uint32(code / (maxOmittedZeros + 1))
	return (zigzag>>1 ^ -(zigzag & 1)) * [...]uint32{1, 10, 100, 1000}[code%(maxOmittedZeros+1)], size
}

var compressorPool = sync.Pool{New: func() any {
	compressor, _ := flate.NewWriter(nil, flate.BestSpeed) // Fails only for an invalid level.
	return compressor
}}

// EncodeCompactResults codes valid results of format 2 by their differences from base, which is nil or equally long.
func EncodeCompactResults(base, results []chain.Result) []byte {
	ageStep, flags := findAgeStep(base, results), make([]byte, len(results))
	var columns [fieldCount][]byte
	for index := range results {
		predicted := predictCell(base, index, ageStep)
		for field, value := range newCell(&results[index]) {
			if value != predicted[field] {
				flags[index] |= 1 << field
				columns[field] = appendField(columns[field], field, predicted[field], value)
			}
		}
	}

	output := bytes.NewBuffer([]byte{byte(min(len(base), 1)), byte(len(results) >> 8), byte(len(results)), ageStep})
	compressor := compressorPool.Get().(*flate.Writer)
	defer compressorPool.Put(compressor)
	compressor.Reset(output)
	// Writes to a bytes.Buffer never fail.
	_, _ = compressor.Write(flags)
	for _, column := range columns {
		// A new block gives a column its own Huffman table, which a short one does not repay.
		if len(column) > 128 {
			_ = compressor.Flush()
		}
		_, _ = compressor.Write(column)
	}
	_ = compressor.Close()
	return output.Bytes()
}

// CompactDecoder decodes the compact results of one connection, in order. The zero value is ready to use.
type CompactDecoder struct {
	base         []chain.Result
	decompressor io.ReadCloser
	columns      bytes.Buffer
	cells        []cell
}

var errCompactLength = errors.New("the columns of the compact results are too short or too long")

// DecodeResults returns the unverified results of data, which the caller must not modify. It inflates at most 28 bytes per result.
func (d *CompactDecoder) DecodeResults(data []byte) ([]chain.Result, error) {
	if len(data) < compactPrefixBytes {
		return nil, errCompactLength
	}
	base, count, ageStep := d.base, int(binary.BigEndian.Uint16(data[1:])), data[3]
	if data[0] == 0 {
		base = nil
	}
	if data[0] > 1 || count == 0 || count > chain.MaxPairs || data[0] == 1 && len(base) != count {
		return nil, fmt.Errorf("compact results have base flag %d and count %d after %d results", data[0], count, len(d.base))
	}
	columns, err := d.inflateColumns(data[compactPrefixBytes:], count)
	if err != nil {
		return nil, err
	}

	flags, columns := columns[:count], columns[count:]
	d.cells = d.cells[:0]
	for index := range count {
		d.cells = append(d.cells, predictCell(base, index, ageStep))
	}
	for field := range fieldCount {
		for index, flag := range flags {
			if flag&(1<<field) == 0 {
				continue
			}
			var size int
			if d.cells[index][field], size = readField(columns, field, d.cells[index][field]); size <= 0 {
				return nil, errCompactLength
			}
			columns = columns[size:]
		}
	}
	if len(columns) > 0 {
		return nil, errCompactLength
	}
	d.base = make([]chain.Result, count)
	for index := range d.base {
		d.base[index] = d.cells[index].getResult()
	}
	return d.base, nil
}

// inflateColumns returns at least count bytes, which are valid until the next call.
func (d *CompactDecoder) inflateColumns(compressed []byte, count int) ([]byte, error) {
	if d.decompressor == nil {
		d.decompressor = flate.NewReader(nil)
	}
	_ = d.decompressor.(flate.Resetter).Reset(bytes.NewReader(compressed), nil) // It always returns nil.
	d.columns.Reset()
	if _, err := d.columns.ReadFrom(io.LimitReader(d.decompressor, int64(count*maxColumnBytes+1))); err != nil {
		return nil, fmt.Errorf("compact results: %s", err.Error())
	}
	if size := d.columns.Len(); size < count || size > count*maxColumnBytes {
		return nil, errCompactLength
	}
	return d.columns.Bytes(), nil
}

// AppendCompactFrame appends the frame of round, whose compact results are given.
func AppendCompactFrame(buffer []byte, round *chain.Round, compactResults []byte) []byte {
	rest := (&chain.Round{Header: round.Header, Certificate: round.Certificate, Frontier: round.Frontier}).Encode()
	length := binary.BigEndian.AppendUint16(nil, uint16(len(rest)))
	return AppendFrame(buffer, FrameCompactRound, slices.Concat(length, rest, compactResults))
}

// DecodeRound returns the unverified round in the payload of a FrameCompactRound.
func (d *CompactDecoder) DecodeRound(payload []byte) (*chain.Round, error) {
	if len(payload) < 2 || len(payload) < 2+int(binary.BigEndian.Uint16(payload)) {
		return nil, fmt.Errorf("compact round has %d bytes, which end within its header", len(payload))
	}
	end := 2 + int(binary.BigEndian.Uint16(payload))
	round, err := chain.DecodeRound(payload[2:end])
	if err != nil {
		return nil, err
	}
	if round.Header.FormatVersion == chain.Format1 || len(round.Results) > 0 {
		return nil, fmt.Errorf("compact round has format %d and %d plain results, expected format 2 and none",
			round.Header.FormatVersion, len(round.Results))
	}
	if round.Results, err = d.DecodeResults(payload[end:]); err != nil {
		return nil, err
	}
	return round, nil
}

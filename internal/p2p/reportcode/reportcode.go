// Package reportcode codes a message that ends with a report as its differences from an earlier report.
// The coding is lossless for any bytes. docs/internals/transport.md has the format, and journal/reveal-coding.md compares others.
package reportcode

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/huff0"

	"github.com/pico-markets/oracle/chain"
)

// A report is the prices, then the lower bound, upper bound and age of each pair, and then the bitmap of closed markets.
const (
	priceSize  = 4
	boundsSize = 3
)

var errTruncated = errors.New("coded message is truncated")

// Message is a payload whose last chain.ReportSize(PairCount) bytes are a report. The zero value stands for no message.
type Message struct {
	Payload   []byte
	PairCount int
}

func (m Message) split() (prefix, report []byte) {
	prefixSize := len(m.Payload) - chain.ReportSize(m.PairCount)
	return m.Payload[:prefixSize], m.Payload[prefixSize:]
}

// workspace holds the buffers of one call.
type workspace struct {
	huffman   huff0.Scratch
	extraBits [maxExtraBytes + 8]byte
	symbols   [columnCount][chain.MaxPairs]byte
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

// Encode returns the coding of message for a Decoder whose last message was reference. message has 1 to chain.MaxPairs pairs.
func Encode(message, reference Message) []byte {
	prefix, report := message.split()
	_, previous := reference.split()
	if reference.PairCount != message.PairCount {
		previous = make([]byte, len(report))
	}
	w := workspacePool.Get().(*workspace)
	defer workspacePool.Put(w)

	coded := binary.BigEndian.AppendUint16(make([]byte, 0, len(message.Payload)/2), uint16(message.PairCount))
	coded = appendField(coded, prefix)
	tokens := w.symbols[0][:message.PairCount]
	extraBits := encodePrices(tokens, report, previous)
	coded = appendField(w.appendSymbols(coded, tokens), extraBits)
	for _, c := range listColumns(message.PairCount) {
		coded = w.appendColumn(coded, c, report, previous)
	}
	return coded
}

// Decoder decodes the messages of one sender, in their order. It retains one report.
type Decoder struct{ report []byte }

// Decode appends the payload that coded stands for to buffer, or returns an error if that payload exceeds maxSize.
// After an error, d has no valid reference.
func (d *Decoder) Decode(buffer, coded []byte, maxSize int) ([]byte, error) {
	if len(coded) < 2 {
		return buffer, errTruncated
	}
	pairCount := int(binary.BigEndian.Uint16(coded))
	prefix, coded, err := readField(coded[2:])
	switch size := len(prefix) + chain.ReportSize(pairCount); {
	case err != nil:
		return buffer, err
	case pairCount == 0 || pairCount > chain.MaxPairs:
		return buffer, fmt.Errorf("coded message has %d pairs, expected 1 to %d", pairCount, chain.MaxPairs)
	case size > maxSize:
		return buffer, fmt.Errorf("coded message expands to %d bytes, the limit is %d", size, maxSize)
	case len(d.report) != chain.ReportSize(pairCount):
		d.report = make([]byte, chain.ReportSize(pairCount))
	}
	if err := d.updateReport(coded, pairCount); err != nil {
		return buffer, err
	}
	return append(append(buffer, prefix...), d.report...), nil
}

// DecodeCopy is Decode for a message that does not become the reference.
func (d *Decoder) DecodeCopy(buffer, coded []byte, maxSize int) ([]byte, error) {
	temporary := Decoder{bytes.Clone(d.report)}
	return temporary.Decode(buffer, coded, maxSize)
}

func (d *Decoder) updateReport(coded []byte, pairCount int) error {
	w := workspacePool.Get().(*workspace)
	defer workspacePool.Put(w)
	tokens, coded, err := w.readSymbols(w.symbols[0][:pairCount:pairCount], coded)
	if err != nil {
		return err
	}
	extraBits, coded, err := readField(coded)
	if err != nil {
		return err
	}
	if err := w.decodePrices(d.report, tokens, extraBits); err != nil {
		return err
	}
	if coded, err = w.decodeColumns(d.report, coded, pairCount); err != nil {
		return err
	}
	if len(coded) > 0 {
		return fmt.Errorf("coded message has %d trailing bytes", len(coded))
	}
	return nil
}

func appendField(coded, field []byte) []byte {
	return append(binary.AppendUvarint(coded, uint64(len(field))), field...)
}

func readField(coded []byte) (field, rest []byte, err error) {
	size, start := binary.Uvarint(coded)
	if start <= 0 || size > uint64(len(coded)-start) {
		return nil, nil, errTruncated
	}
	return coded[start:][:size], coded[start:][size:], nil
}

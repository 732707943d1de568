// Package revealset packs the reveals of one round for the log and the transcript file. A packed set depends on no other data,
// and restores any bytes exactly. docs/reference/storage.md has the format, and journal/reveals-on-disk.md compares others.
package revealset

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pico-markets/oracle/chain"
)

// A report is the prices, then the lower bound, upper bound and age of each pair, and then the bitmap of closed markets.
const (
	priceSize  = 4
	boundsSize = 3
	// headerSize covers the counts of pairs and of entries.
	headerSize = 4
	// wordSize bytes of padding end a packed set, so that each value can be accessed as a whole word.
	wordSize = 8
)

// MinSize is the size of a round's reveals from which a node packs them. Smaller ones load no disk enough to justify the CPU.
const MinSize = 1 << 20

var errTruncated = errors.New("packed reveals are truncated")

// Set holds encoded reveals and their packed form. Neither may be modified.
type Set struct {
	entries [][]byte
	Packed  []byte
}

// Pack returns the set of entries, which it retains. It returns nil unless they are reveals that become smaller.
func Pack(entries [][]byte) *Set {
	if len(entries) == 0 || len(entries) > chain.MaxMembers {
		return nil
	}
	first, err := chain.DecodeReveal(entries[0])
	if err != nil || len(first.Prices) == 0 || len(first.Prices) > chain.MaxPairs {
		return nil
	}
	pairCount := len(first.Prices)
	reportSize := chain.ReportSize(pairCount)
	reports, plainSize := make([][]byte, len(entries)), 0
	for index, entry := range entries {
		if len(entry) < reportSize {
			return nil
		}
		reports[index], plainSize = entry[len(entry)-reportSize:], plainSize+len(entry)
	}

	packed := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, uint16(pairCount)), uint16(len(entries)))
	packed = appendRanges(packed, reports, pairCount)
	ranges := packed[headerSize:]
	var previousClosed []byte
	for index, entry := range entries {
		packed = protowire.AppendBytes(packed, entry[:len(entry)-reportSize])
		if closed := reports[index][(priceSize+boundsSize)*pairCount:]; bytes.Equal(closed, previousClosed) {
			packed = protowire.AppendBytes(packed, nil)
		} else {
			packed, previousClosed = protowire.AppendBytes(packed, closed), closed
		}
	}

	// appendRanges writes only valid widths.
	rows, _ := newLayout(ranges, pairCount)
	offset := len(packed)
	size := offset + len(entries)*rows.size + wordSize
	if size >= plainSize {
		return nil
	}
	packed = slices.Grow(packed, size-offset)[:size]
	for index, report := range reports {
		rows.packRow(packed[offset+index*rows.size:], report)
	}
	return &Set{entries: entries, Packed: packed}
}

// HasReveals reports whether s, which may be nil, holds exactly the encodings of reveals.
func (s *Set) HasReveals(reveals []*chain.Reveal) bool {
	var encoded []byte
	return s != nil && slices.EqualFunc(s.entries, reveals, func(entry []byte, reveal *chain.Reveal) bool {
		encoded = reveal.AppendEncoding(encoded[:0])
		return bytes.Equal(entry, encoded)
	})
}

// Unpack returns the entries of Set.Packed.
func Unpack(packed []byte) ([][]byte, error) {
	if len(packed) < headerSize {
		return nil, errTruncated
	}
	pairCount, entryCount := int(binary.BigEndian.Uint16(packed)), int(binary.BigEndian.Uint16(packed[2:]))
	if pairCount == 0 || pairCount > chain.MaxPairs || entryCount > chain.MaxMembers {
		return nil, fmt.Errorf("packed reveals have %d pairs and %d entries, expected 1 to %d and at most %d",
			pairCount, entryCount, chain.MaxPairs, chain.MaxMembers)
	}
	rows, err := newLayout(packed[headerSize:], pairCount)
	if err != nil {
		return nil, err
	}

	rest := packed[headerSize+rangeSize*pairCount:]
	entries, reportSize := make([][]byte, entryCount), chain.ReportSize(pairCount)
	var closed []byte
	for index := range entries {
		var prefix, changedClosed []byte
		if prefix, rest, err = readField(rest); err != nil {
			return nil, err
		}
		if changedClosed, rest, err = readField(rest); err != nil {
			return nil, err
		}
		if len(changedClosed) > 0 {
			closed = changedClosed
		}
		if len(closed) != (pairCount+7)/8 {
			return nil, fmt.Errorf("packed reveal %d has a bitmap of %d bytes for %d pairs", index, len(closed), pairCount)
		}
		entry := make([]byte, len(prefix)+reportSize)
		copy(entry, prefix)
		copy(entry[len(entry)-len(closed):], closed)
		entries[index] = entry
	}

	if expectedSize := entryCount*rows.size + wordSize; len(rest) != expectedSize {
		return nil, fmt.Errorf("packed reveals have %d bytes of rows, expected %d", len(rest), expectedSize)
	}
	for index, entry := range entries {
		rows.unpackRow(entry[len(entry)-reportSize:], rest[index*rows.size:])
	}
	return entries, nil
}

func readField(packed []byte) (field, rest []byte, err error) {
	field, length := protowire.ConsumeBytes(packed)
	if length < 0 {
		return nil, nil, errTruncated
	}
	return field, packed[length:], nil
}

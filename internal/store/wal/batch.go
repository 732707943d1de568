package wal

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/internal/store/disk"
)

const (
	// blockSize aligns batches, so that a write never touches a block that holds synced records.
	blockSize        = 4096
	positionSize     = 8 + 8 + 8
	recordHeaderSize = 4
	maxBatchSize     = 1 << 30
)

// position locates a batch. Each batch starts with its own position, which tells it from the
// remains of older generations. The random logID keeps record content, which peers choose, from
// passing for a batch.
type position struct {
	logID      [8]byte
	generation uint64
	offset     int64
}

func (p position) slot() int { return int(p.generation % 2) }

// advance returns the position after a batch of batchSize bytes.
func (p position) advance(batchSize int) position {
	p.offset += int64(alignToBlock(batchSize))
	return p
}

func (p position) isAfter(other position) bool {
	return p.generation > other.generation || p.generation == other.generation && p.offset > other.offset
}

func (p position) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(p.logID[:], p.generation), uint64(p.offset))
}

func alignToBlock(size int) int { return (size + blockSize - 1) / blockSize * blockSize }

// encodeBatch returns one frame, padded with zeros to whole blocks. It overwrites buffer, which may be nil.
func encodeBatch(buffer []byte, start position, records [][]byte) ([]byte, error) {
	parts, size := [][]byte{start.encode()}, disk.FrameHeaderSize+positionSize
	for _, record := range records {
		parts = append(parts, binary.BigEndian.AppendUint32(nil, uint32(len(record))), record)
		size += recordHeaderSize + len(record)
	}
	if size > maxBatchSize {
		return nil, fmt.Errorf("batch has %d bytes, the limit is %d", size, maxBatchSize)
	}
	batch := disk.AppendFrame(slices.Grow(buffer[:0], alignToBlock(size)), parts...)
	return append(batch, make([]byte, alignToBlock(size)-size)...), nil
}

// parsePosition returns the position that starts the frame at the start of data, and the rest of the payload.
func parsePosition(data []byte) (position, []byte, error) {
	payload, err := disk.ParseFrame(data)
	if err != nil {
		return position{}, nil, err
	}
	if len(payload) < positionSize {
		return position{}, nil, fmt.Errorf("%w: frame has %d bytes, expected at least %d", disk.ErrDamaged, len(payload), positionSize)
	}
	return position{[8]byte(payload), binary.BigEndian.Uint64(payload[8:]), int64(binary.BigEndian.Uint64(payload[16:]))},
		payload[positionSize:], nil
}

func splitRecords(body []byte) (records [][]byte, err error) {
	for len(body) > 0 {
		if len(body) < recordHeaderSize || uint64(binary.BigEndian.Uint32(body)) > uint64(len(body)-recordHeaderSize) {
			return nil, fmt.Errorf("%w: record %d exceeds its batch", disk.ErrDamaged, len(records))
		}
		end := recordHeaderSize + int(binary.BigEndian.Uint32(body))
		records, body = append(records, body[recordHeaderSize:end:end]), body[end:]
	}
	return records, nil
}

// Package archive writes and reads the immutable, compressed files of old rounds and transcripts.
// docs/reference/storage.md describes the files, and journal/compression.md compares the codings.
//
// Each coding predicts a value from its predecessor, and sorts the mispredictions into streams of one kind each.
// Zstandard then compresses every stream by itself.
package archive

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/pico-markets/oracle/internal/store/disk"
)

// maxStreamSize exceeds the largest stream of a transcript of chain.MaxMembers and chain.MaxPairs.
const maxStreamSize = 256 << 20

// The options are valid, so neither constructor fails. Frames have their own checksum.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(1<<20))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxStreamSize))
		return decoder
	})
)

var errInvalidStream = fmt.Errorf("%w: a compressed stream is invalid", disk.ErrDamaged)

// stream is a queue of bytes and varints. A read beyond its end returns zero, and sets isInvalid.
type stream struct {
	data      []byte
	isInvalid bool
}

func (s *stream) putByte(value byte)   { s.data = append(s.data, value) }
func (s *stream) putUint(value uint64) { s.data = binary.AppendUvarint(s.data, value) }
func (s *stream) putInt(value int64)   { s.data = binary.AppendVarint(s.data, value) }

func (s *stream) putBytes(value []byte) {
	s.putUint(uint64(len(value)))
	s.data = append(s.data, value...)
}

func (s *stream) takeByte() (value byte) {
	if len(s.data) == 0 {
		s.isInvalid = true
		return 0
	}
	value, s.data = s.data[0], s.data[1:]
	return value
}

func (s *stream) takeUint() uint64 {
	value, size := binary.Uvarint(s.data)
	if size <= 0 {
		s.isInvalid = true
		return 0
	}
	s.data = s.data[size:]
	return value
}

func (s *stream) takeInt() int64 {
	value := s.takeUint()
	return int64(value>>1) ^ -int64(value&1)
}

// takeCount returns a number up to limit.
func (s *stream) takeCount(limit int) int {
	count := s.takeUint()
	if count > uint64(limit) {
		s.isInvalid = true
		return 0
	}
	return int(count)
}

// takeBytes does not copy.
func (s *stream) takeBytes() (value []byte) {
	size := s.takeUint()
	if size > uint64(len(s.data)) {
		s.isInvalid = true
		return nil
	}
	value, s.data = s.data[:size:size], s.data[size:]
	return value
}

// checkConsumed returns an error unless the reads have taken exactly the content of each stream.
func checkConsumed(streams ...stream) error {
	for _, read := range streams {
		if read.isInvalid || len(read.data) > 0 {
			return errInvalidStream
		}
	}
	return nil
}

func compressStreams(streams ...stream) []byte {
	var payload stream
	var compressed []byte
	for _, next := range streams {
		compressed = getEncoder().EncodeAll(next.data, compressed[:0])
		payload.putBytes(compressed)
	}
	return payload.data
}

// decompressStreams fills streams from the output of compressStreams.
func decompressStreams(payload []byte, streams []stream) (err error) {
	source := stream{data: payload}
	for index := range streams {
		if streams[index].data, err = getDecoder().DecodeAll(source.takeBytes(), nil); err != nil {
			return fmt.Errorf("%w: %w", errInvalidStream, err)
		}
	}
	return checkConsumed(source)
}

// reduceUnit returns the greatest common divisor of unit and difference. Prices of one market differ by multiples of its tick.
func reduceUnit(unit, difference int64) int64 {
	if unit == 1 {
		return 1
	}
	for difference != 0 {
		unit, difference = difference, unit%difference
	}
	return max(unit, -unit)
}

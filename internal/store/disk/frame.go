// Package disk holds the checksummed frame and the durable file operations that the write-ahead
// log and the round store share.
package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

const (
	// FormatVersion is the version of every file in a data directory.
	FormatVersion = 1
	// FrameHeaderSize is the size of a frame's CRC-32C (4 bytes), version (2) and payload length (4).
	FrameHeaderSize = 10
)

var (
	// ErrDamaged is wrapped by the errors for stored data that is truncated or fails its checksum.
	ErrDamaged = errors.New("stored data is damaged")
	// ErrVersion is wrapped by the error for an intact frame that another release wrote.
	ErrVersion = errors.New("unsupported storage format")

	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// AppendFrame appends a frame whose payload is the concatenation of parts, which must be below 4 GiB.
func AppendFrame(buffer []byte, parts ...[]byte) []byte {
	buffer = append(buffer, encodeFrameHeader(parts...)...)
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}

// WriteFrame writes the frame of the concatenated parts without copying them.
func WriteFrame(writer io.Writer, parts ...[]byte) error {
	for _, part := range append([][]byte{encodeFrameHeader(parts...)}, parts...) {
		if _, err := writer.Write(part); err != nil {
			return err
		}
	}
	return nil
}

func encodeFrameHeader(parts ...[]byte) []byte {
	payloadSize := 0
	for _, part := range parts {
		payloadSize += len(part)
	}
	header := make([]byte, FrameHeaderSize)
	binary.BigEndian.PutUint16(header[4:], FormatVersion)
	binary.BigEndian.PutUint32(header[6:], uint32(payloadSize))

	checksum := crc32.Checksum(header[4:], castagnoliTable)
	for _, part := range parts {
		checksum = crc32.Update(checksum, castagnoliTable, part)
	}
	binary.BigEndian.PutUint32(header, checksum)
	return header
}

// ParseFrame returns the payload of the frame at the start of data, without copying.
// The checksum covers the version, so a bit flip is never taken for another release's format.
func ParseFrame(data []byte) ([]byte, error) {
	if len(data) < FrameHeaderSize {
		return nil, errShortFrame
	}
	end := FrameHeaderSize + uint64(binary.BigEndian.Uint32(data[6:]))
	if end > uint64(len(data)) {
		return nil, errShortFrame
	}
	if crc32.Checksum(data[4:end], castagnoliTable) != binary.BigEndian.Uint32(data) {
		return nil, errChecksum
	}
	if version := binary.BigEndian.Uint16(data[4:]); version != FormatVersion {
		return nil, fmt.Errorf("%w: version is %d, this release supports %d", ErrVersion, version, FormatVersion)
	}
	return data[FrameHeaderSize:end:end], nil
}

var (
	errShortFrame = fmt.Errorf("%w: frame is truncated", ErrDamaged)
	errChecksum   = fmt.Errorf("%w: checksum mismatch", ErrDamaged)
)

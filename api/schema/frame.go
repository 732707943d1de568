package schema

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/pico-markets/oracle/chain"
)

// FramesContentType is the media type of a sequence of frames. Each frame is a kind byte, a
// big-endian 32-bit payload length and the payload.
const FramesContentType = "application/vnd.pico-oracle.frames.v1"

// FrameKind identifies a frame's payload.
type FrameKind byte

// The frame kinds.
const (
	// FrameHeartbeat is empty, and keeps an idle stream open.
	FrameHeartbeat FrameKind = iota
	// FrameRound holds chain.Round.Encode.
	FrameRound
	// FrameTranscript holds chain.Transcript.Encode for the preceding round, or nothing if the node lacks it.
	FrameTranscript
	// FrameHistory holds chain.HistoryWindow.Encode for the following round, or nothing if the node has no window for it.
	FrameHistory
	// FrameCompactRound replaces FrameRound in a stream that accepts CompactMediaType. CompactDecoder reads it.
	FrameCompactRound
)

const (
	frameHeaderBytes = 5
	// maxHeartbeats between two frames last for hours on an idle stream, and bound the cost of a flood.
	maxHeartbeats = 4096
	// MaxRoundBytes bounds the encoding of a round under any valid committee.
	MaxRoundBytes = 8192 + ResultBytes*chain.MaxPairs
	// ResultBytes is the size of a result of format 2 in a FrameRound.
	ResultBytes = 24
)

// AppendFrame appends one frame to buffer.
func AppendFrame(buffer []byte, kind FrameKind, payload []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(buffer, byte(kind)), uint32(len(payload))), payload...)
}

// ReadFrame skips heartbeats and reads the payload of the next frame into payload. The frame must
// have the expected kind and at most maxBytes. It returns io.EOF only between frames.
func ReadFrame(reader io.Reader, payload *bytes.Buffer, expected FrameKind, maxBytes int) error {
	header, err := readFrameHeader(reader)
	if err != nil {
		return err
	}
	return readPayload(reader, header, payload, expected, maxBytes)
}

// ReadRoundFrame is ReadFrame for a FrameRound or a FrameCompactRound, and reports the latter.
func ReadRoundFrame(reader io.Reader, payload *bytes.Buffer) (isCompact bool, _ error) {
	header, err := readFrameHeader(reader)
	switch {
	case err != nil:
		return false, err
	case FrameKind(header[0]) == FrameCompactRound:
		return true, readPayload(reader, header, payload, FrameCompactRound, 8192+maxCompactBytes)
	default:
		return false, readPayload(reader, header, payload, FrameRound, MaxRoundBytes)
	}
}

func readFrameHeader(reader io.Reader) (header [frameHeaderBytes]byte, err error) {
	for heartbeatCount := 0; err == nil && header == [frameHeaderBytes]byte{}; heartbeatCount++ {
		if heartbeatCount > maxHeartbeats {
			return header, &FrameError{fmt.Sprintf("more than %d heartbeats in a row", maxHeartbeats)}
		}
		_, err = io.ReadFull(reader, header[:])
	}
	return header, err
}

func readPayload(reader io.Reader, header [frameHeaderBytes]byte, payload *bytes.Buffer, expected FrameKind, maxBytes int) error {
	size := int64(binary.BigEndian.Uint32(header[1:]))
	if FrameKind(header[0]) != expected || size > int64(maxBytes) {
		const format = "frame has kind %d and %d bytes, expected kind %d and at most %d"
		return &FrameError{fmt.Sprintf(format, header[0], size, expected, maxBytes)}
	}

	payload.Reset()
	if _, err := io.CopyN(payload, reader, size); !errors.Is(err, io.EOF) {
		return err
	}
	return io.ErrUnexpectedEOF
}

// FrameError is a malformed frame, as opposed to a failed read.
type FrameError struct{ message string }

func (e *FrameError) Error() string { return e.message }

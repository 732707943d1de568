package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/pico-markets/oracle/internal/store/disk"
)

// A file is a sequence of frames. Its directory says where the others are, so it is stored twice.
// The first and the last frame of the file each locate one copy.
const locatorSize = disk.FrameHeaderSize + 8 + 8

// directoryPaddingSize keeps both copies out of one sector.
const directoryPaddingSize = 4096

// ErrUnsupported is wrapped by the error for a value that the coding would not restore bit for bit.
var ErrUnsupported = errors.New("cannot be archived")

// Source is an open file.
type Source struct {
	io.ReaderAt
	Size int64
}

// extent is the position of one frame, or of consecutive ones.
type extent struct{ offset, size int64 }

func (s *stream) putExtent(value extent) {
	s.putInt(value.offset)
	s.putInt(value.size)
}

func (s *stream) takeExtent() extent { return extent{s.takeInt(), s.takeInt()} }

// readExtent returns disk.ErrDamaged if the bytes are beyond the end of the file, or unreadable.
func (s Source) readExtent(target extent) ([]byte, error) {
	if target.offset < 0 || target.size < 0 || target.size > s.Size-target.offset {
		return nil, fmt.Errorf("%w: the file of %d bytes is truncated", disk.ErrDamaged, s.Size)
	}
	data := make([]byte, target.size)
	_, err := s.ReadAt(data, target.offset)
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", disk.ErrDamaged, err)
	}
	return data, err
}

func (s Source) readFrame(target extent) ([]byte, error) {
	frame, err := s.readExtent(target)
	if err != nil {
		return nil, err
	}
	return disk.ParseFrame(frame)
}

// readFrames returns the payloads of the consecutive frames that fill target.
func (s Source) readFrames(target extent) (payloads [][]byte, _ error) {
	frames, err := s.readExtent(target)
	for err == nil && len(frames) > 0 {
		var payload []byte
		if payload, err = disk.ParseFrame(frames); err == nil {
			payloads, frames = append(payloads, payload), frames[disk.FrameHeaderSize+len(payload):]
		}
	}
	return payloads, err
}

func (s Source) readDirectoryCopy(locatorOffset int64) ([]byte, error) {
	locator, err := s.readFrame(extent{locatorOffset, locatorSize})
	if err != nil {
		return nil, err
	}
	if len(locator) != locatorSize-disk.FrameHeaderSize {
		return nil, errInvalidStream
	}
	return s.readFrame(extent{int64(binary.BigEndian.Uint64(locator)), int64(binary.BigEndian.Uint64(locator[8:]))})
}

// readDirectory returns the payload of an intact copy.
func (s Source) readDirectory() ([]byte, error) {
	payload, err := s.readDirectoryCopy(s.Size - locatorSize)
	if err == nil {
		return payload, nil
	}
	payload, firstErr := s.readDirectoryCopy(0)
	if firstErr != nil {
		return nil, fmt.Errorf("directory: %w", errors.Join(err, firstErr))
	}
	return payload, nil
}

// CheckDirectoryCopies returns an error unless both copies of the directory are intact.
func (s Source) CheckDirectoryCopies() error {
	_, firstErr := s.readDirectoryCopy(0)
	_, lastErr := s.readDirectoryCopy(s.Size - locatorSize)
	return errors.Join(firstErr, lastErr)
}

// frameWriter appends frames to a new file. It keeps its first error.
type frameWriter struct {
	target io.WriterAt
	size   int64
	err    error
}

func newFrameWriter(target io.WriterAt) frameWriter {
	return frameWriter{target: target, size: locatorSize}
}

// writeFrames writes one frame per payload.
func (w *frameWriter) writeFrames(payloads ...[]byte) extent {
	var frames []byte
	for _, payload := range payloads {
		frames = disk.AppendFrame(frames, payload)
	}
	written := extent{w.size, int64(len(frames))}
	w.writeAt(frames, w.size)
	w.size += written.size
	return written
}

func (w *frameWriter) writeAt(data []byte, offset int64) {
	if w.err == nil {
		_, w.err = w.target.WriteAt(data, offset)
	}
}

// finish writes both copies of directory.
func (w *frameWriter) finish(directory []byte) error {
	encodeLocator := func(target extent) []byte {
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(target.offset)), uint64(target.size))
	}
	w.writeAt(disk.AppendFrame(nil, encodeLocator(w.writeFrames(directory))), 0)
	w.size += directoryPaddingSize
	w.writeFrames(encodeLocator(w.writeFrames(directory)))
	return w.err
}

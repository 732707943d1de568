package archive

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// TranscriptGroupSize transcripts form a group, in which each is predicted from the one before. A read decodes its group up to
// its own position, and a damaged frame loses the rest of its group.
const TranscriptGroupSize = 4

// TranscriptEntry locates the frame of one transcript.
type TranscriptEntry struct {
	Round uint64
	frame extent
}

// TranscriptDirectory lists the content of a file of transcripts, by increasing round.
type TranscriptDirectory []TranscriptEntry

// FindRound returns the position of a round number.
func (d TranscriptDirectory) FindRound(round uint64) (position int, isFound bool) {
	return slices.BinarySearchFunc(d, round, func(entry TranscriptEntry, round uint64) int { return cmp.Compare(entry.Round, round) })
}

// ReadTranscriptDirectory reads the directory of a file of transcripts.
func (s Source) ReadTranscriptDirectory() (directory TranscriptDirectory, _ error) {
	payload, err := s.readDirectory()
	if err != nil {
		return nil, err
	}
	source := stream{data: payload}
	for len(source.data) > 0 && !source.isInvalid {
		directory = append(directory, TranscriptEntry{source.takeUint(), source.takeExtent()})
	}
	return directory, checkConsumed(source)
}

// ReadTranscript decodes the frame of entry. previous is the transcript at the preceding position, or nil at the start of a group.
func (s Source) ReadTranscript(entry TranscriptEntry, previous *chain.Transcript) (*chain.Transcript, error) {
	payload, err := s.readFrame(entry.frame)
	if err != nil {
		return nil, err
	}
	return decodeTranscript(payload, previous)
}

// CheckTranscript verifies the checksum of the frame of entry, and returns its size in bytes.
func (s Source) CheckTranscript(entry TranscriptEntry) (int64, error) {
	_, err := s.readFrame(entry.frame)
	return entry.frame.size, err
}

// TranscriptWriter writes a file of transcripts.
type TranscriptWriter struct {
	frames    frameWriter
	directory stream
	count     int
	previous  *chain.Transcript
	// The buffers save 7 MB of garbage per transcript at 4,000 pairs.
	expectedBuffer, decodedBuffer []byte
}

// NewTranscriptWriter requires an empty target.
func NewTranscriptWriter(target io.WriterAt) *TranscriptWriter {
	return &TranscriptWriter{frames: newFrameWriter(target)}
}

// AddTranscript requires increasing rounds. It decodes its output, because the caller deletes the only other copy.
// After an error that wraps ErrUnsupported, the file lacks transcript and the writer stays usable.
func (w *TranscriptWriter) AddTranscript(transcript *chain.Transcript) error {
	if w.count%TranscriptGroupSize == 0 {
		w.previous = nil
	}
	payload, err := encodeTranscript(transcript, w.previous)
	if err != nil {
		return err
	}
	decoded, err := decodeTranscript(payload, w.previous)
	if err == nil {
		w.expectedBuffer, w.decodedBuffer = transcript.AppendEncoding(w.expectedBuffer[:0]), decoded.AppendEncoding(w.decodedBuffer[:0])
	}
	if err != nil || !bytes.Equal(w.expectedBuffer, w.decodedBuffer) {
		return fmt.Errorf("the transcript of round %d %w: its coding does not restore it", transcript.Seal.Round, ErrUnsupported)
	}
	w.directory.putUint(transcript.Seal.Round)
	w.directory.putExtent(w.frames.writeFrames(payload))
	w.previous, w.count = decoded, w.count+1
	return w.frames.err
}

// Finish completes the file.
func (w *TranscriptWriter) Finish() error { return w.frames.finish(w.directory.data) }

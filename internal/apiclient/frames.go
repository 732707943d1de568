package apiclient

import (
	"bufio"
	"bytes"
	"errors"
	"io"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
)

const (
	readBufferBytes = 16 << 10
	// MaxPageBytes of unverified rounds end a page.
	MaxPageBytes   = 32 << 20
	maxWindowBytes = 4 + len(chain.Hash{})*(schema.WindowLeafCount+chain.MaxFrontierLength)
)

// FrameReader decodes a binary response. Its errors match io.EOF at the end of the response.
type FrameReader struct {
	io.Closer
	reader  *bufio.Reader
	payload bytes.Buffer
	compact schema.CompactDecoder
	// roundBytes is the size of the last round, with any compact results expanded.
	roundBytes int
}

// NewFrameReader returns a reader of body.
func NewFrameReader(body io.ReadCloser) *FrameReader {
	return &FrameReader{Closer: body, reader: bufio.NewReaderSize(body, readBufferBytes)}
}

// CountPayloadBytes returns the size of the last round. Compact results count as expanded, so that the size bounds memory.
func (r *FrameReader) CountPayloadBytes() int { return r.roundBytes }

// WaitForEnd returns at the next byte or the end of the response, after which its connection can be reused.
func (r *FrameReader) WaitForEnd() { _, _ = r.reader.Peek(1) }

func (r *FrameReader) readFrame(kind schema.FrameKind, maxBytes int) error {
	return classifyReadError(schema.ReadFrame(r.reader, &r.payload, kind, maxBytes))
}

// ReadRound returns the next round.
func (r *FrameReader) ReadRound() (*chain.Round, error) {
	isCompact, err := schema.ReadRoundFrame(r.reader, &r.payload)
	if err != nil {
		return nil, classifyReadError(err)
	}
	r.roundBytes = r.payload.Len()
	if !isCompact {
		round, err := chain.DecodeRound(r.payload.Bytes())
		return round, trust.MarkUnverifiable(err)
	}
	round, err := r.compact.DecodeRound(r.payload.Bytes())
	if err == nil {
		r.roundBytes += schema.ResultBytes * len(round.Results)
	}
	return round, trust.MarkUnverifiable(err)
}

// ReadTranscript returns the transcript that follows a round of committee, or nil if the node lacks it.
func (r *FrameReader) ReadTranscript(committee *chain.Committee) (*chain.Transcript, error) {
	// A member's commit, salt and approvals take less than 1 KiB, and its report less than 8 bytes a pair.
	maxBytes := len(committee.Members) * (1024 + 8*len(committee.Pairs))
	if err := r.readFrame(schema.FrameTranscript, maxBytes); err != nil || r.payload.Len() == 0 {
		return nil, err
	}
	transcript, err := chain.DecodeTranscript(r.payload.Bytes())
	return transcript, trust.MarkUnverifiable(err)
}

// readWindow returns nil if the next frame is no history window, or an empty one.
func (r *FrameReader) readWindow() (*chain.HistoryWindow, error) {
	if kind, _ := r.reader.Peek(1); len(kind) == 0 || schema.FrameKind(kind[0]) != schema.FrameHistory {
		return nil, nil
	}
	if err := r.readFrame(schema.FrameHistory, maxWindowBytes); err != nil || r.payload.Len() == 0 {
		return nil, err
	}
	window, err := chain.DecodeHistoryWindow(r.payload.Bytes())
	return window, trust.MarkUnverifiable(err)
}

// readRounds returns 1 to limit rounds, or those before an error.
func (r *FrameReader) readRounds(limit int) (rounds []*chain.Round, _ error) {
	for byteCount := 0; byteCount < MaxPageBytes; byteCount += r.roundBytes {
		round, err := r.ReadRound()
		switch {
		case errors.Is(err, io.EOF) && len(rounds) == 0:
			return nil, ErrEmptyRange
		case errors.Is(err, io.EOF):
			return rounds, nil
		case err != nil:
			return rounds, err
		case len(rounds) == limit:
			return nil, trust.NewUnverifiableError("response has more than %d rounds", limit)
		}
		rounds = append(rounds, round)
	}
	return rounds, nil
}

// classifyReadError tells a malformed body from a failed read, and passes nil through.
func classifyReadError(err error) error {
	_, isMalformedFrame := errors.AsType[*schema.FrameError](err)
	_, isMalformedJSON := errors.AsType[*schema.FormatError](err)
	if err == nil || isMalformedFrame || isMalformedJSON {
		return trust.MarkUnverifiable(err)
	}
	return MarkUnavailable(err)
}

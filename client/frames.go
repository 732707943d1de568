package client

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

const (
	readBufferBytes = 16 << 10
	// maxPageBytes of unverified rounds end a page. It admits MaxRangeRounds rounds of 1,600 pairs.
	maxPageBytes = 32 << 20
)

var errEmptyRange = fmt.Errorf("the round is %w", ErrNotPublished)

// readRounds returns 1 to limit rounds.
func readRounds(body io.Reader, limit int) ([]*chain.Round, error) {
	frames := newFrameReader(body)
	var rounds []*chain.Round
	for byteCount := 0; byteCount < maxPageBytes; byteCount += frames.payload.Len() {
		round, err := frames.readRound()
		switch {
		case errors.Is(err, io.EOF) && len(rounds) == 0:
			return nil, errEmptyRange
		case errors.Is(err, io.EOF):
			return rounds, nil
		case err != nil:
			return nil, err
		case len(rounds) == limit:
			return nil, newUnverifiableError("response has more than %d rounds", limit)
		}
		rounds = append(rounds, round)
	}
	return rounds, nil
}

// reachesPageBytes reports whether readRounds stops after rounds.
func reachesPageBytes(rounds []*chain.Round) bool {
	byteCount := 0
	for _, round := range rounds {
		byteCount += len(round.Encode())
	}
	return byteCount >= maxPageBytes
}

// frameReader decodes a binary response. Its errors match io.EOF at the end of the response.
type frameReader struct {
	reader  *bufio.Reader
	payload bytes.Buffer
}

func newFrameReader(body io.Reader) *frameReader {
	return &frameReader{reader: bufio.NewReaderSize(body, readBufferBytes)}
}

func (r *frameReader) readFrame(kind schema.FrameKind, maxBytes int) error {
	return classifyReadError(schema.ReadFrame(r.reader, &r.payload, kind, maxBytes))
}

func (r *frameReader) readRound() (*chain.Round, error) {
	if err := r.readFrame(schema.FrameRound, schema.MaxRoundBytes); err != nil {
		return nil, err
	}
	round, err := chain.DecodeRound(r.payload.Bytes())
	return round, markUnverifiable(err)
}

// readTranscript returns nil if the endpoint lacks the transcript.
func (r *frameReader) readTranscript(committee *chain.Committee) (*chain.Transcript, error) {
	// A member's commit, salt and approvals take less than 1 KiB.
	maxBytes := len(committee.Members) * (1024 + chain.ReportSize(len(committee.Pairs)))
	if err := r.readFrame(schema.FrameTranscript, maxBytes); err != nil || r.payload.Len() == 0 {
		return nil, err
	}
	transcript, err := chain.DecodeTranscript(r.payload.Bytes())
	return transcript, markUnverifiable(err)
}

// classifyReadError tells a malformed body from a failed read, and passes nil through.
func classifyReadError(err error) error {
	_, isMalformedFrame := errors.AsType[*schema.FrameError](err)
	_, isMalformedJSON := errors.AsType[*schema.FormatError](err)
	if err == nil || isMalformedFrame || isMalformedJSON {
		return markUnverifiable(err)
	}
	return markUnavailable(err)
}

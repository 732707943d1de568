package faultproxy

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	frameHeaderBytes = 5
	floodChunkBytes  = 64 << 10
	eventDataPrefix  = "data: "
)

// bodyFormat splits a body into messages: frames, server-sent events, or one JSON document.
type bodyFormat struct {
	readMessage func(*bufio.Reader) ([]byte, error)
	editMessage func(*editor, []byte) []byte
	// filler is valid between messages, any number of times.
	filler []byte
}

var (
	frameFormat    = bodyFormat{readFrame, (*editor).editFrame, schema.AppendFrame(nil, schema.FrameHeartbeat, nil)}
	eventFormat    = bodyFormat{readEvent, (*editor).editEvent, []byte(": heartbeat\n\n")}
	documentFormat = bodyFormat{readDocument, (*editor).editDocumentOnce, []byte(" ")}
)

// editor applies a mutation to the body of one response.
type editor struct {
	*responseMutation
	options    *Options
	documents  *documentCache
	getHeaders func() []chain.CertifiedHeader
}

func (e *editor) copyBody(ctx context.Context, w http.ResponseWriter, response *http.Response) error {
	format := documentFormat
	// The messages before firstIndex stay honest.
	firstIndex := drawChoice(e.random, 0, 0, 0, 1, 5)
	switch contentType := response.Header.Get("Content-Type"); {
	case contentType == schema.FramesContentType:
		format = frameFormat
	case strings.HasPrefix(contentType, "text/event-stream"):
		format = eventFormat
	default:
		firstIndex = 0
	}

	reader := bufio.NewReader(response.Body)
	for index := 0; ; index++ {
		if err := http.NewResponseController(w).Flush(); err != nil {
			return err
		}
		message, err := format.readMessage(reader)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if index > 0 {
			ctxtime.Sleep(ctx, e.messageDelay)
		}

		isLast := false
		if index >= firstIndex {
			isLast, err = e.writeMutation(ctx, w, format, message)
		} else {
			_, err = w.Write(message)
		}
		if isLast || err != nil {
			return err
		}
	}
}

func (e *editor) writeMutation(ctx context.Context, w io.Writer, format bodyFormat, message []byte) (isLast bool, err error) {
	variant := e.random.IntN(8)
	switch {
	case e.edit == inflate && variant == 0:
		return true, writeEndlessly(ctx, w, format.filler)
	case e.edit == inflate && variant <= 2:
		return true, writeEndlessly(ctx, w, format.editMessage(e, message))
	case e.edit == truncate && variant < 4:
		_, err = w.Write(message[:e.random.IntN(len(message))])
	default:
		_, err = w.Write(format.editMessage(e, message))
	}
	return e.edit == truncate, err
}

func writeEndlessly(ctx context.Context, w io.Writer, data []byte) error {
	chunk := bytes.Repeat(data, 1+floodChunkBytes/len(data))
	for ctx.Err() == nil {
		if _, err := w.Write(chunk); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func readDocument(reader *bufio.Reader) ([]byte, error) {
	document, err := io.ReadAll(reader)
	if err == nil && len(document) == 0 {
		return nil, io.EOF
	}
	return document, err
}

func readEvent(reader *bufio.Reader) ([]byte, error) {
	var event []byte
	for !bytes.HasSuffix(event, []byte("\n\n")) {
		line, err := reader.ReadBytes('\n')
		if err != nil {
			return nil, err
		}
		event = append(event, line...)
	}
	return event, nil
}

func readFrame(reader *bufio.Reader) ([]byte, error) {
	header, err := reader.Peek(frameHeaderBytes)
	if err != nil {
		return nil, err
	}
	frame := make([]byte, frameHeaderBytes+binary.BigEndian.Uint32(header[1:]))
	_, err = io.ReadFull(reader, frame)
	return frame, err
}

func (e *editor) editEvent(event []byte) []byte {
	fields, data, hasData := bytes.Cut(event, []byte(eventDataPrefix))
	if !hasData || e.edit == noEdit {
		return event
	}
	if packed, document, isPacked := bytes.Cut(data, []byte("\n"+eventDataPrefix)); !isPacked {
		data = e.editDocument(data)
	} else if e.edit == listHeaders || e.random.IntN(2) == 0 {
		data = slices.Concat(packed, []byte("\n"+eventDataPrefix), e.editDocument(document))
	} else {
		packed = e.editPackedLine(packed, bytes.Contains(fields, []byte("event: compact")))
		data = slices.Concat(packed, []byte("\n"+eventDataPrefix), bytes.TrimSpace(document))
	}
	return slices.Concat(fields, []byte(eventDataPrefix), data, []byte("\n\n"))
}

func (e *editor) editFrame(frame []byte) []byte {
	if e.edit == noEdit || e.edit == listHeaders {
		return frame
	}
	if schema.FrameKind(frame[0]) == schema.FrameCompactRound && e.random.IntN(4) != 0 {
		return e.editCompactFrame(frame)
	}
	round, err := chain.DecodeRound(frame[frameHeaderBytes:])
	if err != nil || schema.FrameKind(frame[0]) != schema.FrameRound || e.edit == alter && e.random.IntN(4) == 0 {
		frame[e.random.IntN(len(frame))] ^= 1 << e.random.IntN(8)
		return frame
	}

	switch e.edit {
	case inflate:
		round.Results = slices.Repeat(round.Results[:1], chain.MaxPairs)
	case truncate:
		round.Results = round.Results[:1+e.random.IntN(len(round.Results))]
	default:
		e.alterRound(round)
	}
	return schema.AppendFrame(nil, schema.FrameRound, round.Encode())
}

// alterRound changes a field of the header, or a price if that gives no valid header.
func (e *editor) alterRound(round *chain.Round) {
	if !e.alterHeader(round) {
		// The encoding of format 2 holds a firm price as its estimate.
		result := &round.Results[e.random.IntN(len(round.Results))]
		result.Price++
		result.Estimate++
	}
}

// alterHeader changes a field of the header through its JSON form, unless that gives no valid header.
func (e *editor) alterHeader(round *chain.Round) (isAltered bool) {
	var header chain.CertifiedHeader
	if err := convertJSON(e.alterField(toTree(chain.NewCertifiedHeader(round))), &header); err != nil {
		return false
	}
	round.Header, round.Certificate = header.Header, header.Certificate
	return true
}

package signer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// logTransfer is the memory of the requests that carry records.
type logTransfer struct {
	// mutex admits one such request at a time, which bounds the memory.
	mutex sync.Mutex
	// cache and buffer belong to session.
	session context.Context
	cache   chunkCache
	buffer  []byte
}

// handleTransfer serves the requests for the log, its chunks and the files.
func (s *Server) handleTransfer(e *exchange) ([]byte, error) {
	// A node that is paused or cut off in the middle of a transfer must not delay its successor.
	controller, aborted := http.NewResponseController(e.writer), make(chan struct{})
	stopAbort := context.AfterFunc(e.session, func() {
		defer close(aborted)
		_ = errors.Join(controller.SetReadDeadline(time.Now()), controller.SetWriteDeadline(time.Now())) // The connection may be closed.
	})
	defer func() {
		if !stopAbort() {
			<-aborted
		}
	}()
	s.transfer.mutex.Lock()
	defer s.transfer.mutex.Unlock()

	if e.request.URL.Path == pathReadLog {
		return nil, s.sendLog(e)
	}
	if size := e.request.ContentLength; size < 0 || size > maxLogBytes {
		return nil, fmt.Errorf("the body has %d bytes, expected a Content-Length of up to %d", size, maxLogBytes)
	}
	body := make([]byte, e.request.ContentLength)
	if _, err := io.ReadFull(e.request.Body, body); err != nil {
		return nil, fmt.Errorf("read the body: %w", err)
	}
	return nil, s.applyBody(e, body)
}

// applyBody performs the transfer that e requests with body, unless its session has ended. It requires s.transfer.mutex.
func (s *Server) applyBody(e *exchange, body []byte) (err error) {
	t, path := &s.transfer, e.request.URL.Path
	if e.session.Err() != nil {
		return errUnknownSession
	}
	if path == pathReadFile || path == pathWriteFile {
		return s.transferFile(e, body)
	}
	if t.session != e.session {
		t.session, t.cache, t.buffer = e.session, chunkCache{}, nil
	}
	if path != pathAddChunks {
		if t.buffer, err = t.cache.expandParts(t.buffer[:0], body); err != nil {
			return err
		}
		body = t.buffer
	}
	records, err := decodeRecords(body)
	if err != nil {
		return err
	}
	if path == pathAddChunks {
		t.cache.addChunks(records)
		return nil
	}
	return s.log.writeRecords(e.session, records, path == pathResetLog)
}

// sendLog writes the body of the response itself, so that logTransfer.mutex covers it.
func (s *Server) sendLog(e *exchange) error {
	recovery, err := s.log.readRecords(e.session)
	if err != nil {
		return err
	}
	if recovery.IsLost {
		e.writer.Header().Set(logLossHeader, strconv.QuoteToASCII(recovery.Reason))
	}
	e.writer.Header().Set(logUnreadableHeader, strconv.FormatBool(recovery.IsUnreadable))
	_, _ = e.writer.Write(appendRecords(nil, recovery.Records)) // The node detects a truncated body.
	return nil
}

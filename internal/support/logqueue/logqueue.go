// Package logqueue decouples a process from the destination of its log, which can block or fail.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"sync/atomic"
	"time"
)

// A queue is full at either limit.
const (
	maxQueuedLines = 16 << 10
	maxQueuedBytes = 4 << 20
)

// Writer is an io.Writer that never blocks or fails. It drops each line that does not fit its queue, or that the
// destination refuses, and logs their number once the destination works again. It is safe for concurrent use.
type Writer struct {
	queue        chan entry
	queuedBytes  atomic.Int64
	droppedCount atomic.Uint64
}

// entry is a line, or the request of a Flush if flushed is not nil.
type entry struct {
	line    []byte
	flushed chan struct{}
}

// NewWriter starts the only goroutine that writes to destination. It runs until the process exits.
// If destination is os.Stderr, all later output must go through the Writer, because direct writes fail instead of blocking.
func NewWriter(destination io.Writer) *Writer {
	if destination == io.Writer(os.Stderr) {
		destination = unblockStandardError()
	}
	w := &Writer{queue: make(chan entry, maxQueuedLines)}
	go w.writeEntries(destination)
	return w
}

// Write queues a copy of line, and always returns len(line) and nil.
func (w *Writer) Write(line []byte) (int, error) {
	size := int64(len(line))
	if w.queuedBytes.Add(size) <= maxQueuedBytes {
		select {
		case w.queue <- entry{line: bytes.Clone(line)}:
			return len(line), nil
		default:
		}
	}
	w.queuedBytes.Add(-size)
	w.droppedCount.Add(1)
	return len(line), nil
}

// CountDroppedLines returns the number of lines that have not reached the destination, and never will.
func (w *Writer) CountDroppedLines() uint64 { return w.droppedCount.Load() }

// Flush waits until every earlier line is written or dropped, for at most timeout.
func (w *Writer) Flush(timeout time.Duration) {
	flushed, expired := make(chan struct{}), time.After(timeout)
	select {
	case w.queue <- entry{flushed: flushed}:
	case <-expired:
		return
	}
	select {
	case <-flushed:
	case <-expired:
	}
}

func (w *Writer) writeEntries(destination io.Writer) {
	var reportedCount uint64
	for next := range w.queue {
		if next.flushed == nil {
			if _, err := destination.Write(next.line); err != nil {
				w.droppedCount.Add(1)
			}
			w.queuedBytes.Add(-int64(len(next.line)))
		}
		// The lines that overflowed the queue follow those in it.
		if droppedCount := w.CountDroppedLines(); droppedCount > reportedCount && len(w.queue) == 0 {
			if _, err := destination.Write(formatDropNotice(droppedCount - reportedCount)); err == nil {
				reportedCount = droppedCount
			}
		}
		if next.flushed != nil {
			close(next.flushed)
		}
	}
}

func formatDropNotice(lineCount uint64) []byte {
	var notice bytes.Buffer
	slog.New(slog.NewTextHandler(&notice, nil)).Warn("log lines were dropped, because the log's destination blocked or failed",
		"line_count", lineCount)
	return notice.Bytes()
}

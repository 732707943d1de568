package main

import (
	"io"
	"log"
	"log/slog"
	"os"
)

// discardLibraryLogs silences package log, to which net/http writes a server's unsolicited bytes. Those can hold prices and API keys.
func discardLibraryLogs() {
	// The initial default of slog also writes through package log.
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, nil)))
	log.SetOutput(io.Discard)
}

package cli

import (
	"io"
	"log"
	"log/slog"
	"os/signal"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/internal/support/logqueue"
)

// logFlushTimeout bounds the delay that a blocked log adds to the exit of a node.
const logFlushTimeout = time.Second

func newLogger(command *cobra.Command, level slog.Leveler) *slog.Logger {
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: level}))
}

// setDefaultLogger directs slog.Default to the standard error of command. It silences package log, to which net/http
// writes a server's unsolicited bytes. Those can hold prices and API keys.
func setDefaultLogger(command *cobra.Command) {
	slog.SetDefault(newLogger(command, slog.LevelInfo))
	log.SetOutput(io.Discard)
}

// queueLog keeps a blocked, closed or full standard error from stopping a node. It must precede the command's first
// output, and returns the counter of dropped lines.
func queueLog(command *cobra.Command) prometheus.Collector {
	// By default, a write to a standard error whose reader has exited terminates the process.
	signal.Ignore(syscall.SIGPIPE)
	queue := logqueue.NewWriter(command.ErrOrStderr())
	command.Root().SetErr(queue)
	setDefaultLogger(command)
	return prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "oracle_log_dropped_lines_total", Help: "Log lines that were dropped because standard error blocked or failed.",
	}, func() float64 { return float64(queue.CountDroppedLines()) })
}

// flushLog writes the lines that are still queued. It has no effect without queueLog.
func flushLog(command *cobra.Command) {
	if queue, isQueued := command.ErrOrStderr().(*logqueue.Writer); isQueued {
		queue.Flush(logFlushTimeout)
	}
}

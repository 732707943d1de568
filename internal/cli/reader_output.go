package cli

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/spf13/cobra"
)

// interruptedWriteTimeout lets a consumer that reads receive whole lines and the final error.
const interruptedWriteTimeout = time.Second

// interruptibleWriter abandons a blocked write once ctx ends, so that a consumer that does not read cannot keep a signal
// from ending the command.
type interruptibleWriter struct {
	ctx    context.Context
	output io.Writer
}

func (w interruptibleWriter) Write(data []byte) (int, error) {
	var count int
	result := make(chan error, 1)
	data = bytes.Clone(data)
	go func() {
		var err error
		count, err = w.output.Write(data)
		result <- err
	}()
	select {
	case err := <-result:
		return count, err
	case <-w.ctx.Done():
	}
	select {
	case err := <-result:
		return count, err
	case <-time.After(interruptedWriteTimeout):
		return 0, w.ctx.Err()
	}
}

func makeOutputInterruptible(command *cobra.Command, _ []string) {
	command.SetOut(interruptibleWriter{command.Context(), command.OutOrStdout()})
	command.SetErr(interruptibleWriter{command.Context(), command.ErrOrStderr()})
}

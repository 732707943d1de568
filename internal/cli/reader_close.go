package cli

import (
	"context"
	"errors"
	"time"

	"github.com/pico-markets/oracle/client"
)

// checkpointWriteTimeout bounds the delay of a command's output by its last checkpoint write, and the wait for the lock.
const checkpointWriteTimeout = time.Second

// closeClient leaves a slow checkpoint write to finishClose, unless the command exists for that write.
func (f *readerFlags) closeClient(oracle *client.Client) error {
	if f.needsCheckpointWrite {
		return oracle.Close()
	}
	result := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), checkpointWriteTimeout)
		defer cancel()
		result <- oracle.CloseContext(ctx)
	}()
	select {
	case err := <-result:
		return f.reportCloseError(err)
	case <-time.After(checkpointWriteTimeout):
		f.pendingClose = result
		return nil
	}
}

// finishClose runs after the output. A process that exited before its write on a slow disk would never advance its checkpoint.
func (f *readerFlags) finishClose(runErr error) error {
	if f.pendingClose == nil {
		return runErr
	}
	return f.recheckAge(errors.Join(runErr, f.reportCloseError(<-f.pendingClose)))
}

// reportCloseError returns a fork, and only warns of any other error.
func (f *readerFlags) reportCloseError(err error) error {
	if err == nil || errors.Is(err, client.ErrFork) {
		return err
	}
	f.options.OnCheckpointError(err)
	return nil
}

// recheckAge adds the error of a latest value that has become stale since its read.
func (f *readerFlags) recheckAge(err error) error {
	if f.checkAge == nil || errors.Is(err, client.ErrStale) || errors.Is(err, client.ErrFork) {
		return err
	}
	return errors.Join(f.checkAge(), err)
}

package host

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	restartDelay = time.Second
	stopTimeout  = 15 * time.Second
)

// process keeps a program running, as a service manager would. Only one goroutine at a time may call its methods.
type process struct {
	logPath string
	// reportExit gets nil after a requested stop, and an error after any other exit that is not excused.
	reportExit    func(error)
	isExitExcused func() bool

	current atomic.Pointer[os.Process]
	cancel  context.CancelFunc
	done    chan struct{}
	// stopSignal is written before cancel is called.
	stopSignal syscall.Signal
}

func openLog(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
}

func (p *process) start(command ...string) {
	var ctx context.Context
	ctx, p.cancel = context.WithCancel(context.Background())
	p.done = make(chan struct{})
	go func() {
		defer close(p.done)
		for ctx.Err() == nil {
			err := p.runOnce(ctx, command)
			if ctx.Err() != nil {
				if p.stopSignal == syscall.SIGKILL || errors.Is(err, context.Canceled) {
					err = nil
				}
				p.reportExit(err)
				return
			}
			isExcused := p.isExitExcused != nil && p.isExitExcused()
			// The delay comes first, because a power loss may kill the program just before this process.
			sleep(ctx, restartDelay)
			if !isExcused {
				p.reportExit(errors.Join(fmt.Errorf("the program of %s exited by itself", p.logPath), err))
			}
		}
	}()
}

func (p *process) runOnce(ctx context.Context, arguments []string) error {
	logFile, err := openLog(p.logPath)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr, command.WaitDelay = logFile, logFile, stopTimeout
	command.Cancel = func() error { return command.Process.Signal(p.stopSignal) }
	if err := command.Start(); err != nil {
		return err
	}
	p.current.Store(command.Process)
	defer p.current.Store(nil)
	return command.Wait()
}

func (p *process) stop(signal syscall.Signal) {
	p.stopSignal = signal
	p.cancel()
	<-p.done
}

// sendSignal waits for a program that is still starting.
func (p *process) sendSignal(signal syscall.Signal) error {
	for deadline := time.Now().Add(stopTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if current := p.current.Load(); current != nil {
			return current.Signal(signal)
		}
	}
	return fmt.Errorf("the program of %s is not running", p.logPath)
}

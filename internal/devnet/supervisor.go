package devnet

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"
)

// stopTimeout is the interval between SIGTERM and SIGKILL.
const stopTimeout = 5 * time.Second

// watchdogScript leads the children's process group. Its standard input reaches end of file when
// the supervising process dies, however it dies, and it then kills the group.
const watchdogScript = `trap '' HUP INT TERM; read -r line; kill -s KILL 0`

// Supervisor starts child processes, none of which outlives the supervising process. It restarts
// none by itself. It is safe for concurrent use.
type Supervisor struct {
	watchdog      *exec.Cmd
	watchdogInput io.Closer

	mutex     sync.RWMutex
	isStopped bool
	children  sync.WaitGroup
}

// Process is one started child.
type Process struct {
	command *exec.Cmd
	done    chan struct{}
	err     error
}

// NewSupervisor returns a supervisor without children. The caller must call Stop.
func NewSupervisor() (*Supervisor, error) {
	watchdog := exec.Command("/bin/sh", "-c", watchdogScript)
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := watchdog.StdinPipe()
	if err == nil {
		err = watchdog.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start the watchdog process: %w", err)
	}
	return &Supervisor{watchdog: watchdog, watchdogInput: input}, nil
}

// Start runs command, with its output appended to logFile. environment holds additional KEY=VALUE entries.
func (s *Supervisor) Start(command []string, logFile string, environment ...string) (*Process, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isStopped {
		return nil, errors.New("the supervisor has stopped")
	}
	output, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	child := exec.Command(command[0], command[1:]...)
	child.Stdout, child.Stderr, child.Env = output, output, append(os.Environ(), environment...)
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: s.watchdog.Process.Pid}
	if err := child.Start(); err != nil {
		return nil, err
	}
	process := &Process{command: child, done: make(chan struct{})}
	s.children.Go(func() {
		process.err = child.Wait()
		close(process.done)
	})
	return process, nil
}

// Stop terminates every child, paused ones included, and returns once all have exited.
func (s *Supervisor) Stop() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped {
		return
	}
	s.isStopped = true
	exited := make(chan struct{})
	go func() {
		s.children.Wait()
		close(exited)
	}()
	s.signalGroup(syscall.SIGTERM)
	s.signalGroup(syscall.SIGCONT)
	select {
	case <-exited:
	case <-time.After(stopTimeout):
	}
	s.signalGroup(syscall.SIGKILL)
	<-exited
	_ = s.watchdogInput.Close()
	_ = s.watchdog.Wait() // It reports the SIGKILL.
}

// signalGroup cannot hit a reused group ID, because the watchdog has not been reaped yet.
func (s *Supervisor) signalGroup(signal syscall.Signal) {
	_ = syscall.Kill(-s.watchdog.Process.Pid, signal) // It fails only if no process is left.
}

// PID returns the process ID.
func (p *Process) PID() int { return p.command.Process.Pid }

// Signal sends signal, or returns os.ErrProcessDone.
func (p *Process) Signal(signal os.Signal) error { return p.command.Process.Signal(signal) }

// Done is closed once the process has exited.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait returns the exit state, with resource usage, and an error unless the exit status is 0.
func (p *Process) Wait() (*os.ProcessState, error) {
	<-p.done
	return p.command.ProcessState, p.err
}

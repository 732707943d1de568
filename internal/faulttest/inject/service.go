// Package inject supervises the processes of a fault test, and applies timed faults to them and to
// their disks. oracle-lab and oracle-check share it. It verifies nothing.
package inject

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/pico-markets/oracle/internal/devnet"
)

// stopTimeout is the interval between another signal and SIGKILL.
const stopTimeout = 15 * time.Second

// Service controls one program across restarts. Faults can overlap, so it runs only once each Stop has
// had its Start, and each Pause its Resume. A new Service needs one Start. It is safe for concurrent use.
type Service struct {
	// Launch starts the program.
	Launch func() (*devnet.Process, error)
	// OnExit gets each exit that Stop did not request.
	OnExit func(error)
	// OnPause, if not nil, is called after each SIGSTOP and before each SIGCONT.
	OnPause func(isPaused bool)
	// RestartDelay, if positive, restarts the program after an unrequested exit, as a service manager would.
	RestartDelay time.Duration

	mutex sync.Mutex
	// process is nil while the program is meant to be down.
	process  *devnet.Process
	isPaused bool
	// startCount is the number of Start calls minus that of Stop calls.
	startCount, pauseCount int
}

// Shutdown says how to stop a program. Its functions may be nil, and no other fault interleaves with them.
type Shutdown struct {
	Signal       syscall.Signal
	BeforeSignal func()
	AfterExit    func() error
}

// Start undoes one Stop.
func (s *Service) Start() error { return s.update(func() { s.startCount++ }) }

// Pause sends SIGSTOP, now or after the next launch.
func (s *Service) Pause() error { return s.update(func() { s.pauseCount++ }) }

// Resume undoes one Pause.
func (s *Service) Resume() error { return s.update(func() { s.pauseCount-- }) }

// Reset undoes every Stop and Pause.
func (s *Service) Reset() error { return s.update(func() { s.startCount, s.pauseCount = 1, 0 }) }

// update applies change, and then launches, pauses or resumes the process as the counts require.
func (s *Service) update(change func()) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if change(); s.startCount < 1 {
		return nil
	}
	if s.process == nil {
		if s.process, err = s.Launch(); err != nil {
			return err
		}
		s.isPaused = false
		go s.watchProcess(s.process)
	}
	if s.isPaused == (s.pauseCount > 0) {
		return nil
	}
	// A signal fails only if the process has exited, which watchProcess reports.
	if s.isPaused = !s.isPaused; s.isPaused {
		_ = s.process.Signal(syscall.SIGSTOP)
	} else {
		defer s.process.Signal(syscall.SIGCONT) //nolint:errcheck // See above.
	}
	if s.OnPause != nil {
		s.OnPause(s.isPaused)
	}
	return nil
}

func (s *Service) watchProcess(process *devnet.Process) {
	state, _ := process.Wait()
	s.mutex.Lock()
	isUnrequested := s.process == process
	s.mutex.Unlock()
	if !isUnrequested {
		return
	}
	// The delay comes first, because a power loss may kill the program just before this process.
	time.Sleep(s.RestartDelay)
	var err error
	if s.RestartDelay > 0 {
		err = s.update(func() {
			if s.process == process {
				s.process = nil
			}
		})
	}
	s.OnExit(errors.Join(fmt.Errorf("the program exited by itself: %s", state), err))
}

// Stop ends the process, and keeps it down until Start. It fails if the process does not exit cleanly on a signal other than SIGKILL.
func (s *Service) Stop(shutdown Shutdown) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	process := s.process
	if s.process, s.startCount = nil, s.startCount-1; shutdown.BeforeSignal != nil {
		shutdown.BeforeSignal()
	}
	if process != nil && process.Signal(shutdown.Signal) == nil {
		_ = process.Signal(syscall.SIGCONT)
		defer time.AfterFunc(stopTimeout, func() { _ = process.Signal(syscall.SIGKILL) }).Stop()
		if _, exitErr := process.Wait(); exitErr != nil && shutdown.Signal != syscall.SIGKILL {
			err = fmt.Errorf("exit on signal %q: %w", shutdown.Signal, exitErr)
		}
	}
	if shutdown.AfterExit != nil {
		err = errors.Join(err, shutdown.AfterExit())
	}
	return err
}

// Detach leaves the process to the shutdown of its supervisor.
func (s *Service) Detach() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.process, s.startCount = nil, 0
}

// IsRunning reports whether the program is neither stopped nor paused.
func (s *Service) IsRunning() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.process != nil && !s.isPaused
}

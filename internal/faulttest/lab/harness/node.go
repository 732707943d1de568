package harness

import (
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
)

const (
	listenPollInterval = 50 * time.Millisecond
	logTailBytes       = 400
)

// node controls one local process. Faults can overlap, so it counts those in force.
type node struct {
	harness *harness
	id      int

	mutex sync.Mutex
	// process is nil while the node is meant to be down.
	process                *devnet.Process
	isPaused               bool
	crashCount, pauseCount int
}

func (n *node) getManifestEntry() *devnet.Node { return &n.harness.network.Manifest.Nodes[n.id] }

func (n *node) recordState(event history.Process) {
	event.Stamp = history.NewStamp(n.id, n.harness.GenesisTime)
	n.harness.writer.Write(history.Event{Process: &event})
}

// reconcile starts, pauses or resumes the process as the counts require. The caller holds the
// mutex, or is the only user so far.
func (n *node) reconcile() (err error) {
	if n.crashCount > 0 {
		return nil
	}
	if n.process == nil {
		n.recordState(history.Process{State: history.Started})
		n.harness.manifestMutex.Lock()
		n.process, err = n.harness.network.Manifest.StartNode(n.harness.supervisor, n.id)
		n.harness.manifestMutex.Unlock()
		if err != nil {
			return err
		}
		n.isPaused = false
		go n.watchProcess(n.process)
	}
	// A signal fails only if the process has exited, which watchProcess reports.
	if n.pauseCount > 0 && !n.isPaused {
		_ = n.process.Signal(syscall.SIGSTOP)
		n.recordState(history.Process{State: history.Paused})
	} else if n.pauseCount == 0 && n.isPaused {
		n.recordState(history.Process{State: history.Resumed})
		_ = n.process.Signal(syscall.SIGCONT)
	}
	n.isPaused = n.pauseCount > 0
	return nil
}

// watchProcess records when process starts to listen, and an exit that the harness did not cause.
func (n *node) watchProcess(process *devnet.Process) {
	entry := n.getManifestEntry()
	for isWaiting := true; isWaiting; {
		select {
		case <-process.Done():
			isWaiting = false
		case <-time.After(listenPollInterval):
			if conn, err := net.Dial("tcp", strings.TrimPrefix(entry.APIURL, "http://")); err == nil {
				_ = conn.Close()
				n.recordIfCurrent(process, history.Process{State: history.Listening})
				isWaiting = false
			}
		}
	}
	state, _ := process.Wait()
	output, _ := os.ReadFile(entry.LogFile) // The exit status is reported without it.
	n.recordIfCurrent(process, history.Process{State: history.Exited, Detail: fmt.Sprintf("%s; %s ends with: %s", state, entry.LogFile, output[max(0, len(output)-logTailBytes):])})
}

func (n *node) recordIfCurrent(process *devnet.Process, event history.Process) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == process {
		n.recordState(event)
	}
}

// stop ends the process with signal, and keeps the node down until endCrash. damageDisk, if not
// nil, runs once the process has exited.
func (n *node) stop(signal syscall.Signal, event history.Process, damageDisk func() error) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.crashCount++
	process := n.process
	if n.process = nil; process != nil {
		_ = process.Signal(signal)
		_ = process.Signal(syscall.SIGCONT)
	}
	n.recordState(event)
	if process != nil {
		<-process.Done()
	}
	if damageDisk == nil {
		return nil
	}
	return damageDisk()
}

// adjustFaultCounts changes the counts of the crashes and pauses in force.
func (n *node) adjustFaultCounts(crashDelta, pauseDelta int) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.crashCount += crashDelta
	n.pauseCount += pauseDelta
	return n.reconcile()
}

// clearFaults undoes every crash and pause.
func (n *node) clearFaults() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.crashCount, n.pauseCount = 0, 0
	return n.reconcile()
}

func (n *node) isRunning() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process != nil && !n.isPaused
}

// expectExit hands the process over to the supervisor's shutdown.
func (n *node) expectExit() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.process = nil
}

package harness

import (
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/pico-markets/oracle/check/record"
	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/faulttest/inject"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
)

const (
	listenPollInterval = 50 * time.Millisecond
	logTailBytes       = 400
)

// node records the state changes of one local process.
type node struct {
	inject.Service
	harness *harness
	id      int
}

func newNode(h *harness, id int) *node {
	n := &node{harness: h, id: id}
	n.Launch, n.OnExit = n.launchProcess, n.recordExit
	n.OnPause = func(isPaused bool) {
		n.recordState(history.Process{State: map[bool]history.ProcessState{true: history.Paused, false: history.Resumed}[isPaused]})
	}
	return n
}

func (n *node) getManifestEntry() *devnet.Node { return &n.harness.network.Manifest.Nodes[n.id] }

func (n *node) recordState(event history.Process) {
	event.Stamp = record.NewStamp(n.id, n.harness.GenesisTime)
	n.harness.writer.Write(history.Event{Process: &event})
}

func (n *node) launchProcess() (*devnet.Process, error) {
	n.recordState(history.Process{State: history.Started})
	n.harness.manifestMutex.Lock()
	defer n.harness.manifestMutex.Unlock()
	process, err := n.harness.network.Manifest.StartNode(n.harness.supervisor, n.id)
	if err == nil {
		go n.recordListening(process)
	}
	return process, err
}

// recordListening stamps the event before it dials, so that it precedes a concurrent kill.
func (n *node) recordListening(process *devnet.Process) {
	for {
		select {
		case <-process.Done():
			return
		case <-time.After(listenPollInterval):
		}
		event := history.Process{Stamp: record.NewStamp(n.id, n.harness.GenesisTime), State: history.Listening}
		if conn, err := net.Dial("tcp", strings.TrimPrefix(n.getManifestEntry().APIURL, "http://")); err == nil {
			_ = conn.Close()
			n.harness.writer.Write(history.Event{Process: &event})
			return
		}
	}
}

func (n *node) recordExit(err error) {
	logFile := n.getManifestEntry().LogFile
	output, _ := os.ReadFile(logFile) // The exit status is reported without it.
	n.recordState(history.Process{State: history.Exited,
		Detail: fmt.Sprintf("%v; %s ends with: %s", err, logFile, output[max(0, len(output)-logTailBytes):])})
}

func (n *node) stop(signal syscall.Signal, event history.Process, afterExit func() error) error {
	return n.Stop(inject.Shutdown{Signal: signal, BeforeSignal: func() { n.recordState(event) }, AfterExit: afterExit})
}

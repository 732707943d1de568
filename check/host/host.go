// Package host runs one machine's share of a deployment, and injects that machine's scheduled faults.
package host

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pico-markets/oracle/check/deploy"
	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/verify"
	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/faulttest/inject"
)

const (
	retryDelay   = 250 * time.Millisecond
	restartDelay = time.Second
)

var kill = inject.Shutdown{Signal: syscall.SIGKILL}

// Options configures Run.
type Options struct {
	// Index is the host's index in the deployment.
	Index int
	// ProgramDirectory holds oracle and oracle-lab.
	ProgramDirectory                                    string
	DeploymentDirectory, DataDirectory, OutputDirectory string
	// OldProgram is the oracle binary of the old release, for a deployment that has one.
	OldProgram string
	// IsDedicated allows the faults that hit the whole machine: clock steps and a full disk.
	IsDedicated bool
}

// node is the host's validator or gateway in one network.
type node struct {
	*inject.Service
	network, home, url, metricsURL, logPath string
	networkIndex                            int
	genesis                                 proof.Genesis
	// byzantineCommand, if set, replaces the node's program. It and runsOldRelease change only while the node is stopped.
	byzantineCommand []string
	runsOldRelease   bool
	// honestProcess is the node's newest process that is not Byzantine.
	honestProcess atomic.Pointer[devnet.Process]
}

type runner struct {
	Options
	deployment *deploy.Deployment
	host       deploy.Host
	nodes      []*node
	supervisor *devnet.Supervisor
	scheduler  *inject.Scheduler
	isDiskFull atomic.Bool

	mutex sync.Mutex
	log   *json.Encoder
	err   error
}

// Run runs the host until ctx is canceled. After a power loss or on a new machine, it resumes the schedule at the present.
func Run(ctx context.Context, deployment *deploy.Deployment, options Options) error {
	if options.Index < 0 || options.Index >= len(deployment.Hosts) {
		return fmt.Errorf("index is %d, expected 0 to %d", options.Index, len(deployment.Hosts)-1)
	}
	if deployment.HasOldRelease && options.OldProgram == "" {
		return errors.New("the deployment starts on an old release, so --old-oracle is required")
	}
	r := &runner{Options: options, deployment: deployment, host: deployment.Hosts[options.Index]}
	r.scheduler = inject.NewScheduler(ctx, time.UnixMilli(deployment.GenesisTimeMs))
	if err := errors.Join(os.MkdirAll(r.DataDirectory, 0o755), os.MkdirAll(r.OutputDirectory, 0o755)); err != nil {
		return err
	}
	logFile, err := os.OpenFile(r.getOutputPath("faults.jsonl"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	r.log = json.NewEncoder(logFile)
	if err := r.installNodes(); err != nil {
		return err
	}
	if r.supervisor, err = devnet.NewSupervisor(); err != nil {
		return err
	}
	defer r.supervisor.Stop()
	market := r.newService(r.getOutputPath("market.log"), r.addError, func() []string {
		return []string{r.getProgram("oracle"), "market", "--config", r.getMarketFile(), "--listen", r.host.GetMarketAddress()}
	})
	r.addError(errors.Join(market.Start(), r.applyToNodes(nil, (*node).Start)))
	for _, current := range r.nodes {
		r.scheduler.Go(func(ctx context.Context) error { r.collectOutput(ctx, current); return nil })
		r.scheduler.Go(func(ctx context.Context) error { r.collectMemory(ctx, current); return nil })
		if r.host.Role != deploy.Gateway {
			r.scheduler.Go(func(ctx context.Context) error { r.collectSamples(ctx, current); return nil })
		}
	}
	for _, fault := range deployment.Faults {
		if r.isPending(fault) {
			r.scheduleFault(fault)
		}
	}
	r.addError(r.scheduler.Wait())
	r.addError(errors.Join(r.applyToNodes(nil, r.terminateWith(nil)), market.Stop(kill)))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.err
}

// isPending reports whether fault hits this host, and has not ended.
func (r *runner) isPending(fault deploy.Fault) bool {
	return slices.Contains(fault.Hosts, r.Index) && toDuration(fault.EndMs) > r.scheduler.GetElapsed()
}

func (r *runner) newService(logPath string, onExit func(error), getCommand func() []string) *inject.Service {
	return &inject.Service{RestartDelay: restartDelay, OnExit: onExit, Launch: func() (*devnet.Process, error) {
		return r.supervisor.Start(getCommand(), logPath)
	}}
}

func (r *runner) newNodeService(current *node) *inject.Service {
	logExit := func(err error) {
		if !r.isDiskFull.Load() {
			r.logProbe(current, verify.ExitProbe, err)
		}
	}
	return &inject.Service{RestartDelay: restartDelay, OnExit: logExit, Launch: func() (*devnet.Process, error) {
		process, err := r.supervisor.Start(r.getCommand(current), current.logPath)
		if current.byzantineCommand == nil {
			current.honestProcess.Store(process)
		}
		return process, err
	}}
}

// installNodes copies the files that an operator backs up into each home.
func (r *runner) installNodes() error {
	for index, network := range r.deployment.Networks {
		current := &node{network: network, networkIndex: index, home: filepath.Join(r.DataDirectory, r.host.Name+"-"+network)}
		current.url = r.host.GetURL(index)
		current.metricsURL = "http://" + r.host.GetLoopbackAddress(index, deploy.MetricsListener) + "/metrics"
		current.logPath = r.getOutputPath(network + ".log")
		current.Service = r.newNodeService(current)
		r.nodes = append(r.nodes, current)
		sources, err := filepath.Glob(filepath.Join(r.DeploymentDirectory, network, r.host.Name, "*.*"))
		err = errors.Join(err, os.MkdirAll(current.home, 0o700), readJSON(r.getGenesisFile(current), &current.genesis))
		for _, source := range append(sources, r.getGenesisFile(current)) {
			err = errors.Join(err, copyFile(source, filepath.Join(current.home, filepath.Base(source))))
		}
		isPendingUpgrade := func(fault deploy.Fault) bool { return fault.Kind == deploy.Upgrade && r.isPending(fault) }
		current.runsOldRelease = slices.ContainsFunc(r.deployment.Faults, isPendingUpgrade)
		// A machine that starts later must not get an old log of votes.
		if r.host.Role != deploy.Gateway && r.scheduler.GetElapsed() < 0 {
			err = errors.Join(err, extractData(current.home))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func extractData(home string) error {
	archive, err := zip.OpenReader(filepath.Join(home, deploy.DataArchiveName))
	if err != nil {
		return err
	}
	defer archive.Close()
	return os.CopyFS(filepath.Join(home, "data"), archive)
}

func readJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(content, value)
}

func copyFile(source, destination string) error {
	content, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	return os.WriteFile(destination, content, 0o600)
}

// scheduleFault also ends the fault with the run, so that no machine keeps a wrong clock or a full disk.
func (r *runner) scheduleFault(fault deploy.Fault) {
	apply, undo := r.getActions(fault)
	if apply == nil {
		return
	}
	r.scheduler.AddFault(inject.Fault{Start: toDuration(fault.BeginMs), End: toDuration(fault.EndMs), IsUndoneOnCancel: true,
		Apply: func(ctx context.Context) error {
			r.appendLog(deploy.LogEntry{Fault: fault.Name, Begin: r.timeAction(fault, func() error { return apply(ctx) })})
			return nil
		},
		Undo: func() error {
			r.appendLog(deploy.LogEntry{Fault: fault.Name, End: r.timeAction(fault, undo)})
			return nil
		}})
}

// readClockMs returns Unix milliseconds on a clock that ignores clock steps.
func (r *runner) readClockMs() int64 {
	return r.deployment.GenesisTimeMs + r.scheduler.GetElapsed().Milliseconds()
}

// timeAction runs action, and returns its interval.
func (r *runner) timeAction(fault deploy.Fault, action func() error) verify.Interval {
	beginMs := r.readClockMs()
	if err := action(); err != nil {
		r.addError(fmt.Errorf("fault %s: %w", fault.Name, err))
	}
	return verify.Interval{beginMs, r.readClockMs()}
}

func toDuration(milliseconds int64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

func (r *runner) appendLog(entry deploy.LogEntry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.err = errors.Join(r.err, r.log.Encode(entry))
}

func (r *runner) logProbe(current *node, promise string, err error) {
	probe := &verify.Probe{Promise: promise, Node: r.host.Name}
	if err != nil {
		probe.Error = err.Error()
	}
	r.appendLog(deploy.LogEntry{Network: current.network, Probe: probe})
}

// addError records a failure of the host itself, which voids the check of every network.
func (r *runner) addError(err error) {
	if err != nil {
		for _, current := range r.nodes {
			r.logProbe(current, verify.InjectionProbe, err)
		}
	}
}

func (r *runner) getProgram(name string) string { return filepath.Join(r.ProgramDirectory, name) }
func (r *runner) getMarketFile() string         { return filepath.Join(r.DeploymentDirectory, "market.toml") }

func (r *runner) getGenesisFile(current *node) string {
	return filepath.Join(r.DeploymentDirectory, current.network, "genesis.json")
}

func (r *runner) getOutputPath(suffix string) string {
	return filepath.Join(r.OutputDirectory, r.host.Name+"-"+suffix)
}

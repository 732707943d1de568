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
)

const retryDelay = 250 * time.Millisecond

// Options configures Run.
type Options struct {
	// Index is the host's index in the deployment.
	Index int
	// ProgramDirectory holds oracle and oracle-lab.
	ProgramDirectory                                    string
	DeploymentDirectory, DataDirectory, OutputDirectory string
	// IsDedicated allows the faults that hit the whole machine: clock steps and a full disk.
	IsDedicated bool
}

// node is the host's validator or gateway in one network.
type node struct {
	process
	network, home, url, metricsURL string
	networkIndex                   int
	genesis                        proof.Genesis
}

type runner struct {
	Options
	deployment *deploy.Deployment
	host       deploy.Host
	nodes      []*node
	startTime  time.Time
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
	r := &runner{Options: options, deployment: deployment, host: deployment.Hosts[options.Index], startTime: time.Now()}
	if err := errors.Join(os.MkdirAll(r.DataDirectory, 0o755), os.MkdirAll(r.OutputDirectory, 0o755)); err != nil {
		return err
	}
	logFile, err := openLog(r.getOutputPath("faults.jsonl"))
	if err != nil {
		return err
	}
	defer logFile.Close()
	r.log = json.NewEncoder(logFile)
	if err := r.installNodes(); err != nil {
		return err
	}
	market := &process{logPath: r.getOutputPath("market.log"), reportExit: r.addError}
	market.start(r.getProgram("oracle"), "market", "--config", r.getMarketFile(), "--listen", r.host.GetMarketAddress())
	r.addError(r.applyToNodes(r.startNode))
	var tasks sync.WaitGroup
	for _, current := range r.nodes {
		tasks.Go(func() { r.collectOutput(ctx, current) })
	}
	for _, fault := range deployment.Faults {
		if slices.Contains(fault.Hosts, r.Index) && r.getTime(fault.EndMs).After(r.startTime) {
			tasks.Go(func() { r.runFault(ctx, fault) })
		}
	}
	<-ctx.Done()
	tasks.Wait()
	r.addError(r.applyToNodes(stopWith(syscall.SIGTERM)))
	market.stop(syscall.SIGKILL)
	return r.err
}

// installNodes copies the files that an operator backs up into each home.
func (r *runner) installNodes() error {
	for index, network := range r.deployment.Networks {
		current := &node{network: network, networkIndex: index, home: filepath.Join(r.DataDirectory, r.host.Name+"-"+network)}
		current.url, current.metricsURL = r.host.GetURL(index), "http://"+r.host.GetLoopbackAddress(index, deploy.MetricsListener)+"/metrics"
		current.logPath = r.getOutputPath(network + ".log")
		current.isExitExcused = r.isDiskFull.Load
		current.reportExit = func(err error) { r.logProbe(current, verify.ExitProbe, err) }
		r.nodes = append(r.nodes, current)
		sources, err := filepath.Glob(filepath.Join(r.DeploymentDirectory, network, r.host.Name, "*.*"))
		err = errors.Join(err, os.MkdirAll(current.home, 0o700), readJSON(r.getGenesisFile(current), &current.genesis))
		for _, source := range append(sources, r.getGenesisFile(current)) {
			err = errors.Join(err, copyFile(source, filepath.Join(current.home, filepath.Base(source))))
		}
		// A machine that starts later must not get an old log of votes.
		if r.host.Role != deploy.Gateway && r.startTime.Before(r.getTime(0)) {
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

// runFault also ends the fault if ctx is canceled, so that no machine keeps a wrong clock or a full disk.
func (r *runner) runFault(ctx context.Context, fault deploy.Fault) {
	faultContext, cancel := context.WithDeadline(ctx, r.getTime(fault.EndMs))
	defer cancel()
	begin, end := r.getActions(faultContext, fault)
	if begin == nil || !sleep(ctx, time.Until(r.getTime(fault.BeginMs))) {
		return
	}
	r.appendLog(deploy.LogEntry{Fault: fault.Name, Begin: r.timeAction(fault, begin)})
	<-faultContext.Done()
	r.appendLog(deploy.LogEntry{Fault: fault.Name, End: r.timeAction(fault, end)})
}

// timeAction runs action, and returns its interval on a clock that ignores clock steps.
func (r *runner) timeAction(fault deploy.Fault, action func() error) verify.Interval {
	readClock := func() int64 { return r.startTime.Add(time.Since(r.startTime)).UnixMilli() }
	beginMs := readClock()
	if err := action(); err != nil {
		r.addError(fmt.Errorf("fault %s: %w", fault.Name, err))
	}
	return verify.Interval{beginMs, readClock()}
}

// getTime converts an offset from the genesis time to a time on the monotonic clock.
func (r *runner) getTime(offsetMs int64) time.Time {
	return r.startTime.Add(time.UnixMilli(r.deployment.GenesisTimeMs + offsetMs).Sub(r.startTime))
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

// sleep returns false if ctx is canceled first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// Package harness runs a scenario, or one host's share of it, on real processes and writes its history.
package harness

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/faulttest/inject"
	"github.com/pico-markets/oracle/internal/faulttest/lab/child"
	"github.com/pico-markets/oracle/internal/faulttest/lab/clients"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/report"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// drainDelay lets a round that meets the last deadline reach the clients of every host.
	drainDelay = 300 * time.Millisecond
	// restartTimeout bounds the wait for nodes that are restarted only to be audited.
	restartTimeout = 20 * time.Second
	auditorCount   = 3
)

// Options describe one host's part in a run.
type Options struct {
	Plan *scenario.Plan
	// Executable is the oracle-lab binary that the children run.
	Executable string
	// OldProgram is the oracle binary that creates the homes and runs the nodes until the plan's upgrade.
	OldProgram string
	// DataDirectory gets the homes, logs and traces. OutputDirectory gets manifest.json, the history and the record.
	DataDirectory, OutputDirectory string
	// Hosts is empty for a run on this machine alone. Otherwise node i runs on Hosts[i % len(Hosts)],
	// listens on the ports from FirstPort + 3i on, and GenesisTime is set.
	Hosts       []string
	HostIndex   int
	FirstPort   int
	GenesisTime time.Time
	// VendorAddresses, if not empty, replace this host's simulated vendors. Node i reads VendorAddresses[i % len(VendorAddresses)].
	VendorAddresses []string
	// EmulatesTopology applies the delays and the packet loss of the scenario between Hosts too.
	EmulatesTopology bool
	// ProfiledNodes write a CPU profile to OutputDirectory when they stop.
	ProfiledNodes []int
	Progress      io.Writer
}

type harness struct {
	Options
	network    *devnet.Network
	committees []*chain.Committee
	market     *market.Market
	supervisor *devnet.Supervisor
	scheduler  *inject.Scheduler
	writer     *history.Writer
	recorder   *clients.Recorder
	// localIDs lists this host's nodes. nodes is indexed by ID, with nil for those of other hosts.
	localIDs []int
	nodes    []*node
	// manifestMutex guards the PIDs in the manifest, and its file.
	manifestMutex sync.Mutex
}

// Run executes the plan and writes the history and the record. No child outlives it.
func Run(ctx context.Context, options Options) error {
	h := &harness{Options: options, nodes: make([]*node, options.Plan.NodeCount())}
	for id := range h.nodes {
		if h.getHost(id) == h.HostIndex {
			h.localIDs, h.nodes[id] = append(h.localIDs, id), newNode(h, id)
		}
	}
	if err := h.prepareDirectories(); err != nil {
		return err
	}
	marketListener, err := net.Listen("tcp", devnet.LoopbackHost+":0")
	if err != nil {
		return err
	}
	defer marketListener.Close()
	releasePorts, err := h.generateNetwork("http://" + marketListener.Addr().String())
	if err != nil {
		return err
	}
	defer releasePorts()
	traceDirectory := filepath.Join(h.DataDirectory, child.TraceDirectoryName)
	if h.writer, err = history.OpenWriter(filepath.Join(traceDirectory, "0-harness.jsonl")); err != nil {
		return err
	}
	if h.supervisor, err = devnet.NewSupervisor(); err != nil {
		return errors.Join(err, h.writer.Close())
	}
	err = h.execute(ctx, marketListener)
	for _, id := range h.localIDs {
		h.nodes[id].Detach()
	}
	h.supervisor.Stop()
	if err = errors.Join(err, h.writer.Close()); err != nil {
		return err
	}
	traces, _ := filepath.Glob(filepath.Join(traceDirectory, "*.jsonl"))
	name := history.FileName
	if len(h.Hosts) > 0 {
		name = history.CompressedFileName
	}
	return errors.Join(history.Concatenate(filepath.Join(h.OutputDirectory, name), traces), os.RemoveAll(traceDirectory))
}

func (h *harness) getHost(id int) int { return id % max(1, len(h.Hosts)) }

func (h *harness) execute(ctx context.Context, marketListener net.Listener) (err error) {
	run := &history.Run{FormatVersion: history.FormatVersion, Scenario: h.Plan.Text, GenesisTimeMs: h.GenesisTime.UnixMilli(),
		HostIndex: h.HostIndex, HostCount: max(1, len(h.Hosts)), Nodes: h.localIDs}
	for _, committee := range h.committees {
		run.CommitteeHashes = append(run.CommitteeHashes, committee.Hash())
	}
	if run.VendorClockLeads, err = h.measureVendorClocks(ctx); err != nil {
		return err
	}
	h.writer.Write(history.Event{Run: run})
	recordFile, err := os.Create(filepath.Join(h.OutputDirectory, history.RecordFileName))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, recordFile.Close()) }()
	config := clients.Config{Plan: h.Plan, Genesis: h.network.Genesis, Committees: h.committees, Nodes: h.listRecordNodes()}
	if h.recorder, err = clients.NewRecorder(config, recordFile); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.recorder.Writer.Close()) }()
	marketCtx, stopMarket := context.WithCancel(ctx)
	defer stopMarket()
	// A market that fails shows as abstentions of every local validator.
	go h.market.Serve(marketCtx, marketListener) //nolint:errcheck // See above.
	if err := h.runSchedule(ctx); err != nil {
		return err
	}
	for index, status := range h.market.FaultStatuses() {
		h.countEffect(h.Plan.ListMarketOccurrences()[index], status.ResponseCount)
	}
	return errors.Join(h.auditRun(ctx), ctx.Err())
}

// runSchedule starts the nodes, and runs the clients and the faults until the end of the plan.
func (h *harness) runSchedule(parent context.Context) error {
	ctx, cancel := context.WithDeadline(parent, h.GenesisTime.Add(h.Plan.GetEnd()+drainDelay))
	defer cancel()
	h.scheduler = inject.NewScheduler(ctx, h.GenesisTime)
	// The disks must be copied before the nodes start if a rollback reaches back that far.
	if err := h.scheduleBackups(); err != nil {
		return err
	}
	for _, id := range h.localIDs {
		if err := h.nodes[id].Start(); err != nil {
			return err
		}
	}
	if err := h.writeManifest(); err != nil {
		return err
	}
	fmt.Fprintf(h.Progress, "started %d nodes; round 1 is in %s, and the run ends in %s\n", len(h.localIDs),
		time.Until(h.GenesisTime.Add(h.Plan.GetSampleTime(1))).Round(time.Second),
		time.Until(h.GenesisTime.Add(h.Plan.GetEnd())).Round(time.Second))
	for _, id := range h.localIDs {
		for _, runClient := range []func(context.Context, int){h.recorder.Observe, h.recorder.Probe, h.recordCPUWait} {
			h.scheduler.Go(func(ctx context.Context) error {
				runClient(ctx, id)
				return nil
			})
		}
	}
	if h.nodes[h.Plan.GetLoadNode()] != nil {
		h.scheduler.Go(func(ctx context.Context) error { return h.recorder.RunLoad(ctx, h.Executable) })
	}
	if h.nodes[h.Plan.GetLoadNode()] != nil && h.Plan.Load.Accounts > 0 {
		h.scheduler.Go(h.runEngine)
	}
	h.scheduleFaults()
	return errors.Join(h.scheduler.Wait(), parent.Err())
}

func (h *harness) runEngine(ctx context.Context) error {
	book, err := report.GenerateBook(h.Plan, h.market, h.GenesisTime)
	if err != nil {
		return err
	}
	return h.recorder.RunEngine(ctx, book, h.writer)
}

func (h *harness) writeManifest() error {
	h.manifestMutex.Lock()
	defer h.manifestMutex.Unlock()
	if len(h.Hosts) > 0 {
		return h.network.Manifest.Write(h.DataDirectory)
	}
	return h.network.Manifest.Write(h.OutputDirectory)
}

func (h *harness) countEffect(o *scenario.Occurrence, count uint64) {
	h.writer.Write(history.Event{Effect: &history.Effect{Fault: o.FaultIndex, Count: count}})
}

// auditRun fetches every served round again. Nodes that are down come back only if no other has a round.
func (h *harness) auditRun(ctx context.Context) error {
	rounds := h.selectOwnRounds(h.recorder.ListServedRounds())
	nodes := h.listHonestNodes()
	h.recorder.FetchEvidence(ctx, h.listRunningNodes())
	if len(rounds) > 0 && len(nodes) > 0 {
		if err := h.recorder.ReadFromGenesis(ctx, nodes); err != nil {
			return err
		}
		rounds = h.recorder.FetchRounds(ctx, h.selectOwnRounds(h.recorder.ListServedRounds()), nodes)
		h.recorder.FetchGaps(ctx, nodes)
	}
	for deadline := time.Now().Add(restartTimeout); len(rounds) > 0 && time.Now().Before(deadline); {
		for _, id := range h.localIDs {
			if err := h.nodes[id].Reset(); err != nil {
				return err
			}
		}
		if !ctxtime.Sleep(ctx, 2*time.Second) {
			break
		}
		rounds = h.recorder.FetchRounds(ctx, rounds, h.listHonestNodes())
	}
	return nil
}

func (h *harness) listRunningNodes() []int {
	return slices.DeleteFunc(slices.Clone(h.localIDs), func(id int) bool { return !h.nodes[id].IsRunning() })
}

// listHonestNodes returns the running local nodes whose answers the checker will not set aside as those of a Byzantine node.
func (h *harness) listHonestNodes() []int {
	attacks := h.Plan.FilterOccurrences(scenario.Byzantine)
	return slices.DeleteFunc(h.listRunningNodes(), func(id int) bool {
		return slices.ContainsFunc(attacks, func(o *scenario.Occurrence) bool {
			return o.End > time.Since(h.GenesisTime)-report.HostClockTolerance && o.Selects(id)
		})
	})
}

// selectOwnRounds divides the audits among the hosts of listAuditHosts. If a round has no such host, every host audits it.
func (h *harness) selectOwnRounds(rounds []uint64) []uint64 {
	return slices.DeleteFunc(rounds, func(round uint64) bool {
		hosts := h.listAuditHosts(int(round))
		index := slices.Index(hosts, h.HostIndex)
		// A node that has caught up on a round may lack its reveals, so each round has several auditors.
		return len(hosts) > 0 && (index < 0 || (int(round)+index)%len(hosts) >= auditorCount)
	})
}

// listAuditHosts returns the hosts of the members that run in round, and end the run honest, connected and with all their data.
func (h *harness) listAuditHosts(round int) (hosts []int) {
	faults := h.Plan.FilterOccurrences(scenario.Crash, scenario.Pause, scenario.Partition, scenario.Byzantine, scenario.Rotate)
	faults = slices.DeleteFunc(faults, func(o *scenario.Occurrence) bool {
		isLasting := o.End > h.Plan.GetSampleTime(h.Plan.Rounds)-restartTimeout || o.LosesDisk() || o.Kind == scenario.Byzantine ||
			o.Kind == scenario.Rotate
		missesRound := o.Kind == scenario.Crash && o.IsActive(h.Plan.GetSampleTime(round))
		return !isLasting && !missesRound
	})

	for _, id := range h.Plan.Committees[0].Members {
		isUnfit := slices.ContainsFunc(faults, func(o *scenario.Occurrence) bool { return o.Kind == scenario.Partition || o.Selects(id) })
		if !isUnfit && !slices.Contains(hosts, h.getHost(id)) {
			hosts = append(hosts, h.getHost(id))
		}
	}
	return hosts
}

package deploy

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/check/record"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/market"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

// Options configures Generate.
type Options struct {
	// Addresses lists the hosts: validators, then standbys, then gateways.
	Addresses                  []string
	StandbyCount, GatewayCount int
	RecorderCount              int
	PairCount, FirstPort       int
	Periods                    []time.Duration
	GenesisTime                time.Time
	Seed                       uint64
	// Schedule is "short", "full" or the path of a file.
	Schedule string
	// OracleProgram creates the homes. If HasOldRelease is set, it is of that release.
	OracleProgram string
	HasOldRelease bool
}

// Generate creates directory, with the deployment file and, for each network, genesis.json, nodes.json and every home.
func Generate(ctx context.Context, options Options, directory string) (*Deployment, error) {
	deployment, plan, err := buildDeployment(options)
	if err != nil {
		return nil, err
	}
	if err := os.Mkdir(directory, 0o755); err != nil {
		return nil, err
	}
	marketConfig := plan.NewMarketConfig(options.GenesisTime.UTC())
	marketConfig.MonotonicClock = true
	simulator, err := plan.NewMarket(options.GenesisTime)
	if err := errors.Join(err, marketConfig.WriteFile(filepath.Join(directory, "market.toml"))); err != nil {
		return nil, err
	}
	for index, name := range deployment.Networks {
		generator := networkGenerator{Deployment: deployment, options: options, market: simulator,
			networkIndex: index, directory: filepath.Join(directory, name)}
		if err := generator.generate(ctx); err != nil {
			return nil, err
		}
	}
	return deployment, jsonfile.Write(filepath.Join(directory, FileName), deployment, 0o644)
}

func (o Options) countValidators() int { return len(o.Addresses) - o.StandbyCount - o.GatewayCount }

func buildDeployment(options Options) (*Deployment, *scenario.Plan, error) {
	if min(options.StandbyCount, options.GatewayCount, options.RecorderCount) < 1 {
		return nil, nil, fmt.Errorf("got %d standbys, %d gateways and %d recorders, expected at least 1 of each",
			options.StandbyCount, options.GatewayCount, options.RecorderCount)
	}
	plan, err := planSchedule(options)
	if err != nil {
		return nil, nil, err
	}
	deployment := &Deployment{GenesisTimeMs: options.GenesisTime.UnixMilli(), EndMs: plan.GetSampleTime(plan.Rounds).Milliseconds(),
		HasOldRelease: options.HasOldRelease}
	for _, period := range options.Periods {
		deployment.Networks = append(deployment.Networks, period.String())
	}
	first, last := plan.Committees[0].Weights, plan.Committees[len(plan.Committees)-1].Weights
	for index, address := range options.Addresses {
		host := Host{Role: Standby, Address: address, FirstPort: options.FirstPort + index*(1+int(listenerCount)*len(options.Periods)),
			Weight: int64(max(first[index], last[index])), IsDeparting: first[index] > 0 && last[index] == 0}
		if plan.IsGateway(index) {
			host.Role = Gateway
		} else if first[index] > 0 {
			host.Role = Validator
		}
		host.Name = fmt.Sprintf("%s-%d", host.Role, index)
		deployment.Hosts = append(deployment.Hosts, host)
	}
	for _, o := range plan.Occurrences {
		deployment.addOccurrence(plan, o)
		if o.Min != o.Max || o.Disk == scenario.DiskRollback || o.Disk == scenario.DiskTorn {
			return nil, nil, fmt.Errorf("schedule %s: fault[%d]: expected min equal to max, and disk keep, wipe or corrupt",
				options.Schedule, o.FaultIndex)
		}
	}
	return deployment, plan, nil
}

type networkGenerator struct {
	*Deployment
	options      Options
	market       *market.Market
	networkIndex int
	directory    string
}

func (g *networkGenerator) generate(ctx context.Context) error {
	if err := os.Mkdir(g.directory, 0o755); err != nil {
		return err
	}
	networkFile := filepath.Join(g.directory, "network.toml")
	assembleArguments := []string{"genesis", "assemble", "--out", filepath.Join(g.directory, "genesis.json"), networkFile}
	weights := map[string]int64{}
	var nodes []record.Node
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, host := range g.Hosts {
		group.Go(func() error { return g.createHome(ctx, index) })
		if host.Role == Validator {
			weights[host.Name] = host.Weight
			assembleArguments = append(assembleArguments, filepath.Join(g.directory, host.Name, "member.json"))
		}
		// A recorder follows adjacent regions, so that it is on their side of the partition without a quorum.
		recorderIndex := (2*(index%RegionCount) + 1) * g.options.RecorderCount / (2 * RegionCount)
		nodes = append(nodes, record.Node{Name: host.Name, URL: host.GetURL(g.networkIndex),
			IsGateway: host.Role == Gateway, Recorder: recorderIndex})
		for _, upstream := range g.listUpstreams(index) {
			nodes[index].Upstreams = append(nodes[index].Upstreams, upstream.Name)
		}
	}
	network := map[string]any{
		"format_version": 1, "network_name": "check", "genesis_time": time.UnixMilli(g.GenesisTimeMs).UTC(),
		"period": g.Networks[g.networkIndex], "pairs": g.market.Pairs(), "weights": weights,
		// The shortest epochs leave new members the least time to connect.
		"epoch_rounds": 2,
	}
	if err := errors.Join(group.Wait(), writeTOML(networkFile, network),
		jsonfile.Write(filepath.Join(g.directory, "nodes.json"), nodes, 0o644)); err != nil {
		return err
	}
	return RunCommand(ctx, g.options.OracleProgram, assembleArguments...)
}

// listUpstreams returns two validators in the region of a gateway and two in others, or nil for another host.
func (g *networkGenerator) listUpstreams(hostIndex int) (upstreams []Host) {
	for _, offset := range []int{0, RegionCount, RegionCount + 1, RegionCount + 2} {
		if g.Hosts[hostIndex].Role == Gateway {
			upstreams = append(upstreams, g.Hosts[(hostIndex%RegionCount+offset)%g.options.countValidators()])
		}
	}
	return upstreams
}

func (g *networkGenerator) createHome(ctx context.Context, hostIndex int) error {
	host := g.Hosts[hostIndex]
	home := filepath.Join(g.directory, host.Name)
	arguments := []string{
		"init", "--home", home, "--api-listen", ":" + host.getPort(g.networkIndex, APIListener),
		"--metrics-listen", host.GetLoopbackAddress(g.networkIndex, MetricsListener),
	}
	if host.Role == Gateway {
		for _, upstream := range g.listUpstreams(hostIndex) {
			arguments = append(arguments, "--upstream", upstream.GetURL(g.networkIndex))
		}
		return RunCommand(ctx, g.options.OracleProgram, arguments...)
	}
	arguments = append(arguments, "--name", host.Name, "--address", host.GetAddress(g.networkIndex, PeerListener))
	if err := RunCommand(ctx, g.options.OracleProgram, arguments...); err != nil {
		return err
	}
	configFile := filepath.Join(home, "config.toml")
	feed := g.market.FeedConfig("http://"+host.GetMarketAddress(), hostIndex)
	return errors.Join(EditConfig(configFile, configFile, func(config map[string]any) { config["feed"] = feed }), archiveData(home))
}

// EditConfig writes the TOML file source to destination, as changed by edit.
func EditConfig(source, destination string, edit func(config map[string]any)) error {
	content, err := os.ReadFile(source)
	var config map[string]any
	if err := errors.Join(err, toml.Unmarshal(content, &config)); err != nil {
		return err
	}
	edit(config)
	return writeTOML(destination, config)
}

// archiveData compresses the preallocated log that init creates, because every host gets a copy of every home.
func archiveData(home string) error {
	dataDirectory := filepath.Join(home, "data")
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	if err := errors.Join(archive.AddFS(os.DirFS(dataDirectory)), archive.Close()); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(filepath.Join(home, DataArchiveName), content.Bytes(), 0o600), os.RemoveAll(dataDirectory))
}

func writeTOML(path string, value any) error {
	content, err := toml.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}

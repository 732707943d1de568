package deploy

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/check/record"
)

const (
	// With 120 validators, this exponent leaves the last two regions just under a third of the weight.
	weightZipfExponent = 0.9
	// With fewer validators, the heaviest would hold a third of the weight.
	minValidatorCount = 9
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
	OracleProgram              string
}

// Generate creates directory, with the deployment file and, for each network, genesis.json, nodes.json and every home.
func Generate(ctx context.Context, options Options, directory string) (*Deployment, error) {
	deployment, err := buildDeployment(options)
	if err != nil {
		return nil, err
	}
	if err := os.Mkdir(directory, 0o755); err != nil {
		return nil, err
	}
	pairs, err := deployment.fetchPairs(ctx, options.OracleProgram, directory)
	if err != nil {
		return nil, err
	}
	for index, name := range deployment.Networks {
		generator := networkGenerator{Deployment: deployment, options: options, pairs: pairs, networkIndex: index, directory: filepath.Join(directory, name)}
		if err := generator.generate(ctx); err != nil {
			return nil, err
		}
	}
	return deployment, writeJSON(filepath.Join(directory, FileName), deployment)
}

func (o Options) countValidators() int { return len(o.Addresses) - o.StandbyCount - o.GatewayCount }

func buildDeployment(options Options) (*Deployment, error) {
	validatorCount := options.countValidators()
	if validatorCount < max(minValidatorCount, 3*options.StandbyCount) || min(options.StandbyCount, options.GatewayCount, options.RecorderCount) < 1 {
		return nil, fmt.Errorf("got %d validators, %d standbys, %d gateways and %d recorders, expected at least %d validators, 3 per standby, and 1 of each other kind",
			validatorCount, options.StandbyCount, options.GatewayCount, options.RecorderCount, minValidatorCount)
	}
	deployment := &Deployment{GenesisTimeMs: options.GenesisTime.UnixMilli(), PairCount: options.PairCount}
	for _, period := range options.Periods {
		deployment.Networks = append(deployment.Networks, period.String())
	}
	for index, address := range options.Addresses {
		host := Host{Role: Gateway, Address: address, FirstPort: options.FirstPort + index*(1+int(listenerCount)*len(options.Periods))}
		if standbyIndex := index - validatorCount; standbyIndex < 0 {
			host.Role, host.Weight = Validator, int64(1e6/math.Pow(float64(index+1), weightZipfExponent))
		} else if standbyIndex < options.StandbyCount {
			predecessor := &deployment.Hosts[3*standbyIndex+2]
			host.Role, host.Weight, predecessor.IsDeparting = Standby, predecessor.Weight, true
		}
		host.Name = fmt.Sprintf("%s-%d", host.Role, index)
		deployment.Hosts = append(deployment.Hosts, host)
	}
	deployment.Faults = buildSchedule(deployment.Hosts, options.Seed)
	return deployment, nil
}

type networkGenerator struct {
	*Deployment
	options      Options
	pairs        marketPairs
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
		nodes = append(nodes, record.Node{Name: host.Name, URL: host.GetURL(g.networkIndex), IsGateway: host.Role == Gateway, Recorder: recorderIndex})
	}
	network := map[string]any{
		"format_version": 1, "network_name": "check", "genesis_time": time.UnixMilli(g.GenesisTimeMs).UTC(),
		"period": g.Networks[g.networkIndex], "pairs": g.pairs.all, "weights": weights,
		// The shortest epochs leave new members the least time to connect.
		"epoch_rounds": 2,
	}
	if err := errors.Join(group.Wait(), writeTOML(networkFile, network), writeJSON(filepath.Join(g.directory, "nodes.json"), nodes)); err != nil {
		return err
	}
	return RunCommand(ctx, g.options.OracleProgram, assembleArguments...)
}

func (g *networkGenerator) createHome(ctx context.Context, hostIndex int) error {
	host := g.Hosts[hostIndex]
	home := filepath.Join(g.directory, host.Name)
	arguments := []string{
		"init", "--home", home, "--api-listen", ":" + host.getPort(g.networkIndex, APIListener),
		"--metrics-listen", host.GetLoopbackAddress(g.networkIndex, MetricsListener),
	}
	if host.Role == Gateway {
		// Two upstreams are in the gateway's region, and two in others.
		for _, offset := range []int{0, RegionCount, RegionCount + 1, RegionCount + 2} {
			upstream := g.Hosts[(hostIndex%RegionCount+offset)%g.options.countValidators()]
			arguments = append(arguments, "--upstream", upstream.GetURL(g.networkIndex))
		}
		return RunCommand(ctx, g.options.OracleProgram, arguments...)
	}
	arguments = append(arguments, "--name", host.Name, "--address", host.GetAddress(g.networkIndex, PeerListener))
	if err := RunCommand(ctx, g.options.OracleProgram, arguments...); err != nil {
		return err
	}
	configFile := filepath.Join(home, "config.toml")
	content, err := os.ReadFile(configFile)
	var config map[string]any
	if err := errors.Join(err, toml.Unmarshal(content, &config)); err != nil {
		return err
	}
	config["feed"] = buildFeed(host, hostIndex, g.options.Seed, g.pairs)
	return errors.Join(writeTOML(configFile, config), archiveData(home))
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

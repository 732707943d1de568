// Package devnet generates the homes of a test network, and runs its nodes as child processes.
package devnet

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

// PortsPerNode is the number of ports that AssignPorts takes for each node.
const PortsPerNode = 3

// Spec determines a network completely, so that several hosts can generate it independently.
type Spec struct {
	// KeySeed derives every private key.
	KeySeed       [32]byte
	GenesisTimeMs int64
	Period        time.Duration
	EpochRounds   uint64
	Pairs         []string
	// MaxClockSkew is 0 for the default.
	MaxClockSkew time.Duration
	// Nodes are indexed by ID: by convention members, then standbys, then gateways.
	Nodes []NodeSpec
	// AddressSequence numbers the address records in the genesis file.
	AddressSequence uint64
	// KeepsConfig leaves the config.toml of an existing home as it is.
	KeepsConfig bool
	MarketURL   string
	// Format1Program, if set, is the oracle binary of a release with format 1. It creates the validators' homes, whose keys
	// are then random, and the genesis committee gets its version. Every node must be local.
	Format1Program string
	// NewCommand returns the command that runs node, whose paths are set.
	NewCommand func(node Node) []string
	// Configure completes the configuration of a local node. It sets at least a validator's Feed.
	Configure func(id int, config *home.Config)
}

// NodeSpec describes one node.
type NodeSpec struct {
	Role home.Role
	// Weight is 0 for a standby validator, which runs outside the genesis committee.
	Weight uint64
	// Host is dialed by other nodes and bound by this one. The default is LoopbackHost.
	Host                           string
	PeerPort, APIPort, MetricsPort int
	// IsRemote means that another host generates and runs this node.
	IsRemote bool
}

// Network is a generated network.
type Network struct {
	Genesis *chain.Genesis
	// Manifest lacks the PIDs, and has not been written.
	Manifest *Manifest
	// Members are indexed by node ID, with weight 0 for a standby and the zero value for a gateway.
	Members []chain.Member
	// Keys are indexed by node ID, with nil for a gateway.
	Keys []*chain.PrivateKey
}

// AssignPorts gives node ID i the PortsPerNode ports from ports[PortsPerNode*i] on.
func AssignPorts(nodes []NodeSpec, ports []int) {
	for id := range nodes {
		own := ports[PortsPerNode*id:]
		nodes[id].PeerPort, nodes[id].APIPort, nodes[id].MetricsPort = own[0], own[1], own[2]
	}
}

// DeriveSeed returns the argument of chain.NewPrivateKey for validator id.
func (s *Spec) DeriveSeed(id int) [32]byte {
	return sha256.Sum256(fmt.Appendf(s.KeySeed[:], "devnet validator %d", id))
}

// Generate writes genesis.json, logs/ and a home for each local node into directory. A home that
// exists keeps its key, approvals and data.
func Generate(directory string, spec *Spec) (*Network, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	network, err := spec.buildNetwork(directory)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(directory, logDirectoryName), 0o750); err != nil {
		return nil, err
	}
	if err := jsonfile.Write(network.Manifest.GenesisFile, network.Genesis, 0o644); err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(4 * runtime.GOMAXPROCS(0)) // The tasks mostly wait for the disk.
	for id := range spec.Nodes {
		if node := &network.Manifest.Nodes[id]; !spec.Nodes[id].IsRemote {
			config := spec.newConfig(network.Manifest, id)
			node.HomeDirectory = filepath.Join(directory, node.Name)
			node.DataDirectory = config.ResolveDataDirectory(node.HomeDirectory)
			node.LogFile = filepath.Join(directory, logDirectoryName, node.Name+".log")
			node.Command = spec.NewCommand(*node)
			group.Go(func() error { return spec.writeHome(node, config, network.Genesis) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return network, nil
}

func (s *Spec) buildNetwork(directory string) (*Network, error) {
	genesis := &chain.Genesis{FormatVersion: chain.GenesisFormatVersion, NetworkName: "devnet", GenesisTimeMs: s.GenesisTimeMs,
		PeriodMs: s.Period.Milliseconds(), EpochRounds: s.EpochRounds,
		MaxClockSkewMs: cmp.Or(s.MaxClockSkew.Milliseconds(), chain.DefaultMaxClockSkewMs)}
	manifest := &Manifest{FormatVersion: manifestFormatVersion, GenesisFile: filepath.Join(directory, home.GenesisFileName),
		GenesisTimeMs: genesis.GenesisTimeMs, PeriodMs: genesis.PeriodMs, MarketURL: s.MarketURL}
	network := &Network{genesis, manifest, make([]chain.Member, len(s.Nodes)), make([]*chain.PrivateKey, len(s.Nodes))}
	document := chain.CommitteeDocument{ProtocolVersion: chain.ProtocolVersion, Pairs: s.Pairs}
	if s.Format1Program != "" {
		document.ProtocolVersion = chain.Format1
	}
	// The version is part of the network ID, so a devnet of an earlier release resumes with its own.
	var existing chain.Genesis
	if jsonfile.Read(manifest.GenesisFile, &existing) == nil && existing.Committee != nil {
		document.ProtocolVersion = existing.Committee.ProtocolVersion
	}
	roleCounts := map[home.Role]int{}
	for id, node := range s.Nodes {
		name := fmt.Sprintf("%s-%d", node.Role, roleCounts[node.Role])
		roleCounts[node.Role]++
		manifest.Nodes = append(manifest.Nodes, Node{
			ID: id, Name: name, Role: node.Role, IsStandby: node.Role == home.RoleValidator && node.Weight == 0,
			APIURL: "http://" + node.formatAddress(node.APIPort), MetricsURL: "http://" + node.formatAddress(node.MetricsPort) + "/metrics",
		})
		if node.Role != home.RoleValidator {
			continue
		}
		key, err := s.createKey(id, filepath.Join(directory, name))
		if err != nil {
			return nil, err
		}
		network.Keys[id], network.Members[id] = key, key.NewMember(name, node.Weight)
		if node.Weight > 0 {
			document.Members = append(document.Members, network.Members[id])
			genesis.Addresses = append(genesis.Addresses, chain.SignAddress(key, s.AddressSequence, node.formatAddress(node.PeerPort)))
		}
	}
	var err error
	if genesis.Committee, err = chain.NewCommittee(document); err != nil {
		return nil, err
	}
	return network, genesis.Validate()
}

func (s *Spec) createKey(id int, homeDirectory string) (*chain.PrivateKey, error) {
	if s.Format1Program == "" {
		return chain.NewPrivateKey(s.DeriveSeed(id)), nil
	}
	command := exec.Command(s.Format1Program, "init", "--home", homeDirectory, "--name", filepath.Base(homeDirectory),
		"--address", s.Nodes[id].formatAddress(s.Nodes[id].PeerPort))
	if output, err := command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return home.ReadKey(filepath.Join(homeDirectory, home.KeyFileName))
}

func (s *Spec) newConfig(manifest *Manifest, id int) *home.Config {
	node := s.Nodes[id]
	config := home.NewConfig(node.Role)
	config.API.Listen, config.Metrics.Listen = node.formatAddress(node.APIPort), node.formatAddress(node.MetricsPort)
	if node.Role == home.RoleValidator {
		config.Peer.Listen, config.Peer.AdvertisedAddress = node.formatAddress(node.PeerPort), node.formatAddress(node.PeerPort)
	} else {
		config.Gateway.Upstreams = manifest.selectUpstreams(id)
	}
	s.Configure(id, config)
	return config
}

func (n NodeSpec) formatAddress(port int) string {
	return JoinAddress(cmp.Or(n.Host, LoopbackHost), port)
}

func (s *Spec) writeHome(node *Node, config *home.Config, genesis *chain.Genesis) error {
	err := home.Create(node.HomeDirectory, config, home.Identity{Name: node.Name, Seed: s.DeriveSeed(node.ID)})
	if errors.Is(err, fs.ErrExist) {
		err = nil
		if !s.KeepsConfig {
			err = home.WriteConfig(node.HomeDirectory, config)
		}
	}
	if err != nil {
		return fmt.Errorf("home of %s: %w", node.Name, err)
	}
	return jsonfile.Write(filepath.Join(node.HomeDirectory, home.GenesisFileName), genesis, 0o644)
}

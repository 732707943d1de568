package harness

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/check/record"
	"github.com/pico-markets/oracle/internal/devnet"
	"github.com/pico-markets/oracle/internal/faulttest/lab/child"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/membership"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

const (
	// baseStartupTime covers the start of a few nodes, and the checker's allowance for connecting.
	baseStartupTime = 4 * time.Second
	// startupTimePerLink is twice the CPU time that one node spends on another's keys and handshake.
	startupTimePerLink = 7 * time.Millisecond
	// initTime covers one run of the old release's init command.
	initTime = 50 * time.Millisecond
	// maxFirstPeriod shortens the idle wait for round 1 under a long period.
	maxFirstPeriod = 5 * time.Second
	seedCount      = 8
)

// prepareDirectories replaces the data directory of an earlier run, and refuses any other content.
func (h *harness) prepareDirectories() error {
	if entries, _ := os.ReadDir(h.DataDirectory); len(entries) > 0 {
		if _, err := os.Stat(filepath.Join(h.DataDirectory, child.TriggerFileName)); err != nil {
			return fmt.Errorf("data directory %s is not empty, and is not that of an earlier run", h.DataDirectory)
		}
		if err := os.RemoveAll(h.DataDirectory); err != nil {
			return err
		}
	}
	if err := errors.Join(os.MkdirAll(filepath.Join(h.DataDirectory, child.TraceDirectoryName), 0o750),
		os.MkdirAll(h.OutputDirectory, 0o750)); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(h.DataDirectory, child.TriggerFileName), nil, 0o644)
}

// chooseGenesisTime leaves the nodes time to start and connect before round 1 and before the first fault.
func (h *harness) chooseGenesisTime() time.Time {
	nodeCount := time.Duration(h.Plan.NodeCount())
	startupTime := baseStartupTime + nodeCount*nodeCount*startupTimePerLink/time.Duration(runtime.GOMAXPROCS(0))
	if h.OldProgram != "" {
		startupTime += nodeCount * initTime
	}
	headStart := max(0, h.Plan.Network.Period.Duration-maxFirstPeriod)
	if len(h.Plan.Occurrences) > 0 {
		headStart = min(headStart, max(0, h.Plan.Occurrences[0].Start))
	}
	return time.UnixMilli(time.Now().Add(startupTime - headStart).UnixMilli())
}

// generateNetwork writes the homes of the local nodes, and builds the market and the planned committees.
func (h *harness) generateNetwork(marketURL string) (releasePorts func(), err error) {
	reservation := new(devnet.Reservation)
	if len(h.Hosts) == 0 {
		if reservation, err = devnet.ReservePorts(devnet.PortsPerNode * h.Plan.NodeCount()); err != nil {
			return nil, err
		}
		h.GenesisTime = h.chooseGenesisTime()
	} else {
		for offset := range devnet.PortsPerNode * h.Plan.NodeCount() {
			reservation.Ports = append(reservation.Ports, h.FirstPort+offset)
		}
	}
	var spec *devnet.Spec
	if h.market, err = h.Plan.NewMarket(h.GenesisTime); err == nil {
		spec = h.newSpec(reservation.Ports, marketURL)
		h.network, err = devnet.Generate(h.DataDirectory, spec)
	}
	if err == nil {
		err = errors.Join(h.buildCommittees(), h.writeChildConfig(), h.writeSeeds(spec))
	}
	if err != nil {
		reservation.Release()
	}
	return reservation.Release, err
}

func (h *harness) newSpec(ports []int, marketURL string) *devnet.Spec {
	network := h.Plan.Network
	spec := &devnet.Spec{KeySeed: sha256.Sum256(fmt.Appendf(nil, "oracle-lab %d", h.Plan.Seed)), GenesisTimeMs: h.GenesisTime.UnixMilli(),
		Period: network.Period.Duration, EpochRounds: uint64(network.EpochRounds), Pairs: h.market.Pairs(), MarketURL: marketURL}
	for id := range h.nodes {
		nodeSpec := devnet.NodeSpec{Role: home.RoleValidator, Weight: h.Plan.Committees[0].Weights[id], Host: devnet.LoopbackHost,
			IsRemote: h.nodes[id] == nil}
		if h.Plan.IsGateway(id) {
			nodeSpec.Role = home.RoleGateway
		}
		if len(h.Hosts) > 0 {
			nodeSpec.Host = h.Hosts[h.getHost(id)]
		}
		spec.Nodes = append(spec.Nodes, nodeSpec)
	}
	devnet.AssignPorts(spec.Nodes, ports)
	spec.NewCommand = h.newChildCommand
	if h.OldProgram != "" {
		spec.Format1Program, spec.NewCommand = h.OldProgram, h.newOldCommand
	}
	spec.Configure = func(id int, config *home.Config) {
		own := spec.Nodes[id]
		bindHost := "0.0.0.0"
		if net.ParseIP(own.Host).IsLoopback() {
			bindHost = own.Host
		}
		config.API.Listen, config.Metrics.Listen = devnet.JoinAddress(bindHost, own.APIPort), devnet.JoinAddress(bindHost, own.MetricsPort)
		if own.Role == home.RoleGateway {
			return
		}
		config.Peer.Listen = devnet.JoinAddress(bindHost, own.PeerPort)
		vendorURL := marketURL
		if len(h.VendorAddresses) > 0 {
			vendorURL = "http://" + h.getVendorAddress(id)
		}
		config.Feed = h.market.FeedConfig(vendorURL, id)
		for _, seed := range h.listSeeds() {
			if seed != id {
				config.Peer.Seeds = append(config.Peer.Seeds, filepath.Join("..", formatSeedFileName(seed)))
			}
		}
	}
	return spec
}

// listSeeds returns some members of the last committee, because the genesis file may name no
// running member when a node restarts after the rotations.
func (h *harness) listSeeds() (ids []int) {
	if last := h.Plan.Committees[len(h.Plan.Committees)-1].Members; len(h.Plan.Committees) > 1 {
		count := min(seedCount, len(last))
		for index := range count {
			ids = append(ids, last[index*len(last)/count])
		}
	}
	return ids
}

func formatSeedFileName(id int) string { return fmt.Sprintf("member-%d.json", id) }

func (h *harness) writeSeeds(spec *devnet.Spec) error {
	for _, id := range h.listSeeds() {
		record, err := membership.SignRecord(h.network.Keys[id], h.network.Members[id].Name,
			devnet.JoinAddress(spec.Nodes[id].Host, spec.Nodes[id].PeerPort))
		if err != nil {
			return err
		}
		if err := jsonfile.Write(filepath.Join(h.DataDirectory, formatSeedFileName(id)), record, 0o644); err != nil {
			return err
		}
	}
	return nil
}

func (h *harness) buildCommittees() error {
	h.committees = []*chain.Committee{h.network.Genesis.Committee}
	for index, planned := range h.Plan.Committees[1:] {
		previous := h.committees[index]
		document := previous.NewSuccessor(nil, previous.Pairs, chain.MaxRound)
		for _, id := range planned.Members {
			member := h.network.Members[id]
			member.Weight = planned.Weights[id]
			document.Members = append(document.Members, member)
		}
		committee, err := chain.NewCommittee(document)
		if err != nil {
			return err
		}
		h.committees = append(h.committees, committee)
	}
	return nil
}

func (h *harness) listAPIURLs() (urls []string) {
	for id := range h.network.Manifest.Nodes {
		urls = append(urls, h.network.Manifest.Nodes[id].APIURL)
	}
	return urls
}

func (h *harness) writeChildConfig() error {
	config := child.Config{Scenario: h.Plan.Text, HasRealNetwork: len(h.Hosts) > 0 && !h.EmulatesTopology, APIURLs: h.listAPIURLs()}
	for _, member := range h.network.Members[:h.Plan.ValidatorCount()] {
		config.Keys = append(config.Keys, member.PublicKey)
	}
	return jsonfile.Write(filepath.Join(h.DataDirectory, child.ConfigFileName), config, 0o644)
}

// listRecordNodes describes every node by ID. Each host is the recorder of its own nodes.
func (h *harness) listRecordNodes() (nodes []record.Node) {
	for id, node := range h.network.Manifest.Nodes {
		nodes = append(nodes, record.Node{Name: node.Name, URL: node.APIURL, IsGateway: h.Plan.IsGateway(id), Recorder: h.getHost(id)})
	}
	return nodes
}

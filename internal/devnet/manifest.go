package devnet

import (
	"fmt"
	"path/filepath"
	"runtime"

	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

const (
	logDirectoryName      = "logs"
	manifestFileName      = "manifest.json"
	manifestFormatVersion = 1
	upstreamCount         = 8
)

// Manifest tells outside tools how to reach, kill and restart the nodes. Paths are absolute.
type Manifest struct {
	FormatVersion int    `json:"format_version"`
	GenesisFile   string `json:"genesis_file"`
	GenesisTimeMs int64  `json:"genesis_time_ms"`
	PeriodMs      int64  `json:"period_ms"`
	MarketURL     string `json:"market_url"`
	// Nodes are indexed by ID.
	Nodes []Node `json:"nodes"`
}

// Node is one validator or gateway. A remote node has no PID, paths or command.
type Node struct {
	ID            int       `json:"id"`
	Name          string    `json:"name"`
	Role          home.Role `json:"role"`
	IsStandby     bool      `json:"standby,omitempty"`
	PID           int       `json:"pid"`
	APIURL        string    `json:"api_url"`
	MetricsURL    string    `json:"metrics_url"`
	HomeDirectory string    `json:"home_directory"`
	DataDirectory string    `json:"data_directory"`
	LogFile       string    `json:"log_file"`
	Command       []string  `json:"command"`
}

// Write atomically replaces manifest.json in directory.
func (m *Manifest) Write(directory string) error {
	return jsonfile.Write(filepath.Join(directory, manifestFileName), m, 0o644)
}

// ReadManifest reads manifest.json in directory.
func ReadManifest(directory string) (*Manifest, error) {
	manifest := new(Manifest)
	if err := jsonfile.Read(filepath.Join(directory, manifestFileName), manifest); err != nil {
		return nil, err
	}
	return manifest, nil
}

func (m *Manifest) listAPIURLs(role home.Role) (urls []string) {
	for _, node := range m.Nodes {
		if node.Role == role {
			urls = append(urls, node.APIURL)
		}
	}
	return urls
}

// selectUpstreams spreads over all validator IDs from offset on, so that a reader soon finds a live one
// when a range of them is killed, paused or rotated out. Regions are assigned round robin, so the stride
// is coprime with each region count up to upstreamCount.
func (m *Manifest) selectUpstreams(offset int) (urls []string) {
	const primorial = 2 * 3 * 5 * 7
	validatorURLs := m.listAPIURLs(home.RoleValidator)
	count := min(upstreamCount, len(validatorURLs))
	stride := len(validatorURLs) / upstreamCount
	for count > 0 && computeGCD(stride, primorial*len(validatorURLs)) != 1 {
		stride++
	}
	for index := range count {
		urls = append(urls, validatorURLs[(offset+index*stride)%len(validatorURLs)])
	}
	return urls
}

func computeGCD(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// StartNodes starts every local node and records its PID. The result is indexed by node ID, with
// nil for a remote node.
func (m *Manifest) StartNodes(supervisor *Supervisor) ([]*Process, error) {
	processes := make([]*Process, len(m.Nodes))
	for id := range m.Nodes {
		if m.Nodes[id].Command == nil {
			continue
		}
		var err error
		if processes[id], err = m.StartNode(supervisor, id); err != nil {
			return nil, err
		}
	}
	return processes, nil
}

// StartNode starts or restarts one local node and records its PID. Validators divide the cores
// among themselves: a runtime that assumes all of them costs threads, memory and spinning.
func (m *Manifest) StartNode(supervisor *Supervisor, id int) (*Process, error) {
	node := &m.Nodes[id]
	var environment []string
	if node.Role == home.RoleValidator {
		localCount := 0
		for index := range m.Nodes {
			if m.Nodes[index].Command != nil {
				localCount++
			}
		}
		environment = []string{fmt.Sprintf("GOMAXPROCS=%d", max(1, runtime.GOMAXPROCS(0)/localCount))}
	}
	process, err := supervisor.Start(node.Command, node.LogFile, environment...)
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", node.Name, err)
	}
	node.PID = process.PID()
	return process, nil
}

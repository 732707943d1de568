// Package deploy generates the networks and the fault schedule of a check, by the commands of
// docs/guides/operations.md, and turns the recorded fault times into a timeline.
package deploy

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
)

// FileName is the name of the encoded Deployment in a deployment directory.
const FileName = "deployment.json"

// DataArchiveName is the name, in a generated home, of the archive of its initial data directory.
const DataArchiveName = "data.zip"

// RegionCount is the number of regions. Host i is in region i mod RegionCount.
const RegionCount = 5

// Role says what a host runs.
type Role string

// The roles of hosts.
const (
	Validator Role = "validator"
	Standby   Role = "standby"
	Gateway   Role = "gateway"
)

// Listener is one of a node's ports.
type Listener int

// The listeners of a node, and of the node of another network that a probe starts next to it.
const (
	PeerListener Listener = iota
	APIListener
	MetricsListener
	ForeignPeerListener
	ForeignAPIListener
	ForeignMetricsListener
	listenerCount
)

// Host runs a market simulator, and one node of each network.
type Host struct {
	Name    string `json:"name"`
	Role    Role   `json:"role"`
	Address string `json:"address"`
	// FirstPort is the market's port. Those of the nodes follow.
	FirstPort int `json:"first_port"`
	// Weight is a validator's weight, or the one that a standby takes over.
	Weight      int64 `json:"weight,omitzero"`
	IsDeparting bool  `json:"is_departing,omitzero"`
}

// GetMarketAddress returns the address of the host's market simulator.
func (h Host) GetMarketAddress() string { return fmt.Sprintf("127.0.0.1:%d", h.FirstPort) }

// GetAddress returns the address of a listener of the host's node in a network.
func (h Host) GetAddress(networkIndex int, listener Listener) string {
	return net.JoinHostPort(h.Address, h.getPort(networkIndex, listener))
}

// GetLoopbackAddress returns the address of a listener that only the host itself uses.
func (h Host) GetLoopbackAddress(networkIndex int, listener Listener) string {
	return "127.0.0.1:" + h.getPort(networkIndex, listener)
}

// GetURL returns the API URL of the host's node in a network.
func (h Host) GetURL(networkIndex int) string {
	return "http://" + h.GetAddress(networkIndex, APIListener)
}

func (h Host) getPort(networkIndex int, listener Listener) string {
	return strconv.Itoa(h.FirstPort + 1 + networkIndex*int(listenerCount) + int(listener))
}

// Deployment describes networks that share their hosts, and so see the same faults.
type Deployment struct {
	GenesisTimeMs int64 `json:"genesis_time_ms"`
	// EndMs is the time, from the genesis time, at which the recorders must be stopped.
	EndMs int64 `json:"end_ms"`
	// HasOldRelease means that the nodes run an old release until their upgrade.
	HasOldRelease bool `json:"has_old_release,omitzero"`
	// Networks holds each network's period, which is also the name of its directory.
	Networks []string `json:"networks"`
	Hosts    []Host   `json:"hosts"`
	Faults   []Fault  `json:"faults"`
}

// RunCommand runs a program to its end. The error of a failed one includes its output.
func RunCommand(ctx context.Context, program string, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, program, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", program, arguments[0], err, strings.TrimSpace(string(output)))
	}
	return nil
}

// FetchJSON decodes the answer to a GET request into value.
func FetchJSON(ctx context.Context, url string, value any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(value)
}

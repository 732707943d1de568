// Package history defines what the harness and the hooks inside the nodes observe in a run: processes, faults, protocol steps and
// resource use. A history is a file of JSON lines. What the clients saw is in a record of package record, beside that file.
package history

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/check/record"
)

// FormatVersion is the version of the event format.
const FormatVersion = 3

// Event is one line. Exactly one field is set.
type Event struct {
	Run      *Run           `json:"run,omitempty"`
	Process  *Process       `json:"process,omitempty"`
	Effect   *Effect        `json:"effect,omitempty"`
	Report   *record.Report `json:"report,omitempty"`
	Step     *record.Step   `json:"step,omitempty"`
	Usage    *Usage         `json:"usage,omitempty"`
	CPUWait  *CPUWait       `json:"cpu_wait,omitempty"`
	Remargin *Remargin      `json:"remargin,omitempty"`
}

// Run describes one host's part in a run.
type Run struct {
	FormatVersion int `json:"format_version"`
	// Scenario is the text of the scenario file.
	Scenario      string `json:"scenario"`
	GenesisTimeMs int64  `json:"genesis_time_ms"`
	// CommitteeHashes follow the order of the plan's committees.
	CommitteeHashes []chain.Hash `json:"committee_hashes"`
	HostIndex       int          `json:"host_index"`
	HostCount       int          `json:"host_count"`
	// Nodes ran on this host.
	Nodes []int `json:"nodes"`
	// VendorClockLeads holds, by node, how far the clock of its vendors on another machine is ahead of this host's.
	VendorClockLeads map[int]time.Duration `json:"vendor_clock_leads_ns,omitempty"`
}

// ProcessState is a change in the life of a node's process.
type ProcessState string

// The states. A node is down from Killed, Retired or Exited until Started, and from Paused until Resumed.
const (
	Started ProcessState = "started"
	// Listening follows Started once the API accepts connections.
	Listening ProcessState = "listening"
	Killed    ProcessState = "killed"
	Paused    ProcessState = "paused"
	Resumed   ProcessState = "resumed"
	Retired   ProcessState = "retired"
	// Exited is an exit that the harness did not cause.
	Exited ProcessState = "exited"
)

// Process is a state change that the harness caused or saw.
type Process struct {
	record.Stamp
	State ProcessState `json:"state"`
	// LosesDisk marks a kill after which the node lacks synced data.
	LosesDisk bool   `json:"loses_disk,omitempty"`
	Detail    string `json:"detail,omitempty"`
}

// Effect adds to the number of times that a fault changed what a node, a link or a vendor did.
type Effect struct {
	// Fault is the position in the scenario file.
	Fault    int    `json:"fault"`
	Behavior string `json:"behavior,omitempty"`
	Count    uint64 `json:"count"`
}

// StepArrival is the kind of record.Step for the first arrival of the commit of a node's GetClockPartner. Its detail is the partner's ID.
const StepArrival = "arrival"

// GetClockPartner pairs the validators anew at each seal height, so that one traced arrival per node and round
// compares every two clocks in time. The partner of the partner is node.
func GetClockPartner(node int, height uint64, validatorCount int) int {
	return (int(height/2%uint64(validatorCount)) + validatorCount - node) % validatorCount
}

// Usage is a validator process's resource use since it started.
type Usage struct {
	record.Stamp
	PID          int   `json:"pid"`
	CPUMicros    int64 `json:"cpu_us"`
	SentBytes    int64 `json:"sent_bytes"`
	PeakRSSBytes int64 `json:"peak_rss_bytes"`
	// RoundTripsMs holds the least round-trip time so far to each region, or 0. It is present when it has changed.
	RoundTripsMs []float64 `json:"round_trips_ms,omitempty"`
}

// CPUWait is the time that a validator's threads were runnable and had no core, in the period that ends at its stamp.
type CPUWait struct {
	record.Stamp
	Ms int64 `json:"ms"`
}

// Remargin is a round that the liquidation engine used, or the error that stopped the engine.
type Remargin struct {
	Round    uint64        `json:"round"`
	Duration time.Duration `json:"duration_ns"`
	// Liquidated is the result of DigestAccounts.
	Liquidated record.Digest `json:"liquidated"`
	Error      string        `json:"error,omitempty"`
}

// DigestAccounts abbreviates a list of account indexes.
func DigestAccounts(indexes []int) record.Digest {
	var encoded []byte
	for _, index := range indexes {
		encoded = binary.AppendUvarint(encoded, uint64(index))
	}
	return record.NewDigest(sha256.Sum256(encoded))
}

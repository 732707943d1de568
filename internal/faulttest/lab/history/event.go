// Package history defines the record of a run: what clients sent and received, and what the
// harness knows about faults and honest reports. A history is a file of JSON lines.
package history

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// FormatVersion is the version of the event format.
const FormatVersion = 2

// Event is one line. Exactly one field is set.
type Event struct {
	Run      *Run      `json:"run,omitempty"`
	Process  *Process  `json:"process,omitempty"`
	Effect   *Effect   `json:"effect,omitempty"`
	Report   *Report   `json:"report,omitempty"`
	Step     *Step     `json:"step,omitempty"`
	Usage    *Usage    `json:"usage,omitempty"`
	CPUWait  *CPUWait  `json:"cpu_wait,omitempty"`
	Receipt  *Receipt  `json:"receipt,omitempty"`
	Read     *Read     `json:"read,omitempty"`
	Audit    *Audit    `json:"audit,omitempty"`
	Evidence *Evidence `json:"evidence,omitempty"`
	Absence  *Absence  `json:"absence,omitempty"`
	Remargin *Remargin `json:"remargin,omitempty"`
}

// Stamp places an event at a node and on the harness clock, counted from the genesis time.
type Stamp struct {
	Node int           `json:"node"`
	At   time.Duration `json:"at_ns"`
}

// NewStamp returns the current time. Truncating it to 10 µs makes histories compress better.
func NewStamp(node int, genesisTime time.Time) Stamp {
	return Stamp{node, time.Since(genesisTime).Truncate(10 * time.Microsecond)}
}

// Digest is the first 8 bytes of a hash, in hex.
type Digest string

// NewDigest abbreviates hash.
func NewDigest(hash chain.Hash) Digest { return Digest(hex.EncodeToString(hash[:8])) }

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
	Stamp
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

// Report is a report that a member logged. Its stamp is the instant of sampling.
type Report struct {
	Stamp
	Height uint64 `json:"height"`
	Round  uint64 `json:"round"`
	Commit Digest `json:"commit"`
	// Abstentions is a bitmap over the pairs; empty if there is none.
	Abstentions []byte `json:"abstentions,omitempty"`
}

// Step kinds in addition to the replica's event kinds.
const (
	// StepRelease is the first message, of any type, that holds the salt of the report for the seal at Height.
	StepRelease = "release"
	// StepFinalize is a member's finalize vote on a seal. Its detail is the view.
	StepFinalize = "finalize"
	// StepArrival is the first arrival of the commit of a node's GetClockPartner. Its detail is the partner's ID.
	StepArrival = "arrival"
)

// GetClockPartner pairs the validators anew at each seal height, so that one traced arrival per node and round
// compares every two clocks in time. The partner of the partner is node.
func GetClockPartner(node int, height uint64, validatorCount int) int {
	return (int(height/2%uint64(validatorCount)) + validatorCount - node) % validatorCount
}

// Step is one protocol step of a validator.
type Step struct {
	Stamp
	Height uint64 `json:"height"`
	Kind   string `json:"kind"`
	Detail string `json:"detail,omitempty"`
	// Incarnation is set for StepFinalize and StepRelease.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// Received, at a freeze, holds the members whose entries had reached the validator, from them or from an honest node.
	Received chain.Bitmap `json:"received,omitempty"`
}

// Usage is a validator process's resource use since it started.
type Usage struct {
	Stamp
	PID          int   `json:"pid"`
	CPUMicros    int64 `json:"cpu_us"`
	SentBytes    int64 `json:"sent_bytes"`
	PeakRSSBytes int64 `json:"peak_rss_bytes"`
	// RoundTripsMs holds the least round-trip time so far to each region, or 0. It is present when it has changed.
	RoundTripsMs []float64 `json:"round_trips_ms,omitempty"`
}

// CPUWait is the time that a validator's threads were runnable and had no core, in the period that ends at its stamp.
type CPUWait struct {
	Stamp
	Ms int64 `json:"ms"`
}

// Receipt is a round that a streaming client received. Its stamp is the arrival of the last byte.
type Receipt struct {
	Stamp
	// Subscriber counts from 1 for the clients that fail over, whose Node is unknown. It is 0 for a node's own observer.
	Subscriber int    `json:"subscriber,omitempty"`
	Round      uint64 `json:"round"`
	// SkippedCount is the number of rounds between the header's previous round and Round.
	SkippedCount uint64 `json:"skipped_count,omitempty"`
	Hash         Digest `json:"hash,omitempty"`
	// Verification is the time that decoding and verifying took.
	Verification time.Duration `json:"verification_ns,omitempty"`
	// Error is set if verification failed.
	Error string `json:"error,omitempty"`
}

// UnknownNode is the node of an event whose client chose among several.
const UnknownNode = -1

// Read is a request for one pair's newest result. Its stamp is the scheduled start. A probe goes
// to a given node; the other reads go through the SDK, which fails over, and have UnknownNode and no Hash.
type Read struct {
	Stamp
	// Reader counts from 1 for the clients of the load.
	Reader int `json:"reader,omitempty"`
	// IsFromGenesis marks the read of a new client after the run.
	IsFromGenesis bool          `json:"is_from_genesis,omitempty"`
	Latency       time.Duration `json:"latency_ns"`
	Pair          int           `json:"pair"`
	Round         uint64        `json:"round,omitempty"`
	Hash          Digest        `json:"hash,omitempty"`
	Price         chain.Price   `json:"price,omitzero"`
	Error         string        `json:"error,omitempty"`
}

// Violation is a broken invariant.
type Violation struct {
	Invariant string `json:"invariant"`
	Round     uint64 `json:"round"`
	Detail    string `json:"detail"`
}

// Audit is a round as a client fetched it after the run. It stands in for the reveals, which are
// too large to keep, with the outcome of recomputing the round from them.
type Audit struct {
	Node   int            `json:"node"`
	Header chain.Header   `json:"header"`
	Prices []chain.Price  `json:"prices"`
	Bounds []chain.Bounds `json:"bounds"`
	// Unpriced holds, by pair, the other fields of the results without a firm price.
	Unpriced map[int]UnpricedResult `json:"unpriced,omitempty"`
	// IsUncertified marks the base of a restart that a node streamed without a certificate of its own.
	IsUncertified bool `json:"is_uncertified,omitempty"`
	// Commits holds the seal's commits by member index, and "" for a member without one. It is nil
	// if no node served the reveals.
	Commits    []Digest    `json:"commits"`
	Violations []Violation `json:"violations,omitempty"`
}

// UnpricedResult is what a result without a firm price has besides its bounds.
type UnpricedResult struct {
	Estimate        chain.Price  `json:"estimate,omitzero"`
	Reason          chain.Reason `json:"reason,omitzero"`
	LastPricedRound uint64       `json:"last_priced_round,omitzero"`
}

// NewAudit returns the record of round, as node served it, without the outcome of any check.
func NewAudit(node int, round *chain.Round) *Audit {
	audit := &Audit{Node: node, Header: round.Header, Unpriced: map[int]UnpricedResult{}, IsUncertified: !round.IsCertified()}
	for pair, result := range round.Results {
		audit.Prices, audit.Bounds = append(audit.Prices, result.Price), append(audit.Bounds, result.Bounds)
		if !result.IsPriced() {
			audit.Unpriced[pair] = UnpricedResult{result.Estimate, result.Reason, result.LastPricedRound}
		}
	}
	return audit
}

// ListResults returns the results without Low, High and CountedWeight. a must have as many Bounds as Prices.
func (a *Audit) ListResults() []chain.Result {
	results := make([]chain.Result, len(a.Prices))
	for pair, price := range a.Prices {
		unpriced := a.Unpriced[pair]
		results[pair] = chain.Result{Price: price, Bounds: a.Bounds[pair], Reason: unpriced.Reason,
			LastPricedRound: unpriced.LastPricedRound}
		if a.Header.FormatVersion != chain.Format1 {
			results[pair].Estimate = max(price, unpriced.Estimate)
		}
	}
	return results
}

// Absence is a node's answer, after the run, that a round is skipped or unknown.
type Absence struct {
	Node  int    `json:"node"`
	Round uint64 `json:"round"`
	Code  string `json:"code"`
}

// Remargin is a round that the liquidation engine used, or the error that stopped the engine.
type Remargin struct {
	Round    uint64        `json:"round"`
	Duration time.Duration `json:"duration_ns"`
	// Liquidated is the result of DigestAccounts.
	Liquidated Digest `json:"liquidated"`
	Error      string `json:"error,omitempty"`
}

// DigestAccounts abbreviates a list of account indexes.
func DigestAccounts(indexes []int) Digest {
	var encoded []byte
	for _, index := range indexes {
		encoded = binary.AppendUvarint(encoded, uint64(index))
	}
	return NewDigest(sha256.Sum256(encoded))
}

// Evidence is a proof of equivocation that a node served.
type Evidence struct {
	Node          int        `json:"node"`
	CommitteeHash chain.Hash `json:"committee_hash"`
	Height        uint64     `json:"height"`
	Member        int        `json:"member_index"`
	// Error is set if the proof does not verify.
	Error string `json:"error,omitempty"`
}

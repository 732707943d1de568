// Package signer keeps a member's key and write-ahead log outside its nodes. The Server grants one node at a time a Session,
// and signs only statements that it has parsed and that conflict with no earlier one. docs/guides/signer.md has the rules.
package signer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pico-markets/oracle/chain"
)

// Each request is an HTTP POST to one of these paths. All but the first name their session in sessionHeader.
const (
	pathHeartbeat = "/v1/heartbeat"
	pathSign      = "/v1/sign"
	pathSignShare = "/v1/sign-share"
	pathReserve   = "/v1/reserve"
	pathReadFile  = "/v1/file/read"
	pathWriteFile = "/v1/file/write"
	pathReadLog   = "/v1/log/read"
	pathAppendLog = "/v1/log/append"
	pathResetLog  = "/v1/log/reset"
	pathAddChunks = "/v1/log/chunks"
	sessionHeader = "Oracle-Session"
	// logLossHeader has the reason for which the log is lost, and logUnreadableHeader is set if that is a read error.
	logLossHeader       = "Oracle-Log-Loss"
	logUnreadableHeader = "Oracle-Log-Unreadable"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// takeoverHeartbeatInterval is that of a standby whose active node is unhealthy.
	takeoverHeartbeatInterval = 20 * time.Millisecond
	// leaseTimeout without a heartbeat lets another node take over.
	leaseTimeout = 750 * time.Millisecond
	// heartbeatTimeout without an answer ends a session at its node.
	heartbeatTimeout = 1500 * time.Millisecond
	// startDelay precedes a signer's first session. By then, every running node has ended its session with the previous process.
	startDelay = heartbeatTimeout + 5*heartbeatInterval
	// connectTimeout is how long a new session counts as healthy, while its node connects to the peers.
	connectTimeout = 3 * time.Second
	// requestTimeout bounds a request that waits for the signer's disk.
	requestTimeout = 10 * time.Second
)

const (
	// maxMessageBytes bounds every body but those of the log and the files.
	maxMessageBytes = 2 << 10
	// maxLogBytes bounds the log, counting recordOverheadBytes more for each record.
	maxLogBytes         = 256 << 20
	recordOverheadBytes = 64
)

// ErrSessionEnded is wrapped by every error of a Session. The node must discard what it has not sent, and acquire a new one.
var ErrSessionEnded = errors.New("the signer session has ended")

// Health is what a node reports about itself.
type Health struct {
	// IsHealthy means that the node follows the chain, and is connected to a quorum.
	IsHealthy bool `json:"is_healthy"`
	// CanTakeOver means that a quorum has answered this standby since it has learned that the active node is unhealthy.
	CanTakeOver bool `json:"can_take_over"`
}

// heartbeat renews a session, or asks for one.
type heartbeat struct {
	NetworkID chain.Hash      `json:"network_id"`
	PublicKey chain.MemberKey `json:"public_key"`
	// Node is the sender's advertised address. Without it, the request only reads the state.
	Node string `json:"node"`
	// SessionID is 0 from a standby.
	SessionID uint64 `json:"session_id"`
	Health
	// IsClosing ends the session.
	IsClosing bool `json:"is_closing"`
}

// LeaseState answers a heartbeat. Nodes are named by their advertised addresses.
type LeaseState struct {
	// SessionID is 0 unless the sender is the active node.
	SessionID uint64 `json:"session_id"`
	// ActiveNode is empty if no node has sent a heartbeat of the current session within the lease timeout.
	ActiveNode      string `json:"active_node"`
	IsActiveHealthy bool   `json:"is_active_healthy"`
	// StandbyNode is empty unless a healthy standby has sent a heartbeat within the lease timeout.
	StandbyNode string `json:"standby_node"`
}

func appendRecords(data []byte, records [][]byte) []byte {
	data = slices.Grow(data, measureRecords(records))
	for _, record := range records {
		data = protowire.AppendBytes(data, record)
	}
	return data
}

// decodeRecords returns slices of data.
func decodeRecords(data []byte) (records [][]byte, err error) {
	for len(data) > 0 {
		record, length := protowire.ConsumeBytes(data)
		if length < 0 {
			return nil, fmt.Errorf("log record %d: %w", len(records), protowire.ParseError(length))
		}
		if len(records) == maxLogBytes/recordOverheadBytes {
			return nil, fmt.Errorf("the request has more than %d log records", len(records))
		}
		records, data = append(records, record), data[length:]
	}
	return records, nil
}

// measureRecords returns the size that counts against maxLogBytes.
func measureRecords(records [][]byte) (size int) {
	for _, record := range records {
		size += len(record) + recordOverheadBytes
	}
	return size
}

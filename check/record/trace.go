package record

import (
	"encoding/hex"
	"time"

	"github.com/pico-markets/oracle/check/proof"
)

// Stamp places an observation at a node, and on its host's clock.
type Stamp struct {
	// Node is an index into Setup.Nodes.
	Node int `json:"node"`
	// At counts from the genesis time.
	At time.Duration `json:"at_ns"`
}

// NewStamp returns the current time.
func NewStamp(node int, genesisTime time.Time) Stamp {
	return Stamp{node, time.Since(genesisTime).Truncate(TimeResolution)}
}

// GetStamp gives generic code the stamp of any type that embeds one.
func (s *Stamp) GetStamp() *Stamp { return s }

// Digest is the first 8 bytes of a hash, in hex.
type Digest string

// NewDigest abbreviates hash.
func NewDigest(hash [32]byte) Digest { return Digest(hex.EncodeToString(hash[:8])) }

// Report is a report that a member logged, as a hook inside the member traced it. Its stamp is the instant of sampling.
type Report struct {
	Stamp
	Height uint64 `json:"height"`
	Round  uint64 `json:"round"`
	Commit Digest `json:"commit"`
	// Abstentions is a bitmap over the pairs. It is empty if the member abstained on none.
	Abstentions proof.Bytes `json:"abstentions,omitempty"`
}

// The kinds of Step that package verify checks. A trace may hold others.
const (
	// StepFreeze is the end of a member's wait for the entries of Height. Its detail is the reason.
	StepFreeze = "freeze"
	// StepRelease is the first message, of any type, that holds the salt of the report for the seal at Height.
	StepRelease = "release"
	// StepFinalize is a member's vote whose quorum releases the reveals.
	// Its detail is the view of a finalize vote on a seal, or "close" and the seal hash.
	StepFinalize = "finalize"
)

// FreezeAnnounced is the detail of a freeze in which the member adopted the sets that others had announced.
const FreezeAnnounced = "announced"

// Step is one protocol step of a validator, as a hook inside the validator traced it.
type Step struct {
	Stamp
	Height uint64 `json:"height"`
	Kind   string `json:"kind"`
	Detail string `json:"detail,omitempty"`
	// Incarnation is set for StepFinalize and StepRelease.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// Received, at a freeze, holds the members whose entries had reached the validator, from them or from an honest node.
	Received proof.Bytes `json:"received,omitempty"`
}

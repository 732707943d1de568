package schema

import "github.com/pico-markets/oracle/chain"

// Status describes one node. Nothing in it is certified.
type Status struct {
	State string `json:"state"`
	// LatestRound and LatestTimestampMs are 0 before the first round.
	LatestRound       uint64 `json:"latest_round"`
	LatestTimestampMs int64  `json:"latest_timestamp_ms"`
	Stale             bool   `json:"stale"`
	// ConnectedWeight and ClockOffsetMs are 0 at a gateway.
	ConnectedWeight uint64 `json:"connected_weight"`
	TotalWeight     uint64 `json:"total_weight"`
	ClockOffsetMs   int64  `json:"clock_offset_ms"`
	TimeMs          int64  `json:"time_ms"`
	// CommitteeHash is the committee of the next round.
	CommitteeHash  chain.Hash `json:"committee_hash"`
	NetworkID      chain.Hash `json:"network_id"`
	NetworkName    string     `json:"network_name"`
	GenesisTimeMs  int64      `json:"genesis_time_ms"`
	PeriodMs       int64      `json:"period_ms"`
	MaxClockSkewMs int64      `json:"max_clock_skew_ms"`

	// Role is RoleValidator or RoleGateway.
	Role    string `json:"role"`
	Release string `json:"release"`
	// ProtocolVersion is that of a validator's peer protocol.
	ProtocolVersion uint16 `json:"protocol_version,omitzero"`
	// PublicKey is a validator's key, which identifies it in every committee.
	PublicKey chain.MemberKey `json:"public_key,omitzero"`
	// MemberName is empty unless this node is in the committee of the next round.
	MemberName string `json:"member_name,omitzero"`
	// Counted reports whether this node's reveal counted in the latest round. It is nil if the node
	// was not a member of that round's committee.
	Counted *bool `json:"counted,omitempty"`
	// WaitReason says why this node does not vote, or why a gateway is syncing.
	WaitReason   string `json:"wait_reason,omitzero"`
	QuorumWeight uint64 `json:"quorum_weight"`
	// NeededWeight is the weight that must still connect for a quorum. It is 0, and MissingMembers
	// is empty, if the connections are unknown.
	NeededWeight   uint64         `json:"needed_weight"`
	MissingMembers []string       `json:"missing_members"`
	Members        []MemberStatus `json:"members"`
	// ConnectionsAgeMs is the time since a validator reported the connections that a gateway relays.
	ConnectionsAgeMs int64 `json:"connections_age_ms,omitzero"`
	// UnwrittenRound follows LatestRound. It is a certified round that the node is still writing, or 0.
	UnwrittenRound uint64 `json:"unwritten_round,omitzero"`
	// HasUnreadableRounds means that a read error at the node's start hid stored rounds after LatestRound.
	HasUnreadableRounds bool `json:"has_unreadable_rounds,omitzero"`
	// HasDamagedRounds means that the node has found damaged stored rounds, and has not replaced them yet.
	HasDamagedRounds bool `json:"has_damaged_rounds,omitzero"`
	// IsWritingCommittee means that the write of a committee, which delays later rounds, has not returned.
	// It is nil from a release that reports no unfinished write.
	IsWritingCommittee *bool `json:"is_writing_committee,omitzero"`
	// ForkRound is the lowest round of an unresolved fork, or 0.
	ForkRound uint64 `json:"fork_round,omitzero"`
	// LastOrphanRound is the highest certified round that this node holds and a restart has dropped from the chain, or 0.
	LastOrphanRound uint64 `json:"last_orphan_round,omitzero"`
	// ProposalCount is that of /v1/proposals.
	ProposalCount int `json:"proposal_count,omitzero"`
	RestartStatus
	// Signer is nil unless a validator has a separate signer.
	Signer *SignerStatus `json:"signer,omitempty"`
}

// The values of SignerStatus.Role.
const (
	SignerRoleActive  = "active"
	SignerRoleStandby = "standby"
)

// SignerStatus is a validator's view of its separate signer.
type SignerStatus struct {
	Role string `json:"role"`
	// IsReachable means that the signer has answered the last heartbeat. Otherwise the other flags are false.
	IsReachable bool `json:"is_reachable"`
	// IsActiveHealthy means that this or another node holds the signer's session, and can take part in rounds.
	IsActiveHealthy bool `json:"is_active_healthy"`
	// HasStandby means that this or another node is ready to take over.
	HasStandby bool `json:"has_standby"`
}

// RestartStatus is the part of Status that describes restarts. A gateway sets only Incarnation.
type RestartStatus struct {
	// Incarnation is the round of the newest restart, or 0.
	Incarnation uint64 `json:"incarnation"`
	// RestartRound is the round of the restart in progress, or 0.
	RestartRound uint64 `json:"restart_round,omitzero"`
	// FenceRound is the last round that an earlier process of this key may have signed. IsFenced means that it covers the open one.
	FenceRound uint64 `json:"fence_round,omitzero"`
	IsFenced   bool   `json:"is_fenced,omitzero"`
	// LostThroughRound is the last round in which a lost log may have held votes. It is 0 once the chain has passed it.
	LostThroughRound uint64 `json:"lost_through_round,omitzero"`
	// NeedsDataLossAcceptance means that this member takes no part in a restart without `oracle accept-data-loss`.
	NeedsDataLossAcceptance bool `json:"needs_data_loss_acceptance,omitzero"`
}

// The values of Status.Role.
const (
	RoleValidator = "validator"
	RoleGateway   = "gateway"
)

// The values of MemberStatus.Connection.
const (
	ConnectionSelf         = "self"
	ConnectionConnected    = "connected"
	ConnectionDisconnected = "disconnected"
	ConnectionUnknown      = "unknown"
)

// MemberStatus is one node's view of a member of the next round's committee.
type MemberStatus struct {
	Name       string `json:"name"`
	Weight     uint64 `json:"weight"`
	Connection string `json:"connection"`
	// LastAnswerMs is 0, and Release empty, if the member has not answered since this node started.
	LastAnswerMs int64 `json:"last_answer_ms,omitzero"`
	// Release is the member's own claim.
	Release string `json:"release,omitzero"`
	// RefusedVersion is the peer protocol of a member that is refused for it.
	RefusedVersion uint16 `json:"refused_version,omitzero"`
	// Counted reports whether the member's reveal counted in the latest round.
	Counted bool `json:"counted"`
}

// MemberStats summarizes one member over the rounds in which it was in the committee.
type MemberStats struct {
	Name      string          `json:"name"`
	PublicKey chain.MemberKey `json:"public_key"`
	// Weight is the member's weight in its newest round of the range.
	Weight          uint64 `json:"weight"`
	Rounds          int    `json:"rounds"`
	MissedCommits   int    `json:"missed_commits"`
	WithheldReveals int    `json:"withheld_reveals"`
	// The remaining fields count (round, pair) reports, in the rounds that have a transcript.
	ReportedPrices int `json:"reported_prices"`
	Abstentions    int `json:"abstentions"`
	// Repeats equal the previous published price. UnchangedPrices equal the member's own previous report.
	Repeats         int `json:"repeats"`
	UnchangedPrices int `json:"unchanged_prices"`
	// The deviations are absolute, from the published median.
	MeanDeviationBps float64 `json:"mean_deviation_bps"`
	MaxDeviationBps  float64 `json:"max_deviation_bps"`
}

// StatsReport covers the published rounds from From to To.
type StatsReport struct {
	From            uint64        `json:"from"`
	To              uint64        `json:"to"`
	RoundCount      int           `json:"round_count"`
	TranscriptCount int           `json:"transcript_count"`
	Members         []MemberStats `json:"members"`
}

// EvidenceList holds proofs of equivocation, by increasing height.
type EvidenceList struct {
	Evidence []*chain.Evidence `json:"evidence"`
}

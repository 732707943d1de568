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

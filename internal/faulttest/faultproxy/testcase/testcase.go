// Package testcase defines the JSON between the faulty endpoint's test and its runners, one for each SDK.
// A runner executes all reads of a Case concurrently, each on a new client, and gives up on one after
// three request timeouts.
package testcase

import "time"

// MaxMemoryBytes bounds the peak resident memory of a runner.
const MaxMemoryBytes = 256_000_000

// Case is a runner's standard input. Genesis and Checkpoint are the contents of those files.
type Case struct {
	Genesis          string   `json:"genesis"`
	NetworkID        string   `json:"network_id"`
	Checkpoint       string   `json:"checkpoint"`
	NowMs            int64    `json:"now_ms"`
	RequestTimeoutMs int64    `json:"request_timeout_ms"`
	Endpoints        []string `json:"endpoints"`
	Reads            []Read   `json:"reads"`
}

// GetRequestTimeout converts RequestTimeoutMs.
func (c *Case) GetRequestTimeout() time.Duration {
	return time.Duration(c.RequestTimeoutMs) * time.Millisecond
}

// Read names a method of the SDK with its arguments, or "view", "subscribe" or "gateway".
type Read struct {
	Method   string `json:"method"`
	Pair     string `json:"pair,omitzero"`
	Round    uint64 `json:"round,omitzero"`
	Limit    int    `json:"limit,omitzero"`
	TimeMs   int64  `json:"time_ms,omitzero"`
	FromMs   int64  `json:"from_ms,omitzero"`
	ToMs     int64  `json:"to_ms,omitzero"`
	WindowMs int64  `json:"window_ms,omitzero"`
}

// Report is a runner's standard output. It has no outcomes if the runner gave up because of its memory.
type Report struct {
	PeakMemoryBytes uint64    `json:"peak_memory_bytes"`
	Outcomes        []Outcome `json:"outcomes"`
}

// Outcome is the result of one Read.
type Outcome struct {
	// Code is "ok", an error code of the SDKs, "timeout" or "error".
	Code string `json:"code"`
	// Value is "ROUND:PRICE", or "COVERED_MS:AVERAGE", or "PAIR=STATUS,..." without the delisted pairs.
	Value      string `json:"value"`
	Message    string `json:"message,omitzero"`
	DurationMs int64  `json:"duration_ms"`
}

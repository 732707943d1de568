package schema

import "fmt"

// The error codes.
const (
	CodeBadRequest       = "bad_request"
	CodeNotFound         = "not_found"
	CodeMethodNotAllowed = "method_not_allowed"
	CodeNotPublished     = "not_published"
	CodeUnknownPair      = "unknown_pair"
	CodeNeverPriced      = "never_priced"
	CodeBeforeFirstRound = "before_first_round"
	CodeFork             = "fork"
	CodeSkipped          = "skipped"
	CodeUnknown          = "unknown"
	CodePruned           = "pruned"
	CodeDelisted         = "delisted"
	CodeNoRound          = "no_round"
	CodeSyncing          = "syncing"
	CodeBehind           = "behind"
	CodeStale            = "stale"
	CodeOverloaded       = "overloaded"
	CodeUnavailable      = "unavailable"
)

// StaleHeader is "true" or "false" in a binary response for the latest value.
const StaleHeader = "Oracle-Stale"

// Error is a refusal by a node.
type Error struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	// NextRound is the first published round after a skipped or unknown one, or the node's first round after a pruned one.
	NextRound uint64 `json:"next_round,omitzero"`
}

// Error quotes both fields, because a client receives them from an untrusted node.
func (e *Error) Error() string { return fmt.Sprintf("code %.40q: %.300q", e.Code, e.Message) }

// ErrorResponse is the body of every response with a 4xx or 5xx status.
type ErrorResponse struct {
	Error *Error `json:"error"`
}

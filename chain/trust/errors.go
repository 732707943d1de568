package trust

import (
	"errors"
	"fmt"

	"github.com/pico-markets/oracle/chain"
)

// The causes of a refused answer. Test them with errors.Is.
var (
	// ErrUnverifiable is a malformed, forged or replayed answer, or one from another network.
	ErrUnverifiable = errors.New("unverifiable answer")
	// ErrUnavailable means that a source is unreachable, behind, overloaded or refuses the request.
	ErrUnavailable = errors.New("unavailable")
	// ErrNotPublished means that a source does not have the round yet.
	ErrNotPublished = errors.New("not published")
	// ErrPruned means that a source no longer has the data.
	ErrPruned = errors.New("pruned")
	// ErrRetired means that a header rests only on the certificate of a committee that has handed over.
	ErrRetired = fmt.Errorf("%w: its committee has retired", ErrUnverifiable)
	// ErrCheckpointExpired means that the root of trust, a checkpoint or the genesis file, is too old.
	ErrCheckpointExpired = errors.New("checkpoint has expired")
	// ErrFork matches a *ForkError.
	ErrFork = errors.New("fork")
	// ErrTruncated matches a *TruncatedError.
	ErrTruncated = errors.New("truncated")
)

// ForkError holds two final rounds that no chain can contain together: more than a third of a
// committee's weight has signed both. A reader cannot tell which branch is right, so it stops.
type ForkError struct {
	// Trusted was verified first. Its certificate is zero if it came from a checkpoint file of format 1 or from the caller.
	Trusted     chain.CertifiedHeader
	Conflicting chain.CertifiedHeader
	// Proof shows another header in place of the lower one, in the history of the higher one. It is nil if the headers suffice.
	Proof *chain.HistoryProof
	// File holds all three, if the reader has a checkpoint file.
	File string
}

func (e *ForkError) Error() string {
	cause := chain.CheckSameChain(&e.Trusted.Header, &e.Conflicting.Header)
	if cause == nil {
		cause = fmt.Errorf("rounds %d and %d are on different branches", e.Trusted.Round, e.Conflicting.Round)
	}
	message := fmt.Sprintf("the network has forked: %v", cause)
	if e.File != "" {
		message += fmt.Sprintf("; both certificates are in %s, and reads fail until that file is moved away", e.File)
	}
	return message
}

// Unwrap returns ErrFork and ErrUnverifiable.
func (e *ForkError) Unwrap() []error { return []error{ErrFork, ErrUnverifiable} }

// TruncatedError means that a certified restart has dropped rounds that the reader had verified.
type TruncatedError struct {
	// BaseRound is the last round that the chain has kept.
	BaseRound uint64 `json:"base_round"`
	// Restart is the round number of the restart. The rounds between BaseRound and Restart are unknown.
	Restart uint64 `json:"restart"`
	// LostRound is the newest dropped round that the reader had verified.
	LostRound uint64 `json:"lost_round"`
}

func (e *TruncatedError) Error() string {
	return fmt.Sprintf("restart %d has truncated the history after round %d, so the verified round %d is no longer in the chain",
		e.Restart, e.BaseRound, e.LostRound)
}

// Unwrap returns ErrTruncated.
func (e *TruncatedError) Unwrap() error { return ErrTruncated }

// MarkUnverifiable classifies the error of a failed check. It passes nil and chain.ErrUnsupportedFormat through.
func MarkUnverifiable(err error) error {
	if err == nil || errors.Is(err, chain.ErrUnsupportedFormat) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnverifiable, err)
}

// NewUnverifiableError formats an error that matches ErrUnverifiable.
func NewUnverifiableError(format string, arguments ...any) error {
	return MarkUnverifiable(fmt.Errorf(format, arguments...))
}

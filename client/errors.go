package client

import (
	"errors"
	"fmt"
	"time"
)

// Errors to test with errors.Is. When every endpoint fails, the error matches each endpoint's cause.
var (
	// ErrNoPrice matches a *NoPriceError.
	ErrNoPrice = errors.New("no_price")
	// ErrStale matches a *StaleError.
	ErrStale = errors.New("stale")
	// ErrSkipped matches a *SkippedError.
	ErrSkipped = errors.New("skipped")
	// ErrNotListed means that the round's committee does not list the pair.
	ErrNotListed = errors.New("not listed")
	// ErrDelisted also matches ErrNotListed, and adds that an earlier committee listed the pair.
	ErrDelisted = fmt.Errorf("delisted (%w any more)", ErrNotListed)
	// ErrUnverifiable is a malformed, forged or replayed answer, or one from another network.
	ErrUnverifiable = errors.New("unverifiable answer")
	// ErrNotPublished means that an endpoint does not have the round yet.
	ErrNotPublished = errors.New("not published")
	// ErrPruned means that an endpoint no longer has the data.
	ErrPruned = errors.New("pruned")
	// ErrUnavailable means that an endpoint is unreachable, behind, overloaded or refuses the request.
	ErrUnavailable = errors.New("unavailable")
	// ErrCheckpointExpired means that the checkpoint is older than Options.MaxCheckpointAge.
	ErrCheckpointExpired = errors.New("checkpoint has expired")
)

// NoPriceError is the certified result that too few members priced a pair.
type NoPriceError struct {
	Pair        string
	Round       uint64
	TimestampMs int64
}

func (e *NoPriceError) Error() string {
	return fmt.Sprintf("%s is no_price in round %d", e.Pair, e.Round)
}

// Unwrap returns ErrNoPrice.
func (e *NoPriceError) Unwrap() error { return ErrNoPrice }

// StaleError carries a verified value that is older than two periods plus the tolerated clock skew.
type StaleError struct {
	Round uint64
	Age   time.Duration
	// Snapshot is set by the methods that return a snapshot, and Price by those that return a price.
	Snapshot *Snapshot
	Price    *Price
}

func (e *StaleError) Error() string {
	return fmt.Sprintf("round %d is stale: its timestamp is %s old", e.Round, e.Age)
}

// Unwrap returns ErrStale.
func (e *StaleError) Unwrap() error { return ErrStale }

// SkippedError means that the certified header of NextRound proves that Round was never published.
type SkippedError struct{ Round, NextRound uint64 }

func (e *SkippedError) Error() string {
	return fmt.Sprintf("round %d was skipped: the next published round is %d", e.Round, e.NextRound)
}

// Unwrap returns ErrSkipped.
func (e *SkippedError) Unwrap() error { return ErrSkipped }

// markUnverifiable classifies the error of a failed check, and passes nil through.
func markUnverifiable(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrUnverifiable, err)
}

func newUnverifiableError(format string, arguments ...any) error {
	return markUnverifiable(fmt.Errorf(format, arguments...))
}

package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// Errors to test with errors.Is. When every endpoint fails, the error matches each endpoint's cause.
var (
	// ErrNoPrice matches a *NoPriceError.
	ErrNoPrice = errors.New("no_price")
	// ErrStale matches a *StaleError.
	ErrStale = errors.New("stale")
	// ErrFuture matches a *StaleError whose round lies in the future of the local clock, which
	// therefore cannot tell the age of any price.
	ErrFuture = errors.New("the local clock is behind")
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
	// ErrCheckpointExpired means that the root of trust, a checkpoint or the genesis file, is older
	// than Options.MaxCheckpointAge.
	ErrCheckpointExpired = errors.New("checkpoint has expired")
	// ErrFork matches a *ForkError.
	ErrFork = errors.New("fork")
	// ErrBeforeFirstRound means that a time precedes the first published round.
	ErrBeforeFirstRound = errors.New("before the first round")
	// ErrIncomplete matches a *GapError.
	ErrIncomplete = errors.New("incomplete")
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

// StaleError carries a verified value that is older than two periods plus the tolerated clock skew,
// or that lies more than one period plus that skew in the future.
type StaleError struct {
	Round uint64
	// Age is negative for a round in the future.
	Age time.Duration
	// Price is set by the methods that return a price, if the round has one, and Snapshot by those that have a whole round.
	Snapshot *Snapshot
	Price    *Price
}

func (e *StaleError) Error() string {
	if e.Age < 0 {
		return fmt.Sprintf("round %d lies %s in the future: %s, so the age of its prices is unknown", e.Round, -e.Age, ErrFuture)
	}
	return fmt.Sprintf("round %d is stale: its prices are %s old", e.Round, e.Age)
}

// Unwrap returns ErrStale.
func (e *StaleError) Unwrap() error { return ErrStale }

// Is reports whether target is ErrFuture and the round lies in the future.
func (e *StaleError) Is(target error) bool { return target == ErrFuture && e.Age < 0 }

// ForkError holds two final rounds that no chain can contain together: more than a third of a
// committee's weight has signed both. The client cannot tell which branch is right, so it stops.
type ForkError struct {
	// Trusted was verified first. Its certificate is zero if it came from a checkpoint file of
	// format 1 or from the caller of SubscribeAfter.
	Trusted     chain.CertifiedHeader
	Conflicting chain.CertifiedHeader
	// File holds both, if the client has a checkpoint file.
	File string
}

func (e *ForkError) Error() string {
	message := fmt.Sprintf("the network has forked: %v", chain.CheckSameChain(&e.Trusted.Header, &e.Conflicting.Header))
	if e.File != "" {
		message += fmt.Sprintf("; both certificates are in %s, and reads fail until that file is moved away", e.File)
	}
	return message
}

// Unwrap returns ErrFork and ErrUnverifiable.
func (e *ForkError) Unwrap() []error { return []error{ErrFork, ErrUnverifiable} }

// GapError carries an average whose window the pair's prices do not cover entirely.
type GapError struct{ Average *chain.Average }

func (e *GapError) Error() string {
	a := e.Average
	return fmt.Sprintf("the average of %s is incomplete: prices cover %s of %s, and the first of %d gaps is %s",
		a.Pair, convertMs(a.CoveredMs), convertMs(a.ToMs-a.FromMs), len(a.Gaps), a.Gaps[0].Reason)
}

// Unwrap returns ErrIncomplete.
func (e *GapError) Unwrap() error { return ErrIncomplete }

func convertMs(milliseconds int64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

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

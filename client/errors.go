package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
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
	ErrUnverifiable = trust.ErrUnverifiable
	// ErrNotPublished means that an endpoint does not have the round yet.
	ErrNotPublished = trust.ErrNotPublished
	// ErrPruned means that an endpoint no longer has the data.
	ErrPruned = trust.ErrPruned
	// ErrUnavailable means that an endpoint is unreachable, behind, overloaded or refuses the request.
	ErrUnavailable = trust.ErrUnavailable
	// ErrCheckpointExpired means that the root of trust, a checkpoint or the genesis file, is older
	// than Options.MaxCheckpointAge.
	ErrCheckpointExpired = trust.ErrCheckpointExpired
	// ErrFork matches a *ForkError.
	ErrFork = trust.ErrFork
	// ErrBeforeFirstRound means that a time precedes the first published round.
	ErrBeforeFirstRound = errors.New("before the first round")
	// ErrIncomplete matches a *GapError.
	ErrIncomplete = errors.New("incomplete")
	// ErrUnknown matches an *UnknownError.
	ErrUnknown = errors.New("unknown")
	// ErrTruncated matches a *TruncatedError.
	ErrTruncated = trust.ErrTruncated
	// ErrUnsupportedFormat means that an endpoint or a file has a newer format than this release reads.
	ErrUnsupportedFormat = chain.ErrUnsupportedFormat
)

// NoPriceError is the certified result that a pair has no firm price, or none within the limits of GetPriceWithin.
type NoPriceError struct {
	Pair        string
	Round       uint64
	TimestampMs int64
	// The remaining fields are as in Result.
	Bounds
	Reason          chain.Reason
	LastPricedRound uint64
}

func (e *NoPriceError) Error() string {
	message := fmt.Sprintf("%s is no_price in round %d", e.Pair, e.Round)
	if e.Reason != 0 {
		message += ": " + e.Reason.String()
	}
	return message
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

// ForkError holds two final rounds that no chain can contain together. The client cannot tell which branch is right, so it stops.
type ForkError = trust.ForkError

// TruncatedError means that a certified restart has dropped rounds that the client had verified.
type TruncatedError = trust.TruncatedError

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

// UnknownError means that Round may have been certified before a restart, but that the chain proves no result for it.
type UnknownError struct {
	Round uint64
	// NextRound is the first published round after the restart. It is 0 up to the restart's uncertified base.
	NextRound uint64
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("round %d is unknown: the network has restarted without its certificate", e.Round)
}

// Unwrap returns ErrUnknown.
func (e *UnknownError) Unwrap() error { return ErrUnknown }

// checkRound returns why first, the first published round from round on, is no answer for round, or nil.
// An uncertified header proves no gap, because a rival may have been certified for an earlier round.
func checkRound(round uint64, first verifiedRound) error {
	switch header := first.getHeader(); {
	case header.IsUnknown(round):
		return &UnknownError{round, header.Round}
	case !first.hasCertificate():
		return &UnknownError{Round: round}
	case header.Round != round:
		return &SkippedError{round, header.Round}
	}
	return nil
}

package liveness

import (
	"fmt"
	"slices"
)

// State says how a source's quote counts, or why it does not. Its text form is the name in docs/sources.md.
type State uint8

// The states of a quote. A source is StateLive, StateFailed, StateExpired, StateUnchanged, StateFrozen or StateClosed.
const (
	// StateNone is the absence of a reason to drop or exclude a quote.
	StateNone State = iota
	// StateLive votes, and shows that the pair's market is active.
	StateLive
	// StateQuiet votes. Its source is live, but it has not changed since it was first seen, or for a long time.
	StateQuiet
	// StateOverdue has been constant for much longer than usual, or its stream lags. It can only confirm an undisputed price.
	StateOverdue
	// StateFrozen stopped changing together with many other quotes of its source, or has long been overdue.
	StateFrozen
	// StateSuperseded has not changed since another vendor moved away from it.
	StateSuperseded
	// StateUnchanged has not changed within max_unchanged, or its source has never been seen to change.
	StateUnchanged
	StateStaleTimestamp
	StateWideSpread
	StateClosed
	// StateHalted is a market in which the vendor matches no orders.
	StateHalted
	// StateFailed has no recent response, after a failed poll or a lost connection.
	StateFailed
	// StateExpired has no recent response.
	StateExpired
	StateUnlisted
	// StateNoMessage is a subscription that the vendor has neither served nor rejected.
	StateNoMessage
	// StateNoConversion means that the member has no price for the convert_via pair.
	StateNoConversion
	// StateRateMoved means that the convert_via rate has moved since the quote last changed.
	StateRateMoved

	// The quote was dropped from the last response or message.

	StateUnparsable
	StateNotPositive
	StateOutOfRange
	StateInvalidBook
	StateInvalidTimestamp
	StateDuplicate

	// StateCount is the length of an array that is indexed by State.
	StateCount
)

var stateNames = [StateCount]string{
	StateLive: "live", StateQuiet: "quiet", StateOverdue: "overdue", StateFrozen: "frozen", StateSuperseded: "superseded",
	StateUnchanged: "unchanged", StateStaleTimestamp: "stale_timestamp", StateWideSpread: "wide_spread", StateClosed: "closed",
	StateHalted: "halted", StateFailed: "failed", StateExpired: "expired", StateUnlisted: "unlisted", StateNoMessage: "no_message",
	StateNoConversion: "no_conversion", StateRateMoved: "rate_moved", StateUnparsable: "unparsable", StateNotPositive: "not_positive",
	StateOutOfRange: "out_of_range", StateInvalidBook: "invalid_book", StateInvalidTimestamp: "invalid_timestamp",
	StateDuplicate: "duplicate",
}

func (s State) String() string { return stateNames[s] }

// MarshalText implements encoding.TextMarshaler.
func (s State) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *State) UnmarshalText(text []byte) error {
	index := slices.Index(stateNames[:], string(text))
	if index < 0 {
		return fmt.Errorf("quote state is %.40q, expected one of %v", text, stateNames[StateLive:])
	}
	*s = State(index)
	return nil
}

// Outcome says whether a pair has a price, or why not.
type Outcome string

// The outcomes.
const (
	OutcomePriced Outcome = "priced"
	// OutcomeClosed is outside the pair's trading hours, and is no fault.
	OutcomeClosed Outcome = "closed"
	// OutcomeTooFewVendors has fewer than min_sources agreeing vendors.
	OutcomeTooFewVendors Outcome = "too_few_vendors"
	// OutcomeDisagreement has no majority, or only one that another vendor has superseded or disputed.
	OutcomeDisagreement Outcome = "disagreement"
	// OutcomeNoLiveQuote has no evidence that any of its quotes is current.
	OutcomeNoLiveQuote Outcome = "no_live_quote"
	// OutcomeWideSpread has books that agree, but on too wide a range of prices.
	OutcomeWideSpread Outcome = "wide_spread"
)

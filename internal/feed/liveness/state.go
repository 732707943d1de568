package liveness

import (
	"fmt"
	"slices"
)

// State says how a source's quote counts, or why it does not. Its text form is the name in docs/guides/sources.md.
type State uint8

// The states of a quote. A source is StateLive, StateFailed, StateExpired, StateUnchanged, StateFrozen or StateClosed.
const (
	// StateNone is the absence of a reason to drop or exclude a quote.
	StateNone State = iota
	// StateLive is evidence, and shows that the pair's market is active.
	StateLive
	// StateQuiet has a live source, but no new order since it was first seen, or for a long time.
	StateQuiet
	// StateOverdue has been constant for much longer than usual, or its stream lags. It can only confirm the bounds of a live quote.
	StateOverdue
	// StateFrozen stopped changing together with many other quotes of its source, or has long been overdue.
	StateFrozen
	// StateSuperseded is live, and widened by a move of another vendor since its last new order.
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
	// StateNoConversion means that the member has no bounds for the convert_via pair.
	StateNoConversion
	// StateRateMoved is live, and widened by a move of its convert_via rate since its last new order.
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
	// OutcomePriced has an estimate with narrow bounds.
	OutcomePriced Outcome = "priced"
	// OutcomeWideSpread has an estimate whose bounds are wide because the books are.
	OutcomeWideSpread Outcome = "wide_spread"
	// OutcomeDisagreement has an estimate whose bounds are wide because vendors differ, or have not all followed a move.
	OutcomeDisagreement Outcome = "disagreement"
	// OutcomeOldEvidence has an estimate with narrow bounds, whose evidence is too old for a firm price.
	OutcomeOldEvidence Outcome = "old_evidence"

	// OutcomeClosed is an abstention outside the pair's trading hours, and is no fault.
	OutcomeClosed Outcome = "closed"
	// OutcomeTooFewVendors is an abstention with evidence from fewer than min_sources vendors.
	OutcomeTooFewVendors Outcome = "too_few_vendors"
	// OutcomeNoLiveQuote is an abstention without evidence that any quote is current.
	OutcomeNoLiveQuote Outcome = "no_live_quote"
)

package feed

// State says how a source's quote counts, or why it does not.
type State string

// The states of a quote. A source is StateLive, StateFailed, StateExpired, StateUnchanged, StateFrozen or StateClosed.
const (
	// StateLive votes, and shows that the pair's market is moving.
	StateLive State = "live"
	// StateQuiet votes. Its source is live, but it has not changed since it was first seen, or for a long time.
	StateQuiet State = "quiet"
	// StateOverdue has been constant for much longer than usual. It can only confirm an undisputed live quote.
	StateOverdue State = "overdue"

	// StateFrozen stopped changing together with many other quotes of its source, or has long been overdue.
	StateFrozen State = "frozen"
	// StateUnchanged has not changed within max_unchanged, or its source has never been seen to change.
	StateUnchanged      State = "unchanged"
	StateStaleTimestamp State = "stale_timestamp"
	StateWideSpread     State = "wide_spread"
	StateClosed         State = "closed"
	// StateFailed has no recent response, after a failed poll or a lost connection.
	StateFailed State = "failed"
	// StateExpired has no recent response.
	StateExpired  State = "expired"
	StateUnlisted State = "unlisted"
	// StateNoMessage is a subscription that the vendor has neither served nor rejected.
	StateNoMessage State = "no_message"
	// StateNoConversion means that the member has no price for the convert_via pair.
	StateNoConversion State = "no_conversion"
	// StateRateMoved means that the convert_via rate has moved since the quote last changed.
	StateRateMoved State = "rate_moved"

	// The quote was dropped from the last response.

	StateUnparsable       State = "unparsable"
	StateNotPositive      State = "not_positive"
	StateOutOfRange       State = "out_of_range"
	StateInvalidBook      State = "invalid_book"
	StateInvalidTimestamp State = "invalid_timestamp"
	StateDuplicate        State = "duplicate"
)

var (
	dropReasons = []State{StateUnparsable, StateNotPositive, StateOutOfRange, StateInvalidTimestamp, StateDuplicate}
	allStates   = append([]State{
		StateLive, StateQuiet, StateOverdue, StateFrozen, StateUnchanged, StateStaleTimestamp, StateWideSpread, StateClosed,
		StateFailed, StateExpired, StateUnlisted, StateNoMessage, StateNoConversion, StateRateMoved, StateInvalidBook,
	}, dropReasons...)
)

// Outcome says whether a pair has a price, or why not.
type Outcome string

// The outcomes.
const (
	OutcomePriced Outcome = "priced"
	// OutcomeClosed is outside the pair's trading hours, and is no fault.
	OutcomeClosed Outcome = "closed"
	// OutcomeTooFewVendors has fewer than min_sources agreeing vendors.
	OutcomeTooFewVendors Outcome = "too_few_vendors"
	// OutcomeDisagreement has no majority, or only one that is older than the dissent.
	OutcomeDisagreement Outcome = "disagreement"
	// OutcomeNoLiveQuote has no evidence that any of its quotes is current.
	OutcomeNoLiveQuote Outcome = "no_live_quote"
)

package feed

import (
	"time"

	"github.com/pico-markets/oracle/internal/feed/liveness"
)

// State says how a quote counts, or why it does not.
type State = liveness.State

// Outcome says whether a pair has a price, or why not.
type Outcome = liveness.Outcome

// The states and outcomes that callers distinguish. Package liveness defines all of them.
const (
	StateLive           = liveness.StateLive
	StateFailed         = liveness.StateFailed
	StateStaleTimestamp = liveness.StateStaleTimestamp

	OutcomePriced        = liveness.OutcomePriced
	OutcomeClosed        = liveness.OutcomeClosed
	OutcomeTooFewVendors = liveness.OutcomeTooFewVendors
)

// instantOrigin is so early that the zero instant precedes every real one, also on a test's virtual clock.
var instantOrigin = time.Now().Add(-100 * 365 * 24 * time.Hour)

func toInstant(at time.Time) liveness.Instant { return liveness.Instant(at.Sub(instantOrigin)) }

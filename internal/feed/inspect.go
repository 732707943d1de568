package feed

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed/liveness"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const maxProbeInterval = 500 * time.Millisecond

// Inspection explains a sample. It holds quote values, so only the node's operator may see it.
type Inspection struct {
	// AgeMs is the time since the sample.
	AgeMs    int64          `json:"age_ms"`
	Sources  []SourceStatus `json:"sources"`
	Pairs    []PairStatus   `json:"pairs"`
	Warnings []string       `json:"warnings,omitempty"`
}

// SourceStatus is the result of a source's last poll, or the state of its connections.
type SourceStatus struct {
	Name  string `json:"name"`
	State State  `json:"state"`
	Error string `json:"error,omitempty"`
	// RetryInMs is the rest of the backoff after Error.
	RetryInMs   int64 `json:"retry_in_ms,omitempty"`
	SymbolCount int   `json:"symbol_count"`
	LatencyMs   int64 `json:"latency_ms"`
}

// PairStatus is the report of a pair, and its inputs.
type PairStatus struct {
	Pair string `json:"pair"`
	// Price is Estimate if Outcome is OutcomePriced, and otherwise chain.NoPrice.
	Price chain.Price `json:"price"`
	// Estimate, the bounds and EvidenceAgeMs are absent for an abstention.
	Estimate      chain.Price `json:"estimate"`
	LowerBound    chain.Price `json:"lower_bound"`
	UpperBound    chain.Price `json:"upper_bound"`
	EvidenceAgeMs *int64      `json:"evidence_age_ms"`
	Outcome       Outcome     `json:"outcome"`
	// SurvivedFailures is the number of vendors, whichever they are, whose outage leaves the pair an estimate.
	SurvivedFailures int `json:"survived_failures"`
	// DependsOn names the first source of each vendor whose outage alone takes the estimate away.
	DependsOn []string      `json:"depends_on,omitempty"`
	Quotes    []QuoteStatus `json:"quotes"`
}

func newPairStatus(pair string, report pairReport) PairStatus {
	status := PairStatus{
		Pair: pair, Estimate: report.estimate, Outcome: report.outcome,
		LowerBound: report.bounds.LowerBound(report.estimate), UpperBound: report.bounds.UpperBound(report.estimate),
	}
	if report.outcome == OutcomePriced {
		status.Price = report.estimate
	}
	if age, isKnown := report.bounds.Age.Duration(); isKnown && report.estimate != chain.NoPrice {
		status.EvidenceAgeMs = new(age.Milliseconds())
	}
	return status
}

// HasEstimate is false for an abstention.
func (s PairStatus) HasEstimate() bool { return s.Estimate != chain.NoPrice }

// QuoteStatus is one source's quote, after inversion and conversion.
type QuoteStatus struct {
	Source string      `json:"source"`
	Symbol string      `json:"symbol"`
	Price  chain.Price `json:"price"`
	State  State       `json:"state"`
	// AgeMs counts from the start of the poll that returned the quote, or from a stream's last confirmation.
	AgeMs *int64 `json:"age_ms"`
	// LastChangeMs is an upper bound on the time since the quote changed, and nil if it has not.
	LastChangeMs *int64 `json:"last_change_ms"`
}

// Inspect explains the last sample, for all pairs of SetPairs. Polls are timed for samples, so a
// view between two would show expired quotes. Without a recent sample, it shows the present.
func (f *Feed) Inspect() Inspection {
	f.mutex.Lock()
	now := time.Now()
	shown := f.lastSample.clone()
	if shown.plan == nil || now.Sub(shown.takenAt) > 2*f.schedule.period {
		f.takeSnapshot(shown, now, false)
		shown.fusePairs(shown.plan.listPairs())
	}
	inspection := Inspection{AgeMs: now.Sub(shown.takenAt).Milliseconds(), Sources: shown.sources, Warnings: slices.Clone(f.plan.warnings)}
	if f.reloadError != nil {
		inspection.Warnings = append(inspection.Warnings,
			fmt.Sprintf("the last reload failed, so an earlier policy is in effect: %v", f.reloadError))
	}
	f.mutex.Unlock()
	inspection.Warnings = append(inspection.Warnings, shown.listConversionWarnings()...)
	failures := newFailureAnalysis(shown, maxSourceCount)
	for _, planned := range shown.plan.pairs {
		inspection.Pairs = append(inspection.Pairs, failures.describePair(planned))
	}
	return inspection
}

// Probe runs a feed of its own until every source has answered and every quote of shownPairs has been
// seen to change, or until ctx ends. otherPairs are the network's remaining pairs.
func Probe(ctx context.Context, config Config, options Options, shownPairs, otherPairs []string) (Inspection, error) {
	f, err := New(config, options)
	if err != nil {
		return Inspection{}, err
	}
	f.SetPairs(slices.Concat(shownPairs, otherPairs))
	if other := options.RunningFeed; other != nil {
		defer other.attachProbe(f)()
		f.extendWaits(other.listWaits())
		defer func() { other.extendWaits(f.listWaits()) }()
	}
	var running sync.WaitGroup
	defer running.Wait()
	// The feed outlives ctx, because a stream that ends withdraws its quotes.
	runContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	running.Go(func() { f.Run(runContext) })
	interval := min(maxProbeInterval, options.Period)
	for {
		f.ExpectSample(time.Now().Add(interval))
		ctxtime.Sleep(ctx, interval)
		if inspection, _ := f.Inspect().SelectPairs(shownPairs); ctx.Err() != nil || inspection.isSettled() {
			return inspection, nil
		}
	}
}

// listWaits returns, for each source, the time before which it must not be requested.
func (f *Feed) listWaits() (retryTimes []time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, listed := range f.sources {
		retryTimes = append(retryTimes, listed.history.retryAt)
	}
	return retryTimes
}

// extendWaits applies the listWaits of a feed with the same sources. A stream that is already running keeps its own wait.
func (f *Feed) extendWaits(retryTimes []time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, retryAt := range retryTimes {
		history := &f.sources[index].history
		history.retryAt = getLater(history.retryAt, retryAt)
	}
}

// SelectPairs returns i with only the given pairs, in their order, and whether it has them all.
func (i Inspection) SelectPairs(pairs []string) (Inspection, bool) {
	statuses := make(map[string]PairStatus, len(i.Pairs))
	for _, status := range i.Pairs {
		statuses[status.Pair] = status
	}
	i.Pairs = nil
	for _, pair := range pairs {
		if status, ok := statuses[pair]; ok {
			i.Pairs = append(i.Pairs, status)
		}
	}
	return i, len(i.Pairs) == len(pairs)
}

// isSettled reports whether no quote still waits for its first observation or for a change.
func (i Inspection) isSettled() bool {
	pendingStates := []State{
		liveness.StateExpired, liveness.StateNoMessage, liveness.StateUnchanged, liveness.StateQuiet,
		liveness.StateOverdue, liveness.StateFrozen,
	}
	for _, pair := range i.Pairs {
		if slices.ContainsFunc(pair.Quotes, func(status QuoteStatus) bool { return slices.Contains(pendingStates, status.State) }) {
			return false
		}
	}
	return true
}

// ListUnpricedPairs returns the pairs without an estimate, except those outside their trading hours.
func (i Inspection) ListUnpricedPairs() (pairs []string) {
	for _, status := range i.Pairs {
		if !status.HasEstimate() && status.Outcome != OutcomeClosed {
			pairs = append(pairs, status.Pair)
		}
	}
	return pairs
}

// ListFragilePairs returns the pairs that the outage of one vendor would leave without an estimate.
func (i Inspection) ListFragilePairs() (pairs []string) {
	for _, status := range i.Pairs {
		if status.HasEstimate() && status.SurvivedFailures == 0 {
			pairs = append(pairs, status.Pair)
		}
	}
	return pairs
}

// ListFailedSources returns the sources that are neither live nor closed.
func (i Inspection) ListFailedSources() []SourceStatus {
	return slices.DeleteFunc(slices.Clone(i.Sources), func(status SourceStatus) bool {
		return status.State == StateLive || status.State == liveness.StateClosed
	})
}

// Check returns an error if a source has failed or an open pair has no price.
func (i Inspection) Check() error {
	failedCount := len(i.ListFailedSources())
	unpricedCount := len(i.ListUnpricedPairs())
	if failedCount+unpricedCount == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d sources are not live, and %d of %d pairs have no price",
		failedCount, len(i.Sources), unpricedCount, len(i.Pairs))
}

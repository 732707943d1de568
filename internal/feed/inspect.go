package feed

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/ctxtime"
)

const maxInspectionInterval = 500 * time.Millisecond

// Inspection explains what Sample would return. It holds quote values, so a node must not expose it.
type Inspection struct {
	Sources []SourceStatus `json:"sources"`
	Pairs   []PairStatus   `json:"pairs"`
}

// SourceStatus is the result of a source's last poll.
type SourceStatus struct {
	Name        string `json:"name"`
	State       State  `json:"state"`
	Error       string `json:"error,omitempty"`
	SymbolCount int    `json:"symbol_count"`
	LatencyMs   int64  `json:"latency_ms"`
}

// PairStatus is a pair's price, which is chain.NoPrice for an abstention, and its inputs.
type PairStatus struct {
	Pair   string        `json:"pair"`
	Price  chain.Price   `json:"price"`
	Quotes []QuoteStatus `json:"quotes"`
}

// QuoteStatus is one source's quote, after inversion and conversion.
type QuoteStatus struct {
	Source string      `json:"source"`
	Symbol string      `json:"symbol"`
	Price  chain.Price `json:"price"`
	State  State       `json:"state"`
	// AgeMs counts from the start of the poll that returned the quote.
	AgeMs *int64 `json:"age_ms"`
	// LastChangeMs is an upper bound on the time since the quote changed, and nil if it has not.
	LastChangeMs *int64 `json:"last_change_ms"`
}

// Inspect runs a feed of its own until every source has answered and no quote of pairs still
// awaits a change, or until ctx ends.
func Inspect(ctx context.Context, config Config, options Options, pairs []string) (Inspection, error) {
	f, err := New(config, options)
	if err != nil {
		return Inspection{}, err
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	running.Go(func() { f.Run(ctx) })
	interval := min(maxInspectionInterval, options.Period)
	for {
		f.ExpectSample(time.Now().Add(interval))
		ctxtime.Sleep(ctx, interval)
		if inspection := f.inspectPairs(pairs); ctx.Err() != nil || inspection.isSettled() {
			return inspection, nil
		}
	}
}

func (i *Inspection) isSettled() bool {
	for _, pair := range i.Pairs {
		for _, status := range pair.Quotes {
			if status.State == StateExpired || status.State == StateUnchanged || status.State == StateStaleTimestamp {
				return false
			}
		}
	}
	return true
}

// Check returns an error if a source is not live or a pair has no price.
func (i *Inspection) Check() error {
	failedCount, abstainedCount := 0, 0
	for _, status := range i.Sources {
		if status.State != StateLive {
			failedCount++
		}
	}
	for _, status := range i.Pairs {
		if status.Price == chain.NoPrice {
			abstainedCount++
		}
	}
	if failedCount+abstainedCount == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d sources are not live, and %d of %d pairs have no price", failedCount, len(i.Sources), abstainedCount, len(i.Pairs))
}

// inspectPairs evaluates pairs as Sample does, without an effect on metrics or on the poll schedule.
func (f *Feed) inspectPairs(pairs []string) Inspection {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	current := f.newSampler(pairs, now)
	var inspection Inspection
	for index, polled := range f.sources {
		status := SourceStatus{
			Name:        polled.Name,
			State:       current.sourceStates[index],
			SymbolCount: len(polled.table.quotes),
			LatencyMs:   polled.history.latency.Milliseconds(),
		}
		if polled.failure != nil {
			status.Error = polled.failure.message
		}
		inspection.Sources = append(inspection.Sources, status)
	}
	for index, pair := range pairs {
		status := PairStatus{Pair: pair}
		status.Price = current.computePrice(&f.plans[index], func(planned *input, evaluated pairQuote, state State) {
			polled := f.sources[planned.sourceIndex]
			symbol := polled.symbols[planned.symbolIndex].name
			quoteStatus := QuoteStatus{Source: polled.Name, Symbol: symbol, Price: evaluated.toPrice(), State: state}
			if history := polled.table.quotes[symbol]; history != nil {
				quoteStatus.AgeMs, quoteStatus.LastChangeMs = getAgeMs(now, history.polledAt), getAgeMs(now, history.priceChange.after)
			}
			status.Quotes = append(status.Quotes, quoteStatus)
		})
		inspection.Pairs = append(inspection.Pairs, status)
	}
	return inspection
}

func getAgeMs(now, instant time.Time) *int64 {
	if instant.IsZero() {
		return nil
	}
	return new(now.Sub(instant).Milliseconds())
}

package feed

import (
	"time"

	"github.com/pico-markets/oracle/chain"
)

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

// Inspect evaluates pairs as Sample does, without an effect on metrics or on the poll schedule.
func (f *Feed) Inspect(pairs []string) Inspection {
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
	for _, pair := range pairs {
		status := PairStatus{Pair: pair}
		status.Price = current.computePrice(f.plans[pair], func(planned *input, price chain.Price, state State) {
			polled := f.sources[planned.sourceIndex]
			quoteStatus := QuoteStatus{Source: polled.Name, Symbol: planned.route.symbol, Price: price, State: state}
			if history := polled.table.quotes[planned.route.symbol]; history != nil {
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

package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
)

// pairOutput is one pair's result in the output of the reading commands.
type pairOutput struct {
	Pair          string        `json:"pair"`
	Status        string        `json:"status"`
	Price         chain.Decimal `json:"price,omitzero"`
	Low           chain.Decimal `json:"low,omitzero"`
	High          chain.Decimal `json:"high,omitzero"`
	CountedWeight uint64        `json:"counted_weight,omitzero"`
	client.Bounds
	Reason          chain.Reason `json:"reason,omitzero"`
	LastPricedRound uint64       `json:"last_priced_round,omitzero"`
}

// newPairOutput takes a price, or the reason that there is none.
func newPairOutput(pair string, price *client.Price, reason error) *pairOutput {
	if noPrice, ok := errors.AsType[*client.NoPriceError](reason); ok {
		return &pairOutput{
			Pair: pair, Status: schema.StatusNoPrice, Bounds: noPrice.Bounds,
			Reason: noPrice.Reason, LastPricedRound: noPrice.LastPricedRound,
		}
	}
	if reason != nil {
		return &pairOutput{Pair: pair, Status: classifyReadError(reason)}
	}
	return &pairOutput{
		Pair: pair, Status: schema.StatusPriced, Price: price.Value, Low: price.Low, High: price.High,
		CountedWeight: price.CountedWeight, Bounds: price.Bounds,
	}
}

func getPairOutput(snapshot *client.Snapshot, pair string) *pairOutput {
	price, reason := snapshot.GetHistoricalPrice(pair)
	return newPairOutput(pair, price, reason)
}

func formatResult(result *pairOutput) string {
	return formatPrice(result) + formatBounds(result.Bounds)
}

func formatPrice(result *pairOutput) string {
	switch {
	case result.Reason != 0:
		return fmt.Sprintf("%s %s  reason %s", result.Pair, result.Status, result.Reason)
	case result.Status != schema.StatusPriced:
		return result.Pair + " " + result.Status
	case result.CountedWeight == 0:
		return fmt.Sprintf("%s %s  not firm", result.Pair, result.Price)
	}
	return fmt.Sprintf("%s %s  low %s  high %s", result.Pair, result.Price, result.Low, result.High)
}

// formatBounds returns the last columns of a line, or "" for a result without an estimate.
func formatBounds(bounds client.Bounds) string {
	if bounds == (client.Bounds{}) {
		return ""
	}
	age := formatEvidenceAge(bounds.EvidenceAge.Duration, bounds.EvidenceAge.IsKnown)
	return fmt.Sprintf("  estimate %s  bounds %s to %s  evidence age %s",
		bounds.Estimate, formatBound(bounds.LowerBound), formatBound(bounds.UpperBound), age)
}

func formatEvidenceAge(age time.Duration, isKnown bool) string {
	if !isKnown {
		return "unknown"
	}
	return age.String()
}

func formatBound(bound chain.Decimal) string {
	if bound == (chain.Decimal{}) {
		return "none"
	}
	return bound.String()
}

func formatRound(round uint64, timestampMs int64, isStale bool) string {
	text := fmt.Sprintf("round %d  %s", round, formatTimestamp(timestampMs))
	if isStale {
		text += "  STALE"
	}
	return text
}

// formatMissingRounds returns up to two lines about the rounds between previousRound and round. Those below incarnation are unknown.
func formatMissingRounds(previousRound, round, incarnation uint64) (text string) {
	first := previousRound + 1
	if end := min(incarnation, round); first < end {
		text, first = fmt.Sprintf("rounds %d to %d unknown\n", first, end-1), end
	}
	if first < round {
		text += fmt.Sprintf("rounds %d to %d skipped\n", first, round-1)
	}
	return text
}

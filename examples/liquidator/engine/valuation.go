package engine

import (
	"cmp"

	"github.com/pico-markets/oracle/chain"
)

const (
	// format1Tolerance is the ratio within which a price of format 1, which has no bounds, is assumed to match the market.
	// It is three times the largest measured error (journal/liquidation-rule.md).
	format1Tolerance = 1.02
	// gapFactor bounds the rise of an asset while it has no upper bound. A larger rise can cause a wrongful liquidation.
	gapFactor = 2
)

// Quote is what one round establishes about a pair's price. A field is 0 if the round does not establish it.
type Quote struct{ Estimate, Lower, Upper float64 }

// NewQuote converts a verified result of either format. It drops bounds whose evidence is too old for a firm price.
func NewQuote(result chain.Result) Quote {
	if result.Estimate == chain.NoPrice {
		price := convertPrice(result.Price)
		return Quote{price, price / format1Tolerance, price * format1Tolerance}
	}
	quote := Quote{Estimate: result.Estimate.Float64()}
	if age, isKnown := result.EvidenceAge(); isKnown && age <= chain.MaxFirmEvidenceAge {
		quote.Lower, quote.Upper = convertPrice(result.LowerBound()), convertPrice(result.UpperBound())
	}
	return quote
}

func convertPrice(price chain.Price) float64 {
	if price == chain.NoPrice {
		return 0
	}
	return price.Float64()
}

// HasBounds reports whether q has both bounds.
func (q Quote) HasBounds() bool { return q.Lower > 0 && q.Upper > 0 }

// valuation holds the prices of one pair as collateral and as debt.
type valuation struct {
	collateralPrice, debtPrice float64
	// lacksUpperBound means that collateralPrice is assumed. A missing lower bound shows as a debtPrice of 0.
	lacksUpperBound bool
}

var cashValuation = valuation{collateralPrice: 1, debtPrice: 1}

// indexByPair returns values, which follow pairs, in the book's order. Matching by name survives a committee
// change that reorders the pairs. An absent pair gets the zero value.
func indexByPair[T any](book *Book, pairs []string, values []T) []T {
	indexed := make([]T, len(book.pairIndexes))
	for index, pair := range pairs {
		if bookIndex, isKnown := book.pairIndexes[pair]; isKnown {
			indexed[bookIndex] = values[index]
		}
	}
	return indexed
}

// updateValuations returns the prices within round's bounds that favor an account most, followed by cash.
//
// A missing bound credits a position with a gain of its whole last value: collateral doubles, and a debt vanishes.
// So a small position delays a liquidation only by its own size, and an account that rests on the position stays open.
func (b *Book) updateValuations(round Round) []valuation {
	for pair, upper := range round.LastUpperBounds {
		if index, isKnown := b.pairIndexes[pair]; isKnown {
			b.lastUpperBounds[index] = upper
		}
	}
	var valuations []valuation
	for index, quote := range indexByPair(b, round.Pairs, round.Quotes) {
		b.lastUpperBounds[index] = cmp.Or(quote.Upper, b.lastUpperBounds[index])
		collateralPrice := cmp.Or(quote.Upper, gapFactor*max(b.lastUpperBounds[index], quote.Estimate))
		valuations = append(valuations, valuation{collateralPrice, quote.Lower, quote.Upper == 0})
	}
	return append(valuations, cashValuation)
}

// newExactValuations returns the valuations at prices, followed by cash.
func newExactValuations(prices []float64) (valuations []valuation) {
	for _, price := range prices {
		valuations = append(valuations, valuation{collateralPrice: price, debtPrice: price})
	}
	return append(valuations, cashValuation)
}

// computeValues returns the values of a's collateral and of its debt.
func (a *account) computeValues(valuations []valuation) (collateral, debt float64) {
	collateral = a.collateralQuantities[0]*valuations[a.collateralPairs[0]].collateralPrice +
		a.collateralQuantities[1]*valuations[a.collateralPairs[1]].collateralPrice
	return collateral, a.debtQuantity * valuations[a.debtPair].debtPrice
}

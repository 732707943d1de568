package rewards

import "github.com/pico-markets/oracle/chain"

// Distances are in parts per million of the certified estimate.
const (
	partsPerUnit       = 1_000_000
	partsPerBasisPoint = 100
	// maxDistance stands for every distance of over 99 times the estimate.
	maxDistance = 99 * partsPerUnit

	// fullPoints is what one report of one pair can earn.
	fullPoints = 1000
	// A change of the estimate is a move from the pair's tolerance divided by moveDivisor on.
	moveDivisor = 5
)

// reference is what the reports of one pair in one round are compared with.
type reference struct {
	reportIndex, ledgerIndex int
	mantissa                 uint64
	exponent                 int
	// allowance is the farthest that a report's bounds can be from the estimate with full points.
	allowance uint64
	// move is the distance of the previous estimate, or 0 if that is missing or too near.
	move uint64
}

// newReference requires a result with an estimate. previous may be NoPrice.
func newReference(result chain.Result, previous chain.Price, toleranceBps int) reference {
	mantissa, exponent := result.Median().Decimal()
	r := reference{mantissa: uint64(mantissa), exponent: exponent}
	tolerance := uint64(toleranceBps) * partsPerBasisPoint
	r.allowance = min(2*max(tolerance, measureWidth(result.Bounds)), maxDistance)
	if previous != chain.NoPrice {
		if distance := r.measureDistance(previous); distance*moveDivisor >= tolerance {
			r.move = distance
		}
	}
	return r
}

// measureDistance returns the distance of price from the certified estimate, rounded down, and at most maxDistance.
func (r *reference) measureDistance(price chain.Price) uint64 {
	mantissa, exponent := price.Decimal()
	scaled, base := uint64(mantissa), r.mantissa
	switch difference := exponent - r.exponent; {
	case difference > 2:
		return maxDistance
	case difference < -2:
		return partsPerUnit
	case difference > 0:
		scaled *= [...]uint64{1, 10, 100}[difference]
	case difference < 0:
		base *= [...]uint64{1, 10, 100}[-difference]
	}
	return min((max(scaled, base)-min(scaled, base))*partsPerUnit/base, maxDistance)
}

// measureWidth returns the distance of the farther bound from its estimate, or maxDistance if one is missing.
func measureWidth(bounds chain.Bounds) uint64 {
	bps, isBounded := max(bounds.Lower, bounds.Upper).BasisPoints()
	if !isBounded {
		return maxDistance
	}
	return uint64(bps) * partsPerBasisPoint
}

// computePoints never gives more for a greater distance or wider bounds. Within the allowance it gives no more for narrower
// bounds either, so that a member gains nothing by hiding its uncertainty.
func (r *reference) computePoints(distance uint64, bounds chain.Bounds) uint64 {
	reach := distance + measureWidth(bounds)
	if reach <= r.allowance {
		return fullPoints
	}
	return fullPoints * r.allowance / reach
}

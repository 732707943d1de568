package liveness

import (
	"math"
	"math/bits"
)

// minRateMoveShare of a rateError is the least move of another quote of that vendor that the error may have caused.
// Without such a move, the vendor that contradicts both quotes has moved alone, as one wrong vendor does.
const minRateMoveShare = 0.25

// rateError is the factor by which a vendor's book of a stablecoin may be wrong, and the date of that book.
type rateError struct {
	factor  float64
	datedAt Instant
}

// RateErrors is indexed by vendor. A vendor may derive its other quotes from a frozen rate, so they can have its error while they are busy.
type RateErrors [maxTermCount]rateError

// AddRate takes a stablecoin's pair after FuseTerms or FuseRate. A vendor with several sources has the least error among them.
func (e *RateErrors) AddRate(f *Fusion) {
	var added RateErrors
	for index := range f.Terms {
		if t := &f.Terms[index]; t.Value != 0 && t.rate == nil {
			least := &added[t.getVendorIndex()]
			if factor := f.measureUnrefutedError(t); least.factor == 0 || factor < least.factor {
				// The last order may be an error of the frozen book, or arrive together with the moves that it has missed.
				*least = rateError{factor, min(t.datedAt, t.previousValidAt)}
			}
		}
	}
	for vendorIndex := range added {
		if added[vendorIndex].factor > e[vendorIndex].factor {
			e[vendorIndex] = added[vendorIndex]
		}
	}
}

// measureUnrefutedError returns the factor from t to the live books that contradict it, as far as its bounds reach, or 1.
func (f *Fusion) measureUnrefutedError(t *Term) float64 {
	factor := 1.0
	for index := range f.Terms {
		other := &f.Terms[index]
		if other.isEvidence() && other.Reading.State == StateLive && other.book.contradictsBook(t.book, f.limits.Tolerance) {
			reached := other.book.computeIntersection(t.bounds)
			factor = max(factor, reached[0]/t.book[0], reached[1]/t.book[1])
		}
	}
	return factor
}

// getVendorIndex requires a term without a rate, which has one vendor.
func (t *Term) getVendorIndex() int { return bits.TrailingZeros32(uint32(t.Vendors)) }

// coverRateError widens t, whose initial bounds are own, toward the contradicting book of other.
func (f *Fusion) coverRateError(t, other *Term, own interval) {
	if f.RateErrors == nil || t.rate != nil {
		return
	}
	possible := f.RateErrors[t.getVendorIndex()]
	if possible.factor <= 1 {
		return
	}
	outward, _ := t.measureHistory(t.confirmedSides, max(possible.datedAt, t.moves.startedAt))
	if max(outward[0], outward[1]) >= math.Pow(possible.factor, minRateMoveShare) {
		t.bounds = t.bounds.computeHull(own.multiplyBy(interval{possible.factor, possible.factor}).computeIntersection(other.book))
	}
}

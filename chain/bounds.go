package chain

import (
	"encoding/hex"
	"math"
	"slices"
	"sort"
	"time"
)

const basisPointsPerUnit = 10_000

// Distance is the code of the ratio between a bound and its estimate. Codes order like their ratios.
type Distance uint8

// Age is the code of the age of evidence. Codes order like their ages.
type Age uint8

const (
	// Unbounded is the Distance of a side without a bound.
	Unbounded Distance = math.MaxUint8
	// UnknownAge is the Age of missing evidence, or of evidence that is over a day old.
	UnknownAge Age = math.MaxUint8
)

// codeRange assigns consecutive codes to the multiples of step, up to limit.
type codeRange struct{ step, limit int }

var (
	distanceBps = expandCodeRanges([]codeRange{{1, 100}, {2, 200}, {10, 500}, {20, 1000}, {100, 3000}, {500, 10_000}, {10_000, 160_000}})
	ageSeconds  = expandCodeRanges([]codeRange{{1, 120}, {2, 240}, {10, 600}, {200, 3600}, {3600, 86_400}})
)

func expandCodeRanges(ranges []codeRange) [math.MaxUint8]int {
	values := []int{0}
	for _, r := range ranges {
		for value := values[len(values)-1] + r.step; value <= r.limit; value += r.step {
			values = append(values, value)
		}
	}
	return [math.MaxUint8]int(values)
}

// IsWithin reports whether d is a bound of at most toleranceBps basis points.
func (d Distance) IsWithin(toleranceBps int) bool {
	return d != Unbounded && distanceBps[d] <= toleranceBps
}

// Duration returns the age, and false for UnknownAge.
func (a Age) Duration() (age time.Duration, isKnown bool) {
	if a == UnknownAge {
		return 0, false
	}
	return time.Duration(ageSeconds[a]) * time.Second, true
}

// Bounds encloses an estimate, and dates the evidence for that. Every value is well formed.
type Bounds struct {
	Lower, Upper Distance
	Age          Age
}

// NewBounds returns the narrowest bounds of estimate that enclose lower and upper, with age rounded up.
// NoPrice stands for a missing bound. estimate must be a price.
func NewBounds(estimate, lower, upper Price, age time.Duration) Bounds {
	ageCode, _ := slices.BinarySearch(ageSeconds[:], int(math.Ceil(age.Seconds())))
	return Bounds{findLowerDistance(estimate, lower), findUpperDistance(estimate, upper), Age(ageCode)}
}

func findLowerDistance(estimate, lower Price) Distance {
	code := sort.Search(int(Unbounded), func(code int) bool { return Distance(code).divide(estimate) <= lower })
	if Distance(code).divide(estimate) == NoPrice {
		return Unbounded
	}
	return Distance(code)
}

func findUpperDistance(estimate, upper Price) Distance {
	// Subtracting 1 wraps NoPrice around, above every price.
	code := sort.Search(int(Unbounded), func(code int) bool { return Distance(code).multiply(estimate)-1 >= upper-1 })
	if Distance(code).multiply(estimate) == NoPrice {
		return Unbounded
	}
	return Distance(code)
}

// LowerBound returns the lower bound of estimate, or NoPrice if there is none.
func (b Bounds) LowerBound(estimate Price) Price { return b.Lower.divide(estimate) }

// UpperBound returns the upper bound of estimate, or NoPrice if there is none.
func (b Bounds) UpperBound(estimate Price) Price { return b.Upper.multiply(estimate) }

// divide returns the greatest price that is at most estimate / (1 + d), or NoPrice.
func (d Distance) divide(estimate Price) Price {
	if d == Unbounded || estimate == NoPrice {
		return NoPrice
	}
	mantissa, exponent := estimate.split()
	numerator, denominator := mantissa*basisPointsPerUnit, uint64(basisPointsPerUnit+distanceBps[d])
	for ; numerator < minMantissa*denominator; exponent-- {
		numerator *= 10
	}
	if exponent < minExponent {
		return NoPrice
	}
	return encodePrice(int(numerator/denominator), exponent)
}

// multiply returns the least price that is at least estimate * (1 + d), or NoPrice.
func (d Distance) multiply(estimate Price) Price {
	if d == Unbounded || estimate == NoPrice {
		return NoPrice
	}
	mantissa, exponent := estimate.split()
	mantissa = (mantissa*uint64(basisPointsPerUnit+distanceBps[d]) + basisPointsPerUnit - 1) / basisPointsPerUnit
	for ; mantissa >= 10*minMantissa; exponent++ {
		mantissa = (mantissa + 9) / 10
	}
	if price := encodePrice(int(mantissa), exponent); price <= MaxPrice {
		return price
	}
	return NoPrice
}

// MarshalText implements encoding.TextMarshaler with the three codes in lower-case hex.
func (b Bounds) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b.encode(nil)), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bounds) UnmarshalText(text []byte) error {
	var codes [boundsSize]byte
	err := decodeHex("bounds", codes[:], text)
	*b = decodeBounds(codes[:])
	return err
}

const boundsSize = 3

func (b Bounds) encode(e encoder) encoder {
	return append(e, byte(b.Lower), byte(b.Upper), byte(b.Age))
}

func decodeBounds(codes []byte) Bounds {
	return Bounds{Distance(codes[0]), Distance(codes[1]), Age(codes[2])}
}

package chain

import (
	"cmp"
	"encoding/hex"
	"math"
	"math/bits"
	"slices"
	"sort"
	"time"
	"unsafe"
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

// BasisPoints returns the distance, and false for Unbounded.
func (d Distance) BasisPoints() (bps int, isBounded bool) {
	if d == Unbounded {
		return 0, false
	}
	return distanceBps[d], true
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
	code := searchDistance(guessDistance(lower, estimate), func(d Distance) bool { return d.divide(estimate) <= lower })
	if code.divide(estimate) == NoPrice {
		return Unbounded
	}
	return code
}

func findUpperDistance(estimate, upper Price) Distance {
	// Subtracting 1 wraps NoPrice around, above every price.
	code := searchDistance(guessDistance(estimate, upper), func(d Distance) bool { return d.multiply(estimate)-1 >= upper-1 })
	if code.multiply(estimate) == NoPrice {
		return Unbounded
	}
	return code
}

// guessDistance returns the ratio of high to low in basis points, which is its code up to 1% if both have one exponent.
func guessDistance(low, high Price) Distance {
	mantissa, _ := low.split()
	return Distance(min((uint64(max(low, high)-low)*basisPointsPerUnit+mantissa-1)/mantissa, uint64(Unbounded-1)))
}

// searchDistance returns the least code for which isEnough holds, or Unbounded. A right guess only saves time.
func searchDistance(guess Distance, isEnough func(Distance) bool) Distance {
	if isEnough(guess) && (guess == 0 || !isEnough(guess-1)) {
		return guess
	}
	return Distance(sort.Search(int(Unbounded), func(code int) bool { return isEnough(Distance(code)) }))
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

// distanceFactors has, for each Distance d, 2^63 / (1 + d) rounded up, and 1 + d in basis points.
// Those of Unbounded move every mantissa out of its decade.
var distanceFactors = func() (factors [int(Unbounded) + 1]struct{ reciprocal, ratioBps uint64 }) {
	for code, bps := range distanceBps {
		ratioBps := uint64(basisPointsPerUnit + bps)
		factors[code].reciprocal, _ = bits.Div64(basisPointsPerUnit/2, ratioBps-1, ratioBps)
		factors[code].ratioBps = ratioBps
	}
	factors[Unbounded].ratioBps = 10 * basisPointsPerUnit
	return factors
}()

// computeBoundKeys sets the keys of the bounds of each estimate, none of which is NoPrice, with its weight. A key orders
// a side's bounds from the narrowest to a missing one. Bounds in the decade of their estimate, as most are, need no division.
func computeBoundKeys(lowerKeys, upperKeys, estimates []quote, bounds []Bounds) {
	lowerKeys, upperKeys, bounds = lowerKeys[:len(estimates)], upperKeys[:len(estimates)], bounds[:len(estimates)]
	for index := range estimates {
		estimate, b := estimates[index].price, &bounds[index]
		mantissa, _ := estimate.split()
		lower, _ := bits.Mul64(2*mantissa, distanceFactors[b.Lower].reciprocal)
		upper := (mantissa*distanceFactors[b.Upper].ratioBps + basisPointsPerUnit - 1) / basisPointsPerUnit
		lowerKey, upperKey := &lowerKeys[index], &upperKeys[index]
		lowerKey.price, upperKey.price = ^(estimate - Price(mantissa-lower)), estimate+Price(upper-mantissa)
		lowerKey.weight, upperKey.weight = estimates[index].weight, estimates[index].weight
		if lower < minMantissa || upper >= 10*minMantissa || estimate == MaxPrice {
			lowerKey.price, upperKey.price = ^b.LowerBound(estimate), cmp.Or(b.UpperBound(estimate), ^NoPrice)
		}
	}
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

// viewBounds returns the memory of bounds, which equals their encoding.
func viewBounds(bounds []Bounds) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(bounds))), len(bounds)*int(unsafe.Sizeof(Bounds{})))
}

// viewCodes is the inverse of viewBounds.
func viewCodes(codes []byte) []Bounds {
	if len(codes) < boundsSize {
		return []Bounds{}
	}
	return unsafe.Slice((*Bounds)(unsafe.Pointer(unsafe.SliceData(codes))), len(codes)/boundsSize)
}

func decodeBounds(codes []byte) Bounds {
	return Bounds{Distance(codes[0]), Distance(codes[1]), Age(codes[2])}
}

package proof

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"sort"
)

// missingCode is the code of a side without a bound, and of an unknown age.
const missingCode = 255

var (
	distancesBps = buildCodeTable([]int{100, 150, 180, 205, 225, 239, 254}, []int64{1, 2, 10, 20, 100, 500, 10_000})
	agesSeconds  = buildCodeTable([]int{120, 180, 216, 231, 254}, []int64{1, 2, 10, 200, 3600})
)

// buildCodeTable returns the value of each code. The codes up to lastCodes[i] add steps[i].
func buildCodeTable(lastCodes []int, steps []int64) (values [missingCode]int64) {
	for code := 1; code < missingCode; code++ {
		values[code] = values[code-1] + steps[sort.SearchInts(lastCodes, code)]
	}
	return values
}

// Bounds holds the codes of an estimate's distances to its bounds, and of their age.
type Bounds struct{ Lower, Upper, Age byte }

func (b Bounds) encode() []byte { return []byte{b.Lower, b.Upper, b.Age} }

// MarshalText implements encoding.TextMarshaler.
func (b Bounds) MarshalText() ([]byte, error) { return Bytes(b.encode()).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bounds) UnmarshalText(text []byte) error {
	codes, err := hex.DecodeString(string(text))
	if err != nil || len(codes) != 3 {
		return fmt.Errorf("bounds %q are not 6 hex digits", text)
	}
	*b = Bounds{codes[0], codes[1], codes[2]}
	return nil
}

// Age is the age of evidence. The zero value is unknown, and is absent from JSON.
type Age struct {
	Ms      int64
	IsKnown bool
}

// MarshalJSON implements json.Marshaler.
func (a Age) MarshalJSON() ([]byte, error) { return json.Marshal(a.Ms) }

// UnmarshalJSON implements json.Unmarshaler.
func (a *Age) UnmarshalJSON(text []byte) error {
	a.IsKnown = string(text) != "null"
	return json.Unmarshal(text, &a.Ms)
}

func decodeAge(code byte) Age {
	if code == missingCode {
		return Age{}
	}
	return Age{1000 * agesSeconds[code], true}
}

func encodeAge(age Age) byte {
	return byte(sort.Search(missingCode, func(code int) bool { return age.IsKnown && 1000*agesSeconds[code] >= age.Ms }))
}

// side is the sign of the difference between a bound and its estimate.
type side int

const lowerSide, upperSide side = -1, 1

// computeWidth returns a number that grows as bound moves away from the estimate, and is greatest for a missing one.
func (s side) computeWidth(bound Price) int64 {
	if bound == 0 {
		return greatestPrice + 1
	}
	return int64(s) * int64(bound)
}

// divideOutward rounds the quotient away from the estimate.
func (s side) divideOutward(dividend, divisor int64) int64 {
	if s == upperSide {
		dividend += divisor - 1
	}
	return dividend / divisor
}

// decodeBound returns the bound of a non-zero estimate at the distance code, or 0 if there is none.
func (s side) decodeBound(estimate Price, code byte) Price {
	if code == missingCode {
		return 0
	}
	numerator, denominator := 10_000+distancesBps[code], int64(10_000)
	if s == lowerSide {
		numerator, denominator = denominator, numerator
	}
	// Two more digits leave at least 8 after a division by 17.
	decade := int64(estimate-1)/mantissasPerDecade - 2
	mantissa := s.divideOutward(100*(int64(estimate-1)%mantissasPerDecade+leastMantissa)*numerator, denominator)
	for ; mantissa >= 10*leastMantissa; decade++ {
		mantissa = s.divideOutward(mantissa, 10)
	}
	if bound := 1 + decade*mantissasPerDecade + mantissa - leastMantissa; bound >= 1 && bound <= greatestPrice {
		return Price(bound)
	}
	return 0
}

// encodeBound returns the least code whose bound of estimate has at least the given width.
func (s side) encodeBound(estimate Price, width int64) byte {
	code := byte(sort.Search(missingCode, func(code int) bool { return s.computeWidth(s.decodeBound(estimate, byte(code))) >= width }))
	if s.decodeBound(estimate, code) == 0 {
		return missingCode
	}
	return code
}

package chain

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Price is the wire code of a positive decimal of 8 significant digits from 1e-18 to 1e18. Codes
// order like the values that they encode, and each value has one code. A code is not the number:
// Value returns that.
type Price uint32

const (
	significantDigits = 8
	minMantissa       = 10_000_000
	codesPerDecade    = 9 * minMantissa
	minExponent       = -18
	maxExponent       = 18
	maxPriceTextBytes = 128
)

const (
	// NoPrice is an abstention in a report and `no_price` in a result.
	NoPrice Price = 0
	// MinPrice encodes 1e-18.
	MinPrice Price = 1
	// MaxPrice encodes 1e18.
	MaxPrice Price = MinPrice + (maxExponent-minExponent)*codesPerDecade
)

// ParsePrice parses a decimal such as "104321.57" or "1.5e-9", rounded half up to 8 significant
// digits. It rejects zero, negative and out-of-range values.
func ParsePrice(text string) (Price, error) {
	mantissa, exponent, ok := parseDecimal(text)
	if !ok {
		return NoPrice, fmt.Errorf("price %.40q is not a positive decimal", text)
	}
	if exponent < minExponent || exponent > maxExponent || exponent == maxExponent && mantissa != minMantissa {
		return NoPrice, fmt.Errorf("price %.40q is outside 1e-18 to 1e18", text)
	}
	return encodePrice(mantissa, exponent), nil
}

// parseDecimal returns the 8 leading digits of text and the decimal exponent of the first.
func parseDecimal(text string) (mantissa, exponent int, ok bool) {
	if len(text) > maxPriceTextBytes {
		return 0, 0, false
	}
	digitCount, hasPoint := 0, false
	exponent = -1
	for index := range len(text) {
		character := text[index]
		if character == 'e' || character == 'E' {
			shift, err := strconv.ParseInt(text[index+1:], 10, 16)
			if err != nil {
				return 0, 0, false
			}
			exponent += int(shift)
			break
		}
		switch {
		case character == '.' && !hasPoint:
			hasPoint = true
		case character < '0' || character > '9':
			return 0, 0, false
		case character == '0' && digitCount == 0:
			if hasPoint {
				exponent--
			}
		default:
			if !hasPoint {
				exponent++
			}
			// One digit beyond the significant ones decides the rounding.
			if digitCount <= significantDigits {
				mantissa = mantissa*10 + int(character-'0')
				digitCount++
			}
		}
	}
	for ; digitCount <= significantDigits; digitCount++ {
		mantissa *= 10
	}
	if mantissa = (mantissa + 5) / 10; mantissa == 10*minMantissa {
		return minMantissa, exponent + 1, true
	}
	return mantissa, exponent, mantissa != 0
}

// PriceFromFloat rounds value to 8 significant digits. It rejects what ParsePrice rejects.
func PriceFromFloat(value float64) (Price, error) {
	if price, isExact := scalePrice(value); isExact {
		return price, nil
	}
	return ParsePrice(strconv.FormatFloat(value, 'e', significantDigits-1, 64))
}

// scalePrice rounds value in floating point. It declines a value so near a tie, a power of ten or a limit
// that the error of the scaling, which is below 10^-7 of the last digit, could change the result.
func scalePrice(value float64) (price Price, isExact bool) {
	if !(value > 1e-17 && value < 1e17) {
		return NoPrice, false
	}
	_, binaryExponent := math.Frexp(value)
	exponent := int(math.Floor(float64(binaryExponent-1) * (math.Ln2 / math.Ln10)))
	if value >= math.Pow10(exponent+1) {
		exponent++
	}

	const tieMargin = 1e-5
	scaled := value * math.Pow10(significantDigits-1-exponent)
	mantissa := math.Round(scaled)
	if mantissa <= minMantissa || mantissa >= 10*minMantissa || math.Abs(scaled-mantissa) > 0.5-tieMargin {
		return NoPrice, false
	}
	return encodePrice(int(mantissa), exponent), true
}

func encodePrice(mantissa, exponent int) Price {
	return MinPrice + Price(exponent-minExponent)*codesPerDecade + Price(mantissa-minMantissa)
}

// split is the inverse of encodePrice.
func (p Price) split() (mantissa uint64, exponent int) {
	offset := uint32(p - MinPrice)
	return uint64(minMantissa + offset%codesPerDecade), int(offset/codesPerDecade) + minExponent
}

// Decimal returns the exact value of a price other than NoPrice as mantissa * 10^exponent.
func (p Price) Decimal() (mantissa uint32, exponent int) {
	digits, leadingExponent := p.split()
	return uint32(digits), leadingExponent - (significantDigits - 1)
}

// Float64 returns an approximation of the value, and NaN for NoPrice so that it cannot pass as 0.
func (p Price) Float64() float64 {
	if p == NoPrice {
		return math.NaN()
	}
	mantissa, exponent := p.Decimal()
	return convertToFloat(uint64(mantissa), exponent)
}

func convertToFloat(mantissa uint64, exponent int) float64 {
	if exponent < 0 {
		return float64(mantissa) / math.Pow10(-exponent)
	}
	return float64(mantissa) * math.Pow10(exponent)
}

// String returns the decimal without exponent or trailing fractional zeros, or "no_price".
func (p Price) String() string {
	if p == NoPrice {
		return "no_price"
	}
	return p.Value().String()
}

// MarshalJSON writes a decimal string, or null for NoPrice.
func (p Price) MarshalJSON() ([]byte, error) {
	if p == NoPrice {
		return []byte("null"), nil
	}
	return []byte(`"` + p.String() + `"`), nil
}

// UnmarshalText parses a decimal string. It never rounds, because other readers of a verified document
// would see a value that was not certified. A JSON null leaves the zero value, NoPrice.
func (p *Price) UnmarshalText(text []byte) error {
	price, err := ParsePrice(string(text))
	if err != nil {
		return err
	}
	mantissa, _, _ := strings.Cut(strings.ToLower(string(text)), "e")
	if digits := strings.Trim(mantissa, "0."); len(digits)-strings.Count(digits, ".") > significantDigits {
		return fmt.Errorf("price %.40q has more than %d significant digits", text, significantDigits)
	}
	*p = price
	return nil
}

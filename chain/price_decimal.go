package chain

import (
	"cmp"
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"
)

// DecimalDigits is the precision of a Decimal. It holds any product of two prices exactly.
const DecimalDigits = 18

const (
	minDecimalMantissa = 1e17
	priceToDecimal     = minDecimalMantissa / minMantissa
)

// decimalPattern excludes the fractions, signs and other bases that big.Rat accepts.
var decimalPattern = regexp.MustCompile(`^(\d{1,100}\.?\d{0,100}|\.\d{1,100})([eE][+-]?\d{1,2})?$`)

// Decimal is an exact non-negative number of up to 18 significant digits, and is what programs
// compute with. Compare it with Cmp or ==. The zero value is 0.
type Decimal struct {
	// mantissa has exactly DecimalDigits digits unless the value is 0, so each value has one form.
	mantissa uint64
	exponent int32
}

// ParseDecimal parses a decimal such as "80000" or "1.5e-9". It never rounds.
func ParseDecimal(text string) (Decimal, error) {
	if !decimalPattern.MatchString(text) {
		return Decimal{}, fmt.Errorf("%.40q is not a non-negative decimal", text)
	}
	value, _ := new(big.Rat).SetString(text)
	decimal := roundDecimal(value)
	if decimal.Rat().Cmp(value) != 0 {
		return Decimal{}, fmt.Errorf("%.40q has more than %d significant digits", text, DecimalDigits)
	}
	return decimal, nil
}

// MustParseDecimal is ParseDecimal for constants. It panics on an error.
func MustParseDecimal(text string) Decimal {
	decimal, err := ParseDecimal(text)
	if err != nil {
		panic(err)
	}
	return decimal
}

// Value returns the number that p encodes, or 0 for NoPrice.
func (p Price) Value() Decimal {
	if p == NoPrice {
		return Decimal{}
	}
	mantissa, exponent := p.Decimal()
	return Decimal{uint64(mantissa) * priceToDecimal, int32(exponent - (DecimalDigits - significantDigits))}
}

// roundDecimal rounds a non-negative value half up to DecimalDigits significant digits.
func roundDecimal(value *big.Rat) Decimal {
	if value.Sign() == 0 {
		return Decimal{}
	}
	// The digit counts give the exponent or one less.
	for exponent := len(value.Num().String()) - len(value.Denom().String()) - DecimalDigits; ; exponent++ {
		scaled := new(big.Rat).Mul(value, computePowerOfTen(-exponent))
		scaled.Add(scaled, big.NewRat(1, 2))
		if mantissa := new(big.Int).Quo(scaled.Num(), scaled.Denom()).Uint64(); mantissa < 10*minDecimalMantissa {
			return Decimal{mantissa, int32(exponent)}
		}
	}
}

func computePowerOfTen(exponent int) *big.Rat {
	power := new(big.Rat).SetInt(new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(max(exponent, -exponent))), nil))
	if exponent < 0 {
		return power.Inv(power)
	}
	return power
}

// Cmp returns -1, 0 or +1 if d is less than, equal to or greater than other.
func (d Decimal) Cmp(other Decimal) int {
	if d.exponent == other.exponent || d.IsZero() || other.IsZero() {
		return cmp.Compare(d.mantissa, other.mantissa)
	}
	return cmp.Compare(d.exponent, other.exponent)
}

// IsZero reports whether d is 0, which no price is.
func (d Decimal) IsZero() bool { return d.mantissa == 0 }

// Decimal returns the exact value as mantissa * 10^exponent, with the smallest mantissa.
func (d Decimal) Decimal() (mantissa uint64, exponent int) {
	mantissa, exponent = d.mantissa, int(d.exponent)
	if mantissa != 0 && mantissa%priceToDecimal == 0 {
		mantissa, exponent = mantissa/priceToDecimal, exponent+DecimalDigits-significantDigits
	}
	for mantissa != 0 && mantissa%10 == 0 {
		mantissa, exponent = mantissa/10, exponent+1
	}
	return mantissa, exponent
}

// Rat returns the exact value, for arithmetic.
func (d Decimal) Rat() *big.Rat {
	value := new(big.Rat).SetUint64(d.mantissa)
	return value.Mul(value, computePowerOfTen(int(d.exponent)))
}

// Float64 returns an approximation of the value.
func (d Decimal) Float64() float64 { return convertToFloat(d.Decimal()) }

// String returns the exact value, without exponent or trailing fractional zeros.
func (d Decimal) String() string {
	mantissa, exponent := d.Decimal()
	digits := strconv.FormatUint(mantissa, 10)
	switch pointIndex := len(digits) + exponent; {
	case exponent >= 0:
		return digits + strings.Repeat("0", exponent)
	case pointIndex > 0:
		return digits[:pointIndex] + "." + digits[pointIndex:]
	default:
		return "0." + strings.Repeat("0", -pointIndex) + digits
	}
}

// MarshalText makes the JSON form a string, which keeps it exact.
func (d Decimal) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText is ParseDecimal.
func (d *Decimal) UnmarshalText(text []byte) (err error) {
	*d, err = ParseDecimal(string(text))
	return err
}

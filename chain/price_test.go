package chain_test

import (
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

var (
	inputPricePattern  = regexp.MustCompile(`^(\d+\.?\d*|\.\d+)([eE][+-]?0*\d{1,3})?$`)
	outputPricePattern = regexp.MustCompile(`^(0|[1-9]\d*)(\.\d*[1-9])?$`)
)

func parseRational(text string) *big.Rat {
	value, ok := new(big.Rat).SetString(text)
	if !ok {
		panic(fmt.Sprintf("%q is not a rational number", text))
	}
	return value
}

// parseReferencePrice returns text rounded half up to 8 significant digits, or nil if it is no
// valid price. An exponent of 4 digits is out of range for any text of at most 128 bytes.
func parseReferencePrice(text string) *big.Rat {
	if len(text) > 128 || !inputPricePattern.MatchString(text) || parseRational(text).Sign() == 0 {
		return nil
	}
	value, ten := parseRational(text), big.NewRat(10, 1)
	unit := big.NewRat(1, 1)
	for ; value.Cmp(big.NewRat(1e8, 1)) >= 0; value.Quo(value, ten) {
		unit.Mul(unit, ten)
	}
	for ; value.Cmp(big.NewRat(1e7, 1)) < 0; value.Mul(value, ten) {
		unit.Quo(unit, ten)
	}
	// FloatString rounds halves away from zero.
	value.Mul(parseRational(value.FloatString(0)), unit)
	if value.Cmp(big.NewRat(1, 1e18)) < 0 || value.Cmp(big.NewRat(1e18, 1)) > 0 {
		return nil
	}
	return value
}

func checkPriceText(t *testing.T, text string) (isValid bool) {
	price, err := chain.ParsePrice(text)
	expected := parseReferencePrice(text)
	if expected == nil {
		require.Error(t, err, "%q", text)
		return false
	}
	require.NoError(t, err)
	require.Equal(t, expected.String(), parseRational(price.String()).String(), "%q", text)
	return true
}

func TestParsePriceMatchesReference(t *testing.T) {
	const caseCount = 20_000
	random, validCount := newRandom(3), 0
	drawDigits := func() string {
		// Runs of 0, 4, 5 and 9 exercise rounding and carries.
		alphabet := []string{"0123456789", "09", "9995", "0045"}[random.IntN(4)]
		digits := make([]byte, random.IntN(14))
		for index := range digits {
			digits[index] = alphabet[random.IntN(len(alphabet))]
		}
		return string(digits)
	}
	for range caseCount {
		text := drawDigits() + []string{"", "."}[random.IntN(2)] + drawDigits()
		if random.IntN(2) == 0 {
			text += fmt.Sprintf("e%d", random.IntN(60)-35)
		}
		if checkPriceText(t, text) {
			validCount++
		}
	}
	require.Greater(t, validCount, caseCount/2)
	require.True(t, checkPriceText(t, strings.Repeat("0", 127)+"1"))
	require.False(t, checkPriceText(t, strings.Repeat("0", 128)+"1"))
}

func TestPriceCodesAreCanonicalAndOrdered(t *testing.T) {
	random := newRandom(4)
	var prices []chain.Price
	for price := chain.MinPrice; price < chain.MaxPrice; price += 90_000_000 {
		prices = append(prices, price, price+89_999_999)
	}
	for range 5000 {
		prices = append(prices, chain.MinPrice+chain.Price(random.Uint32N(uint32(chain.MaxPrice-1))))
	}
	for _, price := range prices {
		value := parseRational(price.String())
		mantissa, exponent := price.Decimal()
		require.Regexp(t, outputPricePattern, price.String())
		require.Zero(t, value.Cmp(parseRational(fmt.Sprintf("%de%d", mantissa, exponent))))
		require.Negative(t, value.Cmp(parseRational((price + 1).String())))
		require.Equal(t, price, parsePrice(price.String()))
		require.Equal(t, price, must(chain.PriceFromFloat(price.Float64())))
	}
}

func TestPriceFromFloatRejectsInvalidValues(t *testing.T) {
	for _, value := range []float64{0, -1, 9e-19, 1.1e18, math.NaN(), math.Inf(1), math.SmallestNonzeroFloat64} {
		_, err := chain.PriceFromFloat(value)
		require.Error(t, err, "%g", value)
	}
}

func TestNoPriceNeverReadsAsZero(t *testing.T) {
	require.True(t, math.IsNaN(chain.NoPrice.Float64()))
	require.Equal(t, "no_price", chain.NoPrice.String())
	prices := []chain.Price{chain.NoPrice, parsePrice("1.5")}
	require.Equal(t, `[null,"1.5"]`, string(must(json.Marshal(prices))))
	for _, text := range []string{`["0"]`, `[0]`, `[1.5]`, `[""]`, `["no_price"]`} {
		require.Error(t, json.Unmarshal([]byte(text), &prices), text)
	}
}

func FuzzParsePrice(f *testing.F) {
	vectors := loadVectors(f)
	for _, vector := range vectors.Prices {
		f.Add(vector.Input)
	}
	for _, text := range vectors.InvalidPrices {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) { checkPriceText(t, text) })
}

func TestPriceFromFloatRoundsAsTheDecimalConversionDoes(t *testing.T) {
	random := newRandom(9)
	for range 50_000 {
		mantissa := []float64{1e7, 1e8 - 1, float64(1e7 + random.IntN(9e7))}[random.IntN(3)]
		fraction := []float64{0, 0.5, 0.5 + 1e-4*random.NormFloat64(), random.Float64() - 0.5}[random.IntN(4)]
		center := (mantissa + fraction) * math.Pow10(random.IntN(40)-27)
		for _, value := range []float64{math.Nextafter(center, 0), center, math.Nextafter(center, math.Inf(1))} {
			expected, expectedErr := chain.ParsePrice(strconv.FormatFloat(value, 'e', 7, 64))
			actual, err := chain.PriceFromFloat(value)
			if actual != expected || (err == nil) != (expectedErr == nil) {
				require.Failf(t, "wrong price", "value %v gives %s, %v; expected %s, %v", value, actual, err, expected, expectedErr)
			}
		}
	}
}

package feed

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// unitPrefix matches the prefixes of 1000SATSUSDT and 1MBABYDOGEUSDT.
const unitPrefix = `(100+|1M)`

var (
	unitPrefixPattern = regexp.MustCompile(`^` + unitPrefix + `$`)
	// ambiguousUnitPattern applies to a symbol whose currencies are replaced by NUL. Its alternatives match SHIB1000USDT and 1000XBT;
	// 10KSHIB and SHIB1B; and 10JPY, 500SHIB, 1e6SHIB, kPEPE and MPEPE.
	ambiguousUnitPattern = regexp.MustCompile(`(^|\D)(100+|1[KM])(\D|$)` +
		`|(^|[^A-Z0-9])10*[KMB](\D|$)` +
		`|(^|[^A-Z0-9])([2-9]|\d\d+|1E\d+|\d+B|\d*(K|MM?|BN|KILO|MEGA|MILLION))\x00`)
)

// hasUnitPrefix reports whether symbol is plainSymbol after a number of units.
func hasUnitPrefix(symbol, plainSymbol string) bool {
	prefix, ok := strings.CutSuffix(strings.ToUpper(symbol), strings.ToUpper(plainSymbol))
	return ok && unitPrefixPattern.MatchString(prefix)
}

// inferUnitMultiplier returns the prefix of market's base currency in symbol, divided by that of its quote currency.
func inferUnitMultiplier(symbol, market string) (float64, error) {
	base, quote := splitPair(market)
	currencyPattern := regexp.MustCompile(
		`(?:(?:^|[^A-Z0-9])` + unitPrefix + `)?(` + regexp.QuoteMeta(base) + `|` + regexp.QuoteMeta(quote) + `)`)
	currencyPattern.Longest()
	upperCaseSymbol := strings.ToUpper(symbol)
	if ambiguousUnitPattern.MatchString(currencyPattern.ReplaceAllString(upperCaseSymbol, "\x00")) {
		return 0, fmt.Errorf("symbol %.50q may name a number of units: set unit_multiplier to the number of %s that its price is for",
			symbol, base)
	}

	multiplier := 1.0
	for _, match := range currencyPattern.FindAllStringSubmatch(upperCaseSymbol, -1) {
		switch unitCount, _ := strconv.ParseFloat(strings.Replace(match[1], "M", "e6", 1), 64); {
		case unitCount == 0:
		case match[2] == base:
			multiplier *= unitCount
		default:
			multiplier /= unitCount
		}
	}
	return multiplier, nil
}

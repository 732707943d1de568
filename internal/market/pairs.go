package market

import (
	"math"
	"slices"
	"strings"
)

// listing is a pair and the price around which it moves.
type listing struct {
	pair      string
	basePrice float64
}

// One pair in stablecoinInterval is a stablecoin, which matches the default pegged_fraction.
const (
	stablecoinInterval = 20
	stablecoinOffset   = 9
)

// ratePair converts the markets of Config.USDTVendors. It is the first stablecoin, so it is pegged if any pair is.
const (
	ratePair      = "USDT-USD"
	ratePairIndex = stablecoinOffset
)

var namedListings = []listing{
	{"BTC-USD", 104000}, {"ETH-USD", 3900}, {"SOL-USD", 215}, {"EUR-USD", 1.08}, {"USD-JPY", 152},
	{"SHIB-BTC", 1e-9}, {"BTC-IDR", 1e9}, {"ETH-BTC", 0.0375}, {"XRP-USD", 2.3}, {"GBP-USD", 1.27},
	{"BNB-USD", 690}, {"DOGE-USD", 0.32}, {"ADA-USD", 0.95}, {"XAU-USD", 2650}, {"PEPE-USD", 1.8e-5},
	{"AVAX-USD", 38}, {"LINK-USD", 22}, {"DOT-USD", 7.1}, {"LTC-USD", 105}, {"TRX-USD", 0.25},
	{"USD-CHF", 0.9}, {"AUD-USD", 0.63}, {"USD-CAD", 1.43}, {"USD-KRW", 1450}, {"USD-INR", 85},
	{"USD-BRL", 6.1}, {"USD-MXN", 20.4}, {"USD-TRY", 35}, {"BTC-KRW", 1.5e8}, {"BTC-JPY", 1.58e7},
	{"UNI-USD", 13}, {"AAVE-USD", 320}, {"ATOM-USD", 6.6}, {"XLM-USD", 0.41}, {"NEAR-USD", 5.3},
	{"BONK-USD", 3.1e-5}, {"XAG-USD", 30}, {"DOGE-BTC", 3.1e-6}, {"FLOKI-ETH", 4.5e-8}, {"BCH-USD", 450},
}

var namedStablecoins = []string{"USDT", "USDC", "DAI", "PYUSD", "FDUSD", "TUSD", "USDP", "GUSD", "FRAX", "LUSD"}

// Pairs returns the first count pairs of the simulator's list. BTC-USD is first.
func Pairs(count int) []string {
	pairs := make([]string, count)
	for index := range pairs {
		pairs[index] = getListing(index).pair
	}
	return pairs
}

// isConverted reports whether a vendor of Config.USDTVendors lists pair in USDT.
func isConverted(pair string) bool { return pair != ratePair && strings.HasSuffix(pair, "-USD") }

func isStablecoin(index int) bool { return index%stablecoinInterval == stablecoinOffset }

func getListing(index int) listing {
	stablecoinCount := (index + stablecoinInterval - 1 - stablecoinOffset) / stablecoinInterval
	floatingIndex := index - stablecoinCount
	switch {
	case isStablecoin(index) && stablecoinCount < len(namedStablecoins):
		return listing{namedStablecoins[stablecoinCount] + "-USD", 1}
	case isStablecoin(index):
		return listing{generateTicker(index) + "USD-USD", 1}
	case floatingIndex < len(namedListings):
		return namedListings[floatingIndex]
	}
	// The sum of two uniform exponents makes prices near 1 the most common.
	random := key(streamBasePrice).derive(uint64(index))
	exponent := 9 * (random.toUniform() + random.derive(0).toUniform() - 1)
	quoteCurrency := "USD"
	switch {
	case exponent < -6:
		quoteCurrency = "BTC"
	case exponent > 5:
		quoteCurrency = "IDR"
	case exponent > 3:
		quoteCurrency = "JPY"
	}
	return listing{generateTicker(index) + "-" + quoteCurrency, math.Pow(10, exponent)}
}

// generateTicker returns a distinct five-letter name for each index below chain.MaxPairs.
func generateTicker(index int) string {
	const consonants, vowels = "BDFGKLMNPRSTVZ", "AEIOU"
	// The multiplier is coprime to the number of names, so it permutes them.
	remainder := index * 7919
	ticker := make([]byte, 0, 5)
	for _, alphabet := range []string{consonants, vowels, consonants, vowels, consonants} {
		ticker = append(ticker, alphabet[remainder%len(alphabet)])
		remainder /= len(alphabet)
	}
	return string(ticker)
}

// selectPeggedPairs takes the stablecoins first, and then other pairs from the end of the list.
func selectPeggedPairs(pairCount, peggedCount int) []bool {
	var stablecoins, others []int
	for index := range pairCount {
		if isStablecoin(index) {
			stablecoins = append(stablecoins, index)
		} else {
			others = append(others, index)
		}
	}
	slices.Reverse(others)
	isPegged := make([]bool, pairCount)
	for _, index := range slices.Concat(stablecoins, others)[:peggedCount] {
		isPegged[index] = true
	}
	return isPegged
}

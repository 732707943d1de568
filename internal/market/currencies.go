package market

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
)

const (
	// APIKeyVariable is the environment variable from which FeedConfig takes the key of a currency vendor. Any key is valid.
	APIKeyVariable = "ORACLE_MARKET_API_KEY" //nolint:gosec // It is the name of a variable.
	// alwaysOpen names the schedule of a simulated currency vendor, which has no weekends.
	alwaysOpen       = "simulated"
	oandaAccountPath = "/v3/accounts/001-001-1-001"
)

var currencyCodes = []string{"AUD", "BRL", "CAD", "CHF", "EUR", "GBP", "INR", "JPY", "KRW", "MXN", "TRY", "USD", "XAG", "XAU"}

// currencyAPI is the part of a shape that only vendors of currency rates have.
type currencyAPI struct {
	// keyScheme is the first word of the Authorization header.
	keyScheme string
	// symbolsQuery is the parameter that lists the symbols, each after symbolPrefix.
	symbolsQuery, symbolPrefix string
	// With rejectsUnlisted, an unlisted symbol fails the request. Otherwise it is omitted.
	rejectsUnlisted bool
}

func isCurrencyPair(pair string) bool {
	base, quote, _ := strings.Cut(pair, "-")
	return slices.Contains(currencyCodes, base) && slices.Contains(currencyCodes, quote)
}

// checkAPIKey writes an error and returns false unless request has a key of the given scheme.
func checkAPIKey(writer http.ResponseWriter, request *http.Request, scheme string) bool {
	if !strings.HasPrefix(request.Header.Get("Authorization"), scheme+" ") {
		writeError(writer, http.StatusUnauthorized, "unauthorized", "expected the header Authorization: "+scheme+" KEY")
		return false
	}
	return true
}

// selectCurrencyPairs returns which pairs request asks for, by index. It returns nil after writing an error.
func (e *endpoint) selectCurrencyPairs(writer http.ResponseWriter, request *http.Request) []bool {
	if !checkAPIKey(writer, request, e.currencies.keyScheme) {
		return nil
	}
	isRequested := make([]bool, len(e.market.pairs))
	for symbol := range strings.SplitSeq(request.URL.Query().Get(e.currencies.symbolsQuery), ",") {
		name, hasPrefix := strings.CutPrefix(strings.ToUpper(symbol), e.currencies.symbolPrefix)
		if index := slices.Index(e.symbols[false], name); hasPrefix && index >= 0 && isCurrencyPair(e.market.pairs[index]) {
			isRequested[index] = true
		} else if e.currencies.rejectsUnlisted {
			writeJSON(writer, http.StatusBadRequest, map[string]string{"errorMessage": fmt.Sprintf("Invalid Instrument %.50s", symbol)})
			return nil
		}
	}
	return isRequested
}

// serveInstruments answers with OANDA's list of tradeable instruments.
func (m *Market) serveInstruments(writer http.ResponseWriter, request *http.Request, _ int) {
	if !checkAPIKey(writer, request, "Bearer") {
		return
	}
	var instruments []map[string]string
	for _, pair := range m.pairs {
		if isCurrencyPair(pair) {
			instruments = append(instruments, map[string]string{"name": strings.Replace(pair, "-", "_", 1), "type": "CURRENCY"})
		}
	}
	writeJSON(writer, http.StatusOK, map[string]any{"instruments": instruments})
}

package feed

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/pico-markets/oracle/chain"
)

const (
	maxEntryCount  = 2 * chain.MaxPairs
	maxSymbolBytes = 128
	// maxContainerCount bounds the recursion of gjson.Valid, which has no depth limit.
	maxContainerCount = 200_000
)

// entry is one quote of a response.
type entry struct {
	// symbol aliases the response body.
	symbol string
	price  chain.Price
	// timestamp has the vendor's unit and origin: only its order matters.
	timestamp float64
	// dropReason is empty for a valid quote.
	dropReason State
}

func (f *ResponseFormat) hasTimestamps() bool {
	return f.TimestampPath != "" || f.ResponseTimestampPath != ""
}

// parseEntries appends the quotes in body to entries.
func (f *ResponseFormat) parseEntries(entries []entry, body []byte) ([]entry, *pollError) {
	// A copy of each body would be most of the feed's garbage.
	text := strings.TrimPrefix(unsafe.String(unsafe.SliceData(body), len(body)), "\ufeff")
	if strings.Count(text, "[")+strings.Count(text, "{") > maxContainerCount {
		return nil, &pollError{reason: "too_large", message: fmt.Sprintf("response has more than %d arrays and objects", maxContainerCount)}
	}
	if !gjson.Valid(text) {
		return nil, &pollError{reason: "malformed", message: "response is not valid JSON"}
	}
	root := gjson.Parse(text)
	var timestampValue gjson.Result
	if f.ResponseTimestampPath != "" {
		timestampValue = root.Get(f.ResponseTimestampPath)
	}
	selectPath(root, f.QuotesPath).ForEach(func(symbol, value gjson.Result) bool {
		if f.SymbolPath != "" {
			symbol = value.Get(f.SymbolPath)
		}
		if f.TimestampPath != "" {
			timestampValue = value.Get(f.TimestampPath)
		}
		if name := getText(symbol); name != "" && len(name) <= maxSymbolBytes {
			entries = append(entries, f.parseEntry(name, getText(selectPath(value, f.PricePath)), getText(timestampValue)))
		}
		return len(entries) <= maxEntryCount
	})
	switch {
	case len(entries) == 0:
		return nil, &pollError{reason: "malformed", message: fmt.Sprintf("response has no entries at quotes_path %q and symbol_path %q", f.QuotesPath, f.SymbolPath)}
	case len(entries) > maxEntryCount:
		return nil, &pollError{reason: "too_large", message: fmt.Sprintf("response has more than %d entries", maxEntryCount)}
	}
	return entries, nil
}

func (f *ResponseFormat) parseEntry(symbol, priceText, timestampText string) entry {
	price, err := chain.ParsePrice(priceText)
	if err != nil {
		return entry{symbol: symbol, dropReason: classifyInvalidPrice(priceText)}
	}
	if !f.hasTimestamps() {
		return entry{symbol: symbol, price: price}
	}
	timestamp, ok := parseTimestamp(timestampText)
	if !ok {
		return entry{symbol: symbol, dropReason: StateInvalidTimestamp}
	}
	return entry{symbol: symbol, price: price, timestamp: timestamp}
}

func classifyInvalidPrice(text string) State {
	switch value, err := strconv.ParseFloat(text, 64); {
	case err == nil && value <= 0:
		return StateNotPositive
	case value > 0 && (value < minValue || value > maxValue):
		return StateOutOfRange
	default:
		return StateUnparsable
	}
}

// parseTimestamp accepts a number in any unit, or RFC 3339 text.
func parseTimestamp(text string) (float64, bool) {
	if number, err := strconv.ParseFloat(text, 64); err == nil {
		return number, number > 0 && !math.IsInf(number, 0)
	}
	instant, err := time.Parse(time.RFC3339, text)
	return float64(instant.UnixMicro()), err == nil
}

func selectPath(value gjson.Result, path string) gjson.Result {
	if path == "" {
		return value
	}
	return value.Get(path)
}

// getText returns a JSON string's content or a number's exact digits, and "" for other types.
func getText(value gjson.Result) string {
	if value.Type == gjson.Number {
		return value.Raw
	}
	return value.Str
}

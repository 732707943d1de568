package feed

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed/liveness"
)

const (
	maxEntryCount  = 2 * chain.MaxPairs
	maxSymbolBytes = 128
	// maxContainerCount bounds the recursion of measureValue, which has no depth limit.
	maxContainerCount = 200_000
	// maxErrorBytes bounds the search of an error body for a rate limit.
	maxErrorBytes = 4 << 10
	// maxCrossing admits the quotes of FX brokers, which combine several banks and cross by up to 3 bps.
	maxCrossing = 5e-4
	// maxUnixSeconds is in the year 5138. In milliseconds it is 1973, so the unit of a timestamp is unambiguous.
	maxUnixSeconds = 1e11
)

var rateLimitPattern = regexp.MustCompile(`(?i)\b429\b|too many requests|rate.?limit`)

// errorKeys are the numeric members of an error body, which the default format would read as symbols.
var errorKeys = []string{"code", "error", "status"}

// entry is one quote of a response or a stream.
type entry struct {
	// symbol may alias the response body.
	symbol string
	liveness.Book
	// timestamp is zero if the source has none.
	timestamp time.Time
	// dropReason is liveness.StateNone for a valid quote.
	dropReason State
}

// parseEntries appends the quotes in body to entries.
func (f *ResponseFormat) parseEntries(entries []entry, body []byte) ([]entry, *pollError) {
	// A copy of each body would be most of the feed's garbage.
	text := strings.TrimPrefix(unsafe.String(unsafe.SliceData(body), len(body)), "\ufeff")
	if strings.Count(text, "[")+strings.Count(text, "{") > maxContainerCount {
		return nil, &pollError{reason: "too_large", message: fmt.Sprintf("response has more than %d arrays and objects", maxContainerCount)}
	}
	root := gjson.Parse(text)
	parser := f.newEntryParser(root, entries)
	if measureDocument(text, parser.scanResponse) == 0 {
		return nil, &pollError{reason: "malformed", message: "response is not valid JSON"}
	}
	entries = parser.entries

	switch isError := f.isErrorBody(root, parser.getEnvelope(text), entries); {
	case isError && rateLimitPattern.MatchString(text[:min(len(text), maxErrorBytes)]):
		return nil, &pollError{reason: "rate_limited", message: "response reports a rate limit", retryAfter: defaultRetryAfter}
	case isError:
		return nil, &pollError{reason: "vendor_error", message: "response reports an error"}
	case parser.memberCount > maxEntryCount:
		return nil, &pollError{reason: "too_large", message: fmt.Sprintf("response has more than %d entries", maxEntryCount)}
	case len(entries) == 0:
		return nil, &pollError{
			reason:  "malformed",
			message: fmt.Sprintf("response has no entries at quotes_path %q and symbol_path %q", f.QuotesPath, f.SymbolPath),
		}
	}
	return entries, nil
}

// isErrorBody recognizes an error that arrives with status 200. The keys error and code count only
// in a response without quotes, because vendors also use them for warnings and for success.
// envelope is root, or a copy without the entries.
func (f *ResponseFormat) isErrorBody(root, envelope gjson.Result, entries []entry) bool {
	if f.ErrorPath != "" && hasContent(root.Get(f.ErrorPath)) {
		return true
	}
	if !root.IsObject() {
		return false
	}
	if strings.EqualFold(envelope.Get("status").Str, "error") || envelope.Get("success").Type == gjson.False {
		return true
	}
	hasQuotes := slices.ContainsFunc(entries, func(parsed entry) bool {
		return parsed.dropReason == liveness.StateNone && !slices.Contains(errorKeys, parsed.symbol)
	})
	return !hasQuotes && (hasContent(root.Get("error")) || hasContent(root.Get("code")))
}

func hasContent(value gjson.Result) bool {
	return !slices.Contains([]string{"", "null", "false", "0", `"0"`, `""`, "[]", "{}"}, strings.Join(strings.Fields(value.Raw), ""))
}

// The indexes of entryParser.fields. The activity paths follow them.
const (
	symbolField = iota
	bidField
	askField
	timestampField
	priceField
	firstActivityField
)

// entryParser reads the entries of one response.
type entryParser struct {
	selector
	format  *ResponseFormat
	entries []entry
	// memberCount includes the members that are no entries. Those beyond maxEntryCount are not parsed.
	memberCount int
	// timestamp is the value of timestampText, which consecutive entries often share.
	timestampText string
	timestamp     time.Time
	// fromEntries and afterEntries are suffixes of the response, if the entries are in one member of its root.
	fromEntries, afterEntries string
}

func (f *ResponseFormat) newEntryParser(root gjson.Result, entries []entry) *entryParser {
	paths := append([]string{f.SymbolPath, f.BidPath, f.AskPath, f.TimestampPath, f.PricePath}, f.ActivityPaths...)
	parser := &entryParser{selector: newSelector(paths), format: f, entries: entries}
	if f.ResponseTimestampPath != "" {
		parser.timestamp = parseTimestamp(getText(root.Get(f.ResponseTimestampPath).Raw))
	}
	return parser
}

func (p *entryParser) getFieldText(index int) string { return getText(p.fields[index].value) }

// getEnvelope returns the scanned response, if possible without its entries. gjson would read those to find that a key is absent.
func (p *entryParser) getEnvelope(response string) gjson.Result {
	if p.fromEntries == "" {
		return gjson.Parse(response)
	}
	return gjson.Parse(response[:len(response)-len(p.fromEntries)] + "null" + p.afterEntries)
}

// scanResponse measures the value at the start of text, and appends the entries at QuotesPath.
func (p *entryParser) scanResponse(text string) int {
	path := p.format.QuotesPath
	switch {
	case path == "":
		return p.scanEntries(text)
	case getByte(text, 0) == '{' && plainPathPattern.MatchString(path) && !strings.Contains(path, "."):
		isFound := false
		return scanMembers(text, func(key, text string) int {
			if key != path || isFound {
				return measureValue(text)
			}
			isFound = true
			length := p.scanEntries(text)
			if first := getByte(text, 0); first == '{' || first == '[' {
				p.fromEntries, p.afterEntries = text, text[length:]
			}
			return length
		})
	}

	length := measureValue(text)
	// The result of a GJSON query or literal need not be valid.
	if root := gjson.Parse(text[:length]); root.Type == gjson.JSON && measureDocument(root.Get(path).Raw, p.scanEntries) == 0 {
		p.entries = p.entries[:0]
	}
	return length
}

func (p *entryParser) scanEntries(text string) int {
	if first := getByte(text, 0); first != '{' && first != '[' {
		return measureValue(text)
	}
	return scanMembers(text, func(key, text string) int {
		p.memberCount++
		if p.memberCount > maxEntryCount {
			return measureValue(text)
		}
		length := p.selectFields(text)
		parsed := p.parseEntry(key, text[:length])
		if parsed.symbol != "" && len(parsed.symbol) <= maxSymbolBytes {
			p.entries = append(p.entries, parsed)
		}
		return length
	})
}

// parseEntry requires the fields of value.
func (p *entryParser) parseEntry(key, value string) entry {
	parsed := entry{symbol: key}
	if p.format.SymbolPath != "" {
		parsed.symbol = p.getFieldText(symbolField)
	}

	bidText := p.getFieldText(bidField)
	hasBook := p.fields[bidField].value != ""
	if !hasBook && p.format.PricePath != "" {
		bidText = p.getFieldText(priceField)
	} else if !hasBook {
		bidText = getText(value)
	}
	parsed.Bid, parsed.dropReason = parseValue(bidText)
	parsed.Ask = parsed.Bid
	if hasBook && parsed.dropReason == liveness.StateNone {
		parsed.Ask, parsed.dropReason = parseValue(p.getFieldText(askField))
	}
	parsed.IsLocked = hasBook && p.format.PricePath != "" && parsed.Bid == parsed.Ask
	if parsed.Bid > parsed.Ask*(1+maxCrossing) {
		parsed.dropReason = cmp.Or(parsed.dropReason, liveness.StateInvalidBook)
	}

	for index := range p.format.ActivityPaths {
		value := p.fields[firstActivityField+index].value
		if size := parseSize(value); size >= 0 && strings.ContainsFunc(cmp.Or(getText(value), value), unicode.IsDigit) {
			parsed.Sizes[index%len(parsed.Sizes)] += size
		} else {
			parsed.AddMissingSize(index, size)
		}
	}

	if text := p.getFieldText(timestampField); text != p.timestampText {
		p.timestampText = text
		p.timestamp = parseTimestamp(text)
	}
	parsed.timestamp = p.timestamp
	if parsed.timestamp.IsZero() && (p.format.TimestampPath != "" || p.format.ResponseTimestampPath != "") {
		parsed.dropReason = cmp.Or(parsed.dropReason, liveness.StateInvalidTimestamp)
	}
	return parsed
}

// parseSize returns a hash of a value that is not a finite number, so that its changes still count. A restart must not change it.
func parseSize(value string) float64 {
	if value == "" {
		return 0
	}
	size, err := strconv.ParseFloat(getText(value), 64)
	if err != nil || !(math.Abs(size) < maxValue*maxValue) {
		return float64(crc32.ChecksumIEEE([]byte(value)))
	}
	return size
}

// parseValue returns a price, or the reason for dropping it.
func parseValue(text string) (float64, State) {
	if price, err := chain.ParsePrice(text); err == nil {
		return price.Float64(), liveness.StateNone
	}
	switch value, err := strconv.ParseFloat(text, 64); {
	case err == nil && value <= 0:
		return 0, liveness.StateNotPositive
	case value > 0 && (value < minValue || value > maxValue):
		return 0, liveness.StateOutOfRange
	default:
		return 0, liveness.StateUnparsable
	}
}

// parseTimestamp accepts RFC 3339 text, or Unix time in seconds, milliseconds, microseconds or
// nanoseconds. It returns the zero time for anything else.
func parseTimestamp(text string) time.Time {
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil {
		instant, _ := time.Parse(time.RFC3339, text)
		return instant
	}
	if !(seconds > 0 && seconds < maxUnixSeconds*1e9) {
		return time.Time{}
	}
	for seconds >= maxUnixSeconds {
		seconds /= 1000
	}
	return time.UnixMicro(int64(seconds * 1e6))
}

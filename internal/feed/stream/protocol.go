package stream

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Vendor holds the defaults of a protocol.
type Vendor struct {
	URL string
	// SymbolFormat spells a market with {BASE} and {QUOTE}, or {base} and {quote} for lower case.
	SymbolFormat  string
	HasTimestamps bool
	// HasTokenURL means that URL is an HTTP endpoint, which assigns the WebSocket URL of each connection.
	HasTokenURL bool
}

// GetScheme returns the unencrypted scheme of the vendor's URL.
func (v Vendor) GetScheme() string {
	if v.HasTokenURL {
		return "http"
	}
	return "ws"
}

// protocol is one exchange's API. Its limits leave a margin below the documented ones.
type protocol struct {
	Vendor
	// hasSnapshots is true if a subscription is answered with the current quote.
	hasSnapshots bool
	// isCompressed is true if binary messages hold gzip data.
	isCompressed bool
	// greetingType is the type of a first message that must precede all requests, or empty.
	greetingType string
	// ping is the vendor's text message, or empty for a WebSocket ping frame.
	ping string
	// symbolPath selects the symbols of an update, in GJSON syntax. It is empty if no field holds only the symbol.
	symbolPath string
	// maxSymbolSilence exceeds the interval at which the vendor repeats an unchanged symbol, or is 0 if it does not.
	maxSymbolSilence time.Duration
	// statusRequest subscribes to the statuses of all markets, or is nil if the protocol has none.
	statusRequest any

	// maxMessageBytes is 0 for the default.
	maxMessageBytes                         int64
	symbolsPerConnection, symbolsPerRequest int
	dialInterval                            time.Duration
	// forbiddenDelay is the documented duration of a ban that is reported with status 403.
	forbiddenDelay time.Duration
	// A connection sends requestBurst subscription requests at once, and then one per requestInterval.
	requestBurst    int
	requestInterval time.Duration

	// newRequest returns the JSON value that subscribes to symbols.
	newRequest func(symbols []string) any
	// newNumberedRequest replaces newRequest if the vendor accepts or refuses each request by its ID.
	newNumberedRequest func(id int, symbols []string) any
	decode             func(d *Decoder, message []byte) error
}

var protocols = map[string]*protocol{
	"binance": &binanceProtocol, "bybit": &bybitProtocol, "coinbase": &coinbaseProtocol, "kraken": &krakenProtocol, "okx": &okxProtocol,
	"gate": &gateProtocol, "htx": &htxProtocol, "kucoin": &kucoinProtocol,
}

// HasSnapshots reports whether the vendor of a known protocol answers a subscription with the current quote.
func HasSnapshots(protocolName string) bool { return protocols[protocolName].hasSnapshots }

// Protocols returns the names of the supported protocols, sorted.
func Protocols() []string { return slices.Sorted(maps.Keys(protocols)) }

// Describe returns the defaults of a protocol, or false if it is unknown.
func Describe(protocolName string) (Vendor, bool) {
	if known, ok := protocols[protocolName]; ok {
		return known.Vendor, true
	}
	return Vendor{}, false
}

func findProtocol(name string) (*protocol, error) {
	if known, ok := protocols[name]; ok {
		return known, nil
	}
	return nil, fmt.Errorf("stream is %.50q, expected one of %v", name, Protocols())
}

type object = map[string]any

func mapSymbols[T any](symbols []string, convert func(symbol string) T) []T {
	converted := make([]T, len(symbols))
	for index, symbol := range symbols {
		converted[index] = convert(symbol)
	}
	return converted
}

var errMalformed = &failure{reason: ReasonMalformed, message: "received a message that does not follow the protocol"}

// minElementBytes bounds the decoded size of a large message. A level of an order book has at least 7 bytes for each comma.
const (
	minElementBytes   = 6
	largeMessageBytes = 1 << 20
)

var errTooManyElements = &failure{reason: ReasonTooLarge, message: "received a message with too many elements"}

// unmarshalMessage discards the decoder's error, which may quote a price.
func unmarshalMessage(message []byte, value any) error {
	if len(message) > largeMessageBytes && bytes.Count(message, []byte(",")) > len(message)/minElementBytes {
		return errTooManyElements
	}
	if json.Unmarshal(message, value) != nil {
		return errMalformed
	}
	return nil
}

func isValidJSON(message []byte) bool { return jsontext.Value(message).IsValid() }

// decimal is a JSON number or a string that holds one. Any other value is NaN, which invalidates
// one quote instead of the whole message.
type decimal float64

func (d *decimal) UnmarshalJSON(text []byte) error {
	*d = parseDecimal(strings.Trim(string(text), `"`))
	return nil
}

func parseDecimal(text string) decimal {
	value, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsInf(value, 0) {
		value = math.NaN()
	}
	return decimal(value)
}

// level is a price and the size offered at it.
type level [2]decimal

// toTime converts Unix milliseconds, of which 0 means none.
func toTime(unixMs int64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs)
}

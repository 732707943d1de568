package recording

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/pico-markets/oracle/internal/feed/stream"
)

// symbolPaths locate the symbol in a market message of each protocol. The first path that matches names the protocol.
var symbolPaths = []struct{ protocol, marker, path string }{
	{"binance", "stream", "data.s"}, {"bybit", "topic", "data.s"}, {"coinbase", "product_id", "product_id"},
	{"okx", "data.0.seqId", "arg.instId"}, {"kraken", "data.0.bid", "data.0.symbol"},
}

// quoteCurrencies split the symbols of Binance and Bybit, which have no separator. Longer names come first.
var quoteCurrencies = []string{"FDUSD", "USDT", "USDC", "USD", "EUR", "TRY", "BRL", "JPY", "BTC", "ETH", "BNB"}

// parseLog reads lines of a receipt time and a message, and keeps the messages that concern a market.
func parseLog(content []byte) (*Recording, error) {
	recorded := &Recording{}
	collector := &tickCollector{pairs: map[string]string{}}
	lineNumber := 0
	for line := range bytes.Lines(content) {
		lineNumber++
		timeText, raw, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" "))
		// A line that starts with the URL is the recorder's own request.
		if len(timeText) == 0 || bytes.HasPrefix(timeText, []byte("ws")) {
			continue
		}
		at, err := parseReceiptTime(string(timeText))
		if err != nil || !gjson.ValidBytes(raw) {
			return nil, fmt.Errorf("line %d: expected a Unix time and a JSON message", lineNumber)
		}
		symbol := recorded.findSymbol(raw)
		if symbol == "" {
			continue
		}
		if collector.pairs[symbol] == "" {
			collector.pairs[symbol] = toPair(symbol)
			if collector.pairs[symbol] == "" {
				return nil, fmt.Errorf("line %d: symbol %.50q ends in none of %v", lineNumber, symbol, quoteCurrencies)
			}
		}
		// The recorder's clock may step back, but the order of the lines is that of the connection.
		if count := len(recorded.Messages); count > 0 && at.Before(recorded.Messages[count-1].At) {
			at = recorded.Messages[count-1].At
		}
		recorded.Messages = append(recorded.Messages, Message{At: at, Raw: raw, Symbol: symbol})
	}
	if len(recorded.Messages) == 0 {
		return recorded, nil
	}
	collector.recorded = recorded
	decoder, err := stream.NewDecoder(recorded.Protocol, slices.Collect(maps.Keys(collector.pairs)), collector)
	if err != nil {
		return nil, err
	}
	for _, message := range recorded.Messages {
		if err := decoder.Decode(message.Raw, message.At); err != nil {
			return nil, fmt.Errorf("message at %s: %w", message.At.Format(time.RFC3339Nano), err)
		}
	}
	return recorded, nil
}

// parseReceiptTime accepts Unix nanoseconds, or seconds with a fraction and a colon.
func parseReceiptTime(text string) (time.Time, error) {
	if seconds, hasColon := strings.CutSuffix(text, ":"); hasColon {
		sinceEpoch, err := time.ParseDuration(seconds + "s")
		return time.Unix(0, int64(sinceEpoch)).UTC(), err
	}
	nanoseconds, err := strconv.ParseInt(text, 10, 64)
	return time.Unix(0, nanoseconds).UTC(), err
}

// findSymbol returns "" for a message that concerns no market. The first that does sets r.Protocol.
func (r *Recording) findSymbol(raw []byte) string {
	for _, candidate := range symbolPaths {
		if cmp.Or(r.Protocol, candidate.protocol) == candidate.protocol && gjson.GetBytes(raw, candidate.marker).Exists() {
			r.Protocol = candidate.protocol
			return gjson.GetBytes(raw, candidate.path).Str
		}
	}
	return ""
}

// toPair returns "" if it cannot split symbol.
func toPair(symbol string) string {
	if strings.ContainsAny(symbol, "-/") {
		return strings.Replace(symbol, "/", "-", 1)
	}
	for _, currency := range quoteCurrencies {
		if base, ok := strings.CutSuffix(symbol, currency); ok && base != "" {
			return base + "-" + currency
		}
	}
	return ""
}

type tickCollector struct {
	recorded *Recording
	// pairs is keyed by symbol.
	pairs map[string]string
}

func (c *tickCollector) HandleQuote(quote stream.Quote) {
	c.recorded.Ticks = append(c.recorded.Ticks, Tick{
		At:        quote.ReceivedAt,
		Vendor:    c.recorded.Protocol,
		Pair:      c.pairs[quote.Symbol],
		Sequence:  quote.Sequence,
		Timestamp: quote.Timestamp,
		Bid:       quote.Bid,
		Ask:       quote.Ask,
		BidSize:   quote.BidSize,
		AskSize:   quote.AskSize,
	})
}

func (*tickCollector) HandleWithdrawal(string, stream.Reason) {}

package market

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const timestampLayout = "2006-01-02T15:04:05.000000Z"

var fieldPattern = regexp.MustCompile(`\$[a-zA-Z]+`)

// template is JSON text with fields such as $bid. literals has one more element than fields.
type template struct{ literals, fields []string }

func newTemplate(text string) template {
	return template{fieldPattern.Split(text, -1), fieldPattern.FindAllString(text, -1)}
}

// priceAppender formats a price.
type priceAppender func(body []byte, price float64) []byte

// entry holds the values of a template's fields.
type entry struct {
	symbol, status string
	quote          *Quote
	// previous is the quote that a stream has sent before.
	previous    *Quote
	appendPrice priceAppender
}

func (t *template) appendEntry(body []byte, values entry) []byte {
	for index, field := range t.fields {
		body = append(body, t.literals[index]...)
		switch field {
		case "$symbol":
			body = append(body, values.symbol...)
		case "$lowerSymbol":
			body = append(body, strings.ToLower(values.symbol)...)
		case "$last":
			body = values.appendPrice(body, values.quote.Last)
		case "$bid":
			body = values.appendPrice(body, values.quote.Bid)
		case "$ask":
			body = values.appendPrice(body, values.quote.Ask)
		case "$previousBid":
			body = values.appendPrice(body, values.previous.Bid)
		case "$previousAsk":
			body = values.appendPrice(body, values.previous.Ask)
		case "$bidSize":
			body = strconv.AppendFloat(body, values.quote.BidSize, 'f', -1, 64)
		case "$askSize":
			body = strconv.AppendFloat(body, values.quote.AskSize, 'f', -1, 64)
		case "$volume":
			// The models have no trades, so the volume changes with the sizes.
			body = strconv.AppendFloat(body, 1e6+values.quote.BidSize+values.quote.AskSize, 'f', 2, 64)
		case "$isTrading":
			body = strconv.AppendBool(body, values.quote.IsTrading())
		case "$status":
			body = append(body, values.status...)
		case "$sequence":
			body = strconv.AppendInt(body, values.quote.sequence, 10)
		case "$ms":
			body = strconv.AppendInt(body, values.quote.TimestampMs, 10)
		case "$time":
			body = time.UnixMilli(values.quote.TimestampMs).UTC().AppendFormat(body, timestampLayout)
		}
	}
	return append(body, t.literals[len(t.fields)]...)
}

// appendDecimal writes value without an exponent, as exchanges do, with at least 9 significant digits.
func appendDecimal(body []byte, value float64) []byte {
	return strconv.AppendFloat(body, value, 'f', max(0, 8-int(math.Floor(math.Log10(value)))), 64)
}

var invalidPrices = []string{"0", "-1.5", "NaN", "", "1e40", "1e-40", "12,5"}

// newInvalidPriceAppender returns a replacement for appendDecimal that rotates through invalidPrices.
func newInvalidPriceAppender(variant uint64) priceAppender {
	return func(body []byte, _ float64) []byte {
		variant++
		return append(body, invalidPrices[variant%uint64(len(invalidPrices))]...)
	}
}

// formatSymbols returns a vendor's symbol for each pair, with separator in place of the hyphen.
func (m *Market) formatSymbols(quotesUSDT bool, separator string) []string {
	symbols := make([]string, len(m.pairs))
	for index, pair := range m.pairs {
		if quotesUSDT && isConverted(pair) {
			pair += "T"
		}
		symbols[index] = strings.Replace(pair, "-", separator, 1)
	}
	return symbols
}

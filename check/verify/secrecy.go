package verify

import (
	"encoding/base64"
	"slices"
	"strconv"

	"github.com/pico-markets/oracle/check/proof"
)

// The sources of an Output.
const (
	LogSource     = "log"
	MetricsSource = "metrics"
)

const (
	// saltPrefixLength also finds an abbreviated salt, and is too long for a match by chance.
	saltPrefixLength = 12
	// One price in pairsPerChanceMatch may equal a counter or a duration by chance.
	pairsPerChanceMatch = 200
)

// Output holds words and numbers that a node wrote to its log or its metrics.
type Output struct {
	Node   string   `json:"node"`
	Source string   `json:"source"`
	Tokens []string `json:"tokens"`
}

// checkOutputs searches every node's output for each honest member's salts, and its own output for its prices.
func (v *verifier) checkOutputs(promise *Promise) {
	prefixWriters, sources, numbers := map[string]string{}, map[string][]string{}, map[string]map[float64]bool{}
	for _, output := range v.timeline.Outputs {
		if numbers[output.Node] == nil {
			numbers[output.Node] = map[float64]bool{}
		}
		sources[output.Node] = append(sources[output.Node], output.Source)
		for _, token := range output.Tokens {
			prefixWriters[token[:min(len(token), saltPrefixLength)]] = "the " + output.Source + " of " + output.Node
			if number, err := strconv.ParseFloat(token, 64); err == nil {
				numbers[output.Node][number] = true
			}
		}
	}
	for _, round := range v.chain {
		if round.transcript == nil {
			continue
		}
		for _, reveal := range round.transcript.Reveals {
			name := round.committee.Members[reveal.MemberIndex].Name
			if !slices.Contains(sources[name], LogSource) || !slices.Contains(sources[name], MetricsSource) ||
				v.isAffected(name, v.getLifetime(round), Byzantine) {
				continue
			}
			writer := prefixWriters[reveal.Salt.String()[:saltPrefixLength]] +
				prefixWriters[base64.StdEncoding.EncodeToString(reveal.Salt[:])[:saltPrefixLength]]
			promise.expect(writer == "", "round %d: the salt of %s is in %s", round.Round, name, writer)
			prices := findPrices(reveal.Prices, numbers[name])
			promise.expect(len(prices) <= len(reveal.Prices)/pairsPerChanceMatch,
				"round %d: the output of %s holds its prices %v", round.Round, name, prices)
		}
	}
}

// findPrices returns the distinct prices that are among numbers.
func findPrices(prices []proof.Price, numbers map[float64]bool) (found []proof.Price) {
	for _, price := range prices {
		if price != 0 && numbers[price.Float64()] && !slices.Contains(found, price) {
			found = append(found, price)
		}
	}
	return found
}

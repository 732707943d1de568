package relayer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/relay/internal/contract"
)

const (
	// keepAliveAge is the age of the verifier's newest header at which it gets another, long before it would expire.
	keepAliveAge = 24 * time.Hour
	// minInclusionTime is how long the verifier must still accept a round for an update to be worth sending.
	minInclusionTime = 2 * time.Second
	// pairsPerGroup consecutive pair IDs share a storage slot, whose first write costs 22,000 gas.
	pairsPerGroup = 4
	// maxGroups keep an update far below a transaction's gas cap. One of fallbackGroups follows if a node still refuses it.
	maxGroups, fallbackGroups = 200, 20
	// maxPairsPerRead keep getUncheckedPrices below a node's gas cap for calls.
	maxPairsPerRead = 1000
)

// candidate is a pair that an update should have.
type candidate struct {
	pair       string
	group      int
	storedTime int64
	quote      quote
	// Without isDue, the pair only joins an update of others.
	isDue, correctsWaiting bool
}

// findUpdates returns the update that is due, and then a smaller one if it is large.
func (p *planner) findUpdates(ctx context.Context, v *view) ([]*action, error) {
	// The verifier's limit counts, which exceeds that of a client: the last round before a halt is still the best price.
	roundTime := p.Oracle.Genesis.QuoteTimeMs(&v.header.Header) / 1000
	if p.Oracle.Now().Sub(time.Unix(roundTime, 0)) > max(p.settings.MaxUpdateAge-minInclusionTime, p.settings.MaxUpdateAge/2) {
		return nil, nil
	}
	candidates, err := p.listCandidates(ctx, v, roundTime)
	if err != nil || !slices.ContainsFunc(candidates, func(c candidate) bool { return c.isDue }) {
		return nil, err
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		if a.isDue != b.isDue {
			return map[bool]int{true: -1, false: 1}[a.isDue]
		}
		return cmp.Compare(a.storedTime, b.storedTime)
	})
	updates := []*action{newUpdate(v, candidates, roundTime, maxGroups)}
	if fallback := newUpdate(v, candidates, roundTime, fallbackGroups); len(fallback.quotes) < len(updates[0].quotes) {
		updates = append(updates, fallback)
	}
	return updates, nil
}

func (p *planner) listCandidates(ctx context.Context, v *view, roundTime int64) (candidates []candidate, err error) {
	committee, results := v.latest.Committee, v.latest.WireRound().Results
	if len(p.Policy.Pairs) == 0 {
		// Unlike submitHistory, an update needs no earlier round, which the oracle's nodes may have removed.
		isDue := roundTime-int64(v.state.Time) > int64(keepAliveAge/time.Second)
		return []candidate{{pair: committee.Pairs[0], quote: p.Policy.convertResult(results[0]), isDue: isDue}}, nil
	}
	pairIDs, storedPrices, err := p.readStoredPrices(ctx, v)
	if err != nil {
		return nil, err
	}
	for index, pair := range p.Policy.Pairs {
		var result chain.Result
		if pairIndex := committee.FindPair(pair); pairIndex >= 0 {
			result = results[pairIndex]
		}
		c := candidate{pair: pair, group: int(pairIDs[index]) / pairsPerGroup, storedTime: storedPrices[index].Time.Int64(),
			quote: p.Policy.convertResult(result)}
		p.metrics.priceTime.WithLabelValues(pair).Set(float64(c.storedTime))
		if !p.isNewer(v, roundTime, c.quote, storedPrices[index]) {
			continue
		}
		age := time.Duration(roundTime-c.storedTime) * time.Second
		isDue, isNearlyDue := p.Policy.assess(p.Policy.convertStoredPrice(storedPrices[index]), c.quote, age)
		isDue = isDue || c.storedTime == 0
		if waiting := v.waiting; waiting == unknownAction {
			c.correctsWaiting = true
		} else if waiting != nil && waiting.roundTime >= c.storedTime && waiting.quotes[pair].estimate != nil {
			c.correctsWaiting, _ = p.Policy.assess(waiting.quotes[pair], c.quote, 0)
		}
		if c.isDue = isDue || c.correctsWaiting; c.isDue || isNearlyDue {
			candidates = append(candidates, c)
		}
	}
	return candidates, nil
}

// isNewer reports whether the latest round, of roundTime, would replace stored.
func (p *planner) isNewer(v *view, roundTime int64, latest quote, stored contract.StoredPrice) bool {
	if roundTime != stored.Time.Int64() {
		return roundTime > stored.Time.Int64()
	}
	// From version 2 on, the verifier's newest round also replaces the results of its own second.
	return p.settings.Version > 1 &&
		(v.header.Round > v.state.Round || v.header.Round == v.state.Round && latest.estimate.Cmp(stored.Estimate) != 0)
}

func (p *planner) readStoredPrices(ctx context.Context, v *view) (pairIDs []uint16, prices []contract.StoredPrice, err error) {
	for _, pair := range p.Policy.Pairs {
		id, err := evm.FindPairID(v.latest.Committee, pair)
		if err != nil {
			return nil, nil, markOracleError(err)
		}
		pairIDs = append(pairIDs, uint16(id))
	}
	for page := range slices.Chunk(pairIDs, maxPairsPerRead) {
		pagePrices, err := v.reader.ReadStoredPrices(ctx, p.Verifier, page...)
		if err != nil {
			return nil, nil, err
		}
		prices = append(prices, pagePrices...)
	}
	return pairIDs, prices, nil
}

// newUpdate returns the update of the candidates in the first groupCount groups.
func newUpdate(v *view, candidates []candidate, roundTime int64, groupCount int) *action {
	update := &action{name: "update", round: v.header.Round, quotes: map[string]quote{}, roundTime: roundTime}
	groups := map[int]bool{}
	var pairs []string
	for _, c := range candidates {
		if c.isDue {
			update.causes = append(update.causes, fmt.Sprintln(c.pair, c.storedTime))
		}
		update.correctsWaiting = update.correctsWaiting || c.correctsWaiting
		if groups[c.group] || len(groups) < groupCount {
			groups[c.group], update.quotes[c.pair], pairs = true, c.quote, append(pairs, c.pair)
		}
	}
	update.encode = func(ctx context.Context) ([]byte, error) {
		// The verifier checks no certificate of the handover that it has followed.
		options := evm.Options{IncludeKeys: v.state.MissingKeyCount > 0 && v.state.CommitteeHash == v.header.CommitteeHash}
		encoded, err := v.latest.FetchLateVotes(ctx).GetUpdate(pairs, options)
		if err != nil {
			return nil, markOracleError(err)
		}
		return encoded.Calldata, nil
	}
	return update
}

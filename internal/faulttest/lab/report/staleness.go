package report

import (
	"slices"
	"sort"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// Staleness is the age of a pair's newest usable result at one client, over all pairs and instants.
type Staleness struct {
	Firm   Distribution `json:"firm"`
	Bounds Distribution `json:"bounds"`
}

// measureStaleness uses the first subscriber, which fails over, or else the observer of the load's node.
func (b *builder) measureStaleness() {
	receipts := slices.DeleteFunc(slices.Clone(b.receipts), func(current receipt) bool {
		if b.plan.Load.Subscribers > 0 {
			return current.subscriber != 1
		}
		return current.node != b.plan.GetLoadNode()
	})
	b.report.StalenessMs = Staleness{
		summarizeAgeRanges(b.countAgeRanges(receipts, chain.Result.IsPriced)), summarizeAgeRanges(b.countAgeRanges(receipts, isBounded)),
	}
}

// countAgeRanges returns how often a pair's age passed through each range, from round 1's sample time until the end of the run.
// Until a pair's first usable result, its age counts from that sample time.
func (b *builder) countAgeRanges(receipts []receipt, isUsable func(chain.Result) bool) map[interval]int {
	type heldResult struct{ sampled, received time.Duration }
	start, counts := b.plan.GetSampleTime(1), map[interval]int{}
	held := slices.Repeat([]heldResult{{start, start}}, b.plan.Network.Pairs)
	replaceResult := func(pair int, next heldResult) {
		if old := held[pair]; next.received > old.received {
			counts[interval{old.received - old.sampled, next.received - old.sampled}]++
		}
		held[pair] = next
	}
	for _, receipt := range receipts {
		r := receipt.round
		for pair, result := range r.results {
			if isUsable(result) {
				replaceResult(pair, heldResult{r.getOrigin(), min(receipt.at+receipt.verification, b.end)})
			}
		}
	}
	for pair := range held {
		replaceResult(pair, heldResult{received: b.end})
	}
	return counts
}

// summarizeAgeRanges weights each age by its duration, with a resolution of 1 ms. Count is the number of ranges.
func summarizeAgeRanges(counts map[interval]int) (summary Distribution) {
	for ages, count := range counts {
		if summary.Count == 0 || toMs(ages.start) < summary.Min {
			summary.Min = toMs(ages.start)
		}
		summary.Max, summary.Count = max(summary.Max, toMs(ages.end)), summary.Count+count
	}
	sumMsBelow := func(limitMs float64) (sum float64) {
		for ages, count := range counts {
			sum += float64(count) * max(0, min(limitMs, toMs(ages.end))-toMs(ages.start))
		}
		return sum
	}
	totalMs := sumMsBelow(summary.Max)
	getQuantile := func(fraction float64) float64 {
		ageMs := sort.Search(int(summary.Max)+1, func(ageMs int) bool { return sumMsBelow(float64(ageMs)) >= fraction*totalMs })
		return min(float64(ageMs), summary.Max)
	}
	summary.P50, summary.P99 = getQuantile(0.5), getQuantile(0.99)
	return summary
}

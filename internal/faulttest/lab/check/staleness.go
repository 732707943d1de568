package check

import (
	"slices"
	"sort"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
)

// Staleness is the age of a pair's newest usable result at one client, over all pairs and instants.
type Staleness struct {
	Firm   Distribution `json:"firm"`
	Bounds Distribution `json:"bounds"`
}

// measureStaleness uses the first subscriber, which fails over, or else the observer of the load's node.
func (c *checker) measureStaleness() {
	receipts := slices.DeleteFunc(slices.Clone(c.Receipts), func(receipt *history.Receipt) bool {
		if c.plan.Load.Subscribers > 0 {
			return receipt.Subscriber != 1
		}
		return receipt.Node != c.plan.GetLoadNode() || receipt.Error != ""
	})
	c.report.StalenessMs = Staleness{
		summarizeAgeRanges(c.countAgeRanges(receipts, chain.Result.IsPriced)), summarizeAgeRanges(c.countAgeRanges(receipts, isBounded)),
	}
}

// countAgeRanges returns how often a pair's age passed through each range, from round 1's sample time until the end of the run.
// Until a pair's first usable result, its age counts from that sample time.
func (c *checker) countAgeRanges(receipts []*history.Receipt, isUsable func(chain.Result) bool) map[interval]int {
	type heldResult struct{ sampled, received time.Duration }
	start, counts := c.plan.GetSampleTime(1), map[interval]int{}
	held := slices.Repeat([]heldResult{{start, start}}, c.plan.Network.Pairs)
	replaceResult := func(pair int, next heldResult) {
		if old := held[pair]; next.received > old.received {
			counts[interval{old.received - old.sampled, next.received - old.sampled}]++
		}
		held[pair] = next
	}
	for _, receipt := range receipts {
		r := c.getRound(receipt.Round)
		for pair, result := range r.results {
			if isUsable(result) {
				replaceResult(pair, heldResult{min(r.scheduled, r.sampled), min(receipt.At+receipt.Verification, c.end)})
			}
		}
	}
	for pair := range held {
		replaceResult(pair, heldResult{received: c.end})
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

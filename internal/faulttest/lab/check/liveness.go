package check

import (
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
)

const (
	// recoveryRoundCount is the number of due rounds within which a member that is healthy again must count.
	recoveryRoundCount = 3
	// A finite run cannot show a bound, only that a validator stayed under one. This one is about 8 times the normal peak.
	baseMemoryLimit, memoryLimitPerMember = 512e6, 1e6
)

// checkDeadlines requires every healthy node to serve every due round by its deadline.
func (c *checker) checkDeadlines() {
	for _, r := range c.listPlannedRounds() {
		if !r.isDue {
			continue
		}
		c.report.RoundsDue++
		miss := c.describeMiss(r)
		if c.expect(miss == "", deadline, r.number, "%s", miss); miss != "" {
			c.report.DeadlineMisses++
		}
	}
	c.report.DueFraction = float64(c.report.RoundsDue) / float64(c.plan.Rounds)
}

// describeMiss returns how r missed its deadline, or "".
func (c *checker) describeMiss(r *round) string {
	switch {
	case !r.isPublished():
		return "the round was not published, although an honest quorum was connected"
	case r.firstServed > r.deadline+c.clockTolerance:
		return fmt.Sprintf("the round was first served %s after its deadline", min(r.firstServed, c.end)-r.deadline)
	}
	var lateNodes []int
	isHealthy, _ := c.findHealthyNodes(r, r.deadline)
	for node := range isHealthy {
		if receipt := r.receipts[node]; isHealthy[node] && c.isRecorded[node] &&
			(receipt == nil || receipt.At > r.deadline+c.clockTolerance) {
			lateNodes = append(lateNodes, node)
		}
	}
	if len(lateNodes) == 0 {
		return ""
	}
	outcome := "never served it"
	if receipt := r.receipts[lateNodes[0]]; receipt != nil {
		outcome = fmt.Sprintf("served it %s late", receipt.At-r.deadline)
	}
	return fmt.Sprintf("%d healthy nodes did not serve the round by its deadline; node %d %s", len(lateNodes), lateNodes[0], outcome)
}

// checkPartitions forbids a round that was both sampled and served while no quorum could form.
func (c *checker) checkPartitions() {
	for _, r := range c.rounds[1:] {
		isServed := r.firstServed != scenario.Forever
		window := interval{r.scheduled, r.scheduled + c.period/2}
		if isServed {
			window = interval{min(r.sampled, r.firstServed) - c.clockTolerance, r.firstServed + c.clockTolerance}
		}
		if c.timeline.restrict(window).isQuorumImpossible(r.committee, window) {
			c.expect(!isServed, partition, r.number, "the round was sampled at %s and served at %s, while no side held a quorum",
				r.sampled, r.firstServed)
		}
	}
}

// checkRecovery requires that a member counts again once its own faults, or an outage, have ended.
func (c *checker) checkRecovery() {
	for node := range c.plan.ValidatorCount() {
		// uncountedCount is the number of due rounds since the last fault, or -1 if the member has counted since.
		uncountedCount := -1
		for _, r := range c.listPlannedRounds() {
			index := slices.Index(r.committee.Members, node)
			switch {
			case index < 0:
				uncountedCount = -1
			case !r.isDue || !r.isHealthy[node]:
				uncountedCount = 0
			case uncountedCount >= 0 && r.audit != nil:
				uncountedCount++
				if isCounted := r.audit.Header.Counted.Has(index); isCounted || uncountedCount == recoveryRoundCount {
					c.expect(isCounted, recovery, r.number, "node %d has been healthy again for %d due rounds, and counted in none", node,
						uncountedCount)
					uncountedCount = -1
				}
			}
		}
	}
}

// checkMemory bounds the peak memory of each honest validator.
func (c *checker) checkMemory() {
	peaks := map[int]int64{}
	for _, usage := range c.Usages {
		peaks[usage.Node] = max(peaks[usage.Node], usage.PeakRSSBytes)
	}
	limit := int64(baseMemoryLimit + memoryLimitPerMember*c.plan.Network.Validators)
	for node, peak := range peaks {
		if !c.isEverByzantine(node, c.end) {
			c.expect(peak <= limit, boundedWork, 0, "node %d had a peak RSS of %d bytes, expected at most %d", node, peak, limit)
		}
	}
}

package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
)

// maxRoundsAhead bounds how far skewed clocks can take the chain beyond the plan's last round.
const maxRoundsAhead = 1_000_000

const toleratedClockSkew = chain.DefaultMaxClockSkewMs * time.Millisecond

// round gathers what is known about one round number.
type round struct {
	number    uint64
	scheduled time.Duration
	committee *scenario.Committee
	// audit is nil unless the round was fetched after the run.
	audit *history.Audit
	// results are those of audit.
	results []chain.Result
	// link is audit, or else the round as the uncertified base of a restart.
	link *history.Audit
	// hasRestartCertificate means that some node served the round as the uncertified base of a restart.
	hasRestartCertificate bool
	// receipts holds the first verified receipt of each node's observer.
	receipts map[int]*history.Receipt
	// firstServed is when any client first had the round, or Forever.
	firstServed time.Duration
	// reports are those of the members that were never Byzantine in the round.
	reports map[int]*history.Report
	// sampled is the median instant of those reports, or the scheduled time.
	sampled      time.Duration
	firstSampled time.Duration
	deadline     time.Duration
	// start is the earliest time at which an honest member can sample.
	start time.Duration
	// isConnected means that an honest quorum was connected until the round was served or due.
	// isDue also requires the clocks of such a quorum to be within the tolerated skew, or within one period of each other.
	isConnected, isDue bool
	// isHealthy marks, by node, the members and gateways that were free of faults and connected to that quorum.
	isHealthy []bool
	// conditions hold, by node, the faults from the previous round's sample time until this round was served.
	conditions []condition
}

func (r *round) isPublished() bool { return r.audit != nil || r.firstServed != scenario.Forever }

// addAudit prefers a certified round to an uncertified one, and an audit with reveals to one without.
func (r *round) addAudit(audit *history.Audit) {
	if !audit.IsUncertified && (r.audit == nil || r.audit.Commits == nil) {
		r.audit, r.results = audit, audit.ListResults()
	}
	r.link = cmp.Or(r.audit, audit)
	r.hasRestartCertificate = r.hasRestartCertificate || audit.IsUncertified
}

func (c *checker) getRound(number uint64) *round {
	for next := len(c.rounds); next <= int(number); next++ {
		c.rounds = append(c.rounds, &round{number: uint64(next), scheduled: c.plan.GetSampleTime(next), firstServed: scenario.Forever})
	}
	return c.rounds[number]
}

// listPlannedRounds returns rounds 1 to the plan's last, which the measurements cover.
func (c *checker) listPlannedRounds() []*round { return c.rounds[1 : c.plan.Rounds+1] }

func (c *checker) indexRounds() {
	c.getRound(uint64(c.plan.Rounds))
	for _, audit := range c.Audits {
		c.getRound(audit.Header.Round).addAudit(audit)
	}
	for _, receipt := range c.Receipts {
		if receipt.Error != "" {
			continue
		}
		r := c.getRound(receipt.Round)
		r.firstServed = min(r.firstServed, receipt.At)
		if r.receipts == nil {
			r.receipts = map[int]*history.Receipt{}
		}
		if receipt.Subscriber == 0 && r.receipts[receipt.Node] == nil {
			r.receipts[receipt.Node] = receipt
		}
	}
	for _, read := range c.Reads {
		if read.Error == "" {
			r := c.getRound(read.Round)
			r.firstServed = min(r.firstServed, read.At+read.Latency)
		}
	}
	reports := map[uint64][]*history.Report{}
	for _, report := range c.Reports {
		reports[report.Round] = append(reports[report.Round], report)
	}
	committee, skews := c.plan.Committees[0], c.plan.FilterOccurrences(scenario.ClockSkew)
	for _, r := range c.rounds[1:] {
		r.committee = committee
		if r.audit != nil {
			c.published = append(c.published, r)
		}
		if r.link != nil {
			committee = cmp.Or(c.committees[r.link.Header.NextCommitteeHash], committee)
		}
		c.classifyRound(r, skews, reports[r.number])
	}
}

func (c *checker) classifyRound(r *round, skews []*scenario.Occurrence, reports []*history.Report) {
	clocks := c.findClockRanges(r, skews)
	var slowest, fastest time.Duration
	if ranges := slices.Collect(maps.Values(clocks)); len(ranges) > 0 {
		slowest = slices.MinFunc(ranges, func(a, b interval) int { return cmp.Compare(a.start, b.start) }).start
		fastest = slices.MaxFunc(ranges, func(a, b interval) int { return cmp.Compare(a.end, b.end) }).end
	}
	r.start = min(r.scheduled, r.scheduled-fastest, r.firstServed-1)
	r.conditions = c.timeline.collectConditions(interval{r.start - c.period, min(r.firstServed, c.end)})
	r.reports, r.sampled = map[int]*history.Report{}, r.scheduled
	var instants []time.Duration
	for _, report := range reports {
		if r.conditions[report.Node]&byzantine == 0 {
			r.reports[report.Node], instants = report, append(instants, report.At)
		}
	}
	if slices.Sort(instants); len(instants) > 0 {
		r.firstSampled, r.sampled = instants[0], instants[(len(instants)-1)/2]
	}
	c.setDeadline(r, clocks, slowest, fastest)
}

// setDeadline decides whether r is due, and by when. slowest and fastest are the extremes of the honest members' clocks.
func (c *checker) setDeadline(r *round, clocks map[int]interval, slowest, fastest time.Duration) {
	r.deadline = r.scheduled + c.plan.Network.GetDeadline() - slowest
	r.isHealthy, r.isConnected = c.findHealthyNodes(r, min(r.firstServed, r.deadline))
	hasQuorumWithin := func(window interval) bool {
		return window.covers(interval{slowest, fastest}) || isQuorum(sumWeights(r.committee, func(node int) bool {
			return r.isHealthy[node] && window.covers(clocks[node])
		}), r.committee.TotalWeight)
	}
	areClocksClose := slices.ContainsFunc(r.committee.Members, func(pivot int) bool {
		return hasQuorumWithin(interval{clocks[pivot].start, clocks[pivot].start + c.period})
	})
	isSkewTolerated := hasQuorumWithin(interval{-toleratedClockSkew, toleratedClockSkew})
	if isSkewTolerated && len(clocks) > 0 {
		origin := r.scheduled
		if c.period < max(fastest, -slowest, fastest-slowest) {
			// The time counts from the common sampling instant, which a stalled network must not postpone.
			origin = min(max(r.sampled, r.scheduled), r.scheduled-min(0, slowest))
		}
		// A quorum whose clocks are within a period keeps the deadline of the scenario, if that is the earlier one.
		if deadline := origin + max(c.period, chain.MinDeadline); !areClocksClose || deadline < r.deadline {
			r.deadline = deadline
			r.isHealthy, r.isConnected = c.findHealthyNodes(r, min(r.firstServed, r.deadline))
		}
	}
	r.isDue = r.isConnected && (areClocksClose || isSkewTolerated) && r.deadline <= c.end
}

// findHealthyNodes marks the members and gateways that were free of faults and connected to an honest
// quorum from the start of r until end. isConnected reports whether there was such a quorum throughout.
func (c *checker) findHealthyNodes(r *round, end time.Duration) (isHealthy []bool, isConnected bool) {
	window := interval{r.start, max(r.start+1, end)}
	faults := c.timeline.restrict(window)
	isHealthy, isConnected = make([]bool, c.plan.NodeCount()), true
	for node, conditions := range faults.collectConditions(window) {
		isHealthy[node] = conditions == 0 && (r.committee.Weights[node] > 0 || c.plan.IsGateway(node))
	}
	for _, at := range faults.listChanges(window) {
		group := faults.findQuorum(r.committee, unavailable, at)
		// Until its handover is served, the previous committee holds the round back.
		activeCommittee := c.getCommitteeAt(min(at, r.firstServed-1))
		isConnected = isConnected && group != nil &&
			(activeCommittee == r.committee || faults.findQuorum(activeCommittee, unavailable, at) != nil)
		for node := range isHealthy {
			isHealthy[node] = isHealthy[node] && group != nil && group[node]
		}
	}
	return isHealthy, isConnected
}

// findClockRanges returns the least and greatest clock offset of each honest member around r. A step
// affects rounds as far away as it is large, so the window includes every step that can matter.
func (c *checker) findClockRanges(r *round, skews []*scenario.Occurrence) map[int]interval {
	var largest time.Duration
	for _, o := range skews {
		largest = max(largest, o.Min.Abs(), o.Max.Abs())
	}
	if largest == 0 {
		return nil
	}
	window := interval{r.scheduled - largest - c.period, r.scheduled + largest + c.period}
	skews = slices.DeleteFunc(slices.Clone(skews), func(o *scenario.Occurrence) bool { return !window.overlaps(interval{o.Start, o.End}) })
	times := []time.Duration{window.start}
	for _, o := range skews {
		times = append(times, max(o.Start, window.start), min(o.End, window.end))
	}
	conditions := c.timeline.collectConditions(interval{r.scheduled, r.scheduled + 1})
	ranges := map[int]interval{}
	for _, node := range r.committee.Members {
		var offsets []time.Duration
		for _, at := range times {
			offsets = append(offsets, scenario.SumClockOffsets(skews, node, at))
		}
		if conditions[node]&byzantine == 0 {
			ranges[node] = interval{slices.Min(offsets), slices.Max(offsets)}
		}
	}
	return ranges
}

// indexByHeight maps the seal height and the price height of each audited round to it.
func (c *checker) indexByHeight() map[uint64]*round {
	rounds := map[uint64]*round{}
	for _, r := range c.published {
		rounds[r.audit.Header.Height-1], rounds[r.audit.Header.Height] = r, r
	}
	return rounds
}

// indexBySealHeight maps the seal height of each round in the chain to it, even if the round is uncertified.
func (c *checker) indexBySealHeight() map[uint64]*round {
	rounds := map[uint64]*round{}
	for _, r := range c.rounds {
		if r.link != nil {
			rounds[r.link.Header.Height-1] = r
		}
	}
	return rounds
}

// getCommitteeAt returns the committee that follows the newest round served by time at.
func (c *checker) getCommitteeAt(at time.Duration) *scenario.Committee {
	committee := c.plan.Committees[0]
	for _, r := range c.published {
		if r.firstServed <= at {
			if next := c.committees[r.audit.Header.NextCommitteeHash]; next != nil {
				committee = next
			}
		}
	}
	return committee
}

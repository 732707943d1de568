package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	protocolround "github.com/pico-markets/oracle/internal/protocol/round"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// freshnessTolerance covers the time between a node's reading of its clock and the trace of its sample.
const freshnessTolerance = 50 * time.Millisecond

func (c *checker) isEverByzantine(node int, until time.Duration) bool {
	return c.timeline.hasCondition(node, byzantine, interval{-scenario.Forever, until})
}

// checkAgreement compares every answer about a round with every other one.
func (c *checker) checkAgreement() {
	hashes := map[uint64]history.Digest{}
	compareHash := func(node int, number uint64, hash history.Digest) {
		if earlier, isKnown := hashes[number]; isKnown {
			c.expect(hash == earlier, agreement, number, "node %d served hash %s, another answer has %s", node, hash, earlier)
		} else {
			hashes[number] = hash
		}
	}
	for _, audit := range c.Audits {
		compareHash(audit.Node, audit.Header.Round, history.NewDigest(audit.Header.Hash()))
		if audit.Commits != nil {
			c.report.Cases[validity]++
		}
		for _, violation := range audit.Violations {
			c.addViolation(violation.Invariant, violation.Round, "%s", violation.Detail)
		}
	}
	for _, receipt := range c.Receipts {
		if receipt.Error == "" {
			compareHash(receipt.Node, receipt.Round, receipt.Hash)
		} else if receipt.Subscriber == 0 && !c.isEverByzantine(receipt.Node, receipt.At+1) {
			c.addViolation(agreement, receipt.Round, "honest node %d served a round that does not verify: %s", receipt.Node, receipt.Error)
		}
	}
	for _, read := range c.Reads {
		if read.Error != "" {
			continue
		}
		if read.Hash != "" {
			compareHash(read.Node, read.Round, read.Hash)
		}
		if audit := c.rounds[read.Round].audit; audit != nil && audit.Prices[read.Pair] != read.Price {
			c.addViolation(agreement, read.Round, "a read of pair %d returned %s, the round has %s", read.Pair, read.Price,
				audit.Prices[read.Pair])
		}
	}
}

// checkReports ties each sealed commit of an honest member to a report that the member sampled.
// The audit has shown that the counted reveals open those commits. The old release of an upgrade traces no report.
func (c *checker) checkReports() {
	type key struct {
		node   int
		height uint64
		commit history.Digest
	}
	isLogged := map[key]bool{}
	for _, report := range c.Reports {
		isLogged[key{report.Node, report.Height, report.Commit}] = true
	}
	for _, r := range c.published {
		for index, commit := range r.audit.Commits {
			node := r.committee.Members[index]
			if commit != "" && c.isRecorded[node] && r.conditions[node]&byzantine == 0 && r.audit.Header.FormatVersion != chain.Format1 {
				c.expect(isLogged[key{node, r.audit.Header.Height - 1, commit}], eligibility, r.number,
					"the seal holds commit %s, which honest node %d never made", commit, node)
			}
		}
	}
}

// checkSecrecy requires finalize votes of quorum weight, in one view of a seal, before an honest report leaves its node.
// A restart repeats a height with new reports, so the votes of another incarnation do not count.
func (c *checker) checkSecrecy() {
	type instance struct{ height, incarnation uint64 }
	votes, releases := map[instance][]*history.Step{}, map[instance][]*history.Step{}
	for _, step := range c.Steps {
		switch key := (instance{step.Height, step.Incarnation}); step.Kind {
		case history.StepFinalize:
			votes[key] = append(votes[key], step)
		case history.StepRelease:
			releases[key] = append(releases[key], step)
		}
	}
	rounds := c.indexBySealHeight()
	for key, steps := range releases {
		r := rounds[key.height]
		if r == nil {
			// The height was in progress at the end of the run.
			if r = c.rounds[len(c.rounds)-1]; c.getCommitteeAt(c.end) != r.committee || !c.isComplete {
				continue
			}
		}
		steps = slices.DeleteFunc(steps, func(step *history.Step) bool { return r.conditions[step.Node]&byzantine != 0 })
		if len(steps) == 0 {
			continue
		}
		first := slices.MinFunc(steps, func(a, b *history.Step) int { return cmp.Compare(a.At, b.At) })
		// Without any vote, the Byzantine and the unrecorded members may still be a quorum.
		votersByView := map[string]map[int]bool{"": {}}
		for _, vote := range votes[key] {
			if votersByView[vote.Detail] == nil {
				votersByView[vote.Detail] = map[int]bool{}
			}
			if vote.At <= first.At+c.clockTolerance {
				votersByView[vote.Detail][vote.Node] = true
			}
		}
		var weight uint64
		for _, hasVoted := range votersByView {
			weight = max(weight, sumWeights(r.committee, func(node int) bool {
				return hasVoted[node] || !c.isRecorded[node] || r.conditions[node]&byzantine != 0
			}))
		}
		c.expect(isQuorum(weight, r.committee.TotalWeight), secrecy, r.number,
			"the report of node %d for height %d left it at %s, when at most weight %d of %d had voted to finalize the seal",
			first.Node, key.height, first.At, weight, r.committee.TotalWeight)
	}
}

// checkFreshness forbids a priced round whose timestamp is later than every honest sample that counted in it.
func (c *checker) checkFreshness() {
	skews := c.plan.FilterOccurrences(scenario.ClockSkew)
	var parentMs int64
	for _, r := range c.published {
		header, newest := &r.audit.Header, -scenario.Forever
		for index, node := range r.committee.Members {
			if report := r.reports[node]; report != nil && header.Counted.Has(index) {
				at := report.At + c.clockOffsets[node]
				newest = max(newest,
					at+max(0, scenario.SumClockOffsets(skews, node, at), scenario.SumClockOffsets(skews, node, at-freshnessTolerance)))
			}
		}
		// Timestamps must increase, also after the clocks have stepped back.
		isRaised := len(skews) > 0 && header.TimestampMs == parentMs+1
		if isPriced := slices.Max(r.audit.Prices) != chain.NoPrice; isPriced && !isRaised && newest > -scenario.Forever && c.isComplete {
			lead := time.UnixMilli(header.TimestampMs).Sub(c.genesisTime) - newest
			c.expect(lead <= freshnessTolerance, freshness, r.number,
				"timestamp_ms is %s later than the newest counted honest sample", lead)
		}
		parentMs = header.TimestampMs
	}
}

func sumWeights(committee *scenario.Committee, isIncluded func(node int) bool) (weight uint64) {
	for _, node := range committee.Members {
		if isIncluded(node) {
			weight += committee.Weights[node]
		}
	}
	return weight
}

// checkInclusion requires each timely honest entry in the block, and an estimate for every pair that a quorum of healthy members reported.
func (c *checker) checkInclusion() {
	rounds, freezes := c.indexByHeight(), map[uint64]map[int]*history.Step{}
	for _, step := range c.Steps {
		// A restart abandons the earlier attempt at its height.
		if r := rounds[step.Height]; step.Kind != string(replica.EventFreeze) || r == nil ||
			r.audit.Header.FollowsRestart() && step.At < r.firstSampled {
			continue
		}
		if freezes[step.Height] == nil {
			freezes[step.Height] = map[int]*history.Step{}
		}
		if _, isRepeat := freezes[step.Height][step.Node]; !isRepeat {
			freezes[step.Height][step.Node] = step
		}
	}
	for height, r := range rounds {
		c.checkEntriesIncluded(r, height, freezes[height])
	}
	c.checkPairsEstimated()
}

// checkEntriesIncluded takes each node's freeze. An entry is timely if it reached a third of the weight, all honest, before their
// freezes. A member that adopts the announced sets has not waited itself, so it counts only if no member that waited lacks the entry.
func (c *checker) checkEntriesIncluded(r *round, height uint64, freezes map[int]*history.Step) {
	isReliable := func(node int) bool { return r.conditions[node]&(byzantine|lostDisk) == 0 }
	for index, node := range r.committee.Members {
		isIncluded := r.audit.Header.Counted.Has(index)
		if wire.IsSealHeight(height) {
			isIncluded = r.audit.Commits == nil || r.audit.Commits[index] != ""
		}
		// A member may reveal although its commit came too late for the seal. That reveal cannot count.
		if !isReliable(node) || !wire.IsSealHeight(height) && !r.audit.Header.Sealed.Has(index) {
			continue
		}
		var weight, adoptingWeight uint64
		var isMissed bool
		for witness, freeze := range freezes {
			switch hasAdopted := freeze.Detail == protocolround.FreezeAnnounced; {
			case !isReliable(witness):
			case !freeze.Received.Has(index):
				isMissed = isMissed || !hasAdopted
			case hasAdopted:
				adoptingWeight += r.committee.Weights[witness]
			default:
				weight += r.committee.Weights[witness]
			}
		}
		if !isMissed {
			weight += adoptingWeight
		}
		if 3*weight >= r.committee.TotalWeight {
			c.expect(isIncluded, inclusion, r.number, "height %d omits the entry of node %d, which reached honest weight %d of "+
				"%d before the freeze", height, node, weight, r.committee.TotalWeight)
		}
	}
}

func (c *checker) checkPairsEstimated() {
	for _, r := range c.published {
		for pair, result := range r.results {
			if !result.HasQuorum() && r.isDue && isQuorum(sumWeights(r.committee, func(node int) bool {
				return r.isHealthy[node] && r.reports[node] != nil && !chain.Bitmap(r.reports[node].Abstentions).Has(pair)
			}), r.committee.TotalWeight) {
				c.addViolation(inclusion, r.number, "pair %d has no estimate, although a healthy honest quorum reported one", pair)
			}
		}
	}
}

// checkEvidence requires proofs that verify, and none against an honest member with an intact disk.
func (c *checker) checkEvidence() {
	rounds, accused := c.indexByHeight(), map[int]bool{}
	for _, e := range c.Evidence {
		number, until := uint64(0), scenario.Forever
		if r := rounds[e.Height]; r != nil {
			number, until = r.number, min(until, r.firstServed+c.period)
		}
		committee := c.committees[e.CommitteeHash]
		if e.Error != "" || committee == nil || e.Member < 0 || e.Member >= len(committee.Members) {
			if !c.isEverByzantine(e.Node, scenario.Forever) {
				c.addViolation(evidenceProof, number, "node %d serves evidence against member %d that does not verify: %s", e.Node,
					e.Member, e.Error)
			}
			continue
		}
		node := committee.Members[e.Member]
		accused[node] = true
		isFaulty := !c.isRecorded[node] || c.timeline.hasCondition(node, byzantine|lostDisk, interval{-scenario.Forever, until})
		c.expect(isFaulty, evidenceProof, number, "node %d serves evidence against node %d, which is honest and has an intact disk",
			e.Node, node)
	}
	c.report.AccusedMembers = len(accused)
}

// Package check checks a recorded history against the twelve invariants, and measures the run. It
// reads only the history, and derives the fault schedule and the true prices from the scenario in it.
package check

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/market"
)

// The values of Violation.Invariant: the twelve invariants, and the promise about evidence.
const (
	agreement     = "agreement"
	validity      = "validity"
	eligibility   = "eligibility"
	secrecy       = "secrecy"
	inclusion     = "inclusion"
	durability    = "durability"
	order         = "order"
	deadline      = "deadline"
	partition     = "partition"
	freshness     = "freshness"
	recovery      = "recovery"
	boundedWork   = "bounded_work"
	evidenceProof = "evidence"
)

var (
	// generalInvariants have cases in every complete history, so a run without one fails.
	generalInvariants = []string{agreement, validity, eligibility, secrecy, inclusion, durability, order, deadline, freshness, boundedWork}
	// faultInvariants have cases only under certain faults. A scenario can require them in [expect_min].
	faultInvariants = []string{partition, recovery, evidenceProof}
)

// hostClockTolerance bounds the error of the correction of the hosts' clocks.
const hostClockTolerance = 100 * time.Millisecond

type checker struct {
	*history.History
	plan        *scenario.Plan
	period, end time.Duration
	genesisTime time.Time
	market      *market.Market
	timeline    *timeline
	committees  map[chain.Hash]*scenario.Committee
	// isRecorded is false for the nodes of a host whose history is missing.
	isRecorded     []bool
	isComplete     bool
	clockTolerance time.Duration
	// clockOffsets, by node, were subtracted from the stamps of the history.
	clockOffsets map[int]time.Duration
	// rounds is indexed by round number, and ends with the plan's last round or the last one published.
	rounds []*round
	// published holds the audited rounds in order.
	published []*round
	report    *Report
	// seenViolations limits the list to one violation per invariant and round.
	seenViolations map[history.Violation]bool
}

// Check corrects the stamps of h for the hosts' clock offsets, and returns the report.
// It fails only if h is not the history of one run.
func Check(h *history.History) (*Report, error) {
	c, err := newChecker(h)
	if err != nil {
		return nil, err
	}
	c.indexRounds()
	c.checkAgreement()
	c.checkChain()
	c.checkAbsences()
	c.checkReports()
	c.checkSecrecy()
	c.checkInclusion()
	c.checkStreams()
	c.checkReads()
	c.checkDeadlines()
	c.checkPartitions()
	c.checkFreshness()
	c.checkRecovery()
	c.checkMemory()
	c.checkEvidence()
	c.measureRounds()
	c.measureParticipation()
	c.measureRecovery()
	c.measurePhases()
	c.explainSlowestRounds()
	c.measureUsage()
	c.measurePrices()
	c.measureStaleness()
	if err := errors.Join(c.checkAccumulatedState(), c.auditLiquidations()); err != nil {
		return nil, err
	}
	c.measureCoverage()
	c.checkFaults()
	c.checkCaseCounts()
	slices.SortStableFunc(c.report.Violations, func(a, b history.Violation) int { return cmp.Compare(a.Round, b.Round) })
	if err := c.report.checkExpectations(c.plan.Scenario); err != nil {
		return nil, err
	}
	c.report.Passed = len(c.report.Violations)+len(c.report.Failures) == 0
	return c.report, nil
}

func newChecker(h *history.History) (*checker, error) {
	if len(h.Runs) == 0 {
		return nil, errors.New("the history has no run event")
	}
	run := h.Runs[0]
	plan, err := scenario.Parse([]byte(run.Scenario))
	if err != nil {
		return nil, fmt.Errorf("scenario of the history: %w", err)
	}
	c := &checker{History: h, plan: plan, period: plan.Network.Period.Duration, end: plan.GetEnd(),
		genesisTime: time.UnixMilli(run.GenesisTimeMs),
		committees:  map[chain.Hash]*scenario.Committee{}, isRecorded: make([]bool, plan.NodeCount()),
		isComplete: len(h.Runs) == run.HostCount,
		report:     newReport(plan), seenViolations: map[history.Violation]bool{}}
	if err := c.validateHistory(); err != nil {
		return nil, err
	}
	for index, committee := range plan.Committees {
		c.committees[run.CommitteeHashes[index]] = committee
	}
	if run.HostCount > 1 {
		c.clockTolerance = hostClockTolerance
	}
	if !c.isComplete {
		c.addFailure("the histories of %d of %d hosts are missing, so no invariant is shown for their nodes", run.HostCount-len(h.Runs),
			run.HostCount)
	}
	c.correctClocks()
	c.timeline = newTimeline(plan, h.Processes)
	c.market, err = plan.NewMarket(c.genesisTime)
	return c, err
}

// validateHistory checks every value that the checker uses as an index.
func (c *checker) validateHistory() (err error) {
	require := func(name string, value, low, limit int) {
		if err == nil && (value < low || value >= limit) {
			err = fmt.Errorf("the history has %s %d, expected %d to %d", name, value, low, limit-1)
		}
	}
	nodeCount, pairCount, roundLimit := c.plan.NodeCount(), c.plan.Network.Pairs, c.plan.Rounds+maxRoundsAhead
	hostIndexes := map[int]bool{}
	for _, run := range c.Runs {
		if run.Scenario != c.plan.Text || run.GenesisTimeMs != c.Runs[0].GenesisTimeMs || hostIndexes[run.HostIndex] {
			return fmt.Errorf("the history of host %d is a duplicate, or belongs to another scenario or genesis time", run.HostIndex)
		}
		hostIndexes[run.HostIndex] = true
		require("a committee count of", len(run.CommitteeHashes), len(c.plan.Committees), len(c.plan.Committees)+1)
		for _, node := range run.Nodes {
			if require("node", node, 0, nodeCount); err == nil {
				c.isRecorded[node] = true
			}
		}
	}
	for _, e := range c.Processes {
		require("a process of node", e.Node, 0, nodeCount)
	}
	for _, e := range c.Effects {
		require("an effect of fault", e.Fault, 0, len(c.plan.Faults))
	}
	for _, e := range c.Reports {
		require("a report of node", e.Node, 0, nodeCount)
	}
	for _, e := range c.Steps {
		require("a step of node", e.Node, 0, nodeCount)
	}
	for _, e := range c.Usages {
		require("a usage of node", e.Node, 0, nodeCount)
		require("a round trip count of", len(e.RoundTripsMs), 0, len(c.plan.ListRegions())+1)
	}
	for _, e := range c.Receipts {
		require("a receipt from node", e.Node, -min(1, e.Subscriber), nodeCount)
		require("a receipt of round", int(e.Round), 0, roundLimit)
	}
	for _, e := range c.Reads {
		require("a read from node", e.Node, history.UnknownNode, nodeCount)
		require("a read of pair", e.Pair, 0, pairCount)
		require("a read of round", int(e.Round), 0, roundLimit)
	}
	for _, e := range c.Audits {
		require("an audit of round", int(e.Header.Round), 1, roundLimit)
		require("an audit with a price count of", len(e.Prices), pairCount, pairCount+1)
		require("an audit with a bounds count of", len(e.Bounds), pairCount, pairCount+1)
		if e.Commits != nil {
			require("an audit with a commit count of", len(e.Commits), c.plan.Network.Validators, c.plan.Network.Validators+1)
		}
	}
	for _, e := range c.Absences {
		require("an absence of round", int(e.Round), 1, roundLimit)
	}
	for _, e := range c.Evidence {
		require("evidence from node", e.Node, 0, nodeCount)
	}
	return err
}

// expect counts one case of invariant, and records a violation unless it holds.
func (c *checker) expect(holds bool, invariant string, round uint64, format string, arguments ...any) {
	if c.report.Cases[invariant]++; !holds {
		c.addViolation(invariant, round, format, arguments...)
	}
}

func (c *checker) addViolation(invariant string, round uint64, format string, arguments ...any) {
	key := history.Violation{Invariant: invariant, Round: round}
	if !c.seenViolations[key] {
		c.seenViolations[key], key.Detail = true, fmt.Sprintf(format, arguments...)
		c.report.Violations = append(c.report.Violations, key)
	}
}

func (c *checker) addFailure(format string, arguments ...any) {
	c.report.Failures = append(c.report.Failures, fmt.Sprintf(format, arguments...))
}

func (c *checker) addWarning(format string, arguments ...any) {
	c.report.Warnings = append(c.report.Warnings, fmt.Sprintf(format, arguments...))
}

// checkFaults fails the run on a fault without effect, and on a node that exited by itself.
func (c *checker) checkFaults() {
	for _, effect := range c.Effects {
		c.report.Faults[effect.Fault].EffectCount += effect.Count
		if effect.Behavior != "" {
			c.report.BehaviorFirings[effect.Behavior] += effect.Count
		}
	}
	for index, fault := range c.report.Faults {
		if fault.EffectCount == 0 && c.isComplete {
			c.addFailure("fault[%d] (%s) never took effect", index, fault.Kind)
		}
		for _, behavior := range c.plan.Faults[index].Behaviors {
			if c.report.BehaviorFirings[behavior] == 0 {
				c.addWarning("behavior %s of fault[%d] never fired", behavior, index)
			}
		}
	}
	for _, p := range c.Processes {
		if p.State == history.Exited {
			c.addFailure("node %d exited at %s: %s", p.Node, p.At, p.Detail)
		}
	}
}

// checkCaseCounts keeps a check that had nothing to judge from passing.
func (c *checker) checkCaseCounts() {
	for _, invariant := range slices.Concat(generalInvariants, faultInvariants) {
		if c.report.Cases[invariant] > 0 {
			continue
		}
		c.report.NotShown = append(c.report.NotShown, invariant)
		if slices.Contains(generalInvariants, invariant) {
			c.addFailure("%s is not shown: the history has no case of it", invariant)
		}
	}
}

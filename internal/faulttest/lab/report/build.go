// Package report writes report.json for a run of the lab. It gives the run's record and faults to package verify, which checks every
// invariant. It then measures the run, and derives the fault schedule and the true prices from the scenario in the history.
package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
	"github.com/pico-markets/oracle/check/verify"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/market"
)

var (
	// generalInvariants have cases in every complete history, so a run without one fails.
	generalInvariants = []verify.Invariant{verify.Agreement, verify.Validity, verify.Eligibility, verify.Secrecy, verify.Inclusion,
		verify.Durability, verify.Order, verify.Deadline, verify.Freshness, verify.BoundedWork}
	// faultInvariants have cases only under certain faults. A scenario can require them in [expect_min].
	faultInvariants = []verify.Invariant{verify.NoQuorum, verify.Recovery, verify.Evidence}
)

// HostClockTolerance bounds the error of the correction of the hosts' clocks.
const HostClockTolerance = 100 * time.Millisecond

type builder struct {
	*history.History
	plan        *scenario.Plan
	period, end time.Duration
	genesisTime time.Time
	market      *market.Market
	committees  map[proof.Hash]*scenario.Committee
	// nodes is indexed by node ID.
	nodes []record.Node
	// isRecorded is false for the nodes of a host whose history is missing.
	isRecorded []bool
	isComplete bool
	// clockOffsets, by node, were subtracted from the stamps of the history.
	clockOffsets map[int]time.Duration
	analysis     *verify.Analysis
	// rounds is indexed by round number, and ends with the plan's last round or the last one fetched. Round 0 is unpublished.
	rounds []*round
	// receipts holds the rounds that the clients verified on streams.
	receipts []receipt
	report   *Report
	// seenViolations limits the list to one violation per invariant and round.
	seenViolations map[Violation]bool
}

// Build corrects the times in h for the hosts' clock offsets, and returns the report.
// It fails only if h is not the history of one run.
func Build(h *history.History) (*Report, error) {
	b, err := newBuilder(h)
	if err != nil {
		return nil, err
	}
	if b.analysis, err = verify.RunInvariants(h.Records, b.buildTimeline()); err != nil {
		return nil, err
	}
	if err := b.indexRounds(); err != nil {
		return nil, err
	}
	b.addVerdicts()
	b.measureRounds()
	b.measureParticipation()
	b.measureReads()
	b.measurePhases()
	b.explainSlowestRounds()
	b.measureUsage()
	b.measurePrices()
	b.measureStaleness()
	if err := b.auditLiquidations(); err != nil {
		return nil, err
	}
	b.measureCoverage()
	b.checkFaults()
	b.checkCaseCounts()
	slices.SortStableFunc(b.report.Violations, func(a, b Violation) int { return cmp.Compare(a.Round, b.Round) })
	if err := b.report.checkExpectations(b.plan.Scenario); err != nil {
		return nil, err
	}
	b.report.Passed = len(b.report.Violations)+len(b.report.Failures) == 0
	return b.report, nil
}

func newBuilder(h *history.History) (*builder, error) {
	if len(h.Runs) == 0 || len(h.Runs) != len(h.Records) {
		return nil, fmt.Errorf("the history has %d run events and %d records, expected one of each per host", len(h.Runs), len(h.Records))
	}
	run := h.Runs[0]
	plan, err := scenario.Parse([]byte(run.Scenario))
	if err != nil {
		return nil, fmt.Errorf("scenario of the history: %w", err)
	}
	b := &builder{History: h, plan: plan, period: plan.Network.Period.Duration, end: plan.GetEnd(),
		genesisTime: time.UnixMilli(run.GenesisTimeMs), nodes: h.Records[0].Nodes,
		committees: map[proof.Hash]*scenario.Committee{}, isRecorded: make([]bool, plan.NodeCount()),
		isComplete: len(h.Runs) == run.HostCount,
		report:     newReport(plan), seenViolations: map[Violation]bool{}}
	if err := b.validateHistory(); err != nil {
		return nil, err
	}
	for index, committee := range plan.Committees {
		b.committees[proof.Hash(run.CommitteeHashes[index])] = committee
	}
	if !b.isComplete {
		b.addFailure("the histories of %d of %d hosts are missing, so no invariant is shown for their nodes", run.HostCount-len(h.Runs),
			run.HostCount)
	}
	b.correctClocks()
	b.market, err = plan.NewMarket(b.genesisTime)
	return b, err
}

// validateHistory checks every value that the builder uses as an index.
func (b *builder) validateHistory() (err error) {
	require := func(name string, value, low, limit int) {
		if err == nil && (value < low || value >= limit) {
			err = fmt.Errorf("the history has %s %d, expected %d to %d", name, value, low, limit-1)
		}
	}
	nodeCount, genesis := b.plan.NodeCount(), &b.Records[0].Genesis
	if genesis.GenesisTimeMs != b.Runs[0].GenesisTimeMs || genesis.PeriodMs != b.period.Milliseconds() || len(b.nodes) != nodeCount ||
		len(genesis.Committee.Pairs) != b.plan.Network.Pairs {
		return fmt.Errorf("%s belongs to another run than the history: the genesis time, period, node count or pair count differs",
			history.RecordFileName)
	}
	hostIndexes := map[int]bool{}
	for _, run := range b.Runs {
		if run.Scenario != b.plan.Text || run.GenesisTimeMs != b.Runs[0].GenesisTimeMs || hostIndexes[run.HostIndex] {
			return fmt.Errorf("the history of host %d is a duplicate, or belongs to another scenario or genesis time", run.HostIndex)
		}
		hostIndexes[run.HostIndex] = true
		require("a committee count of", len(run.CommitteeHashes), len(b.plan.Committees), len(b.plan.Committees)+1)
		for _, node := range run.Nodes {
			if require("node", node, 0, nodeCount); err == nil {
				b.isRecorded[node] = true
			}
		}
	}
	for _, e := range b.Processes {
		require("a process of node", e.Node, 0, nodeCount)
	}
	for _, e := range b.Effects {
		require("an effect of fault", e.Fault, 0, len(b.plan.Faults))
	}
	for _, e := range b.Usages {
		require("a usage of node", e.Node, 0, nodeCount)
		require("a round trip count of", len(e.RoundTripsMs), 0, len(b.plan.ListRegions())+1)
	}
	return err
}

// addVerdicts copies the cases and the violations of each check into the report.
func (b *builder) addVerdicts() {
	for _, check := range b.analysis.Checks {
		if check.Invariant == verify.Availability {
			if check.ViolationCount > 0 {
				b.addFailure("%d requests failed although no fault explains it, such as: %s", check.ViolationCount,
					check.Violations[0].Detail)
			}
			continue
		}
		b.report.Cases[check.Invariant] += check.CaseCount
		for _, violation := range check.Violations {
			b.addViolation(check.Invariant, uint64(violation.Round), violation.Detail)
		}
	}
	b.report.AccusedMembers = b.analysis.CountAccusedMembers()
}

func (b *builder) addViolation(invariant verify.Invariant, round uint64, detail string) {
	key := Violation{Invariant: invariant, Round: round}
	if !b.seenViolations[key] {
		b.seenViolations[key], key.Detail = true, detail
		b.report.Violations = append(b.report.Violations, key)
	}
}

func (b *builder) addFailure(format string, arguments ...any) {
	b.report.Failures = append(b.report.Failures, fmt.Sprintf(format, arguments...))
}

func (b *builder) addWarning(format string, arguments ...any) {
	b.report.Warnings = append(b.report.Warnings, fmt.Sprintf(format, arguments...))
}

// checkFaults fails the run on a fault without effect, and on a node that exited by itself.
func (b *builder) checkFaults() {
	for _, effect := range b.Effects {
		b.report.Faults[effect.Fault].EffectCount += effect.Count
		if effect.Behavior != "" {
			b.report.BehaviorFirings[effect.Behavior] += effect.Count
		}
	}
	for index, fault := range b.report.Faults {
		if fault.EffectCount == 0 && b.isComplete {
			b.addFailure("fault[%d] (%s) never took effect", index, fault.Kind)
		}
		for _, behavior := range b.plan.Faults[index].Behaviors {
			if b.report.BehaviorFirings[behavior] == 0 {
				b.addWarning("behavior %s of fault[%d] never fired", behavior, index)
			}
		}
	}
	for _, p := range b.Processes {
		if p.State == history.Exited {
			b.addFailure("node %d exited at %s: %s", p.Node, p.At, p.Detail)
		}
	}
}

// checkCaseCounts keeps a check that had no case from passing. That includes each check of the traces.
func (b *builder) checkCaseCounts() {
	for _, invariant := range slices.Concat(generalInvariants, faultInvariants) {
		lacksTraces := slices.ContainsFunc(b.analysis.Checks, func(check *verify.Promise) bool {
			return check.Invariant == invariant && check.NeedsTraces && check.CaseCount == 0
		})
		if b.report.Cases[invariant] > 0 && !lacksTraces {
			continue
		}
		b.report.NotShown = append(b.report.NotShown, invariant)
		if slices.Contains(generalInvariants, invariant) {
			b.addFailure("%s is not shown: the history has no case of it", invariant)
		}
	}
}

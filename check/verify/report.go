package verify

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pico-markets/oracle/check/record"
)

const maxListedViolations, slowestRoundCount = 10, 5

// Violation is one case in which a promise did not hold. Round is 0 if the case belongs to no round.
type Violation struct {
	Round  int64
	Detail string
}

// Promise is the result of one check, or of all checks of one row.
type Promise struct {
	Name string
	// Invariant and NeedsTraces describe a single check.
	Invariant                 Invariant
	NeedsTraces               bool
	CaseCount, ViolationCount int
	// Violations holds the first few, and the first of each round.
	Violations []Violation

	isRoundListed map[int64]bool
}

// expect counts one case, records a violation unless it holds, and returns holds.
func (p *Promise) expect(holds bool, format string, arguments ...any) bool {
	return p.expectInRound(0, holds, format, arguments...)
}

// expectInRound is like expect, for a case that belongs to round.
func (p *Promise) expectInRound(round int64, holds bool, format string, arguments ...any) bool {
	if p.CaseCount++; holds {
		return true
	}
	if p.ViolationCount++; p.isRoundListed == nil {
		p.isRoundListed = map[int64]bool{}
	}
	if p.ViolationCount <= maxListedViolations || !p.isRoundListed[round] {
		p.Violations, p.isRoundListed[round] = append(p.Violations, Violation{round, fmt.Sprintf(format, arguments...)}), true
	}
	return false
}

// Report has one Promise for each row, and figures that are measured and not checked.
type Report struct {
	Promises []*Promise
	Figures  []string

	checks []*Promise
}

// addCheck adds the result of one check to its row.
func (r *Report) addCheck(check *Promise) {
	r.checks = append(r.checks, check)
	if len(r.Promises) == 0 || r.Promises[len(r.Promises)-1].Name != check.Name {
		r.Promises = append(r.Promises, &Promise{Name: check.Name})
	}
	row := r.Promises[len(r.Promises)-1]
	row.CaseCount += check.CaseCount
	row.ViolationCount += check.ViolationCount
	row.Violations = append(row.Violations, check.Violations[:min(len(check.Violations), maxListedViolations)]...)
}

// ListViolated returns the names of the violated promises.
func (r *Report) ListViolated() (names []string) {
	for _, promise := range r.Promises {
		if promise.ViolationCount > 0 {
			names = append(names, promise.Name)
		}
	}
	return names
}

// ListNotShown returns the names of the promises without a case, except optionalNames.
func (r *Report) ListNotShown(optionalNames []string) (names []string) {
	for _, promise := range r.Promises {
		if promise.CaseCount == 0 && !slices.Contains(optionalNames, promise.Name) {
			names = append(names, promise.Name)
		}
	}
	return names
}

// String formats the report as Markdown.
func (r *Report) String() string {
	var table, details strings.Builder
	for _, promise := range r.Promises {
		result := "held"
		if promise.CaseCount == 0 {
			result = "NOT SHOWN"
		} else if promise.ViolationCount > 0 {
			result = fmt.Sprintf("VIOLATED %d times", promise.ViolationCount)
		}
		fmt.Fprintf(&table, "| %s | %s | %d |\n", promise.Name, result, promise.CaseCount)
		for _, violation := range promise.Violations {
			fmt.Fprintf(&details, "- VIOLATION of %s: %s\n", promise.Name, violation.Detail)
		}
	}
	return fmt.Sprintf("| Promise | Result | Cases |\n|---|---|--:|\n%s\n%s- %s\n", &table, &details, strings.Join(r.Figures, "\n- "))
}

func (v *verifier) addFigure(name string, value any) {
	v.report.Figures = append(v.report.Figures, fmt.Sprintf("%s: %v", name, value))
}

func formatDistribution(values []float64) string {
	if len(values) == 0 {
		return "no samples"
	}
	slices.Sort(values)
	count := len(values)
	return fmt.Sprintf("p50 %.1f, p99 %.1f, max %.1f (n = %d)", values[count/2], values[count*99/100], values[count-1], count)
}

func (v *verifier) measure() {
	var ages, latencies []float64
	slowest := map[int64]answer{}
	for _, answer := range v.answers {
		sampleMs := v.getSampleTimeMs(answer.body.Round)
		isLive := answer.Kind == record.Stream && answer.SentMs < sampleMs
		if isLive && v.isDue(answer.body.Round) && v.isHealthy(answer.Node, Interval{sampleMs, answer.ReceivedMs}) {
			if other, isKnown := slowest[answer.body.Round]; !isKnown || answer.ReceivedMs > other.ReceivedMs {
				slowest[answer.body.Round] = answer
			}
			ages = append(ages, float64(answer.ReceivedMs-min(sampleMs, answer.body.TimestampMs)))
		}
	}
	errorCount := 0
	for _, event := range v.events[record.Latest] {
		if event.SentMs < v.genesis.SampleTimeMs(2) || !v.isHealthy(event.Node, getInterval(event)) {
			continue
		}
		if isSuccess(event) {
			latencies = append(latencies, float64(event.ReceivedMs-event.SentMs))
		} else {
			errorCount++
		}
	}
	scheduledCount := v.countScheduledRounds(v.endMs)
	scheduled := slices.DeleteFunc(slices.Clone(v.chain), func(round *publishedRound) bool { return round.Round > scheduledCount })
	v.addFigure("rounds published, of those scheduled", fmt.Sprintf("%d of %d", len(scheduled), scheduledCount))
	v.addFigure("ms from the sample to the stream event of a healthy node, in due rounds", formatDistribution(ages))
	v.addFigure("ms per read of the latest value at healthy nodes", formatDistribution(latencies))
	v.addFigure("failed reads of the latest value at healthy nodes, and across partitions", errorCount)
	v.listSlowestRounds(slices.Collect(maps.Values(slowest)))
	for _, fault := range v.timeline.Faults {
		// The pauses that recur in every round would fill the report.
		if fault.SettleMs == 0 || fault.Possible[1]-fault.Possible[0] > v.timeline.SettleMs {
			v.addFigure("fault "+fault.Name, v.summarizeFault(&fault))
		}
	}
}

// listSlowestRounds takes the last stream event of a healthy node in each due round.
func (v *verifier) listSlowestRounds(lastEvents []answer) {
	getAgeMs := func(item answer) int64 { return item.ReceivedMs - v.getSampleTimeMs(item.body.Round) }
	slices.SortFunc(lastEvents, func(a, b answer) int {
		return cmp.Or(cmp.Compare(getAgeMs(b), getAgeMs(a)), cmp.Compare(a.body.Round, b.body.Round))
	})
	for _, last := range lastEvents[:min(len(lastEvents), slowestRoundCount)] {
		round, sampleMs := v.rounds[last.body.Round], v.getSampleTimeMs(last.body.Round)
		var names []string
		for _, fault := range v.listFaults(Interval{sampleMs, last.ReceivedMs}) {
			names = append(names, fault.Name)
		}
		v.addFigure(fmt.Sprintf("slow round %d", round.Round),
			fmt.Sprintf("%d ms to the first client, %d ms to one of %s, under the faults %v",
				round.firstReceivedMs-sampleMs, getAgeMs(last), last.Node, names))
	}
}

func (v *verifier) summarizeFault(fault *Fault) string {
	scheduledCount, dueCount, publishedCount, leastShare := 0, 0, 0, 1.0
	for number := max(1, v.getRoundAt(fault.Possible[0]-1)+1); number <= v.countScheduledRounds(min(fault.Possible[1], v.endMs)); number++ {
		scheduledCount++
		if v.isDue(number) {
			dueCount++
		}
		if round := v.rounds[number]; round != nil {
			publishedCount++
			leastShare = min(leastShare, float64(round.committee.SumWeight(round.Counted.HasBit))/float64(round.committee.TotalWeight()))
		}
	}
	summary := fmt.Sprintf("%d rounds, %d due, %d published, least counted weight %.2f", scheduledCount,
		dueCount, publishedCount, leastShare)
	current := v.getRoundAt(fault.Possible[1])
	if next := v.findNextRound(current); next != nil && slices.Contains(haltingEffects, fault.Effect) &&
		v.isQuorumImpossible(v.getCommittee(current), []*Fault{fault}) {
		summary += fmt.Sprintf(", a current round %d ms after its end", max(0, next.firstReceivedMs-fault.Possible[1]))
	}
	return summary
}

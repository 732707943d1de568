package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/pico-markets/oracle/check/verify"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
)

const (
	reportFormatVersion = 1
	// summaryLineLimit bounds each list in the summary.
	summaryLineLimit  = 10
	slowestRoundCount = 3
)

// Distribution summarizes a sample by nearest rank. All fields are 0 for an empty one.
type Distribution struct {
	Min   float64 `json:"min"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
	Count int     `json:"count"`
}

// Report is the content of report.json. docs/internals/lab.md defines the fields.
type Report struct {
	FormatVersion int                      `json:"format_version"`
	Passed        bool                     `json:"passed"`
	Violations    []Violation              `json:"violations"`
	Failures      []string                 `json:"failures"`
	Warnings      []string                 `json:"warnings"`
	Cases         map[verify.Invariant]int `json:"cases"`
	NotShown      []verify.Invariant       `json:"not_shown"`

	Coverage
	StalenessMs   Staleness    `json:"staleness_ms"`
	BoundsMissBps Distribution `json:"bounds_miss_bps"`
	RemarginMs    Distribution `json:"remargin_ms"`

	RoundsPublished          int          `json:"rounds_published"`
	RoundsSkipped            int          `json:"rounds_skipped"`
	RoundsDue                int          `json:"rounds_due"`
	DueFraction              float64      `json:"due_fraction"`
	NoPriceRounds            int          `json:"no_price_rounds"`
	DeadlineMisses           int          `json:"deadline_misses"`
	Handovers                int          `json:"handovers"`
	Restarts                 int          `json:"restarts"`
	Format1Rounds            int          `json:"format_1_rounds"`
	NoPriceFraction          float64      `json:"no_price_fraction"`
	NoPriceAt100BpsFraction  float64      `json:"no_price_at_100_bps_fraction"`
	AvoidableNoPriceFraction float64      `json:"avoidable_no_price_fraction"`
	FrozenPricesPublished    int          `json:"frozen_prices_published"`
	PriceAgeMs               Distribution `json:"price_age_ms"`
	QuoteLeadMs              Distribution `json:"quote_lead_ms"`
	MoveToRoundMs            Distribution `json:"move_to_round_ms"`
	PriceErrorBps            Distribution `json:"price_error_bps"`
	SamplingSpreadMs         Distribution `json:"sampling_spread_ms"`
	WrongfulAtEveryVenue     int          `json:"wrongful_at_every_venue"`
	MissedAt200Bps           int          `json:"missed_at_200_bps"`
	RecoveryMs               float64      `json:"recovery_ms"`
	Reads                    int          `json:"reads"`
	ReadErrors               int          `json:"read_errors"`
	ReadLatencyMs            Distribution `json:"read_latency_ms"`
	AccusedMembers           int          `json:"accused_members"`

	CountedHonestWeightFraction Distribution       `json:"counted_honest_weight_fraction"`
	CountedWeightByRegion       map[string]float64 `json:"counted_weight_by_region"`

	CPUMsPerRound     Distribution `json:"cpu_ms_per_round"`
	CPUWaitMsPerRound Distribution `json:"cpu_wait_ms_per_round"`
	SentBytesPerRound Distribution `json:"sent_bytes_per_round"`
	HostClockOffsetMs Distribution `json:"host_clock_offset_ms"`
	PeakRSSMB         Distribution `json:"peak_rss_mb"`

	VerificationMs  Distribution            `json:"verification_ms"`
	PhaseMs         map[string]Distribution `json:"phase_ms"`
	FreezeCounts    map[string]int          `json:"freeze_counts"`
	RoundTripMs     map[string]float64      `json:"round_trip_ms"`
	BehaviorFirings map[string]uint64       `json:"behavior_firings"`
	Faults          []FaultRow              `json:"faults"`
	SlowestRounds   []RoundBreakdown        `json:"slowest_rounds"`
	Rounds          []RoundRow              `json:"rounds"`
}

// Violation is a broken invariant. Round is 0 if the violation belongs to no round.
type Violation struct {
	Invariant verify.Invariant `json:"invariant"`
	Round     uint64           `json:"round"`
	Detail    string           `json:"detail"`
}

// FaultRow describes one fault of the scenario.
type FaultRow struct {
	Kind        string `json:"kind"`
	EffectCount uint64 `json:"effect_count"`
	// Spans holds the start and end of each occurrence, in periods since the genesis time.
	Spans [][2]float64 `json:"spans"`
	Coverage
}

// RoundRow describes one round.
type RoundRow struct {
	Round                       uint64       `json:"round"`
	Published                   bool         `json:"published"`
	Due                         bool         `json:"due"`
	PriceAgeMs                  Distribution `json:"price_age_ms"`
	CountedHonestWeightFraction float64      `json:"counted_honest_weight_fraction"`
	NoPriceCount                int          `json:"no_price_count"`
	MaxPriceErrorBps            float64      `json:"max_price_error_bps"`
	BoundedCount                int          `json:"bounded_count"`
	WrongPrices                 int          `json:"wrong_prices"`
	WrongBounds                 int          `json:"wrong_bounds"`
	Liquidations                int          `json:"liquidations"`
	WrongfulLiquidations        int          `json:"wrongful_liquidations"`
	MissedLiquidations          int          `json:"missed_liquidations"`
}

func newReport(plan *scenario.Plan) *Report {
	report := &Report{FormatVersion: reportFormatVersion, Violations: []Violation{}, Failures: []string{}, Warnings: []string{},
		SlowestRounds: []RoundBreakdown{}, Rounds: []RoundRow{},
		Cases: map[verify.Invariant]int{}, NotShown: []verify.Invariant{}, CountedWeightByRegion: map[string]float64{},
		PhaseMs: map[string]Distribution{}, FreezeCounts: map[string]int{},
		RoundTripMs: map[string]float64{}, BehaviorFirings: map[string]uint64{}, Faults: make([]FaultRow, len(plan.Faults))}
	for _, invariant := range slices.Concat(generalInvariants, faultInvariants) {
		report.Cases[invariant] = 0
	}
	period, end := float64(plan.Network.Period.Duration), plan.GetEnd()
	for _, o := range plan.Occurrences {
		row, spanEnd := &report.Faults[o.FaultIndex], min(getWindowEnd(o), end)
		row.Kind, row.Spans = o.Kind, append(row.Spans, [2]float64{float64(o.Start) / period, float64(spanEnd) / period})
		for _, behavior := range o.Behaviors {
			report.BehaviorFirings[behavior] = 0
		}
	}
	return report
}

// getWindowEnd returns the end of o, or its start if it is an instant event.
func getWindowEnd(o *scenario.Occurrence) time.Duration {
	if o.End == scenario.Forever && (o.Kind == scenario.PriceJump || o.Kind == scenario.Rotate) {
		return o.Start
	}
	return o.End
}

func toMs(duration time.Duration) float64 { return float64(duration) / float64(time.Millisecond) }

// summarize sorts values.
func summarize(values []float64) Distribution {
	if len(values) == 0 {
		return Distribution{}
	}
	slices.Sort(values)
	getQuantile := func(percent int) float64 { return math.Round(values[max(0, (percent*len(values)+99)/100-1)]*1e4) / 1e4 }
	return Distribution{getQuantile(0), getQuantile(50), getQuantile(99), getQuantile(100), len(values)}
}

// ValidateExpectations checks, before a run, that each key of [expect] and [expect_min] names a report field.
func ValidateExpectations(plan *scenario.Plan) error {
	return newReport(plan).checkExpectations(plan.Scenario)
}

// checkExpectations compares a list by its length, and an entry that a map lacks as 0.
func (r *Report) checkExpectations(s *scenario.Scenario) error {
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	for _, section := range []struct {
		name, relation string
		bounds         map[string]any
		sign           float64
	}{{"expect", "at most", s.Expect, 1}, {"expect_min", "at least", s.ExpectMin, -1}} {
		for _, path := range slices.Sorted(maps.Keys(section.bounds)) {
			field, bound := gjson.GetBytes(data, path), section.bounds[path].(float64)
			if field.IsArray() {
				field = field.Get("#")
			}
			parent, _, _ := strings.Cut(path, ".")
			if field.Type != gjson.Number && (field.Exists() ||
				!slices.Contains([]string{"counted_weight_by_region", "phase_ms", "freeze_counts", "round_trip_ms"}, parent)) {
				return fmt.Errorf("%s.%q is not a numeric field of report.json", section.name, path)
			}
			if count := gjson.GetBytes(data, path[:strings.LastIndexByte(path, '.')+1]+"count"); count.Exists() && count.Int() == 0 {
				r.Failures = append(r.Failures, fmt.Sprintf("%s has no samples, so its bound checks nothing", path))
			}
			if section.sign*field.Float() > section.sign*bound {
				r.Failures = append(r.Failures, fmt.Sprintf("%s is %v, expected %s %v", path, field.Float(), section.relation, bound))
			}
		}
	}
	return nil
}

func (r *Report) listRoundsBySlowness() []RoundRow {
	return slices.SortedStableFunc(slices.Values(r.Rounds), func(a, b RoundRow) int {
		return cmp.Compare(b.PriceAgeMs.Max, a.PriceAgeMs.Max)
	})
}

// WriteSummary prints the main figures and the reasons for a failure.
func (r *Report) WriteSummary(output io.Writer) {
	printRow := func(name, format string, arguments ...any) {
		fmt.Fprintf(output, "%-15s"+format+"\n", append([]any{name}, arguments...)...)
	}
	printRow("rounds", "%d published, %d skipped, %d due, %d deadline misses, %d handovers", r.RoundsPublished, r.RoundsSkipped,
		r.RoundsDue, r.DeadlineMisses, r.Handovers)
	printRow("price age", "p50 %.0f ms, p99 %.0f ms, max %.0f ms; recovery %.0f ms", r.PriceAgeMs.P50, r.PriceAgeMs.P99, r.PriceAgeMs.Max,
		r.RecoveryMs)
	for _, slow := range r.SlowestRounds[:min(len(r.SlowestRounds), slowestRoundCount)] {
		printRow("slow round", "%d: first node %.0f ms, last %.0f ms", slow.Round, slow.PriceAgeMs.Min, slow.PriceAgeMs.Max)
		printRow("  seal", "%s", slow.Seal)
		printRow("  price", "%s", slow.Price)
	}
	if offsets := r.HostClockOffsetMs; offsets.Count > 0 {
		printRow("host clocks", "corrected by %.0f to %.0f ms on %d hosts", offsets.Min, offsets.Max, offsets.Count)
	}
	if r.QuoteLeadMs.Count > 0 {
		printRow("market move", "p50 %.0f ms before the sample, p99 %.0f ms; p50 %.0f ms until a verified round, p99 %.0f ms",
			r.QuoteLeadMs.P50, r.QuoteLeadMs.P99, r.MoveToRoundMs.P50, r.MoveToRoundMs.P99)
	}
	printRow("prices", "error p99 %.1f bps, max %.1f bps; no_price %.2f%%, avoidable %.2f%%, at 100 bps %.2f%%", r.PriceErrorBps.P99,
		r.PriceErrorBps.Max, 100*r.NoPriceFraction, 100*r.AvoidableNoPriceFraction, 100*r.NoPriceAt100BpsFraction)
	printRow("results", "%s", r.describe())
	for index, fault := range r.Faults[:min(len(r.Faults), summaryLineLimit)] {
		printRow(fmt.Sprintf("  fault[%d]", index), "%s: %s", fault.Kind, fault.describe())
	}
	printRow("staleness", "firm p50 %.0f ms, p99 %.0f ms; bounds p50 %.0f ms, p99 %.0f ms", r.StalenessMs.Firm.P50, r.StalenessMs.Firm.P99,
		r.StalenessMs.Bounds.P50, r.StalenessMs.Bounds.P99)
	printRow("honest members", "counted weight p50 %.1f%%, min %.1f%%; sampling spread max %.0f ms",
		100*r.CountedHonestWeightFraction.P50, 100*r.CountedHonestWeightFraction.Min, r.SamplingSpreadMs.Max)
	printRow("per validator", "per round p50 %.1f ms CPU, %.0f ms waiting for a core, %.0f kB sent; peak RSS max %.0f MB",
		r.CPUMsPerRound.P50, r.CPUWaitMsPerRound.P50, r.SentBytesPerRound.P50/1000, r.PeakRSSMB.Max)
	printRow("clients", "%d reads, %d errors, p99 %.1f ms", r.Reads, r.ReadErrors, r.ReadLatencyMs.P99)
	if r.RemarginMs.Count > 0 {
		printRow("liquidations", "%d, of which %d wrongful; %d missed, %d at 200 bps; %d rounds re-margined in at most %.0f ms",
			r.Liquidations, r.WrongfulLiquidations, r.MissedLiquidations, r.MissedAt200Bps, r.RemarginMs.Count, r.RemarginMs.Max)
	}
	var firings, violations []string
	for _, behavior := range slices.Sorted(maps.Keys(r.BehaviorFirings)) {
		firings = append(firings, fmt.Sprintf("%s %d", behavior, r.BehaviorFirings[behavior]))
	}
	if len(firings) > 0 {
		printRow("behaviors", "%s; evidence against %d members", strings.Join(firings, ", "), r.AccusedMembers)
	}
	for _, violation := range r.Violations {
		violations = append(violations, fmt.Sprintf("%s, round %d: %s", violation.Invariant, violation.Round, violation.Detail))
	}
	printList := func(name string, lines []string) {
		for _, line := range lines[:min(len(lines), summaryLineLimit)] {
			printRow(name, "%s", strings.Join(strings.Fields(line), " "))
		}
		if len(lines) > summaryLineLimit {
			printRow(name, "%d more in report.json", len(lines)-summaryLineLimit)
		}
	}
	if len(r.NotShown) > 0 {
		printRow("not shown", "%v", r.NotShown)
	}
	printList("warning", r.Warnings)
	printList("VIOLATION", violations)
	printList("FAILURE", r.Failures)
	printRow("result", "%s", map[bool]string{true: "PASS", false: "FAIL"}[r.Passed])
}

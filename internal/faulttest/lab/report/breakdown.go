package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pico-markets/oracle/check/record"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

const (
	breakdownRoundCount = 10
	lateMemberCount     = 5
)

// RoundBreakdown explains the price age of one round. Times count like price age.
type RoundBreakdown struct {
	Round      uint64          `json:"round"`
	PriceAgeMs Distribution    `json:"price_age_ms"`
	Seal       HeightBreakdown `json:"seal"`
	Price      HeightBreakdown `json:"price"`
}

// HeightBreakdown summarizes the steps of the healthy members at one height.
type HeightBreakdown struct {
	Height uint64 `json:"height"`
	// StepMs holds, by kind, when each member first took the step.
	StepMs       map[string]Distribution `json:"step_ms"`
	FreezeCounts map[string]int          `json:"freeze_counts"`
	// FailedViews is the largest number of nullifications that one member saw.
	FailedViews int `json:"failed_views"`
	// LateMembers sent an entry that some freezes lacked. Those that split the freezes most evenly come first.
	LateMembers []LateMember `json:"late_members"`
}

// LateMember is a member whose entry MissedCount of the healthy members lacked at their freeze.
type LateMember struct {
	Node        int     `json:"node"`
	SentMs      float64 `json:"sent_ms"`
	MissedCount int     `json:"missed_count"`
}

// isProtocolStep leaves out the steps that only the checker needs.
func isProtocolStep(step *record.Step) bool {
	return step.Kind != record.StepRelease && step.Kind != record.StepFinalize && step.Kind != history.StepArrival
}

func (b *builder) explainSlowestRounds() {
	stepsByHeight := map[uint64][]*record.Step{}
	for _, step := range b.Steps {
		if isProtocolStep(step) {
			stepsByHeight[step.Height] = append(stepsByHeight[step.Height], step)
		}
	}

	for _, row := range b.report.listRoundsBySlowness() {
		r := b.rounds[row.Round]
		if !r.isFetched() || len(b.report.SlowestRounds) == breakdownRoundCount {
			continue
		}
		height := uint64(r.Header.Height)
		b.report.SlowestRounds = append(b.report.SlowestRounds, RoundBreakdown{
			Round: r.number, PriceAgeMs: row.PriceAgeMs,
			Seal: explainHeight(r, height-1, stepsByHeight[height-1]), Price: explainHeight(r, height, stepsByHeight[height]),
		})
	}
}

func explainHeight(r *round, height uint64, steps []*record.Step) HeightBreakdown {
	breakdown := HeightBreakdown{Height: height, StepMs: map[string]Distribution{}, FreezeCounts: map[string]int{}}
	origin := r.getOrigin()
	type stepKey struct {
		node int
		kind string
	}
	stepCounts, timesMs, sentAt := map[stepKey]int{}, map[string][]float64{}, map[int]time.Duration{}
	var freezes []*record.Step
	for _, step := range steps {
		key := stepKey{step.Node, step.Kind}
		stepCounts[key]++
		if step.Kind == string(replica.EventEntry) && stepCounts[key] == 1 {
			sentAt[step.Node] = step.At - origin
		}
		if !r.IsHealthy[step.Node] {
			continue
		}

		if stepCounts[key] == 1 {
			timesMs[step.Kind] = append(timesMs[step.Kind], toMs(step.At-origin))
		}
		switch replica.EventKind(step.Kind) {
		case replica.EventFreeze:
			breakdown.FreezeCounts[step.Detail]++
			freezes = append(freezes, step)
		case replica.EventNullification:
			breakdown.FailedViews = max(breakdown.FailedViews, stepCounts[key])
		default:
		}
	}

	for kind, values := range timesMs {
		breakdown.StepMs[kind] = summarize(values)
	}
	breakdown.LateMembers = listLateMembers(r, sentAt, freezes)
	return breakdown
}

func listLateMembers(r *round, sentAt map[int]time.Duration, freezes []*record.Step) []LateMember {
	late := []LateMember{}
	for index, node := range r.committee.Members {
		member := LateMember{Node: node, SentMs: toMs(sentAt[node])}
		for _, freeze := range freezes {
			if freeze.Node != node && !freeze.Received.HasBit(index) {
				member.MissedCount++
			}
		}
		if _, hasSent := sentAt[node]; hasSent && member.MissedCount > 0 {
			late = append(late, member)
		}
	}

	getMinority := func(member LateMember) int { return min(member.MissedCount, len(freezes)-member.MissedCount) }
	slices.SortStableFunc(late, func(a, b LateMember) int { return cmp.Compare(getMinority(b), getMinority(a)) })
	return late[:min(len(late), lateMemberCount)]
}

// String gives the median time of each step.
func (b HeightBreakdown) String() string {
	var steps, freezes, late []string
	compareTimes := func(x, y string) int { return cmp.Or(cmp.Compare(b.StepMs[x].P50, b.StepMs[y].P50), cmp.Compare(x, y)) }
	for _, kind := range slices.SortedFunc(maps.Keys(b.StepMs), compareTimes) {
		steps = append(steps, fmt.Sprintf("%s %.0f", kind, b.StepMs[kind].P50))
	}
	for _, reason := range slices.Sorted(maps.Keys(b.FreezeCounts)) {
		freezes = append(freezes, fmt.Sprintf("%d %s", b.FreezeCounts[reason], reason))
	}
	for _, member := range b.LateMembers {
		late = append(late, fmt.Sprintf("; node %d sent at %.0f, missed by %d", member.Node, member.SentMs, member.MissedCount))
	}
	return fmt.Sprintf("%s ms; froze %s; %d failed views%s",
		strings.Join(steps, ", "), strings.Join(freezes, ", "), b.FailedViews, strings.Join(late, ""))
}

package report

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
	"github.com/pico-markets/oracle/check/verify"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

// addCommitExchanges traces commits that take 80 ms, except that node 2 stalls for 400 ms in round 3.
func (f *fixture) addCommitExchanges() {
	for round := uint64(1); round <= roundCount; round++ {
		height := 2*round - 1
		for node := range memberCount {
			delay := time.Duration(80)
			if node == 2 && round == 3 {
				delay += 400
			}
			partner := history.GetClockPartner(node, height, memberCount)
			f.Steps = append(f.Steps,
				&record.Step{Stamp: record.Stamp{Node: node, At: getTime(round, 1)}, Height: height, Kind: string(replica.EventEntry)},
				&record.Step{Stamp: record.Stamp{Node: node, At: getTime(round, delay)}, Height: height, Kind: history.StepArrival,
					Detail: strconv.Itoa(partner)})
		}
	}
}

// newFixtureOnHosts returns a healthy run with one host per node, whose clocks are up to 300 ms off.
func newFixtureOnHosts(t *testing.T, hasExchanges bool) *fixture {
	f := newFixture(t, "").publishRest()
	if hasExchanges {
		f.addCommitExchanges()
	}
	template := *f.Runs[0]
	f.Runs, f.Records = nil, nil
	for node := range memberCount {
		run := template
		run.HostIndex, run.HostCount, run.Nodes = node, memberCount, []int{node}
		events := slices.DeleteFunc(slices.Clone(f.Events), func(event *record.Event) bool {
			return event.Kind != record.End && event.Node != getName(node)
		})
		f.Runs, f.Records = append(f.Runs, &run), append(f.Records, &record.Record{Setup: f.Setup, Events: events})
	}
	f.SubtractOffsets(map[int]time.Duration{0: 300 * time.Millisecond, 2: -140 * time.Millisecond, 5: -20 * time.Millisecond})
	return f
}

func TestHostClockOffsetsAreCorrected(t *testing.T) {
	uncorrected := newFixtureOnHosts(t, false).check(t)
	require.InDelta(t, 642, uncorrected.PriceAgeMs.Max, 0.1)
	require.Contains(t, listViolated(uncorrected), verify.Secrecy)
	require.Contains(t, uncorrected.Warnings[0], "uncorrected")

	report := newFixtureOnHosts(t, true).check(t)
	require.Empty(t, report.Violations)
	require.InDelta(t, 502, report.PriceAgeMs.Min, 0.1)
	require.InDelta(t, 502, report.PriceAgeMs.Max, 0.1)
	require.InDelta(t, -300, report.HostClockOffsetMs.Min, 0.1)
	require.InDelta(t, 140, report.HostClockOffsetMs.Max, 0.1)
}

func TestClockCorrectionKeepsASlowHostSlow(t *testing.T) {
	f := newFixtureOnHosts(t, true)
	for _, receipt := range f.Records[3].Events[1:] {
		delayEvent(receipt, 200*time.Millisecond)
	}
	require.InDelta(t, 702, f.check(t).PriceAgeMs.P99, 0.1)
}

func TestInputQueueOfAnOverloadedHostIsNoClockOffset(t *testing.T) {
	f := newFixtureOnHosts(t, true)
	for _, step := range f.Steps {
		if step.Kind == history.StepArrival && step.Node == 3 {
			step.At += 2 * time.Second
		}
	}

	report := f.check(t)
	require.Empty(t, report.Violations)
	require.InDelta(t, 140, report.HostClockOffsetMs.Max, 0.1)
}

func TestBreakdownNamesTheLateMemberOfTheSlowestRound(t *testing.T) {
	const round, height = 7, 14
	f := newFixture(t, "").publishRest()
	delayEvent(f.findReceipts(round)[0], 400*time.Millisecond)
	for _, freeze := range f.findSteps(height, string(replica.EventFreeze))[:2] {
		freeze.Detail, freeze.Received = "grace", proof.Bytes(newBitmap(0, 1, 2, 3, 5))
	}
	f.Steps = append(f.Steps,
		&record.Step{Stamp: record.Stamp{Node: 4, At: getTime(round, 390)}, Height: height, Kind: string(replica.EventEntry)},
		&record.Step{Stamp: record.Stamp{Node: 1, At: getTime(round, 450)}, Height: height, Kind: string(replica.EventNullification)})

	slowest := f.check(t).SlowestRounds[0]
	require.EqualValues(t, round, slowest.Round)
	require.Empty(t, slowest.Seal.LateMembers)
	require.Equal(t, []LateMember{{Node: 4, SentMs: 390, MissedCount: 2}}, slowest.Price.LateMembers)
	require.Equal(t, 2, slowest.Price.FreezeCounts["grace"])
	require.Equal(t, 1, slowest.Price.FailedViews)
}

func TestVendorClocksAreCorrected(t *testing.T) {
	expected := newFixtureOnHosts(t, true).check(t).MoveToRoundMs.P50 + 70
	f := newFixtureOnHosts(t, true)
	for node, run := range f.Runs {
		run.VendorClockLeads = map[int]time.Duration{node: 70 * time.Millisecond}
	}
	require.InDelta(t, expected, f.check(t).MoveToRoundMs.P50, 1)
}

package report

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/check/record"
	"github.com/pico-markets/oracle/check/verify"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// A benchmark whose faults exceed the budget measures no round, which would show only after a run on 120 machines.
func TestMixedBenchmarksStayWithinBudget(t *testing.T) {
	for _, name := range []string{
		"production-mixed.toml", "production-mixed-2s.toml", "production-300-mixed.toml", "production-attack.toml", "rotating-pauses.toml",
	} {
		text, err := os.ReadFile(filepath.Join("../../../../scenarios", name))
		require.NoError(t, err)
		plan, err := scenario.Parse(text)
		require.NoError(t, err)
		var processes []*history.Process
		for node := range plan.NodeCount() {
			processes = append(processes,
				&history.Process{Stamp: record.Stamp{Node: node, At: -2 * reconnectAllowance}, State: history.Listening})
		}
		for _, o := range plan.FilterOccurrences(scenario.Crash, scenario.Pause) {
			states := map[string][]history.ProcessState{scenario.Crash: {history.Killed, history.Started, history.Listening},
				scenario.Pause: {history.Paused, history.Resumed}}[o.Kind]
			for _, node := range o.Nodes {
				processes = append(processes, &history.Process{Stamp: record.Stamp{Node: node, At: o.Start}, State: states[0]})
				for _, state := range states[1:] {
					processes = append(processes, &history.Process{Stamp: record.Stamp{Node: node, At: o.End}, State: state})
				}
			}
		}
		requireQuorumWithoutAnyFault(t, name, plan, processes)
	}
}

// requireQuorumWithoutAnyFault requires a connected quorum throughout each period, even if members with slow links do not count.
func requireQuorumWithoutAnyFault(t *testing.T, name string, plan *scenario.Plan, processes []*history.Process) {
	clients := newRecord(chaintest.NewBuilder(plan.Network.Validators, 1, genesisTimeMs).Tip.Genesis, plan)
	clients.Genesis.PeriodMs = plan.Network.Period.Milliseconds()
	for node := range clients.Genesis.Committee.Members {
		clients.Genesis.Committee.Members[node].Weight = int64(plan.Committees[0].Weights[node])
	}
	b := &builder{History: &history.History{Runs: []*history.Run{{}}, Processes: processes}, plan: plan, nodes: clients.Nodes,
		period: plan.Network.Period.Duration, genesisTime: time.UnixMilli(genesisTimeMs), isRecorded: make([]bool, plan.NodeCount())}
	timeline := b.buildTimeline()
	timeline.DeadlineMs = clients.Genesis.PeriodMs
	for index := range timeline.Faults {
		if fault := &timeline.Faults[index]; fault.Effect == verify.SlowLink {
			fault.Effect = verify.UnusableLink
		}
	}
	analysis, err := verify.RunInvariants([]*record.Record{clients}, timeline)
	require.NoError(t, err)
	for index, round := range analysis.ListRounds(int64(plan.Rounds)) {
		require.True(t, round.IsConnected, "%s in round %d", name, index+1)
	}
}

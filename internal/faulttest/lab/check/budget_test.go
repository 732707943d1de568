package check

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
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
				&history.Process{Stamp: history.Stamp{Node: node, At: -2 * reconnectAllowance}, State: history.Listening})
		}
		for _, o := range plan.FilterOccurrences(scenario.Crash, scenario.Pause) {
			states := map[string][]history.ProcessState{scenario.Crash: {history.Killed, history.Started, history.Listening},
				scenario.Pause: {history.Paused, history.Resumed}}[o.Kind]
			for _, node := range o.Nodes {
				processes = append(processes, &history.Process{Stamp: history.Stamp{Node: node, At: o.Start}, State: states[0]})
				for _, state := range states[1:] {
					processes = append(processes, &history.Process{Stamp: history.Stamp{Node: node, At: o.End}, State: state})
				}
			}
		}
		faults := newTimeline(plan, processes)
		for round := 1; round <= plan.Rounds; round++ {
			window := interval{plan.GetSampleTime(round), plan.GetSampleTime(round + 1)}
			part := faults.restrict(window)
			for _, at := range part.listChanges(window) {
				require.NotNil(t, part.findQuorum(plan.Committees[0], anyCondition, at), "%s at %s", name, at)
			}
		}
	}
}

package deploy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/check/verify"
)

var smallDeployment = Deployment{
	GenesisTimeMs: 1000, Networks: []string{"30s", "3s"}, Hosts: []Host{{Name: "a"}, {Name: "b"}},
	Faults: []Fault{
		{Name: "pause", Kind: Pause, Hosts: []int{0, 1}},
		{Name: "partition", Kind: "partition", Hosts: []int{0}},
		{Name: "outage", Kind: TotalOutage, BeginMs: 20_000, EndMs: 30_000, IsUnlogged: true},
	},
}

func TestTimelineSpansTheRecordedTimesOfAllHosts(t *testing.T) {
	probe := verify.Probe{Promise: verify.LockProbe, Node: "a"}
	timeline, omitted, err := smallDeployment.BuildTimeline("3s", []LogEntry{
		{Fault: "pause", Begin: verify.Interval{2000, 2100}},
		{Fault: "pause", End: verify.Interval{8500, 9000}},
		{Fault: "pause", Begin: verify.Interval{2500, 3000}, End: verify.Interval{8000, 8100}},
		{Network: "3s", Probe: &probe},
		{Network: "30s", Probe: &verify.Probe{Promise: verify.LockProbe, Node: "b"}},
	})
	require.NoError(t, err)
	require.Equal(t, []verify.Fault{
		{Name: "pause", Effect: verify.Down, Nodes: []string{"a", "b"}, Possible: verify.Interval{1900, 9100},
			Certain: verify.Interval{3100, 7900}, KeepsProcess: true},
		{Name: "outage", Effect: verify.NoSources, Possible: verify.Interval{20_900, 31_100}, Certain: verify.Interval{21_100, 30_900}},
	}, timeline.Faults)
	require.Equal(t, []verify.Probe{probe}, timeline.Probes)
	require.Equal(t, []string{"partition"}, omitted)
}

func TestOnlyAMemberWipedDuringAByzantineFaultIsExemptUntilItsEnd(t *testing.T) {
	deployment := Deployment{Networks: []string{"3s"}, Hosts: []Host{{Name: "a"}, {Name: "b"}, {Name: "gateway", Role: Gateway}},
		Faults: []Fault{
			{Name: "byzantine", Kind: Byzantine, Hosts: []int{0}},
			{Name: "during", Kind: Wipe, Hosts: []int{1, 2}},
			{Name: "after", Kind: Wipe, Hosts: []int{1}},
		}}
	newEntry := func(name string, beginMs, endMs int64) LogEntry {
		return LogEntry{Fault: name, Begin: verify.Interval{beginMs, beginMs}, End: verify.Interval{endMs, endMs}}
	}
	timeline, _, err := deployment.BuildTimeline("3s",
		[]LogEntry{newEntry("byzantine", 1000, 9000), newEntry("during", 2000, 3000), newEntry("after", 10_000, 11_000)})
	require.NoError(t, err)
	require.Equal(t, []verify.Fault{{Name: "during/lost_log", Effect: verify.Degraded, Nodes: []string{"b"},
		Possible: verify.Interval{3100, 9100}, KeepsProcess: true}}, timeline.Faults[3:])
}

func TestInconsistentLogsAreRefused(t *testing.T) {
	for expected, entry := range map[string]LogEntry{
		`unscheduled fault "flood"`: {Fault: "flood"},
		"end_ms [0 0]":              {Fault: "pause", Begin: verify.Interval{1, 2}},
	} {
		_, _, err := smallDeployment.BuildTimeline("3s", []LogEntry{entry})
		require.ErrorContains(t, err, expected)
	}
	_, _, err := smallDeployment.BuildTimeline("5s", nil)
	require.ErrorContains(t, err, `network is "5s"`)
}

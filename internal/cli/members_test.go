package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/client"
)

func TestMemberWithoutSourcesRanksAsAbsent(t *testing.T) {
	report := &client.StatsReport{Members: []client.MemberStats{
		{Name: "healthy", Rounds: 100, ReportedPrices: 39_990, Abstentions: 10, MeanDeviationBps: 1},
		{Name: "deviating", Rounds: 100, ReportedPrices: 40_000, MeanDeviationBps: 9},
		{Name: "restarted", Rounds: 100, MissedCommits: 3, ReportedPrices: 38_800},
		{Name: "half", Rounds: 100, ReportedPrices: 20_000, Abstentions: 20_000},
		{Name: "sourceless", Rounds: 100, Abstentions: 40_000},
	}}
	var output strings.Builder
	require.NoError(t, printMemberStats(&output, report))
	require.Regexp(t, `\nsourceless .* 100.0% +- +- +- +-\nhalf .*\nrestarted .*\ndeviating .*\nhealthy .*\n$`, output.String())
}

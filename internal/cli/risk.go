package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/cli/risk"
)

const (
	defaultRiskRoundCount = 20
	maxRiskRoundCount     = 1000
	maxListedRiskCount    = 10
	maxListedNameCount    = 8
)

// fetchRisk analyzes the rounds from from to to that have reveals and the committee of the last one.
func fetchRisk(ctx context.Context, oracle *client.Client, from, to uint64) (*risk.Report, error) {
	var snapshots []*client.Snapshot
	for from <= to {
		page, err := oracle.GetRounds(ctx, from, int(to-from+1))
		if err != nil {
			return nil, err
		} else if len(page) == 0 {
			break
		}
		snapshots, from = append(snapshots, page...), page[len(page)-1].Header.Round+1
	}
	snapshots = slices.DeleteFunc(snapshots, func(snapshot *client.Snapshot) bool { return snapshot.Header.Round > to })
	if len(snapshots) == 0 {
		return nil, fmt.Errorf("no round was published up to round %d", to)
	}
	last := snapshots[len(snapshots)-1]
	snapshots = slices.DeleteFunc(snapshots, func(snapshot *client.Snapshot) bool {
		return snapshot.Header.CommitteeHash != last.Header.CommitteeHash
	})
	headers := make([]*chain.Header, len(snapshots))
	for index, snapshot := range snapshots {
		headers[index] = &snapshot.Header
	}
	transcripts, err := oracle.GetTranscripts(ctx, headers)
	var rounds []risk.Round
	for index, transcript := range transcripts {
		if transcript != nil {
			rounds = append(rounds, risk.Round{
				Number: headers[index].Round, Results: snapshots[index].WireRound().Results, Reveals: transcript.Reveals,
			})
		}
	}
	if len(rounds) == 0 {
		return nil, err
	}
	return risk.Analyze(last.Committee, rounds), nil
}

func printRisk(output io.Writer, report *risk.Report) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if len(report.UnreportedPairs) > 0 {
		fmt.Fprintf(table, "\nNo member reports %s: no price, spare weight -%d\n",
			summarizeNames(report.UnreportedPairs), report.QuorumWeight)
	}
	if len(report.UncertainPairs) > 0 {
		fmt.Fprintf(table, "\nNo firm price in the last round, because the reports are too uncertain: %s\n",
			summarizeNames(report.UncertainPairs))
	}
	fmt.Fprintf(table, "\nLeast spare weight in the last %d rounds (a price needs %d of %d)\n\n",
		report.RoundCount, report.QuorumWeight, report.TotalWeight)
	fmt.Fprintln(table, "PAIR\tSPARE\tROUND\tABSTAINING")
	for _, pair := range report.Pairs[:min(len(report.Pairs), maxListedRiskCount)] {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", pair.Name, pair.SpareWeight, pair.Round, summarizeNames(pair.AbstainingMembers))
	}

	if len(report.Groups) == 0 {
		fmt.Fprintln(table, "\nNo members abstain or freeze together on a pair that others report")
		return table.Flush()
	}
	fmt.Fprint(table, "\nMembers that abstain or freeze together, and probably share a vendor\n\nWEIGHT\tROUNDS\tPAIRS\tMEMBERS\n")
	for _, group := range report.Groups[:min(len(report.Groups), maxListedRiskCount)] {
		percentage := 100 * float64(group.Weight) / float64(report.TotalWeight)
		fmt.Fprintf(table, "%d (%.1f%%)\t%d\t%d\t%s\n",
			group.Weight, percentage, group.RoundCount, len(group.Pairs), strings.Join(group.Members, ", "))
	}
	return table.Flush()
}

func summarizeNames(names []string) string {
	switch {
	case len(names) == 0:
		return "-"
	case len(names) > maxListedNameCount:
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNameCount], ", "), len(names)-maxListedNameCount)
	}
	return strings.Join(names, ", ")
}

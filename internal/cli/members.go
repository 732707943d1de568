package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/cli/risk"
)

func newMembersCommand() *cobra.Command {
	var reader readerFlags
	var from, to uint64
	riskRoundCount := uint64(defaultRiskRoundCount)
	var isJSON bool
	command := &cobra.Command{
		Use:   "members",
		Short: "Show which members are absent, lazy, far from the median or share a failing vendor",
		Long: "Show one node's statistics, which are not certified, with the most absent and then the most deviating\n" +
			"members first. A member that abstains on a share of the pairs is absent for that share of its rounds.\n" +
			"MISSED and WITHHELD count rounds without a commit and without a reveal. REPEATS are\n" +
			"prices equal to the previous median, and UNCHANGED are equal to the member's own previous report.\n" +
			"Then show, from the verified reveals of the last rounds, the pairs with the least spare weight and the\n" +
			"members that abstain or freeze together.",
		Example: "  oracle members --url http://127.0.0.1:8080 --genesis genesis.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if riskRoundCount > maxRiskRoundCount {
				return fmt.Errorf("--risk-rounds is %d, expected 0 to %d", riskRoundCount, maxRiskRoundCount)
			}
			return reader.runWithClient(func(oracle *client.Client) error {
				report, err := oracle.GetMemberStats(command.Context(), from, to)
				if err != nil {
					return err
				}
				var risks *risk.Report
				if riskRoundCount > 0 {
					// The statistics need neither reveals nor a current root of trust, so they are shown in any case.
					risks, err = fetchRisk(command.Context(), oracle,
						max(report.From, report.To+1-min(report.To, riskRoundCount)), report.To)
					if err != nil {
						fmt.Fprintln(command.ErrOrStderr(), "oracle: cannot analyze the reveals:", err)
					}
				}
				if isJSON {
					return json.NewEncoder(command.OutOrStdout()).Encode(struct {
						*client.StatsReport
						Risk *risk.Report `json:"risk,omitempty"`
					}{report, risks})
				}
				if err := printMemberStats(command.OutOrStdout(), report); err != nil || risks == nil {
					return err
				}
				return printRisk(command.OutOrStdout(), risks)
			})
		},
	}
	reader.register(command)
	command.Flags().Var((*decimalFlag)(&from), "from", "the first round (default: 99 before the last)")
	command.Flags().Var((*decimalFlag)(&to), "to", "the last round (default: the latest)")
	command.Flags().Var((*decimalFlag)(&riskRoundCount), "risk-rounds",
		"how many of the last rounds to search for correlated failures; 0 skips the search")
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

func printMemberStats(output io.Writer, report *client.StatsReport) error {
	slices.SortStableFunc(report.Members, func(a, b client.MemberStats) int {
		return cmp.Or(cmp.Compare(countAbsentRounds(b), countAbsentRounds(a)), cmp.Compare(b.MeanDeviationBps, a.MeanDeviationBps))
	})
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Rounds %d to %d: %d published, %d with reveals\n\n",
		report.From, report.To, report.RoundCount, report.TranscriptCount)
	fmt.Fprintln(table, "MEMBER\tWEIGHT\tROUNDS\tMISSED\tWITHHELD\tABSTAINED\tREPEATS\tUNCHANGED\tMEAN BPS\tMAX BPS")
	for _, m := range report.Members {
		// The name is unverified, so control characters are escaped.
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%s\t%s\t%s\t%s\n",
			strings.Trim(strconv.Quote(m.Name), `"`), m.Weight, m.Rounds, m.MissedCommits, m.WithheldReveals,
			formatPercentage(m.Abstentions, m.Abstentions+m.ReportedPrices), formatPercentage(m.Repeats, m.ReportedPrices),
			formatPercentage(m.UnchangedPrices, m.ReportedPrices), formatDeviations(m))
	}
	return table.Flush()
}

// countAbsentRounds returns the rounds without a counted reveal, plus the abstentions in whole rounds.
func countAbsentRounds(member client.MemberStats) int {
	uncountedRounds := member.MissedCommits + member.WithheldReveals
	return uncountedRounds + (member.Rounds-uncountedRounds)*member.Abstentions/max(1, member.Abstentions+member.ReportedPrices)
}

// formatDeviations returns the cells of the mean and the maximum.
func formatDeviations(member client.MemberStats) string {
	if member.ReportedPrices == 0 {
		return "-\t-"
	}
	return fmt.Sprintf("%.2f\t%.2f", member.MeanDeviationBps, member.MaxDeviationBps)
}

func formatPercentage(count, total int) string {
	if total == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", 100*float64(count)/float64(total))
}

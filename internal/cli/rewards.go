package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/rewards"
)

const (
	defaultRewardSampleCount = 10_000
	monthLayout              = "2006-01"
)

type rewardOptions struct {
	roundRange
	month         string
	budget        rewards.Budget
	sampleCount   decimalFlag
	isJSON, isCSV bool
}

// rewardsOutput is the JSON output of `oracle rewards`.
type rewardsOutput struct {
	NetworkID chain.Hash `json:"network_id"`
	rewards.Sample
	// ScoredRoundCount omits the sampled rounds that were skipped or are unknown.
	ScoredRoundCount uint64            `json:"scored_round_count"`
	Budget           string            `json:"budget,omitempty"`
	Members          []rewards.Account `json:"members"`
}

func newRewardsCommand() *cobra.Command {
	var reader readerFlags
	options := rewardOptions{sampleCount: defaultRewardSampleCount}
	command := &cobra.Command{
		Use:   "rewards {--month YYYY-MM | --from START}",
		Short: "Score the members' certified reports, and divide a reward budget",
		Long: "Verify a sample of the rounds and their reveals, and print each member's participation, coverage, accuracy,\n" +
			"tracking and share. The same range, --sample and --budget give the same amounts from every gateway.",
		Example: "  oracle rewards --month 2027-01 --budget 250000.00 --csv --url http://127.0.0.1:8080 --genesis genesis.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.prepareRange(); err != nil {
				return err
			}
			return reader.runWithClient(func(oracle *client.Client) error {
				output, err := options.computeAccounts(command.Context(), oracle, newSummaryProgressBar(command))
				if err != nil {
					return err
				}
				output.NetworkID = reader.options.Genesis.NetworkID()
				switch {
				case options.isJSON:
					return printJSON(command.OutOrStdout(), output, nil)
				case options.isCSV:
					return printRewardsCSV(command.OutOrStdout(), output)
				}
				return printRewardsTable(command.OutOrStdout(), output)
			})
		},
	}
	reader.register(command)
	flags := command.Flags()
	flags.StringVar(&options.month, "month", "", "a calendar month in UTC that has ended, such as 2027-01")
	flags.Var(&options.start, "from", "the first round, or a time")
	flags.Var(&options.end, "to", "the last round, or an exclusive time (default: the one before the latest)")
	flags.Var(&options.budget, "budget", "the amount to divide; rewards have its decimal places, as in 250000.00")
	flags.Var(&options.sampleCount, "sample", "how many rounds to score; a shorter range is scored in full")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON")
	flags.BoolVar(&options.isCSV, "csv", false, "print CSV with a header line")
	command.MarkFlagsOneRequired("month", "from")
	command.MarkFlagsMutuallyExclusive("month", "from")
	command.MarkFlagsMutuallyExclusive("month", "to")
	command.MarkFlagsMutuallyExclusive("json", "csv")
	return command
}

// prepareRange checks the flags, and turns a month into a start and an end.
func (o *rewardOptions) prepareRange() error {
	if o.sampleCount < 1 || o.sampleCount > rewards.MaxRounds {
		return fmt.Errorf("--sample is %d, expected 1 to %d", o.sampleCount, rewards.MaxRounds)
	}
	if o.start.String() != "" {
		return o.checkOrder()
	}
	start, err := time.Parse(monthLayout, o.month)
	if err != nil {
		return fmt.Errorf("--month is %.40q, expected a year and month such as 2027-01, or else a --from of at least 1", o.month)
	}
	o.start.time.Time, o.end.time.Time = start, start.AddDate(0, 1, 0)
	return nil
}

func (o *rewardOptions) computeAccounts(ctx context.Context, oracle *client.Client, progress *progressBar) (*rewardsOutput, error) {
	defer progress.eraseBar()
	isFinal, err := o.resolveRounds(ctx, oracle)
	if o.end.String() == "" {
		o.to-- // The latest round may yet become the base of a restart.
	}
	switch {
	case err != nil:
		return nil, err
	case !isFinal:
		return nil, fmt.Errorf("no round has reached the end of the range, %s; for the accounts so far, pass only --from %s",
			&o.end, &o.start)
	case o.from > o.to:
		return nil, fmt.Errorf("no round was published from %s to %s", &o.start, &o.end)
	}
	sample, err := rewards.NewSample(ctx, oracle, o.from, o.to, uint64(o.sampleCount))
	if err != nil {
		return nil, err
	}
	ledger, err := rewards.FetchLedger(ctx, oracle, sample, func(count uint64) {
		progress.showProgress(int64(count), 1, int64(sample.Count))
	})
	if err != nil {
		return nil, err
	} else if ledger.RoundCount() == 0 {
		return nil, errors.New("no sampled round of the range was published")
	}
	return &rewardsOutput{Sample: sample, ScoredRoundCount: ledger.RoundCount(), Budget: o.budget.String(),
		Members: ledger.ListAccounts(o.budget)}, nil
}

// formatRatios returns the account's ratios times scale, and absent for each one that is undefined.
func formatRatios(account *rewards.Account, format string, scale float64, absent string) (fields []string) {
	for _, ratio := range []*float64{account.Participation, account.Coverage, account.Accuracy, account.Tracking, account.Share} {
		if ratio == nil {
			fields = append(fields, absent)
		} else {
			fields = append(fields, fmt.Sprintf(format, *ratio*scale))
		}
	}
	return fields
}

func printRewardsCSV(output io.Writer, result *rewardsOutput) error {
	records := [][]string{{"name", "public_key", "round_count", "participation", "coverage", "accuracy", "tracking", "share", "reward"}}
	for _, account := range result.Members {
		record := []string{account.Name, account.PublicKey.String(), strconv.FormatUint(account.RoundCount, 10)}
		records = append(records, append(append(record, formatRatios(&account, "%.6f", 1, "")...), account.Reward))
	}
	return csv.NewWriter(output).WriteAll(records)
}

func printRewardsTable(output io.Writer, result *rewardsOutput) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Rounds %d to %d: %d sampled, %d published and scored\n\n",
		result.From, result.To, result.Count, result.ScoredRoundCount)
	fmt.Fprint(table, "MEMBER\tKEY\tROUNDS\tPARTICIPATION\tCOVERAGE\tACCURACY\tTRACKING\tSHARE")
	if result.Budget != "" {
		fmt.Fprint(table, "\tREWARD")
	}
	for _, account := range result.Members {
		fmt.Fprintf(table, "\n%s\t%.8s\t%d", account.Name, account.PublicKey, account.RoundCount)
		for _, field := range formatRatios(&account, "%.2f%%", 100, "-") {
			fmt.Fprint(table, "\t", field)
		}
		if account.Reward != "" {
			fmt.Fprint(table, "\t", account.Reward)
		}
	}
	fmt.Fprintln(table)
	return table.Flush()
}

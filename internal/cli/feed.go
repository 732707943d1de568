package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/cli/doctor"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/home"
)

const defaultFeedTimeout = 10 * time.Second

func newFeedCommand() *cobra.Command {
	var homeDirectory string
	var timeout time.Duration
	var isJSON, mustProbe bool
	check := &cobra.Command{
		Use:   "check [PAIR...]",
		Short: "Show each quote, each pair's bounds, and the vendor failures that it survives",
		Long: "Show the running validator's last sample of the current and pending pairs. If it is not running, or lacks a given\n" +
			"pair, read the configured sources directly. The exit status is 1 if a source fails or an open pair has no estimate.",
		RunE: func(command *cobra.Command, pairs []string) error {
			view, err := checkFeed(command.Context(), homeDirectory, pairs, mustProbe, timeout)
			if err != nil {
				return err
			}
			if isJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(view)
			} else {
				err = printSourceView(command.OutOrStdout(), view)
			}
			return errors.Join(err, view.Check())
		},
	}
	registerHomeFlag(check, &homeDirectory)
	check.Flags().BoolVar(&mustProbe, "probe", false, "read the sources directly even if the validator is running, to test edited files")
	check.Flags().DurationVar(&timeout, "timeout", defaultFeedTimeout, "how long to wait for the quotes to be seen to change")
	check.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return newCommandGroup("feed", "Inspect and map a validator's price sources", check, newFeedDiscoverCommand())
}

func checkFeed(
	ctx context.Context, homeDirectory string, pairs []string, mustProbe bool, timeout time.Duration,
) (doctor.SourceView, error) {
	if timeout <= 0 {
		return doctor.SourceView{}, fmt.Errorf("--timeout is %s, expected a positive duration", timeout)
	}
	loaded, err := home.Load(homeDirectory)
	if err != nil {
		return doctor.SourceView{}, err
	}
	if pairs, err = normalizeFeedPairs(pairs); err != nil {
		return doctor.SourceView{}, err
	}
	return doctor.InspectSources(ctx, loaded, pairs, mustProbe, timeout)
}

func normalizeFeedPairs(arguments []string) (pairs []string, err error) {
	pairs = slices.Clone(arguments)
	for index := range pairs {
		if pairs[index], err = chain.NormalizePair(pairs[index]); err != nil {
			return nil, err
		}
	}
	return pairs, nil
}

func printSourceView(output io.Writer, view doctor.SourceView) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PAIR\tSOURCE\tSYMBOL\tPRICE\tAGE\tLAST CHANGE\tSTATE")
	for _, pair := range view.Pairs {
		for _, quote := range pair.Quotes {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
				pair.Pair, quote.Source, quote.Symbol, quote.Price, formatQuoteAge(quote.AgeMs),
				formatQuoteAge(quote.LastChangeMs), quote.State)
		}
		fmt.Fprintf(table, "%s\t(report)\t-\t%s\t-\t-\t%s\n", pair.Pair, pair.Estimate, describeOutcome(pair))
	}
	fmt.Fprintln(table, "\nSOURCE\tSTATE\tSYMBOLS\tLATENCY\tERROR")
	for _, source := range view.Sources {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\n",
			source.Name, source.State, source.SymbolCount, formatQuoteAge(&source.LatencyMs), cmp.Or(doctor.FormatSourceError(source), "-"))
	}
	origin := "Read directly from the sources"
	if view.IsRunningNode {
		origin = fmt.Sprintf("The running validator's view, %s ago", formatQuoteAge(&view.AgeMs))
	}
	fmt.Fprintf(table, "\n%s; %s.\n", origin, view.SummarizeRedundancy())
	for _, problem := range view.ListProblems() {
		fmt.Fprintln(table, "warning:", problem)
	}
	return table.Flush()
}

func describeOutcome(pair feed.PairStatus) string {
	switch {
	case pair.Outcome == feed.OutcomeClosed:
		return string(pair.Outcome)
	case !pair.HasEstimate():
		return fmt.Sprintf("abstain (%s)", pair.Outcome)
	}
	redundancy := fmt.Sprintf("survives the failure of %d of the vendors", pair.SurvivedFailures)
	if pair.SurvivedFailures == 0 {
		redundancy = "survives no vendor failure: needs " + strings.Join(pair.DependsOn, ", ")
	}
	return fmt.Sprintf("%s, %s; bounds %s to %s, evidence age %s",
		pair.Outcome, redundancy, pair.LowerBound, pair.UpperBound, formatQuoteAge(pair.EvidenceAgeMs))
}

func formatQuoteAge(milliseconds *int64) string {
	if milliseconds == nil {
		return "-"
	}
	return (time.Duration(*milliseconds) * time.Millisecond).String()
}

package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/home"
)

func newFeedCommand() *cobra.Command {
	var homeDirectory string
	var timeout time.Duration
	var isJSON bool
	check := &cobra.Command{
		Use:   "check [PAIR...]",
		Short: "Poll the configured sources and show each quote, its age and its state",
		Long: "Poll the configured sources, independently of a running node, and show each quote, its age and its state.\n" +
			"The default pairs are those of the genesis file. The exit status is 1 if a source fails or a pair has no price.",
		RunE: func(command *cobra.Command, pairs []string) error {
			inspection, err := checkFeed(command.Context(), homeDirectory, pairs, timeout)
			if err != nil {
				return err
			}
			if isJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(inspection)
			} else {
				err = printInspection(command.OutOrStdout(), inspection)
			}
			return errors.Join(err, inspection.Check())
		},
	}
	check.Flags().StringVar(&homeDirectory, "home", "", "the validator's home directory")
	check.Flags().DurationVar(&timeout, "timeout", 10*time.Second, "how long to wait for every listed quote to be seen to change")
	check.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	_ = check.MarkFlagRequired("home")
	return newCommandGroup("feed", "Inspect a validator's price sources", check)
}

func checkFeed(ctx context.Context, homeDirectory string, pairs []string, timeout time.Duration) (feed.Inspection, error) {
	if timeout <= 0 {
		return feed.Inspection{}, fmt.Errorf("--timeout is %s, expected a positive duration", timeout)
	}
	loaded, err := home.Load(homeDirectory)
	if err != nil {
		return feed.Inspection{}, err
	}
	if len(loaded.Config.Feed.Sources) == 0 {
		return feed.Inspection{}, fmt.Errorf("%s has no [[feed.sources]]", filepath.Join(loaded.Directory, home.ConfigFileName))
	}
	pairs = slices.Clone(pairs)
	for index := range pairs {
		if pairs[index], err = chain.NormalizePair(pairs[index]); err != nil {
			return feed.Inspection{}, err
		}
	}
	if len(pairs) == 0 {
		pairs = loaded.Genesis.Committee.Pairs
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return feed.Inspect(ctx, loaded.Config.Feed, feed.Options{Period: loaded.Genesis.Period()}, pairs)
}

func printInspection(output io.Writer, inspection feed.Inspection) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PAIR\tSOURCE\tSYMBOL\tPRICE\tAGE\tLAST CHANGE\tSTATE")
	for _, pair := range inspection.Pairs {
		for _, quote := range pair.Quotes {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
				pair.Pair, quote.Source, quote.Symbol, quote.Price, formatQuoteAge(quote.AgeMs), formatQuoteAge(quote.LastChangeMs), quote.State)
		}
		state := "priced"
		if pair.Price == chain.NoPrice {
			state = "abstain"
		}
		fmt.Fprintf(table, "%s\t(report)\t-\t%s\t-\t-\t%s\n", pair.Pair, pair.Price, state)
	}
	fmt.Fprintln(table, "\nSOURCE\tSTATE\tSYMBOLS\tLATENCY\tERROR")
	for _, source := range inspection.Sources {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\n", source.Name, source.State, source.SymbolCount, formatQuoteAge(&source.LatencyMs), cmp.Or(source.Error, "-"))
	}
	return table.Flush()
}

func formatQuoteAge(milliseconds *int64) string {
	if milliseconds == nil {
		return "-"
	}
	return (time.Duration(*milliseconds) * time.Millisecond).String()
}

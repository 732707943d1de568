package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/cli/doctor"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/home"
)

// discoveryReport is the output of `oracle feed discover`.
type discoveryReport struct {
	File      string `json:"file"`
	IsWritten bool   `json:"written"`
	*feed.Discovery
}

func newFeedDiscoverCommand() *cobra.Command {
	var homeDirectory string
	var isJSON, isDryRun, showsAll bool
	discover := &cobra.Command{
		Use:   "discover [PAIR...]",
		Short: "Map pairs to the vendors' symbols, and flag tickers that mean different assets",
		Long: "Read the listing of each configured source, and write the mappings and exclusions of the given pairs, or else of the\n" +
			"current and pending ones, to symbols.toml in the home. Your own settings override that file. If a source fails,\n" +
			"nothing is written. A running validator reads the file on SIGHUP.",
		RunE: func(command *cobra.Command, pairs []string) error {
			report, err := discoverSymbols(command.Context(), homeDirectory, pairs, isDryRun)
			if err != nil {
				return err
			}
			if isJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(report)
			}
			return printDiscovery(command.OutOrStdout(), report, showsAll || len(pairs) == 1)
		},
	}
	registerHomeFlag(discover, &homeDirectory)
	discover.Flags().BoolVar(&isDryRun, "dry-run", false, "write nothing")
	discover.Flags().BoolVar(&showsAll, "all", false, "show every match, and not only the pairs that need attention")
	discover.Flags().BoolVar(&isJSON, "json", false, "print every match as JSON")
	return discover
}

func discoverSymbols(ctx context.Context, homeDirectory string, pairs []string, isDryRun bool) (*discoveryReport, error) {
	loaded, err := home.Load(homeDirectory)
	if err != nil {
		return nil, err
	}
	if len(loaded.Config.Feed.Sources) == 0 {
		return nil, fmt.Errorf("%s has no [[feed.sources]], so there is no listing to read", home.ConfigFileName)
	}
	if len(pairs) > chain.MaxPairs {
		return nil, fmt.Errorf("got %d pairs, expected at most %d", len(pairs), chain.MaxPairs)
	}
	if pairs, err = normalizeFeedPairs(pairs); err != nil {
		return nil, err
	}
	if len(pairs) == 0 {
		if pairs, err = doctor.ListNetworkPairs(ctx, loaded, defaultFeedTimeout); err != nil {
			return nil, err
		}
	}

	discovery, err := feed.Discover(ctx, loaded.Config.Feed, nil, slices.Compact(slices.Sorted(slices.Values(pairs))))
	if err != nil {
		return nil, fmt.Errorf("nothing was written: %w", err)
	}
	report := &discoveryReport{File: loaded.Config.Feed.SymbolsFile, IsWritten: discovery.IsChanged && !isDryRun, Discovery: discovery}
	if isDryRun {
		return report, nil
	}
	return report, discovery.WriteFile()
}

// printDiscovery shows all matches of a pair that has a flagged one or fewer than two vendors, and a summary.
func printDiscovery(output io.Writer, report *discoveryReport, showsAll bool) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	heading := "PAIR\tSOURCE\tSYMBOL\tPRICE\tSTATE\tDETAIL\n"
	type sourceState struct {
		source string
		state  feed.MatchState
	}
	stateCounts, flaggedCounts := map[sourceState]int{}, map[string]int{}
	var pairCounts [4]int
	for _, matched := range report.Pairs {
		pairCounts[min(matched.VendorCount, len(pairCounts)-1)]++
		isShown := showsAll || matched.VendorCount < 2 ||
			slices.ContainsFunc(matched.Matches, func(match feed.Match) bool { return match.State.IsFlagged() })
		if isShown {
			fmt.Fprint(table, heading, formatMatches(matched, showsAll))
			heading = ""
		}
		for _, match := range matched.Matches {
			stateCounts[sourceState{match.Source, match.State}]++
			if match.State.IsFlagged() {
				flaggedCounts[match.Source]++
			}
		}
	}
	if heading == "" {
		fmt.Fprintln(table)
	}

	fmt.Fprintln(table, "SOURCE\tSYMBOLS\tDEFAULT\tMAPPED\tCONFIGURED\tUNLISTED\tFLAGGED")
	for _, source := range report.Sources {
		if source.IsClosed {
			fmt.Fprintf(table, "%s\tclosed\t-\t-\t-\t-\t-\n", source.Name)
			continue
		}
		fmt.Fprintf(table, "%s\t%d\t", source.Name, source.SymbolCount)
		for _, state := range []feed.MatchState{feed.MatchDefault, feed.MatchMapped, feed.MatchConfigured, feed.MatchUnlisted} {
			fmt.Fprintf(table, "%d\t", stateCounts[sourceState{source.Name, state}])
		}
		fmt.Fprintln(table, flaggedCounts[source.Name])
	}
	fmt.Fprintf(table, "\nPairs by confirmed vendors: %d with three or more, %d with two, %d with fewer.\n",
		pairCounts[3], pairCounts[2], pairCounts[0]+pairCounts[1])
	switch {
	case report.IsWritten:
		fmt.Fprintf(table, "Wrote %s. Send SIGHUP to a running validator.\n", report.File)
	case report.IsChanged:
		fmt.Fprintf(table, "A run without --dry-run would change %s.\n", report.File)
	default:
		fmt.Fprintln(table, "The mappings are up to date.")
	}
	return table.Flush()
}

// formatMatches returns at least one table row.
func formatMatches(matched feed.PairMatches, showsUnlisted bool) string {
	var rows strings.Builder
	for _, match := range matched.Matches {
		if match.State == feed.MatchUnlisted && !showsUnlisted {
			continue
		}
		symbol, state := cmp.Or(match.Symbol, "-"), string(match.State)
		if match.Invert {
			symbol = "1/" + symbol
		}
		if match.ConvertVia != "" {
			symbol += " * " + match.ConvertVia
		}
		if match.IsExcluded {
			state += ", excluded"
		}
		fmt.Fprintf(&rows, "%s\t%s\t%s\t%s\t%s\t%s\n", matched.Pair, match.Source, symbol, match.Price, state, cmp.Or(match.Detail, "-"))
	}
	return cmp.Or(rows.String(), matched.Pair+"\t-\t-\t-\tunlisted\tno open source lists it\n")
}

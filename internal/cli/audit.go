package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

func newAuditCommand() *cobra.Command {
	var reader readerFlags
	var bundleFile, pair string
	command := &cobra.Command{
		Use:   "audit {ROUND | --bundle FILE}",
		Short: "Recompute a round from its commits and reveals",
		Long: "Verify a round's certificate and signed commits, open each commit with its reveal, and recompute every\n" +
			"result and the header. With --bundle, read the output of `oracle export`. That needs --url only if\n" +
			"your checkpoint shows that every committee of the bundle has retired.",
		Example: "  oracle audit 12 --url http://127.0.0.1:8080 --genesis genesis.json\n" +
			"  oracle audit --bundle round-12.json --genesis genesis.json --pair BTC-USD",
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			var round uint64
			if len(args) == 1 {
				round, err = parseRoundArgument(args[0])
			}
			var audit *client.Audit
			switch {
			case err != nil:
			case bundleFile != "":
				audit, err = auditBundleFile(&reader, bundleFile, round)
			case round == 0:
				err = errors.New("expected ROUND or --bundle FILE")
			default:
				err = reader.runWithClient(func(oracle *client.Client) (err error) {
					audit, err = oracle.AuditRound(command.Context(), round)
					return err
				})
			}
			if err != nil {
				return err
			}
			return printAudit(command.OutOrStdout(), audit, pair)
		},
	}
	reader.register(command)
	command.Flags().StringVar(&bundleFile, "bundle", "", "audit this file offline")
	command.Flags().StringVar(&pair, "pair", "", "also list each member's estimate, bounds and evidence age for this pair")
	return command
}

// auditBundleFile also requires the bundle to hold round, unless that is 0.
func auditBundleFile(reader *readerFlags, path string, round uint64) (*client.Audit, error) {
	options, err := reader.loadOptions()
	if err != nil {
		return nil, err
	}
	var bundle client.Bundle
	if err := jsonfile.Read(path, &bundle); err != nil {
		return nil, err
	}
	if round != 0 && round != bundle.Round.Round {
		return nil, fmt.Errorf("%s holds round %d, expected %d", path, bundle.Round.Round, round)
	}
	audit, err := client.AuditBundle(options, &bundle)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return audit, nil
}

func printAudit(output io.Writer, audit *client.Audit, pair string) error {
	header, committee, pricedCount := &audit.Header, audit.Committee, 0
	for _, result := range audit.WireRound().Results {
		if result.IsPriced() {
			pricedCount++
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if pair != "" {
		if err := printReveals(table, audit, pair); err != nil {
			return err
		}
	}
	fmt.Fprintf(table, "Round %d is verified: its commits and reveals give the certified results.\n", header.Round)
	if audit.IsOrphan {
		fmt.Fprintln(table, "It is an ORPHAN: a restart has dropped it from the chain, where its number is unknown.")
	}
	if audit.HasRetiredSigners {
		fmt.Fprintln(table, "Its committee has RETIRED, and no history holds an orphan, so leaked keys could have forged it.")
	}
	fmt.Fprintf(table, "Hash:\t%s\nTimestamp:\t%s\n", header.Hash(), formatTimestamp(header.TimestampMs))
	fmt.Fprintf(table, "Certificate:\t%s in view %d, weight %d of %d\n", audit.Certificate.Kind, audit.Certificate.View,
		committee.SumWeights(audit.Certificate.Signers), committee.TotalWeight())
	fmt.Fprintf(table, "Members:\t%d sealed and %d counted of %d\n", header.Sealed.Count(), header.Counted.Count(), len(committee.Members))
	fmt.Fprintf(table, "Pairs:\t%d priced, %d no_price\n", pricedCount, len(audit.WireRound().Results)-pricedCount)
	return table.Flush()
}

func printReveals(table io.Writer, audit *client.Audit, pair string) error {
	pair, err := chain.NormalizePair(pair)
	if err != nil {
		return err
	}
	pairIndex := audit.Committee.FindPair(pair)
	if pairIndex < 0 {
		return fmt.Errorf("--pair %s is not listed in round %d", pair, audit.Header.Round)
	}
	result, reports := audit.WireRound().Results[pairIndex], map[int]chain.Report{}
	for _, reveal := range audit.Transcript.Reveals {
		reports[reveal.Member] = reveal.Report
	}
	fmt.Fprintln(table, "MEMBER\tWEIGHT\tREVEAL\tDEVIATION (BPS)\tLOWER BOUND\tUPPER BOUND\tEVIDENCE AGE")
	for index, member := range audit.Committee.Members {
		report, estimate, deviation, bounds := reports[index], "abstained", "-", "-\t-\t-"
		switch {
		case !audit.Header.Sealed.Has(index):
			estimate = "no commit"
		case !audit.Header.Counted.Has(index):
			estimate = "withheld"
		case report.Prices[pairIndex] != chain.NoPrice:
			price := report.Prices[pairIndex]
			estimate = price.String()
			// A report of format 1 has no bounds.
			if len(report.Bounds) > 0 {
				bounds = formatReportedBounds(price, report.Bounds[pairIndex])
			}
			if median := cmp.Or(result.Price, result.Estimate); median != chain.NoPrice {
				deviation = fmt.Sprintf("%+.2f", 1e4*(price.Float64()/median.Float64()-1))
			}
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", member.Name, member.Weight, estimate, deviation, bounds)
	}
	fmt.Fprintf(table, "\n%s\n\n", formatResult(getPairOutput(audit.Snapshot, pair)))
	return nil
}

// formatReportedBounds returns the table cells of the lower bound, the upper bound and the evidence age.
func formatReportedBounds(estimate chain.Price, bounds chain.Bounds) string {
	return fmt.Sprintf("%s\t%s\t%s", formatBound(bounds.LowerBound(estimate).Value()), formatBound(bounds.UpperBound(estimate).Value()),
		formatEvidenceAge(bounds.Age.Duration()))
}

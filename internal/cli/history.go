package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
)

const defaultHistoryRounds = 100

type historyOptions struct {
	pair     string
	from, to uint64
	isJSON   bool
}

func newHistoryCommand() *cobra.Command {
	var reader readerFlags
	var options historyOptions
	command := &cobra.Command{
		Use:     "history PAIR",
		Short:   "Print one pair's verified result in each round of a range",
		Example: "  oracle history BTC-USD --from 100 --to 200 --url http://127.0.0.1:8080 --genesis genesis.json",
		Args:    withUsage(cobra.ExactArgs(1)),
		RunE: func(command *cobra.Command, args []string) (err error) {
			if options.pair, err = chain.NormalizePair(args[0]); err != nil {
				return err
			}
			if options.to != 0 && options.from > options.to {
				return fmt.Errorf("--from is %d, expected at most --to, which is %d", options.from, options.to)
			}
			output := bufio.NewWriter(command.OutOrStdout())
			err = reader.runWithClient(func(oracle *client.Client) error { return options.printHistory(command.Context(), oracle, output) })
			return errors.Join(err, output.Flush())
		},
	}
	reader.register(command)
	command.Flags().Var((*decimalFlag)(&options.from), "from", "the first round (default: 99 before the last, or the node's first)")
	command.Flags().Var((*decimalFlag)(&options.to), "to", "the last round (default: the latest)")
	command.Flags().BoolVar(&options.isJSON, "json", false, "print one JSON object per line")
	return command
}

// completeRange sets the default bounds. The default start is no earlier than the history of the endpoints.
func (o *historyOptions) completeRange(ctx context.Context, oracle *client.Client) error {
	if o.to == 0 {
		if _, err := oracle.GetLatestRound(ctx); err != nil && !errors.Is(err, client.ErrStale) {
			return err
		}
		o.to = max(oracle.Checkpoint().Header.Round, o.from)
	}
	if o.from != 0 {
		return nil
	}

	o.from = max(o.to, defaultHistoryRounds) - defaultHistoryRounds + 1
	_, err := oracle.GetPriceHistory(ctx, o.pair, o.from, 1)
	if refusal, ok := errors.AsType[*schema.Error](err); ok && refusal.Code == schema.CodePruned && refusal.NextRound <= o.to {
		o.from = max(o.from, refusal.NextRound)
	}
	return nil
}

// printHistory fails with client.ErrNotListed if no round of the range lists the pair.
func (o *historyOptions) printHistory(ctx context.Context, oracle *client.Client, output io.Writer) error {
	if err := o.completeRange(ctx, oracle); err != nil {
		return err
	}
	var notListed error
	isListed := false
	for from := o.from; from <= o.to; {
		entries, err := oracle.GetPriceHistory(ctx, o.pair, from, int(min(o.to-from, client.MaxRangeRounds-1))+1)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if err := o.printEntry(output, from, entry); err != nil {
				return err
			}
			from = entry.Round + 1
			switch {
			case entry.Round > o.to:
			case errors.Is(entry.Reason, client.ErrNotListed):
				notListed = entry.Reason
			default:
				isListed = true
			}
		}
	}
	if isListed {
		return nil
	}
	return notListed
}

// printEntry prints the skipped and unknown rounds from round from on, and then entry, as far as they are in the range.
func (o *historyOptions) printEntry(output io.Writer, from uint64, entry client.HistoryEntry) error {
	if !o.isJSON {
		unknownEnd := entry.Incarnation
		if errors.Is(entry.Reason, client.ErrUnknown) {
			unknownEnd = entry.Round
		}
		fmt.Fprint(output, formatMissingRounds(from-1, min(entry.Round, o.to+1), unknownEnd))
	}
	if entry.Round > o.to {
		return nil
	}
	result := newPairOutput(o.pair, entry.Price, entry.Reason)
	if o.isJSON {
		return printJSON(output, priceOutput{pairOutput: result, Round: entry.Round, TimestampMs: entry.TimestampMs}, nil)
	}
	_, err := fmt.Fprintf(output, "%s  %s\n", formatRound(entry.Round, entry.TimestampMs, false), formatResult(result))
	return err
}

package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
)

// averageOutput is the JSON output of oracle average. An incomplete average has both a result and an error.
type averageOutput struct {
	*chain.Average
	Error *readError `json:"error,omitempty"`
}

func newAverageCommand() *cobra.Command {
	var reader readerFlags
	var from, to timeFlag
	var window time.Duration
	var isJSON bool
	command := &cobra.Command{
		Use:   "average PAIR",
		Short: "Print a time-weighted average of verified prices",
		Long: "Print the time-weighted average of one pair over the window that ends at --to or at the latest round, or\n" +
			"that starts at --from. If prices do not cover the window, the average of the covered part and each gap are\n" +
			"printed, with status 1.",
		Example: "  oracle average BTC-USD --window 1h --url http://127.0.0.1:8080 --genesis genesis.json",
		Args:    withUsage(cobra.ExactArgs(1)),
		RunE: func(command *cobra.Command, args []string) error {
			flags := command.Flags()
			hasFrom, hasTo, hasWindow := flags.Changed("from"), flags.Changed("to"), flags.Changed("window")
			switch {
			case hasFrom && hasTo == hasWindow:
				return errors.New("--from needs either --to or --window")
			case hasFrom && hasWindow:
				to.Time = from.Add(window)
			case hasTo && !hasFrom:
				from.Time = to.Add(-window)
			}
			var average *chain.Average
			err := reader.runWithClient(func(oracle *client.Client) (err error) {
				if !hasFrom && !hasTo {
					average, err = readRecentAverage(command.Context(), oracle, &reader, args[0], window)
					return err
				}
				average, err = oracle.GetAverage(command.Context(), args[0], from.Time, to.Time)
				return err
			})
			if incomplete, ok := errors.AsType[*client.GapError](err); ok {
				average = incomplete.Average
			}
			if errors.Is(err, client.ErrFork) {
				average = nil
			}
			if isJSON {
				return printJSON(command.OutOrStdout(), averageOutput{average, newReadError(err)}, err)
			}
			if average != nil {
				output := bufio.NewWriter(command.OutOrStdout())
				printAverage(output, average, errors.Is(err, client.ErrStale))
				return errors.Join(err, output.Flush())
			}
			return err
		},
	}
	reader.register(command)
	command.Flags().DurationVar(&window, "window", time.Hour, "the length of the window")
	command.Flags().Var(&from, "from", "the start of the window, such as 2027-01-08T09:30:00Z")
	command.Flags().Var(&to, "to", "the end of the window, exclusive (default: the latest round's timestamp)")
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON, also for an error")
	return command
}

// readRecentAverage is GetRecentAverage, but in a halt it returns the average up to the stale round. It sets reader.checkAge.
func readRecentAverage(
	ctx context.Context, oracle *client.Client, reader *readerFlags, pair string, window time.Duration,
) (*chain.Average, error) {
	average, err := oracle.GetRecentAverage(ctx, pair, window)
	if stale, ok := errors.AsType[*client.StaleError](err); ok {
		reader.checkAge = stale.Snapshot.CheckAge
		end := time.UnixMilli(stale.Snapshot.Header.TimestampMs)
		return oracle.GetAverage(ctx, pair, end.Add(-window), end)
	}
	if err == nil {
		last := &client.Price{Round: average.LastRound + 1, TimestampMs: average.ToMs}
		reader.checkAge = func() error { return checkPriceAge(reader.options.Genesis, last) }
	}
	return average, err
}

func printAverage(output io.Writer, average *chain.Average, isStale bool) {
	value := chain.NoPrice.String()
	if average.CoveredMs > 0 {
		value = fmt.Sprintf("%s  rounds %d to %d", average.Value, average.FirstRound, average.LastRound)
	}
	if isStale {
		value += "  STALE"
	}
	fmt.Fprintf(output, "%s %s  %s to %s  covers %s of %s\n",
		average.Pair, value, formatTimestamp(average.FromMs), formatTimestamp(average.ToMs),
		time.Duration(average.CoveredMs)*time.Millisecond, time.Duration(average.ToMs-average.FromMs)*time.Millisecond)
	for _, gap := range average.Gaps {
		fmt.Fprintf(output, "gap  %s to %s  %s\n", formatTimestamp(gap.FromMs), formatTimestamp(gap.ToMs), gap.Reason)
	}
}

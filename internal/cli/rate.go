package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
)

// rateOutput is the JSON output of oracle rate. A stale rate has both a result and an error.
type rateOutput struct {
	*client.Rate
	Error *readError `json:"error,omitempty"`
}

func newRateCommand() *cobra.Command {
	var reader readerFlags
	var round uint64
	var at timeFlag
	var isJSON bool
	command := &cobra.Command{
		Use:   "rate PAIR",
		Short: "Print a cross rate from the verified prices of one round",
		Long: "Print the price of one asset in another, from the pair, its inverse, or two pairs with a common asset,\n" +
			"to 18 significant digits. The exit status is as for `oracle price`.",
		Example: "  oracle rate ETH-BTC --url http://127.0.0.1:8080 --genesis genesis.json",
		Args:    withUsage(cobra.ExactArgs(1)),
		RunE: func(command *cobra.Command, args []string) error {
			pair, err := chain.NormalizePair(args[0])
			if err != nil {
				return err
			}
			var snapshot *client.Snapshot
			err = reader.runWithClient(func(oracle *client.Client) (err error) {
				switch ctx := command.Context(); {
				case command.Flags().Changed("round"):
					snapshot, err = oracle.GetRound(ctx, round)
				case command.Flags().Changed("at"):
					snapshot, err = oracle.GetRoundAtTime(ctx, at.Time)
				default:
					snapshot, err = oracle.GetLatestRound(ctx)
					if err == nil {
						reader.checkAge = snapshot.CheckAge
					}
				}
				return err
			})
			stale, isStale := errors.AsType[*client.StaleError](err)
			if isStale {
				snapshot = stale.Snapshot
			}
			var rate *client.Rate
			if snapshot != nil && !errors.Is(err, client.ErrFork) {
				var reason error
				rate, reason = snapshot.GetHistoricalRate(pair)
				err = errors.Join(reason, err)
			}
			if isJSON {
				return printJSON(command.OutOrStdout(), rateOutput{rate, newReadError(err)}, err)
			}
			if rate != nil {
				_, writeErr := fmt.Fprintf(command.OutOrStdout(),
					"%s %s  low %s  high %s  %s\n= %s\n", pair, rate.Value, rate.Low, rate.High,
					formatRound(rate.Round, rate.TimestampMs, isStale), formatLegs(rate.Legs))
				return errors.Join(err, writeErr)
			}
			return err
		},
	}
	reader.register(command)
	command.Flags().Var((*decimalFlag)(&round), "round", "a past round instead of the latest")
	command.Flags().Var(&at, "at", "the newest round at this time, such as 2027-01-08T09:30:00Z")
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON, also for an error")
	command.MarkFlagsMutuallyExclusive("round", "at")
	return command
}

func formatLegs(legs []chain.RateLeg) string {
	formula := "1"
	for _, leg := range legs {
		operator := "*"
		if leg.IsInverse {
			operator = "/"
		}
		formula += fmt.Sprintf(" %s %s (%s)", operator, leg.Price, leg.Pair)
	}
	return strings.TrimPrefix(formula, "1 * ")
}

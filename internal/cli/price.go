package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/client"
)

// priceOutput is the JSON output of oracle price. A stale price has both a result and an error.
type priceOutput struct {
	*schema.PairResult
	Round       uint64        `json:"round,omitzero"`
	TimestampMs int64         `json:"timestamp_ms,omitzero"`
	TotalWeight uint64        `json:"total_weight,omitzero"`
	Stale       *bool         `json:"stale,omitempty"`
	Error       *schema.Error `json:"error,omitempty"`
}

func newPriceCommand() *cobra.Command {
	var reader readerFlags
	var round uint64
	var isLastPriced, isJSON bool
	command := &cobra.Command{
		Use:   "price PAIR",
		Short: "Print one verified price",
		Long: "Print one pair's price, verified from the genesis file. The exit status is 0 only for a price that is\n" +
			"fresh or was requested by --round. A stale price is printed, with status 1.",
		Example: "  oracle price BTC-USD --url http://127.0.0.1:8080 --genesis genesis.json",
		Args:    withUsage(cobra.ExactArgs(1)),
		RunE: func(command *cobra.Command, args []string) error {
			getPrice, isHistorical := (*client.Client).GetPrice, command.Flags().Changed("round")
			if isLastPriced {
				getPrice = (*client.Client).GetLastPrice
			} else if isHistorical {
				getPrice = func(oracle *client.Client, ctx context.Context, pair string) (*client.Price, error) {
					return oracle.GetPriceAt(ctx, pair, round)
				}
			}
			return reader.runWithClient(func(oracle *client.Client) error {
				price, err := getPrice(oracle, command.Context(), args[0])
				output := newPriceOutput(price, err, isHistorical)
				if isJSON {
					return errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(output))
				}
				if output.PairResult != nil && output.Status == schema.StatusPriced {
					fmt.Fprintf(command.OutOrStdout(), "%s  weight %d/%d  %s\n", formatResult(output.PairResult),
						output.CountedWeight, output.TotalWeight, formatRound(output.Round, output.TimestampMs, err != nil))
				}
				return err
			})
		},
	}
	reader.register(command)
	command.Flags().Uint64Var(&round, "round", 0, "a past round instead of the latest")
	command.Flags().BoolVar(&isLastPriced, "last-priced", false, "if the latest result is no_price, print the newest priced one")
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON, also for an error")
	command.MarkFlagsMutuallyExclusive("round", "last-priced")
	return command
}

func newPriceOutput(price *client.Price, err error, isHistorical bool) (output priceOutput) {
	if stale, ok := errors.AsType[*client.StaleError](err); ok {
		price = stale.Price
	}
	if price != nil {
		output = priceOutput{PairResult: newPricedResult(price), Round: price.Round, TimestampMs: price.TimestampMs, TotalWeight: price.TotalWeight}
		if !isHistorical {
			output.Stale = new(err != nil)
		}
	}
	if noPrice, ok := errors.AsType[*client.NoPriceError](err); ok {
		output = priceOutput{PairResult: &schema.PairResult{Pair: noPrice.Pair, Status: schema.StatusNoPrice}, Round: noPrice.Round, TimestampMs: noPrice.TimestampMs}
	}
	if err != nil {
		output.Error = &schema.Error{Code: classifyReadError(err), Message: err.Error()}
	}
	if skipped, ok := errors.AsType[*client.SkippedError](err); ok {
		output.Error.NextRound = skipped.NextRound
	}
	return output
}

func newPricedResult(price *client.Price) *schema.PairResult {
	return &schema.PairResult{Pair: price.Pair, Status: schema.StatusPriced, Price: price.Value, Low: price.Low, High: price.High, CountedWeight: price.CountedWeight}
}

// classifyReadError returns the code of the most specific SDK error that err matches.
func classifyReadError(err error) string {
	for _, class := range []struct {
		cause error
		code  string
	}{
		{client.ErrStale, schema.CodeStale}, {client.ErrNoPrice, schema.StatusNoPrice}, {client.ErrSkipped, schema.CodeSkipped},
		{client.ErrDelisted, schema.CodeDelisted}, {client.ErrNotListed, schema.CodeUnknownPair}, {client.ErrUnverifiable, "unverifiable"},
		{client.ErrNotPublished, schema.CodeNotPublished}, {client.ErrPruned, schema.CodePruned}, {client.ErrUnavailable, schema.CodeUnavailable},
	} {
		if errors.Is(err, class.cause) {
			return class.code
		}
	}
	return "error"
}

func formatResult(result *schema.PairResult) string {
	if result.Status != schema.StatusPriced {
		return result.Pair + " " + result.Status
	}
	return fmt.Sprintf("%s %s  low %s  high %s", result.Pair, result.Price, result.Low, result.High)
}

func formatRound(round uint64, timestampMs int64, isStale bool) string {
	text := fmt.Sprintf("round %d  %s", round, formatTimestamp(timestampMs))
	if isStale {
		text += "  STALE"
	}
	return text
}

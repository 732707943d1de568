package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
)

// pairOutput is one pair's result in the output of the reading commands.
type pairOutput struct {
	Pair          string        `json:"pair"`
	Status        string        `json:"status"`
	Price         chain.Decimal `json:"price,omitzero"`
	Low           chain.Decimal `json:"low,omitzero"`
	High          chain.Decimal `json:"high,omitzero"`
	CountedWeight uint64        `json:"counted_weight,omitzero"`
}

// priceOutput is the JSON output of oracle price. A stale price has both a result and an error.
type priceOutput struct {
	*pairOutput
	Round       uint64     `json:"round,omitzero"`
	TimestampMs int64      `json:"timestamp_ms,omitzero"`
	TotalWeight uint64     `json:"total_weight,omitzero"`
	Stale       *bool      `json:"stale,omitempty"`
	Error       *readError `json:"error,omitempty"`
}

func newPriceCommand() *cobra.Command {
	var reader readerFlags
	var round uint64
	var at timeFlag
	var isLastPriced, isJSON bool
	command := &cobra.Command{
		Use:   "price PAIR",
		Short: "Print one verified price",
		Long: "Print one pair's price, verified from the genesis file. The exit status is 0 only for a price that is\n" +
			"fresh, was fresh at the time --at, or was requested by --round. A stale price is printed, with status 1.",
		Example: "  oracle price BTC-USD --url http://127.0.0.1:8080 --genesis genesis.json\n" +
			"  oracle price BTC-USD --at 2027-01-08T09:30:00Z --url http://127.0.0.1:8080 --genesis genesis.json",
		Args: withUsage(cobra.ExactArgs(1)),
		RunE: func(command *cobra.Command, args []string) error {
			ctx, hasRound := command.Context(), command.Flags().Changed("round")
			var price *client.Price
			err := reader.runWithClient(func(oracle *client.Client) (err error) {
				switch {
				case isLastPriced:
					price, err = oracle.GetLastPrice(ctx, args[0])
				case hasRound:
					price, err = oracle.GetPriceAt(ctx, args[0], round)
				case command.Flags().Changed("at"):
					price, err = oracle.GetPriceAtTime(ctx, args[0], at.Time)
				default:
					price, err = oracle.GetPrice(ctx, args[0])
				}
				if err == nil && !hasRound && !command.Flags().Changed("at") {
					reader.checkAge = func() error { return checkPriceAge(reader.options.Genesis, price) }
				}
				return err
			})
			output := newPriceOutput(price, err, hasRound)
			if isJSON {
				return printJSON(command.OutOrStdout(), output, err)
			}
			if output.pairOutput != nil && output.Status == schema.StatusPriced {
				_, writeErr := fmt.Fprintf(command.OutOrStdout(), "%s  weight %d/%d  %s\n", formatResult(output.pairOutput),
					output.CountedWeight, output.TotalWeight,
					formatRound(output.Round, output.TimestampMs, errors.Is(err, client.ErrStale)))
				return errors.Join(err, writeErr)
			}
			return err
		},
	}
	reader.register(command)
	command.Flags().Var((*decimalFlag)(&round), "round", "a past round instead of the latest")
	command.Flags().Var(&at, "at", "the newest round at this time, such as 2027-01-08T09:30:00Z")
	command.Flags().BoolVar(&isLastPriced, "last-priced", false, "if the pair is no_price or delisted, print its newest price")
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON, also for an error")
	command.MarkFlagsMutuallyExclusive("round", "at", "last-priced")
	return command
}

// checkPriceAge fails if a latest price has become stale during the checkpoint write.
func checkPriceAge(genesis *chain.Genesis, price *client.Price) error {
	nowMs := time.Now().UnixMilli()
	if !genesis.IsStale(price.TimestampMs, nowMs) {
		return nil
	}
	return &client.StaleError{Round: price.Round, Age: time.Duration(nowMs-price.TimestampMs) * time.Millisecond, Price: price}
}

func newPriceOutput(price *client.Price, err error, hasRound bool) (output priceOutput) {
	stale, isStale := errors.AsType[*client.StaleError](err)
	if isStale {
		price = stale.Price
	}
	if price != nil && !errors.Is(err, client.ErrFork) {
		output = priceOutput{
			pairOutput: newPairOutput(price.Pair, price, nil), Round: price.Round,
			TimestampMs: price.TimestampMs, TotalWeight: price.TotalWeight,
		}
		if !hasRound {
			output.Stale = &isStale
		}
	}
	if noPrice, ok := errors.AsType[*client.NoPriceError](err); ok {
		output = priceOutput{pairOutput: newPairOutput(noPrice.Pair, nil, noPrice), Round: noPrice.Round, TimestampMs: noPrice.TimestampMs}
	}
	output.Error = newReadError(err)
	return output
}

// newPairOutput takes a price, or the reason that there is none.
func newPairOutput(pair string, price *client.Price, reason error) *pairOutput {
	if reason != nil {
		return &pairOutput{Pair: pair, Status: classifyReadError(reason)}
	}
	return &pairOutput{pair, schema.StatusPriced, price.Value, price.Low, price.High, price.CountedWeight}
}

func getPairOutput(snapshot *client.Snapshot, pair string) *pairOutput {
	price, reason := snapshot.GetHistoricalPrice(pair)
	return newPairOutput(pair, price, reason)
}

func formatResult(result *pairOutput) string {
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

// formatSkippedRounds returns a line about the rounds between previousRound and round, or "".
func formatSkippedRounds(previousRound, round uint64) string {
	if round <= previousRound+1 {
		return ""
	}
	return fmt.Sprintf("rounds %d to %d skipped\n", previousRound+1, round-1)
}

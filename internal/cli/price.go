package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
)

// priceOutput is the JSON output of oracle price. A stale price has both a result and an error.
type priceOutput struct {
	*pairOutput
	Round       uint64     `json:"round,omitzero"`
	TimestampMs int64      `json:"timestamp_ms,omitzero"`
	TotalWeight uint64     `json:"total_weight,omitzero"`
	Stale       *bool      `json:"stale,omitempty"`
	Error       *readError `json:"error,omitempty"`
}

// priceOptions select the price that oracle price reads.
type priceOptions struct {
	limits                          priceLimits
	round                           uint64
	at                              timeFlag
	hasRound, hasTime, isLastPriced bool
}

func (o *priceOptions) readPrice(ctx context.Context, oracle *client.Client, pair string) (*client.Price, error) {
	switch {
	case o.limits.isSet():
		return o.readPriceWithin(ctx, oracle, pair)
	case o.isLastPriced:
		return oracle.GetLastPrice(ctx, pair)
	case o.hasRound:
		return oracle.GetPriceAt(ctx, pair, o.round)
	case o.hasTime:
		return oracle.GetPriceAtTime(ctx, pair, o.at.Time)
	}
	return oracle.GetPrice(ctx, pair)
}

func (o *priceOptions) readPriceWithin(ctx context.Context, oracle *client.Client, pair string) (_ *client.Price, err error) {
	var snapshot *client.Snapshot
	switch {
	case o.hasRound:
		snapshot, err = oracle.GetRound(ctx, o.round)
	case o.hasTime:
		snapshot, err = oracle.GetRoundAtTime(ctx, o.at.Time)
	default:
		snapshot, err = oracle.GetLatestRound(ctx)
	}
	if stale, ok := errors.AsType[*client.StaleError](err); ok {
		stale.Price, _ = o.limits.getPrice(stale.Snapshot, pair)
	}
	if err != nil {
		return nil, err
	}
	return o.limits.getPrice(snapshot, pair)
}

func newPriceCommand() *cobra.Command {
	var reader readerFlags
	var options priceOptions
	var isJSON bool
	command := &cobra.Command{
		Use:   "price PAIR",
		Short: "Print one verified price",
		Long: "Print one pair's price, verified from the genesis file. The exit status is 0 only for a price that is\n" +
			"fresh, was fresh at the time --at, or was requested by --round. A stale price is printed, with status 1.",
		Example: "  oracle price BTC-USD --url http://127.0.0.1:8080 --genesis genesis.json\n" +
			"  oracle price BTC-USD --at 2027-01-08T09:30:00Z --url http://127.0.0.1:8080 --genesis genesis.json",
		Args: withUsage(cobra.ExactArgs(1)),
		RunE: func(command *cobra.Command, args []string) error {
			options.hasRound, options.hasTime = command.Flags().Changed("round"), command.Flags().Changed("at")
			var price *client.Price
			err := reader.runWithClient(func(oracle *client.Client) (err error) {
				price, err = options.readPrice(command.Context(), oracle, args[0])
				if err == nil && !options.hasRound && !options.hasTime {
					reader.checkAge = func() error { return checkPriceAge(reader.options.Genesis, price) }
				}
				return err
			})
			output := newPriceOutput(price, err, options.hasRound)
			if isJSON {
				return printJSON(command.OutOrStdout(), output, err)
			}
			if output.pairOutput != nil && output.Status == schema.StatusNoPrice && output.Bounds != (client.Bounds{}) {
				err = fmt.Errorf("%w%s", err, formatBounds(output.Bounds))
			}
			if output.pairOutput != nil && output.Status == schema.StatusPriced {
				_, writeErr := fmt.Fprintf(command.OutOrStdout(), "%s%s  %s%s\n", formatPrice(output.pairOutput), output.formatWeight(),
					formatRound(output.Round, output.TimestampMs, errors.Is(err, client.ErrStale)), formatBounds(output.Bounds))
				return errors.Join(err, writeErr)
			}
			return err
		},
	}
	reader.register(command)
	command.Flags().Var((*decimalFlag)(&options.round), "round", "a past round instead of the latest")
	command.Flags().Var(&options.at, "at", "the newest round at this time, such as 2027-01-08T09:30:00Z")
	command.Flags().BoolVar(&options.isLastPriced, "last-priced", false, "if the pair is no_price or delisted, print its newest price")
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON, also for an error")
	command.MarkFlagsMutuallyExclusive("round", "at", "last-priced")
	options.limits.registerFlags(command)
	command.MarkFlagsMutuallyExclusive("last-priced", "tolerance-bps")
	command.MarkFlagsMutuallyExclusive("last-priced", "max-evidence-age")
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

func (o *priceOutput) formatWeight() (text string) {
	if o.CountedWeight > 0 {
		text = fmt.Sprintf("  weight %d", o.CountedWeight)
	}
	if o.CountedWeight > 0 && o.TotalWeight > 0 {
		text += fmt.Sprintf("/%d", o.TotalWeight)
	}
	return text
}

package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
)

// watchOutput is one line of oracle watch --json.
type watchOutput struct {
	Round         uint64 `json:"round"`
	PreviousRound uint64 `json:"previous_round"`
	// Incarnation is the round number of the newest restart. The rounds since the previous line are unknown below it.
	Incarnation uint64        `json:"incarnation,omitzero"`
	Hash        chain.Hash    `json:"hash"`
	TimestampMs int64         `json:"timestamp_ms"`
	Stale       bool          `json:"stale"`
	Prices      []*pairOutput `json:"prices"`
}

type watchOptions struct {
	pairs       []string
	from, count uint64
	isJSON      bool
	limits      priceLimits
	// printedRound is that of the last line, or 0.
	printedRound uint64
}

func newWatchCommand() *cobra.Command {
	var reader readerFlags
	var options watchOptions
	command := &cobra.Command{
		Use:   "watch [PAIR...]",
		Short: "Print each verified round, in order",
		Long: "Print each round once and in order, across reconnects and failover. Without pairs, the text output is a\n" +
			"summary and the JSON output has every pair. Failures of nodes go to the standard error.",
		Example: "  oracle watch BTC-USD ETH-USD --url http://127.0.0.1:8080 --genesis genesis.json",
		RunE: func(command *cobra.Command, args []string) error {
			for _, argument := range args {
				pair, err := chain.NormalizePair(argument)
				if err != nil {
					return err
				}
				options.pairs = append(options.pairs, pair)
			}
			reader.options.OnEndpointError = func(endpoint string, err error) {
				fmt.Fprintf(command.ErrOrStderr(), "%s: %v\n", endpoint, err)
			}
			return reader.runWithClient(func(oracle *client.Client) error {
				return options.watchRounds(command.Context(), oracle, command.OutOrStdout())
			})
		},
	}
	reader.register(command)
	options.limits.registerFlags(command)
	command.Flags().Var((*decimalFlag)(&options.from), "from", "the first round (default: the latest)")
	command.Flags().Var((*decimalFlag)(&options.count), "count", "stop after this many rounds (default: never)")
	command.Flags().BoolVar(&options.isJSON, "json", false, "print one JSON object per line")
	return command
}

func (o *watchOptions) watchRounds(ctx context.Context, oracle *client.Client, output io.Writer) error {
	// The wrong genesis file would otherwise be retried forever.
	if _, err := oracle.GetStatus(ctx); errors.Is(err, client.ErrUnverifiable) && !errors.Is(err, client.ErrUnavailable) {
		return errors.New("no --url serves the network of --genesis")
	}
	subscription := oracle.Subscribe(ctx, o.from)
	defer subscription.Close()
	for index := uint64(0); o.count == 0 || index < o.count; index++ {
		snapshot, err := subscription.Next(ctx)
		stale, isStale := errors.AsType[*client.StaleError](err)
		if isStale {
			snapshot = stale.Snapshot
		}
		if ctx.Err() != nil {
			return nil //nolint:nilerr // An interrupt is the normal end.
		} else if snapshot == nil {
			return err
		}
		if index == 0 {
			if err := o.checkPairs(ctx, oracle, snapshot); err != nil && o.from == 0 {
				return err
			}
		}
		if err := o.printRound(output, snapshot, isStale); err != nil && ctx.Err() == nil {
			return err
		}
		// Past rounds are stale as a matter of course, but a run from the latest round must not end on one with status 0.
		if isStale && o.from == 0 && index+1 == o.count {
			return stale
		}
	}
	return nil
}

// checkPairs fails if a pair has never been listed, which suggests a typing error, or if every pair is delisted.
func (o *watchOptions) checkPairs(ctx context.Context, oracle *client.Client, snapshot *client.Snapshot) error {
	var delistings []error
	for _, pair := range o.pairs {
		if snapshot.Committee.FindPair(pair) >= 0 {
			continue
		}
		// Unlike the snapshot, the client waits for the delistings of format 1.
		_, err := oracle.GetPriceAt(ctx, pair, snapshot.Header.Round)
		if !errors.Is(err, client.ErrDelisted) {
			return err
		}
		delistings = append(delistings, err)
	}
	if len(delistings) < len(o.pairs) {
		return nil
	}
	return errors.Join(delistings...)
}

func (o *watchOptions) printRound(output io.Writer, snapshot *client.Snapshot, isStale bool) error {
	header, pairs := &snapshot.Header, o.pairs
	if pairs == nil {
		pairs = snapshot.Committee.Pairs
	}
	results, pricedCount := make([]*pairOutput, len(pairs)), 0
	for index, pair := range pairs {
		price, reason := o.limits.getPrice(snapshot, pair)
		results[index] = newPairOutput(pair, price, reason)
		if results[index].Status == schema.StatusPriced {
			pricedCount++
		}
	}
	if o.isJSON {
		return json.NewEncoder(output).Encode(watchOutput{
			header.Round, header.PreviousRound, header.Incarnation, header.Hash(), snapshot.TimestampMs(), isStale, results,
		})
	}
	var text strings.Builder
	// A parent that the subscription has omitted is an uncertified base, which makes the rounds up to it unknown.
	unknownEnd := max(header.Incarnation, header.PreviousRound+1)
	text.WriteString(formatMissingRounds(cmp.Or(o.printedRound, header.PreviousRound), header.Round, unknownEnd))
	o.printedRound = header.Round
	prefix := formatRound(header.Round, snapshot.TimestampMs(), isStale)
	if o.pairs == nil {
		fmt.Fprintf(&text, "%s  %d/%d pairs priced  %d/%d members counted\n",
			prefix, pricedCount, len(pairs), header.Counted.Count(), len(snapshot.Committee.Members))
	}
	for index := range o.pairs {
		fmt.Fprintf(&text, "%s  %s\n", prefix, formatResult(results[index]))
	}
	_, err := io.WriteString(output, text.String())
	return err
}

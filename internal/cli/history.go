package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
)

const (
	defaultHistoryRounds = 100
	historyColumns       = "round,time,pair,status,price,low,high,counted_weight,estimate,lower_bound,upper_bound,evidence_age_ms,reason"
)

type historyOptions struct {
	tableOptions
	roundRange
	// The missing rounds from firstDue to lastDue are printed.
	firstDue, lastDue uint64
}

func newHistoryCommand() *cobra.Command {
	var reader readerFlags
	var options historyOptions
	command := &cobra.Command{
		Use:   "history PAIR...",
		Short: "Print the verified results of some pairs in each round of a range",
		Example: "  oracle history BTC-USD --from 100 --to 200 --url http://127.0.0.1:8080 --genesis genesis.json\n" +
			"  oracle history BTC-USD ETH-USD --from 2027-01-08T09:30Z --csv --url http://127.0.0.1:8080 --genesis genesis.json",
		Args: withUsage(cobra.MinimumNArgs(1)),
		RunE: func(command *cobra.Command, args []string) error {
			if err := options.checkOrder(); err != nil {
				return err
			}
			switch {
			case options.isUnverified && (options.start.time.IsZero() || options.end.round != 0):
				return errors.New("--unverified needs a time as --from, and as any --to")
			case options.isUnverified:
				return options.runTable(command, &reader, args, options.printUnverifiedHistory)
			}
			return options.runTable(command, &reader, args, func(ctx context.Context, oracle *client.Client) error {
				return options.printHistory(ctx, oracle, reader.options.Genesis)
			})
		},
	}
	reader.register(command)
	options.registerFlags(command)
	command.Flags().Var(&options.start, "from", "the first round, or a time (default: 99 before the last, or the node's first)")
	command.Flags().Var(&options.end, "to", "the last round, or an exclusive time (default: the latest round)")
	return command
}

// resolveRange sets the round numbers. The default start is no earlier than the history of the endpoints.
func (o *historyOptions) resolveRange(ctx context.Context, oracle *client.Client, genesis *chain.Genesis) error {
	isFinal, err := o.resolveRounds(ctx, oracle)
	// A range by time also covers the rounds that were due in it, and are missing.
	if o.lastDue = o.to; isFinal && !o.end.time.IsZero() {
		o.lastDue = max(o.to, genesis.RoundAt(o.end.time.UnixMilli()-1))
	}
	if !o.start.time.IsZero() {
		o.firstDue = genesis.RoundAt(o.start.time.UnixMilli()-1) + 1
	}
	if err != nil || o.from != 0 {
		return err
	}

	o.from = max(o.to, defaultHistoryRounds) - defaultHistoryRounds + 1
	_, err = oracle.GetPriceHistory(ctx, o.pairs[0], o.from, 1)
	if refusal, ok := errors.AsType[*schema.Error](err); ok && refusal.Code == schema.CodePruned && refusal.NextRound <= o.to {
		o.from = max(o.from, refusal.NextRound)
	}
	return nil
}

func getEntryRound(entry client.HistoryEntry) int64 { return int64(entry.Round) }

// printHistory fails with client.ErrNotListed if no round of the range lists one of the pairs.
func (o *historyOptions) printHistory(ctx context.Context, oracle *client.Client, genesis *chain.Genesis) error {
	if err := o.resolveRange(ctx, oracle, genesis); err != nil {
		return err
	}
	o.printHeader()
	notListed, isListed, nextRound := map[string]error{}, map[string]bool{}, o.from
	readEntries := func(pair string) iter.Seq2[client.HistoryEntry, error] {
		return oracle.ReadPriceHistoryByRound(ctx, pair, o.from, min(o.to+1, o.lastDue))
	}
	err := mergePairs(o.pairs, readEntries, getEntryRound, func(pair string, entry client.HistoryEntry) error {
		o.progress.showProgress(int64(entry.Round), int64(o.from), int64(o.to))
		o.printMissingRounds(nextRound, entry)
		if nextRound = entry.Round + 1; entry.Round > o.to {
			return nil
		}
		if errors.Is(entry.Reason, client.ErrNotListed) {
			notListed[pair] = entry.Reason
		} else {
			isListed[pair] = true
		}
		return o.printEntry(pair, entry)
	})
	for _, pair := range o.pairs {
		if err == nil && !isListed[pair] {
			err = notListed[pair]
		}
	}
	return cmp.Or(err, o.endErr)
}

func (o *historyOptions) printUnverifiedHistory(ctx context.Context, oracle *client.Client) error {
	from, to := o.start.time.Time, o.end.time.Time
	if to.IsZero() {
		to = from.AddDate(1000, 0, 0)
	}
	o.printHeader()
	readEntries := func(pair string) iter.Seq2[client.HistoryEntry, error] {
		return oracle.ReadUnverifiedPriceHistory(ctx, pair, from, to)
	}
	lastMs := min(to.UnixMilli(), time.Now().UnixMilli())
	return mergePairs(o.pairs, readEntries, getEntryRound, func(pair string, entry client.HistoryEntry) error {
		o.progress.showProgress(entry.TimestampMs, from.UnixMilli(), lastMs)
		return o.printEntry(pair, entry)
	})
}

func (o *historyOptions) printHeader() {
	if o.isCSV {
		_ = o.printCSV(historyColumns) // A failure repeats in the next write.
	}
}

// printMissingRounds prints the skipped and unknown rounds from round from up to entry, as far as they are in the range.
func (o *historyOptions) printMissingRounds(from uint64, entry client.HistoryEntry) {
	if o.isJSON || o.isCSV {
		return
	}
	unknownEnd := entry.Incarnation
	if errors.Is(entry.Reason, client.ErrUnknown) {
		unknownEnd = entry.Round
	}
	fmt.Fprint(o.output, formatMissingRounds(max(from, o.firstDue)-1, min(entry.Round, o.lastDue+1), unknownEnd))
}

func (o *historyOptions) printEntry(pair string, entry client.HistoryEntry) error {
	result := newPairOutput(pair, entry.Price, entry.Reason)
	switch {
	case o.isJSON:
		return printJSON(o.output, priceOutput{pairOutput: result, Round: entry.Round, TimestampMs: entry.TimestampMs}, nil)
	case o.isCSV:
		var ageMs string
		if result.EvidenceAge.IsKnown {
			ageMs = strconv.FormatInt(result.EvidenceAge.Duration.Milliseconds(), 10)
		}
		return o.printCSV(formatCSVCount(entry.Round), formatTimestamp(entry.TimestampMs), pair, result.Status,
			formatCSVDecimal(result.Price), formatCSVDecimal(result.Low), formatCSVDecimal(result.High),
			formatCSVCount(result.CountedWeight), formatCSVDecimal(result.Estimate), formatCSVDecimal(result.LowerBound),
			formatCSVDecimal(result.UpperBound), ageMs, result.Reason.String())
	}
	_, err := fmt.Fprintf(o.output, "%s  %s\n", formatRound(entry.Round, entry.TimestampMs, false), formatResult(result))
	return err
}

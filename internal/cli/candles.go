package cli

import (
	"context"
	"fmt"
	"iter"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/client"
)

const (
	defaultCandleCount = 24
	candleColumns      = "time,pair,open,high,low,close,open_round,high_round,low_round,close_round," +
		"priced_count,no_price,not_listed,skipped,unknown,complete"
)

type candleOptions struct {
	tableOptions
	from, to timeFlag
	interval time.Duration
}

func newCandlesCommand() *cobra.Command {
	var reader readerFlags
	var options candleOptions
	command := &cobra.Command{
		Use:   "candles PAIR...",
		Short: "Print the open, high, low and close of some pairs for each interval",
		Long: "Print the open, high, low and close of the firm prices in each interval, with their rounds and the gaps.\n" +
			"A complete candle is computed from the verified result of every round, which takes as long as oracle history.\n" +
			"With your own gateway, --unverified is much faster.",
		Example: "  oracle candles BTC-USD --interval 1h --from 2027-01-08T00:00Z --csv --url http://127.0.0.1:8080 --genesis genesis.json",
		Args:    withUsage(cobra.MinimumNArgs(1)),
		RunE: func(command *cobra.Command, args []string) error {
			if options.interval < time.Millisecond || options.interval.Milliseconds() > schema.MaxCandleIntervalMs {
				return fmt.Errorf("--interval is %s, expected 1ms to 744h", options.interval)
			}
			return options.runTable(command, &reader, args, options.printCandles)
		},
	}
	reader.register(command)
	options.registerFlags(command)
	command.Flags().DurationVar(&options.interval, "interval", time.Hour, "the length of a candle")
	command.Flags().Var(&options.from, "from", "the start of the first candle (default: the last 24 intervals, aligned to UTC and Monday)")
	command.Flags().Var(&options.to, "to", "the end of the last candle, exclusive (default: that of the current interval)")
	return command
}

// findCandleBoundary returns the first boundary from timeMs on. Whole weeks start on a Monday, and the Unix epoch is a Thursday.
func findCandleBoundary(timeMs, intervalMs int64) time.Time {
	const dayMs = 24 * 60 * 60 * 1000
	var offsetMs int64
	if intervalMs%(7*dayMs) == 0 {
		offsetMs = 3 * dayMs
	}
	return time.UnixMilli((timeMs+offsetMs+intervalMs-1)/intervalMs*intervalMs - offsetMs)
}

func (o *candleOptions) printCandles(ctx context.Context, oracle *client.Client) error {
	from, to, intervalMs := o.from.Time, o.to.Time, o.interval.Milliseconds()
	if to.IsZero() {
		to = findCandleBoundary(time.Now().UnixMilli()+1, intervalMs)
	}
	if from.IsZero() {
		from = findCandleBoundary(to.UnixMilli(), intervalMs).Add(-defaultCandleCount * o.interval)
	}
	read := oracle.ReadCandles
	if o.isUnverified {
		read = oracle.ReadUnverifiedCandles
	}
	if o.isCSV {
		_ = o.printCSV(candleColumns) // A failure repeats in the next write.
	}
	readCandles := func(pair string) iter.Seq2[client.Candle, error] {
		return read(ctx, client.CandleQuery{Pair: pair, From: from, To: to, Interval: o.interval})
	}
	getStartMs := func(candle client.Candle) int64 { return candle.StartMs }
	return mergePairs(o.pairs, readCandles, getStartMs, func(_ string, candle client.Candle) error {
		o.progress.showProgress(candle.StartMs+intervalMs-1, from.UnixMilli(), to.UnixMilli()-1)
		switch {
		case o.isJSON:
			return printJSON(o.output, &candle, nil)
		case o.isCSV:
			return o.printCSV(listCandleFields(&candle)...)
		}
		_, err := fmt.Fprintln(o.output, formatCandle(&candle))
		return err
	})
}

func listCandleFields(c *client.Candle) []string {
	fields := []string{formatTimestamp(c.StartMs), c.Pair,
		formatCSVDecimal(c.Open.Price), formatCSVDecimal(c.High.Price), formatCSVDecimal(c.Low.Price), formatCSVDecimal(c.Close.Price),
		formatCSVCount(c.Open.Round), formatCSVCount(c.High.Round), formatCSVCount(c.Low.Round), formatCSVCount(c.Close.Round)}
	for _, count := range []uint64{c.PricedCount, c.Gaps.NoPrice, c.Gaps.NotListed, c.Gaps.Skipped} {
		fields = append(fields, strconv.FormatUint(count, 10))
	}
	return append(fields, strconv.FormatBool(c.Gaps.HasUnknown), strconv.FormatBool(c.IsComplete))
}

func formatCandle(c *client.Candle) string {
	text := formatTimestamp(c.StartMs) + "  " + c.Pair
	for index, price := range []client.CandlePrice{c.Open, c.High, c.Low, c.Close} {
		if c.PricedCount > 0 {
			text += fmt.Sprintf("  %s %s (round %d)", [...]string{"open", "high", "low", "close"}[index], price.Price, price.Round)
		}
	}
	text += fmt.Sprintf("  priced %d", c.PricedCount)
	for index, count := range []uint64{c.Gaps.NoPrice, c.Gaps.NotListed, c.Gaps.Skipped} {
		if count > 0 {
			text += fmt.Sprintf("  %s %d", [...]string{"no_price", "not_listed", "skipped"}[index], count)
		}
	}
	if c.Gaps.HasUnknown {
		text += "  unknown rounds"
	}
	if !c.IsComplete {
		text += "  INCOMPLETE"
	}
	return text
}

package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
)

// maxTablePairs bounds the pages that a command holds, four per pair.
const maxTablePairs = 64

// tableOptions are shared by the commands that print the history of several pairs.
type tableOptions struct {
	pairs                       []string
	isJSON, isCSV, isUnverified bool
	output                      *bufio.Writer
	progress                    *progressBar
}

func (o *tableOptions) registerFlags(command *cobra.Command) {
	command.Flags().BoolVar(&o.isJSON, "json", false, "print one JSON object per line")
	command.Flags().BoolVar(&o.isCSV, "csv", false, "print CSV with a header line")
	command.Flags().BoolVar(&o.isUnverified, "unverified", false, "skip all proofs, which is much faster; only for a --url that you trust")
	command.MarkFlagsMutuallyExclusive("json", "csv")
}

// runTable parses the pairs in args, and calls printRows with a buffered output and a progress bar.
func (o *tableOptions) runTable(
	command *cobra.Command, reader *readerFlags, args []string, printRows func(context.Context, *client.Client) error,
) error {
	for _, argument := range args {
		pair, err := chain.NormalizePair(argument)
		if err != nil {
			return err
		}
		if !slices.Contains(o.pairs, pair) {
			o.pairs = append(o.pairs, pair)
		}
	}
	if len(o.pairs) > maxTablePairs {
		return fmt.Errorf("%d pairs are given, expected at most %d", len(o.pairs), maxTablePairs)
	}
	o.output, o.progress = bufio.NewWriterSize(command.OutOrStdout(), 64<<10), newProgressBar(command)
	defer o.progress.eraseBar()
	err := reader.runWithClient(func(oracle *client.Client) error { return printRows(command.Context(), oracle) })
	return errors.Join(err, o.output.Flush())
}

// printCSV writes one line. No field of a table needs quotes.
func (o *tableOptions) printCSV(fields ...string) error {
	_, err := o.output.WriteString(strings.Join(fields, ",") + "\n")
	return err
}

// formatCSVDecimal and formatCSVCount leave the field of an absent value empty.
func formatCSVDecimal(value chain.Decimal) string {
	if value.IsZero() {
		return ""
	}
	return value.String()
}

func formatCSVCount(value uint64) string {
	if value == 0 {
		return ""
	}
	return strconv.FormatUint(value, 10)
}

// mergePairs visits the rows of all pairs by increasing key, and those of one key in the order of pairs. It returns the first error.
func mergePairs[T any](
	pairs []string, readRows func(pair string) iter.Seq2[T, error], getKey func(T) int64, visit func(pair string, row T) error,
) error {
	type cursor struct {
		pair     string
		pullRow  func() (T, error, bool)
		row      T
		isLoaded bool
	}
	cursors := make([]*cursor, len(pairs))
	for index, pair := range pairs {
		pullRow, stop := iter.Pull2(readRows(pair))
		defer stop()
		cursors[index] = &cursor{pair: pair, pullRow: pullRow}
	}
	for {
		var first *cursor
		for _, next := range cursors {
			if !next.isLoaded {
				var err error
				if next.row, err, next.isLoaded = next.pullRow(); err != nil {
					return err
				}
			}
			if next.isLoaded && (first == nil || getKey(next.row) < getKey(first.row)) {
				first = next
			}
		}
		if first == nil {
			return nil
		}
		if err := visit(first.pair, first.row); err != nil {
			return err
		}
		first.isLoaded = false
	}
}

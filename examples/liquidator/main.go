// Command liquidator re-margins a generated book of accounts on every verified round:
//
//	go run ./examples/liquidator --url URL --genesis FILE
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/examples/liquidator/engine"
)

func main() {
	urls := flag.String("url", "", "comma-separated URLs of gateways or validators (required)")
	genesisPath := flag.String("genesis", "", "the network's genesis file (required)")
	options := client.Options{OnEndpointError: func(endpoint string, err error) { fmt.Fprintf(os.Stderr, "%s: %v\n", endpoint, err) }}
	flag.StringVar(
		&options.CheckpointFile,
		"checkpoint",
		"",
		"file that keeps what was verified between runs (default: one per network in $XDG_STATE_HOME/oracle)",
	)
	hasNoCheckpoint := flag.Bool("no-checkpoint", false, "start from the genesis file, and keep nothing")
	flag.BoolVar(
		&options.TrustExpiredCheckpoint,
		"trust-expired-checkpoint",
		false,
		"accept a checkpoint or genesis file of any age; safe only if you trust every URL",
	)
	var config engine.BookConfig
	flag.IntVar(&config.AccountCount, "accounts", 2_000_000, "number of accounts to generate")
	flag.Float64Var(&config.PairZipf, "zipf", 1.1, "exponent of the pairs' popularity")
	flag.Uint64Var(&config.Seed, "seed", 1, "seed of the generated accounts")
	flag.Parse()
	if *urls == "" || *genesisPath == "" || flag.NArg() > 0 || *hasNoCheckpoint && options.CheckpointFile != "" {
		flag.Usage()
		os.Exit(2)
	}
	options.Endpoints = strings.Split(*urls, ",")
	var err error
	options.Genesis, err = client.LoadGenesis(*genesisPath)
	if err == nil && options.CheckpointFile == "" && !*hasNoCheckpoint {
		options.CheckpointFile, err = client.PrepareDefaultCheckpointFile(options.Genesis)
	}
	if err == nil {
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		err = (&liquidator{config: config, output: os.Stdout, log: os.Stderr}).run(ctx, options)
		stop()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "liquidator:", err)
		os.Exit(1)
	}
}

type liquidator struct {
	config      engine.BookConfig
	output, log io.Writer
	// book is nil until the first fresh round with a price, at which the accounts are opened.
	book *engine.Book
}

// run returns nil when ctx ends, and an error if no later price can be trusted.
func (l *liquidator) run(ctx context.Context, options client.Options) (err error) {
	oracle, err := client.New(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, oracle.Close()) }()
	return engine.FollowRounds(ctx, oracle, l.processRound, func(err error) { fmt.Fprintf(l.log, "halted, no liquidations: %v\n", err) })
}

func (l *liquidator) processRound(round engine.Round) (err error) {
	switch {
	case round.IsStale:
		fmt.Fprintf(l.output, "round %d: stale, no liquidations\n", round.Number)
	case l.book != nil:
		for pair, upper := range round.LastUpperBounds {
			if math.IsInf(upper, 1) {
				fmt.Fprintf(l.log, "round %d: cannot read the skipped rounds of %s, so accounts with that collateral stay open\n",
					round.Number, pair)
			}
		}
		startedAt := time.Now()
		result, err := l.book.Remargin(round)
		if err != nil {
			return err
		}
		fmt.Fprintf(l.output, "round %d: %d liquidated, %d open, %d of them with an unbounded position, in %s\n", round.Number,
			len(result.Liquidated), result.OpenCount, result.UnboundedCount, time.Since(startedAt).Round(100*time.Microsecond))
	case !slices.ContainsFunc(round.Quotes, engine.Quote.HasBounds):
		fmt.Fprintf(l.output, "round %d: no prices to open accounts at\n", round.Number)
	default:
		l.config.Pairs, l.config.OpeningPrices = round.Pairs, make([]float64, len(round.Pairs))
		for index, quote := range round.Quotes {
			if quote.HasBounds() {
				l.config.OpeningPrices[index] = quote.Estimate
			}
		}
		l.book, err = engine.GenerateBook(l.config)
		if err != nil {
			return err
		}
		fmt.Fprintf(l.output, "round %d: opened %d accounts\n", round.Number, l.config.AccountCount)
	}
	return nil
}

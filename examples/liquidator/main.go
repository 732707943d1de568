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
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/examples/liquidator/engine"
)

func main() {
	urls := flag.String("url", "", "comma-separated URLs of gateways or validators (required)")
	genesisPath := flag.String("genesis", "", "the network's genesis file (required)")
	var config engine.BookConfig
	flag.IntVar(&config.AccountCount, "accounts", 2_000_000, "number of accounts to generate")
	flag.Float64Var(&config.PairZipf, "zipf", 1.1, "exponent of the pairs' popularity")
	flag.Uint64Var(&config.Seed, "seed", 1, "seed of the generated accounts")
	flag.Parse()
	if *urls == "" || *genesisPath == "" || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runLiquidator(ctx, strings.Split(*urls, ","), *genesisPath, config)
	stop()
	if !errors.Is(err, context.Canceled) {
		fmt.Fprintln(os.Stderr, "liquidator:", err)
		os.Exit(1)
	}
}

func runLiquidator(ctx context.Context, urls []string, genesisPath string, config engine.BookConfig) error {
	genesis, err := client.LoadGenesis(genesisPath)
	if err != nil {
		return err
	}
	oracle, err := client.New(client.Options{
		Genesis:         genesis,
		Endpoints:       urls,
		OnEndpointError: func(endpoint string, err error) { fmt.Fprintf(os.Stderr, "%s: %v\n", endpoint, err) },
	})
	if err != nil {
		return err
	}
	defer oracle.Close()
	subscription := oracle.Subscribe(ctx, 0)
	defer subscription.Close()
	current := liquidator{config: config, output: os.Stdout}
	for {
		snapshots, err := subscription.NextBatch(ctx)
		if err != nil {
			return err
		}
		// After a backlog, only the newest prices say who is insolvent now.
		newest := snapshots[len(snapshots)-1]
		round := engine.Round{Number: newest.Header.Round, IsStale: newest.CheckAge() != nil, Pairs: newest.Committee.Pairs}
		for _, result := range newest.Results {
			round.Prices = append(round.Prices, result.Price)
		}
		if err := current.processRound(round); err != nil {
			return err
		}
	}
}

type liquidator struct {
	config engine.BookConfig
	output io.Writer
	// book is nil until the first fresh round with a price, at which the accounts are opened.
	book *engine.Book
}

func (l *liquidator) processRound(round engine.Round) (err error) {
	switch {
	case round.IsStale:
		fmt.Fprintf(l.output, "round %d: stale, no liquidations\n", round.Number)
	case l.book != nil:
		startedAt := time.Now()
		result, err := l.book.Remargin(round)
		if err != nil {
			return err
		}
		fmt.Fprintf(l.output, "round %d: %d liquidated, %d open, %d of them without a price, in %s\n",
			round.Number, len(result.Liquidated), result.OpenCount, result.UnpricedCount, time.Since(startedAt).Round(100*time.Microsecond))
	case !slices.ContainsFunc(round.Prices, func(price chain.Price) bool { return price != chain.NoPrice }):
		fmt.Fprintf(l.output, "round %d: no prices to open accounts at\n", round.Number)
	default:
		l.config.Pairs, l.config.OpeningPrices = round.Pairs, round.Prices
		if l.book, err = engine.GenerateBook(l.config); err != nil {
			return err
		}
		fmt.Fprintf(l.output, "round %d: opened %d accounts\n", round.Number, l.config.AccountCount)
	}
	return nil
}

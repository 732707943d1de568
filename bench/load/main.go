// Command load puts reads, subscribers and clients that never read on a running network, through
// the Go SDK with default options, and checks every answer:
//
//	go run ./bench/load -genesis FILE -url URL,URL -rate 20000
//
// It prints one line for each second, and exits with status 1 after any error or wrong answer. Run each
// kind of load in its own process, so that the connections that it reports are those of that kind.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/faulttest/load"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

type config struct {
	options  client.Options
	duration time.Duration

	clientCount, subscriberCount, stalledCount int
	readRate, historyRate                      float64
	rampDuration                               time.Duration
	burstStart, burstDuration                  time.Duration
}

func main() {
	var c config
	genesisPath := flag.String("genesis", "", "the network's genesis file (required)")
	urls := flag.String("url", "", "comma-separated API URLs, in order of preference (required)")
	flag.DurationVar(&c.duration, "duration", 30*time.Second, "length of the run")
	flag.IntVar(&c.clientCount, "clients", 1, "SDK clients over which the reads and subscribers are spread")
	flag.Float64Var(&c.readRate, "rate", 0, "reads of a latest price per second, with Zipf-distributed pairs")
	flag.Float64Var(&c.historyRate, "history-rate", 0, "reads of one pair over up to 1,000 rounds per second")
	flag.DurationVar(&c.burstStart, "burst-start", 10*time.Second, "time at which -rate rises tenfold")
	flag.DurationVar(&c.burstDuration, "burst-duration", 0, "length of that burst")
	flag.IntVar(&c.subscriberCount, "subscribers", 0, "subscriptions, each with its own connection")
	flag.DurationVar(&c.rampDuration, "ramp", 0, "time over which the subscribers start")
	flag.IntVar(&c.stalledCount, "stalled", 0, "connections to the first URL that request up to 512 pairs and never read")
	flag.Parse()
	if *genesisPath == "" || *urls == "" || c.clientCount < 1 || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	var err error
	c.options.Endpoints = strings.Split(*urls, ",")
	c.options.Genesis, err = client.LoadGenesis(*genesisPath)
	if err == nil {
		err = c.run(context.Background(), os.Stdout)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "load:", err)
		os.Exit(1)
	}
}

func (c *config) run(ctx context.Context, output io.Writer) error {
	record, options := newRecord(), c.options
	options.OnEndpointError = record.countFailover
	clients := make([]*client.Client, c.clientCount)
	for index := range clients {
		var err error
		if clients[index], err = client.New(options); err != nil {
			return err
		}
		defer clients[index].Close()
		if _, err := clients[index].GetLatestRound(ctx); err != nil {
			return err
		}
	}
	record.start = time.Now()
	loadCtx, cancel := context.WithTimeout(ctx, c.duration)
	defer cancel()
	var group errgroup.Group
	group.Go(func() error { c.issueReads(ctx, clients, record); return nil })
	group.Go(func() error { c.issueHistoryReads(loadCtx, clients, record); return nil })
	stalledPaths := c.listStalledPaths()
	for index := range c.stalledCount {
		group.Go(func() error {
			return load.HoldStalledConnection(loadCtx, options.Endpoints[0], stalledPaths[index%len(stalledPaths)])
		})
	}
	group.Go(func() error { return record.sampleSockets(loadCtx) })
	for index := range c.subscriberCount {
		group.Go(func() error {
			ctxtime.Sleep(loadCtx, c.rampDuration*time.Duration(index)/time.Duration(c.subscriberCount))
			followRounds(loadCtx, clients[index%len(clients)], record)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return errors.Join(record.printSummary(output), record.checkAnswers(ctx, c.options, output))
}

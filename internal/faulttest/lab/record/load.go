package record

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/faulttest/load"
)

func (r *Recorder) listURLs(nodes []int) (urls []string) {
	for _, node := range nodes {
		urls = append(urls, r.APIURLs[node])
	}
	return urls
}

// listEndpointOrders returns the endpoints of each client of the load.
func (r *Recorder) listEndpointOrders() [][]string {
	orders := make([][]string, max(1, r.Plan.Network.Gateways))
	for index := range orders {
		orders[index] = r.listURLs(r.Plan.ListEndpoints(index))
	}
	return orders
}

// runWithClients passes one client for each list of endpoints to run.
func runWithClients(genesis *chain.Genesis, endpointOrders [][]string, run func([]*client.Client)) (err error) {
	clients := make([]*client.Client, len(endpointOrders))
	for index, endpoints := range endpointOrders {
		if clients[index], err = client.New(client.Options{Genesis: genesis, Endpoints: endpoints}); err != nil {
			return err
		}
		defer clients[index].Close()
	}
	run(clients)
	return nil
}

// RunLoad runs the scenario's subscribers and readers on the SDK until ctx ends. executable is the oracle-lab binary.
func (r *Recorder) RunLoad(ctx context.Context, executable string) error {
	var group errgroup.Group
	if r.Plan.Load.Subscribers > 0 {
		group.Go(func() error { return r.recordSubscribers(ctx, executable) })
	}
	for index := range r.Plan.Load.SlowSubscribers {
		group.Go(func() error {
			// The plan may keep that node down for the whole run.
			_ = load.HoldStalledConnection(ctx, r.APIURLs[r.Plan.ListEndpoints(index)[0]], "/v1/stream?from=1")
			return nil
		})
	}

	err := runWithClients(r.Genesis, r.listEndpointOrders(), func(clients []*client.Client) {
		select {
		case <-r.firstRound:
			IssueReads(ctx, r.Genesis, r.Plan.Load, r.Plan.Seed, clients, r.recordRead)
		case <-ctx.Done():
		}
	})
	return errors.Join(err, group.Wait())
}

// IssueReads starts the reads of a scenario until ctx ends. It calls report concurrently.
func IssueReads(
	ctx context.Context, genesis *chain.Genesis, plan scenario.Load, seed int64, clients []*client.Client, report func(*history.Read),
) {
	genesisTime := time.UnixMilli(genesis.GenesisTimeMs)
	schedule := load.Schedule{
		Start: time.Now(), GetRate: func(time.Duration) float64 { return plan.ReadsPerSecond },
		PairCount: len(genesis.Committee.Pairs), ZipfExponent: plan.PairZipf, Seed: uint64(seed),
	}
	schedule.IssueReads(ctx, func(scheduled load.Read) {
		clientIndex := scheduled.Index % len(clients)
		stamp := history.Stamp{Node: history.UnknownNode, At: scheduled.ScheduledAt.Sub(genesisTime).Truncate(10 * time.Microsecond)}
		read := &history.Read{Stamp: stamp, Reader: clientIndex + 1, Pair: scheduled.PairIndex}
		readPrice(ctx, genesis, clients[clientIndex], read, report)
	})
}

// readPrice reports a verified no_price or stale value as an answer, not as an error.
func readPrice(ctx context.Context, genesis *chain.Genesis, sdk *client.Client, read *history.Read, report func(*history.Read)) {
	price, err := sdk.GetPrice(ctx, genesis.Committee.Pairs[read.Pair])
	if ctx.Err() != nil {
		return
	}
	read.Latency = time.Since(time.UnixMilli(genesis.GenesisTimeMs)) - read.At
	if stale, ok := errors.AsType[*client.StaleError](err); ok {
		price, err = cmp.Or(stale.Price, &client.Price{Round: stale.Round}), nil
	}
	price, err = load.AcceptNoPrice(price, err)

	read.Error = formatError(err)
	if err == nil {
		read.Round = price.Round
		read.Price, _ = chain.ParsePrice(price.Value.String()) // The 0 of no_price gives NoPrice.
	}
	report(read)
}

func (r *Recorder) recordRead(read *history.Read) {
	if read.Error == "" {
		r.markServed(read.Round, chain.Hash{})
	}
	r.Writer.Write(history.Event{Read: read})
}

// ReadFromGenesis records a read by a new client, which must follow every handover.
func (r *Recorder) ReadFromGenesis(ctx context.Context, nodes []int) error {
	return runWithClients(r.Genesis, [][]string{r.listURLs(nodes)}, func(clients []*client.Client) {
		read := &history.Read{Stamp: history.NewStamp(history.UnknownNode, r.genesisTime), IsFromGenesis: true}
		readPrice(ctx, r.Genesis, clients[0], read, r.recordRead)
	})
}

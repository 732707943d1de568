package clients

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/check/proof"
	"github.com/pico-markets/oracle/check/record"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/faulttest/load"
)

func (r *Recorder) listURLs(nodes []int) (urls []string) {
	for _, node := range nodes {
		urls = append(urls, r.Nodes[node].URL)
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
			_ = load.HoldStalledConnection(ctx, r.Nodes[r.Plan.ListEndpoints(index)[0]].URL, "/v1/stream?from=1")
			return nil
		})
	}

	err := runWithClients(r.Genesis, r.listEndpointOrders(), func(clients []*client.Client) {
		select {
		case <-r.firstRound:
			IssueReads(ctx, r.Genesis, r.Plan.Load, r.Plan.Seed, clients, r.recordEvent)
		case <-ctx.Done():
		}
	})
	return errors.Join(err, group.Wait())
}

// IssueReads starts the reads of a scenario until ctx ends. It calls report concurrently, with an event that counts
// from the read's scheduled start, and with the round that the read returned, or 0.
func IssueReads(ctx context.Context, genesis *chain.Genesis, plan scenario.Load, seed int64, clients []*client.Client,
	report func(event *record.Event, round uint64),
) {
	schedule := load.Schedule{
		Start: time.Now(), GetRate: func(time.Duration) float64 { return plan.ReadsPerSecond },
		PairCount: len(genesis.Committee.Pairs), ZipfExponent: plan.PairZipf, Seed: uint64(seed),
	}
	schedule.IssueReads(ctx, func(scheduled load.Read) {
		clientIndex := scheduled.Index % len(clients)
		event := &record.Event{Kind: record.SDKRead, Client: clientIndex + 1}
		round := readPrice(ctx, clients[clientIndex], genesis.Committee.Pairs[scheduled.PairIndex], scheduled.ScheduledAt, event)
		if ctx.Err() == nil {
			report(event, round)
		}
	})
}

// readPrice stores the times and the body of one read in event, and returns its round, or 0 after an error.
// A verified no_price or stale value is an answer, not an error.
func readPrice(ctx context.Context, sdk *client.Client, pair string, start time.Time, event *record.Event) uint64 {
	price, err := sdk.GetPrice(ctx, pair)
	end := time.Now()
	if stale, ok := errors.AsType[*client.StaleError](err); ok {
		price, err = cmp.Or(stale.Price, &client.Price{Round: stale.Round}), nil
	}
	price, err = load.AcceptNoPrice(price, err)

	body := record.ReadBody{LatencyMs: end.Sub(start).Milliseconds(), Pair: pair, Error: formatError(err)}
	if err == nil {
		value, _ := chain.ParsePrice(price.Value.String()) // The 0 of no_price gives NoPrice.
		body.Round, body.Price = int64(price.Round), proof.Price(value)
	}
	event.SetTimes(start, end)
	event.Body = string(encodeJSON(body))
	return uint64(body.Round)
}

// recordEvent appends event, in which a client has verified round unless that is 0.
func (r *Recorder) recordEvent(event *record.Event, round uint64) {
	if round > 0 {
		r.markServed(round)
	}
	r.Writer.Append(event)
}

// ReadFromGenesis records a read by a new client, which must follow every handover.
func (r *Recorder) ReadFromGenesis(ctx context.Context, nodes []int) error {
	return runWithClients(r.Genesis, [][]string{r.listURLs(nodes)}, func(clients []*client.Client) {
		event := &record.Event{Kind: record.GenesisRead, Client: 1}
		r.recordEvent(event, readPrice(ctx, clients[0], r.Genesis.Committee.Pairs[0], time.Now(), event))
	})
}

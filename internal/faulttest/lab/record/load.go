package record

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/ctxtime"
	"github.com/pico-markets/oracle/internal/faulttest/lab/history"
)

const maxReadsInFlight = 4096

func (r *Recorder) newClient(nodes []int) (*client.Client, error) {
	options := client.Options{Genesis: r.Genesis}
	for _, node := range nodes {
		options.Endpoints = append(options.Endpoints, r.APIURLs[node])
	}
	return client.New(options)
}

// RunLoad runs the scenario's subscribers and readers on the SDK until ctx ends.
func (r *Recorder) RunLoad(ctx context.Context) (err error) {
	clients := make([]*client.Client, max(1, r.Plan.Network.Gateways))
	for index := range clients {
		if clients[index], err = r.newClient(r.Plan.ListEndpoints(index)); err != nil {
			return err
		}
		defer clients[index].Close()
	}
	var group sync.WaitGroup
	for index := range r.Plan.Load.Subscribers {
		group.Go(func() { r.subscribe(ctx, clients[index%len(clients)], index+1) })
	}
	for index := range r.Plan.Load.SlowSubscribers {
		group.Go(func() { r.holdStream(ctx, r.Plan.ListEndpoints(index)[0]) })
	}
	if r.Plan.Load.ReadsPerSecond > 0 {
		r.issueReads(ctx, clients, &group)
	}
	group.Wait()
	return nil
}

func (r *Recorder) subscribe(ctx context.Context, sdk *client.Client, subscriber int) {
	subscription := sdk.SubscribeAfter(ctx, r.Genesis.Header())
	defer subscription.Close()
	for {
		snapshots, err := subscription.NextBatch(ctx)
		if err != nil {
			return
		}
		for _, snapshot := range snapshots {
			receipt := r.newReceipt(history.NewStamp(history.UnknownNode, r.genesisTime), &snapshot.Header)
			receipt.Subscriber = subscriber
			r.Writer.Write(history.Event{Receipt: receipt})
		}
	}
}

// holdStream opens an event stream and never reads it.
func (r *Recorder) holdStream(ctx context.Context, node int) {
	for {
		if body, err := r.openResponse(ctx, node, "/v1/stream?from=1"); err == nil {
			<-ctx.Done()
			_ = body.Close()
		}
		if !ctxtime.Sleep(ctx, time.Second) {
			return
		}
	}
}

// issueReads starts reads on schedule, whatever became of earlier ones, from the first round on.
func (r *Recorder) issueReads(ctx context.Context, clients []*client.Client, group *sync.WaitGroup) {
	select {
	case <-r.firstRound:
	case <-ctx.Done():
	}
	cumulative, total := make([]float64, r.Plan.Network.Pairs), 0.0
	for pair := range cumulative {
		total += math.Pow(float64(pair+1), -r.Plan.Load.PairZipf)
		cumulative[pair] = total
	}
	random, slots := rand.New(rand.NewPCG(uint64(r.Plan.Seed), 0)), make(chan struct{}, maxReadsInFlight)
	start := history.NewStamp(history.UnknownNode, r.genesisTime)
	for index := 0; ; index++ {
		read := &history.Read{Stamp: start, Reader: index%len(clients) + 1}
		read.At += time.Duration(float64(index) / r.Plan.Load.ReadsPerSecond * float64(time.Second))
		read.Pair, _ = slices.BinarySearch(cumulative, random.Float64()*total)
		if wait := read.At - time.Since(r.genesisTime); ctx.Err() != nil || wait > 0 && !ctxtime.Sleep(ctx, wait) {
			return
		}
		// A wait for a slot counts as latency, because that runs from the scheduled start.
		slots <- struct{}{}
		group.Go(func() {
			r.readPrice(ctx, clients[read.Reader-1], read)
			<-slots
		})
	}
}

// readPrice records a verified no_price or stale value as an answer, not as an error.
func (r *Recorder) readPrice(ctx context.Context, sdk *client.Client, read *history.Read) {
	price, err := sdk.GetPrice(ctx, r.Genesis.Committee.Pairs[read.Pair])
	if ctx.Err() != nil {
		return
	}
	read.Latency = time.Since(r.genesisTime) - read.At
	if stale, ok := errors.AsType[*client.StaleError](err); ok {
		price, err = stale.Price, nil
	}
	if missing, ok := errors.AsType[*client.NoPriceError](err); ok {
		price, err = &client.Price{Round: missing.Round}, nil
	}
	if read.Error = formatError(err); err == nil {
		read.Round = price.Round
		read.Price, _ = chain.ParsePrice(price.Value.String()) // The 0 of no_price gives NoPrice.
		r.markServed(price.Round, chain.Hash{})
	}
	r.Writer.Write(history.Event{Read: read})
}

// ReadFromGenesis records a read by a new client, which must follow every handover.
func (r *Recorder) ReadFromGenesis(ctx context.Context, nodes []int) error {
	sdk, err := r.newClient(nodes)
	if err != nil {
		return err
	}
	r.readPrice(ctx, sdk, &history.Read{Stamp: history.NewStamp(history.UnknownNode, r.genesisTime), IsFromGenesis: true})
	return sdk.Close()
}

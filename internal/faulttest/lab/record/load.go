package record

import (
	"cmp"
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
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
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
		select {
		case <-r.firstRound:
			IssueReads(ctx, r.Genesis, r.Plan.Load, r.Plan.Seed, clients, r.recordRead)
		case <-ctx.Done():
		}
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

// IssueReads starts reads on schedule until ctx ends, whatever became of earlier ones. It calls report concurrently.
func IssueReads(ctx context.Context, genesis *chain.Genesis, load scenario.Load, seed int64, clients []*client.Client, report func(*history.Read)) {
	var group sync.WaitGroup
	defer group.Wait()
	genesisTime := time.UnixMilli(genesis.GenesisTimeMs)
	cumulative, total := make([]float64, len(genesis.Committee.Pairs)), 0.0
	for pair := range cumulative {
		total += math.Pow(float64(pair+1), -load.PairZipf)
		cumulative[pair] = total
	}
	random, slots := rand.New(rand.NewPCG(uint64(seed), 0)), make(chan struct{}, maxReadsInFlight)
	start := history.NewStamp(history.UnknownNode, genesisTime)
	for index := 0; ; index++ {
		read := &history.Read{Stamp: start, Reader: index%len(clients) + 1}
		read.At += time.Duration(float64(index) / load.ReadsPerSecond * float64(time.Second))
		read.Pair, _ = slices.BinarySearch(cumulative, random.Float64()*total)
		if wait := read.At - time.Since(genesisTime); ctx.Err() != nil || wait > 0 && !ctxtime.Sleep(ctx, wait) {
			return
		}
		// A wait for a slot counts as latency, because that runs from the scheduled start.
		slots <- struct{}{}
		group.Go(func() {
			readPrice(ctx, genesis, clients[read.Reader-1], read, report)
			<-slots
		})
	}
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
	if missing, ok := errors.AsType[*client.NoPriceError](err); ok {
		price, err = &client.Price{Round: missing.Round}, nil
	}
	if read.Error = formatError(err); err == nil {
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
	sdk, err := r.newClient(nodes)
	if err != nil {
		return err
	}
	readPrice(ctx, r.Genesis, sdk, &history.Read{Stamp: history.NewStamp(history.UnknownNode, r.genesisTime), IsFromGenesis: true}, r.recordRead)
	return sdk.Close()
}

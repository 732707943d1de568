// Package load generates reads, subscribers and stalled connections through the Go SDK, for the lab and bench/load.
package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// maxReadsInFlight bounds the memory of a stall. The wait for a slot counts as latency.
	maxReadsInFlight = 1 << 16
	redialDelay      = time.Second
)

// Schedule is an open-loop sequence of reads.
type Schedule struct {
	Start time.Time
	// GetRate returns the reads per second at an offset from Start. The schedule ends at the first 0.
	GetRate func(offset time.Duration) float64
	// The pair with index i is read in proportion to (i+1)^-ZipfExponent.
	PairCount    int
	ZipfExponent float64
	Seed         uint64
}

// Read is one element of a Schedule. Its latency runs from ScheduledAt.
type Read struct {
	Index, PairIndex int
	ScheduledAt      time.Time
}

// IssueReads starts each read on time, whatever became of the earlier ones, so that a stall cannot
// hide its queue. It returns once the schedule or ctx has ended, and every call of execute has returned.
func (s Schedule) IssueReads(ctx context.Context, execute func(Read)) {
	var running sync.WaitGroup
	defer running.Wait()
	slots := make(chan struct{}, maxReadsInFlight)
	samplePair := s.newPairSampler()

	var offset time.Duration
	for index := 0; ctx.Err() == nil && s.GetRate(offset) > 0; index++ {
		read := Read{Index: index, PairIndex: samplePair(), ScheduledAt: s.Start.Add(offset)}
		if delay := time.Until(read.ScheduledAt); delay > 0 && !ctxtime.Sleep(ctx, delay) {
			return
		}
		slots <- struct{}{}
		running.Go(func() {
			execute(read)
			<-slots
		})
		offset += time.Duration(float64(time.Second) / s.GetRate(offset))
	}
}

// newPairSampler replaces rand.Zipf, which needs an exponent above 1.
func (s Schedule) newPairSampler() func() int {
	cumulativeWeights := make([]float64, s.PairCount)
	var totalWeight float64
	for index := range cumulativeWeights {
		totalWeight += math.Pow(float64(index+1), -s.ZipfExponent)
		cumulativeWeights[index] = totalWeight
	}
	random := rand.New(rand.NewPCG(s.Seed, 0))
	return func() int {
		index, _ := slices.BinarySearch(cumulativeWeights, random.Float64()*totalWeight)
		return index
	}
}

// AcceptNoPrice turns a certified no_price into an answer with the value 0, which is checked like any other.
func AcceptNoPrice(price *client.Price, err error) (*client.Price, error) {
	if noPrice, ok := errors.AsType[*client.NoPriceError](err); ok {
		return &client.Price{Pair: noPrice.Pair, Round: noPrice.Round}, nil
	}
	return price, err
}

// FollowRounds passes each round of subscription to receive, and closes it. It returns nil once ctx has ended.
func FollowRounds(ctx context.Context, subscription *client.Subscription, receive func(*client.Snapshot)) error {
	defer subscription.Close()
	for {
		snapshots, err := subscription.NextBatch(ctx)
		if ctx.Err() != nil {
			return nil //nolint:nilerr // The end of ctx is the normal end.
		}
		if err != nil {
			return err
		}
		for _, snapshot := range snapshots {
			receive(snapshot)
		}
	}
}

// HoldStalledConnection requests path from a node, and reads nothing until ctx ends. It dials until it has connected.
func HoldStalledConnection(ctx context.Context, baseURL, path string) error {
	target, err := url.Parse(baseURL)
	if err != nil {
		return err
	}
	for {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", target.Host)
		if err == nil {
			// A node may close the connection at any time, which is no failure of this load.
			fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", path, target.Host)
			<-ctx.Done()
			return connection.Close()
		}
		if !ctxtime.Sleep(ctx, redialDelay) {
			return fmt.Errorf("stalled connection to %s: %w", target.Host, err)
		}
	}
}

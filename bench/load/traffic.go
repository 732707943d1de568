package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/pico-markets/oracle/client"
)

const (
	zipfExponent    = 1.1
	burstFactor     = 10
	maxStalledPairs = 512
)

// acceptNoPrice turns a certified no_price into an answer with the value 0, which is checked like any other.
func acceptNoPrice(price *client.Price, err error) (*client.Price, error) {
	if noPrice, ok := errors.AsType[*client.NoPriceError](err); ok {
		return &client.Price{Pair: noPrice.Pair, Round: noPrice.Round}, nil
	}
	return price, err
}

// issueOnSchedule starts each read on time, whatever became of the earlier ones, so that a stall
// cannot hide its queue. It waits for all of them.
func (c *config) issueOnSchedule(start time.Time, getRate func(elapsed time.Duration) float64, read func(index int, pair string, scheduledAt time.Time)) {
	pairs := c.options.Genesis.Committee.Pairs
	popularity := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), zipfExponent, 1, uint64(len(pairs)-1))
	var reads sync.WaitGroup
	for index, elapsed := 0, time.Duration(0); elapsed < c.duration && getRate(elapsed) > 0; index++ {
		pair, scheduledAt := pairs[popularity.Uint64()], start.Add(elapsed)
		time.Sleep(time.Until(scheduledAt))
		reads.Go(func() { read(index, pair, scheduledAt) })
		elapsed += time.Duration(float64(time.Second) / getRate(elapsed))
	}
	reads.Wait()
}

func (c *config) issueReads(ctx context.Context, clients []*client.Client, record *record) {
	getRate := func(elapsed time.Duration) float64 {
		if elapsed >= c.burstStart && elapsed < c.burstStart+c.burstDuration {
			return burstFactor * c.readRate
		}
		return c.readRate
	}
	c.issueOnSchedule(record.start, getRate, func(index int, pair string, scheduledAt time.Time) {
		minRound := record.raiseNewestRound(index%len(clients), 0)
		price, err := acceptNoPrice(clients[index%len(clients)].GetPrice(ctx, pair))
		if err == nil && (price.Pair != pair || price.Round < minRound) {
			err = fmt.Errorf("answer is %s in round %d, expected %s from round %d on", price.Pair, price.Round, pair, minRound)
		}
		if err == nil {
			record.raiseNewestRound(index%len(clients), price.Round)
		}
		record.add("read", scheduledAt, err, price)
	})
}

func (c *config) issueHistoryReads(ctx context.Context, clients []*client.Client, record *record) {
	ctx, cancel := context.WithTimeout(ctx, c.duration)
	defer cancel()
	c.issueOnSchedule(record.start, func(time.Duration) float64 { return c.historyRate }, func(index int, pair string, scheduledAt time.Time) {
		oracle := clients[index%len(clients)]
		entries, err := oracle.GetPriceHistory(ctx, pair, max(oracle.Checkpoint().Header.Round, client.MaxRangeRounds)-client.MaxRangeRounds+1, client.MaxRangeRounds)
		prices := make([]*client.Price, len(entries))
		for index, entry := range entries {
			prices[index] = entry.Price
		}
		if ctx.Err() == nil {
			record.add("history", scheduledAt, err, prices...)
		}
	})
}

// followRounds records the age of each round at its delivery, other than the first.
func followRounds(ctx context.Context, oracle *client.Client, record *record) {
	subscription := oracle.Subscribe(ctx, 0)
	defer subscription.Close()
	for previousRound := uint64(0); ; {
		snapshot, err := subscription.Next(ctx)
		if ctx.Err() != nil {
			return
		} else if err != nil {
			record.add("delivery", time.Now(), err)
			return
		}
		price, err := acceptNoPrice(snapshot.GetPrice(snapshot.Committee.Pairs[rand.N(len(snapshot.Committee.Pairs))]))
		if previousRound != 0 {
			if snapshot.Header.PreviousRound != previousRound {
				err = fmt.Errorf("round %d was delivered after round %d", snapshot.Header.Round, previousRound)
			}
			record.add("delivery", time.UnixMilli(snapshot.TimestampMs()), err, price)
		}
		previousRound = snapshot.Header.Round
	}
}

// holdStalledConnections alternates between the two largest answers that a client can leave unread.
func (c *config) holdStalledConnections(ctx context.Context) error {
	target, err := url.Parse(c.options.Endpoints[0])
	if err != nil {
		return err
	}
	pairs := c.options.Genesis.Committee.Pairs
	query := strings.Join(pairs[:min(len(pairs), maxStalledPairs)], ",")
	for index := 0; index < c.stalledCount && ctx.Err() == nil; index++ {
		connection, err := net.Dial("tcp", target.Host)
		if err != nil {
			return err
		}
		defer connection.Close()
		// A node may close the connection at any time, which is no failure of this load.
		fmt.Fprintf(connection, "GET %s?pairs=%s HTTP/1.1\r\nHost: %s\r\n\r\n", []string{"/v1/stream", "/v1/rounds/latest"}[index%2], query, target.Host)
	}
	<-ctx.Done()
	return nil
}

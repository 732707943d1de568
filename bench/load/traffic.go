package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/faulttest/load"
)

const (
	zipfExponent    = 1.1
	burstFactor     = 10
	maxStalledPairs = 512
)

// newSchedule ends after the configured duration.
func (c *config) newSchedule(start time.Time, getRate func(offset time.Duration) float64) load.Schedule {
	schedule := load.Schedule{
		Start: start, PairCount: len(c.options.Genesis.Committee.Pairs), ZipfExponent: zipfExponent, Seed: rand.Uint64(),
	}
	schedule.GetRate = func(offset time.Duration) float64 {
		if offset >= c.duration {
			return 0
		}
		return getRate(offset)
	}
	return schedule
}

func (c *config) issueReads(ctx context.Context, clients []*client.Client, record *record) {
	getRate := func(elapsed time.Duration) float64 {
		if elapsed >= c.burstStart && elapsed < c.burstStart+c.burstDuration {
			return burstFactor * c.readRate
		}
		return c.readRate
	}
	c.newSchedule(record.start, getRate).IssueReads(ctx, func(read load.Read) {
		clientIndex := read.Index % len(clients)
		pair := c.options.Genesis.Committee.Pairs[read.PairIndex]
		minRound := record.raiseNewestRound(clientIndex, 0)
		price, err := load.AcceptNoPrice(clients[clientIndex].GetPrice(ctx, pair))
		if err == nil && (price.Pair != pair || price.Round < minRound) {
			err = fmt.Errorf("answer is %s in round %d, expected %s from round %d on", price.Pair, price.Round, pair, minRound)
		}
		if err == nil {
			record.raiseNewestRound(clientIndex, price.Round)
		}
		record.add("read", read.ScheduledAt, err, price)
	})
}

func (c *config) issueHistoryReads(ctx context.Context, clients []*client.Client, record *record) {
	c.newSchedule(record.start, func(time.Duration) float64 { return c.historyRate }).IssueReads(ctx, func(read load.Read) {
		oracle := clients[read.Index%len(clients)]
		from := max(oracle.Checkpoint().Header.Round, client.MaxRangeRounds) - client.MaxRangeRounds + 1
		entries, err := oracle.GetPriceHistory(ctx, c.options.Genesis.Committee.Pairs[read.PairIndex], from, client.MaxRangeRounds)
		prices := make([]*client.Price, len(entries))
		for index, entry := range entries {
			prices[index] = entry.Price
		}
		if ctx.Err() == nil {
			record.add("history", read.ScheduledAt, err, prices...)
		}
	})
}

// followRounds records the age of each round at its delivery, other than the first.
func followRounds(ctx context.Context, oracle *client.Client, record *record) {
	var previousRound uint64
	err := load.FollowRounds(ctx, oracle.Subscribe(ctx, 0), func(snapshot *client.Snapshot) {
		pairs := snapshot.Committee.Pairs
		price, err := load.AcceptNoPrice(snapshot.GetPrice(pairs[rand.N(len(pairs))]))
		if previousRound != 0 && snapshot.Header.PreviousRound != previousRound {
			err = fmt.Errorf("round %d was delivered after round %d", snapshot.Header.Round, previousRound)
		}
		if previousRound != 0 || err != nil {
			record.add("delivery", time.UnixMilli(snapshot.TimestampMs()), err, price)
		}
		previousRound = snapshot.Header.Round
	})
	if err != nil {
		record.add("delivery", time.Now(), err)
	}
}

// listStalledPaths returns the two largest answers that a client can leave unread.
func (c *config) listStalledPaths() []string {
	pairs := c.options.Genesis.Committee.Pairs
	query := "?pairs=" + strings.Join(pairs[:min(len(pairs), maxStalledPairs)], ",")
	return []string{"/v1/stream" + query, "/v1/rounds/latest" + query}
}

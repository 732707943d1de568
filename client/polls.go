package client

import (
	"cmp"
	"context"
	"sync"
	"time"
)

// pollCheckInterval is how often a view checks whether polls are due.
const pollCheckInterval = 100 * time.Millisecond

// pollState belongs to the requests for a round that is overdue. A read or a stream relies on one endpoint,
// which may be paused, lag or hide that round.
type pollState struct {
	mutex sync.Mutex
	// nextTimes has the earliest time of the next poll of each endpoint.
	nextTimes map[*endpoint]time.Time
	// followedSince is when the first subscription began.
	followedSince time.Time
	// newest is the newest answer.
	newest *Snapshot
}

// estimateSampleTime returns when the network samples round, on the local clock. No round is
// verified before its sample time, so an earlier arrival shows that this clock is slow.
func (c *Client) estimateSampleTime(round uint64, now time.Time) time.Time {
	remaining := convertMs(c.genesis.SampleTimeMs(round) - now.UnixMilli())
	if arrival := c.trust.minLatencyArrival.Load(); arrival != nil {
		clockError := remaining - arrival.extrapolateTime(c.genesis, round).Sub(now)
		remaining -= min(max(clockError, 0), convertMs(c.genesis.MaxClockSkewMs))
	}
	return now.Add(remaining)
}

// isOverdue reports whether round should have been published by now.
func (c *Client) isOverdue(round uint64) bool {
	now := c.now()
	return now.Sub(c.estimateSampleTime(round, now)) >= c.computeOverdueDelay()
}

// pollIfOverdue starts polls for the subscriptions and views, if the round after the newest verified one is overdue.
// During their first period no arrival has measured the local clock, so it assumes the slowest tolerated one.
func (c *Client) pollIfOverdue() {
	if len(c.pool.endpoints) == 1 {
		return
	}
	c.polls.mutex.Lock()
	c.polls.followedSince = cmp.Or(c.polls.followedSince, time.Now())
	followTime := time.Since(c.polls.followedSince)
	c.polls.mutex.Unlock()

	round, delay := c.trust.newestRound.Load()+1, c.computeOverdueDelay()
	mayBeOverdue := c.genesis.RoundAt(c.now().Add(-delay).UnixMilli()+c.genesis.MaxClockSkewMs) >= round
	if followTime >= delay && (c.isOverdue(round) || mayBeOverdue && followTime < c.genesis.Period()+2*delay) {
		c.startPolls(nil)
	}
}

// findNewerRound takes the fresh answer of source. If its successor is overdue, it
// waits up to HedgeDelay for a newer round of another endpoint.
func (c *Client) findNewerRound(ctx context.Context, source *endpoint, answer *Snapshot) *Snapshot {
	if !c.isOverdue(answer.Header.Round + 1) {
		return answer
	}
	deadline := time.Now().Add(c.options.HedgeDelay)
	for _, done := range c.startPolls(source) {
		waitForTask(ctx, done, time.Until(deadline))
	}

	c.polls.mutex.Lock()
	defer c.polls.mutex.Unlock()
	return selectNewer(answer, c.polls.newest)
}

// startPolls asks each endpoint but excluded for its latest round, unless it has a poll that runs or has just ended.
func (c *Client) startPolls(excluded *endpoint) (polls []<-chan struct{}) {
	c.polls.mutex.Lock()
	defer c.polls.mutex.Unlock()
	for _, e := range c.pool.endpoints {
		if now := time.Now(); e != excluded && !now.Before(c.polls.nextTimes[e]) {
			c.polls.nextTimes[e] = now.Add(e.timeout + c.computeOverdueDelay())
			polls = append(polls, c.tasks.start(func(ctx context.Context) { c.pollLatestRound(ctx, e) }))
		}
	}
	return polls
}

func (c *Client) pollLatestRound(ctx context.Context, e *endpoint) {
	ctx, cancel := context.WithTimeout(ctx, e.timeout)
	defer cancel()
	// Reads and subscriptions report the failures of endpoints.
	snapshot, _, err := c.fetchLatestRound(ctx, e)

	c.polls.mutex.Lock()
	c.polls.nextTimes[e] = time.Now().Add(c.computeOverdueDelay())
	c.polls.newest = selectNewer(c.polls.newest, snapshot)
	c.polls.mutex.Unlock()
	if err == nil {
		c.views.storeSnapshot(snapshot)
		c.saver.saveIfDue(ctx)
	}
}

// selectNewer accepts nil for either snapshot.
func selectNewer(first, second *Snapshot) *Snapshot {
	if first == nil || second != nil && second.Header.Round > first.Header.Round {
		return second
	}
	return first
}

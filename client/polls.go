package client

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
)

// pollCheckInterval is how often a view checks whether polls are due.
const pollCheckInterval = 100 * time.Millisecond

// pollState belongs to the requests for a round that is overdue. A read or a stream relies on one endpoint,
// which may be paused, lag or hide that round.
type pollState struct {
	// mutex guards followedSince and newest.
	mutex sync.Mutex
	// followedSince is when the first subscription began.
	followedSince time.Time
	// newest is the newest answer.
	newest *Snapshot
	// minLatencyArrival is that of the round that was verified soonest after its sample time, or nil.
	minLatencyArrival atomic.Pointer[roundArrival]
}

type roundArrival struct {
	round      uint64
	verifiedAt time.Time
}

// extrapolateTime returns when round arrives with the same latency.
func (a *roundArrival) extrapolateTime(genesis *chain.Genesis, round uint64) time.Time {
	return a.verifiedAt.Add(convertMs(genesis.SampleTimeMs(round) - genesis.SampleTimeMs(a.round)))
}

func (c *Client) recordArrival(round uint64) {
	now := c.now()
	if known := c.polls.minLatencyArrival.Load(); known == nil || now.Before(known.extrapolateTime(c.genesis, round)) {
		c.polls.minLatencyArrival.CompareAndSwap(known, &roundArrival{round, now})
	}
}

// poll is awaited until it has an answer or has failed, which closes done, or until deadline.
type poll struct {
	done     chan struct{}
	deadline time.Time
}

// estimateSampleTime returns when the network samples round, on the local clock. No round is
// verified before its sample time, so an earlier arrival shows that this clock is slow.
func (c *Client) estimateSampleTime(round uint64, now time.Time) time.Time {
	remaining := convertMs(c.genesis.SampleTimeMs(round) - now.UnixMilli())
	if arrival := c.polls.minLatencyArrival.Load(); arrival != nil {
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
	if len(c.pool.Endpoints) == 1 {
		return
	}
	c.polls.mutex.Lock()
	c.polls.followedSince = cmp.Or(c.polls.followedSince, time.Now())
	followTime := time.Since(c.polls.followedSince)
	c.polls.mutex.Unlock()

	round, delay := c.getNewestRound()+1, c.computeOverdueDelay()
	mayBeOverdue := c.genesis.RoundAt(c.now().Add(-delay).UnixMilli()+c.genesis.MaxClockSkewMs) >= round
	if followTime >= delay && (c.isOverdue(round) || mayBeOverdue && followTime < c.genesis.Period()+2*delay) {
		c.startPolls(nil)
	}
}

// findNewerRound takes the fresh answer of source, and waits up to HedgeDelay for a newer round of another endpoint.
func (c *Client) findNewerRound(ctx context.Context, source *apiclient.Client, answer *Snapshot) *Snapshot {
	c.startPolls(source)
	return selectNewer(answer, c.waitForPolls(ctx))
}

// waitForPolls returns the newest answer to any poll, or nil.
func (c *Client) waitForPolls(ctx context.Context) *Snapshot {
	for _, state := range c.endpoints {
		if poll := state.lastPoll.Load(); poll != nil {
			failover.WaitForTask(ctx, poll.done, time.Until(poll.deadline))
		}
	}
	c.polls.mutex.Lock()
	defer c.polls.mutex.Unlock()
	return c.polls.newest
}

// startPolls asks each endpoint but excluded for its latest round, unless it has a poll that runs or has just begun.
func (c *Client) startPolls(excluded *apiclient.Client) {
	c.polls.mutex.Lock()
	defer c.polls.mutex.Unlock()
	for e, state := range c.endpoints {
		if e == excluded {
			continue
		}
		next := &poll{make(chan struct{}), time.Now().Add(c.options.HedgeDelay)}
		if time.Since(time.Unix(0, state.timedOutAtNs.Load())) < c.options.HedgeDelay {
			// The caller has just waited for e in vain.
			next.deadline = time.Now()
		}
		runPoll := func(ctx context.Context) { c.pollLatestRound(ctx, e, next.done) }
		if _, isStarted := state.polls.StartIfDue(c.tasks, time.Now(), c.computeOverdueDelay(), runPoll); isStarted {
			state.lastPoll.Store(next)
		}
	}
}

func (c *Client) pollLatestRound(ctx context.Context, e *apiclient.Client, done chan<- struct{}) {
	ctx, cancel := context.WithTimeout(ctx, c.options.RequestTimeout)
	defer cancel()
	// Reads and subscriptions report the failures of endpoints.
	snapshot, _, err := c.fetchLatestRound(ctx, e)

	c.polls.mutex.Lock()
	c.polls.newest = selectNewer(c.polls.newest, snapshot)
	c.polls.mutex.Unlock()
	close(done)
	if err != nil {
		return
	}
	if c.isOverdue(snapshot.Header.Round + 1) {
		// Another endpoint may supersede this answer too.
		snapshot = c.waitForPolls(ctx)
	}
	c.saver.saveIfDue(ctx)
	c.views.storeSnapshot(snapshot)
}

// selectNewer accepts nil for either snapshot.
func selectNewer(first, second *Snapshot) *Snapshot {
	if first == nil || second != nil && second.Header.Round > first.Header.Round {
		return second
	}
	return first
}

package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	statusTimeout      = time.Second
	statusPollInterval = 100 * time.Millisecond
	// recoveryTimeout is how long a start waits for a recovered upstream, or for the rounds that one claims to have.
	recoveryTimeout  = 3 * time.Second
	progressInterval = 2 * time.Second
)

// recoverFromUpstreams decides when the latest round may be served after a start, so that clients
// see no regression after a lost or old disk: once the store holds the newest round of every
// upstream that answers. It is stale until one of these upstreams has itself recovered, and until
// the store holds the last round that it can have served before the start,
// because the upstreams that answer may all lag.
func (g *gateway) recoverFromUpstreams(ctx context.Context) {
	startMs := g.startTime.UnixMilli()
	scheduledRound := g.genesis.RoundAt(startMs)
	// The quorum's clocks can be ahead by the skew, and this one behind by it.
	lastServableRound := g.genesis.RoundAt(startMs + 2*g.genesis.MaxClockSkewMs)
	for startedAt := time.Now(); ctx.Err() == nil; {
		changed, pollInterval := g.store.Changed(), statusPollInterval
		if g.canServeLatest.Load() {
			pollInterval = statusTimeout
		}
		startHeight := g.store.LatestHeight()
		statuses := g.waitForClaimedRounds(ctx)
		if g.store.LatestHeight() >= startHeight+2*bulkRoundCount {
			// The upstreams have moved on during the catch-up.
			statuses = g.waitForClaimedRounds(ctx)
		}
		latestRound := g.store.LatestHeader().Round
		isCaughtUp := latestRound >= scheduledRound && slices.ContainsFunc(statuses, func(status *client.Status) bool {
			return status.State != api.StateSyncing && status.LatestRound <= latestRound
		})
		if isCaughtUp {
			g.firstFreshRound.Store(lastServableRound)
			g.isRecovered.Store(latestRound >= lastServableRound)
			g.canServeLatest.Store(true)
		}
		if g.isRecovered.Load() {
			g.logger.Info("caught up with the upstreams", "latest_round", latestRound)
			return
		}
		if time.Since(startedAt) >= recoveryTimeout && !g.canServeLatest.Load() {
			g.canServeLatest.Store(true)
			g.logger.Warn("this gateway has not caught up, so its latest round is served as stale",
				"latest_round", latestRound, "reason", g.getStatus().WaitReason)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(pollInterval):
		}
	}
}

// waitForClaimedRounds polls the upstreams, waits for the newest round that they claim, and returns their statuses.
func (g *gateway) waitForClaimedRounds(ctx context.Context) []*client.Status {
	statuses := g.pollStatuses(ctx)
	var claimedRound uint64
	for _, status := range statuses {
		claimedRound = max(claimedRound, status.LatestRound)
	}
	// No honest upstream has a round beyond the fastest tolerated clock.
	g.waitForRound(ctx, min(claimedRound, g.genesis.RoundAt(g.now().UnixMilli()+g.genesis.MaxClockSkewMs)))
	return statuses
}

// pollStatuses returns the statuses that arrive within statusTimeout, and the last ones of slower upstreams.
func (g *gateway) pollStatuses(ctx context.Context) (statuses []*client.Status) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var requests sync.WaitGroup
	var mutex sync.Mutex
	for _, u := range g.upstreams {
		requests.Go(func() {
			status, err := u.getClient().GetStatus(ctx)
			if report := u.report.Load(); err != nil && report != nil && !u.isUnreachable.Load() {
				status, err = report.Status, nil
			}
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				statuses = append(statuses, status)
			}
		})
	}
	requests.Wait()
	return statuses
}

// waitForRound returns early once no catch-up is in progress, because the claim to round is unverified.
func (g *gateway) waitForRound(ctx context.Context, round uint64) {
	for height, deadline := g.store.LatestHeight(), time.Now().Add(recoveryTimeout); ; {
		changed, header := g.store.Changed(), g.store.LatestHeader()
		if header.Round >= round {
			return
		}
		if header.Height >= height+2*bulkRoundCount {
			height, deadline = header.Height, time.Now().Add(recoveryTimeout)
		}
		select {
		case <-changed:
		case <-time.After(time.Until(deadline)):
			return
		case <-ctx.Done():
			return
		}
	}
}

// logProgress reports the rate of a catch-up, and the time that it needs to reach the present.
func (g *gateway) logProgress(ctx context.Context) {
	for previous, previousTime := g.getTrustedHeader(), time.Now(); ctxtime.Sleep(ctx, progressInterval); {
		header, elapsed := g.getTrustedHeader(), time.Since(previousTime).Seconds()
		currentRound := max(header.Round, g.genesis.RoundAt(g.now().UnixMilli()))
		roundCount := (header.Height - previous.Height) / 2
		if roundCount >= bulkRoundCount && currentRound >= header.Round+bulkRoundCount {
			roundsPerSecond := float64(roundCount) / elapsed
			g.logger.Info("catching up", "latest_round", header.Round, "current_round", currentRound,
				"rounds_per_second", int(roundsPerSecond),
				"remaining", time.Duration(float64(currentRound-header.Round)/roundsPerSecond)*time.Second)
		}
		previous, previousTime = header, time.Now()
	}
}

func (g *gateway) getStatus() api.Status {
	if g.isRecovered.Load() {
		return api.Status{State: api.StateObserver, IsRecovered: true, WaitReason: g.describeUpstreamOutage()}
	}
	reason := "no upstream has delivered a current round since this gateway started"
	if round := g.firstFreshRound.Load(); round > g.store.LatestHeader().Round {
		reason = fmt.Sprintf("this gateway has caught up, and is stale until round %d, twice max_clock_skew after its start", round)
	}
	return api.Status{
		State: api.StateSyncing, RefusesLatest: !g.canServeLatest.Load(), WaitReason: cmp.Or(g.describeUpstreamOutage(), reason),
	}
}

// describeUpstreamOutage returns why no upstream can deliver the next round, or "" if one can. The text is public, so it has no URL.
func (g *gateway) describeUpstreamOutage() string {
	if g.checkRootAge() != nil {
		return "this gateway's root of trust has expired: restart it with a recent checkpoint, or with --trust-expired-checkpoint"
	}

	nextHeight := g.getTrustedHeader().Height + 2
	reason := "no upstream of this gateway is reachable"
	for _, u := range g.upstreams {
		if u.isUnreachable.Load() {
			continue
		}
		if u.prunedHeight.Load() != nextHeight {
			return ""
		}
		reason = "every reachable upstream has pruned the round that this gateway needs next"
	}
	return reason
}

package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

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

// recoverFromUpstreams decides when the latest round may be served after a start, so that clients see no regression after a
// lost or old disk: once the store holds the newest round of every upstream that answers. It is stale until one of these
// upstreams has itself recovered, and until computeFirstFreshRound, because the upstreams that answer may all lag.
func (g *gateway) recoverFromUpstreams(ctx context.Context) {
	for startedAt := time.Now(); ctx.Err() == nil; {
		changed, pollInterval := g.store.Changed(), statusPollInterval
		if g.canServeLatest.Load() {
			pollInterval = statusTimeout
		}
		startHeight := g.store.LatestHeight()
		reports := g.waitForClaimedRounds(ctx)
		if g.store.LatestHeight() >= startHeight+2*bulkRoundCount {
			// The upstreams have moved on during the catch-up.
			reports = g.waitForClaimedRounds(ctx)
		}
		latestRound := g.store.LatestHeader().Round
		reports = slices.DeleteFunc(reports, func(report *statusReport) bool {
			return report.State == api.StateSyncing || report.LatestRound > latestRound
		})
		if latestRound >= g.genesis.RoundAt(g.getStartTime().UnixMilli()) && len(reports) > 0 {
			// One upstream's claim about the clocks must not delay what another allows.
			for _, report := range reports {
				g.lowerFirstFreshRound(g.computeFirstFreshRound(report.ownOffsetMs))
			}
			g.canServeLatest.Store(true)
		}
		if g.hasRecovered() {
			g.logger.Info("caught up with the upstreams", "latest_round", g.store.LatestHeader().Round)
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

// computeFirstFreshRound returns the first round that is due after the start, by this gateway's clock and by that of the members,
// which is ownOffsetMs earlier. No round beyond twice the skew can have been published before the start.
func (g *gateway) computeFirstFreshRound(ownOffsetMs int64) uint64 {
	return g.genesis.RoundAt(g.getStartTime().UnixMilli() + min(g.genesis.PeriodMs+max(0, -ownOffsetMs), 2*g.genesis.MaxClockSkewMs))
}

func (g *gateway) lowerFirstFreshRound(round uint64) {
	if previous := g.firstFreshRound.Load(); previous == nil || round < *previous {
		g.firstFreshRound.Store(&round)
	}
}

// hasRecovered reads the store, so that the first fresh round is already fresh for the readers that it wakes.
func (g *gateway) hasRecovered() bool {
	round := g.firstFreshRound.Load()
	return round != nil && g.store.LatestHeader().Round >= *round
}

// waitForClaimedRounds polls the upstreams, waits for the newest round that they claim, and returns their reports.
func (g *gateway) waitForClaimedRounds(ctx context.Context) []*statusReport {
	reports := g.pollStatuses(ctx)
	var claimedRound uint64
	for _, report := range reports {
		claimedRound = max(claimedRound, report.LatestRound)
	}
	// No honest upstream has a round beyond the fastest tolerated clock.
	g.waitForRound(ctx, min(claimedRound, g.genesis.RoundAt(g.now().UnixMilli()+g.genesis.MaxClockSkewMs)))
	return reports
}

// pollStatuses returns the reports that arrive within statusTimeout, and the last ones of slower upstreams.
func (g *gateway) pollStatuses(ctx context.Context) []*statusReport {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var requests sync.WaitGroup
	reports := make([]*statusReport, len(g.upstreams))
	for index, u := range g.upstreams {
		requests.Go(func() {
			if _, err := g.fetchStatus(ctx, u); err == nil || !u.isUnreachable.Load() {
				reports[index] = u.report.Load()
			}
		})
	}
	requests.Wait()
	return slices.DeleteFunc(reports, func(report *statusReport) bool { return report == nil })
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
	for previous, previousTime := g.root.GetTrustedHeader(), time.Now(); ctxtime.Sleep(ctx, progressInterval); {
		header, elapsed := g.root.GetTrustedHeader(), time.Since(previousTime).Seconds()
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
	status := api.Status{State: api.StateObserver, IsRecovered: g.hasRecovered(), WaitReason: g.describeUpstreamOutage()}
	// An upstream that delivers first does not follow this gateway, so the offset cannot circulate.
	if report := cmp.Or(g.lastDelivery.Load().upstream, g.upstreams[0]).report.Load(); report != nil {
		status.ClockOffset = time.Duration(report.ownOffsetMs) * time.Millisecond
	}
	if status.IsRecovered {
		return status
	}
	reason := "no upstream has delivered a current round since this gateway started"
	if round := g.firstFreshRound.Load(); round != nil {
		reason = fmt.Sprintf("this gateway has just started, and marks prices as stale until round %d shows that its upstreams are current",
			*round)
	}
	status.State, status.RefusesLatest, status.WaitReason = api.StateSyncing, !g.canServeLatest.Load(), cmp.Or(status.WaitReason, reason)
	return status
}

// describeUpstreamOutage returns why no upstream can deliver the next round, or "" if one can. The text is public, so it has no URL.
func (g *gateway) describeUpstreamOutage() string {
	if g.root.CheckAge() != nil {
		return "this gateway's root of trust has expired: restart it with a recent checkpoint, or with --trust-expired-checkpoint"
	}

	nextHeight := g.root.GetTrustedHeader().Height + 2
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

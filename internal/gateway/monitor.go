package gateway

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/support/version"
)

const (
	// An upstream is inspected every monitorInterval, and after a failure, but at most every minMonitorInterval.
	monitorInterval    = 10 * time.Second
	minMonitorInterval = time.Second
	// A report is recent for two inspections. Each relay adds up to one, and maxRelayedAge ends a cycle of gateways.
	maxRecentAge  = 2 * monitorInterval
	maxRelayedAge = 8 * monitorInterval
	// overdueDelay after its sample time, a round is overdue.
	overdueDelay = 3 * time.Second
)

// statusReport is an upstream's unverified status.
type statusReport struct {
	*schema.Status
	receivedAt time.Time
	// ownOffsetMs is this gateway's clock minus the members' median, by that status. It is at most twice the skew either way.
	ownOffsetMs int64
}

// getConnectionsAge returns the time since a validator reported the connections.
func (r *statusReport) getConnectionsAge() time.Duration {
	return time.Since(r.receivedAt) + time.Duration(r.ConnectionsAgeMs)*time.Millisecond
}

// fetchStatus requests the status of u, and keeps it as its report.
func (g *gateway) fetchStatus(ctx context.Context, u *upstream) (*statusReport, error) {
	status, err := u.FetchStatus(ctx, g.genesis.NetworkID())
	if err != nil {
		return nil, err
	}
	report := &statusReport{Status: status, receivedAt: time.Now()}
	if maxOffsetMs := 2 * g.genesis.MaxClockSkewMs; status.TimeMs != 0 {
		report.ownOffsetMs = min(max(g.now().UnixMilli()-(status.TimeMs-status.ClockOffsetMs), -maxOffsetMs), maxOffsetMs)
	}
	u.report.Store(report)
	return report, nil
}

// monitorUpstream collects what no stream carries: forks, restarts, evidence, and who is connected. It fails only if the store does.
func (g *gateway) monitorUpstream(ctx context.Context, u *upstream) error {
	for delay := minMonitorInterval; ctxtime.Sleep(ctx, delay); {
		startedAt := time.Now()
		report, err := g.fetchStatus(ctx, u)
		u.isUnreachable.Store(err != nil)
		if err == nil {
			// The store logs a fork.
			if err := g.syncer.CompareChains(ctx, u.HTTPSource, report.Status); errors.Is(err, historysync.ErrStoreWrite) {
				return err
			}
			g.collectEvidence(ctx, u)
		} else if ctx.Err() == nil {
			g.reportUpstreamError(u, err)
		}
		select {
		case <-ctx.Done():
		case <-u.failed:
		case <-time.After(monitorInterval):
		}
		delay = minMonitorInterval - time.Since(startedAt)
	}
	return nil
}

// collectEvidence verifies proofs under the stored committees, which clients need from this gateway too.
func (g *gateway) collectEvidence(ctx context.Context, u *upstream) {
	list, err := apiclient.GetJSON[schema.EvidenceList](ctx, u.Client, "/v1/evidence", schema.MaxEvidenceElements)
	if err != nil {
		return
	}

	getActiveCommittees := sync.OnceValue(g.listActiveCommittees)
	for _, evidence := range list.Evidence {
		if ctx.Err() != nil || evidence == nil || !g.store.NeedsEvidence(evidence) || !getActiveCommittees()[evidence.CommitteeHash] {
			continue
		}
		committee, err := g.store.Committee(evidence.CommitteeHash)
		if err != nil {
			continue
		}

		if err := evidence.Verify(chain.StandardVerifier{}, g.genesis.NetworkID(), committee); err != nil {
			g.reportUpstreamError(u, trust.MarkUnverifiable(err))
			return
		}
		if err := g.store.PutEvidence(evidence); err != nil {
			g.storeWarning.Do(func() { g.logger.Error("cannot store evidence", "error", err) })
		}
	}
}

// listActiveCommittees returns the active committee and its stored predecessors. The store also holds
// pending committees, and clients reject a list with evidence against one of those.
func (g *gateway) listActiveCommittees() map[chain.Hash]bool {
	hasBeenActive := map[chain.Hash]bool{}
	for hash := g.store.LatestHeader().NextCommitteeHash; ; {
		committee, err := g.store.Committee(hash)
		if err != nil {
			return hasBeenActive
		}
		hasBeenActive[hash] = true
		hash = committee.PreviousHash
	}
}

// describeNode relays, while a round is overdue, the connections of the upstream that has the most.
func (g *gateway) describeNode() api.Description {
	description := api.Description{Release: version.GetRelease()}
	latest := g.store.LatestHeader()
	overdue := g.now().Sub(time.UnixMilli(g.genesis.SampleTimeMs(latest.Round + 1)))
	best := cmp.Or(g.findBestReport(latest.NextCommitteeHash, min(overdue, maxRecentAge)),
		g.findBestReport(latest.NextCommitteeHash, min(overdue, maxRelayedAge)))
	committee, err := g.store.Committee(latest.NextCommitteeHash)
	if overdue < overdueDelay || best == nil || err != nil || len(best.Members) != len(committee.Members) {
		return description
	}

	description.PeersAge = best.getConnectionsAge()
	description.Peers = make(map[chain.MemberKey]api.Peer, len(best.Members))
	for index, member := range best.Members {
		isConnected := member.Connection == schema.ConnectionConnected || member.Connection == schema.ConnectionSelf
		description.Peers[committee.Members[index].PublicKey] = api.Peer{IsConnected: isConnected, LastAnswerMs: member.LastAnswerMs}
	}
	return description
}

// findBestReport returns the report on the given committee with the most connected weight, or nil.
func (g *gateway) findBestReport(committeeHash chain.Hash, maxAge time.Duration) *statusReport {
	var best *statusReport
	for _, u := range g.upstreams {
		report := u.report.Load()
		isCurrent := report != nil && report.CommitteeHash == committeeHash &&
			time.Since(report.receivedAt) < maxRecentAge && report.getConnectionsAge() < maxAge
		if isCurrent && report.ConnectedWeight > 0 && (best == nil || report.ConnectedWeight > best.ConnectedWeight) {
			best = report
		}
	}
	return best
}

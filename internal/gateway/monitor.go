package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/api"
	"github.com/pico-markets/oracle/internal/ctxtime"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/version"
)

const (
	// An upstream is inspected every monitorInterval, and after a failure, but at most every minMonitorInterval.
	monitorInterval    = 10 * time.Second
	minMonitorInterval = time.Second
	// overdueDelay after its sample time, a round is overdue.
	overdueDelay = 3 * time.Second
	// maxForkClaims and maxForkListBytes bound the work that an upstream causes by claiming forks.
	maxForkClaims    = 16
	maxForkListBytes = 1 << 20
)

// statusReport is an upstream's unverified status.
type statusReport struct {
	*client.Status
	receivedAt time.Time
}

// monitorUpstream collects what no stream carries: forks, evidence, and who is connected.
func (g *gateway) monitorUpstream(ctx context.Context, u *upstream) {
	for ctxtime.Sleep(ctx, minMonitorInterval) {
		// The client reports its failures.
		if status, err := u.getClient().GetStatus(ctx); err == nil {
			u.report.Store(&statusReport{status, time.Now()})
			g.searchFork(ctx, u, status)
			g.collectEvidence(ctx, u)
		}
		select {
		case <-ctx.Done():
		case <-u.failed:
		case <-time.After(monitorInterval - minMonitorInterval):
		}
	}
}

// searchFork compares the newest round that both chains cover. That also finds a branch that is
// behind, which a stream never shows. If another committee signed the upstream's round, bisection
// finds an earlier one that a committee of the stored chain signed.
func (g *gateway) searchFork(ctx context.Context, u *upstream, status *client.Status) {
	if status.ForkRound != 0 {
		g.importForks(ctx, u)
	}
	low, high := g.store.FirstRound(), min(status.LatestRound, g.store.LatestHeader().Round)
	for number := high; low <= high && len(g.store.Forks()) == 0; number = low + (high-low)/2 {
		round, err := u.fetchUnverifiedRound(ctx, number)
		if err == nil {
			err = g.store.RecordFork(round)
		}
		switch {
		case errors.Is(err, store.ErrConflict):
			high = number - 1
		case err == nil || round == nil && number < high:
			// The chains agree up to here, or the upstream starts at a later checkpoint.
			low = number + 1
		default:
			return
		}
	}
}

// importForks passes an upstream's alarm on, because that upstream no longer streams either branch.
func (g *gateway) importForks(ctx context.Context, u *upstream) {
	var list schema.ForkList
	err := u.fetchUnverified(ctx, "/v1/forks", func(body io.Reader) error {
		return json.NewDecoder(io.LimitReader(body, maxForkListBytes)).Decode(&list)
	})
	if err != nil {
		return
	}
	for _, fork := range list.Forks[:min(len(list.Forks), maxForkClaims)] {
		g.recordFork(fork.Stored, fork.Conflicting)
	}
}

// recordFork ignores the result: the store logs a fork, and anything else proves nothing.
func (g *gateway) recordFork(headers ...chain.CertifiedHeader) {
	for _, header := range headers {
		_ = g.store.RecordFork(&chain.Round{Header: header.Header, Certificate: header.Certificate})
	}
}

// fetchUnverifiedRound returns the upstream's first round from number on.
func (u *upstream) fetchUnverifiedRound(ctx context.Context, number uint64) (round *chain.Round, err error) {
	err = u.fetchUnverified(ctx, fmt.Sprint("/v1/rounds?format=binary&limit=1&from=", number), func(body io.Reader) error {
		var payload bytes.Buffer
		if err = schema.ReadFrame(body, &payload, schema.FrameRound, schema.MaxRoundBytes); err == nil {
			round, err = chain.DecodeRound(payload.Bytes())
		}
		return err
	})
	return round, err
}

func (g *gateway) collectEvidence(ctx context.Context, u *upstream) {
	list, _ := u.getClient().GetEvidence(ctx, func(evidence *chain.Evidence) bool {
		// Clients need the committee from this gateway to verify the evidence.
		_, err := g.store.Committee(evidence.CommitteeHash)
		return err == nil && g.store.NeedsEvidence(evidence)
	})
	for _, evidence := range list {
		if err := g.store.PutEvidence(evidence); err != nil {
			g.storeWarning.Do(func() { g.logger.Error("cannot store evidence", "error", err) })
		}
	}
}

// describeNode relays, while a round is overdue, the connections of the upstream that has the most.
func (g *gateway) describeNode() api.Description {
	description, latest := api.Description{Release: version.GetRelease()}, g.store.LatestHeader()
	overdue := g.now().Sub(time.UnixMilli(g.genesis.SampleTimeMs(latest.Round + 1)))
	var best *statusReport
	for _, u := range g.upstreams {
		report := u.report.Load()
		isCurrent := report != nil && report.CommitteeHash == latest.NextCommitteeHash && time.Since(report.receivedAt) < min(overdue, 2*monitorInterval)
		if isCurrent && report.ConnectedWeight > 0 && (best == nil || report.ConnectedWeight > best.ConnectedWeight) {
			best = report
		}
	}
	committee, err := g.store.Committee(latest.NextCommitteeHash)
	if overdue < overdueDelay || best == nil || err != nil || len(best.Members) != len(committee.Members) {
		return description
	}
	description.Peers = make(map[chain.MemberKey]api.Peer, len(best.Members))
	for index, member := range best.Members {
		isConnected := member.Connection == schema.ConnectionConnected || member.Connection == schema.ConnectionSelf
		description.Peers[committee.Members[index].PublicKey] = api.Peer{IsConnected: isConnected, LastAnswerMs: member.LastAnswerMs}
	}
	return description
}

package gateway

import (
	"context"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/ctxtime"
)

const (
	// evidenceCycle is the time within which every upstream is asked for evidence.
	evidenceCycle   = 10 * time.Second
	repairBatchSize = 256
)

// collectEvidence asks the upstreams in turn, because each holds different evidence.
func (g *gateway) collectEvidence(ctx context.Context) {
	isNeeded := func(evidence *chain.Evidence) bool {
		// Clients need the committee from this gateway to verify the evidence.
		_, err := g.store.Committee(evidence.CommitteeHash)
		return err == nil && g.store.NeedsEvidence(evidence)
	}
	for index, interval := 0, retryInterval; ctxtime.Sleep(ctx, interval); index = (index + 1) % len(g.upstreams) {
		interval = evidenceCycle / time.Duration(len(g.upstreams))
		list, _ := g.upstreams[index].client.GetEvidence(ctx, isNeeded) // The client reports its failures.
		for _, evidence := range list {
			if err := g.store.PutEvidence(evidence); err != nil {
				g.logger.Error("cannot store evidence", "error", err)
			}
		}
	}
}

// repairHistory refetches what reads and the scrub have found damaged.
func (g *gateway) repairHistory(ctx context.Context) {
	for interval := retryInterval; ctxtime.Sleep(ctx, interval); {
		interval = retryInterval
		for _, height := range g.store.DamagedHeights() {
			if err := g.repairFrom(ctx, height); err == nil {
				interval = 0
			} else if ctx.Err() == nil {
				g.repairWarning.Do(func() { g.logger.Warn("cannot repair damaged history, retrying", "height", height, "error", err) })
			}
		}
		for _, height := range g.store.TakeDamagedTranscripts() {
			g.backfillRange(ctx, height, height)
		}
	}
}

func (g *gateway) repairFrom(ctx context.Context, height uint64) error {
	firstRound := g.store.FirstRound()
	if height > g.store.FirstHeight() {
		parent, err := g.store.RoundAtHeight(height - 2)
		if err != nil {
			return err
		}
		firstRound = parent.Header.Round + 1
	}
	snapshots, err := g.anyUpstream.GetRounds(ctx, firstRound, repairBatchSize)
	if err != nil {
		return err
	}
	rounds := extractRounds(snapshots)
	committees, err := g.fetchMissingCommittees(ctx, g.anyUpstream, rounds)
	if err != nil {
		return err
	}
	return g.store.Repair(rounds, committees...)
}

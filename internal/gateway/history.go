package gateway

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/ingest"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// transcriptGracePeriod is how long after a round a request waits for its transcript.
	transcriptGracePeriod  = 4 * time.Second
	transcriptPollInterval = 5 * time.Millisecond
	// transcriptBatchSize bounds the transcripts in memory.
	transcriptBatchSize = 16
	backfillWindowSize  = 256
	// fullScanInterval separates the searches for transcripts that were deleted from the disk.
	fullScanInterval = 6 * time.Hour
	// After fetchTimingLifetime, a slow upstream regains its rank.
	fetchTimingLifetime = 10 * time.Minute
	// noHedging is the hedgeDelay for calls that must not overlap.
	noHedging time.Duration = math.MaxInt64
)

type fetchTiming struct {
	duration time.Duration
	endedAt  time.Time
}

// fetchFromUpstreams is the one path to history. It calls fetch for one upstream after another, as
// ingest.FetchHedged does, until that succeeds.
func (g *gateway) fetchFromUpstreams(ctx context.Context, hedgeDelay time.Duration, fetch func(context.Context, *upstream) error) error {
	return ingest.FetchHedged(ctx, g.rankUpstreams(), hedgeDelay, func(ctx context.Context, u *upstream) error {
		startedAt := time.Now()
		err := fetch(ctx, u)
		u.lastFetch.Store(&fetchTiming{time.Since(startedAt), time.Now()})
		return err
	})
}

// rankUpstreams starts with the upstream that delivered the newest round, because it is known to be running.
// Those whose last fetch was slow follow all others, by whole seconds, and then the unreachable ones.
func (g *gateway) rankUpstreams() []*upstream {
	ranks := map[*upstream]time.Duration{}
	for _, u := range g.upstreams {
		if last := u.lastFetch.Load(); last != nil && time.Since(last.endedAt) < fetchTimingLifetime {
			ranks[u] = last.duration.Truncate(time.Second)
		}
		if u.isUnreachable.Load() {
			ranks[u] = math.MaxInt64
		}
	}
	firstIndex := max(0, slices.Index(g.upstreams, g.lastDelivery.Load().upstream))
	ranked := slices.Concat(g.upstreams[firstIndex:], g.upstreams[:firstIndex])
	slices.SortStableFunc(ranked, func(a, b *upstream) int { return cmp.Compare(ranks[a], ranks[b]) })
	return ranked
}

// awaitTranscript waits for a transcript that is probably on its way.
func (g *gateway) awaitTranscript(ctx context.Context, round uint64) {
	deadline, latest := g.lastDelivery.Load().storedAt.Add(transcriptGracePeriod), g.store.LatestHeader().Round
	for round <= latest && round+bulkRoundCount > latest && !g.store.HasTranscript(round) && time.Now().Before(deadline) {
		if !ctxtime.Sleep(ctx, transcriptPollInterval) {
			return
		}
	}
}

// followTranscripts fetches the transcripts of the newest rounds as they arrive. It runs beside
// fillHistory, so that a long backfill does not delay an audit of a new round.
func (g *gateway) followTranscripts(ctx context.Context) {
	runWithRetries(ctx, g.store.Changed, func() bool {
		g.waitForCatchUp(ctx)
		latestHeight := g.store.LatestHeight()
		return len(g.fetchTranscripts(ctx, g.findMissingTranscripts(subtractRounds(latestHeight+2, bulkRoundCount), latestHeight))) == 0
	})
}

// fillHistory repairs damaged rounds and fetches older transcripts, after a start, a catch-up or damage.
func (g *gateway) fillHistory(ctx context.Context) {
	go g.forwardDamage(ctx)
	// Every retained round below nextHeight has its transcript.
	var nextHeight uint64
	fullScanAt := time.Now().Add(fullScanInterval)
	runWithRetries(ctx, func() <-chan struct{} { return g.historyChanged }, func() bool {
		g.waitForCatchUp(ctx)
		if time.Now().After(fullScanAt) {
			nextHeight, fullScanAt = 0, time.Now().Add(fullScanInterval)
		}
		nextHeight = slices.Min(append(g.store.TakeDamagedTranscripts(), nextHeight))
		// A damaged round hides whether it has a transcript, so its repair also restarts the search there.
		nextHeight = slices.Min(append(g.store.DamagedHeights(), nextHeight))
		isRepaired, latestHeight := g.repairRounds(ctx), g.store.LatestHeight()
		nextHeight = g.backfillTranscripts(ctx, max(nextHeight, g.store.FirstHeight()), latestHeight)
		return isRepaired && nextHeight > latestHeight
	})
}

func (g *gateway) forwardDamage(ctx context.Context) {
	for {
		select {
		case <-g.store.DamageFound():
			g.historyChanged.Notify()
		case <-ctx.Done():
			return
		}
	}
}

// waitForCatchUp gives rounds priority over transcripts.
func (g *gateway) waitForCatchUp(ctx context.Context) {
	for wait := g.getLeaseWait(nil); wait > 0 && ctxtime.Sleep(ctx, wait); {
		wait = g.getLeaseWait(nil)
	}
}

// backfillTranscripts works in windows, newest first. After a window of which no upstream has
// anything, usually because they have pruned it, it asks for two transcripts of each window that
// lacks all, until one arrives. It returns the lowest height that is still missing, or the one after highHeight.
func (g *gateway) backfillTranscripts(ctx context.Context, lowHeight, highHeight uint64) uint64 {
	missingHeight, storedCount, isProbing := highHeight+2, 0, false
	for ; highHeight >= lowHeight && ctx.Err() == nil; highHeight = subtractRounds(highHeight, backfillWindowSize) {
		missing := g.findMissingTranscripts(max(lowHeight, subtractRounds(highHeight+2, backfillWindowSize)), highHeight)
		if len(missing) == 0 {
			continue
		}
		remaining := missing
		if !isProbing || len(missing) < backfillWindowSize || g.probeTranscripts(ctx, missing) {
			remaining = g.fetchTranscripts(ctx, missing)
			// A backfill can take hours, and damage makes reads fail.
			g.repairRounds(ctx)
		}
		if len(remaining) > 0 {
			missingHeight = remaining[0].Height
		}
		storedCount, isProbing = storedCount+len(missing)-len(remaining), len(remaining) == len(missing)
	}
	if storedCount > 0 {
		g.logger.Info("backfilled transcripts", "count", storedCount)
	}
	return missingHeight
}

// probeTranscripts reports whether an upstream has the newest of missing, or a random one. The newest may exist nowhere.
func (g *gateway) probeTranscripts(ctx context.Context, missing []*chain.Header) bool {
	probes := []*chain.Header{missing[rand.N(len(missing)-1)], missing[len(missing)-1]}
	return len(g.fetchTranscripts(ctx, probes)) < len(probes)
}

// findMissingTranscripts returns, in increasing order, the readable headers that lack a transcript within retention.
func (g *gateway) findMissingTranscripts(lowHeight, highHeight uint64) (headers []*chain.Header) {
	for height := max(lowHeight, g.getFirstTranscriptHeight()); height <= highHeight; height += 2 {
		round, err := g.store.RoundAtHeight(height)
		if err == nil && round.Header.Round >= g.store.FirstRetainedRound() && !g.store.HasTranscript(round.Header.Round) {
			headers = append(headers, new(round.Header))
		}
	}
	return headers
}

// getFirstTranscriptHeight excludes the checkpoint's own round, whose audit would need a parent that the store lacks.
func (g *gateway) getFirstTranscriptHeight() uint64 {
	height := g.store.FirstHeight()
	if height > 2 && g.checkpoint != nil && height == g.checkpoint.Header.Height {
		return height + 2
	}
	return height
}

// fetchTranscripts returns the headers whose transcripts it could not store. The client verifies
// transcripts and reports its failures.
func (g *gateway) fetchTranscripts(ctx context.Context, headers []*chain.Header) (remaining []*chain.Header) {
	for batch := range slices.Chunk(headers, transcriptBatchSize) {
		_ = g.fetchFromUpstreams(ctx, noHedging, func(ctx context.Context, u *upstream) error {
			transcripts, err := u.getClient().GetTranscripts(ctx, batch)
			var missing []*chain.Header
			for index, transcript := range transcripts {
				if transcript == nil || !g.storeTranscript(transcript) {
					missing = append(missing, batch[index])
				}
			}
			batch = missing
			return err
		})
		remaining = append(remaining, batch...)
	}
	return remaining
}

// storeTranscript keeps a transcript that the other task has stored meanwhile.
func (g *gateway) storeTranscript(transcript *chain.Transcript) (isStored bool) {
	g.transcriptMutex.Lock()
	defer g.transcriptMutex.Unlock()
	if g.store.HasTranscript(transcript.Seal.Round) {
		return true
	}
	if err := g.store.PutTranscript(transcript); err != nil {
		g.storeWarning.Do(func() { g.logger.Error("cannot store a transcript", "error", err) })
		return false
	}
	g.metrics.transcripts.Inc()
	return true
}

// repairRounds refetches what reads and the scrub have found damaged.
func (g *gateway) repairRounds(ctx context.Context) (isComplete bool) {
	for previous := []uint64(nil); ; {
		heights := g.store.DamagedHeights()
		if len(heights) == 0 || slices.Equal(heights, previous) {
			return len(heights) == 0
		}
		for _, height := range slices.Backward(heights) {
			err := g.fetchFromUpstreams(ctx, ingest.GetRepairHedgeDelay(g.store, height), func(ctx context.Context, u *upstream) error {
				return ingest.RepairRun(ctx, u.source, u.getClient(), g.store, height)
			})
			if err != nil && ctx.Err() == nil {
				g.repairWarning.Do(func() { g.logger.Warn("cannot repair damaged history, retrying", "height", height, "error", err) })
			}
		}
		previous = heights
	}
}

// backfillHandovers returns once the store has every handover before its first round.
func (g *gateway) backfillHandovers(ctx context.Context) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	_ = g.store.WaitForHeight(ctx, 1) // It fails only when ctx ends.
	warning := rate.Sometimes{Interval: time.Hour}
	runWithRetries(ctx, func() <-chan struct{} { return nil }, func() bool {
		err := g.fetchFromUpstreams(ctx, noHedging, func(ctx context.Context, u *upstream) error {
			return ingest.FetchEarlierHandovers(ctx, u.source, u.getClient(), g.store, g.checkpoint)
		})
		if err == nil {
			stop()
		} else if ctx.Err() == nil {
			warning.Do(func() { g.logger.Warn("cannot fetch the handovers before the checkpoint, retrying", "error", err) })
		}
		return err == nil
	})
}

// subtractRounds returns the height roundCount published rounds below height, or 0.
func subtractRounds(height, roundCount uint64) uint64 { return height - min(height, 2*roundCount) }

package gateway

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/ctxtime"
)

const (
	// transcriptGracePeriod is how long after a round a request waits for its transcript.
	transcriptGracePeriod  = 4 * time.Second
	transcriptPollInterval = 5 * time.Millisecond
	// fastestUpstreamTimeout bounds the attempt at the upstream that delivered the round.
	fastestUpstreamTimeout  = 2 * time.Second
	minTranscriptRetryDelay = 20 * time.Millisecond
	maxTranscriptRetryDelay = 10 * time.Second

	// transcriptBatchSize bounds the transcripts in memory.
	transcriptBatchSize = 16
	backfillWindowSize  = 256
	// The newest recentRoundCount rounds are checked every recentBackfillInterval, and all every fullBackfillInterval.
	recentRoundCount       = 1024
	recentBackfillInterval = time.Minute
	fullBackfillInterval   = 6 * time.Hour

	noHeight uint64 = math.MaxUint64
)

// awaitTranscript waits for a transcript that is probably on its way.
func (g *gateway) awaitTranscript(ctx context.Context, round uint64) {
	deadline, latest := g.lastDelivery.Load().storedAt.Add(transcriptGracePeriod), g.store.LatestHeader().Round
	for round <= latest && round+bulkRoundCount > latest && !g.store.HasTranscript(round) && time.Now().Before(deadline) {
		if !ctxtime.Sleep(ctx, transcriptPollInterval) {
			return
		}
	}
}

// followTranscripts fetches the transcripts of the newest rounds as they arrive.
func (g *gateway) followTranscripts(ctx context.Context) {
	for retryDelay := minTranscriptRetryDelay; ctx.Err() == nil; {
		changed, latestHeight := g.store.Changed(), g.store.LatestHeight()
		missing := g.findMissingTranscripts(subtractRounds(latestHeight+2, bulkRoundCount), latestHeight)
		if fastest := g.lastDelivery.Load().upstream; fastest != nil && len(missing) > 0 {
			attemptCtx, cancel := context.WithTimeout(ctx, fastestUpstreamTimeout)
			if newest := len(missing) - 1; g.fetchTranscripts(attemptCtx, fastest.client, missing[newest:]) == 1 {
				missing = missing[:newest]
			}
			cancel()
		}
		var retry <-chan time.Time
		if g.fetchTranscripts(ctx, g.anyUpstream, missing) < len(missing) {
			retry = time.After(retryDelay)
		}
		select {
		case <-ctx.Done():
		case <-retry:
			retryDelay = min(2*retryDelay, maxTranscriptRetryDelay)
		case <-changed:
			retryDelay = minTranscriptRetryDelay
		}
		for g.getLeaseWait(nil) > 0 && ctxtime.Sleep(ctx, g.getLeaseWait(nil)) { //nolint:revive // Rounds come first during catch-up.
		}
	}
}

// backfillTranscripts fetches older transcripts after a start or a catch-up, and retries with
// exponential backoff, because an upstream may itself be backfilling. Periodic passes find the rest.
func (g *gateway) backfillTranscripts(ctx context.Context) {
	var nextRecentPass, nextFullPass, nextRetry time.Time
	// retryHeight is the lowest height whose transcript a pass has left missing.
	retryHeight, retryDelay := noHeight, retryInterval
	for previousHeight := uint64(0); ctxtime.Sleep(ctx, retryInterval); {
		if g.getLeaseWait(nil) > 0 {
			continue
		}
		lowHeight, latestHeight, now := noHeight, g.store.LatestHeight(), time.Now()
		if latestHeight >= previousHeight+2*bulkRoundCount {
			lowHeight, retryDelay, nextRetry = previousHeight, retryInterval, now.Add(retryInterval)
		}
		if now.After(nextRetry) && retryHeight != noHeight {
			retryDelay = min(2*retryDelay, fullBackfillInterval)
			lowHeight, retryHeight, nextRetry = min(lowHeight, retryHeight), noHeight, now.Add(retryDelay)
		}
		if now.After(nextRecentPass) {
			lowHeight, nextRecentPass = min(lowHeight, subtractRounds(latestHeight, recentRoundCount)), now.Add(recentBackfillInterval)
		}
		if now.After(nextFullPass) {
			lowHeight, nextFullPass = 0, now.Add(fullBackfillInterval)
		}
		retryHeight = min(retryHeight, g.backfillRange(ctx, max(lowHeight, g.store.FirstHeight()), latestHeight))
		previousHeight = latestHeight
	}
}

// backfillRange works in windows, newest first. After a window of which no upstream has anything,
// usually because they have pruned it, it asks for one transcript per window until one arrives.
// It returns a height at or below all that remain missing, or noHeight.
func (g *gateway) backfillRange(ctx context.Context, lowHeight, highHeight uint64) uint64 {
	missingHeight, totalCount, isProbing := noHeight, 0, false
	for ; highHeight >= lowHeight && ctx.Err() == nil; highHeight = subtractRounds(highHeight, backfillWindowSize) {
		missing := g.findMissingTranscripts(max(lowHeight, subtractRounds(highHeight+2, backfillWindowSize)), highHeight)
		if len(missing) == 0 {
			continue
		}
		storedCount := 0
		if !isProbing || g.fetchTranscripts(ctx, g.anyUpstream, missing[:1]) == 1 {
			storedCount = g.fetchTranscripts(ctx, g.anyUpstream, missing)
		}
		if storedCount < len(missing) {
			missingHeight = missing[0].Height
		}
		totalCount, isProbing = totalCount+storedCount, storedCount == 0
	}
	if totalCount > 0 {
		g.logger.Info("backfilled transcripts", "count", totalCount)
	}
	return missingHeight
}

// findMissingTranscripts returns, in increasing order, the readable headers that lack a transcript within retention.
func (g *gateway) findMissingTranscripts(lowHeight, highHeight uint64) (headers []*chain.Header) {
	for height := max(lowHeight, g.store.FirstHeight()); height <= highHeight; height += 2 {
		round, err := g.store.RoundAtHeight(height)
		if err == nil && round.Header.Round >= g.store.FirstRetainedRound() && !g.store.HasTranscript(round.Header.Round) {
			headers = append(headers, new(round.Header))
		}
	}
	return headers
}

// fetchTranscripts returns how many it stored. The client verifies them and reports its failures.
func (g *gateway) fetchTranscripts(ctx context.Context, source *client.Client, headers []*chain.Header) (storedCount int) {
	for batch := range slices.Chunk(headers, transcriptBatchSize) {
		transcripts, _ := source.GetTranscripts(ctx, batch)
		for _, transcript := range transcripts {
			if transcript == nil {
				continue
			}
			if err := g.store.PutTranscript(transcript); err != nil {
				g.logger.Error("cannot store a transcript", "error", err)
				return storedCount
			}
			storedCount++
			g.metrics.transcripts.Inc()
		}
	}
	return storedCount
}

// subtractRounds returns the height roundCount published rounds below height, or 0.
func subtractRounds(height, roundCount uint64) uint64 { return height - min(height, 2*roundCount) }

package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// transcriptGracePeriod is how long after a round a request waits for its transcript.
	transcriptGracePeriod  = 4 * time.Second
	transcriptPollInterval = 5 * time.Millisecond
	// transcriptBatchSize bounds the transcripts in memory.
	transcriptBatchSize = 16
	backfillWindowSize  = 256
	// backfillCheckInterval exceeds the time of a page of rounds.
	backfillCheckInterval = time.Second
	// scanInterval separates the searches of new rounds for transcripts that followTranscripts has given up.
	scanInterval = time.Minute
	// fullScanInterval separates the searches for transcripts that were deleted from the disk.
	fullScanInterval = 6 * time.Hour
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

// followTranscripts fetches the transcripts of the newest rounds as they arrive. It runs beside
// fillTranscripts, so that a long backfill does not delay an audit of a new round. It wakes that task after a truncation,
// and after a catch-up whose transcripts it does not store itself.
func (g *gateway) followTranscripts(ctx context.Context) {
	var previousHeight, previousRevision uint64
	historysync.RunWithRetries(ctx, g.store.Changed, func() bool {
		g.waitForCatchUp(ctx)
		revision, latestHeight := g.store.GetRevision(), g.store.LatestHeight()
		lowHeight, isCatchUp := subtractRounds(latestHeight+2, bulkRoundCount), latestHeight > previousHeight+2
		if revision != previousRevision {
			g.observeHistoryChange()
		} else if lowHeight > previousHeight+2 {
			g.historyChanged.Notify()
		}
		previousHeight, previousRevision = latestHeight, revision
		isComplete := len(g.fetchTranscripts(ctx, g.findMissingTranscripts(lowHeight, latestHeight))) == 0
		if isCatchUp && !isComplete {
			g.historyChanged.Notify()
		}
		return isComplete
	})
}

// observeHistoryChange makes fillTranscripts search all rounds again. A missing or damaged round hides whether it has a transcript.
func (g *gateway) observeHistoryChange() {
	g.hasNewHistory.Store(true)
	g.historyChanged.Notify()
}

// fillTranscripts fetches older transcripts, after a start, a catch-up, a backfill or damage. A wakeup searches only the new rounds.
func (g *gateway) fillTranscripts(ctx context.Context) {
	// Every readable, retained round below nextHeight has its transcript, or is in missing.
	var nextHeight uint64
	var missing missingTranscripts
	fetch := func(run heightRange) []heightRange { return g.backfillTranscripts(ctx, run) }
	for fullScanAt := time.Now().Add(fullScanInterval); ctx.Err() == nil; {
		g.waitForCatchUp(ctx)
		g.waitForRoundBackfill(ctx)
		if g.hasNewHistory.Swap(false) || time.Now().After(fullScanAt) {
			nextHeight, missing, fullScanAt = 0, missingTranscripts{}, time.Now().Add(fullScanInterval)
		}
		for _, height := range g.store.TakeDamagedTranscripts() {
			missing.addRanges(0, []heightRange{{height, height}}, 0)
		}
		startedAt, latestHeight := time.Now(), g.store.LatestHeight()
		missing.addRanges(0, fetch(heightRange{nextHeight, latestHeight}), time.Since(startedAt))
		nextHeight = latestHeight + 2
		missing.retryDueRanges(fetch)
		select {
		case <-ctx.Done():
		case <-g.historyChanged:
		case <-time.After(missing.computeDelay(scanInterval)):
		}
	}
}

// waitForCatchUp gives rounds priority over transcripts.
func (g *gateway) waitForCatchUp(ctx context.Context) {
	for wait := g.getLeaseWait(nil); wait > 0 && ctxtime.Sleep(ctx, wait); {
		wait = g.getLeaseWait(nil)
	}
}

// waitForRoundBackfill returns once the gaps that jumps have left are filled, or stop shrinking.
func (g *gateway) waitForRoundBackfill(ctx context.Context) {
	for previous := []store.Gap(nil); ; {
		gaps := slices.DeleteFunc(g.store.ListGaps(), func(gap store.Gap) bool {
			return gap.IsDamaged || gap.LastHeight < g.store.FirstHeight()
		})
		if len(gaps) == 0 || slices.Equal(gaps, previous) || !ctxtime.Sleep(ctx, backfillCheckInterval) {
			return
		}
		previous = gaps
	}
}

// backfillTranscripts works in windows, newest first. After a window of which no upstream has
// anything, usually because they have pruned it, it asks for two transcripts of each window that
// lacks all, until one arrives. It returns the range of each window in which some are still missing.
func (g *gateway) backfillTranscripts(ctx context.Context, run heightRange) (incomplete []heightRange) {
	lowHeight, highHeight, storedCount, isProbing := max(run.low, g.getFirstTranscriptHeight()), run.high, 0, false
	for ; highHeight >= lowHeight && ctx.Err() == nil; highHeight = subtractRounds(highHeight, backfillWindowSize) {
		missing := g.findMissingTranscripts(max(lowHeight, subtractRounds(highHeight+2, backfillWindowSize)), highHeight)
		if len(missing) == 0 {
			continue
		}
		remaining := missing
		if !isProbing || len(missing) < backfillWindowSize || g.probeTranscripts(ctx, missing) {
			remaining = g.fetchTranscripts(ctx, missing)
		}
		if len(remaining) > 0 {
			incomplete = append(incomplete, heightRange{remaining[0].Height, remaining[len(remaining)-1].Height})
		}
		storedCount, isProbing = storedCount+len(missing)-len(remaining), len(remaining) == len(missing)
	}
	if storedCount > 0 {
		g.logger.Info("backfilled transcripts", "count", storedCount)
	}
	return incomplete
}

// probeTranscripts reports whether an upstream has the newest of missing, or a random one. The newest may exist nowhere.
func (g *gateway) probeTranscripts(ctx context.Context, missing []*chain.Header) bool {
	probes := []*chain.Header{missing[rand.N(len(missing)-1)], missing[len(missing)-1]}
	return len(g.fetchTranscripts(ctx, probes)) < len(probes)
}

// findMissingTranscripts returns, in increasing order, the readable headers that lack a transcript within retention.
func (g *gateway) findMissingTranscripts(lowHeight, highHeight uint64) (headers []*chain.Header) {
	for height := max(lowHeight, g.getFirstTranscriptHeight()); height <= highHeight; height += 2 {
		round, err := g.store.HeaderAtHeight(height)
		if err == nil && round.IsCertified() && round.Header.Round >= g.store.FirstRetainedRound() &&
			!g.store.HasTranscript(round.Header.Round) {
			headers = append(headers, new(round.Header))
		}
	}
	return headers
}

// getFirstTranscriptHeight excludes rounds past their retention, and the checkpoint's own, whose audit would need its parent.
func (g *gateway) getFirstTranscriptHeight() uint64 {
	height := g.store.FirstHeight()
	if height > 2 && height == g.root.Checkpoint.Header.Height {
		height += 2
	}
	if retained, err := g.store.RoundAtOrAfter(g.store.FirstRetainedRound()); err == nil {
		return max(height, retained.Header.Height)
	}
	return height
}

// fetchTranscripts returns the headers whose transcripts it could not store.
func (g *gateway) fetchTranscripts(ctx context.Context, headers []*chain.Header) []*chain.Header {
	for batch := range slices.Chunk(headers, transcriptBatchSize) {
		// The ranking reports each failure.
		_ = g.transcriptRanking.FetchFromAny(ctx, g.upstreams, func(ctx context.Context, u *upstream) (int, error) {
			return len(batch), g.fetchBatch(ctx, u, batch)
		})
	}
	return g.dropStoredTranscripts(headers)
}

func (g *gateway) dropStoredTranscripts(headers []*chain.Header) []*chain.Header {
	return slices.DeleteFunc(slices.Clone(headers), func(header *chain.Header) bool { return g.store.HasTranscript(header.Round) })
}

// fetchBatch stores the transcripts that u has for batch, with one request for each run of consecutive rounds.
// It fails unless all are stored.
func (g *gateway) fetchBatch(ctx context.Context, u *upstream, batch []*chain.Header) error {
	for missing := g.dropStoredTranscripts(batch); len(missing) > 0; {
		count := 1
		for count < len(missing) && missing[count].PreviousRound == missing[count-1].Round {
			count++
		}
		err := g.fetchRun(ctx, u, missing[:count])
		if refusal, ok := errors.AsType[*schema.Error](err); ok && refusal.Code == schema.CodePruned {
			missing = slices.DeleteFunc(missing[1:], func(header *chain.Header) bool { return header.Round < refusal.NextRound })
			continue
		} else if err != nil {
			return err
		}
		missing = missing[count:]
	}
	if missing := g.dropStoredTranscripts(batch); len(missing) > 0 {
		return fmt.Errorf("the transcript of round %d is %w or was never received", missing[0].Round, trust.ErrPruned)
	}
	return nil
}

// fetchRun verifies and stores the transcripts that u has for the consecutive headers.
func (g *gateway) fetchRun(ctx context.Context, u *upstream, headers []*chain.Header) error {
	path := apiclient.FormatRangePath(headers[0].Round, len(headers)) + "&transcripts=true"
	var verifications sync.WaitGroup
	failures := make([]error, len(headers))
	err := u.Get(ctx, path, func(response *http.Response) error {
		frames := apiclient.NewFrameReader(response.Body)
		for index, header := range headers {
			committee, err := g.store.Committee(header.CommitteeHash)
			if err != nil {
				return err
			}
			// A range ends at the upstream's newest round, and another upstream may have delivered a later one.
			if _, err := frames.ReadRound(); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			transcript, err := frames.ReadTranscript(committee)
			if err != nil {
				return err
			}
			if transcript != nil {
				verifications.Go(func() {
					if failures[index] = trust.MarkUnverifiable(transcript.Verify(header, committee)); failures[index] == nil {
						g.storeTranscript(transcript)
					}
				})
			}
		}
		frames.WaitForEnd()
		return nil
	})
	verifications.Wait()
	return errors.Join(append(failures, err)...)
}

// storeTranscript keeps a transcript that another fetch has stored meanwhile.
func (g *gateway) storeTranscript(transcript *chain.Transcript) {
	g.transcriptMutex.Lock()
	defer g.transcriptMutex.Unlock()
	if g.store.HasTranscript(transcript.Seal.Round) {
		return
	}
	if err := g.store.PutTranscript(transcript); err != nil {
		g.storeWarning.Do(func() { g.logger.Error("cannot store a transcript", "error", err) })
		return
	}
	g.metrics.transcripts.Inc()
}

// subtractRounds returns the height roundCount published rounds below height, or 0.
func subtractRounds(height, roundCount uint64) uint64 { return height - min(height, 2*roundCount) }

package engine

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
)

// maxCatchUpWait bounds the time for which the reads of skipped rounds delay one round. They then continue in the background.
const maxCatchUpWait = time.Second

// lastBound is a pair's newest upper bound up to round.
type lastBound struct {
	round uint64
	upper float64
}

// boundTracker follows each pair that has had an upper bound since the engine's start.
type boundTracker struct {
	oracle *client.Client
	bounds map[string]lastBound
	// reads holds the running read of each pair, which sends how far it has come.
	reads map[string]chan lastBound
	// The engine has seen every round after lastMissedRound, up to lastRound.
	lastMissedRound, lastRound uint64
	// hasTimedOut is true if the wait in lastRound has timed out.
	hasTimedOut bool
}

func newBoundTracker(oracle *client.Client) *boundTracker {
	return &boundTracker{oracle: oracle, bounds: map[string]lastBound{}, reads: map[string]chan lastBound{}}
}

// updateBounds returns Round.LastUpperBounds. A pair without an upper bound in round may have had one in a round
// that the engine has skipped, so it reads those.
func (t *boundTracker) updateBounds(ctx context.Context, round Round, previousRound uint64) map[string]float64 {
	// A wait that has timed out may have caused the gap. Another would cause the next one, and no read would ever be current.
	mayWait := previousRound > t.lastRound && !t.hasTimedOut
	if previousRound > t.lastRound {
		t.lastMissedRound = previousRound
	}
	t.lastRound = round.Number
	for index, quote := range round.Quotes {
		if quote.Upper > 0 {
			t.bounds[round.Pairs[index]] = lastBound{round.Number, quote.Upper}
		}
	}
	t.collectReads(nil)
	for pair, last := range t.bounds {
		if lastMissedRound := t.lastMissedRound; last.round < lastMissedRound && t.reads[pair] == nil {
			read := make(chan lastBound, 1)
			t.reads[pair] = read
			go func() { read <- readSkippedRounds(ctx, t.oracle, pair, last, lastMissedRound) }()
		}
	}
	if t.hasTimedOut = false; mayWait {
		waitCtx, cancel := context.WithTimeout(ctx, maxCatchUpWait)
		defer cancel()
		t.collectReads(waitCtx.Done())
		t.hasTimedOut = waitCtx.Err() != nil
	}

	uppers := make(map[string]float64, len(t.bounds))
	for pair, last := range t.bounds {
		if uppers[pair] = math.Inf(1); last.round >= t.lastMissedRound {
			t.bounds[pair], uppers[pair] = lastBound{round.Number, last.upper}, last.upper
		}
	}
	return uppers
}

// collectReads takes the results of the reads that have ended. If timeout is not nil, it waits for the others until that is closed.
func (t *boundTracker) collectReads(timeout <-chan struct{}) {
	for pair, read := range t.reads {
		if timeout == nil && len(read) == 0 {
			continue
		}
		select {
		case last := <-read:
			if delete(t.reads, pair); last.round > t.bounds[pair].round {
				t.bounds[pair] = last
			}
		case <-timeout:
			timeout = nil
		}
	}
}

// readSkippedRounds advances last towards lastRound, until a read fails.
func readSkippedRounds(ctx context.Context, oracle *client.Client, pair string, last lastBound, lastRound uint64) lastBound {
	for entry, err := range oracle.ReadPriceHistoryByRound(ctx, pair, last.round+1, lastRound) {
		if err == nil {
			last = lastBound{entry.Round, cmp.Or(getUpperBound(entry), last.upper)}
		}
	}
	return last
}

// getUpperBound is Quote.Upper for an entry of a pair's history.
func getUpperBound(entry client.HistoryEntry) float64 {
	var bounds client.Bounds
	if noPrice, isListed := errors.AsType[*client.NoPriceError](entry.Reason); isListed {
		bounds = noPrice.Bounds
	} else if entry.Price != nil {
		if bounds = entry.Price.Bounds; bounds.Estimate.IsZero() {
			return entry.Price.Value.Float64() * format1Tolerance
		}
	}
	if age := bounds.EvidenceAge; !age.IsKnown || age.Duration > chain.MaxFirmEvidenceAge {
		return 0
	}
	return bounds.UpperBound.Float64()
}

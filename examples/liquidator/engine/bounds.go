package engine

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
)

const (
	// maxCatchUpTime bounds the time for which the reads of skipped rounds delay one round. They continue in the next one.
	maxCatchUpTime = time.Second
	// catchUpPageRounds is small enough for a page to arrive within maxCatchUpTime.
	catchUpPageRounds = 100
)

// lastBound is a pair's newest upper bound up to round.
type lastBound struct {
	round uint64
	upper float64
}

// boundTracker holds each pair that has had an upper bound since the engine's start.
type boundTracker map[string]*lastBound

// updateBounds returns Round.LastUpperBounds. A pair without an upper bound in round may have had one in a round
// that the engine has skipped, so it reads those up to previousRound.
func (t boundTracker) updateBounds(ctx context.Context, oracle *client.Client, round Round, previousRound uint64) map[string]float64 {
	for index, quote := range round.Quotes {
		if quote.Upper > 0 {
			t[round.Pairs[index]] = &lastBound{round.Number, quote.Upper}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, maxCatchUpTime)
	defer cancel()
	var reads sync.WaitGroup
	for pair, last := range t {
		if last.round < previousRound {
			reads.Go(func() { last.readSkippedRounds(ctx, oracle, pair, previousRound) })
		}
	}
	reads.Wait()

	uppers := make(map[string]float64, len(t))
	for pair, last := range t {
		if uppers[pair] = math.Inf(1); last.round >= previousRound {
			last.round, uppers[pair] = round.Number, last.upper
		}
	}
	return uppers
}

// readSkippedRounds advances b towards lastRound, until a read fails.
func (b *lastBound) readSkippedRounds(ctx context.Context, oracle *client.Client, pair string, lastRound uint64) {
	for b.round < lastRound {
		entries, err := oracle.GetPriceHistory(ctx, pair, b.round+1, int(min(lastRound-b.round, catchUpPageRounds)))
		if err != nil {
			return
		}
		for _, entry := range entries {
			b.round, b.upper = entry.Round, cmp.Or(getUpperBound(entry), b.upper)
		}
	}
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

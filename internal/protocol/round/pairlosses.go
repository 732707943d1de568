package round

import (
	"maps"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// PairLossHistory lists the recent rounds in which a minority of the pairs needed the uncounted members. Unlike an exclusion, that
// also happens within budget, to a pair that some honest members abstain on. So WaitQuota bounds the resulting wait.
type PairLossHistory struct {
	// delays holds, by price height, how late the entries of those rounds arrived.
	delays map[uint64]time.Duration
	// latestDelay is that value for latestHeight, which may be unpublished.
	latestHeight uint64
	latestDelay  time.Duration
}

// ObserveRound takes in the next published round, which committee certified. transcript may be nil.
// Only the responsive members count, because no wait brings in the report of another.
func (h *PairLossHistory) ObserveRound(header *chain.Header, committee *chain.Committee, transcript *chain.Transcript,
	responsive chain.Bitmap,
) {
	maps.DeleteFunc(h.delays, func(height uint64, _ time.Duration) bool { return height+ExclusionHeights <= header.Height })

	uncountedWeight := committee.SumWeights(responsive.Subtract(header.Counted))
	if transcript == nil || uncountedWeight == 0 {
		return
	}
	// ExclusionHistory and Timing.Cutoff cover the rounds that lose most pairs.
	pricedCount, pendingCount := newTranscriptCoverage(committee, transcript).countPairs(uncountedWeight)
	if pendingCount == 0 || pendingCount > pricedCount {
		return
	}

	if h.delays == nil {
		h.delays = map[uint64]time.Duration{}
	}
	h.delays[header.Height] = 0
	h.ObserveEntry(header.Height, 0)
}

// ObserveEntry takes in a missing entry of the round at priceHeight, which arrived delay after the start of its height.
func (h *PairLossHistory) ObserveEntry(priceHeight uint64, delay time.Duration) {
	if priceHeight < h.latestHeight {
		return
	}
	if priceHeight > h.latestHeight {
		h.latestHeight = priceHeight
		h.latestDelay = 0
	}
	h.latestDelay = max(h.latestDelay, delay)
	if _, isLoss := h.delays[priceHeight]; isLoss {
		h.delays[priceHeight] = h.latestDelay
	}
}

// GetCommitGrace returns how much longer missing commits are awaited. They do not show which pairs need them.
func (h *PairLossHistory) GetCommitGrace(limit time.Duration) time.Duration {
	if len(h.delays) == 0 {
		return 0
	}
	return h.GetRevealGrace(limit)
}

// GetRevealGrace returns how much longer the missing reveals that a pair needs are awaited. That is all of limit,
// unless a recent round has lost a pair: a member that never reveals must not cost limit in every round.
func (h *PairLossHistory) GetRevealGrace(limit time.Duration) time.Duration {
	if len(h.delays) == 0 {
		return limit
	}
	var maxDelay time.Duration
	for _, delay := range h.delays {
		maxDelay = max(maxDelay, delay)
	}
	return min(maxDelay+exclusionGrace, limit)
}

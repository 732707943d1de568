package store

import (
	"errors"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
)

// storeChecker compares every read of a store with the answer that the whole branch gives.
type storeChecker struct {
	*model
	modelState
	store *Store
	// isComplete is true if the store has no reason to refuse a read.
	isComplete bool
}

// checkStore checks the content and all reads of store. With isExact, it may hold no other round.
func (m *model) checkStore(store *Store, state modelState, isExact bool) {
	c := storeChecker{m, state, store, len(state.stored) == len(state.branch)}
	require.Equal(m.t, 2*uint64(len(state.branch)), store.LatestHeight())
	require.Empty(m.t, store.Forks())
	c.checkContent(isExact)
	c.checkOrphans()
	c.checkRoundLookups()
	c.checkLastPrices()
	c.checkLists()
	c.checkHistory()
	c.checkTip()
	c.checkSeries()
}

// isRefused reports whether err admits missing data. It fails for such an error from a complete store.
func (c storeChecker) isRefused(err error) bool {
	for _, refusal := range []error{ErrMissing, ErrBeforeCheckpoint, ErrDamaged, ErrHistoryMissing} {
		if errors.Is(err, refusal) {
			require.False(c.t, c.isComplete, "a complete store answers %v", err)
			return true
		}
	}
	return false
}

func (c storeChecker) checkContent(isExact bool) {
	for position, inChain := range c.branch {
		expected := c.stored[uint64(position+1)]
		round, err := c.store.RoundAtHeight(inChain.Header.Height)
		if expected == nil {
			require.True(c.t, c.isRefused(err) || !isExact, "height %d: %v", inChain.Header.Height, err)
			isListed := func(gap Gap) bool {
				return gap.FirstHeight <= inChain.Header.Height && inChain.Header.Height <= gap.LastHeight
			}
			_, missingEnd := c.store.FindMissingHistory()
			require.True(c.t, slices.ContainsFunc(c.store.ListGaps(), isListed) || missingEnd > 0, "nothing fetches height %d: %v",
				inChain.Header.Height, err)
			continue
		}
		require.NoError(c.t, err)
		require.Equal(c.t, expected.Encode(), round.Encode())
		if expectedTranscript := c.transcripts[round.Header.Hash()]; expectedTranscript != nil && round.IsCertified() {
			transcript, err := c.store.Transcript(round.Header.Round)
			if c.isRefused(err) {
				continue
			}
			require.NoError(c.t, err)
			require.Equal(c.t, expectedTranscript.Encode(), transcript.Encode())
		}
	}
	for _, gap := range c.store.ListGaps() {
		require.GreaterOrEqual(c.t, gap.LastRound, c.branch[gap.LastHeight/2-1].Header.Round)
		require.True(c.t, gap.IsDamaged || gap.LastRound == c.branch[gap.LastHeight/2-1].Header.Round)
	}
}

func (c storeChecker) checkOrphans() {
	listed, err := c.store.ListOrphans(0, chain.MaxWindowLeaves)
	require.NoError(c.t, err)
	for hash, expected := range c.orphans {
		round, transcript, err := c.store.ReadOrphan(hash)
		require.NoError(c.t, err)
		require.Equal(c.t, expected.Encode(), round.Encode())
		require.GreaterOrEqual(c.t, c.store.GetLastOrphanRound(), round.Header.Round)
		if slices.Contains(c.branch, expected) {
			continue
		}
		require.Contains(c.t, listed, chain.NewCertifiedHeader(expected))
		if expectedTranscript := c.transcripts[hash]; expectedTranscript != nil {
			require.NotNil(c.t, transcript)
			require.Equal(c.t, expectedTranscript.Encode(), transcript.Encode())
		}
	}
}

// requireRound checks that a read has returned the round at position, or its *UnknownError.
func (c storeChecker) requireRound(position int, round *chain.Round, err error) {
	expected := c.stored[uint64(position+1)]
	require.NotNil(c.t, expected, "height %d is not stored: %v", 2*position+2, err)
	if !expected.IsCertified() {
		c.requireUnknown(expected.Header.Round, err)
		return
	}
	require.NoError(c.t, err)
	require.Equal(c.t, expected.Header, round.Header)
}

func (c storeChecker) requireUnknown(number uint64, err error) {
	var unknown *UnknownError
	require.ErrorAs(c.t, err, &unknown)
	require.Equal(c.t, number, unknown.Round)
}

func (c storeChecker) checkRoundLookups() {
	for position, inChain := range c.branch {
		header := &inChain.Header
		for number := header.PreviousRound + 1; number <= header.Round; number++ {
			switch round, err := c.store.Round(number); {
			case c.isRefused(err):
				// Only damage to another round can hide a stored one.
				require.True(c.t, c.stored[uint64(position+1)] == nil || len(c.store.DamagedHeights()) > 0, "round %d: %v", number, err)
			case number == header.Round:
				c.requireRound(position, round, err)
			case number < header.Incarnation:
				c.requireUnknown(number, err)
			default:
				require.Equal(c.t, &SkippedError{number, header.Round}, err)
			}
		}
		for _, delayMs := range []int64{0, 1, c.store.options.Genesis.PeriodMs} {
			isGapReached := delayMs > 1 && position+1 < len(c.branch)
			if isGapReached && c.branch[position+1].Header.TimestampMs <= header.TimestampMs+delayMs {
				continue
			}
			switch round, err := c.store.RoundAtTime(header.TimestampMs + delayMs); {
			case c.isRefused(err):
			case isGapReached && c.branch[position+1].Header.Incarnation > header.Round+1:
				c.requireUnknown(header.Round+1, err)
			case isGapReached && c.branch[position+1].Header.Round > header.Round+1 && !c.isCertified(position+1):
				require.Equal(c.t, &UnknownError{Round: header.Round + 1}, err)
			default:
				c.requireRound(position, round, err)
			}
		}
	}
	_, err := c.store.Round(c.store.LatestHeader().Round + 1)
	require.ErrorIs(c.t, err, ErrNotPublished)
}

// isCertified also holds for a round that is not stored.
func (c storeChecker) isCertified(position int) bool {
	stored := c.stored[uint64(position+1)]
	return stored == nil || stored.IsCertified()
}

func (c storeChecker) checkLastPrices() {
	for _, pair := range modelPairs {
		pricedPosition, wasListed := -1, false
		// expected holds the answer at each position. That of an uncertified base is its parent's.
		expected := map[int]int{-1: -1}
		for position, inChain := range c.branch {
			committee := c.Committees[inChain.Header.CommitteeHash]
			pairIndex := committee.FindPair(pair)
			if pairIndex >= 0 && !wasListed || pairIndex < 0 && committee.FindFormerPair(pair) == nil {
				pricedPosition = -1
			}
			if wasListed = pairIndex >= 0; wasListed && inChain.Results[pairIndex].IsPriced() {
				pricedPosition = position
			}
			switch {
			case !c.isCertified(position):
				expected[position] = expected[position-1]
			case pricedPosition == position:
				expected[position] = position
			default:
				expected[position] = expected[pricedPosition]
			}
			switch round, err := c.store.LastPriced(pair, inChain.Header.Height); {
			case c.isRefused(err):
			case expected[position] < 0:
				require.ErrorIs(c.t, err, ErrNotFound)
			default:
				c.requireRound(expected[position], round, err)
			}
		}
	}
}

func (c storeChecker) checkLists() {
	var restarts, handovers []chain.Header
	for _, round := range c.branch {
		if round.Header.FollowsRestart() {
			restarts = append(restarts, round.Header)
		}
		if round.Header.IsHandover() {
			handovers = append(handovers, round.Header)
		}
	}
	requirePrefix := func(expected []chain.Header, listed []chain.CertifiedHeader) {
		require.True(c.t, len(listed) == len(expected) || !c.isComplete && len(listed) > 0 && len(listed) < len(expected))
		for position, header := range listed {
			require.Equal(c.t, expected[position], header.Header)
		}
	}
	for position, restart := range restarts {
		if listed, err := c.store.ListRestarts(restart.Incarnation-1, len(restarts)); !c.isRefused(err) {
			require.NoError(c.t, err)
			require.Len(c.t, listed, len(restarts)-position)
			requirePrefix(restarts[position:], listed)
		}
	}
	if listed, err := c.store.ListRestarts(0, len(restarts)+1); !c.isRefused(err) {
		require.Len(c.t, listed, len(restarts))
	}
	withoutHandover, err := c.store.FindCommitteeWithoutHandover()
	for position, handover := range handovers {
		listed, listErr := c.store.ListHandovers(handover.CommitteeHash, len(handovers))
		if !c.isRefused(listErr) {
			require.NoError(c.t, listErr)
			requirePrefix(handovers[position:], listed)
		}
		if withoutHandover == nil && err == nil && len(c.store.DamagedHeights()) == 0 {
			require.Len(c.t, listed, len(handovers)-position, listErr)
		}
	}
}

func (c storeChecker) checkHistory() {
	newest := c.store.LatestHeader()
	if newest.FormatVersion == chain.Format1 {
		return
	}
	_, missingEnd := c.store.FindMissingHistory()
	require.True(c.t, missingEnd == 0 || !c.isScripted, "leaves before %d are missing", missingEnd)
	for index := range newest.HistorySize() {
		proof, err := c.store.ProveHistory(newest.HistorySize(), index)
		if missingEnd == 0 || !c.isRefused(err) {
			require.NoError(c.t, err)
			_, err = newest.VerifyAncestor(&c.branch[index].Header, proof)
			require.NoError(c.t, err)
		}
	}
}

func (c storeChecker) checkTip() {
	if len(c.branch) == 0 {
		return
	}
	expected := c.computeTip(append(slices.Clone(c.branch[:len(c.branch)-1]), c.stored[uint64(len(c.branch))]))
	if loaded, err := c.store.LoadTip(c.t.Context()); expected.Header.FormatVersion != chain.Format1 || !c.isRefused(err) {
		require.NoError(c.t, err)
		require.Equal(c.t, expected.Scope(), loaded.Scope())
		require.Equal(c.t, expected.History.LastPricedRounds, loaded.History.LastPricedRounds)
		require.True(c.t, slices.Equal(expected.History.Frontier, loaded.History.Frontier))
	}

	index := uint64(len(c.branch))
	for c.stored[index] != nil && !c.stored[index].IsCertified() {
		index--
	}
	if certified := c.stored[index]; certified != nil {
		require.NotNil(c.t, c.store.LatestCertified())
		require.Equal(c.t, certified.Header, c.store.LatestCertified().Header)
	} else {
		require.Nil(c.t, c.store.LatestCertified())
	}
}

package api

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/httpserver"
	"github.com/pico-markets/oracle/internal/store"
)

// gapRetryInterval is the age at which an index with a gap is built again, in case the damage has been repaired.
const gapRetryInterval = 5 * time.Second

// termIndex is an immutable index of the stored handovers and listings.
type termIndex struct {
	// committee is the newest indexed one, whose term includes termHeight. That is 0 until the
	// first stored round has been read.
	committee  *chain.Committee
	termHeight uint64
	handovers  []chain.CertifiedHeader
	listings   map[string]listing
	// oldestHash is the committee before which listings may lack some. It is zero once they reach back to the genesis committee.
	oldestHash chain.Hash
	// hasGap is true if damaged rounds may hide a handover. extendedAt is the time of the last step.
	hasGap     bool
	extendedAt time.Time
	// revision and firstHeight are the store's, from before the first step.
	revision, firstHeight uint64
}

func (t *termIndex) hasAllListings() bool { return t.oldestHash.IsZero() && !t.hasGap }

// listing is the history of one pair.
type listing struct {
	// firstRound is the lowest round known to list the pair.
	firstRound uint64
	// endings holds the index of each handover that delisted it.
	endings []int
	// hasLostEnding is true if the last of those handovers is damaged.
	hasLostEnding bool
}

// classifyUnlisted returns the code for a pair that the committee of round does not list.
func (t *termIndex) classifyUnlisted(pair string, round uint64) string {
	if firstRound := t.listings[pair].firstRound; firstRound != 0 && firstRound <= round {
		return schema.CodeDelisted
	}
	return schema.CodeUnknownPair
}

// iterateListingEnds yields the last header of each listing of pair that ended in a stored round before round, newest first.
func (t *termIndex) iterateListingEnds(pair string, round uint64) iter.Seq[*chain.Header] {
	return func(yield func(*chain.Header) bool) {
		for _, index := range slices.Backward(t.listings[pair].endings) {
			if header := &t.handovers[index].Header; header.Round < round && header.Height >= t.firstHeight && !yield(header) {
				return
			}
		}
	}
}

// addListings requires a copy of the index with its own listings.
func (t *termIndex) addListings(committee *chain.Committee, round uint64) {
	for _, pair := range committee.Pairs {
		if entry := t.listings[pair]; entry.firstRound == 0 || round < entry.firstRound {
			entry.firstRound = round
			t.listings[pair] = entry
		}
	}
}

// endTerm records the pairs that next delists. handover is nil if it is damaged.
func (t *termIndex) endTerm(next *chain.Committee, handover *chain.Round) {
	for _, pair := range t.committee.Pairs {
		if entry := t.listings[pair]; next.FindPair(pair) < 0 {
			entry.hasLostEnding = handover == nil
			if handover != nil {
				entry.endings = append(entry.endings, len(t.handovers))
			}
			t.listings[pair] = entry
		}
	}
	if handover == nil {
		t.hasGap = true
		return
	}
	// Appending is safe, because only the newest index is extended.
	t.handovers = append(t.handovers, chain.NewCertifiedHeader(handover))
}

// committeeHistory extends a termIndex on demand. A committee names its predecessor and so never
// returns, which lets a binary search find each handover in about 20 reads per year of rounds.
type committeeHistory struct {
	genesis *chain.Genesis
	now     func() time.Time
	store   *store.Store
	workers *httpserver.Workers
	// extendMutex serializes the writers of index.
	extendMutex sync.Mutex
	index       atomic.Pointer[termIndex]
}

func newCommitteeHistory(options *Options, workers *httpserver.Workers) *committeeHistory {
	h := &committeeHistory{genesis: options.Genesis, now: options.Now, store: options.Store, workers: workers}
	h.index.Store(h.newIndex())
	return h
}

func (h *committeeHistory) newIndex() *termIndex {
	index := &termIndex{committee: h.genesis.Committee, listings: map[string]listing{},
		revision: h.store.GetRevision(), firstHeight: h.store.FirstHeight()}
	index.addListings(h.genesis.Committee, 1)
	return index
}

// loadIndex returns an index that covers every round stored before the call.
func (h *committeeHistory) loadIndex(ctx context.Context) (*termIndex, error) {
	switch index, firstHeight := h.index.Load(), h.store.FirstHeight(); {
	case index.hasGap && h.now().Sub(index.extendedAt) > gapRetryInterval || index.revision != h.store.GetRevision():
		h.index.CompareAndSwap(index, h.newIndex())
	case index.firstHeight != firstHeight:
		h.index.CompareAndSwap(index, h.moveFirstHeight(index, firstHeight))
	}
	for {
		if index := h.index.Load(); index.isCurrent(h.store.LatestHeader()) && h.findEarlierHandover(index) == nil {
			return index, nil
		}
		if err := h.workers.RunStep(ctx, h.extendIndex); err != nil {
			return nil, err
		}
	}
}

// moveFirstHeight keeps the terms of index if the store has only pruned rounds that it covers. Otherwise it returns a new index.
func (h *committeeHistory) moveFirstHeight(index *termIndex, firstHeight uint64) *termIndex {
	if firstHeight < index.firstHeight || index.termHeight == 0 || index.hasGap {
		return h.newIndex()
	}
	if index.termHeight < firstHeight {
		if first, err := h.store.HeaderAtHeight(firstHeight); err != nil || first.Header.CommitteeHash != index.committee.Hash() {
			return h.newIndex()
		}
	}
	moved := *index
	moved.firstHeight, moved.termHeight = firstHeight, max(index.termHeight, firstHeight)
	return &moved
}

// findEarlierHandover returns nil unless the store has the handover to index.oldestHash, and the committee that signed it.
func (h *committeeHistory) findEarlierHandover(index *termIndex) *chain.CertifiedHeader {
	earlier := h.store.ListHandoversBefore(index.oldestHash)
	if len(earlier) == 0 {
		return nil
	}
	handover := &earlier[len(earlier)-1]
	if _, err := h.store.Committee(handover.CommitteeHash); err != nil {
		return nil
	}
	return handover
}

// listHandoversFrom returns the consecutive handovers from the one that a committee signed on, also those before the store's checkpoint.
func (h *committeeHistory) listHandoversFrom(index *termIndex, committeeHash chain.Hash) []chain.CertifiedHeader {
	if committeeHash == index.committee.Hash() {
		return nil
	}
	isSigned := func(handover chain.CertifiedHeader) bool { return handover.CommitteeHash == committeeHash }
	if first := slices.IndexFunc(index.handovers, isSigned); first >= 0 {
		return truncateAtGap(index.handovers[first:])
	}

	firstCommitteeHash := index.committee.Hash()
	if len(index.handovers) > 0 {
		firstCommitteeHash = index.handovers[0].CommitteeHash
	}
	earlier := h.store.ListHandoversBefore(firstCommitteeHash)
	if first := slices.IndexFunc(earlier, isSigned); first >= 0 {
		return truncateAtGap(slices.Concat(earlier[first:], index.handovers))
	}
	return nil
}

func truncateAtGap(handovers []chain.CertifiedHeader) []chain.CertifiedHeader {
	for index := 1; index < len(handovers); index++ {
		if handovers[index].CommitteeHash != handovers[index-1].NextCommitteeHash {
			return handovers[:index]
		}
	}
	return handovers
}

func (t *termIndex) isCurrent(latest *chain.Header) bool {
	return latest.Height == 0 || t.termHeight != 0 && latest.NextCommitteeHash == t.committee.Hash()
}

// extendIndex adds one term.
func (h *committeeHistory) extendIndex() (err error) {
	h.extendMutex.Lock()
	defer h.extendMutex.Unlock()
	previous, latest := h.index.Load(), h.store.LatestHeader()
	index := *previous
	index.listings = maps.Clone(index.listings)
	switch {
	case index.isCurrent(latest):
		err = h.indexEarlierTerm(&index)
	case index.termHeight == 0:
		err = h.indexFirstTerm(&index, latest)
	default:
		err = h.indexNextTerm(&index, latest)
	}
	if err == nil {
		index.extendedAt = h.now()
		h.index.CompareAndSwap(previous, &index)
	}
	return err
}

func (h *committeeHistory) indexFirstTerm(index *termIndex, latest *chain.Header) error {
	firstHeight := h.store.FirstHeight()
	if firstHeight == firstRoundHeight {
		index.termHeight = firstHeight
		return nil
	}
	first, err := h.findIntactRound(firstHeight, firstHeight, latest.Height)
	if err != nil {
		return err
	}
	index.termHeight = first.Header.Height
	index.hasGap = first.Header.Height != firstHeight
	index.committee, err = h.addOldestCommittee(index, &first.Header)
	return err
}

func (h *committeeHistory) indexEarlierTerm(index *termIndex) (err error) {
	if handover := h.findEarlierHandover(index); handover != nil {
		_, err = h.addOldestCommittee(index, &handover.Header)
	}
	return err
}

// addOldestCommittee adds the listings of the committee that signed header.
func (h *committeeHistory) addOldestCommittee(index *termIndex, header *chain.Header) (*chain.Committee, error) {
	committee, err := h.store.Committee(header.CommitteeHash)
	if err != nil {
		return nil, err
	}
	index.addListings(committee, header.Round)
	index.oldestHash = header.CommitteeHash
	if genesisHash := h.genesis.Committee.Hash(); header.CommitteeHash == genesisHash || committee.PreviousHash == genesisHash {
		index.oldestHash = chain.Hash{}
	}
	return committee, nil
}

func (h *committeeHistory) indexNextTerm(index *termIndex, latest *chain.Header) error {
	handover, nextHeight, err := h.findHandover(index, latest.Height)
	if err != nil {
		return err
	}
	newestHash, nextRound := latest.NextCommitteeHash, latest.Round+1
	if handover != nil {
		newestHash, nextRound = handover.Header.NextCommitteeHash, handover.Header.Round+1
	} else if later, err := h.store.RoundAtHeight(nextHeight); err == nil {
		nextRound = later.Header.Round
	}
	next, err := h.findSuccessor(index.committee.Hash(), newestHash)
	if err != nil {
		return err
	}
	index.endTerm(next, handover)
	index.addListings(next, nextRound)
	index.committee = next
	index.termHeight = nextHeight
	return nil
}

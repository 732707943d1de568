package api

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/httpserver"
	"github.com/pico-markets/oracle/internal/store"
)

// termIndex is an immutable index of the stored handovers and listings.
type termIndex struct {
	// committee is the newest indexed one, whose term includes termHeight. That is 0 until the
	// first stored round has been read.
	committee  *chain.Committee
	termHeight uint64
	handovers  []chain.CertifiedHeader
	listings   map[string]listing
}

// listing is the history of one pair.
type listing struct {
	// firstRound is the lowest round known to list the pair.
	firstRound uint64
	// endings holds the index of each handover that delisted it.
	endings []int
}

// classifyUnlisted returns the code for a pair that the committee of round does not list.
func (t *termIndex) classifyUnlisted(pair string, round uint64) string {
	if firstRound := t.listings[pair].firstRound; firstRound != 0 && firstRound <= round {
		return schema.CodeDelisted
	}
	return schema.CodeUnknownPair
}

// iterateListingEnds yields the last header of each listing of pair that ended before round, newest first.
func (t *termIndex) iterateListingEnds(pair string, round uint64) iter.Seq[*chain.Header] {
	return func(yield func(*chain.Header) bool) {
		for _, index := range slices.Backward(t.listings[pair].endings) {
			if header := &t.handovers[index].Header; header.Round < round && !yield(header) {
				return
			}
		}
	}
}

// beginTerm returns the index in which committee is active from a height and round on. handover
// is nil for the first stored round.
func (t termIndex) beginTerm(committee *chain.Committee, height, round uint64, handover *chain.Round) *termIndex {
	t.listings = maps.Clone(t.listings)
	if handover != nil {
		for _, pair := range t.committee.Pairs {
			if entry := t.listings[pair]; committee.FindPair(pair) < 0 {
				t.listings[pair] = listing{entry.firstRound, append(entry.endings, len(t.handovers))}
			}
		}
		// Appending is safe, because only the newest index is extended.
		t.handovers = append(t.handovers, chain.NewCertifiedHeader(handover))
	}
	for _, pair := range committee.Pairs {
		if t.listings[pair].firstRound == 0 {
			t.listings[pair] = listing{firstRound: round}
		}
	}
	t.committee, t.termHeight = committee, height
	return &t
}

// committeeHistory extends a termIndex on demand. A committee names its predecessor and so never
// returns, which lets a binary search find each handover in about 20 reads per year of rounds.
type committeeHistory struct {
	store   *store.Store
	workers *httpserver.Workers
	// extendMutex serializes the writers of index.
	extendMutex sync.Mutex
	index       atomic.Pointer[termIndex]
}

func newCommitteeHistory(genesis *chain.Genesis, roundStore *store.Store, workers *httpserver.Workers) *committeeHistory {
	h := &committeeHistory{store: roundStore, workers: workers}
	h.index.Store(termIndex{listings: map[string]listing{}}.beginTerm(genesis.Committee, 0, 1, nil))
	return h
}

// loadIndex returns an index that covers every round stored before the call.
func (h *committeeHistory) loadIndex(ctx context.Context) (*termIndex, error) {
	for {
		if index := h.index.Load(); index.isCurrent(h.store.LatestHeader()) {
			return index, nil
		}
		if err := h.workers.RunStep(ctx, h.indexNextTerm); err != nil {
			return nil, err
		}
	}
}

// listHandoversFrom returns the handovers from the one that a committee signed on, also those before the store's checkpoint.
func (h *committeeHistory) listHandoversFrom(index *termIndex, committeeHash chain.Hash) []chain.CertifiedHeader {
	if committeeHash == index.committee.Hash() {
		return nil
	}
	isSigned := func(handover chain.CertifiedHeader) bool { return handover.CommitteeHash == committeeHash }
	if first := slices.IndexFunc(index.handovers, isSigned); first >= 0 {
		return index.handovers[first:]
	}

	firstCommitteeHash := index.committee.Hash()
	if len(index.handovers) > 0 {
		firstCommitteeHash = index.handovers[0].CommitteeHash
	}
	earlier := h.store.ListHandoversBefore(firstCommitteeHash)
	if first := slices.IndexFunc(earlier, isSigned); first >= 0 {
		return slices.Concat(earlier[first:], index.handovers)
	}
	return nil
}

func (t *termIndex) isCurrent(latest *chain.Header) bool {
	return latest.Height == 0 || t.termHeight != 0 && latest.NextCommitteeHash == t.committee.Hash()
}

func (h *committeeHistory) indexNextTerm() error {
	h.extendMutex.Lock()
	defer h.extendMutex.Unlock()
	index, latest := h.index.Load(), h.store.LatestHeader()
	if index.isCurrent(latest) {
		return nil
	}
	if index.termHeight == 0 {
		first, err := h.store.RoundAtHeight(h.store.FirstHeight())
		if err != nil {
			return err
		}
		return h.storeTerm(index, first.Header.CommitteeHash, first.Header.Height, first.Header.Round, nil)
	}
	handover, err := h.searchHandover(index, latest.Height)
	if err != nil {
		return err
	}
	return h.storeTerm(index, handover.Header.NextCommitteeHash, handover.Header.Height+2, handover.Header.Round+1, handover)
}

func (h *committeeHistory) storeTerm(index *termIndex, hash chain.Hash, height, round uint64, handover *chain.Round) error {
	committee, err := h.store.Committee(hash)
	if err == nil {
		h.index.Store(index.beginTerm(committee, height, round, handover))
	}
	return err
}

// searchHandover returns the last round of the indexed committee, which is at highHeight or below.
func (h *committeeHistory) searchHandover(index *termIndex, highHeight uint64) (*chain.Round, error) {
	for lowHeight := index.termHeight; lowHeight <= highHeight; {
		round, err := h.store.RoundAtHeight((lowHeight + highHeight) / 4 * 2)
		switch {
		case err != nil:
			return nil, err
		case round.Header.CommitteeHash != index.committee.Hash():
			highHeight = round.Header.Height - 2
		case !round.Header.IsHandover():
			lowHeight = round.Header.Height + 2
		default:
			return round, nil
		}
	}
	// The stored rounds are not one chain.
	return nil, store.ErrConflict
}

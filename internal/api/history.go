package api

import (
	"context"
	"slices"
	"sync"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/api/schema"
	"github.com/pico-markets/oracle/internal/store"
)

// committeeHistory indexes the stored handovers on demand. A committee names its predecessor and
// so never returns, which lets a binary search find each handover in about 20 reads per year of rounds.
type committeeHistory struct {
	store   *store.Store
	workers *workerPool

	mutex sync.RWMutex
	// committeeHash is the newest indexed committee, whose term includes termHeight. It is zero
	// until the first stored round has been read.
	committeeHash chain.Hash
	termHeight    uint64
	handovers     []schema.CertifiedHeader
	// firstListings maps a pair to the lowest round known to list it.
	firstListings map[string]uint64
}

func newCommitteeHistory(genesis *chain.Genesis, roundStore *store.Store, workers *workerPool) *committeeHistory {
	h := &committeeHistory{store: roundStore, workers: workers, firstListings: map[string]uint64{}}
	h.recordListings(genesis.Committee, 1)
	return h
}

// findFirstListing returns the lowest round known to list pair, or 0.
func (h *committeeHistory) findFirstListing(ctx context.Context, pair string) (uint64, error) {
	err := h.updateIndex(ctx)
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.firstListings[pair], err
}

// listHandovers returns the handovers from that of a committee on. isKnown is false if the
// committee is not active in any stored round, nor in the next.
func (h *committeeHistory) listHandovers(ctx context.Context, hash chain.Hash) (handovers []schema.CertifiedHeader, isKnown bool, err error) {
	err = h.updateIndex(ctx)
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if index := slices.IndexFunc(h.handovers, func(handover schema.CertifiedHeader) bool { return handover.CommitteeHash == hash }); index >= 0 {
		return h.handovers[index:], true, err
	}
	return []schema.CertifiedHeader{}, hash == h.committeeHash || hash == h.store.LatestHeader().NextCommitteeHash, err
}

func (h *committeeHistory) updateIndex(ctx context.Context) error {
	for {
		h.mutex.RLock()
		isCurrent := h.isCurrent(h.store.LatestHeader())
		h.mutex.RUnlock()
		if isCurrent {
			return nil
		}
		if err := h.workers.runStep(ctx, h.indexNextTerm); err != nil {
			return err
		}
	}
}

func (h *committeeHistory) isCurrent(latest *chain.Header) bool {
	return latest.Height == 0 || latest.NextCommitteeHash == h.committeeHash
}

func (h *committeeHistory) indexNextTerm() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	latest := h.store.LatestHeader()
	if h.isCurrent(latest) {
		return nil
	}
	if h.committeeHash.IsZero() {
		first, err := h.store.RoundAtHeight(h.store.FirstHeight())
		if err != nil {
			return err
		}
		return h.beginTerm(first.Header.CommitteeHash, first.Header.Height, first.Header.Round)
	}
	handover, err := h.searchHandover(latest.Height)
	if err == nil {
		err = h.beginTerm(handover.Header.NextCommitteeHash, handover.Header.Height+2, handover.Header.Round+1)
	}
	if err == nil {
		h.handovers = append(h.handovers, schema.NewCertifiedHeader(handover))
	}
	return err
}

// searchHandover returns the last round of the indexed committee, which is at highHeight or below.
func (h *committeeHistory) searchHandover(highHeight uint64) (*chain.Round, error) {
	for lowHeight := h.termHeight; ; {
		round, err := h.store.RoundAtHeight((lowHeight + highHeight) / 4 * 2)
		switch {
		case err != nil:
			return nil, err
		case round.Header.CommitteeHash != h.committeeHash:
			highHeight = round.Header.Height - 2
		case round.Header.NextCommitteeHash == h.committeeHash:
			lowHeight = round.Header.Height + 2
		default:
			return round, nil
		}
	}
}

func (h *committeeHistory) beginTerm(hash chain.Hash, height, round uint64) error {
	committee, err := h.store.Committee(hash)
	if err == nil {
		h.committeeHash, h.termHeight = hash, height
		h.recordListings(committee, round)
	}
	return err
}

func (h *committeeHistory) recordListings(committee *chain.Committee, round uint64) {
	for _, pair := range committee.Pairs {
		if h.firstListings[pair] == 0 {
			h.firstListings[pair] = round
		}
	}
}

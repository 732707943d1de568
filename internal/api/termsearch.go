package api

import (
	"errors"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store"
)

// isAbsent reports whether err is that of a damaged round, or of one that is not backfilled yet.
func isAbsent(err error) bool {
	return errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrMissing)
}

// findHandover is searchHandover, but also finds a handover that the store holds without its round.
func (h *committeeHistory) findHandover(index *termIndex, highHeight uint64) (handover *chain.Round, nextHeight uint64, err error) {
	if handover, nextHeight, err = h.searchHandover(index, highHeight); handover != nil || err != nil {
		return handover, nextHeight, err
	}
	if saved, _ := h.store.ListHandovers(index.committee.Hash(), 1); len(saved) > 0 {
		return &chain.Round{Header: saved[0].Header, Certificate: saved[0].Certificate}, saved[0].Height + 2, nil
	}
	return nil, nextHeight, nil
}

// searchHandover returns the last round of the indexed committee, which is at highHeight or below. If that round is absent,
// it returns nil. In both cases, no round from nextHeight on belongs to an earlier term than the next.
func (h *committeeHistory) searchHandover(index *termIndex, highHeight uint64) (handover *chain.Round, nextHeight uint64, err error) {
	for lowHeight := index.termHeight; lowHeight <= highHeight; {
		round, err := h.findIntactRound((lowHeight+highHeight)/4*2, lowHeight, highHeight)
		switch {
		case isAbsent(err):
			return nil, highHeight + 2, nil
		case err != nil:
			return nil, 0, err
		case round.Header.CommitteeHash != index.committee.Hash():
			highHeight = round.Header.Height - 2
		case !round.Header.IsHandover():
			lowHeight = round.Header.Height + 2
		default:
			return round, round.Header.Height + 2, nil
		}
	}
	return nil, highHeight + 2, nil
}

// findIntactRound probes height, and then at doubling distances up to both ends of the interval. The round may lack its results.
func (h *committeeHistory) findIntactRound(height, lowHeight, highHeight uint64) (*chain.Round, error) {
	round, err := h.store.HeaderAtHeight(height)
	for distance := uint64(2); isAbsent(err) && distance <= 2*(highHeight-lowHeight); distance *= 2 {
		round, err = h.store.HeaderAtHeight(min(height+distance, highHeight))
		if isAbsent(err) {
			round, err = h.store.HeaderAtHeight(height - min(distance, height-lowHeight))
		}
	}
	return round, err
}

// findSuccessor follows the committees back from newestHash to the one that replaced previousHash.
func (h *committeeHistory) findSuccessor(previousHash, newestHash chain.Hash) (*chain.Committee, error) {
	committee, err := h.store.Committee(newestHash)
	for err == nil && committee.PreviousHash != previousHash {
		committee, err = h.store.Committee(committee.PreviousHash)
	}
	return committee, err
}

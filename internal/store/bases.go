package store

import (
	"errors"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// ListUncertifiedHeights returns, in increasing order, the heights of the rounds that have only the certificate of a restart.
// It does no I/O. After a crash or a truncation it can list others too, until ListUncertifiedBases has read them.
func (s *Store) ListUncertifiedHeights() []uint64 { return s.getManifest().UncertifiedHeights }

// ListUncertifiedBases returns the readable headers of ListUncertifiedHeights, and removes the heights that need no certificate.
func (s *Store) ListUncertifiedBases() (headers []*chain.Header) {
	for _, height := range s.ListUncertifiedHeights() {
		if header, isObsolete := s.readUncertifiedBase(height); header != nil {
			headers = append(headers, header)
		} else if isObsolete {
			s.removeObsoleteHeight(height)
		}
	}
	return headers
}

// readUncertifiedBase returns nil unless the round at height is readable and uncertified. isObsolete means that it is certified or pruned.
func (s *Store) readUncertifiedBase(height uint64) (header *chain.Header, isObsolete bool) {
	stored, err := s.getRecordPart(s.tip.Load(), height/2, headerPart)
	if err != nil || stored.round.IsCertified() {
		return nil, err == nil || errors.Is(err, ErrPruned)
	}
	return &stored.round.Header, false
}

// removeObsoleteHeight reads the round again, because a writer lists a height before it stores that round.
func (s *Store) removeObsoleteHeight(height uint64) {
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	if _, isObsolete := s.readUncertifiedBase(height); !isObsolete {
		return
	}
	if err := s.updateManifest(func(m *manifest) { m.removeUncertifiedHeight(height) }); err != nil {
		s.options.Logger.Warn("cannot update the list of uncertified rounds", "height", height, "error", err)
	}
}

func (m *manifest) removeUncertifiedHeight(height uint64) {
	if index, isListed := slices.BinarySearch(m.UncertifiedHeights, height); isListed {
		m.UncertifiedHeights = slices.Concat(m.UncertifiedHeights[:index], m.UncertifiedHeights[index+1:])
	}
}

// addUncertifiedHeights durably lists those of records that lack their own certificate. It precedes their write.
func (s *Store) addUncertifiedHeights(records ...*record) error {
	var heights []uint64
	for _, stored := range records {
		if round := s.applyCertificate(stored).round; !round.IsCertified() {
			heights = append(heights, round.Header.Height)
		}
	}
	if len(heights) == 0 {
		return nil
	}
	return s.updateManifest(func(m *manifest) {
		m.UncertifiedHeights = slices.Compact(slices.Sorted(slices.Values(append(heights, m.UncertifiedHeights...))))
	})
}

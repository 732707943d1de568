package store

import (
	"cmp"
	"fmt"

	"github.com/pico-markets/oracle/chain"
)

// LastPriced returns the newest round up to the stored one at height in which a normalized pair has a price, usually in two reads.
// It searches one listing: that at height, or the last one of a former pair. The error is ErrNotFound if the committee at height
// names no such listing or that has no price, or one of those of Round.
func (s *Store) LastPriced(pair string, height uint64) (*chain.Round, error) {
	for index := height / 2; ; {
		stored, err := s.getRecord(s.tip.Load(), index)
		if err != nil {
			return nil, err
		}
		committee, err := s.getResultCommittee(stored.round)
		if isLost(err) {
			return nil, fmt.Errorf("the committee at height %d: %w", 2*index, ErrDamaged)
		} else if err != nil {
			return nil, err
		}
		index = 0
		switch pairIndex := committee.FindPair(pair); {
		case !stored.round.IsCertified():
			index = stored.round.Header.Height/2 - 1 // The base of a restart proves no result.
		case pairIndex < 0:
			if index, err = s.findListingEnd(committee.FindFormerPair(pair)); err != nil {
				return nil, err
			}
		case stored.round.Results[pairIndex].IsPriced():
			return stored.round, nil
		case stored.round.Results[pairIndex].LastPricedRound != 0:
			priced, err := s.RoundAtOrAfter(stored.round.Results[pairIndex].LastPricedRound)
			if err != nil {
				return nil, err
			}
			index = priced.Header.Height / 2
		case stored.round.Header.FormatVersion == chain.Format1:
			if index, err = s.findFormat1PriceIndex(stored, committee, pairIndex); err != nil {
				return nil, err
			}
		}
		if index == 0 {
			return nil, fmt.Errorf("price of %.50q up to round %d: %w", pair, stored.round.Header.Round, ErrNotFound)
		}
	}
}

// findListingEnd returns the index of the last round that lists former, or 0 if former is nil.
func (s *Store) findListingEnd(former *chain.FormerPair) (uint64, error) {
	if former == nil {
		return 0, nil
	}
	handovers, err := s.ListHandovers(former.CommitteeHash, 1)
	if len(handovers) == 0 {
		return 0, fmt.Errorf("the last round of %s: %w", former.Pair, cmp.Or(err, ErrNotPublished))
	}
	return handovers[0].Height / 2, nil
}

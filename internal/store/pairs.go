package store

import (
	"os"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// ReadPairs returns the pairs of the committee that follows the newest intact round in dataDirectory, and then
// those that a stored pending committee adds. It takes no lock and changes no file, so a node may start meanwhile.
func ReadPairs(dataDirectory string, genesis *chain.Genesis) ([]string, error) {
	s := &Store{directory: dataDirectory, options: Options{Genesis: genesis, readFile: os.ReadFile}}
	newest, err := findNewestHeader(dataDirectory, func(header *chain.Header) bool {
		return s.readCommitteePairs(header.NextCommitteeHash) != nil
	})
	if err != nil {
		return nil, err
	}
	if newest == nil {
		return genesis.Committee.Pairs, nil
	}

	pairs := s.readCommitteePairs(newest.NextCommitteeHash)
	addedPairs := slices.DeleteFunc(s.readCommitteePairs(newest.PendingCommitteeHash), func(pair string) bool {
		return slices.Contains(pairs, pair)
	})
	return slices.Concat(pairs, addedPairs), nil
}

// readCommitteePairs returns a new slice, or nil if no copy is readable. Unlike loadCommittee, it rewrites no copy.
func (s *Store) readCommitteePairs(hash chain.Hash) []string {
	if committee := s.getCachedCommittee(hash); committee != nil {
		return slices.Clone(committee.Pairs)
	}
	for copyIndex := range committeeCopyCount {
		if stored, err := readFile(s, s.getCommitteePath(hash, copyIndex), chain.DecodeCommittee); err == nil && stored.Hash() == hash {
			return slices.Clone(stored.Pairs)
		}
	}
	return nil
}

package store

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// ReadPairs returns the pairs of the committee that follows the newest intact round in dataDirectory, and then
// those that a stored pending committee adds. It takes no lock and changes no file, so a node may start meanwhile.
func ReadPairs(dataDirectory string, genesis *chain.Genesis) ([]string, error) {
	segments, err := openSegments(filepath.Join(dataDirectory, roundsDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return genesis.Committee.Pairs, nil
	}
	if err != nil {
		return nil, err
	}
	lastIndex, err := segments.syncAndFindLastIndex()
	if err != nil {
		return nil, err
	}
	s := &Store{directory: dataDirectory, options: Options{Genesis: genesis}}
	for index := lastIndex; ; index-- {
		if _, isFound := segments.findSegment(index); !isFound {
			return genesis.Committee.Pairs, nil
		}
		newest, err := segments.readRecord(index)
		if isLost(err) {
			continue
		}
		if err != nil {
			return nil, err
		}
		pairs := s.readCommitteePairs(newest.round.Header.NextCommitteeHash)
		if pairs == nil {
			continue
		}
		return slices.Concat(pairs,
			slices.DeleteFunc(s.readCommitteePairs(newest.round.Header.PendingCommitteeHash), func(pair string) bool {
				return slices.Contains(pairs, pair)
			})), nil
	}
}

// readCommitteePairs returns a new slice, or nil if no copy is readable. Unlike loadCommittee, it rewrites no copy.
func (s *Store) readCommitteePairs(hash chain.Hash) []string {
	if committee := s.getCachedCommittee(hash); committee != nil {
		return slices.Clone(committee.Pairs)
	}
	for copyIndex := range committeeCopyCount {
		if stored, err := readFile(s.getCommitteePath(hash, copyIndex), chain.DecodeCommittee); err == nil && stored.Hash() == hash {
			return slices.Clone(stored.Pairs)
		}
	}
	return nil
}

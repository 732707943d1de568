package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// This file holds the code for data directories of releases up to 9cdf2d5, and for chains whose newest round has format 1.

// convertMarkerFiles returns the manifest of a directory that has none. It keeps the files, which the earlier release needs.
func (s *Store) convertMarkerFiles() (*manifest, error) {
	entries, err := os.ReadDir(s.segments.directory)
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	if listed, err := readFile(s, filepath.Join(s.directory, "checkpoint-markers"), decodeJSON[[]string]); err == nil {
		names = append(names, *listed...)
	}
	converted := &manifest{}
	converted.EarlyArrival, _ = readFile(s, filepath.Join(s.directory, "early-arrival"), decodeJSON[arrival])
	for _, name := range names {
		var index, round uint64
		if _, err := fmt.Sscanf(name, "checkpoint-%d-%d-", &index, &round); err != nil || index < 2 {
			continue
		}
		converted.Format1Starts = append(converted.Format1Starts, index)
		if index == slices.Max(converted.Format1Starts) {
			leading, _ := s.findGapBefore(1, index)
			converted.Gaps = []gap{cmp.Or(leading, gap{indexRange{1, index - 1}, round - 1, round})}
		}
	}
	slices.Sort(converted.Format1Starts)
	converted.Format1Starts = slices.Compact(converted.Format1Starts)
	return converted, err
}

func (s *Store) removeObsoleteFiles() error {
	return errors.Join(os.RemoveAll(filepath.Join(s.directory, "proofs-1.index")),
		os.RemoveAll(filepath.Join(s.directory, "linked-history")))
}

// applyFormat1LinkRule returns leafErr, the result of checkLeaf, unless only the leaf is missing. Before the first history_root,
// no peer can supply it, and one damaged round would hide all earlier ones. A contradiction still hides them.
func (s *Store) applyFormat1LinkRule(index uint64, leafErr error) error {
	if errors.Is(leafErr, errOtherBranch) {
		raiseValue(&s.lastContradictedIndex, index)
	}
	if errors.Is(leafErr, ErrHistoryMissing) && index > s.lastContradictedIndex.Load() {
		return nil
	}
	return leafErr
}

// checkFormat1Links finds the newest contradiction among the rounds that applyFormat1LinkRule would serve without a leaf.
func (s *Store) checkFormat1Links() {
	current, missing := s.tip.Load(), s.missingLeaves.list()
	if current.header.FormatVersion != chain.Format1 || len(missing) == 0 {
		return
	}
	var child *record
	for index := missing[len(missing)-1].Last + 1; 2*index >= s.FirstHeight() && s.lastContradictedIndex.Load() == 0; index-- {
		stored, _ := s.getRecord(current, index)
		if stored != nil && child != nil && child.round.Header.PreviousHash != stored.round.Header.Hash() {
			s.lastContradictedIndex.Store(index)
		}
		child = stored
	}
}

// findFormat1PriceIndex returns the earlier index at which the search for a price continues from stored, or 0 if the listing has none.
func (s *Store) findFormat1PriceIndex(stored *record, committee *chain.Committee, pairIndex int) (uint64, error) {
	pair, starts := committee.Pairs[pairIndex], s.getManifest().Format1Starts
	startCount, _ := slices.BinarySearch(starts, stored.index()+1)
	if index := stored.lastPriced[pairIndex]; index != 0 || startCount == 0 {
		return min(index, stored.index()-1), nil
	}
	first, err := s.getRecord(s.tip.Load(), starts[startCount-1])
	for err == nil && committee.FindPair(pair) >= 0 {
		if committee.Hash() == first.round.Header.CommitteeHash {
			return first.index() - 1, nil
		}
		if committee, err = s.Committee(committee.PreviousHash); isLost(err) {
			err = fmt.Errorf("a committee before height %d: %w", 2*stored.index(), ErrDamaged)
		}
	}
	return 0, err
}

// loadFormat1History returns what Tip.Extend accumulates from genesis to current, whose next committee is next.
func (s *Store) loadFormat1History(ctx context.Context, current *tip, next *chain.Committee) (*chain.TipHistory, error) {
	frontier, err := s.tree.ReadFrontier(current.header.HistorySize())
	if errors.Is(err, ErrHistoryMissing) && len(current.gaps) == 0 && s.repairTree(ctx) == nil {
		frontier, err = s.tree.ReadFrontier(current.header.HistorySize())
	}
	if err != nil {
		return nil, err
	}
	history := &chain.TipHistory{Frontier: frontier, LastPricedRounds: make([]uint64, len(next.Pairs))}
	// The records' own last priced indexes differ between nodes and are not certified, so only results count.
	openPairs := slices.Clone(next.Pairs)
	getRecord := func(index uint64) (*record, error) { return s.getRecord(current, index) }
	for stored, err := range iterateBackward(indexRange{1, current.index()}, getRecord) {
		if len(openPairs) == 0 || ctx.Err() != nil {
			break
		}
		var committee *chain.Committee
		if err == nil {
			committee, err = s.GetCommitteeOfRound(&stored.round.Header)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrHistoryMissing, err)
		}
		openPairs = slices.DeleteFunc(openPairs, func(pair string) bool {
			pairIndex := committee.FindPair(pair)
			isPriced := pairIndex >= 0 && stored.round.Results[pairIndex].IsPriced()
			if isPriced {
				history.LastPricedRounds[next.FindPair(pair)] = stored.round.Header.Round
			}
			return isPriced || pairIndex < 0
		})
	}
	return history, ctx.Err()
}

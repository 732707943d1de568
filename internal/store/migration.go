package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/migration"
)

// This file connects package migration to the store.

// convertMarkerFiles returns the manifest of a directory that has none. It requires s.segments, and writes nothing.
func (s *Store) convertMarkerFiles() (*manifest, error) {
	markers, err := migration.ReadMarkers(s.directory, func(path string) ([]byte, error) {
		payload, err := readFile(s, path, decodeJSON[json.RawMessage])
		if err != nil {
			return nil, err
		}
		return *payload, nil
	})
	converted := &manifest{}
	if early, err := decodeJSON[arrival](markers.EarlyArrival); err == nil {
		converted.EarlyArrival = early
	}
	for _, checkpoint := range markers.Checkpoints {
		converted.Format1Starts = append(converted.Format1Starts, checkpoint.Index)
	}
	if count := len(markers.Checkpoints); count > 0 {
		newest := markers.Checkpoints[count-1]
		leading, _ := s.findGapBefore(1, newest.Index)
		converted.Gaps = []gap{cmp.Or(leading, gap{indexRange{1, newest.Index - 1}, newest.Round - 1, newest.Round})}
	}
	return converted, err
}

// readRenamedTranscript returns the intact transcript of header from a file that is named as damaged, or nil.
// Release 0.2.1 also renamed intact files, after an I/O error.
func (s *Store) readRenamedTranscript(header *chain.Header) *chain.Transcript {
	renamed, err := readFile(s, s.getTranscriptPath(header.Round)+damagedSuffix, decodeTranscriptFile)
	if err != nil || checkTranscript(renamed, header) != nil {
		return nil
	}
	return renamed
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
	brokenIndex := migration.FindBrokenLink(max(s.FirstHeight()/2, 1), missing[len(missing)-1].Last+1, func(index uint64) *chain.Header {
		if stored, _ := s.getRecord(current, index); stored != nil {
			return &stored.round.Header
		}
		return nil
	})
	raiseValue(&s.lastContradictedIndex, brokenIndex)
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
	// The records' own last priced indexes differ between nodes and are not certified, so only results count.
	getRecord := func(index uint64) (*record, error) { return s.getRecord(current, index) }
	rounds := func(yield func(*chain.Round, error) bool) {
		for stored, err := range iterateBackward(indexRange{1, current.index()}, getRecord) {
			if err != nil {
				yield(nil, err)
				return
			}
			if !yield(stored.round, nil) {
				return
			}
		}
	}
	lastPricedRounds, err := migration.FindLastPricedRounds(ctx, next.Pairs, rounds, s.GetCommitteeOfRound)
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w: %w", ErrHistoryMissing, err)
	}
	return &chain.TipHistory{Frontier: frontier, LastPricedRounds: lastPricedRounds}, err
}

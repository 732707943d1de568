package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
)

const (
	// treeBatchSize bounds the leaves in memory, and the time for which a repair of the tree holds a lock.
	treeBatchSize = 4096
	// progressInterval bounds the rounds whose leaves a start after a crash derives again.
	progressInterval = 10 * time.Minute
)

// loadTree derives the leaves that are not known to be durable. It replaces a tree of another branch or network.
func (s *Store) loadTree() error {
	stored, size := s.getManifest(), s.LatestHeader().HistorySize()
	spannedCount, err := s.tree.Truncate(size)
	if err != nil {
		return err
	}
	syncedCount := min(stored.SyncedLeafCount, spannedCount)
	if probedCount := cmp.Or(syncedCount, spannedCount); probedCount > 0 {
		for _, run := range stored.MissingLeaves {
			s.missingLeaves.addRange(run.intersect(indexRange{1, size}))
		}
		probedLeaf, readErr := s.tree.ReadLeaf(probedCount - 1)
		s.missingLeaves.addRange(indexRange{max(syncedCount, 1), size})
		if err := s.deriveMissingLeaves(context.Background()); err != nil {
			return err
		}
		if derivedLeaf, _ := s.tree.ReadLeaf(probedCount - 1); derivedLeaf == probedLeaf {
			if readErr == nil {
				s.missingLeaves.remove(probedCount)
			}
			// After a crash during Truncate, the manifest counts leaves that later appends write again.
			return s.updateManifest(func(m *manifest) { m.SyncedLeafCount = syncedCount })
		}
		s.options.Logger.Warn("the history tree does not match the stored rounds", "leaf", probedCount-1, "error", readErr)
	}
	_, err = s.tree.Truncate(0)
	if err = cmp.Or(err, s.updateManifest(func(m *manifest) { m.SyncedLeafCount = 0 })); err != nil || size == 0 {
		return err
	}
	s.options.Logger.Info("building the history tree from the stored rounds", "leaf_count", size)
	s.missingLeaves.addRange(indexRange{1, size})
	return s.deriveMissingLeaves(context.Background())
}

// saveProgress syncs the tree, and records it and the backfilled rounds in the manifest.
func (s *Store) saveProgress(context.Context) error {
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	return s.syncTreeAndManifest()
}

// syncTreeAndManifest makes the history tree durable, and then records its leaves, the gaps and the position of the scrub in the
// manifest. It requires repairMutex.
func (s *Store) syncTreeAndManifest() error {
	current, missing := s.tip.Load(), s.missingLeaves.list()
	if err := s.tree.Sync(); err != nil {
		return err
	}
	return s.updateManifest(func(m *manifest) {
		m.SyncedLeafCount, m.MissingLeaves, m.ScrubCursor = current.header.HistorySize(), missing, s.scrubCursor.Load()
		// A later gap belongs to a concurrent JumpTo, or to rounds that a read error hides.
		later := slices.DeleteFunc(slices.Clone(m.Gaps), func(skipped gap) bool { return skipped.Last < current.index() })
		m.Gaps = slices.Concat(current.gaps, later)
	})
}

// repairTree checks every hash, and restores those that its children or the stored rounds determine.
// FindMissingHistory reports the others.
func (s *Store) repairTree(ctx context.Context) error {
	for _, skipped := range s.tip.Load().gaps {
		// Only the frontier of the round after a gap links the later leaves to the earlier ones.
		if _, err := s.deriveLeaves(indexRange{skipped.Last, skipped.Last}); err != nil {
			return err
		}
	}
	for start := uint64(0); start < s.LatestHeader().HistorySize(); start += treeBatchSize {
		if err := cmp.Or(ctx.Err(), s.checkTreeBatch(start)); err != nil {
			return err
		}
	}
	return s.deriveMissingLeaves(ctx)
}

func (s *Store) checkTreeBatch(start uint64) error {
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	end := min(start+treeBatchSize, s.LatestHeader().HistorySize())
	absentIndexes, err := s.tree.RepairRange(min(start, end), end)
	for _, leafIndex := range absentIndexes {
		if s.missingLeaves.add(leafIndex + 1) {
			s.damageFound.Notify()
		}
	}
	return err
}

// deriveMissingLeaves restores each run of missing leaves, newest first, as far as hashes link the stored rounds.
func (s *Store) deriveMissingLeaves(ctx context.Context) error {
	for _, run := range slices.Backward(s.missingLeaves.list()) {
		for !run.isEmpty() {
			count, err := s.deriveLeaves(run)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			if count == 0 {
				break
			}
			run.Last -= count
		}
	}
	return nil
}

// deriveLeaves stores the leaves of up to treeBatchSize rounds at the end of run, and returns their number.
// It starts from the round after run, if that matches its own leaf, and stops at a round that its child does not name.
func (s *Store) deriveLeaves(run indexRange) (uint64, error) {
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	current := s.tip.Load()
	child, err := s.getRecordPart(current, run.Last+1, headerPart)
	if err == nil && child != current.record {
		err = s.checkLeaf(&child.round.Header)
	}
	if err != nil {
		return 0, ignoreAbsence(err)
	}
	leaves := []chain.Hash{child.round.Header.ParentLeaf()}
	parents := indexRange{max(run.First+1, run.Last-min(run.Last, treeBatchSize-2)), run.Last}
	readHeader := func(index uint64) (*record, error) { return s.segments.readRecordPart(index, headerPart) }
	for parent, err := range iterateBackward(parents, readHeader) {
		if err != nil || parent.round.Header.Hash() != child.round.Header.PreviousHash {
			break
		}
		child, leaves = parent, append(leaves, parent.round.Header.ParentLeaf())
	}
	slices.Reverse(leaves)
	return uint64(len(leaves)), s.writeLeavesFrom(child.round, leaves)
}

// ignoreAbsence returns nil if err says that the store lacks a round or its leaf, and err if a system call has failed.
func ignoreAbsence(err error) error {
	for _, absence := range []error{ErrDamaged, ErrMissing, ErrBeforeCheckpoint, ErrNotPublished, ErrHistoryMissing} {
		if errors.Is(err, absence) {
			return nil
		}
	}
	return err
}

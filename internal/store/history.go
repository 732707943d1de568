package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/hashtree"
)

// historyTreeName carries the version of the file's layout. The round at index i has leaf i-1, which its child determines.
const historyTreeName = "history-1.tree"

// ProveHistory returns the proof of the leaf at index in the first treeSize leaves, verified against the newest history_root.
// The error is ErrNotFound unless index is below treeSize, ErrNotPublished for a tree that exceeds the store's, or ErrHistoryMissing.
func (s *Store) ProveHistory(treeSize, index uint64) (proof chain.HistoryProof, err error) {
	if index >= treeSize {
		return proof, fmt.Errorf("leaf %d in a history of %d leaves: %w", index, treeSize, ErrNotFound)
	}
	head, err := s.getHistoryHead(treeSize)
	if err != nil {
		return proof, err
	}
	proof.Leaf, proof.Path, err = s.tree.ProveLeaf(head, treeSize, index)
	return proof, s.reportTreeError(err)
}

// ReadHistoryWindow returns up to count leaves that end before index end, verified against the newest history_root.
// The window is shorter if older hashes are missing. If it would be empty, the error is one of those of ProveHistory.
func (s *Store) ReadHistoryWindow(end uint64, count int) (window chain.HistoryWindow, err error) {
	if end == 0 || count <= 0 {
		return window, fmt.Errorf("%d leaves before index %d: %w", count, end, ErrNotFound)
	}
	head, err := s.getHistoryHead(end)
	if err != nil {
		return window, err
	}
	window.Frontier, window.Leaves, err = s.tree.ReadWindow(head, end, min(end, uint64(count), chain.MaxWindowLeaves))
	return window, s.reportTreeError(err)
}

// FindMissingHistory returns the newest run of leaves, from start to end-1, that PutHistoryWindow must supply.
// end is 0 if there is none, or if the newest round has no history_root. It does no I/O.
func (s *Store) FindMissingHistory() (start, end uint64) {
	for _, run := range slices.Backward(s.missingLeaves.list()) {
		if _, err := s.getHistoryHead(run.Last); err == nil {
			return run.First - 1, run.Last
		}
	}
	return 0, 0
}

// PutHistoryWindow stores an untrusted window that ends before index end, which FindMissingHistory has returned.
// The error wraps ErrConflict if the window does not match the newest history_root.
func (s *Store) PutHistoryWindow(end uint64, window chain.HistoryWindow) error {
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	head, err := s.getHistoryHead(end)
	if err != nil {
		return err
	}
	count := uint64(len(window.Leaves))
	if count == 0 || count > chain.MaxWindowLeaves {
		return fmt.Errorf("a history window of %d leaves %w, expected 1 to %d", count, ErrConflict, chain.MaxWindowLeaves)
	}
	if err := s.tree.VerifyWindow(head, end, window.Frontier, window.Leaves); errors.Is(err, hashtree.ErrMismatch) {
		return fmt.Errorf("the history window before leaf %d %w: %w", end, ErrConflict, err)
	} else if err != nil {
		return s.reportTreeError(err)
	}
	return s.writeLeaves(end-count, window.Leaves, end-count, window.Frontier)
}

// getHistoryHead returns the newest history_root if it covers treeSize leaves.
func (s *Store) getHistoryHead(treeSize uint64) (hashtree.Head, error) {
	header := s.LatestHeader()
	switch {
	case treeSize > header.HistorySize():
		return hashtree.Head{}, fmt.Errorf("history of %d leaves: %w, the newest has %d", treeSize, ErrNotPublished, header.HistorySize())
	case header.FormatVersion == chain.Format1:
		return hashtree.Head{}, fmt.Errorf("%w: round %d has no history_root", ErrHistoryMissing, header.Round)
	}
	return hashtree.Head{LeafCount: header.HistorySize(), Root: header.HistoryRoot}, nil
}

// reportTreeError returns err, and requests a repair of the tree if hashes are missing.
func (s *Store) reportTreeError(err error) error {
	if errors.Is(err, ErrHistoryMissing) {
		s.treeDamageFound.Notify()
	}
	return err
}

// writeParentLeaves stores the hashes that consecutive, verified rounds show. It syncs them unless there is one round.
func (s *Store) writeParentLeaves(rounds []*chain.Round) error {
	leaves := make([]chain.Hash, len(rounds))
	for position, round := range rounds {
		leaves[position] = round.Header.ParentLeaf()
	}
	if err := s.writeLeavesFrom(rounds[0], leaves); err != nil || len(rounds) == 1 {
		return err
	}
	// A power loss can keep a later record of a batch and lose an earlier one. Only these leaves then link the rounds before it.
	return s.tree.Sync()
}

// writeLeavesFrom stores the frontier of first, and verified leaves that start with the ParentLeaf of first.
func (s *Store) writeLeavesFrom(first *chain.Round, leaves []chain.Hash) error {
	size := first.Header.HistorySize()
	if size == 0 {
		// The genesis header has no leaf.
		return s.writeLeaves(0, leaves[1:], 0, nil)
	}
	return s.writeLeaves(size-1, leaves, size, first.Frontier)
}

// writeLeaves stores verified leaves from index start on, and the frontier of frontierSize leaves unless that is empty.
func (s *Store) writeLeaves(start uint64, leaves []chain.Hash, frontierSize uint64, frontier chain.Frontier) error {
	if len(frontier) > 0 {
		if err := s.tree.WriteFrontier(frontierSize, frontier); err != nil {
			return fmt.Errorf("store the frontier of %d leaves: %w", frontierSize, err)
		}
	}
	if err := s.tree.WriteLeaves(start, leaves); err != nil {
		return fmt.Errorf("store the leaves from index %d: %w", start, err)
	}
	s.missingLeaves.removeRange(indexRange{start + 1, start + uint64(len(leaves))})
	return nil
}

// checkLeaf compares a header below the newest one with its leaf. It returns errOtherBranch, or ErrHistoryMissing without the leaf.
func (s *Store) checkLeaf(header *chain.Header) error {
	return s.checkLeafHash(header.HistorySize()+1, header.Hash())
}

// checkLeafHash is checkLeaf for the hash of the round at index.
func (s *Store) checkLeafHash(index uint64, hash chain.Hash) error {
	leaf, err := s.tree.ReadLeaf(index - 1)
	if err == nil && leaf != chain.HashHistoryLeaf(hash, false) && leaf != chain.HashHistoryLeaf(hash, true) {
		err = fmt.Errorf("header %s: %w", hash, errOtherBranch)
	}
	return err
}

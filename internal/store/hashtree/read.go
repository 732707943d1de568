package hashtree

import (
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/pico-markets/oracle/chain"
)

// Head is a trusted root. Sizes that are passed with it must be from 1 to LeafCount.
type Head struct {
	LeafCount uint64
	Root      chain.Hash
}

// reader is a tlog.HashReader that reads each entry at most once, so the hashes that it verifies are those that it returns.
type reader struct {
	file       *File
	byPosition map[int64]tlog.Hash
}

func (f *File) newReader() reader { return reader{f, map[int64]tlog.Hash{}} }

// ReadHashes returns ErrMissing if an entry is absent.
func (r reader) ReadHashes(positions []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(positions))
	for offset, position := range positions {
		hash, isKnown := r.byPosition[position]
		if !isKnown {
			stored, err := r.file.readPresentHash(position)
			if err != nil {
				return nil, err
			}
			hash = tlog.Hash(stored)
			r.byPosition[position] = hash
		}
		hashes[offset] = hash
	}
	return hashes, nil
}

func (f *File) readPresentHash(position int64) (chain.Hash, error) {
	hash, err := f.readHash(region{}, position)
	if err == nil && hash.IsZero() {
		level, index := tlog.SplitStoredHashIndex(position)
		err = fmt.Errorf("leaves %d to %d: %w", index<<level, (index+1)<<level-1, ErrMissing)
	}
	return hash, err
}

// verifyPrefix returns the root of the first leafCount leaves, once a consistency proof links it to head.
func (r reader) verifyPrefix(head Head, leafCount uint64) (tlog.Hash, error) {
	root, err := tlog.TreeHash(int64(leafCount), r)
	if err != nil {
		return root, err
	}
	proof, err := tlog.ProveTree(int64(head.LeafCount), int64(leafCount), r)
	if err == nil && tlog.CheckTree(proof, int64(head.LeafCount), tlog.Hash(head.Root), int64(leafCount), root) != nil {
		err = fmt.Errorf("the first %d of %d leaves: %w", leafCount, head.LeafCount, ErrMismatch)
	}
	return root, err
}

// ReadLeaf returns the leaf at index, or ErrMissing.
func (f *File) ReadLeaf(index uint64) (chain.Hash, error) {
	return f.readPresentHash(getPosition(0, index))
}

// ReadFrontier returns the roots of the perfect subtrees of the first leafCount leaves, largest first, or ErrMissing.
func (f *File) ReadFrontier(leafCount uint64) ([]chain.Hash, error) {
	hashes, err := f.newReader().ReadHashes(listFrontierPositions(leafCount))
	return convertHashes(hashes), err
}

// ProveLeaf returns the leaf at index and its inclusion path in the first treeSize leaves, verified against head, or ErrMissing.
func (f *File) ProveLeaf(head Head, treeSize, index uint64) (leaf chain.Hash, path []chain.Hash, err error) {
	hashes := f.newReader()
	root, err := hashes.verifyPrefix(head, treeSize)
	if err != nil {
		return leaf, nil, convertMismatch(err)
	}
	proof, err := tlog.ProveRecord(int64(treeSize), int64(index), hashes)
	if err == nil {
		leaf, err = f.ReadLeaf(index)
	}
	if err == nil && tlog.CheckRecord(proof, int64(treeSize), root, int64(index), tlog.Hash(leaf)) != nil {
		err = fmt.Errorf("the path of leaf %d: %w", index, ErrMismatch)
	}
	if err != nil {
		return chain.Hash{}, nil, convertMismatch(err)
	}
	return leaf, convertHashes(proof), nil
}

// ReadWindow returns up to count leaves that end before index end, and the frontier before them, verified against head.
// It returns fewer leaves if older hashes are absent, and ErrMissing if it can return none. count is from 1 to end.
func (f *File) ReadWindow(head Head, end, count uint64) (frontier, leaves []chain.Hash, err error) {
	cached, err := f.readRegion(getPosition(0, end-count), getPosition(0, end))
	if err != nil {
		return nil, nil, err
	}
	for index := end - count; index < end; index++ {
		if leaf := cached.getHash(getPosition(0, index)); leaf.IsZero() {
			leaves = leaves[:0]
		} else {
			leaves = append(leaves, leaf)
		}
	}
	for ; len(leaves) > 0; leaves = leaves[1:] {
		if frontier, err = f.ReadFrontier(end - uint64(len(leaves))); errors.Is(err, ErrMissing) {
			continue
		}
		if err == nil {
			err = f.VerifyWindow(head, end, frontier, leaves)
		}
		if err != nil {
			return nil, nil, convertMismatch(err)
		}
		return frontier, leaves, nil
	}
	return nil, nil, fmt.Errorf("the leaves before %d: %w", end, ErrMissing)
}

// VerifyWindow checks untrusted leaves that end before index end, and the frontier before them, against head.
// It returns ErrMismatch if they are wrong, and ErrMissing if the file lacks hashes of the leaves from end on.
func (f *File) VerifyWindow(head Head, end uint64, frontier, leaves []chain.Hash) error {
	start := end - uint64(len(leaves))
	if start > end || len(frontier) != len(listFrontierPositions(start)) {
		return fmt.Errorf("%w: %d frontier hashes and %d leaves are no tree of size %d", ErrMismatch, len(frontier), len(leaves), end)
	}
	hashes := f.newReader()
	for offset, position := range listFrontierPositions(start) {
		hashes.byPosition[position] = tlog.Hash(frontier[offset])
	}
	for index := start; index < end; index++ {
		completed, err := tlog.StoredHashesForRecordHash(int64(index), tlog.Hash(leaves[index-start]), hashes)
		if err != nil {
			return err
		}
		for level, hash := range completed {
			hashes.byPosition[getPosition(level, index>>level)] = hash
		}
	}
	_, err := hashes.verifyPrefix(head, end)
	return err
}

// convertMismatch reports the ErrMismatch of stored hashes as their damage.
func convertMismatch(err error) error {
	if errors.Is(err, ErrMismatch) {
		return fmt.Errorf("%w: %w", ErrMissing, err)
	}
	return err
}

func hashChildren(left, right chain.Hash) chain.Hash {
	return chain.Hash(tlog.NodeHash(tlog.Hash(left), tlog.Hash(right)))
}

func convertHashes(hashes []tlog.Hash) []chain.Hash {
	converted := make([]chain.Hash, len(hashes))
	for offset, hash := range hashes {
		converted[offset] = chain.Hash(hash)
	}
	return converted
}

package hashtree

import (
	"cmp"
	"fmt"
	"math/bits"

	"github.com/pico-markets/oracle/chain"
)

// editor changes the entries of a range of leaves in memory, and all others in the file. It keeps its first error.
type editor struct {
	file      *File
	cached    region
	isChanged bool
	err       error
}

func (e *editor) getHash(position int64) chain.Hash {
	hash, err := e.file.readHash(e.cached, position)
	e.err = cmp.Or(e.err, err)
	return hash
}

func (e *editor) setHash(position int64, hash chain.Hash) {
	switch {
	case e.getHash(position) == hash:
	case e.cached.findEntry(position) != nil:
		e.cached.setHash(position, hash)
		e.isChanged = true
	default:
		single := region{position, make([]byte, entrySize)}
		single.setHash(position, hash)
		e.err = cmp.Or(e.err, e.file.writeRegion(single))
	}
}

// editRange applies change, and then computes each ancestor of the leaves from start to end-1 whose children are present.
func (f *File) editRange(start, end uint64, change func(*editor)) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	e := &editor{file: f}
	e.cached, e.err = f.readRegion(getPosition(0, start), getPosition(0, end))
	change(e)
	for level, hasChildren := 1, start < end; hasChildren; level++ {
		hasChildren = false
		for index := start >> level; index <= (end-1)>>level; index++ {
			left, right := e.getHash(getPosition(level-1, 2*index)), e.getHash(getPosition(level-1, 2*index+1))
			if !left.IsZero() && !right.IsZero() {
				e.setHash(getPosition(level, index), hashChildren(left, right))
				hasChildren = true
			}
		}
	}
	if e.err != nil || !e.isChanged {
		return e.err
	}
	return f.writeRegion(e.cached)
}

// WriteLeaves stores the leaves from index start on, and the inner hashes that they complete.
func (f *File) WriteLeaves(start uint64, leaves []chain.Hash) error {
	return f.editRange(start, start+uint64(len(leaves)), func(e *editor) {
		for offset, leaf := range leaves {
			e.setHash(getPosition(0, start+uint64(offset)), leaf)
		}
	})
}

// WriteFrontier stores the roots of the perfect subtrees of the first leafCount leaves, largest first.
// It must precede the WriteLeaves of leaf leafCount, which computes their parents.
func (f *File) WriteFrontier(leafCount uint64, frontier []chain.Hash) error {
	return f.writeHashes(listFrontierPositions(leafCount), frontier)
}

// WriteProof stores the leaf at index of a tree of treeSize leaves, with the perfect subtrees in its inclusion path.
// With the frontier of that tree, they prove all earlier leaves in every later tree, without the leaves in between.
func (f *File) WriteProof(treeSize, index uint64, leaf chain.Hash, path []chain.Hash) error {
	// Above this height, the path consists of the frontier.
	height := bits.Len64(treeSize^index) - 1
	positions := make([]int64, height)
	for level := range positions {
		positions[level] = getPosition(level, index>>level^1)
	}
	if err := f.writeHashes(positions, path[:min(height, len(path))]); err != nil {
		return err
	}
	return f.WriteLeaves(index, []chain.Hash{leaf})
}

func (f *File) writeHashes(positions []int64, hashes []chain.Hash) error {
	if len(hashes) != len(positions) {
		return fmt.Errorf("%w: there are %d hashes, expected %d", ErrMismatch, len(hashes), len(positions))
	}
	return f.editRange(0, 0, func(e *editor) {
		for offset, position := range positions {
			e.setHash(position, hashes[offset])
		}
	})
}

// RepairRange recomputes the inner hashes above the leaves from start to end-1, and returns the indexes of the absent leaves.
func (f *File) RepairRange(start, end uint64) (absentIndexes []uint64, err error) {
	err = f.editRange(start, end, func(e *editor) {
		for index := start; index < end; index++ {
			if e.getHash(getPosition(0, index)).IsZero() {
				absentIndexes = append(absentIndexes, index)
			}
		}
	})
	return absentIndexes, err
}

func listFrontierPositions(leafCount uint64) (positions []int64) {
	for level := bits.Len64(leafCount) - 1; level >= 0; level-- {
		if leafCount>>level&1 == 1 {
			positions = append(positions, getPosition(level, leafCount>>level-1))
		}
	}
	return positions
}

package chain

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

const (
	// MaxFrontierLength bounds the frontier and the paths of any history, which has fewer than MaxRound leaves.
	MaxFrontierLength = 36
	// MaxWindowLeaves is the most leaves in a HistoryWindow.
	MaxWindowLeaves = 4096
)

// ErrNotAncestor is wrapped by the error for a valid proof that two headers are on different branches.
var ErrNotAncestor = errors.New("the headers are on different branches")

// HashHistoryLeaf returns a header's leaf in the history tree. That of a restart's base is marked, because a base may lack a certificate.
func HashHistoryLeaf(headerHash Hash, isRestartBase bool) Hash {
	if isRestartBase {
		return Hash(tlog.RecordHash(append(headerHash[:], 1)))
	}
	return Hash(tlog.RecordHash(headerHash[:]))
}

func hashHistoryNode(left, right Hash) Hash {
	return Hash(tlog.NodeHash(tlog.Hash(left), tlog.Hash(right)))
}

// HistorySize returns the number of leaves under HistoryRoot, which is also the index of the header's own leaf.
// The genesis header has no leaf.
func (h *Header) HistorySize() uint64 { return max(h.Height/2, 1) - 1 }

// ParentLeaf returns the leaf of the header's parent, the last under HistoryRoot.
func (h *Header) ParentLeaf() Hash { return HashHistoryLeaf(h.PreviousHash, h.FollowsRestart()) }

// Frontier holds the roots of a history's perfect subtrees, from the largest to the smallest: one per bit that its size has set.
type Frontier []Hash

// Root returns the root of the history, which is zero if that is empty.
func (f Frontier) Root() (root Hash) {
	for index, subtree := range slices.Backward(f) {
		if index == len(f)-1 {
			root = subtree
		} else {
			root = hashHistoryNode(subtree, root)
		}
	}
	return root
}

// Append returns a new frontier with one more leaf. size is the number of leaves of f.
func (f Frontier) Append(size uint64, leaf Hash) Frontier {
	for ; size%2 == 1; size /= 2 {
		f, leaf = f[:len(f)-1], hashHistoryNode(f[len(f)-1], leaf)
	}
	return append(slices.Clip(f), leaf)
}

// Fits reports whether f has the length of a history of size leaves.
func (f Frontier) Fits(size uint64) bool { return size < MaxRound && len(f) == bits.OnesCount64(size) }

// HistoryProof is a leaf with its RFC 6962 inclusion path.
type HistoryProof struct {
	Leaf Hash   `json:"leaf"`
	Path []Hash `json:"path"`
}

// ProveHistory returns the proof of the leaf at index in the history of size leaves, whose hashes reader holds.
func ProveHistory(size, index uint64, reader tlog.HashReader) (HistoryProof, error) {
	if size >= MaxRound || index >= size {
		return HistoryProof{}, fmt.Errorf("a history of %d leaves has no index %d", size, index)
	}
	path, err := tlog.ProveRecord(int64(size), int64(index), reader)
	if err != nil {
		return HistoryProof{}, err
	}
	leaf, err := reader.ReadHashes([]int64{tlog.StoredHashIndex(0, int64(index))})
	if err != nil {
		return HistoryProof{}, err
	}
	return HistoryProof{Hash(leaf[0]), convertHashes[Hash](path)}, nil
}

func convertHashes[To, From ~[32]byte](hashes []From) []To {
	converted := make([]To, len(hashes))
	for index, hash := range hashes {
		converted[index] = To(hash)
	}
	return converted
}

// VerifyLeaf checks that proof holds the leaf at index under h.HistoryRoot.
func (h *Header) VerifyLeaf(index uint64, proof HistoryProof) error {
	size := h.HistorySize()
	if h.FormatVersion != FormatVersion || size >= MaxRound || index >= size {
		return fmt.Errorf("round %d of format %d has no history leaf %d", h.Round, h.FormatVersion, index)
	}
	path := convertHashes[tlog.Hash](proof.Path)
	if tlog.CheckRecord(path, int64(size), tlog.Hash(h.HistoryRoot), int64(index), tlog.Hash(proof.Leaf)) != nil {
		return fmt.Errorf("the proof of leaf %d does not match history_root %s of round %d", index, h.HistoryRoot, h.Round)
	}
	return nil
}

// VerifyAncestor checks that h descends from earlier, a published header of a lower height. The error wraps ErrNotAncestor
// if proof is valid and shows another branch. If isRestartBase is true, only its own certificate proves the results of earlier.
func (h *Header) VerifyAncestor(earlier *Header, proof HistoryProof) (isRestartBase bool, err error) {
	if earlier.Height == 0 || earlier.Height%2 != 0 {
		return false, fmt.Errorf("round %d has height %d, which no published header has", earlier.Round, earlier.Height)
	}
	index, hash := earlier.HistorySize(), earlier.Hash()
	if err := h.VerifyLeaf(index, proof); err != nil {
		return false, err
	}
	isRestartBase = proof.Leaf == HashHistoryLeaf(hash, true)
	hasSamePrefix := earlier.FormatVersion == Format1 || proof.ExtractFrontier(h.HistorySize(), index).Root() == earlier.HistoryRoot
	if !hasSamePrefix || !isRestartBase && proof.Leaf != HashHistoryLeaf(hash, false) {
		return false, fmt.Errorf("round %d does not descend from round %d with hash %s: %w", h.Round, earlier.Round, hash, ErrNotAncestor)
	}
	return isRestartBase, nil
}

// ExtractFrontier returns the frontier of the leaves before index: the path's left siblings. p must be valid for size and index.
func (p HistoryProof) ExtractFrontier(size, index uint64) (frontier Frontier) {
	path := p.Path
	for width := size; width > 1; index, width = index/2, (width+1)/2 {
		if index%2 == 1 {
			frontier = append(frontier, path[0])
		}
		if index^1 < width {
			path = path[1:]
		}
	}
	slices.Reverse(frontier)
	return frontier
}

// HistoryWindow holds the last leaves of a history, and the frontier before them. It proves any of those leaves.
type HistoryWindow struct {
	Frontier Frontier `json:"frontier"`
	Leaves   []Hash   `json:"leaves"`
}

// Root returns the root of the history of end leaves that w ends.
func (w *HistoryWindow) Root(end uint64) (Hash, error) {
	start, err := w.findStart(end)
	if err != nil {
		return Hash{}, err
	}
	frontier := w.Frontier
	for offset, leaf := range w.Leaves {
		frontier = frontier.Append(start+uint64(offset), leaf)
	}
	return frontier.Root(), nil
}

// Prove returns the unverified proof of the leaf at index, in the history of end leaves that w ends.
func (w *HistoryWindow) Prove(end, index uint64) (HistoryProof, error) {
	start, err := w.findStart(end)
	if err != nil {
		return HistoryProof{}, err
	}
	if index < start {
		return HistoryProof{}, fmt.Errorf("the history window starts at leaf %d, after leaf %d", start, index)
	}

	hashes := map[int64]tlog.Hash{}
	reader := tlog.HashReaderFunc(func(indexes []int64) (found []tlog.Hash, _ error) {
		for _, storedIndex := range indexes {
			found = append(found, hashes[storedIndex])
		}
		return found, nil
	})
	size := start
	for _, subtree := range slices.Backward(w.Frontier) {
		level := bits.TrailingZeros64(size)
		size -= 1 << level
		hashes[tlog.StoredHashIndex(level, int64(size>>level))] = tlog.Hash(subtree)
	}
	for offset, leaf := range w.Leaves {
		leafIndex := int64(start) + int64(offset)
		completed, _ := tlog.StoredHashesForRecordHash(leafIndex, tlog.Hash(leaf), reader) // reader never fails.
		for level, hash := range completed {
			hashes[tlog.StoredHashIndex(level, leafIndex>>level)] = hash
		}
	}
	return ProveHistory(end, index, reader)
}

func (w *HistoryWindow) findStart(end uint64) (uint64, error) {
	count := uint64(len(w.Leaves))
	if count > min(end, MaxWindowLeaves) || !w.Frontier.Fits(end-count) {
		return 0, fmt.Errorf("a window of %d leaves and %d frontier hashes cannot end a history of %d leaves", count, len(w.Frontier), end)
	}
	return end - count, nil
}

// Encode returns the canonical encoding.
func (w *HistoryWindow) Encode() []byte { return encoder(nil).hashes(w.Frontier).hashes(w.Leaves) }

// DecodeHistoryWindow decodes the output of HistoryWindow.Encode.
func DecodeHistoryWindow(data []byte) (*HistoryWindow, error) {
	return decodeAll("history window", data, func(w *HistoryWindow, d *decoder) { w.Frontier, w.Leaves = d.hashes(), d.hashes() })
}

package store

import (
	"context"
	"errors"
	"io"
	"iter"
	"math/bits"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/disk"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	// proofIndexName carries the version of the file's layout.
	proofIndexName = "proofs-1.index"
	// A round's results are split into at most maxSubtreeCount equal subtrees. Its slot in the
	// index holds the nodes from their roots upwards, at their positions in a binary heap.
	maxSubtreeCount = 16
	hashBytes       = len(chain.Hash{})
	proofSlotBytes  = 2 * maxSubtreeCount * hashBytes

	proofIndexInterval = time.Minute
	// With fewer than minSpareCoreCount cores, proofIndexPause follows each round, so that votes come first.
	minSpareCoreCount = 4
	proofIndexPause   = 2 * time.Millisecond
)

// proofIndex makes a Merkle path cost a sixteenth of the tree. It needs no checksum, sync or
// repair, because each path is checked against its header, and the whole tree is the fallback.
type proofIndex struct {
	file *os.File
	// extendMutex serializes IndexProofs, which takes the file's size for its progress.
	extendMutex sync.Mutex
}

func (p *proofIndex) open(path string) (err error) {
	p.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, disk.FileMode)
	return err
}

func getProofSlotOffset(header *chain.Header) int64 {
	return int64(header.Height/2) * int64(proofSlotBytes)
}

// getSubtreeSize returns the least power of two that splits pairCount into at most maxSubtreeCount parts.
func getSubtreeSize(pairCount int) int { return 1 << bits.Len(uint((pairCount-1)/maxSubtreeCount)) }

// iterateSiblings yields the offset in a slot of each hash that a pair's path has above its subtree.
func iterateSiblings(pairIndex, pairCount int) iter.Seq[int] {
	return func(yield func(int) bool) {
		size := getSubtreeSize(pairCount)
		index, width := pairIndex/size, (pairCount+size-1)/size
		for levelStart := maxSubtreeCount; width > 1; index, width, levelStart = index/2, (width+1)/2, levelStart/2 {
			if index^1 < width && !yield((levelStart+(index^1))*hashBytes) {
				return
			}
		}
	}
}

// FindMerklePath returns the path of one pair of a stored round, or nil if the index does not have it.
func (s *Store) FindMerklePath(round *chain.Round, committee *chain.Committee, pairIndex int) []chain.Hash {
	var slot [proofSlotBytes]byte
	if _, err := s.proofs.file.ReadAt(slot[:], getProofSlotOffset(&round.Header)); err != nil {
		return nil
	}
	pairCount := len(committee.Pairs)
	size := getSubtreeSize(pairCount)
	start := pairIndex / size * size
	end := min(start+size, pairCount)
	path := chain.NewResultTree(committee.Pairs[start:end], round.Results[start:end]).Path(pairIndex - start)
	for offset := range iterateSiblings(pairIndex, pairCount) {
		path = append(path, chain.Hash(slot[offset:]))
	}
	if round.Header.VerifyResult(committee, committee.Pairs[pairIndex], round.Results[pairIndex], path) != nil {
		return nil
	}
	return path
}

// IndexProofs extends the index to the newest round. The store calls it every minute.
func (s *Store) IndexProofs(ctx context.Context) error {
	s.proofs.extendMutex.Lock()
	defer s.proofs.extendMutex.Unlock()
	size, err := s.proofs.file.Seek(0, io.SeekEnd)
	for height := max(s.FirstHeight(), 2*uint64(size/int64(proofSlotBytes))); err == nil && height <= s.LatestHeight(); height += 2 {
		err = errors.Join(ctx.Err(), s.indexRound(height))
		if runtime.GOMAXPROCS(0) < minSpareCoreCount {
			ctxtime.Sleep(ctx, proofIndexPause)
		}
	}
	return err
}

func (s *Store) indexRound(height uint64) error {
	var committee *chain.Committee
	round, err := s.RoundAtHeight(height)
	if err == nil {
		committee, err = s.getResultCommittee(round)
	}
	if isLost(err) {
		return nil
	} else if err != nil {
		return err
	}
	var slot [proofSlotBytes]byte
	tree, pairCount := chain.NewResultTree(committee.Pairs, round.Results), len(committee.Pairs)
	for pairIndex := 0; pairIndex < pairCount; pairIndex += getSubtreeSize(pairCount) {
		path, offsets := tree.Path(pairIndex), slices.Collect(iterateSiblings(pairIndex, pairCount))
		for level, sibling := range path[len(path)-len(offsets):] {
			copy(slot[offsets[level]:], sibling[:])
		}
	}
	_, err = s.proofs.file.WriteAt(slot[:], getProofSlotOffset(&round.Header))
	return err
}

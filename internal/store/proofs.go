package store

import (
	"context"
	"errors"
	"io"
	"math"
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
	proofIndexName = "proofs-2.index"
	// A round's slot in the index holds chain.ResultTree.ListSubtreeRoots.
	hashBytes      = len(chain.Hash{})
	proofSlotBytes = chain.MaxSubtreeRoots * hashBytes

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
	// unindexed holds the indexes of rounds that may lack their slot although the file extends beyond it.
	unindexed rangeSet
}

func (p *proofIndex) open(path string) (err error) {
	p.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, disk.FileMode)
	return err
}

// truncate makes IndexProofs continue after the round at lastIndex, unless it is behind that.
func (p *proofIndex) truncate(lastIndex uint64) error {
	info, err := p.file.Stat()
	if size := int64(lastIndex+1) * int64(proofSlotBytes); err == nil && info.Size() > size {
		return p.file.Truncate(size)
	}
	return err
}

// discardUpTo frees the slots of the rounds up to lastIndex.
func (p *proofIndex) discardUpTo(lastIndex uint64) error {
	return disk.DiscardPrefix(p.file, int64(lastIndex+1)*int64(proofSlotBytes))
}

func getProofSlotOffset(header *chain.Header) int64 {
	return int64(header.Height/2) * int64(proofSlotBytes)
}

// FindMerklePath returns the path of one pair of a stored round, or nil if the index does not have it.
// The next IndexProofs then adds that round.
func (s *Store) FindMerklePath(round *chain.Round, committee *chain.Committee, pairIndex int) []chain.Hash {
	var slot [proofSlotBytes]byte
	if _, err := s.proofs.file.ReadAt(slot[:], getProofSlotOffset(&round.Header)); err != nil {
		return nil
	}
	var roots [chain.MaxSubtreeRoots]chain.Hash
	for index := range roots {
		roots[index] = chain.Hash(slot[index*hashBytes:])
	}
	path := round.FindResultPath(committee, pairIndex, &roots)
	if round.Header.VerifyResult(committee, committee.Pairs[pairIndex], round.Results[pairIndex], path) != nil {
		s.proofs.unindexed.add(round.Header.Height / 2)
		return nil
	}
	return path
}

// IndexProofs extends the index to the newest round, and then adds the rounds that it has skipped. The store calls it every minute.
func (s *Store) IndexProofs(ctx context.Context) error {
	s.proofs.extendMutex.Lock()
	defer s.proofs.extendMutex.Unlock()
	size, err := s.proofs.file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	slotCount, skipped := uint64(size/int64(proofSlotBytes)), s.proofs.unindexed.list()
	err = s.indexRounds(ctx, indexRange{slotCount, math.MaxUint64})
	for _, run := range slices.Backward(skipped) {
		if err != nil {
			break
		}
		s.proofs.unindexed.removeRange(run)
		if run.First < slotCount {
			err = s.indexRounds(ctx, indexRange{run.First, min(run.Last, slotCount-1)})
		}
	}
	return err
}

// indexRounds writes the slots of the stored rounds of run.
func (s *Store) indexRounds(ctx context.Context, run indexRange) (err error) {
	for index := max(s.FirstHeight()/2, run.First); err == nil && index <= min(run.Last, s.LatestHeight()/2); index++ {
		if current := s.tip.Load(); current.findGap(index) >= 0 {
			index = current.gaps[current.findGap(index)].Last
			continue
		}
		err = errors.Join(ctx.Err(), s.indexRound(2*index))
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
	if isLost(err) || err != nil && ignoreAbsence(err) == nil {
		return nil
	} else if err != nil {
		return err
	}
	var slot [proofSlotBytes]byte
	for index, root := range chain.NewResultTree(round.Header.FormatVersion, committee, round.Results).ListSubtreeRoots() {
		copy(slot[index*hashBytes:], root[:])
	}
	_, err = s.proofs.file.WriteAt(slot[:], getProofSlotOffset(&round.Header))
	return err
}

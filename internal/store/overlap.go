package store

import (
	"iter"
	"os"
	"slices"
)

// writeBatchSize bounds the copied records in memory.
const writeBatchSize = 256

// iterateHiddenRecords yields the descendants of newest in the files that precede its own. A backup that is copied beside the
// file of a checkpoint can reach further than that file. Only the hash link tells such records from those of a dropped branch.
func (s *segmentSet) iterateHiddenRecords(newest *record) iter.Seq[*record] {
	sorted := *s.sorted.Load()
	return func(yield func(*record) bool) {
		var frame []byte
		for _, source := range slices.Backward(sorted) {
			for source.firstIndex <= newest.index() && s.readSegmentFrame(source, newest.index()+1, &frame) == nil {
				child, err := decodeRecord(frame, newest.index()+1, wholeRecord)
				if err != nil || child.round.Header.CheckParent(&newest.round.Header) != nil {
					break
				}
				newest = child
				if !yield(child) {
					return
				}
			}
		}
	}
}

// adoptHiddenRecords appends the records of iterateHiddenRecords below endIndex, and returns the newest record.
func (s *segmentSet) adoptHiddenRecords(newest *record, endIndex uint64) (*record, error) {
	var batch []*record
	for hidden := range s.iterateHiddenRecords(newest) {
		if hidden.index() >= endIndex {
			break
		}
		newest, batch = hidden, append(batch, hidden)
		if len(batch) < writeBatchSize {
			continue
		}
		if err := s.writeRecords(batch); err != nil {
			return nil, err
		}
		batch = nil
	}
	return newest, s.writeRecords(batch)
}

// fillGaps adopts the hidden records after each file that ends before the next one begins.
func (s *segmentSet) fillGaps() error {
	sorted := *s.sorted.Load()
	for position := 1; position < len(sorted); position++ {
		source, endIndex := sorted[position-1], sorted[position].firstIndex
		info, err := os.Stat(s.getPath(source))
		if err != nil {
			return err
		}
		gapIndex := source.firstIndex + uint64(info.Size()/source.recordSize)
		if gapIndex >= endIndex {
			continue
		}
		if last, err := s.readRecord(gapIndex - 1); err == nil {
			if _, err := s.adoptHiddenRecords(last, endIndex); err != nil {
				return err
			}
		}
	}
	return nil
}

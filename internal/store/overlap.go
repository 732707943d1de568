package store

import (
	"iter"
	"slices"
)

// iterateHiddenRecords yields the descendants of newest in the files that precede its own. A backup that is copied beside the
// file of a checkpoint can reach further than that file. Only the hash link tells such records from those of a dropped branch.
func (s *segmentSet) iterateHiddenRecords(newest *record) iter.Seq[*record] {
	sorted := *s.sorted.Load()
	return func(yield func(*record) bool) {
		var frame []byte
		for _, source := range slices.Backward(sorted) {
			for source.firstIndex <= newest.index() && s.readSegmentFrame(source, newest.index()+1, &frame) == nil {
				child, err := decodeRecord(frame, newest.index()+1)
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

// adoptHiddenRecords appends the records of iterateHiddenRecords, and returns the newest record.
func (s *segmentSet) adoptHiddenRecords(newest *record) (*record, error) {
	var batch []*record
	for newest = range s.iterateHiddenRecords(newest) {
		batch = append(batch, newest)
		if len(batch) < commitBatchSize {
			continue
		}
		if err := s.writeRecords(batch); err != nil {
			return nil, err
		}
		batch = nil
	}
	return newest, s.writeRecords(batch)
}

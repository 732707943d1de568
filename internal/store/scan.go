package store

import (
	"iter"
	"slices"
	"sync"
)

const (
	// scanReaderCount concurrent readers keep a solid-state disk busy. Each reads forwards, which the kernel prefetches.
	scanReaderCount = 8
	// maxScanChunkSize records per reader bound the memory of a scan to 80 MB at 4,000 pairs.
	maxScanChunkSize = 64
)

// iterateBackward yields the results of read for the indexes of run, newest first. It reads ahead in batches that double in size,
// so a short scan wastes few reads.
func iterateBackward(run indexRange, read func(index uint64) (*record, error)) iter.Seq2[*record, error] {
	type result struct {
		stored *record
		err    error
	}
	return func(yield func(*record, error) bool) {
		for count := uint64(1); !run.isEmpty(); count = min(2*count, scanReaderCount*maxScanChunkSize) {
			batch := make([]result, min(count, run.Last-run.First+1))
			run.Last -= uint64(len(batch))
			var readers sync.WaitGroup
			for start := 0; start < len(batch); start += maxScanChunkSize {
				readers.Go(func() {
					for offset := start; offset < min(start+maxScanChunkSize, len(batch)); offset++ {
						batch[offset].stored, batch[offset].err = read(run.Last + 1 + uint64(offset))
					}
				})
			}
			readers.Wait()
			for _, next := range slices.Backward(batch) {
				if !yield(next.stored, next.err) {
					return
				}
			}
		}
	}
}

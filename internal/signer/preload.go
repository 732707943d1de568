package signer

import (
	"sync"

	"github.com/pico-markets/oracle/internal/support/wakeup"
)

const (
	// A batch of chunks is sent once it has minBatchBytes. A write waits for at most one batch, which ends at maxBatchBytes.
	minBatchBytes = 64 << 10
	maxBatchBytes = 256 << 10
	// maxQueueBytes of chunks may wait. Further ones travel with their record.
	maxQueueBytes = 8 << 20
)

// chunkQueue holds the chunks that are not sent yet.
type chunkQueue struct {
	hasBatch wakeup.Signal

	mutex  sync.Mutex
	chunks [][]byte
	size   int
}

// takeBatch returns nil if the queue has less than minBatchBytes.
func (q *chunkQueue) takeBatch() (batch [][]byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.size < minBatchBytes {
		return nil
	}
	for remainingSize := max(0, q.size-maxBatchBytes); q.size > remainingSize; q.chunks = q.chunks[1:] {
		batch, q.size = append(batch, q.chunks[0]), q.size-len(q.chunks[0])
	}
	return batch
}

// Preload sends entry in the background, so that a later write need not carry it. It retains entry, and does not block.
func (s *Session) Preload(entry []byte) {
	q := &s.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(entry) < minChunkBytes || q.size+len(entry) > maxQueueBytes {
		return
	}
	if q.chunks, q.size = append(q.chunks, entry), q.size+len(entry); q.size >= minBatchBytes {
		q.hasBatch.Notify()
	}
}

// sendChunks returns when the session ends.
func (s *Session) sendChunks() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.queue.hasBatch:
		}
		for batch := s.queue.takeBatch(); batch != nil; batch = s.queue.takeBatch() {
			s.sendBatch(batch)
		}
	}
}

func (s *Session) sendBatch(batch [][]byte) {
	s.cacheMutex.Lock()
	defer s.cacheMutex.Unlock()
	if _, _, err := s.post(pathAddChunks, appendRecords(nil, batch)); err == nil {
		s.cache.addChunks(batch)
	}
}

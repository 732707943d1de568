package broadcast

// A request is late if its height is outside the round in progress. Sync can serve whatever such a requester lacks, so
// neither time nor a new connection renews these limits, which hold per member and height.
const (
	maxLateBlockCount = 2
	maxLateEntryCount = 32
)

// lateReplies counts what one member has drawn by late requests.
type lateReplies struct {
	blockCount, entryCount int
}

// admitLateBlock counts one block for member, and reports whether it is within maxLateBlockCount.
func (e *Exchange) admitLateBlock(member int) bool {
	late := &e.senders[member].late
	late.blockCount++
	return late.blockCount <= maxLateBlockCount
}

// admitLateEntries returns the first of authors that keep member within maxLateEntryCount and maxAttachedSize.
func (e *Exchange) admitLateEntries(member int, authors []int) []int {
	if len(authors) == 0 {
		return nil
	}
	late := &e.senders[member].late
	entrySize := len(e.pool.GetEntry(authors[0]).Encoded)
	limit := min(maxLateEntryCount, maxAttachedSize/entrySize)

	count := min(len(authors), max(limit-late.entryCount, 0))
	late.entryCount += count
	return authors[:count]
}

// LimitStreams follows publication, and treats the entries that still wait for the uplink as late requests.
// Those for 99 members could otherwise fill it for 17 s at 4,000 pairs.
func (e *Exchange) LimitStreams() {
	for member := range e.senders {
		stream := &e.senders[member].stream
		stream.pending = e.admitLateEntries(member, stream.pending)
	}
}

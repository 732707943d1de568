package replica

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/internal/wire"
)

// Bytes per second of stored rounds, to all peers together. History yields to a round in progress,
// so a third of the members cannot delay prices by asking for it.
const (
	idleSyncRate = 32 << 20
	busySyncRate = 1 << 20
)

// syncQueue paces sync requests instead of dropping them, which would cost the requester a timeout.
type syncQueue struct {
	// waiting peers each have one request.
	waiting []*peer
	// releasedSize is the estimated size of the response that was admitted at releasedAt.
	releasedSize int
	releasedAt   time.Duration
}

func (r *Replica) queueSyncRequest(p *peer, request *wire.Message) {
	if p.syncRequest == nil {
		r.syncQueue.waiting = append(r.syncQueue.waiting, p)
	} else {
		r.reportDrop(wire.DropRateLimited)
	}
	p.syncRequest = request
}

// releaseSyncJobs admits the waiting peers, the one that has lately drawn least first.
func (r *Replica) releaseSyncJobs() {
	q, rate := &r.syncQueue, time.Duration(idleSyncRate)
	if r.roster.self >= 0 && r.pacer.Pulse() > r.tip.Header.Round {
		rate = busySyncRate
	}
	for len(q.waiting) > 0 && r.clock.HasReached(q.releasedAt+time.Duration(q.releasedSize)*time.Second/rate) {
		next := slices.MinFunc(q.waiting, func(a, b *peer) int { return int(a.syncUsage - b.syncUsage) })
		q.waiting = slices.DeleteFunc(q.waiting, func(p *peer) bool { return p == next })
		request := next.syncRequest
		if next.syncRequest = nil; next.isConnected {
			q.releasedSize, q.releasedAt = r.estimateSyncSize(request), r.clock.Now
			next.syncUsage = max(next.syncUsage, r.clock.Now) + time.Duration(q.releasedSize)*time.Second/busySyncRate
			r.output.SyncJobs = append(r.output.SyncJobs, SyncJob{next.key, request})
		}
	}
}

func (r *Replica) estimateSyncSize(request *wire.Message) int {
	const bytesPerResult, bytesPerPrice, bytesPerHeader = 20, 4, 512
	roundSize := bytesPerHeader + bytesPerResult*len(r.tip.Committee.Pairs)
	if request.GetSyncRequest().GetWithTranscripts() {
		roundSize += bytesPerPrice * len(r.tip.Committee.Pairs) * len(r.tip.Committee.Members)
	}
	roundCount := min((r.storedHeight+2-min(request.GetHeight(), r.storedHeight+2))/2, maxSyncRounds)
	return min(bytesPerHeader+int(roundCount)*roundSize, syncResponseSize)
}

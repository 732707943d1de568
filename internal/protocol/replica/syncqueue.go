package replica

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Bytes per second of stored rounds, to all peers together. History yields to a round in progress,
// so a third of the members cannot delay prices by asking for it.
const (
	idleSyncRate = 32 << 20
	busySyncRate = 1 << 20
)

// A peer that catches up asks for ever later rounds. For earlier ones, each peer gets one member's
// share of repeatSyncRate bytes per second, so that a faulty third draws no more from a larger committee.
// An offender gets none.
const (
	repeatSyncRate          = 512 << 10
	minRepeatSyncShareCount = 16
	repeatSyncBurst         = 256 * time.Second
	// A peer that reconnects may have lost its disk, so it can start over, once per syncResetInterval.
	syncResetInterval = time.Hour
)

const bytesPerPrice = 4

// syncQueue paces sync requests instead of dropping them, which would cost the requester a timeout.
type syncQueue struct {
	// waiting peers each have one request.
	waiting []*peer
	// releasedSize is the estimated size of the response that was admitted at releasedAt.
	releasedSize int
	releasedAt   time.Duration
}

func (r *Replica) queueSyncRequest(p *peer, request *wire.Message) {
	isOffender := r.roster.offenders.Has(r.roster.committee.FindMember(p.key))
	if request.GetHeight() < p.syncedHeight && (isOffender || p.repeatSyncUsage.isExhausted(r.clock.Now, repeatSyncBurst)) {
		if !p.canResetSync || r.clock.Now < p.nextSyncResetAt {
			r.reportDrop(wire.DropRateLimited)
			return
		}
		p.syncedHeight, p.canResetSync, p.nextSyncResetAt = 0, false, r.clock.Now+syncResetInterval
	}
	if p.syncRequest == nil {
		r.syncQueue.waiting = append(r.syncQueue.waiting, p)
	} else {
		r.reportDrop(wire.DropRateLimited)
	}
	p.syncRequest = request
}

// releaseSyncJobs admits the waiting peers, the one that has lately drawn least first.
func (r *Replica) releaseSyncJobs() {
	q, rate := &r.syncQueue, idleSyncRate
	if r.roster.self >= 0 && r.pacer.Pulse() > r.tip.Header.Round {
		rate = busySyncRate
	}
	for len(q.waiting) > 0 && r.clock.HasReached(q.releasedAt+computeTransferTime(q.releasedSize, rate)) {
		next := slices.MinFunc(q.waiting, func(a, b *peer) int { return int(a.syncUsage - b.syncUsage) })
		q.waiting = slices.DeleteFunc(q.waiting, func(p *peer) bool { return p == next })
		request := next.syncRequest
		if next.syncRequest = nil; next.isConnected {
			roundCount, size := r.estimateSyncResponse(request)
			q.releasedSize, q.releasedAt = size, r.clock.Now
			if request.GetHeight() < next.syncedHeight {
				next.repeatSyncUsage.charge(r.clock.Now, computeTransferTime(size, repeatSyncRate/max(len(r.roster.peers), minRepeatSyncShareCount)))
			}
			// A response has at least one round and an eighth of the estimated ones, at two heights each.
			next.syncedHeight = max(next.syncedHeight, min(request.GetHeight(), r.storedHeight)+uint64(roundCount+3)/4)
			next.syncUsage.charge(r.clock.Now, computeTransferTime(size, busySyncRate))
			r.output.SyncJobs = append(r.output.SyncJobs, SyncJob{next.key, request})
		}
	}
}

func computeTransferTime(size, bytesPerSecond int) time.Duration {
	return time.Duration(size) * time.Second / time.Duration(bytesPerSecond)
}

func (r *Replica) estimateSyncResponse(request *wire.Message) (roundCount, size int) {
	const bytesPerResult, bytesPerHeader = 20, 512
	roundSize := bytesPerHeader + bytesPerResult*len(r.tip.Committee.Pairs)
	if request.GetSyncRequest().GetWithTranscripts() {
		roundSize += bytesPerPrice * len(r.tip.Committee.Pairs) * len(r.tip.Committee.Members)
	}
	storedCount := (r.storedHeight + 2 - min(request.GetHeight(), r.storedHeight+2)) / 2
	roundCount = min(int(min(storedCount, maxSyncRounds)), SyncResponseSize/roundSize+1)
	return roundCount, min(bytesPerHeader+roundCount*roundSize, SyncResponseSize)
}

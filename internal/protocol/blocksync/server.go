package blocksync

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// busyRate is the bytes per second of stored rounds, to all peers together, while a round is in progress.
const busyRate = 1 << 20

// A peer that catches up asks for ever later rounds. For earlier ones, each peer gets one member's
// share of repeatRate bytes per second, so that a faulty third consumes no more of a larger committee.
const (
	repeatRate          = 512 << 10
	minRepeatShareCount = 16
	repeatBurstSeconds  = 256
	// A peer that reconnects may have lost its disk, so it can start over, once per resetInterval.
	resetInterval = time.Hour
)

// Job is a peer's admitted request for stored rounds.
type Job struct {
	Peer chain.MemberKey
	// Message has a SyncRequest body.
	Message *wire.Message
}

// Server paces requests instead of dropping them, which would cost the requester a timeout.
type Server struct {
	requesters map[*peers.Peer]*requester
	// waiting peers each have one request.
	waiting []*peers.Peer
	// sentAt is when the last response ends in the history backlog, and busyUntil when it would at busyRate.
	// Replies that are charged later do not move sentAt, so they cannot starve sync.
	sentAt, busyUntil time.Duration
}

type requester struct {
	request *wire.Message
	// usedUntil is when its responses would end at busyRate, and orders the queue.
	usedUntil time.Duration
	// servedHeight is about where the rounds end that it got, the last of them at servedAt.
	servedHeight          uint64
	servedAt, nextResetAt time.Duration
	repeats               *rate.Limiter
}

// Enqueue accepts p's request, which replaces one that is waiting.
func (s *Server) Enqueue(m *peers.Members, p *peers.Peer, request *wire.Message) {
	if s.requesters[p] == nil {
		s.addRequester(m, p)
	}
	r, now := s.requesters[p], m.Clock.Now
	if request.GetHeight() < r.servedHeight && r.repeats.TokensAt(m.Clock.GetTime()) < 0 {
		if hasReconnected := p.ConnectedAt > r.servedAt; !hasReconnected || now < r.nextResetAt {
			m.ReportDrop(wire.DropRateLimited)
			return
		}
		r.servedHeight, r.nextResetAt = 0, now+resetInterval
	}
	if r.request == nil {
		s.waiting = append(s.waiting, p)
	} else {
		m.ReportDrop(wire.DropRateLimited)
	}
	r.request = request
}

func (s *Server) addRequester(m *peers.Members, p *peers.Peer) {
	if s.requesters == nil {
		s.requesters = map[*peers.Peer]*requester{}
	}
	maps.DeleteFunc(s.requesters, func(p *peers.Peer, _ *requester) bool { return m.Get(p.Key) != p })
	s.waiting = slices.DeleteFunc(s.waiting, func(p *peers.Peer) bool { return s.requesters[p] == nil })
	share := repeatRate / max(len(m.Peers), minRepeatShareCount)
	s.requesters[p] = &requester{repeats: rate.NewLimiter(rate.Limit(share), share*repeatBurstSeconds)}
}

// Release admits the waiting requests that are due, that of the lightest user first.
func (s *Server) Release(m *peers.Members, storedHeight uint64, isRoundInProgress bool) (jobs []Job) {
	for len(s.waiting) > 0 {
		releaseAt := s.sentAt
		if isRoundInProgress {
			releaseAt = max(releaseAt, s.busyUntil)
		}
		if m.Clock.ScheduleAt(releaseAt); !m.Clock.HasReached(releaseAt) {
			break
		}
		p := slices.MinFunc(s.waiting, func(a, b *peers.Peer) int { return cmp.Compare(s.getRank(a), s.getRank(b)) })
		s.waiting = slices.DeleteFunc(s.waiting, func(other *peers.Peer) bool { return other == p })
		r := s.requesters[p]
		request := r.request
		if r.request = nil; !p.IsConnected {
			continue
		}
		roundCount, size := estimateResponse(m.Committee, storedHeight, request)
		transferTime := time.Duration(size) * time.Second / busyRate
		s.sentAt, s.busyUntil = m.ChargeHistory(size), m.Clock.Now+transferTime
		if request.GetHeight() < r.servedHeight {
			r.repeats.ReserveN(m.Clock.GetTime(), min(size, r.repeats.Burst()))
		}
		// A response has at least one round and an eighth of the estimated ones, at two heights each.
		r.servedHeight, r.servedAt = max(r.servedHeight, min(request.GetHeight(), storedHeight)+uint64(roundCount+3)/4), m.Clock.Now
		r.usedUntil = max(r.usedUntil, m.Clock.Now) + transferTime
		jobs = append(jobs, Job{p.Key, request})
	}
	return jobs
}

// getRank puts outsiders last, because they can connect under a new key without a record of use.
func (s *Server) getRank(p *peers.Peer) time.Duration {
	const outsiderPenalty = 24 * time.Hour
	if p.IsInMesh {
		return s.requesters[p].usedUntil
	}
	return s.requesters[p].usedUntil + outsiderPenalty
}

func estimateResponse(committee *chain.Committee, storedHeight uint64, request *wire.Message) (roundCount, size int) {
	const bytesPerResult, bytesPerHeader = 20, 512
	roundSize := bytesPerHeader + bytesPerResult*len(committee.Pairs)
	if request.GetSyncRequest().GetWithTranscripts() {
		roundSize += bytesPerPrice * len(committee.Pairs) * len(committee.Members)
	}
	storedCount := (storedHeight + 2 - min(request.GetHeight(), storedHeight+2)) / 2
	roundCount = min(int(min(storedCount, maxRoundCount)), getRoundLimit(request), ResponseSize/roundSize+1)
	return roundCount, min(bytesPerHeader+roundCount*roundSize, ResponseSize)
}

package replica

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Limits of one peer's messages for later heights. A node further behind catches up by rounds.
const (
	maxBufferedHeights = heightsPerRound
	maxBufferedCount   = 32
	minBufferedSize    = 64 << 10
	maxBufferedSize    = 256 << 10
)

// Receive implements Machine.
func (r *Replica) Receive(now Instant, key chain.MemberKey, message *wire.Message) {
	r.setTime(now)
	p := r.peers.Get(key)
	if p == nil || key == r.key {
		r.reportDrop(wire.DropNonMember)
		return
	}
	// Replies with entries are large, and the honest members are a quorum without the offenders, which can catch up by sync.
	if isEntriesRequest(message) && r.offenders.Has(r.members.Committee.FindMember(key)) {
		r.reportDrop(wire.DropOffender)
		return
	}

	// The newest status of every peer is retained.
	if len(message.GetStatus().GetSubscriptions()) > chain.MaxMembers/8 {
		r.reportDrop(wire.DropMalformed)
		return
	}

	switch body := message.GetBody().(type) {
	case nil:
		r.reportDrop(wire.DropMalformed)
	case *wire.Message_SyncRequest:
		r.syncServer.Enqueue(r.members, p, message)
	case *wire.Message_SyncResponse:
		r.receiveSyncResponse(p, body.SyncResponse)
	case *wire.Message_CommitteeRequest:
		r.answerDocumentRequest(p, body.CommitteeRequest)
	case *wire.Message_Committee:
		r.receiveDocument(body.Committee)
	case *wire.Message_RecoveryRequest:
		r.answerRecoveryRequest(p, message)
	default:
		// These messages name a height that the sender has reached.
		p.Height = max(p.Height, message.GetHeight())
		r.receiveAtHeight(p, message)
	}
}

func (r *Replica) receiveAtHeight(p *peers.Peer, message *wire.Message) {
	switch message.GetBody().(type) {
	case *wire.Message_RecoveryResponse:
		r.receiveRecoveryAnswer(p, message)
	case *wire.Message_Status:
		r.observeStatusHeight(p, message.GetHeight())
		r.receiveStatus(p, message)
	case *wire.Message_StateRequest:
		r.answerStateRequest(p, message)
	default:
		r.route(p, message)
	}
}

// route delivers a message to the height that it concerns, if the sender is a member there.
func (r *Replica) route(p *peers.Peer, message *wire.Message) {
	if message.GetHeight() > r.current.number {
		r.buffer(p, message)
		return
	}

	h := r.findHeight(message.GetHeight())
	if h == nil {
		r.reportDrop(wire.DropOld)
		return
	}

	member := h.members.Committee.FindMember(p.Key)
	if member < 0 {
		r.reportDrop(wire.DropNonMember)
		return
	}
	isLate := h.number <= r.tip.Header.Height || !r.isRoundInProgress()
	if message.GetEntry() != nil {
		r.observeEntryDelay(h, member)
	}
	h.receive(member, message, isLate)
}

func isEntriesRequest(message *wire.Message) bool {
	return message.GetEntryRequest() != nil || message.GetBlockRequest() != nil
}

func (r *Replica) findHeight(number uint64) *height {
	for _, h := range [...]*height{r.current, r.decided[0], r.decided[1]} {
		if h != nil && h.number == number {
			return h
		}
	}
	return nil
}

// buffer keeps an early message, such as a reveal that overtook the seal's finalization.
func (r *Replica) buffer(p *peers.Peer, message *wire.Message) {
	if !p.IsInMesh {
		r.reportDrop(wire.DropNonMember)
		return
	}

	size := estimateDecodedSize(message)
	isTooEarly := message.GetHeight() > r.current.number+maxBufferedHeights
	isFull := len(p.Buffered) == maxBufferedCount || p.BufferedSize+size > r.getBufferedSizeLimit()
	if isTooEarly || isFull {
		r.reportDrop(wire.DropFuture)
		return
	}
	p.Buffered = append(p.Buffered, message)
	p.BufferedSize += size
}

// getBufferedSizeLimit covers maxBufferedCount reveals and a proposal with every commit.
func (r *Replica) getBufferedSizeLimit() int {
	const bytesPerCommit = 160
	committee := r.members.Committee
	size := maxBufferedCount*chain.ReportSize(len(committee.Pairs)) + bytesPerCommit*len(committee.Members)
	return min(max(size, minBufferedSize), maxBufferedSize)
}

// estimateDecodedSize counts the slice headers of entries, which take only two bytes on the wire if empty.
func estimateDecodedSize(message *wire.Message) int {
	const sliceHeaderSize = 24
	block := cmp.Or(message.GetBlock(), message.GetFrozen(), message.GetBlockRequest(), message.GetRelayRequest(),
		message.GetProposal().GetBlock())
	return proto.Size(message) + sliceHeaderSize*len(block.GetEntries())
}

func (r *Replica) replayBuffered(p *peers.Peer) {
	messages := p.Buffered
	p.Buffered = nil
	p.BufferedSize = 0

	for _, message := range messages {
		if message.GetHeight() >= r.current.number {
			r.route(p, message)
		}
	}
	p.IsBufferStale = p.IsBufferStale && len(p.Buffered) > 0
}

// dropStaleBuffers follows a sync. The senders may have lost their logs since, and certified the synced
// rounds under an override. The certificates of their dropped branch would still be valid at the next heights.
// A lost host closes no connection, but an override waits for it until the round in progress is overdue.
func (r *Replica) dropStaleBuffers() {
	for _, p := range r.peers.List {
		if p.IsBufferStale || r.hasReachedOverdueTime() {
			p.Buffered = nil
			p.BufferedSize = 0
		}
	}
}

package replica

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Limits of one peer's messages for later heights. A node further behind catches up by rounds.
const (
	maxBufferedHeights = 2
	maxBufferedCount   = 32
	minBufferedSize    = 64 << 10
	maxBufferedSize    = 256 << 10
)

// Receive implements Machine.
func (r *Replica) Receive(now Instant, key chain.MemberKey, message *wire.Message) {
	r.setTime(now)
	p := r.peers.byKey[key]
	if p == nil || key == r.key {
		r.reportDrop(wire.DropNonMember)
		return
	}
	switch body := message.GetBody().(type) {
	case nil:
		r.reportDrop(wire.DropMalformed)
	case *wire.Message_SyncRequest:
		r.queueSyncRequest(p, message)
	case *wire.Message_SyncResponse:
		r.receiveSyncResponse(p, body.SyncResponse)
	case *wire.Message_CommitteeRequest:
		r.answerDocumentRequest(p, body.CommitteeRequest)
	case *wire.Message_Committee:
		r.receiveDocument(body.Committee)
	case *wire.Message_RecoveryRequest:
		r.answerRecoveryRequest(p, body.RecoveryRequest)
	case *wire.Message_RecoveryResponse:
		r.noteHeight(p, message.GetHeight())
		r.receiveRecoveryResponse(p, message)
	case *wire.Message_Status:
		r.noteHeight(p, message.GetHeight())
		r.receiveStatus(p, body.Status)
	case *wire.Message_StateRequest:
		r.noteHeight(p, message.GetHeight())
		r.answerStateRequest(p, message)
	default:
		r.noteHeight(p, message.GetHeight())
		r.route(p, message)
	}
}

// route delivers a message to the height that it concerns, if the sender is a member there.
func (r *Replica) route(p *peer, message *wire.Message) {
	if message.GetHeight() > r.current.number {
		r.buffer(p, message)
		return
	}
	h := r.findHeight(message.GetHeight())
	if h == nil {
		r.reportDrop(wire.DropOld)
		return
	}
	if member := h.roster.committee.FindMember(p.key); member >= 0 {
		h.receive(member, message)
	} else {
		r.reportDrop(wire.DropNonMember)
	}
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
func (r *Replica) buffer(p *peer, message *wire.Message) {
	if !p.isInMesh {
		r.reportDrop(wire.DropNonMember)
		return
	}
	size := estimateDecodedSize(message)
	if message.GetHeight() > r.current.number+maxBufferedHeights || len(p.buffered) == maxBufferedCount || p.bufferedSize+size > r.getBufferedSizeLimit() {
		r.reportDrop(wire.DropFuture)
		return
	}
	p.buffered, p.bufferedSize = append(p.buffered, message), p.bufferedSize+size
}

// getBufferedSizeLimit covers maxBufferedCount reveals and a proposal with every commit.
func (r *Replica) getBufferedSizeLimit() int {
	const bytesPerCommit = 160
	committee := r.roster.committee
	return min(max(maxBufferedCount*bytesPerPrice*len(committee.Pairs)+bytesPerCommit*len(committee.Members), minBufferedSize), maxBufferedSize)
}

// estimateDecodedSize counts the slice headers of entries, which take only two bytes on the wire if empty.
func estimateDecodedSize(message *wire.Message) int {
	const sliceHeaderSize = 24
	block := cmp.Or(message.GetBlock(), message.GetFrozen(), message.GetProposal().GetBlock())
	return proto.Size(message) + sliceHeaderSize*len(block.GetEntries())
}

func (r *Replica) replayBuffered(p *peer) {
	messages := p.buffered
	p.buffered, p.bufferedSize = nil, 0
	for _, message := range messages {
		if message.GetHeight() >= r.current.number {
			r.route(p, message)
		}
	}
}

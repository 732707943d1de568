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
	case *wire.Message_FenceRequest:
		r.answerFenceRequest(p, body.FenceRequest)
	case *wire.Message_Restart:
		r.receiveRestartMessage(p, body.Restart)
	case *wire.Message_IncarnationRequest:
		r.answerIncarnationRequest(p, message)
	case *wire.Message_IncarnationProof:
		r.receiveIncarnationProof(p, body.IncarnationProof)
	case *wire.Message_BaseCertificateRequest:
		r.answerBaseRequest(p, body.BaseCertificateRequest)
	case *wire.Message_BaseCertificate:
		r.receiveBaseCertificate(p, body.BaseCertificate)
	default:
		// These messages name a height that the sender has reached.
		r.observePosition(p, message)
		r.receiveAtHeight(p, message)
	}
}

func (r *Replica) receiveAtHeight(p *peers.Peer, message *wire.Message) {
	switch message.GetBody().(type) {
	case *wire.Message_FenceAnswer:
		r.receiveFenceAnswer(p, message)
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
	if getNamedPosition(message).exceeds(r.getPosition()) {
		r.buffer(p, message)
		return
	}

	h := r.findHeight(message.GetHeight())
	if h == nil || message.GetIncarnation() != r.tip.Incarnation {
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
		if !r.getPosition().exceeds(getNamedPosition(message)) {
			r.route(p, message)
		}
	}
}

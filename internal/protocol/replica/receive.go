package replica

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Limits of one peer's messages for later heights. A node that is more than the window behind catches up by rounds.
const (
	maxBufferedCount = 32
	// maxBufferedCountPerSlot is added for each slot of the window beyond the first.
	maxBufferedCountPerSlot = 8
	minBufferedSize         = 64 << 10
	maxBufferedSize         = 256 << 10
)

// Receive implements Machine.
func (r *Replica) Receive(now Instant, key chain.MemberKey, message *wire.Message) {
	r.setTime(now)
	p := r.peers.Get(key)
	if p == nil || key == r.key {
		r.reportDrop(wire.DropNonMember)
		return
	}
	p.ReceivedAt = r.clock.Now
	// Replies with entries are large, and the honest members are a quorum without the excluded members, which can catch up by sync.
	if isEntriesRequest(message) && r.excludedMembers.Has(r.members.Committee.FindMember(key)) {
		r.reportDrop(wire.DropExcludedMember)
		return
	}

	// The newest status of every peer is retained.
	if status := message.GetStatus(); max(len(status.GetSubscriptions()), len(status.GetUnawaited())) > chain.MaxMembers/8 ||
		len(status.GetUncertifiedHeights()) > maxUncertifiedHeightCount {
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
	case *wire.Message_ClockRequest:
		r.answerClockRequest(p, body.ClockRequest)
	case *wire.Message_ClockAnswer:
		r.receiveClockAnswer(p, body.ClockAnswer)
	case *wire.Message_Restart:
		r.receiveRestartMessage(p, body.Restart)
	case *wire.Message_IncarnationRequest:
		r.answerIncarnationRequest(p, message)
	case *wire.Message_IncarnationProof:
		r.receiveIncarnationProof(p, body.IncarnationProof)
	case *wire.Message_LagProofRequest:
		r.answerLagProofRequest(p, message)
	case *wire.Message_LagProof:
		r.receiveLagProof(p, body.LagProof)
	case *wire.Message_BaseCertificateRequest:
		r.answerBaseRequest(p, body.BaseCertificateRequest)
	case *wire.Message_BaseCertificate:
		r.receiveBaseCertificate(p, body.BaseCertificate)
	case *wire.Message_BaseVotes:
		r.receiveBaseVotes(p, body.BaseVotes)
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
	if r.isEarly(message) {
		r.buffer(p, message)
		return
	}

	h := r.findHeight(message.GetHeight())
	// The members of a height before the checkpoint may have retired, so only sync supplies its round.
	if h == nil || message.GetIncarnation() != r.tip.Incarnation || r.tip.Header.Height < r.config.Checkpoint.GetHeight(&r.tip) {
		r.reportDrop(wire.DropOld)
		return
	}

	member := h.members.Committee.FindMember(p.Key)
	if member < 0 {
		r.reportDrop(wire.DropNonMember)
		return
	}
	isLate := h.number <= r.tip.Header.Height || h == r.current && !r.isRoundInProgress()
	if message.GetEntry() != nil {
		r.observeEntryDelay(h, member)
	}
	h.receive(member, message, isLate)
}

func isEntriesRequest(message *wire.Message) bool {
	return message.GetEntryRequest() != nil || message.GetBlockRequest() != nil
}

// isEarly reports whether message is for a height that is not open, or names the header of a price height without a parent.
func (r *Replica) isEarly(message *wire.Message) bool {
	if !getNamedPosition(message).exceeds(r.getPosition()) {
		return false
	}
	h := r.findHeight(message.GetHeight())
	return h == nil || message.GetIncarnation() != r.tip.Incarnation || h.pool.IsAwaitingParent() && !isForAnySlot(message)
}

// isForAnySlot reports whether the sender of message need not have published the parent of its height.
func isForAnySlot(message *wire.Message) bool {
	isSeal := wire.IsSealHeight(message.GetHeight())
	switch body := message.GetBody().(type) {
	case *wire.Message_Status, *wire.Message_FenceAnswer, *wire.Message_StateRequest:
		return false
	case *wire.Message_Vote:
		return isSeal || body.Vote.GetKind() == uint32(chain.Nullify)
	case *wire.Message_Certificate:
		return isSeal || body.Certificate.GetKind() == uint32(chain.Nullify)
	case *wire.Message_PartialQuorum:
		return isSeal || body.PartialQuorum.GetKind() == uint32(chain.Nullify)
	default:
		return true
	}
}

// buffer keeps an early message, such as a reveal that precedes the seal's finalization.
func (r *Replica) buffer(p *peers.Peer, message *wire.Message) {
	if !p.IsInMesh {
		r.reportDrop(wire.DropNonMember)
		return
	}

	size := estimateDecodedSize(message)
	isTooEarly := message.GetHeight() > r.getNewestSlot().getHeight().number+r.getWindowHeightCount()
	countLimit := maxBufferedCount + maxBufferedCountPerSlot*(r.config.Genesis.WindowSize()-1)
	isFull := len(p.Buffered) == countLimit || p.BufferedSize+size > r.getBufferedSizeLimit()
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
	// The reveals of closed slots precede their price heights.
	return min(max(size, minBufferedSize), maxBufferedSize) + (r.config.Genesis.WindowSize()-1)*chain.ReportSize(len(committee.Pairs))
}

// estimateDecodedSize counts the slice headers of entries, which take only two bytes on the wire if empty.
func estimateDecodedSize(message *wire.Message) int {
	const sliceHeaderSize = 24
	block := cmp.Or(message.GetBlock(), message.GetFrozen(), message.GetBlockRequest(), message.GetRelayRequest(),
		message.GetProposal().GetBlock())
	return proto.Size(message) + sliceHeaderSize*(len(block.GetEntries())+len(message.GetProposal().GetConflicts()))
}

// replayAllBuffered delivers the buffered messages that are no longer early, and drops those of finished heights.
func (r *Replica) replayAllBuffered() {
	for _, p := range r.peers.List {
		p.Buffered = slices.DeleteFunc(p.Buffered, func(message *wire.Message) bool {
			if r.isEarly(message) {
				return false
			}
			p.BufferedSize -= estimateDecodedSize(message)
			if !r.getPosition().exceeds(getNamedPosition(message)) {
				r.route(p, message)
			}
			return true
		})
	}
}

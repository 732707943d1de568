package node

import (
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/latevotes/exchange"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/proposals"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// maxUnrequestedBytes is the transport's limit in the largest committee. After a request for history, the transport
// admits one larger message whatever its type, and the machine retains some types for each peer.
var maxUnrequestedBytes = p2p.GetReadLimits(time.Second, chain.MaxMembers, true).MessageBytes

// receiver implements p2p.Handler. It decodes on the peer's goroutine, off the protocol loop.
type receiver struct {
	inbox     *inbox
	sources   *peerSources
	forks     *forkSearcher
	monitor   *peerMonitor
	metrics   *metrics
	proposals *proposals.Service
	lateVotes *exchange.Exchange
}

func (r *receiver) Connect(peer chain.MemberKey) {
	r.sources.addPeer(peer)
	r.proposals.Connect(peer)
	r.inbox.put(input{kind: inputConnect, peer: peer}, 0)
}

func (r *receiver) Disconnect(peer chain.MemberKey) {
	r.sources.removePeer(peer)
	r.proposals.Disconnect(peer)
	r.inbox.put(input{kind: inputDisconnect, peer: peer}, 0)
}

func (r *receiver) SetRoundTrip(peer chain.MemberKey, roundTrip time.Duration) {
	r.inbox.put(input{kind: inputRoundTrip, peer: peer, roundTrip: roundTrip}, 0)
}

func (r *receiver) Receive(peer chain.MemberKey, payload []byte) {
	r.monitor.observeMessage(peer)
	switch message, err := decodeMessage(payload); {
	case err != nil, len(payload) > maxUnrequestedBytes && !message.IsLargeReply():
		r.metrics.countDrop(wire.DropMalformed)
	case message.GetProposals() != nil:
		r.proposals.Receive(peer, message.GetProposals())
	case r.lateVotes.Receive(peer, message):
	case !message.GetSyncResponse().GetIsRepair():
		r.forks.observeResponse(peer, message.GetSyncResponse())
		r.forks.observeStatus(peer, message)
		r.inbox.put(input{kind: inputMessage, peer: peer, message: message}, len(payload))
	case !r.sources.offerResponse(peer, message.GetSyncResponse()):
		r.metrics.countDrop(wire.DropUnsolicited)
	}
}

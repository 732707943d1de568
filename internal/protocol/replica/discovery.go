package replica

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/blocksync"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/restart/policy"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// discoveryInterval spaces the requests to one peer or gateway.
	discoveryInterval = time.Second
	// maxLagProofRequestSize bounds a request, which is retained until its job has run.
	maxLagProofRequestSize = 128
)

// discovery is the search of a fenced member for rounds that an old disk lacks, at nodes that may have no other use for it.
type discovery struct {
	// proof is the last verified lag proof, or nil.
	proof *verification.LagProof
	// gatewayRounds has the latest round that each gateway has claimed, by its index.
	gatewayRounds map[int]uint64
	// respondedGateways holds the indexes of those that have sent rounds or handovers, or have none.
	respondedGateways map[int]bool
	// The first requests wait for a connected quorum until startAt, because most members can then tell that they are only behind.
	startAt, nextGatewayRequestAt time.Duration
	// hasEnded never returns to false.
	hasEnded bool
}

func (r *Replica) isLagProven() bool { return r.discovery.proof.IsBeyondChild(&r.tip) }

// isHandoverProven reports whether the tip's committee has retired, so that a restart of it would fork the chain.
func (r *Replica) isHandoverProven() bool { return r.isLagProven() && r.discovery.proof.HasHandover() }

func (r *Replica) getLag() policy.Lag {
	lag := policy.Lag{
		IsProven: r.isLagProven(), IsHandoverProven: r.isHandoverProven(),
		IsGatewayPending: len(r.discovery.gatewayRounds) < r.config.GatewayCount,
	}
	for _, round := range r.discovery.gatewayRounds {
		lag.IsGatewayAhead = lag.IsGatewayAhead || round >= r.tip.MinRound()
	}
	return lag
}

// expectsLaterRounds reports whether the other members should wait for what this one has proven, or is fetching from its gateways.
func (r *Replica) expectsLaterRounds() bool {
	lag := r.getLag()
	return lag.IsProven || lag.IsGatewayAhead || lag.IsGatewayPending && !r.clock.HasReached(r.discovery.startAt+policy.DiscoveryTimeout)
}

// awaitsFirstRound reports whether a peer or gateway may still supply round 1. A store never fetches the rounds before its first.
func (r *Replica) awaitsFirstRound() bool {
	timeout := discoveryInterval
	if len(r.discovery.respondedGateways) < r.config.GatewayCount {
		timeout = policy.DiscoveryTimeout
	}
	return r.tip.Header.Height == 0 && !r.clock.HasReached(r.discovery.startAt+timeout)
}

// isUnfencedByClocksAlone reports whether only the clocks of a quorum that has just started say that this member has forgotten nothing.
// They are wrong after a start from old disks with slow clocks, so the search for later rounds goes on until the first signature.
func (r *Replica) isUnfencedByClocksAlone() bool {
	stamp := r.signing.GetStamp()
	return r.members.Self >= 0 && !r.signing.HasSigned() && stamp <= r.fence.Limit() && r.signing.GetFence(r.tip.Committee) < stamp &&
		!r.fence.HasThirdStartedBefore(r.tip.Committee, stamp)
}

// awaitsLaterRounds reports whether the first commit waits for a gateway or a proven round. That ends with the commits of W/3.
func (r *Replica) awaitsLaterRounds(h *height) bool {
	endAt := r.discovery.startAt + policy.DiscoveryTimeout
	if r.clock.HasReached(endAt) || h.pool.GetCommitRound() != 0 || !r.isUnfencedByClocksAlone() {
		return false
	}
	r.clock.ScheduleAt(endAt)
	return r.expectsLaterRounds()
}

// advanceDiscovery follows advanceRestart. If members of W/3 are ahead, the others cannot restart without them, and need no proof.
func (r *Replica) advanceDiscovery() {
	d := &r.discovery
	if r.getOpenFence(r.signing.GetFence(r.tip.Committee)) == 0 {
		d.hasEnded = true
		if !r.isUnfencedByClocksAlone() {
			clear(d.gatewayRounds)
			return
		}
		r.requestLagProofs()
		if r.config.GatewayCount > 0 {
			r.askGateways()
		}
		return
	}
	situation, requester := r.getSituation(), &r.restarts.requester
	d.hasEnded = d.hasEnded || requester.HasDiscoveryEnded(situation)
	r.clock.ScheduleAt(d.startAt)
	if r.members.Self < 0 || r.isBehind() || !requester.HasConnectedQuorum() && !r.clock.HasReached(d.startAt) {
		return
	}
	if !situation.Lag.IsHandoverProven {
		r.requestLagProofs()
	}
	if r.config.GatewayCount > 0 && (requester.Requested != 0 || !situation.HasCurrentThird()) {
		r.askGateways()
	}
}

// requestLagProofs asks every connected peer that claims to be ahead, in the mesh or not.
func (r *Replica) requestLagProofs() {
	committeeHash, child := r.tip.Committee.Hash(), position{r.tip.Incarnation, r.tip.SealHeight() + heightsPerRound + 1}
	for _, p := range r.peers.List {
		if !p.IsConnected || !(position{p.Incarnation, p.Height}).exceeds(child) && !p.Status.GetSigning().GetHasLagProof() {
			continue
		}
		if r.clock.HasReached(p.LagProofAllowedAt) {
			p.IsLagProofRequested, p.LagProofAllowedAt = true, r.clock.Now+discoveryInterval
			r.peers.Send(p, &wire.Message{Height: r.current.number, Body: &wire.Message_LagProofRequest{LagProofRequest: committeeHash[:]}})
		}
		r.clock.ScheduleAt(p.LagProofAllowedAt)
	}
}

// answerLagProofRequest passes an own proof on, since this member may be the only one that has reached the holder.
func (r *Replica) answerLagProofRequest(p *peers.Peer, request *wire.Message) {
	switch committeeHash := request.GetLagProofRequest(); {
	case len(committeeHash) != len(chain.Hash{}) || proto.Size(request) > maxLagProofRequestSize:
		r.reportDrop(wire.DropMalformed)
	case !r.peers.Admit(p, peers.ReplyLagProof):
	case r.isLagProven() && chain.Hash(committeeHash) == r.tip.Committee.Hash():
		proof := &wire.Message{Height: r.current.number, Body: &wire.Message_LagProof{LagProof: r.discovery.proof.Message}}
		r.peers.ScheduleMessage(p, peers.Transfer{Kind: peers.TransferLagProof}, proof)
	default:
		r.syncServer.EnqueueLagProof(r.members, p, request)
	}
}

func (r *Replica) receiveLagProof(p *peers.Peer, message *wire.SyncResponse) {
	if !p.IsLagProofRequested {
		r.reportDrop(wire.DropUnsolicited)
		return
	}
	p.IsLagProofRequested = false
	// A peer without a round has no proof.
	if err := r.adoptLagProof(message); err != nil && len(message.GetHeaders()) > 0 {
		p.LagProofAllowedAt = r.clock.Now + proofForgeryDelay
		r.reportDrop(wire.DropInvalid)
	}
}

// adoptLagProof verifies message only if it shows more than the proof that is held.
func (r *Replica) adoptLagProof(message *wire.SyncResponse) error {
	proof, err := verification.DecodeLagProof(message)
	if err != nil || !proof.IsBeyondChild(&r.tip) || r.isHandoverProven() || r.isLagProven() && !proof.HasHandover() {
		return err
	}
	if err := r.getKnownChain().VerifyLagProof(proof); err != nil {
		return err
	}
	r.discovery.proof = proof
	if proof.HasHandover() {
		r.output.HandoverProof = proof.Message
	}
	return nil
}

// loadHandoverProof starts the discovery with the proof of an earlier process. One of another committee has no effect.
func (r *Replica) loadHandoverProof() {
	r.discovery.startAt = r.clock.Now + discoveryInterval
	if r.config.HandoverProof != nil {
		_ = r.adoptLagProof(r.config.HandoverProof) // The peers can supply a damaged proof again.
		r.output.HandoverProof = nil
	}
}

func (r *Replica) askGateways() {
	d := &r.discovery
	if r.clock.HasReached(d.nextGatewayRequestAt) {
		d.nextGatewayRequestAt = r.clock.Now + discoveryInterval
		r.output.GatewayRequest = new(r.syncClient.NewGatewayRequest(r.tip.Header))
	}
	r.clock.ScheduleAt(d.nextGatewayRequestAt)
}

// ReceiveGatewayAnswer implements Machine.
func (r *Replica) ReceiveGatewayAnswer(now Instant, answer *blocksync.GatewayAnswer) {
	r.setTime(now)
	d := &r.discovery
	if d.gatewayRounds == nil {
		d.gatewayRounds, d.respondedGateways = map[int]uint64{}, map[int]bool{}
	}
	if answer.Response != nil || answer.LatestRound == 0 {
		d.respondedGateways[answer.GatewayIndex] = true
	}
	d.gatewayRounds[answer.GatewayIndex] = answer.LatestRound
	if verification.IsSuccession(answer.Response) {
		_ = r.adoptLagProof(answer.Response) // ReceiveFromGateway fails for the same reason.
	}

	r.updateJumpRanges()
	result, err := r.syncClient.ReceiveFromGateway(answer, r.getKnownChain())
	if err != nil {
		r.reportDrop(wire.DropInvalid)
	} else if len(result.Rounds)+len(result.Succession.Handovers) > 0 {
		d.nextGatewayRequestAt = r.clock.Now
	}
	r.applySyncResult(result)
}

// explainLag returns "" unless a lag is proven.
func (r *Replica) explainLag() string {
	if !r.isLagProven() {
		return ""
	}
	proven := &r.discovery.proof.Headers[0]
	if proven.IsHandover() {
		return fmt.Sprintf("the committee after round %d has handed over in round %d, so this member enters no restart; "+
			"if no peer supplies the later rounds, fetch them with `oracle restore`", r.tip.Header.Round, proven.Round)
	}
	return fmt.Sprintf("a peer has proven round %d, and this member is fetching the rounds after %d", proven.Round, r.tip.Header.Round)
}

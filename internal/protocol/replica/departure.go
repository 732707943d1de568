package replica

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
)

// maxUncertifiedHeightCount bounds wire.Status.UncertifiedHeights.
const maxUncertifiedHeightCount = 32

// departure is the state of a former member, which may be the only holder of a base's certificate.
type departure struct {
	// hasDelivered means that members of more than W/3 lack no certificate that this node holds from its own terms.
	hasDelivered bool
	// offerAt is the earliest time at which it reads and sends such certificates again.
	offerAt time.Duration
}

// listUncertifiedHeights returns those of the newest unknown bases that former committees have signed.
func (r *Replica) listUncertifiedHeights() (heights []uint64) {
	for _, known := range r.bases.list {
		if known.isUnknown() && known.CommitteeHash != r.tip.Committee.Hash() {
			heights = append(heights, known.Height)
		}
	}
	return heights[max(len(heights)-maxUncertifiedHeightCount, 0):]
}

// advanceDeparture offers the members the certificates that their statuses list as missing, until hasDelivered.
func (r *Replica) advanceDeparture() {
	state, committee := &r.bases.departure, r.members.Committee
	if r.members.Self >= 0 || !r.documents.wasMember {
		*state = departure{}
		return
	}
	r.clock.ScheduleAt(state.offerAt)
	if state.hasDelivered || !r.clock.HasReached(state.offerAt) {
		return
	}
	current := r.members.Select(func(p *peers.Peer) bool { return p.Status.GetSigning().GetCommitteeTag() == r.members.CommitteeTag })
	if !committee.ExceedsThird(committee.SumWeights(current)) {
		return
	}

	var heights []uint64
	for member := range current.All() {
		heights = append(heights, r.members.Peers[member].Status.GetUncertifiedHeights()...)
	}
	slices.Sort(heights)
	state.hasDelivered = true
	for _, height := range slices.Compact(heights) {
		lacking := r.members.Select(func(p *peers.Peer) bool { return slices.Contains(p.Status.GetUncertifiedHeights(), height) })
		if committee.ExceedsThird(committee.SumWeights(current.Subtract(lacking))) {
			continue
		}
		if round := r.readOwnRound(height); round != nil {
			r.members.SendToMembers(lacking, newBaseCertificateMessage(new(chain.NewCertifiedHeader(round))))
			state.hasDelivered, state.offerAt = false, r.clock.Now+r.members.Timing.Retransmission
			r.clock.ScheduleAt(state.offerAt)
		}
	}
}

// readOwnRound returns the round of height if it has its own certificate, by a committee that included this node, or else nil.
func (r *Replica) readOwnRound(height uint64) *chain.Round {
	round := r.readRound(height)
	if round == nil || !round.IsCertified() {
		return nil
	}
	if committee, err := r.loadDocument(round.Header.CommitteeHash); err != nil || committee.FindMember(r.key) < 0 {
		return nil
	}
	return round
}

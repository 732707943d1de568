package replica

import (
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/wire"
)

const (
	// aggregatorCount aggregators serve each neighborhood, so a slow or faulty one costs nothing.
	aggregatorCount = 3
	// neighborRoundTrip bounds the delay that an aggregator adds. Aggregators serve twice that
	// distance, because the two ends of a link measure it differently.
	neighborRoundTrip = 8 * time.Millisecond
	// selfServiceHeights is how long a member aggregates for itself after its aggregators failed it.
	selfServiceHeights = 2 * 30
)

// routing sends an undisputed view 0 through aggregators: votes go to a few members in each
// neighborhood, and those forward the certificate. That saves a quarter of the CPU and traffic
// (journal/aggregators.md). Any dispute or delay switches the height to all-to-all, so agreement
// never depends on an aggregator. A member without neighbors is its own aggregator.
type routing struct {
	// isDirect means that every message goes to every member.
	isDirect   bool
	isDisputed bool
	// routineRecipients receives the routine messages, and others is the rest of the committee.
	routineRecipients, others []chain.MemberKey
	// withheld are the messages that others lack.
	withheld []*wire.Message
	votedAt  time.Duration
}

// isRoutine reports whether a vote or certificate belongs to a successful view 0.
func isRoutine(kind, view uint32) bool { return view == 0 && kind != uint32(chain.Nullify) }

// electAggregator takes the role unless enough preferred neighbors have it. Heavier members are
// preferred, and then lower indexes, so the roles settle within two ticks of any change.
func (r *Replica) electAggregator() {
	roster := r.roster
	r.isAggregator = true
	if roster.self < 0 || r.current.number < r.aggregateBelowHeight {
		return
	}
	ownWeight, count := roster.committee.Members[roster.self].Weight, 0
	for member, p := range roster.peers {
		weight := roster.committee.Members[member].Weight
		isPreferred := weight > ownWeight || weight == ownWeight && member < roster.self
		if isPreferred && p.isAggregator && p.isConnected && !p.isPassive && p.tick+1 >= r.pacer.OwnTick() && p.roundTrip <= neighborRoundTrip {
			count++
		}
	}
	r.isAggregator = count < aggregatorCount
}

// Broadcast implements consensus.Host.
func (h *height) Broadcast(message *wire.Message) {
	r, routing := h.replica, &h.routing
	vote, certificate := message.GetVote(), message.GetCertificate()
	if message.GetProposal() != nil || !isRoutine(vote.GetKind(), vote.GetView()) || !isRoutine(certificate.GetKind(), certificate.GetView()) {
		h.switchToDirect()
	}
	// A seal's finalization shares its packets with the reveal.
	if routing.isDirect || h.isSeal() && certificate.GetKind() == uint32(chain.Finalize) {
		h.sendToMembers(message)
		return
	}
	if routing.withheld == nil {
		h.chooseRecipients()
	}
	routing.withheld = append(routing.withheld, message)
	if vote != nil {
		routing.votedAt = r.clock.Now
	}
	// A notarization shares its packets with the finalize vote, but a decision would need its own.
	if certificate == nil || h.isSeal() || r.isAggregator {
		r.sendToAll(routing.routineRecipients, message)
	}
}

func (h *height) chooseRecipients() {
	for member, p := range h.roster.peers {
		switch {
		case member == h.roster.self:
		case p.isAggregator || h.replica.isAggregator && p.roundTrip <= 2*neighborRoundTrip:
			h.routing.routineRecipients = append(h.routing.routineRecipients, p.key)
		default:
			h.routing.others = append(h.routing.others, p.key)
		}
	}
}

// checkRouting switches to all-to-all once another member is known to hold another set.
func (h *height) checkRouting() {
	if h.routing.isDirect || h.frozen == nil {
		return
	}
	_, isOwnDescribed := h.candidates[h.frozen.Hash]
	if h.routing.isDisputed || len(h.candidates) > 1 || len(h.candidates) == 1 && !isOwnDescribed {
		h.switchToDirect()
	}
}

// checkAggregatorTimeout asks every member directly if no certificate has followed a routine vote.
func (h *height) checkAggregatorTimeout() {
	r, routing := h.replica, &h.routing
	if !routing.isDirect && routing.votedAt != 0 && r.clock.HasReached(routing.votedAt+h.getGrace()) {
		r.aggregateBelowHeight = h.number + selfServiceHeights
		h.switchToDirect()
		r.requestState()
	}
}

func (h *height) switchToDirect() {
	for _, message := range h.routing.withheld {
		h.replica.sendToAll(h.routing.others, message)
	}
	h.routing.isDirect, h.routing.withheld = true, nil
}

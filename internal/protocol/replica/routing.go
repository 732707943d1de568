package replica

import (
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// selfServiceHeights is how long a member aggregates for itself after its aggregators failed it.
const selfServiceHeights = 2 * 30

// routing sends an undisputed view 0 through aggregators: votes go to a few members in each
// neighborhood, and those forward the certificate. That saves a quarter of the CPU and traffic
// (journal/aggregators.md). A dispute or a timeout switches the height to all-to-all, so agreement
// never depends on an aggregator. A member without neighbors is its own aggregator.
type routing struct {
	// isDirect means that every message goes to every member.
	isDirect   bool
	isDisputed bool
	// routineRecipients get the routine messages. withheld are those that the other members lack.
	routineRecipients chain.Bitmap
	withheld          []*wire.Message
	votedAt           time.Duration
}

// isRoutine reports whether a vote or certificate belongs to a successful view 0.
func isRoutine(kind, view uint32) bool { return view == 0 && kind != uint32(chain.Nullify) }

// Broadcast implements consensus.Host.
func (h *height) Broadcast(message *wire.Message) {
	r, routing := h.replica, &h.routing
	vote, certificate := message.GetVote(), message.GetCertificate()
	if message.GetProposal() != nil || !isRoutine(vote.GetKind(), vote.GetView()) || !isRoutine(certificate.GetKind(), certificate.GetView()) {
		h.switchToDirect()
	}
	if message.GetProposal() != nil {
		h.pushing.sendProposal(message)
		return
	}
	if routing.isDirect {
		h.sendToMembers(message)
		return
	}
	if routing.withheld == nil {
		routing.routineRecipients = h.roster.selectMembers(func(p *peer) bool {
			return p.isAggregator || r.isAggregator && p.baseRoundTrip <= 2*neighborRoundTrip
		})
	}
	routing.withheld = append(routing.withheld, message)
	if vote != nil {
		routing.votedAt = r.clock.Now
	}
	switch {
	// A seal's finalization shares its packets with the reveal.
	case h.isSeal() && certificate.GetKind() == uint32(chain.Finalize):
		r.sendToAll(h.roster.listKeys(routing.routineRecipients.Union(h.relaying.findDirectRecipients())), message)
	// A notarization shares its packets with the finalize vote, but a decision would need its own.
	case certificate == nil || h.isSeal() || r.isAggregator:
		r.sendToAll(h.roster.listKeys(routing.routineRecipients), message)
	}
}

// checkRouting switches to all-to-all once another member is known to hold another set. A large
// committee waits for a vote against the view.
func (h *height) checkRouting() {
	if h.routing.isDirect || h.frozen == nil {
		return
	}
	_, isOwnDescribed := h.candidates[h.frozen.Hash]
	hasOtherSet := len(h.candidates) > 1 || len(h.candidates) == 1 && !isOwnDescribed
	if h.routing.isDisputed || hasOtherSet && !h.replica.isLargeCommittee() {
		h.switchToDirect()
	}
}

// checkAggregatorTimeout asks every member directly if no certificate has followed a routine vote.
func (h *height) checkAggregatorTimeout() {
	r, routing := h.replica, &h.routing
	if !routing.isDirect && routing.votedAt != 0 && r.clock.HasReached(routing.votedAt+h.getGrace()) {
		// In a large committee the added votes would make more aggregators late.
		if !r.isLargeCommittee() && !r.isAggregator {
			r.aggregateBelowHeight = h.number + selfServiceHeights
		}
		h.switchToDirect()
		r.requestState()
	}
}

func (h *height) switchToDirect() {
	for _, message := range h.routing.withheld {
		h.replica.sendToAll(h.roster.listKeys(h.roster.otherMembers.Subtract(h.routing.routineRecipients)), message)
	}
	h.routing.isDirect, h.routing.withheld = true, nil
}

package broadcast

import (
	"math"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// maxDirectSize is what a leader sends of missing reveals by itself: 42 ms of the slowest supported uplink.
	maxDirectSize = 512 << 10
	// relayCount relays of one reveal are all faulty in 1 of 6,500 cases, if a third of the weight is.
	relayCount = 8
)

// Spread has relays send the reveals of block that announcers lack, if they are too many for this member's uplink
// or for one proposal. It reports whether it did. The relays are drawn in private, so faulty members cannot arrange to be chosen.
func (e *Exchange) Spread(block *pool.Block) (isRelayed bool) {
	missing, missingSize := e.findMissingReveals(block)
	if missingSize <= maxDirectSize && e.fitsProposals(block) {
		return false
	}

	assignments := e.assignRelays(missing)
	for _, relay := range e.listAnnouncersFarthestFirst() {
		if assignments[relay] != nil {
			e.sendRelayRequest(relay, assignments[relay])
		}
	}
	return true
}

// fitsProposals reports whether each announcer's proposal can hold the reveals of block that it lacks.
func (e *Exchange) fitsProposals(block *pool.Block) bool {
	if e.pool.IsSeal() {
		return true
	}
	for member := range e.Announcers.All() {
		missing := e.listMissingEntries(block, e.senders[member].holdings)
		if sumEntrySizes(missing) > e.getAttachedSizeLimit() {
			return false
		}
	}
	return true
}

// assignRelays returns the authors that each member relays. Every reveal gets a relay before any gets its next, and the
// leader sends them in that order, so the reveals have spread long before it has sent every copy.
func (e *Exchange) assignRelays(missing []int) (assignments [][]int) {
	assignments = make([][]int, len(e.senders))
	for _, author := range slices.Repeat(missing, relayCount) {
		relay := e.drawRelay(func(announcer int) bool {
			return len(assignments[announcer]) < e.getRelayCapacity(announcer) && !slices.Contains(assignments[announcer], author)
		})
		if relay >= 0 {
			assignments[relay] = append(assignments[relay], author)
		}
	}
	return assignments
}

// getRelayCapacity returns how many reveals member relays per view: relayCount at the mean weight. It bounds the copies
// that a faulty leader can have sent to one member. With equal capacities, light faulty members would get most reveals.
func (e *Exchange) getRelayCapacity(member int) int {
	share := float64(e.members.GetWeight(member)) / float64(e.members.Committee.TotalWeight())
	return max(int(math.Round(share*float64(relayCount*len(e.senders)))), 1)
}

// drawRelay returns an announcer that isEligible accepts, or -1. The draw is by weight, because faulty members can be the majority.
func (e *Exchange) drawRelay(isEligible func(announcer int) bool) (relay int) {
	relay = -1
	var totalWeight uint64
	for announcer := range e.Announcers.All() {
		if !isEligible(announcer) {
			continue
		}
		weight := e.members.GetWeight(announcer)
		totalWeight += weight
		if e.getRandom().Uint64N(totalWeight) < weight {
			relay = announcer
		}
	}
	return relay
}

// findMissingReveals returns the authors of the reveals of block that any announcer lacks, and the size of all those copies.
func (e *Exchange) findMissingReveals(block *pool.Block) (authors []int, size int) {
	if e.pool.IsSeal() {
		return nil, 0
	}
	for _, entry := range block.Entries {
		if count := e.findAnnouncersWithout(entry.Member).Count(); count > 0 {
			authors = append(authors, entry.Member)
			size += count * len(entry.Encoded)
		}
	}
	return authors, size
}

func (e *Exchange) findAnnouncersWithout(author int) chain.Bitmap {
	announcers := e.members.NewBitmap()
	for member := range e.Announcers.All() {
		if !e.getHeldSet(member).Has(author) {
			announcers.Set(member)
		}
	}
	return announcers
}

// sendRelayRequest names the reveals that relay is to send, and streams it those that it lacks.
func (e *Exchange) sendRelayRequest(relay int, authors []int) {
	request := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: e.members.NewBitmap(authors...)}
	e.members.Send(e.members.Peers[relay], &wire.Message{Height: e.height, Body: &wire.Message_RelayRequest{RelayRequest: request}})
	e.streamEntries(relay, slices.DeleteFunc(authors, e.getHeldSet(relay).Has))
}

// ReceiveRelayRequest keeps member's newest request until member is known to lead.
func (e *Exchange) ReceiveRelayRequest(member int, request *wire.Block) {
	authors := chain.Bitmap(request.GetMembers())
	isMalformed := e.pool.IsSeal() || e.members.Self < 0 || !request.IsWellFormed(len(e.members.Peers))
	if isMalformed || authors.Count() > e.getRelayCapacity(e.members.Self) {
		e.members.ReportDrop(wire.DropMalformed)
		return
	}
	e.senders[member].relayRequest = authors
}

// RelayFor accepts one request of the leader of view, and relays the assigned reveals that have arrived, each once per height.
func (e *Exchange) RelayFor(leader int, view uint32) {
	if from := &e.senders[leader]; from.relayRequest != nil && from.relayedView < view {
		e.assigned = e.assigned.Union(from.relayRequest)
		from.relayRequest = nil
		from.relayedView = view
	}

	if e.relayed.Contains(e.assigned) {
		return
	}
	authors := e.assigned.Intersect(e.pool.Members).Subtract(e.relayed)
	if authors.Count() == 0 {
		return
	}
	e.relayed = e.relayed.Union(authors)
	for _, member := range e.listAnnouncersFarthestFirst() {
		missing := authors.Subtract(e.getHeldSet(member))
		e.markUrgent(member, missing)
		e.streamEntries(member, e.shuffleAuthors(missing))
	}
}

// EndUrgency follows the decision. The copies for members that announce empty sets can take many more seconds,
// and would keep a node that lacks the round from fetching it.
func (e *Exchange) EndUrgency() {
	for member := range e.senders {
		e.senders[member].stream.urgent = nil
	}
}

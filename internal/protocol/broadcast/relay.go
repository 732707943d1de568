package broadcast

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	// maxDirectSize is what a leader sends of missing reveals by itself: 42 ms of the slowest supported uplink.
	maxDirectSize = 512 << 10
	// relayCount relays of one reveal are all faulty in 1 of 6,500 cases, if a third of the weight is.
	relayCount = 8
	// maxRelayRequestsSize bounds the reveals that a leader sends to relays ahead of its proposal: 126 ms of that uplink.
	maxRelayRequestsSize = 1536 << 10
)

// Spread has relays send the reveals of block that announcers lack, if they are too many for this member's uplink
// or for one proposal. It reports whether it did. The relays are drawn in private, so faulty members cannot arrange to be chosen.
func (e *Exchange) Spread(block *pool.Block) (isRelayed bool) {
	missing, missingSize := e.findMissingReveals(block)
	if missingSize <= maxDirectSize && e.fitsProposals(block) {
		return false
	}

	for relay, authors := range e.assignRelays(missing) {
		if authors != nil {
			e.sendRelayRequest(relay, e.members.NewBitmap(authors...))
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
		missing := e.listMissingEntries(block, e.senders[member].announcement.Description)
		if sumEntrySizes(missing) > e.getAttachedSizeLimit() {
			return false
		}
	}
	return true
}

// assignRelays returns the authors that each member relays, at most relayCount. Every reveal gets a relay before any gets
// its next, so that many or large missing reveals get fewer relays each.
func (e *Exchange) assignRelays(missing []int) (assignments [][]int) {
	assignments = make([][]int, len(e.senders))
	attachedSize := 0
	for index, author := range slices.Repeat(missing, relayCount) {
		if index >= len(missing) && attachedSize > maxRelayRequestsSize {
			break
		}

		relay := e.drawRelay(func(announcer int) bool {
			return len(assignments[announcer]) < relayCount && !slices.Contains(assignments[announcer], author)
		})
		if relay < 0 {
			continue
		}

		assignments[relay] = append(assignments[relay], author)
		if !e.getAnnouncedSet(relay).Has(author) {
			attachedSize += len(e.pool.GetEntry(author).Encoded)
		}
	}
	return assignments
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
		if !e.getAnnouncedSet(member).Has(author) {
			announcers.Set(member)
		}
	}
	return announcers
}

func (e *Exchange) getAnnouncedSet(member int) chain.Bitmap {
	return e.senders[member].announcement.Description.GetMembers()
}

func (e *Exchange) sendRelayRequest(relay int, authors chain.Bitmap) {
	request := &wire.Block{Hash: make([]byte, len(chain.Hash{})), Members: authors}
	size := 0
	for author := range authors.Subtract(e.getAnnouncedSet(relay)).All() {
		encoded := e.pool.GetEntry(author).Encoded
		size += len(encoded)
		if size <= maxAttachedSize {
			request.Entries = append(request.Entries, encoded)
		}
	}
	message := &wire.Message{Height: e.height, Body: &wire.Message_RelayRequest{RelayRequest: request}}
	e.members.ScheduleMessage(e.members.Peers[relay], peers.Transfer{Kind: peers.TransferRelayRequest, IsUrgent: true}, message)
}

// ReceiveRelayRequest keeps member's newest request until member is known to lead.
func (e *Exchange) ReceiveRelayRequest(member int, request *wire.Block) {
	if e.pool.IsSeal() || !request.IsWellFormed(len(e.members.Peers)) || chain.Bitmap(request.GetMembers()).Count() > relayCount {
		e.members.ReportDrop(wire.DropMalformed)
		return
	}
	e.senders[member].relayRequest = request
}

// RelayFor serves one request of the leader of view. Each reveal is relayed once per height.
func (e *Exchange) RelayFor(leader int, view uint32) {
	from := &e.senders[leader]
	if from.relayRequest == nil || from.relayedView >= view {
		return
	}
	request := from.relayRequest
	from.relayRequest = nil
	from.relayedView = view
	if err := e.pool.AddMissing(request.GetEntries()); err != nil {
		e.members.ReportDrop(wire.DropInvalid)
	}

	authors := e.pool.Members.Intersect(request.GetMembers()).Subtract(e.relayed)
	e.relayed = e.relayed.Union(authors)
	for member := range e.Announcers.All() {
		e.streamEntries(member, authors.Subtract(e.getAnnouncedSet(member)))
	}
}

package broadcast

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/pool"
)

const (
	// forwarderCount forwarders are all faulty in 1 of 730 cases, if a third of the weight is.
	forwarderCount = 6
	// maxForwardedCount entries, one frame each, are a third of a connection's burst of frames.
	maxForwardedCount = 42
)

// Forwarding gives the entries of a frozen set further paths to the leader. Faulty members can show each of their entries
// to one other honest member. The quorum needs all of those members' votes, so one lost offer would fail the view.
type Forwarding struct {
	exchange *Exchange
	frozen   chain.Bitmap
	// pendingForwarders get what they lack of frozen once they have announced.
	pendingForwarders chain.Bitmap
	// forwarded entries need no further copy from this member.
	forwarded chain.Bitmap
}

// NewForwarding draws the forwarders of frozen by weight and in private, so faulty members cannot arrange to be chosen.
// The nearest members would be faster, but faulty ones can claim to be those.
func (e *Exchange) NewForwarding(frozen *pool.Block) *Forwarding {
	committee := e.members.Committee
	forwarders := e.members.NewBitmap()
	for range forwarderCount {
		forwarders.Set(FindMemberAtWeight(committee, e.getRandom().Uint64N(committee.TotalWeight())))
	}
	return &Forwarding{exchange: e, frozen: frozen.Members, pendingForwarders: forwarders, forwarded: frozen.Members}
}

// FindMemberAtWeight returns the first member at which the running sum of the weights exceeds offset.
func FindMemberAtWeight(committee *chain.Committee, offset uint64) (member int) {
	for offset >= committee.Members[member].Weight {
		offset -= committee.Members[member].Weight
		member++
	}
	return member
}

// Advance sends what the announcements that have arrived make possible. The frozen set reaches leader by OfferBlock.
func (f *Forwarding) Advance(leader int) {
	e := f.exchange
	for forwarder := range f.pendingForwarders.Intersect(e.Announcers).All() {
		f.pendingForwarders.Clear(forwarder)
		missing := f.frozen.Subtract(e.getHeldSet(forwarder))
		if forwarder != leader && f.isWithinLimits(missing) {
			e.streamEntries(forwarder, e.shuffleAuthors(missing))
		}
	}

	if e.Announcers.Has(leader) && !f.forwarded.Contains(e.pool.Members) {
		f.forwardEntries(leader)
	}
}

// forwardEntries sends leader the announced entries that arrived after the own freeze. The limits include the own
// offer, so the leader's link gets no more than faulty members can cause by offers alone.
func (f *Forwarding) forwardEntries(leader int) {
	e := f.exchange
	missing := e.pool.Members.Subtract(e.getHeldSet(leader))
	announced := e.pool.Members.Intersect(e.Announced)
	unsent := missing.Intersect(announced).Subtract(f.forwarded)
	f.forwarded = f.forwarded.Union(announced)
	if f.isWithinLimits(missing) {
		e.streamEntries(leader, e.shuffleAuthors(unsent))
	}
}

func (f *Forwarding) isWithinLimits(authors chain.Bitmap) bool {
	size := 0
	for author := range authors.All() {
		size += len(f.exchange.pool.GetEntry(author).Encoded)
	}
	return authors.Count() <= maxForwardedCount && size <= f.exchange.getAttachedSizeLimit()
}

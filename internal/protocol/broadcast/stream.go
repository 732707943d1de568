package broadcast

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// entryStream holds the entries that wait for the uplink to one member, whether it has requested them or they are relayed.
type entryStream struct {
	pending chain.Bitmap
	// sent entries have left since sentSince, and are probably in transit.
	sent      chain.Bitmap
	sentSince time.Duration
}

// streamEntries sends member the held entries of authors, each at most once per connection and Timing.Retransmission.
func (e *Exchange) streamEntries(member int, authors chain.Bitmap) {
	m := e.members
	stream := &e.senders[member].stream
	if stream.pending == nil {
		stream.pending = m.NewBitmap()
	}
	mayBeLost := m.Peers[member].ConnectedAt >= stream.sentSince || m.Clock.HasReached(stream.sentSince+m.Timing.Retransmission)
	if mayBeLost {
		stream.sent = m.NewBitmap()
		stream.sentSince = m.Clock.Now
	}

	stream.pending = stream.pending.Union(authors.Intersect(e.pool.Members).Subtract(stream.sent))
	e.scheduleNextEntry(member)
}

// scheduleNextEntry draws the entry at random, so that the streams of several holders complement each other.
func (e *Exchange) scheduleNextEntry(member int) {
	to := &e.senders[member]
	authors := slices.Collect(to.stream.pending.All())
	if len(authors) == 0 {
		return
	}
	author := authors[e.getRandom().IntN(len(authors))]
	encoded := e.pool.GetEntry(author).Encoded

	peer := e.members.Peers[member]
	e.members.Schedule(peer, peers.Transfer{
		Kind:     e.chooseKind(peers.TransferCommits, peers.TransferReveals),
		Size:     len(encoded),
		IsUrgent: to.unsentOffer.Has(author),
		Send: func() {
			e.members.Send(peer, wire.NewEntryMessage(e.height, encoded))
			to.stream.pending.Clear(author)
			to.stream.sent.Set(author)
			if to.unsentOffer.Has(author) {
				to.unsentOffer.Clear(author)
			}
			e.scheduleNextEntry(member)
		},
	})
}

// chooseKind keeps the transfers of a round's two heights from replacing each other.
func (e *Exchange) chooseKind(sealKind, priceKind peers.TransferKind) peers.TransferKind {
	if e.pool.IsSeal() {
		return sealKind
	}
	return priceKind
}

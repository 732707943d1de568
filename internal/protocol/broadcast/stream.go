package broadcast

import (
	"reflect"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// entryStream holds the entries that wait for the uplink to one member, whether it has requested them or they are relayed.
type entryStream struct {
	// pending lists their authors, in the order of sending.
	pending []int
	// urgent entries are sent once as an urgent transfer.
	urgent chain.Bitmap
	// sent entries have left since sentSince, and are probably in transit.
	sent      chain.Bitmap
	sentSince time.Duration
}

// streamEntries sends member the held entries of authors, each at most once per connection and Timing.Retransmission.
func (e *Exchange) streamEntries(member int, authors []int) {
	m := e.members
	stream := &e.senders[member].stream
	mayBeLost := m.Peers[member].ConnectedAt >= stream.sentSince || m.Clock.HasReached(stream.sentSince+m.Timing.Retransmission)
	if mayBeLost {
		stream.sent = m.NewBitmap()
		stream.sentSince = m.Clock.Now
	}

	skipped := stream.sent.Union(m.NewBitmap(stream.pending...))
	for _, author := range authors {
		if !skipped.Has(author) {
			stream.pending = append(stream.pending, author)
		}
	}
	e.scheduleNextEntry(member)
}

func (e *Exchange) markUrgent(member int, authors chain.Bitmap) {
	stream := &e.senders[member].stream
	if stream.urgent != nil {
		authors = authors.Union(stream.urgent)
	}
	stream.urgent = slices.Clone(authors)
}

// shuffleAuthors lists authors in random order, so that the streams of several holders complement each other.
func (e *Exchange) shuffleAuthors(authors chain.Bitmap) []int {
	list := slices.Collect(authors.All())
	if len(list) > 1 {
		e.getRandom().Shuffle(len(list), reflect.Swapper(list))
	}
	return list
}

func (e *Exchange) scheduleNextEntry(member int) {
	to := &e.senders[member]
	if len(to.stream.pending) == 0 {
		return
	}
	author := to.stream.pending[0]
	e.members.Schedule(e.members.Peers[member], peers.Transfer{
		Kind:     e.chooseKind(peers.TransferCommits, peers.TransferReveals),
		Size:     len(e.pool.GetEntry(author).Encoded),
		IsUrgent: to.stream.urgent.Has(author),
		Send:     func() { e.sendNextEntry(member) },
	})
}

func (e *Exchange) sendNextEntry(member int) {
	to := &e.senders[member]
	// updateHoldings may have emptied the stream.
	if len(to.stream.pending) == 0 {
		return
	}

	author := to.stream.pending[0]
	to.stream.pending = to.stream.pending[1:]
	to.stream.sent.Set(author)
	if to.stream.urgent.Has(author) {
		to.stream.urgent.Clear(author)
	}

	e.members.Send(e.members.Peers[member], wire.NewEntryMessage(e.height, e.pool.GetEntry(author).Encoded))
	e.scheduleNextEntry(member)
}

// chooseKind keeps the transfers of a round's two heights from replacing each other.
func (e *Exchange) chooseKind(sealKind, priceKind peers.TransferKind) peers.TransferKind {
	if e.pool.IsSeal() {
		return sealKind
	}
	return priceKind
}

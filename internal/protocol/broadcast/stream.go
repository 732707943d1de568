package broadcast

import (
	"reflect"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// maxBatchSize lets small entries share packets. Each further packet can be lost, which blocks the connection.
const maxBatchSize = 16 << 10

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
	e.scheduleNextBatch(member)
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

func (e *Exchange) scheduleNextBatch(member int) {
	stream := &e.senders[member].stream
	batch, size := e.getNextBatch(stream)
	if len(batch) == 0 {
		return
	}
	e.members.Schedule(e.members.Peers[member], peers.Transfer{
		Kind:     e.chooseKind(peers.TransferCommits, peers.TransferReveals),
		Lane:     e.Lane,
		Size:     size,
		IsUrgent: stream.urgent.Has(batch[0]),
		Send:     func() { e.sendNextBatch(member) },
	})
}

// getNextBatch returns the first pending authors whose entries fit maxBatchSize, and at least one of any.
func (e *Exchange) getNextBatch(stream *entryStream) (batch []int, size int) {
	for index, author := range stream.pending {
		entrySize := len(e.pool.GetEntry(author).Encoded)
		if index > 0 && size+entrySize > maxBatchSize {
			return stream.pending[:index], size
		}
		size += entrySize
	}
	return stream.pending, size
}

func (e *Exchange) sendNextBatch(member int) {
	stream := &e.senders[member].stream
	batch, _ := e.getNextBatch(stream)
	for _, author := range batch {
		stream.sent.Set(author)
		if stream.urgent.Has(author) {
			stream.urgent.Clear(author)
		}
		e.members.Send(e.members.Peers[member], wire.NewEntryMessage(e.height, e.pool.GetEntry(author).Encoded))
	}

	stream.pending = stream.pending[len(batch):]
	e.scheduleNextBatch(member)
}

// chooseKind keeps the transfers of a round's two heights from replacing each other.
func (e *Exchange) chooseKind(sealKind, priceKind peers.TransferKind) peers.TransferKind {
	if e.pool.IsSeal() {
		return sealKind
	}
	return priceKind
}

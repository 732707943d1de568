package replica

import (
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func (h *height) answerEntryRequest(requester int, requested chain.Bitmap) {
	if h.roster.offenders.Has(requester) {
		h.ReportDrop(wire.DropOffender)
		return
	}
	if !requested.Fits(len(h.roster.peers)) {
		h.ReportDrop(wire.DropMalformed)
		return
	}
	unanswered := slices.Clone(requested)
	if earlier := h.pushing.unanswered[requester]; earlier != nil {
		unanswered = unanswered.Union(earlier)
	}
	h.pushing.unanswered[requester] = unanswered
	p, entryCost := h.roster.peers[requester], time.Second/time.Duration(h.roster.getEntryBatchSize())
	for member := range requested.Intersect(h.pool.Members).All() {
		if !h.replica.admitReply(&p.entryAllowance, entryCost) {
			return
		}
		unanswered.Clear(member)
		h.replica.send(p, h.wrapEntry(h.pool.Entry(member).Encoded))
	}
}

// answerBlockRequest sends a seal with all its commits, since a bitmap cannot tell equivocated commits apart.
func (h *height) answerBlockRequest(p *peer, hash []byte) {
	if len(hash) != len(chain.Hash{}) {
		h.ReportDrop(wire.DropMalformed)
		return
	}
	if block := h.pool.Block(chain.Hash(hash)); block != nil && h.replica.admitReply(&p.controlAllowance, blockReplyCost) {
		isExplicit := withNoEntries
		if h.isSeal() {
			isExplicit = withAllEntries
		}
		h.replica.send(p, &wire.Message{Height: h.number, Body: &wire.Message_Block{Block: block.Describe(isExplicit)}})
	}
}

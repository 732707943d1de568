package replica

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/recovery"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// RecordVote implements consensus.Effects.
func (h *height) RecordVote(vote *wire.Vote, block *pool.Block) {
	if block != nil {
		h.logBlock(block)
	}
	h.log.Append(&wire.Record{Height: h.number, Body: &wire.Record_Vote{Vote: vote}})
	h.router.SendVote(vote)
}

// RecordCertificate implements consensus.Effects.
func (h *height) RecordCertificate(certificate *wire.Certificate) {
	h.log.Defer(&wire.Record{Height: h.number, Body: &wire.Record_Certificate{Certificate: certificate}})
	switch chain.VoteKind(certificate.GetKind()) {
	case chain.Notarize:
		h.reportEvent(EventNotarization, "")
	case chain.Nullify:
		h.reportEvent(EventNullification, "")
	default:
		return
	}
	h.router.AddCertificate(certificate)
}

// logBlock defers a record of block, unless the log holds it already.
func (h *height) logBlock(block *pool.Block) {
	if !h.loggedBlocks[block.Hash] {
		h.loggedBlocks[block.Hash] = true
		h.log.Defer(recovery.NewBlockRecord(h.number, block, h.agreement.Frozen(), h.pool))
	}
}

// freeze fixes this member's set for the height, permanently: it is logged before any vote that depends on it.
func (h *height) freeze(reason string) {
	block := h.pool.BuildAll()
	h.log.Append(recovery.NewFrozenRecord(h.number, block))
	h.loggedBlocks[block.Hash] = true
	h.agreement.Freeze(block)
	h.reportEvent(EventFreeze, reason)
}

// replay restores the height from its records. It reports false if the frozen set cannot be
// restored: freezing another would void the inclusion rule of the votes that were cast.
func (h *height) replay(records []*wire.Record) (isIntact bool) {
	isIntact = true
	// Logged blocks leave out the frozen entries, so those must be the pool's first.
	if index := slices.IndexFunc(records, func(record *wire.Record) bool { return record.GetFrozen() != nil }); index >= 0 {
		frozen := h.restoreBlock(records[index].GetFrozen())
		h.agreement.Freeze(frozen)
		isIntact = frozen != nil
	}
	for _, record := range records {
		switch body := record.GetBody().(type) {
		case *wire.Record_OwnCommit:
			h.ownCommit = body.OwnCommit
			if h.addOwnEntry(body.OwnCommit.GetCommit()); h.ownEntry != nil {
				h.round = h.pool.GetEntry(h.members.Self).Commit.Round
			}
		case *wire.Record_Block:
			h.restoreBlock(body.Block)
		case *wire.Record_Certificate:
			h.agreement.RestoreCertificate(body.Certificate)
		case *wire.Record_Vote:
			if _, ok := body.Vote.Parse(); ok && h.members.Self >= 0 {
				h.agreement.RestoreVote(body.Vote)
			}
		}
	}
	return isIntact
}

func (h *height) restoreBlock(description *wire.Block) *pool.Block {
	if !description.IsWellFormed(len(h.members.Peers)) {
		return nil
	}
	block := h.pool.Resolve(&pool.Candidate{Description: description})
	if block != nil {
		h.loggedBlocks[block.Hash] = true
	}
	return block
}

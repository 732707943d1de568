package signing

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/recovery"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// recorder implements consensus.Effects. It logs each vote and certificate before it passes that to Effects.
type recorder struct {
	Effects
	height *Height
}

func (r recorder) RecordVote(vote *wire.Vote, block *pool.Block) {
	h := r.height
	if block != nil {
		h.logBlock(block)
	}
	h.config.Recovery.Append(&wire.Record{Height: h.number, Body: &wire.Record_Vote{Vote: vote}})
	r.SendVote(vote)
}

func (r recorder) RecordCertificate(certificate *wire.Certificate) {
	h := r.height
	h.config.Recovery.Defer(&wire.Record{Height: h.number, Body: &wire.Record_Certificate{Certificate: certificate}})
	r.ForwardCertificate(certificate)
}

// logBlock defers a record of block, unless the log holds it already.
func (h *Height) logBlock(block *pool.Block) {
	if h.loggedBlocks[block.Hash] {
		return
	}
	h.loggedBlocks[block.Hash] = true
	h.config.Recovery.Defer(recovery.NewBlockRecord(h.number, block, h.Agreement.Frozen(), h.Pool))
}

// replayLog restores the height from the records that were written before the restart.
func (h *Height) replayLog() {
	records := h.config.Recovery.TakeRecords(h.number)
	if slices.ContainsFunc(records, h.isCommitOfOtherBranch) {
		h.config.Recovery.AbandonBranch(h.number, h.tip.Header.Hash())
		return
	}

	// Logged blocks leave out the frozen entries, so those must be the first in Pool.
	frozenIndex := slices.IndexFunc(records, func(record *wire.Record) bool { return record.GetFrozen() != nil })
	if frozenIndex >= 0 {
		h.restoreFrozenSet(records[frozenIndex].GetFrozen())
	}

	for _, record := range records {
		switch body := record.GetBody().(type) {
		case *wire.Record_OwnCommit:
			h.ownCommit = body.OwnCommit
			h.addOwnEntry(body.OwnCommit.GetCommit())
		case *wire.Record_Block:
			h.restoreBlock(body.Block)
		case *wire.Record_Certificate:
			h.Agreement.RestoreCertificate(body.Certificate)
		case *wire.Record_Vote:
			h.restoreVote(body.Vote)
		}
	}
}

// isCommitOfOtherBranch finds the records of a dropped branch in a log that names no parent: the tip has passed their round.
func (h *Height) isCommitOfOtherBranch(record *wire.Record) bool {
	commit, err := chain.DecodeCommit(record.GetOwnCommit().GetCommit())
	return err == nil && commit.Round <= h.tip.Header.Round
}

// restoreFrozenSet treats a set that cannot be rebuilt as lost votes: freezing another
// one would void the inclusion rule of the votes that were cast.
func (h *Height) restoreFrozenSet(description *wire.Block) {
	block := h.restoreBlock(description)
	if block == nil {
		h.config.Recovery.MarkVotesLost()
		return
	}
	h.Agreement.Freeze(block)
}

// restoreBlock returns the block of description, or nil if it cannot be rebuilt.
func (h *Height) restoreBlock(description *wire.Block) *pool.Block {
	if !description.IsWellFormed(len(h.tip.Committee.Members)) {
		return nil
	}

	block := h.Pool.Resolve(&pool.Candidate{Description: description})
	if block != nil {
		h.loggedBlocks[block.Hash] = true
	}
	return block
}

func (h *Height) restoreVote(message *wire.Vote) {
	_, ok := message.Parse()
	if ok && h.self >= 0 {
		h.Agreement.RestoreVote(message)
	}
}

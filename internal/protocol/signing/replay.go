package signing

import (
	"bytes"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/pool"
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
	h.noteVote(vote)
	h.state.hasSigned = true
	// This vote is above every lost one, so the loss is over. The answers to a later process may not show that again.
	h.state.isLossRecent, h.state.acceptedCommitteeHash, h.state.log.lostThrough = false, chain.Hash{}, 0
	h.appendRecord(&wire.Record{Height: h.number, Body: &wire.Record_Vote{Vote: vote}})
	// A restart must exceed every round that this member has voted in, and after a gap the reservation does not.
	if block != nil && block.Seal.Round > h.state.log.reservedRound {
		h.state.log.isBinding = true
	}
	r.SendVote(vote)
}

func (r recorder) RecordCertificate(certificate *wire.Certificate) {
	h := r.height
	h.deferRecord(&wire.Record{Height: h.number, Body: &wire.Record_Certificate{Certificate: certificate}})
	r.ForwardCertificate(certificate)
}

// logBlock defers a record of block, unless the log holds it already.
func (h *Height) logBlock(block *pool.Block) {
	if h.loggedBlocks[block.Hash] {
		return
	}
	h.loggedBlocks[block.Hash] = true

	// The record leaves out the entries that the record of the frozen set has.
	frozen := h.Agreement.Frozen()
	description := block.Describe(func(entry *pool.Entry) bool {
		return frozen == nil || !frozen.Members.Has(entry.Member) || !bytes.Equal(entry.Encoded, h.Pool.GetEntry(entry.Member).Encoded)
	})
	h.deferRecord(&wire.Record{Height: h.number, Body: &wire.Record_Block{Block: description}})
}

// deferRecord drops record if the log belongs to another instance.
func (h *Height) deferRecord(record *wire.Record) {
	if !h.state.isBehindLog {
		h.state.log.deferRecord(record)
	}
}

// noteVote keeps what a restart needs to know of an own vote.
func (h *Height) noteVote(message *wire.Vote) {
	vote, _ := message.Parse()
	if block := h.Pool.GetBlock(vote.BlockHash); block != nil {
		h.state.highestRound = max(h.state.highestRound, block.Seal.Round)
	}
	if vote.Kind == chain.Finalize {
		h.finalized = h.Agreement.Notarization()
	}
}

// replayLog restores the height from the records that the log holds of it.
func (h *Height) replayLog() {
	if h.state.isBehindLog {
		return
	}
	records := slices.DeleteFunc(slices.Clone(h.state.log.records), func(record *wire.Record) bool {
		return record.GetHeight() != h.number
	})

	// A power loss after Writes.Preceding can leave blocks and votes on a parent that is not stored. SetTip replays them.
	h.isReplayPending = len(records) > 0 && h.Pool.IsAwaitingParent()
	if h.isReplayPending {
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

// restoreFrozenSet treats a set that cannot be rebuilt as a lost log: freezing another
// one would void the inclusion rule of the votes that were cast.
func (h *Height) restoreFrozenSet(description *wire.Block) {
	block := h.restoreBlock(description)
	if block == nil {
		h.state.log.isClosed = true
		h.state.markLogLost()
		return
	}
	h.Agreement.Freeze(block)
}

// restoreBlock returns the block of description, or nil if it cannot be rebuilt.
func (h *Height) restoreBlock(description *wire.Block) *pool.Block {
	block := h.Pool.ResolveLogged(description)
	if block != nil {
		h.loggedBlocks[block.Hash] = true
	}
	return block
}

// restoreVote withholds a vote for a handover until ReleaseHandoverVotes. The vote still gives its ballot and its endorsement,
// and the reservation keeps this process from contradicting it.
func (h *Height) restoreVote(message *wire.Vote) {
	vote, ok := message.Parse()
	if !ok || h.self < 0 {
		return
	}
	if h.isHandoverVote(vote) {
		h.withheldVotes = append(h.withheldVotes, message)
	} else {
		h.Agreement.RestoreVote(message)
	}
	h.noteVote(message)
}

package replica

import (
	"math"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/round"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// unknownHeight is voteLog.lostBelowHeight between finding votes lost and learning the height in progress.
const unknownHeight = math.MaxUint64

// voteLog is the replica's view of the write-ahead log, which holds the round in progress.
type voteLog struct {
	// startHeight is the lowest height whose records are kept. This member never votes below it.
	startHeight uint64
	// lostBelowHeight is the lowest height at which this member cannot have lost a vote, or 0.
	lostBelowHeight uint64
	// unreplayed records are for heights that have not been entered since the start.
	unreplayed []*wire.Record
	// deferred records justify no message that was sent yet, and wait for the next sync.
	deferred []*wire.Record
	// highestVoteHeight is the height of the newest vote in the log at the start.
	highestVoteHeight uint64
}

func (r *Replica) loadLog() {
	for _, record := range r.config.Log {
		if start := record.GetStart(); start != nil {
			r.log.startHeight, r.log.lostBelowHeight = record.GetHeight(), start.GetLostBelowHeight()
			continue
		}
		if record.GetVote() != nil {
			r.log.highestVoteHeight = max(r.log.highestVoteHeight, record.GetHeight())
		}
		r.log.unreplayed = append(r.log.unreplayed, record)
	}
	if r.config.IsLogLost {
		r.log.lostBelowHeight = unknownHeight
	}
}

// resetLog drops the records of published rounds. The driver stores those rounds first.
func (r *Replica) resetLog() {
	r.log.startHeight = max(r.log.startHeight, r.tip.SealHeight())
	r.log.unreplayed = slices.DeleteFunc(r.log.unreplayed, func(record *wire.Record) bool { return record.GetHeight() < r.log.startHeight })
	r.log.deferred = nil
	r.output.ResetLog, r.output.Records = true, append([]*wire.Record{r.newLogStart()}, r.log.unreplayed...)
}

func (r *Replica) newLogStart() *wire.Record {
	return &wire.Record{Height: r.log.startHeight, Body: &wire.Record_Start{Start: &wire.LogStart{LostBelowHeight: r.log.lostBelowHeight}}}
}

// logNow has record, and all deferred ones, synced before this step's messages are sent.
func (r *Replica) logNow(record *wire.Record) {
	r.output.Records = append(append(r.output.Records, r.log.deferred...), record)
	r.log.deferred = nil
}

// replayLog restores the height that was just entered.
func (r *Replica) replayLog() {
	h := r.current
	var records []*wire.Record
	r.log.unreplayed = slices.DeleteFunc(r.log.unreplayed, func(record *wire.Record) bool {
		if record.GetHeight() == h.number {
			records = append(records, record)
		}
		return record.GetHeight() == h.number
	})
	// Logged blocks leave out the frozen entries, so those must be the pool's first.
	if index := slices.IndexFunc(records, func(record *wire.Record) bool { return record.GetFrozen() != nil }); index >= 0 {
		if h.frozen = h.restoreBlock(records[index].GetFrozen()); h.frozen == nil {
			r.markVotesLost()
		}
	}
	for _, record := range records {
		switch body := record.GetBody().(type) {
		case *wire.Record_OwnCommit:
			h.ownCommit = body.OwnCommit
			h.sendEntry(body.OwnCommit.GetCommit())
		case *wire.Record_Block:
			h.restoreBlock(body.Block)
		case *wire.Record_Certificate:
			h.agreement.RestoreCertificate(body.Certificate)
		case *wire.Record_Vote:
			if h.roster.self >= 0 {
				h.agreement.RestoreVote(body.Vote)
			}
		}
	}
}

func (h *height) restoreBlock(description *wire.Block) *round.Block {
	if !description.IsWellFormed(len(h.roster.peers)) {
		return nil
	}
	block := h.pool.Resolve(round.NewCandidate(description))
	if block != nil {
		h.loggedBlocks[block.Hash] = true
	}
	return block
}

// logBlock defers a record of block, unless the log holds it already.
func (h *height) logBlock(block *round.Block) {
	if h.loggedBlocks[block.Hash] || h.frozen != nil && h.frozen.Hash == block.Hash {
		return
	}
	h.loggedBlocks[block.Hash] = true
	description := block.Describe(func(entry *round.Entry) bool {
		return h.frozen == nil || !h.frozen.Members.Has(entry.Member) || entry != h.pool.Entry(entry.Member)
	})
	h.replica.log.deferred = append(h.replica.log.deferred, &wire.Record{Height: h.number, Body: &wire.Record_Block{Block: description}})
}

// LogVote implements consensus.Host.
func (h *height) LogVote(vote *wire.Vote) {
	statement, _ := vote.Parse()
	if block := h.pool.Block(statement.BlockHash); block != nil {
		h.logBlock(block)
	}
	h.replica.logNow(&wire.Record{Height: h.number, Body: &wire.Record_Vote{Vote: vote}})
}

// LogCertificate implements consensus.Host.
func (h *height) LogCertificate(certificate *wire.Certificate) {
	h.replica.log.deferred = append(h.replica.log.deferred, &wire.Record{Height: h.number, Body: &wire.Record_Certificate{Certificate: certificate}})
	h.retransmittedAt = 0 // Progress needs no retransmission.
	switch chain.VoteKind(certificate.GetKind()) {
	case chain.Notarize:
		h.reportEvent(EventNotarization, "")
	case chain.Nullify:
		h.reportEvent(EventNullification, "")
		if h.lateMembers.Count() > 0 {
			h.avoidRelays(failedViewRounds)
		}
	}
}

// Package recovery decides at which heights a member may vote after a restart. It keeps the
// write-ahead log, and counts the answers of the restart handshake. It sees no clock: a member that
// may have lost a vote waits for the chain to pass it, however long that takes.
package recovery

import (
	"bytes"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/pool"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Log is the replica's view of the write-ahead log, which holds the round in progress.
type Log struct {
	// startHeight is the lowest height whose records are kept.
	startHeight uint64
	// publicKey has signed the records, which follow the round of parentHash. Each is empty if the log does not name it.
	publicKey, parentHash []byte
	// lostBelowHeight is the lowest height at which this member cannot have lost a vote, or 0.
	lostBelowHeight uint64
	// highestVoteHeight is the height of the newest vote that was logged.
	highestVoteHeight uint64
	// unreplayed records are for heights that have not been entered since the start.
	unreplayed []*wire.Record
	// deferred records justify no message that was sent yet, and wait for the next sync.
	deferred []*wire.Record
	// replacement, unless it is nil, replaces the log in this step.
	replacement []*wire.Record
	// unwritten records follow it, and are synced before this step's messages are sent.
	unwritten []*wire.Record
	// preceding records were dropped by Reset before they were written.
	preceding []*wire.Record
}

func loadLog(records []*wire.Record) (l Log) {
	for _, record := range records {
		if start := record.GetStart(); start != nil {
			l.startHeight = record.GetHeight()
			l.lostBelowHeight = start.GetLostBelowHeight()
			l.publicKey = start.GetPublicKey()
			l.parentHash = start.GetParentHash()
			continue
		}
		l.noteVote(record)
		l.unreplayed = append(l.unreplayed, record)
	}
	return l
}

func (l *Log) noteVote(record *wire.Record) {
	if record.GetVote() != nil {
		l.highestVoteHeight = max(l.highestVoteHeight, record.GetHeight())
	}
}

// lacksVote reports whether the certificate of round has a vote of member self that the log should hold, and does not.
func (l *Log) lacksVote(round *chain.Round, self int) bool {
	height := round.Header.Height
	return height >= l.startHeight && height > l.highestVoteHeight && round.Certificate.Signers.Has(self)
}

// Append has record, and all deferred ones, synced before this step's messages are sent.
func (l *Log) Append(record *wire.Record) {
	l.noteVote(record)
	l.unwritten = append(l.unwritten, l.deferred...)
	l.unwritten = append(l.unwritten, record)
	l.deferred = nil
}

// Defer has record synced with the next one that is appended.
func (l *Log) Defer(record *wire.Record) { l.deferred = append(l.deferred, record) }

// Reset drops the records below height, and those that follow another round than that of parentHash. The driver stores
// the rounds below height first.
func (l *Log) Reset(height uint64, parentHash chain.Hash) {
	for _, record := range l.unwritten {
		// A start record may name a round that is not stored yet.
		if record.GetStart() == nil {
			l.preceding = append(l.preceding, record)
		}
	}

	if height == l.startHeight && len(l.parentHash) > 0 && !bytes.Equal(l.parentHash, parentHash[:]) {
		l.AbandonBranch(height, parentHash)
	}
	if height >= l.startHeight {
		l.startHeight = height
		l.parentHash = parentHash[:]
	}
	l.unreplayed = slices.DeleteFunc(l.unreplayed, func(record *wire.Record) bool { return record.GetHeight() < l.startHeight })

	l.replacement = append([]*wire.Record{l.newStartRecord()}, l.unreplayed...)
	l.unwritten = nil
	l.deferred = nil
}

// AbandonBranch drops the records from before the restart, and starts the log at height, after the round of parentHash.
func (l *Log) AbandonBranch(height uint64, parentHash chain.Hash) {
	l.startHeight = height
	l.parentHash = parentHash[:]
	l.highestVoteHeight = 0
	l.unreplayed = nil
	l.replacement = []*wire.Record{l.newStartRecord()}
}

// TakePrecedingWrites returns the records to sync before this step's rounds are stored, whose certificates may hold those votes.
func (l *Log) TakePrecedingWrites() []*wire.Record {
	records := l.preceding
	l.preceding = nil
	return records
}

// TakeWrites returns the records to sync, and whether they replace the log.
func (l *Log) TakeWrites() (records []*wire.Record, isReset bool) {
	records = slices.Concat(l.replacement, l.unwritten)
	isReset = l.replacement != nil

	l.replacement = nil
	l.unwritten = nil
	return records, isReset
}

// TakeRecords returns the records of height from before the restart, once.
func (l *Log) TakeRecords(height uint64) (records []*wire.Record) {
	var remaining []*wire.Record
	for _, record := range l.unreplayed {
		if record.GetHeight() == height {
			records = append(records, record)
		} else {
			remaining = append(remaining, record)
		}
	}
	l.unreplayed = remaining
	return records
}

func (l *Log) newStartRecord() *wire.Record {
	start := &wire.LogStart{LostBelowHeight: l.lostBelowHeight, PublicKey: l.publicKey, ParentHash: l.parentHash}
	return &wire.Record{Height: l.startHeight, Body: &wire.Record_Start{Start: start}}
}

// NewInitialRecord returns the only record in the log of a key that has never run.
func NewInitialRecord(key chain.MemberKey) *wire.Record {
	return (&Log{publicKey: key[:]}).newStartRecord()
}

// NewFrozenRecord returns the record of a frozen set, with all its entries.
func NewFrozenRecord(height uint64, frozen *pool.Block) *wire.Record {
	return &wire.Record{Height: height, Body: &wire.Record_Frozen{Frozen: frozen.Describe(func(*pool.Entry) bool { return true })}}
}

// NewBlockRecord returns the record of block, without the entries that the record of frozen has. frozen may be nil.
func NewBlockRecord(height uint64, block, frozen *pool.Block, entries *pool.Pool) *wire.Record {
	description := block.Describe(func(entry *pool.Entry) bool {
		return frozen == nil || !frozen.Members.Has(entry.Member) || !bytes.Equal(entry.Encoded, entries.GetEntry(entry.Member).Encoded)
	})
	return &wire.Record{Height: height, Body: &wire.Record_Block{Block: description}}
}

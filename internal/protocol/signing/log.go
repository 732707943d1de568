package signing

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// promises are the content of the log's start record.
type promises struct {
	publicKey chain.MemberKey
	// The other records belong to the slots from this seal height on, in this incarnation, after the header of parentHash.
	// stamp is the lowest round that can follow that header.
	height, stamp, incarnation uint64
	parentHash                 chain.Hash
	isClosed                   bool
	restartDecision            *wire.BallotProof
	enteredRestart             uint64
	// restartCommitteeHash names the committee of enteredRestart and of the logged ballot.
	restartCommitteeHash chain.Hash
	lostThrough          uint64
	// reservedRound is the highest stamp at which this member may have signed without a sync.
	reservedRound uint64
	// tickBound is the highest round that this member may have ticked or requested.
	tickBound uint64
}

// log is this process's view of the write-ahead log, which holds the promises and the slots in progress.
type log struct {
	promises
	// ballot is the highest one that this member has voted for in a restart, or in format 1. It may be nil.
	ballot *wire.BallotProof
	// baseVotes has the summaries of the newest uncertified bases, and passed the heights that can still get one.
	baseVotes []*wire.BaseVotes
	passed    []*wire.PassedHeights
	// inheritedReservation is the reservedRound of earlier processes.
	inheritedReservation uint64
	// records are those of the instance, as far as they are written by the end of this step.
	records []*wire.Record
	// deferred records justify no message that was sent yet, and wait for the next write.
	deferred []*wire.Record
	// unwritten records are written in this step. With isReplaced, the whole log is.
	unwritten  []*wire.Record
	isReplaced bool
	// isBinding means that a message of this step depends on a write that reservedRound does not cover.
	isBinding bool
	// isScopeUnwritten means that the records on disk have another incarnation or committee, or are none.
	isScopeUnwritten bool
	// preceding records were dropped before they were written.
	preceding []*wire.Record
}

// NewInitialRecord returns the only record in the log of a key that has never run.
func NewInitialRecord(key chain.MemberKey) *wire.Record {
	return &wire.Record{Body: &wire.Record_Start{Start: &wire.LogStart{PublicKey: key[:], TickBound: 1}}}
}

// findStart returns the start record that counts, or nil.
func findStart(records []*wire.Record) *wire.Record {
	for _, record := range slices.Backward(records) {
		if record.GetStart() != nil {
			return record
		}
	}
	return nil
}

func (l *log) load(records []*wire.Record) {
	startRecord := findStart(records)
	start := startRecord.GetStart()
	l.height, l.stamp, l.incarnation = startRecord.GetHeight(), start.GetStamp(), start.GetIncarnation()
	l.isClosed, l.restartDecision = start.GetIsClosed(), start.GetRestartDecision()
	l.enteredRestart, l.lostThrough = start.GetEnteredRestart(), start.GetLostThrough()
	l.reservedRound, l.inheritedReservation = start.GetReservedRound(), start.GetReservedRound()
	copy(l.parentHash[:], start.GetParentHash())
	copy(l.restartCommitteeHash[:], start.GetRestartCommitteeHash())

	for _, record := range records {
		switch body := record.GetBody().(type) {
		case *wire.Record_Start:
		case *wire.Record_Ballot:
			l.ballot = body.Ballot
		case *wire.Record_BaseVotes:
			l.baseVotes = append(l.baseVotes, body.BaseVotes)
		case *wire.Record_PassedHeights:
			l.passed = append(l.passed, body.PassedHeights)
		default:
			l.records = append(l.records, record)
		}
	}
}

// newStartRecord has a value receiver, so that the record shares no memory with later promises.
func (p promises) newStartRecord() *wire.Record {
	start := &wire.LogStart{
		PublicKey: p.publicKey[:], ParentHash: p.parentHash[:], Stamp: p.stamp, Incarnation: p.incarnation,
		IsClosed: p.isClosed, RestartDecision: p.restartDecision,
		EnteredRestart: p.enteredRestart, RestartCommitteeHash: p.restartCommitteeHash[:], LostThrough: p.lostThrough,
		ReservedRound: p.reservedRound, TickBound: p.tickBound,
	}
	return &wire.Record{Height: p.height, Body: &wire.Record_Start{Start: start}}
}

func (l *log) newBallotRecord() *wire.Record {
	return &wire.Record{Height: l.height, Body: &wire.Record_Ballot{Ballot: l.ballot}}
}

// writePromises has the changed promises synced before this step's messages are sent.
func (l *log) writePromises() {
	l.unwritten, l.isBinding = append(l.unwritten, l.newStartRecord()), true
}

// reserveRound has the log fence later processes through round, before this step's messages are sent.
// The same write covers the tick of the next round.
func (l *log) reserveRound(round uint64) {
	if round > l.reservedRound {
		l.reservedRound, l.tickBound = round, max(l.tickBound, round+1)
		l.writePromises()
	}
}

// writeBallot has proof synced before this step's messages are sent.
func (l *log) writeBallot(proof *wire.BallotProof) {
	l.ballot, l.isBinding = proof, true
	l.unwritten = append(l.unwritten, l.newBallotRecord())
}

// appendRecord has record, and all deferred ones, written in this step. That of a price height may be a ballot, and is synced
// before the step's messages are sent. That of a seal height requires Height.Reserve instead.
func (l *log) appendRecord(record *wire.Record) {
	l.isBinding = l.isBinding || !wire.IsSealHeight(record.GetHeight())
	l.deferRecord(record)
	l.records = append(l.records, l.deferred...)
	l.unwritten = append(l.unwritten, l.deferred...)
	l.deferred = nil
}

// deferRecord has record written with the next one that is appended.
func (l *log) deferRecord(record *wire.Record) { l.deferred = append(l.deferred, record) }

// startInstance drops the records of the slots up to tip, and those of another incarnation or committee.
// The driver stores the round of tip first.
func (l *log) startInstance(tip *chain.Tip) {
	isSameScope := l.incarnation == tip.Incarnation && l.restartCommitteeHash == tip.Committee.Hash()
	isDropped := func(record *wire.Record) bool {
		return !isSameScope || record.GetHeight() < tip.SealHeight()
	}
	for _, record := range l.unwritten {
		// A start record may name a round that is not stored yet.
		if isDropped(record) && record.GetStart() == nil && !l.isScopeUnwritten {
			l.preceding = append(l.preceding, record)
		}
	}
	l.height, l.stamp, l.incarnation, l.parentHash = tip.SealHeight(), tip.MinRound(), tip.Incarnation, tip.Header.Hash()
	l.isClosed, l.isReplaced, l.isScopeUnwritten = false, true, l.isScopeUnwritten || !isSameScope
	for _, records := range []*[]*wire.Record{&l.records, &l.deferred, &l.unwritten} {
		*records = slices.DeleteFunc(*records, isDropped)
	}
}

// Writes are the changes of one step to the write-ahead log.
type Writes struct {
	// Preceding records are synced before the step's rounds are stored, whose certificates may hold those votes.
	Preceding []*wire.Record
	// Records are appended to the log. With IsReplacement they replace it.
	Records       []*wire.Record
	IsReplacement bool
	// IsBinding means that Preceding and Records must be synced before the step's messages are sent.
	IsBinding bool
}

// TakeWrites returns the writes since the last call.
func (s *State) TakeWrites() Writes {
	s.logEndOfLoss()
	s.logTickBound()
	l := &s.log
	writes := Writes{Preceding: l.preceding, Records: l.unwritten, IsReplacement: l.isReplaced}
	// A signature in the step that moves the window may depend on the new tip.
	writes.IsBinding = l.isBinding || l.isScopeUnwritten || l.isReplaced && len(l.unwritten) > 0
	if l.isReplaced {
		writes.Records = append([]*wire.Record{l.newStartRecord()}, l.records...)
		if l.ballot != nil {
			writes.Records = append(writes.Records, l.newBallotRecord())
		}
		writes.Records = append(writes.Records, l.listEndorsementRecords()...)
	}
	l.preceding, l.unwritten, l.isReplaced, l.isScopeUnwritten, l.isBinding = nil, nil, false, false, false
	return writes
}

package node

import (
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store/revealset"
	"github.com/pico-markets/oracle/internal/store/wal"
)

// voteLog is a *wal.Log, a *signer.Session or a discardedLog.
type voteLog interface {
	Append(records [][]byte) error
	Reset(records [][]byte) error
	Stage(records [][]byte)
	StartSync() error
}

// discardedLog is that of a standby, whose key is no member's.
type discardedLog struct{}

func (discardedLog) Append([][]byte) error { return nil }
func (discardedLog) Stage([][]byte)        {}
func (discardedLog) StartSync() error      { return nil }
func (discardedLog) Reset([][]byte) error  { return nil }

// logState is what the driver keeps between writes of the write-ahead log.
type logState struct {
	// isLogUnreadable keeps the files until a record binds this member. Until then they are current, should the disk recover.
	isLogUnreadable bool
	// postponedRecords are the newest start records that isLogUnreadable has kept from the disk.
	postponedRecords []*wire.Record
	// recordBuffer is reused by writeLog, because the record of a frozen set holds every reveal.
	recordBuffer []byte
	// frozenReveals are those of the last large frozen set of a price height, or nil if they were not packed.
	frozenReveals *revealset.Set
	// loggedRound is the round in the signer's log while the store lacks its parent, or nil.
	loggedRound *loggedRound
}

// restoreMachine creates the machine from the state on disk.
func (d *driver) restoreMachine(h *home.Home, recovery wal.Recovery) (err error) {
	config := replica.Config{
		Genesis: h.Genesis, Signer: d.key, Verifier: chain.StandardVerifier{}, Random: rand.Reader, History: d.store,
		Sample: d.feed.Sample,
	}
	for index, encoded := range recovery.Records {
		record, err := decodeRecord(encoded)
		if err != nil {
			return fmt.Errorf("write-ahead log record %d has a valid checksum and an unknown format: %w", index, err)
		}
		if record.GetRound() != nil {
			d.restoreLoggedRound(record)
			continue
		}
		config.Log = append(config.Log, record)
	}
	if config.IsLogLost = recovery.IsLost; recovery.IsLost {
		d.logger.Warn("the write-ahead log is lost: this member does not vote until its earlier votes cannot matter", "reason",
			recovery.Reason)
	}
	config.Checkpoint.Height, config.Checkpoint.IsSupersededBy = d.root.Checkpoint.Header.Height, d.root.IsSupersededBy
	config.CheckRetiredKeys = d.root.CheckRetiredKeys
	d.isLogUnreadable = recovery.IsUnreadable
	if err := d.configureDiscovery(h, &config); err != nil {
		return err
	}
	if d.machine, err = d.options.NewMachine(config, d.readClocks()); err != nil {
		return err
	}
	d.status = newStatusTracker(h.Genesis, d.store, d.logger, d.machine.Status())
	d.status.current.canServeLatest = d.hasServedLatest
	d.updateFeedPairs()
	return nil
}

// decodeRecord returns a record of the log as it was before packRecords.
func decodeRecord(encoded []byte) (*wire.Record, error) {
	record := new(wire.Record)
	err := proto.Unmarshal(encoded, record)
	if frozen := record.GetFrozen(); err == nil && frozen != nil && len(record.PackedEntries) > 0 {
		frozen.Entries, err = revealset.Unpack(record.PackedEntries)
		record.PackedEntries = nil
	}
	return record, err
}

// packRecords returns a copy of records in which the reveals of each large frozen set are packed.
// A separate signer gets them unpacked, because it holds them already from preloadReveal.
func (d *driver) packRecords(records []*wire.Record) []*wire.Record {
	records = slices.Clone(records)
	for index, record := range records {
		frozen := record.GetFrozen()
		entries := frozen.GetEntries()
		if len(entries) == 0 || len(entries)*len(entries[0]) < revealset.MinSize || d.session != nil || wire.IsSealHeight(record.Height) {
			continue
		}
		if d.frozenReveals = revealset.Pack(entries); d.frozenReveals != nil {
			description := &wire.Block{Hash: frozen.Hash, Members: frozen.Members, Fingerprints: frozen.Fingerprints}
			records[index] = &wire.Record{
				Height: record.Height, Body: &wire.Record_Frozen{Frozen: description}, PackedEntries: d.frozenReveals.Packed,
			}
		}
	}
	return records
}

// reserveAtSigner takes a separate signer's sync off the path of a round that has a tick quorum.
func (d *driver) reserveAtSigner(events []replica.Event) {
	for _, event := range events {
		if d.session != nil && event.Kind == replica.EventTickQuorum {
			d.session.Reserve(d.status.get().Incarnation, event.Height)
		}
	}
}

// preloadReveal sends a member's reveal to a separate signer, ahead of the record of the frozen set that will hold it.
func (d *driver) preloadReveal(sender chain.MemberKey, message *wire.Message) {
	if d.session == nil || message.GetEntry() == nil || wire.IsSealHeight(message.GetHeight()) {
		return
	}
	if d.status.get().Committee.FindMember(sender) >= 0 {
		d.session.Preload(message.GetEntry())
	}
}

// bindsMember reports whether a message of this member depends on record, so that a log without it is outdated.
// Of the start records, only one that enters a restart or reserves a round does.
func bindsMember(record *wire.Record) bool {
	start := record.GetStart()
	return start == nil || start.GetEnteredRestart() != 0 || start.GetReservedRound() != 0
}

// writeLog appends records, and syncs them unless isStaged. With isReset they replace the log, and are always synced.
// It postpones those that do not justify replacing an unreadable log.
func (d *driver) writeLog(records []*wire.Record, isReset, isStaged bool) (err error) {
	if len(records) == 0 && !isReset {
		return nil
	}
	if d.isLogUnreadable {
		if !slices.ContainsFunc(records, bindsMember) {
			d.postponedRecords = records
			return nil
		}
		if !isReset {
			records = slices.Concat(d.postponedRecords, records)
		}
		isReset = true
		d.isLogUnreadable = false
	}

	encoded := make([][]byte, len(records))
	d.recordBuffer = d.recordBuffer[:0]
	for index, record := range records {
		start := len(d.recordBuffer)
		d.recordBuffer, err = proto.MarshalOptions{}.MarshalAppend(d.recordBuffer, record)
		if err != nil {
			return err
		}
		encoded[index] = d.recordBuffer[start:]
	}

	d.logWriteStartedAt.Store(new(time.Now()))
	defer d.logWriteStartedAt.Store(nil)
	if isStaged && !isReset {
		d.log.Stage(encoded)
		if !slices.ContainsFunc(records, (*wire.Record).IsOwnCommit) {
			return nil
		}
		return d.log.StartSync()
	}
	defer d.metrics.observeLogSync(time.Now())
	if isReset {
		return d.log.Reset(encoded)
	}
	return d.log.Append(encoded)
}

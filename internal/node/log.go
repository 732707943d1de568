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
	"github.com/pico-markets/oracle/internal/store/wal"
)

// logState is what the driver keeps between writes of the write-ahead log.
type logState struct {
	// isLogUnreadable keeps the files until a record binds this member. Until then they are current, should the disk recover.
	isLogUnreadable bool
	// postponedRecords are the newest start records that isLogUnreadable has kept from the disk.
	postponedRecords []*wire.Record
	// recordBuffer is reused by writeLog, because the record of a frozen set holds every reveal.
	recordBuffer []byte
}

// restoreMachine creates the machine from the state on disk.
func (d *driver) restoreMachine(h *home.Home, recovery wal.Recovery) (err error) {
	config := replica.Config{
		Genesis: h.Genesis, Signer: h.Key, Verifier: chain.StandardVerifier{}, Random: rand.Reader, History: d.store,
		Sample: d.feed.Sample,
	}
	for index, encoded := range recovery.Records {
		record := new(wire.Record)
		if err := proto.Unmarshal(encoded, record); err != nil {
			return fmt.Errorf("write-ahead log record %d has a valid checksum and an unknown format: %w", index, err)
		}
		config.Log = append(config.Log, record)
	}
	if config.IsLogLost = recovery.IsLost; recovery.IsLost {
		d.logger.Warn("the write-ahead log is lost: this member does not vote until its earlier votes cannot matter", "reason",
			recovery.Reason)
	}
	config.CheckpointHeight = d.root.Checkpoint.Header.Height
	d.isLogUnreadable = recovery.IsUnreadable
	if d.machine, err = d.options.NewMachine(config, d.readClocks()); err != nil {
		return err
	}
	d.status = newStatusTracker(h.Genesis, d.store, d.logger, d.machine.Status())
	d.updateFeedPairs()
	return nil
}

// bindsMember reports whether a message of this member depends on record, so that a log without it is outdated.
// Of the start records, only one that enters a restart does: the member's entry promises to leave the lower incarnations.
func bindsMember(record *wire.Record) bool {
	start := record.GetStart()
	return start == nil || start.GetEnteredRestart() != 0
}

// writeLog syncs records, which replace the log if isReset. It postpones those that do not justify replacing an unreadable log.
func (d *driver) writeLog(records []*wire.Record, isReset bool) (err error) {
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
	defer d.metrics.observeLogSync(time.Now())
	if isReset {
		return d.log.Reset(encoded)
	}
	return d.log.Append(encoded)
}

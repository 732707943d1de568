// Package wal is a write-ahead log of opaque records. Append and Reset are atomic, and each costs
// two synced writes on blocks that are already allocated. Stage and StartSync keep that time from the caller.
//
// The log alternates between two slot files: Reset starts the next generation in the other one.
// A third file holds the watermark, the end of the synced batches. It is synced after each batch,
// so it covers every write that has returned, and never leads.
//
// Only the content of these three files counts. A copy or an old snapshot opens like the original,
// because the protocol's fence does not depend on the log being current.
package wal

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/pico-markets/oracle/internal/store/disk"
)

const (
	directoryName = "wal"
	newSuffix     = ".new"
	watermarkName = "watermark"
	// preallocatedSize holds one round of 120 members and 400 pairs. A slot that grows keeps its blocks.
	preallocatedSize = 512 << 10
)

var slotNames = [2]string{"slot-0", "slot-1"}

// ErrLost is returned by Append on a lost log, which only Reset may write.
var ErrLost = errors.New("write-ahead log is lost and must be reset before an append")

// Recovery is what Open found.
type Recovery struct {
	// Records are those since the last Reset, in order. They are empty if the log is lost.
	Records [][]byte
	// IsLost is true if the log is missing, or synced records are damaged. Every Open reports that until a Reset succeeds.
	IsLost bool
	// Reason says why the log is lost.
	Reason string
	// IsUnreadable is true if the log is lost to a read error, so a later Open may find it intact.
	IsUnreadable bool
}

// Log is an open write-ahead log. It is not safe for concurrent use.
type Log struct {
	dataDirectory string
	// files are the two slots and the watermark, or nil while the log is lost.
	files []*os.File
	// end is the position of the next batch.
	end position
	// buffer is reused, because a batch with a frozen set has 2 MB at 4,000 pairs.
	buffer []byte
	// err is the first failed write, after which the state of the files is unknown.
	err error
	// backgroundWrite is that of StartSync. It owns the fields above until it ends.
	backgroundWrite sync.WaitGroup
	// staged records wait in memory for the next write.
	staged [][]byte
}

// Create makes an intact log of records in dataDirectory. It fails if there is a log already.
func Create(dataDirectory string, records ...[]byte) error {
	if HasLog(dataDirectory) {
		return fmt.Errorf("create write-ahead log %s: %w", filepath.Join(dataDirectory, directoryName), fs.ErrExist)
	}
	_, err := replaceDirectory(dataDirectory, records)
	return err
}

// HasLog reports whether dataDirectory has a log, intact or not. The remains of an interrupted Create are none.
// An entry that cannot be examined counts as a log, so that Create never replaces votes after a read error.
func HasLog(dataDirectory string) bool {
	_, err := os.Stat(filepath.Join(dataDirectory, directoryName))
	return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR)
}

// Remove durably deletes the log in dataDirectory.
func Remove(dataDirectory string) error {
	return errors.Join(os.RemoveAll(filepath.Join(dataDirectory, directoryName)), disk.SyncPath(dataDirectory))
}

// IsLogEntry reports whether name, an entry of a data directory, is the log or the remains of an interrupted Create.
func IsLogEntry(name string) bool { return name == directoryName || name == directoryName+newSuffix }

// Open reads the log in dataDirectory and drops a torn tail. The caller holds the directory's lock.
// A missing or corrupt log is no error: see Recovery.
func Open(dataDirectory string) (*Log, Recovery, error) {
	log := &Log{dataDirectory: dataDirectory}
	records, end, err := readDirectory(filepath.Join(dataDirectory, directoryName))
	if isLost(err) {
		return log, Recovery{IsLost: true, Reason: err.Error(), IsUnreadable: errors.Is(err, syscall.EIO)}, nil
	}
	if err == nil {
		err = log.openFiles(end)
	}
	if err != nil {
		return nil, Recovery{}, fmt.Errorf("open write-ahead log in %s: %w", dataDirectory, err)
	}
	return log, Recovery{Records: records}, nil
}

// Append adds the staged records and records as one atomic batch, and returns once it is durable.
func (l *Log) Append(records [][]byte) error {
	records, err := l.takeBatch(records)
	if err != nil || len(records) == 0 {
		return err
	}
	return l.keepError(l.writeBatch(l.end, records))
}

// Stage keeps a copy of records in memory, for the next Append or StartSync. Reset and Close drop them.
func (l *Log) Stage(records [][]byte) {
	for _, record := range records {
		l.staged = append(l.staged, bytes.Clone(record))
	}
}

// StartSync appends the staged records in the background. The next write waits for that, and returns its error.
func (l *Log) StartSync() error {
	records, err := l.takeBatch(nil)
	if err == nil && len(records) > 0 {
		l.backgroundWrite.Go(func() { _ = l.keepError(l.writeBatch(l.end, records)) })
	}
	return err
}

// takeBatch waits until the log is idle, and returns the staged records followed by records.
func (l *Log) takeBatch(records [][]byte) ([][]byte, error) {
	l.backgroundWrite.Wait()
	records, l.staged = append(l.staged, records...), nil
	if l.err == nil && l.files == nil {
		return nil, ErrLost
	}
	return records, l.err
}

// Reset atomically replaces the log's content with records, and returns once that is durable.
func (l *Log) Reset(records [][]byte) error {
	l.backgroundWrite.Wait()
	l.staged = nil
	if l.err != nil {
		return l.err
	}
	if l.files != nil {
		return l.keepError(l.writeBatch(position{logID: l.end.logID, generation: l.end.generation + 1}, records))
	}
	end, err := replaceDirectory(l.dataDirectory, records)
	if err == nil {
		err = l.openFiles(end)
	}
	return l.keepError(err)
}

// Close releases the files. Later writes fail.
func (l *Log) Close() (err error) {
	l.backgroundWrite.Wait()
	for _, file := range l.files {
		err = errors.Join(err, file.Close())
	}
	l.files, l.err = nil, fs.ErrClosed
	return err
}

// WriteTornTail writes data after the last synced batch of a closed log, as a power loss during
// Append can. It exists for fault injection.
func WriteTornTail(dataDirectory string, data []byte) error {
	log, recovery, err := Open(dataDirectory)
	if err != nil {
		return err
	}
	if recovery.IsLost {
		return fmt.Errorf("%w: %s", ErrLost, recovery.Reason)
	}
	return errors.Join(disk.WriteSynced(log.files[log.end.slot()], data, log.end.offset), log.Close())
}

func (l *Log) keepError(err error) error {
	if err != nil {
		l.err = fmt.Errorf("write the write-ahead log in %s: %w", l.dataDirectory, err)
	}
	return l.err
}

func (l *Log) writeBatch(start position, records [][]byte) error {
	batch, err := encodeBatch(l.buffer, start, records)
	if err != nil {
		return err
	}
	l.buffer = batch

	if err := disk.WriteSynced(l.files[start.slot()], batch, start.offset); err != nil {
		return err
	}
	return l.setEnd(start.advance(len(batch)))
}

func (l *Log) setEnd(end position) error {
	l.end = end
	_, err := l.files[len(slotNames)].WriteAt(disk.AppendFrame(nil, end.encode()), 0)
	return err
}

func (l *Log) openFiles(end position) error {
	directory := filepath.Join(l.dataDirectory, directoryName)
	for _, name := range append(slotNames[:], watermarkName) {
		flags := os.O_WRONLY | os.O_CREATE
		if name == watermarkName {
			// disk.WriteSynced would erase the previous watermark after a failed sync.
			flags |= syscall.O_DSYNC
		}
		file, err := os.OpenFile(filepath.Join(directory, name), flags, disk.FileMode)
		if err != nil {
			return errors.Join(err, l.Close())
		}
		l.files = append(l.files, file)
	}
	// A killed process can leave its rename in the page cache only.
	if err := errors.Join(disk.SyncPath(l.dataDirectory), disk.SyncPath(directory), l.setEnd(end)); err != nil {
		return errors.Join(err, l.Close())
	}
	return nil
}

// replaceDirectory installs a new log with one rename, so that a crash leaves the log lost or
// complete. The previous directory is kept as wal.lost.
func replaceDirectory(dataDirectory string, records [][]byte) (position, error) {
	var start position
	rand.Read(start.logID[:])
	batch, err := encodeBatch(nil, start, records)
	if err != nil {
		return position{}, err
	}
	directory := filepath.Join(dataDirectory, directoryName)
	newDirectory, lostDirectory := directory+newSuffix, directory+".lost"
	if err := errors.Join(os.RemoveAll(newDirectory), os.RemoveAll(lostDirectory), disk.MakeDirectory(newDirectory)); err != nil {
		return position{}, err
	}
	for slot, content := range [][]byte{batch, nil} {
		// Zeros are written because fallocate leaves extents whose first write needs a journal commit.
		padded := make([]byte, max(len(content), preallocatedSize))
		copy(padded, content)
		if err := writeSyncedFile(filepath.Join(newDirectory, slotNames[slot]), padded); err != nil {
			return position{}, err
		}
	}
	end := start.advance(len(batch))
	watermarkPath := filepath.Join(newDirectory, watermarkName)
	if err := writeSyncedFile(watermarkPath, disk.AppendFrame(nil, end.encode())); err != nil {
		return position{}, err
	}
	if err := disk.SyncPath(newDirectory); err != nil {
		return position{}, err
	}
	if err := os.Rename(directory, lostDirectory); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return position{}, err
	}
	if err := os.Rename(newDirectory, directory); err != nil {
		return position{}, err
	}
	return end, disk.SyncPath(dataDirectory)
}

func writeSyncedFile(path string, content []byte) error {
	return errors.Join(os.WriteFile(path, content, disk.FileMode), disk.SyncPath(path))
}

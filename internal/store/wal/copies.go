package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/pico-markets/oracle/internal/store/disk"
)

// stateName holds stateOpen until Close, so a copy shows whether its original could still grow. A copy keeps stateClosed until Confirm.
const (
	stateName   = "state"
	stateOpen   = "open\n"
	stateClosed = "done\n"
)

// birthTimeSize is that of the first field of the identity file, in bytes.
const birthTimeSize = 8

// movedName is the file with which the operator declares a copy to be the current log, until Confirm. It holds
// the Unix time of that declaration in seconds, which no later copy renews.
const movedName = "moved"

// IsPossibleBackup reports whether the log is a copy that the operator has not declared current. newestRoundTime is the
// sample time of the newest stored round, which the files of an original without an identity file predate.
func (r Recovery) IsPossibleBackup(newestRoundTime time.Time) bool {
	isLegacyCopy := r.legacyBirthTimeNs != 0 && time.Unix(0, r.legacyBirthTimeNs).After(newestRoundTime)
	return (r.IsRecreated || isLegacyCopy) && !r.IsMoved
}

// NoteKeyFile counts the key file at path among the files of a log without an identity file. Such a log names no key,
// so it may be that of another one if the key file was written later.
func (r *Recovery) NoteKeyFile(path string) {
	if key, err := os.Stat(path); err == nil && r.legacyBirthTimeNs != 0 {
		r.legacyBirthTimeNs = max(r.legacyBirthTimeNs, key.ModTime().UnixNano(), disk.ReadBirthTimeNs(path))
	}
}

// MarkMoved makes every Open report Recovery.IsMoved until Confirm.
func (l *Log) MarkMoved() error {
	directory := filepath.Join(l.dataDirectory, directoryName)
	declaration := fmt.Appendln(nil, time.Now().Unix())
	return errors.Join(writeSyncedFile(filepath.Join(directory, movedName), declaration), disk.SyncPath(directory))
}

// isMarkedMoved ignores a declaration that is older than its own file or the watermark, because it was copied.
func isMarkedMoved(directory string) bool {
	path := filepath.Join(directory, movedName)
	marker, statErr := os.Stat(path)
	content, readErr := os.ReadFile(path)
	declaredAt, parseErr := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64)
	if errors.Join(statErr, readErr, parseErr) != nil || declaredAt > time.Now().Unix() {
		return false
	}
	isDeclaredAfterCreation := func(name string, tolerance time.Duration) bool {
		birthTime := time.Unix(0, disk.ReadBirthTimeNs(filepath.Join(directory, name)))
		return declaredAt >= birthTime.Add(-tolerance).Unix() && !marker.ModTime().Before(birthTime)
	}
	// The writer of a declaration may read the clock just before it creates the file.
	return isDeclaredAfterCreation(watermarkName, 0) && isDeclaredAfterCreation(movedName, time.Second)
}

// Confirm records that the log's files are the current ones.
func (l *Log) Confirm() error {
	// An interrupted WriteBoundFile looks like a copy, which must not be taken for that of an open log.
	if err := l.writeState(stateClosed); err != nil {
		return l.keepError(err)
	}
	directory := filepath.Join(l.dataDirectory, directoryName)
	if err := errors.Join(writeIdentity(directory, l.end), os.RemoveAll(filepath.Join(directory, movedName))); err != nil {
		return l.keepError(err)
	}
	l.isConfirmed = true
	return l.keepError(l.writeState(stateOpen))
}

// removeObsoleteDeclaration deletes movedName from a confirmed log, because a later copy must not inherit it.
func (l *Log) removeObsoleteDeclaration() {
	directory := filepath.Join(l.dataDirectory, directoryName)
	if l.isConfirmed && os.Remove(filepath.Join(directory, movedName)) == nil {
		_ = disk.SyncPath(directory) // The next Open repeats a deletion that was not durable.
	}
}

// readLatestBirthTimeNs returns the latest birth time of the watermark and the slots. A restore may create only
// one of them: the watermark, if it overwrites the slots of a home that has never run.
func readLatestBirthTimeNs(directory string) int64 {
	birthTimeNs := disk.ReadBirthTimeNs(filepath.Join(directory, watermarkName))
	for _, name := range slotNames {
		birthTimeNs = max(birthTimeNs, disk.ReadBirthTimeNs(filepath.Join(directory, name)))
	}
	return birthTimeNs
}

// writeIdentity records the watermark's birth time too, because rsync replaces only the files that differ, and not the empty marker.
// The log ID of end follows that time.
func writeIdentity(directory string, end position) error {
	birthTimeNs := disk.ReadBirthTimeNs(filepath.Join(directory, watermarkName))
	content := append(binary.BigEndian.AppendUint64(nil, uint64(birthTimeNs)), end.logID[:]...)
	return disk.WriteBoundFile(filepath.Join(directory, identityName), content)
}

// isIdentityOfAnotherLog finds a log without an identity file that was copied over one with it. It is false if identity has no log ID.
func isIdentityOfAnotherLog(identity disk.BoundFile, end position) bool {
	return len(identity.Content) > birthTimeSize && !bytes.Equal(identity.Content[birthTimeSize:], end.logID[:])
}

// parseBirthTimeNs returns the birth time that writeIdentity has recorded, or 0 if it is unknown.
func parseBirthTimeNs(identity disk.BoundFile) int64 {
	if len(identity.Content) < birthTimeSize {
		return 0
	}
	return int64(binary.BigEndian.Uint64(identity.Content))
}

// isWatermarkRecreated is false if the recorded or the present birth time is unknown.
func isWatermarkRecreated(directory string, identity disk.BoundFile) bool {
	expected, actual := parseBirthTimeNs(identity), disk.ReadBirthTimeNs(filepath.Join(directory, watermarkName))
	return expected != 0 && actual != 0 && actual != expected
}

// advanceModificationTimes makes rsync update a copy of the open log. It compares sizes, which are fixed, and whole seconds.
func (l *Log) advanceModificationTimes() {
	for _, file := range l.files {
		_ = os.Chtimes(file.Name(), time.Time{}, time.Now().Add(time.Second)) // The log itself is intact without it.
	}
}

// writeState overwrites the file in place, which needs no free block.
func (l *Log) writeState(state string) error {
	file, err := os.OpenFile(filepath.Join(l.dataDirectory, directoryName, stateName), os.O_WRONLY|os.O_CREATE|os.O_SYNC, disk.FileMode)
	if err != nil {
		return err
	}
	l.isMarkedOpen = state == stateOpen
	_, err = file.WriteString(state)
	return errors.Join(err, file.Close())
}

func isMarkedOpen(directory string) (bool, error) {
	state, err := os.ReadFile(filepath.Join(directory, stateName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return string(state) == stateOpen, err
}

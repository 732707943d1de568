package wal

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/pico-markets/oracle/internal/store/disk"
)

// mirror is a second watermark. It is outside the data directory, and so outlives a restore of it.
type mirror struct {
	file *os.File
	// required is the position of the last UpdateMirror, or zero.
	required position
	// isSynced is true if the file has been synced with the logID of required, and no replacement.
	isSynced bool
}

// OpenMirror opens the mirror at path, and reports whether the log lacks records that UpdateMirror has covered. It is
// then lost until Reset. A log that has replaced a lost one lacks none, and neither does that one until the next UpdateMirror.
// After an error, the log is lost too.
func (l *Log) OpenMirror(path string) (isOld bool, err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, disk.FileMode)
	if err != nil {
		return false, errors.Join(err, l.closeFiles())
	}
	l.mirror = &mirror{file: file}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, disk.SyncPath(filepath.Dir(path))); err != nil {
		return false, errors.Join(err, l.closeFiles())
	}
	required, replacementID, err := parsePosition(content)
	if err != nil {
		return false, nil //nolint:nilerr // An empty or damaged mirror proves nothing.
	}

	l.mirror.required = required
	isCurrent := l.end.logID == required.logID && !required.isAfter(l.end) || bytes.Equal(replacementID, l.end.logID[:])
	if l.files == nil || isCurrent {
		return false, nil
	}
	return true, l.closeFiles()
}

// UpdateMirror makes OpenMirror require every record that is written so far.
func (l *Log) UpdateMirror() {
	if m := l.mirror; m != nil {
		needsSync := !m.isSynced || m.required.logID != l.end.logID
		m.required = l.end
		m.isSynced = m.write([8]byte{}, needsSync)
	}
}

// noteReplacement accepts the log of logID beside the required one. m may be nil.
func (m *mirror) noteReplacement(logID [8]byte) {
	if m != nil && m.required != (position{}) {
		m.isSynced = false
		m.write(logID, true)
	}
}

// write reports whether it succeeded. A mirror that lags within one log loses nothing, and a full disk under it must not stop the node.
func (m *mirror) write(replacementID [8]byte, needsSync bool) bool {
	_, err := m.file.WriteAt(disk.AppendFrame(nil, m.required.encode(), replacementID[:]), 0)
	return err == nil && (!needsSync || m.file.Sync() == nil)
}

package wal

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pico-markets/oracle/internal/store/disk"
)

// stateName holds stateOpen from the confirmation of a log until Close, so a copy shows whether its original could still grow.
const (
	stateName   = "state"
	stateOpen   = "open\n"
	stateClosed = "done\n"
)

// Confirm records that the log's files are the current ones.
func (l *Log) Confirm() error {
	// An interrupted WriteBoundFile looks like a copy, which must not be taken for that of an open log.
	if err := l.writeState(stateClosed); err != nil {
		return l.keepError(err)
	}
	if err := disk.WriteBoundFile(filepath.Join(l.dataDirectory, directoryName, identityName), nil); err != nil {
		return l.keepError(err)
	}
	return l.keepError(l.writeState(stateOpen))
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

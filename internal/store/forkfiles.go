package store

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/pico-markets/oracle/internal/store/disk"
)

const (
	forkReserveName = "fork-reserve"
	// forkReserveBytes holds a ForkError of the largest committee.
	forkReserveBytes = 16 << 10
)

func (s *Store) getForkReservePath() string { return filepath.Join(s.directory, forkReserveName) }

func padToReserve(payload []byte) []byte {
	return append(payload, bytes.Repeat([]byte(" "), max(0, forkReserveBytes-len(payload)))...)
}

// prepareForkReserve allocates the space that writeFork needs on a full disk.
func (s *Store) prepareForkReserve() error {
	if info, err := os.Stat(s.getForkReservePath()); err == nil && info.Size() > forkReserveBytes {
		return nil
	}
	return s.files.writeSyncedFile(s.getForkReservePath(), padToReserve(nil))
}

// writeFork durably stores fork, in the reserve if a new file cannot be written. It requires forks.writeMutex.
func (s *Store) writeFork(fork *ForkError) error {
	payload, err := json.Marshal(fork)
	if err != nil {
		return err
	}
	path := s.getForkPath(&fork.Conflicting.Header)
	if err = s.files.writeSyncedFile(path, payload); err != nil && s.writeForkToReserve(path, payload) == nil {
		return nil
	}
	return err
}

// writeForkToReserve overwrites the reserve in place and renames it, which needs no free block or inode.
func (s *Store) writeForkToReserve(path string, payload []byte) error {
	reserve, err := os.OpenFile(s.getForkReservePath(), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	// A copy-on-write file system can refuse the write. A damaged fork file still prevents the next start.
	return errors.Join(disk.WriteFrame(reserve, padToReserve(payload)), reserve.Sync(), reserve.Close(),
		os.Rename(s.getForkReservePath(), path), disk.SyncPath(filepath.Dir(path)))
}

// writeUnsavedForks retries the writes that have failed, because a restart would clear those alarms.
func (s *Store) writeUnsavedForks(context.Context) (failures error) {
	s.forks.writeMutex.Lock()
	defer s.forks.writeMutex.Unlock()
	s.forks.unsaved = slices.DeleteFunc(s.forks.unsaved, func(fork *ForkError) bool {
		if s.isForkResolved(&fork.Conflicting.Header) {
			return true
		}
		err := s.writeFork(fork)
		failures = errors.Join(failures, err)
		return err == nil
	})
	return failures
}

package store

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/pico-markets/oracle/internal/migration"
)

func (s *Store) releaseLocks() error { return errors.Join(s.directoryLock.Close(), s.fileLock.Close()) }

// CheckUnlocked returns ErrLocked if a process has dataDirectory open, and another error if that is unknown.
// An Open at the same instant can fail.
func CheckUnlocked(dataDirectory string) error {
	for _, path := range []string{filepath.Join(dataDirectory, migration.LockName), dataDirectory} {
		lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
		isFree, err := lock.TryRLock()
		_ = lock.Close() // The process's exit releases it too.
		if !isFree && !errors.Is(err, os.ErrNotExist) {
			return cmp.Or(err, ErrLocked)
		}
	}
	return nil
}

package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/pico-markets/oracle/internal/store/disk"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

const (
	// syncInterval bounds how long a transcript or evidence stays in the page cache only.
	syncInterval = 5 * time.Second
	// syncOffset after a round's transcript is written, its clients have been served and the next round has not begun.
	syncOffset      = 150 * time.Millisecond
	temporaryPrefix = "oracle-store-"
)

// fileWriter writes files of one frame each. They appear atomically.
type fileWriter struct {
	temporaryDirectory string
	written            wakeup.Signal
	mutex              sync.Mutex
	// pendingPaths are the files and directories to sync.
	pendingPaths map[string]bool
}

// newFileWriter removes only its own leftovers, because the data directory may be one with an unrelated tmp.
func newFileWriter(temporaryDirectory string) (*fileWriter, error) {
	if err := disk.MakeDirectory(temporaryDirectory); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(temporaryDirectory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), temporaryPrefix) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(temporaryDirectory, entry.Name())))
		}
	}
	return &fileWriter{temporaryDirectory: temporaryDirectory, written: wakeup.New(), pendingPaths: map[string]bool{}}, err
}

func (w *fileWriter) createTemporaryDirectory() (string, error) {
	if err := disk.MakeDirectory(w.temporaryDirectory); err != nil {
		return "", err
	}
	return os.MkdirTemp(w.temporaryDirectory, temporaryPrefix)
}

// writeFile replaces path at once, and syncs it later.
func (w *fileWriter) writeFile(path string, payload []byte) error {
	if err := w.replaceFile(path, payload, func(*os.File) error { return nil }); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pendingPaths[path], w.pendingPaths[filepath.Dir(path)] = true, true
	w.written.Notify()
	return nil
}

// writeSyncedFile syncs before the rename, so that a file that is visible is also durable.
func (w *fileWriter) writeSyncedFile(path string, payload []byte) error {
	if err := w.replaceFile(path, payload, (*os.File).Sync); err != nil {
		return err
	}
	return disk.SyncPath(filepath.Dir(path))
}

func (w *fileWriter) replaceFile(path string, payload []byte, syncFile func(*os.File) error) error {
	if err := errors.Join(disk.MakeDirectory(filepath.Dir(path)), disk.MakeDirectory(w.temporaryDirectory)); err != nil {
		return err
	}
	file, err := os.CreateTemp(w.temporaryDirectory, temporaryPrefix)
	if err != nil {
		return err
	}
	err = errors.Join(disk.WriteFrame(file, payload), syncFile(file), file.Close())
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return nil
}

// syncAfterWrite waits for a write, and then for the rounds that fit in syncInterval, which share the directory's sync.
func (w *fileWriter) syncAfterWrite(ctx context.Context, period time.Duration) error {
	select {
	case <-w.written:
		ctxtime.Sleep(ctx, (syncInterval-syncOffset).Truncate(period)+syncOffset)
	case <-ctx.Done():
	}
	// Close syncs the rest, and returns the error.
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return w.syncPending()
}

func (w *fileWriter) syncPending() (err error) {
	w.mutex.Lock()
	paths := w.pendingPaths
	w.pendingPaths = map[string]bool{}
	w.mutex.Unlock()
	for path := range paths {
		if syncErr := disk.SyncPath(path); !errors.Is(syncErr, fs.ErrNotExist) {
			err = errors.Join(err, syncErr)
		}
	}
	return err
}

// readFile decodes a file that writeFile wrote. It returns ErrNotFound if there is none, and ErrDamaged if it is invalid.
func readFile[T any](path string, decode func([]byte) (*T, error)) (*T, error) {
	frame, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, ErrNotFound
	case errors.Is(err, syscall.EIO):
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	case err != nil:
		return nil, err
	}
	payload, err := disk.ParseFrame(frame)
	if err != nil {
		return nil, err
	}
	value, err := decode(payload)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return value, nil
}

// readDirectory decodes the JSON files in directory, and skips the damaged ones.
func readDirectory[T any](directory string, logger *slog.Logger) (values []*T, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.IsDir() {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		value, err := readFile(path, decodeJSON[T])
		switch {
		case err == nil:
			values = append(values, value)
		case errors.Is(err, ErrDamaged):
			logger.Warn("skipped a damaged file", "file", path, "error", err)
		default:
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return values, err
}

func decodeJSON[T any](payload []byte) (*T, error) {
	value := new(T)
	return value, json.Unmarshal(payload, value)
}

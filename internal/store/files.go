package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/pico-markets/oracle/internal/store/disk"
)

const (
	temporaryPrefix = "oracle-store-"
	reloadInterval  = 10 * time.Second
)

// fileWriter writes files that appear atomically.
type fileWriter struct {
	temporaryDirectory string
	syncFile           func(*os.File) error
}

// newFileWriter returns a writer that prepares files in temporaryDirectory, and removes the temporary files of earlier processes
// there. Other files stay, because the data directory may have had an unrelated tmp.
func newFileWriter(temporaryDirectory string, syncFile func(*os.File) error) (*fileWriter, error) {
	if err := disk.MakeDirectory(temporaryDirectory); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(temporaryDirectory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), temporaryPrefix) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(temporaryDirectory, entry.Name())))
		}
	}
	return &fileWriter{temporaryDirectory: temporaryDirectory, syncFile: syncFile}, err
}

// writeSyncedFile replaces path with one frame of the concatenated parts, and returns once it is durable.
func (w *fileWriter) writeSyncedFile(path string, parts ...[]byte) error {
	temporaryPath, err := w.prepareFile(func(file *os.File) error { return disk.WriteFrame(file, parts...) })
	if err != nil {
		return err
	}
	return w.commitFile(temporaryPath, path)
}

// prepareFile returns the path of a temporary file whose content, the output of write, is durable.
func (w *fileWriter) prepareFile(write func(*os.File) error) (string, error) {
	if err := disk.MakeDirectory(w.temporaryDirectory); err != nil {
		return "", err
	}
	file, err := os.CreateTemp(w.temporaryDirectory, temporaryPrefix)
	if err != nil {
		return "", err
	}
	if err = write(file); err == nil {
		err = w.syncFile(file)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return "", errors.Join(err, os.Remove(file.Name()))
	}
	return file.Name(), nil
}

// commitFile durably moves a file of prepareFile to path.
func (w *fileWriter) commitFile(temporaryPath, path string) error {
	err := disk.MakeDirectory(filepath.Dir(path))
	if err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return w.syncPath(filepath.Dir(path))
}

// syncPath makes a file's content, or a directory's entries, durable.
func (w *fileWriter) syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(w.syncFile(file), file.Close())
}

// readFile decodes a file that writeSyncedFile wrote. It returns ErrNotFound if there is none, and ErrDamaged if it is invalid.
func readFile[T any](s *Store, path string, decode func([]byte) (*T, error)) (*T, error) {
	frame, err := s.options.readFile(path)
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

// readDirectory decodes the JSON files in the directory of s with that name, and skips the damaged ones.
func readDirectory[T any](s *Store, name string) (values []*T, err error) {
	directory := filepath.Join(s.directory, name)
	entries, err := s.options.readDirectory(directory)
	for _, entry := range entries {
		if entry.IsDir() {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		value, err := readFile(s, path, decodeJSON[T])
		switch {
		case err == nil:
			values = append(values, value)
		case errors.Is(err, ErrDamaged):
			s.options.Logger.Warn("skipped a damaged file", "file", path, "error", err)
			if errors.Is(err, syscall.EIO) {
				s.hasUnreadableFiles.Store(true)
			}
		default:
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return values, s.deferUnreadableDirectory(err)
}

// deferUnreadableDirectory logs an I/O error, leaves the directory to reloadUnreadableFiles, and returns nil. It returns any other err.
func (s *Store) deferUnreadableDirectory(err error) error {
	if !errors.Is(err, syscall.EIO) {
		return err
	}
	s.options.Logger.Warn("skipped an unreadable directory", "error", err)
	s.hasUnreadableFiles.Store(true)
	return nil
}

// reloadUnreadableFiles finds evidence, handovers, restarts and orphans again once the disk has recovered.
func (s *Store) reloadUnreadableFiles(context.Context) error {
	if !s.hasUnreadableFiles.Swap(false) {
		return nil
	}
	err := errors.Join(s.loadEvidence(), s.loadHandovers(), s.loadRestarts(), s.loadOrphans())
	if err != nil {
		s.hasUnreadableFiles.Store(true)
	}
	return err
}

func decodeJSON[T any](payload []byte) (*T, error) {
	value := new(T)
	return value, json.Unmarshal(payload, value)
}

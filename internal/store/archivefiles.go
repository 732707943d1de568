package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pico-markets/oracle/internal/store/archive"
)

const (
	// A large write is synced in steps, because one long sync would delay those of the log and the rounds.
	archiveSyncBytes = 4 << 20
	// Compaction frees space, so it may use more of reservedBytes than a backfill.
	minFreeBytesForCompaction = reservedBytes / 4
)

// readAtFunc is (*os.File).ReadAt, unless a test injects faults.
type readAtFunc func(*os.File, []byte, int64) (int, error)

// fileVersion changes when a file is replaced, so no cache needs an invalidation.
type fileVersion struct {
	inode                uint64
	size, modificationNs int64
}

// archiveFile is an open file of compressed rounds or transcripts.
type archiveFile struct {
	archive.Source
	version fileVersion
}

type fileReader struct {
	file   *os.File
	readAt readAtFunc
}

func (r fileReader) ReadAt(buffer []byte, offset int64) (int, error) {
	return r.readAt(r.file, buffer, offset)
}

func getFileVersion(info fs.FileInfo) fileVersion {
	return fileVersion{info.Sys().(*syscall.Stat_t).Ino, info.Size(), info.ModTime().UnixNano()}
}

// useArchiveFile calls use with the open file at path. For a missing file, the error wraps ErrDamaged and fs.ErrNotExist.
func useArchiveFile(path string, readAt readAtFunc, use func(archiveFile) error) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return use(archiveFile{archive.Source{ReaderAt: fileReader{file, readAt}, Size: info.Size()}, getFileVersion(info)})
}

// partCache holds decoded parts of archive files.
type partCache[T any] struct{ *lru.Cache[partKey, T] }

type partKey struct {
	version fileVersion
	part    uint64
}

// newPartCache returns an empty cache of at most capacity parts. capacity must be positive.
func newPartCache[T any](capacity int) partCache[T] {
	cache, _ := lru.New[partKey, T](capacity)
	return partCache[T]{cache}
}

// getPart returns a part of file from the cache, or else from read. It caches only a successful read.
func (c partCache[T]) getPart(file archiveFile, part uint64, read func() (T, error)) (value T, err error) {
	value, isCached := c.Get(partKey{file.version, part})
	if !isCached {
		if value, err = read(); err == nil {
			c.Add(partKey{file.version, part}, value)
		}
	}
	return value, err
}

// steppedWriter syncs after every archiveSyncBytes, and stops before it fills the disk.
type steppedWriter struct {
	store         *Store
	file          *os.File
	unsyncedBytes int
}

func (w *steppedWriter) WriteAt(data []byte, offset int64) (int, error) {
	if w.unsyncedBytes >= archiveSyncBytes || w.unsyncedBytes == 0 {
		if err := cmp.Or(w.store.checkFreeBytes(minFreeBytesForCompaction), w.store.options.syncFile(w.file)); err != nil {
			return 0, err
		}
		w.unsyncedBytes = 0
	}
	w.unsyncedBytes += len(data)
	return w.file.WriteAt(data, offset)
}

// prepareArchiveFile returns the path of a durable temporary file with the output of write.
func (s *Store) prepareArchiveFile(write func(io.WriterAt) error) (string, error) {
	return s.files.prepareFile(func(file *os.File) error { return write(&steppedWriter{store: s, file: file}) })
}

package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Permissions of everything in a data directory. The log holds unrevealed reports.
const (
	FileMode      = 0o600
	DirectoryMode = 0o700
)

// SyncPath makes a file's content, or a directory's entries, durable.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// SyncAndEvict makes later reads of path, from offset on, return only durable data. A sync alone does not: Linux marks
// the pages of a failed sync clean and reports the error once, so a restarted process would read them from the page cache.
func SyncAndEvict(path string, offset int64) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), evictCleanPages(file, offset), file.Close())
}

// EvictFile drops the synced content of path from the page cache.
func EvictFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(evictCleanPages(file, 0), file.Close())
}

// GetFreeBytes returns the space that an unprivileged process can use on the file system of path.
func GetFreeBytes(path string) (uint64, error) {
	var fileSystem syscall.Statfs_t
	if err := syscall.Statfs(path, &fileSystem); err != nil {
		return 0, &os.PathError{Op: "statfs", Path: path, Err: err}
	}
	return fileSystem.Bavail * uint64(fileSystem.Bsize), nil
}

// MakeDirectory durably creates path and its missing parents.
func MakeDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := MakeDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, DirectoryMode); err != nil {
		return err
	}
	return SyncPath(parent)
}

// WriteSynced writes data at offset and returns once it is durable.
func WriteSynced(file *os.File, data []byte, offset int64) error {
	return writeAndSync(file, data, offset, syncData)
}

// writeAndSync erases data if syncFile fails, so that no reader finds it in the page cache. SyncAndEvict covers a
// process that is killed before that.
func writeAndSync(file *os.File, data []byte, offset int64, syncFile func(*os.File) error) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	err := syncFile(file)
	if err != nil {
		_, eraseErr := file.WriteAt(make([]byte, len(data)), offset)
		err = errors.Join(err, eraseErr)
	}
	return err
}

// RewriteTail writes the last tailSize bytes of path over themselves and syncs them. Whatever a later read returns is
// then durable, also where SyncAndEvict cannot evict. It skips unreadable blocks. The caller must be the only writer.
func RewriteTail(path string, tailSize int64) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		err = rewriteBlocks(file, max(0, info.Size()-tailSize), info.Size())
	}
	return errors.Join(err, file.Close())
}

const rewriteBlockSize = 4096

type syncableFile interface {
	io.ReaderAt
	io.WriterAt
	Sync() error
}

// rewriteBlocks does not use WriteSynced, which would erase durable data after a failed sync.
func rewriteBlocks(file syncableFile, startOffset, endOffset int64) error {
	block := make([]byte, rewriteBlockSize)
	for offset := startOffset - startOffset%rewriteBlockSize; offset < endOffset; offset += rewriteBlockSize {
		byteCount, err := file.ReadAt(block, offset)
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, syscall.EIO) {
			return err
		}
		if _, err := file.WriteAt(block[:byteCount], offset); err != nil {
			return err
		}
	}
	return file.Sync()
}

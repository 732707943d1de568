package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// markerSuffix names the empty file whose inode and ctime a bound file records. No copy of a file preserves its ctime.
const markerSuffix = ".marker"

// BoundFile is a file that can be told from its copies, though not from a snapshot of its file system.
type BoundFile struct {
	Content []byte
	// IsOriginal is false after a copy or a restore, and also after a chown or chmod.
	IsOriginal bool
	// IsRecreated proves a copy. It is false after a chown or chmod, and on a file system that only renumbers its inodes.
	IsRecreated bool
}

type fileIdentity struct {
	Inode       uint64
	ChangedAtNs int64
}

func readIdentity(path string) (fileIdentity, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return fileIdentity{}, &os.PathError{Op: "stat", Path: path, Err: err}
	}
	return fileIdentity{status.Ino, status.Ctim.Nano()}, nil
}

// WriteBoundFile durably creates or replaces the bound file at path.
func WriteBoundFile(path string, content []byte) error {
	directory := filepath.Dir(path)
	if err := renameio.WriteFile(path+markerSuffix, nil, FileMode, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	identity, err := readIdentity(path + markerSuffix)
	if err != nil {
		return err
	}
	encoded, err := binary.Append(nil, binary.BigEndian, identity)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(path, AppendFrame(nil, encoded, content), FileMode, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	return SyncPath(directory)
}

// ReadBoundFile returns fs.ErrNotExist only if path is missing. A file without its marker is no original.
func ReadBoundFile(path string) (BoundFile, error) {
	frame, err := os.ReadFile(path)
	if err != nil {
		return BoundFile{}, err
	}
	payload, err := ParseFrame(frame)
	if err != nil {
		return BoundFile{}, fmt.Errorf("%s: %w", path, err)
	}
	var expected fileIdentity
	size, err := binary.Decode(payload, binary.BigEndian, &expected)
	if err != nil {
		return BoundFile{}, fmt.Errorf("%s: %w: %w", path, ErrDamaged, err)
	}

	file := BoundFile{Content: payload[size:]}
	actual, err := readIdentity(path + markerSuffix)
	if errors.Is(err, os.ErrNotExist) {
		return file, nil
	}
	if file.IsOriginal = actual == expected; file.IsOriginal || err != nil {
		return file, err
	}
	// A restore can reuse the inode number of the file that it replaces.
	isOtherFile := actual.Inode != expected.Inode || ReadBirthTimeNs(path+markerSuffix) > expected.ChangedAtNs
	file.IsRecreated = isOtherFile && actual.ChangedAtNs != expected.ChangedAtNs
	return file, nil
}

// RemoveBoundFile durably removes the bound file at path.
func RemoveBoundFile(path string) error {
	return errors.Join(os.RemoveAll(path+markerSuffix), os.Remove(path), SyncPath(filepath.Dir(path)))
}

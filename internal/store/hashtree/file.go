// Package hashtree stores the leaves and inner hashes of an RFC 6962 tree in one sparse file, in the order of
// tlog.StoredHashIndex. Any hash may be absent, so a tree can start from a frontier and grow in both directions.
package hashtree

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"sync"
	"syscall"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/disk"
)

// entrySize is that of a hash and its CRC-32C, which is seeded with the entry's position. Without the checksum,
// a damaged hash would spread to every parent that is computed from it.
const entrySize = tlog.HashSize + crc32.Size

var (
	// ErrMissing means that a required hash was never written, or is damaged.
	ErrMissing = errors.New("hashes of the history tree are missing or damaged")
	// ErrMismatch means that hashes do not belong to the tree of a trusted root.
	ErrMismatch = errors.New("hashes do not match the history root")

	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// File is an open tree. Callers write only hashes that they have verified. All methods are safe for concurrent use.
type File struct {
	file *os.File
	// SyncFile is (*os.File).Sync, unless the caller replaces it before the first use.
	SyncFile func(*os.File) error
	// writeMutex serializes the writers, each of which reads, changes and writes a region.
	writeMutex sync.Mutex
}

// Open creates the file at path if it does not exist.
func Open(path string) (*File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, disk.FileMode)
	if err != nil {
		return nil, err
	}
	return &File{file: file, SyncFile: (*os.File).Sync}, nil
}

// Close does not sync the file.
func (f *File) Close() error { return f.file.Close() }

// Sync makes all earlier writes durable.
func (f *File) Sync() error { return f.SyncFile(f.file) }

// Truncate durably removes all hashes that depend on a leaf from leafCount on.
// It returns the number of leaves, present or absent, that the file still spans.
func (f *File) Truncate(leafCount uint64) (uint64, error) {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	info, err := f.file.Stat()
	if err != nil {
		return 0, err
	}
	if size := getPosition(0, leafCount) * entrySize; info.Size() > size {
		return leafCount, errors.Join(f.file.Truncate(size), f.Sync())
	}
	level, index := tlog.SplitStoredHashIndex(info.Size() / entrySize)
	return uint64((index+1)<<level - 1), nil
}

// getPosition returns the entry of the subtree whose leaves are index<<level to (index+1)<<level - 1.
func getPosition(level int, index uint64) int64 { return tlog.StoredHashIndex(level, int64(index)) }

// region is a copy of consecutive entries.
type region struct {
	firstPosition int64
	entries       []byte
}

// readRegion leaves the entries absent that are beyond the end of the file, or unreadable.
func (f *File) readRegion(firstPosition, endPosition int64) (region, error) {
	loaded := region{firstPosition, make([]byte, (endPosition-firstPosition)*entrySize)}
	_, err := f.file.ReadAt(loaded.entries, firstPosition*entrySize)
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		err = nil
	}
	return loaded, err
}

func (f *File) writeRegion(changed region) error {
	_, err := f.file.WriteAt(changed.entries, changed.firstPosition*entrySize)
	return err
}

// findEntry returns nil for a position outside r.
func (r region) findEntry(position int64) []byte {
	offset := (position - r.firstPosition) * entrySize
	if offset < 0 || offset >= int64(len(r.entries)) {
		return nil
	}
	return r.entries[offset : offset+entrySize]
}

// getHash returns the zero hash for an absent entry. position must be in r.
func (r region) getHash(position int64) chain.Hash {
	entry := r.findEntry(position)
	if binary.BigEndian.Uint32(entry[tlog.HashSize:]) != computeChecksum(position, entry) {
		return chain.Hash{}
	}
	return chain.Hash(entry)
}

func (r region) setHash(position int64, hash chain.Hash) {
	entry := r.findEntry(position)
	copy(entry, hash[:])
	binary.BigEndian.PutUint32(entry[tlog.HashSize:], computeChecksum(position, entry))
}

func computeChecksum(position int64, entry []byte) uint32 {
	return crc32.Update(uint32(position), castagnoliTable, entry[:tlog.HashSize])
}

// readHash takes the hash from cached if that region has its position. It returns the zero hash for an absent entry.
func (f *File) readHash(cached region, position int64) (_ chain.Hash, err error) {
	if cached.findEntry(position) == nil {
		cached, err = f.readRegion(position, position+1)
	}
	return cached.getHash(position), err
}

package home

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/signing"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/store/wal"
)

// createInitialLog writes the log which states that key has never voted. It replaces the initial log of another key.
func createInitialLog(dataDirectory string, key chain.MemberKey) error {
	record, err := proto.Marshal(signing.NewInitialRecord(key))
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dataDirectory, 0o750); err != nil {
		return err
	}
	existing, err := readLog(dataDirectory)
	if err == nil && findInitialKey(existing) != nil {
		err = wal.Remove(dataDirectory)
	}
	if err != nil {
		return err
	}
	return wal.Create(dataDirectory, record)
}

func readLog(dataDirectory string) (wal.Recovery, error) {
	log, found, err := wal.Open(dataDirectory)
	if err != nil {
		return found, err
	}
	return found, log.Close()
}

// findInitialKey returns the key of a log that createInitialLog has written and no node has used, or nil.
func findInitialKey(found wal.Recovery) []byte {
	var record wire.Record
	if len(found.Records) != 1 || proto.Unmarshal(found.Records[0], &record) != nil || record.GetHeight() != 0 {
		return nil
	}
	return record.GetStart().GetPublicKey()
}

// OpenLog opens the write-ahead log of a validator. The caller holds the lock of h.DataDirectory.
func (h *Home) OpenLog() (*wal.Log, wal.Recovery, error) {
	if err := h.moveInitialLog(); err != nil {
		return nil, wal.Recovery{}, fmt.Errorf("move the log of `oracle init` to storage.data_directory: %w", err)
	}
	return wal.Open(h.DataDirectory)
}

// moveInitialLog follows a change of storage.data_directory before the first start. The initial log must not stay in
// the default directory, where a later loss of the configured one would find it again.
func (h *Home) moveInitialLog() error {
	source := NewConfig(RoleValidator).ResolveDataDirectory(h.Directory)
	if !wal.HasLog(source) || isSameDirectory(source, h.DataDirectory) {
		return nil
	}
	// readLog writes, and another node may be running in source.
	if err := store.CheckUnlocked(source); errors.Is(err, store.ErrLocked) {
		return nil
	} else if err != nil {
		return err
	}
	found, err := readLog(source)
	if err != nil || found.IsLost {
		return err
	}
	// The initial log of the first releases has no record.
	if key := h.Key.PublicKey(); len(found.Records) > 0 && !bytes.Equal(findInitialKey(found), key[:]) {
		return nil
	}

	if err := wal.Create(h.DataDirectory, found.Records...); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return wal.Remove(source)
}

// isSameDirectory follows symbolic links. It is false if either path is missing.
func isSameDirectory(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

package home

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/recovery"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/store/disk"
	"github.com/pico-markets/oracle/internal/store/wal"
)

// startMarkerPrefix and a public key name a directory in the home, which exists once that key has run.
const startMarkerPrefix = "admin/started-"

// mirrorName is the file in that directory for wal.Log.OpenMirror. It has the log's name, so the documented backup excludes
// it too: a restored mirror could reject a log that has replaced a lost one since.
const mirrorName = "wal"

// createInitialLog writes the log which states that key has never voted. It replaces the initial log of another key.
func createInitialLog(dataDirectory string, key chain.MemberKey) error {
	record, err := proto.Marshal(recovery.NewInitialRecord(key))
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
	log, found, err := wal.Open(h.DataDirectory)
	if err != nil {
		return nil, wal.Recovery{}, err
	}
	found.NoteKeyFile(filepath.Join(h.Directory, KeyFileName))
	if found, err = h.retireInitialLog(log, found); err != nil {
		return nil, wal.Recovery{}, errors.Join(err, log.Close())
	}
	isOld, err := log.OpenMirror(h.getMirrorPath())
	if errors.Is(err, syscall.EIO) {
		return log, wal.Recovery{IsLost: true, IsUnreadable: true, Reason: err.Error()}, nil
	}
	if err != nil {
		return nil, wal.Recovery{}, errors.Join(err, log.Close())
	}
	if isOld && !found.IsLost {
		found = wal.Recovery{IsLost: true, IsCopied: true, Reason: "the log is an old copy: it lacks votes that this home has cast"}
	}
	return log, found, nil
}

func (h *Home) getStartMarkerPath() string {
	return filepath.Join(h.Directory, startMarkerPrefix+h.Key.PublicKey().String())
}

func (h *Home) getMirrorPath() string { return filepath.Join(h.getStartMarkerPath(), mirrorName) }

// isUnusedLegacyLog recognizes the initial log of the releases that name no key. Each of their starts has left a record.
func isUnusedLegacyLog(found wal.Recovery) bool { return !found.IsLost && len(found.Records) == 0 }

// retireInitialLog records the key's first start outside the data directory, and reports an initial log as lost if the
// key may have run. A volume that is mounted over the data directory hides that log, until the volume is lost.
func (h *Home) retireInitialLog(log *wal.Log, found wal.Recovery) (wal.Recovery, error) {
	markerPath := h.getStartMarkerPath()
	_, err := os.Stat(markerPath)
	hasStarted := err == nil
	if !hasStarted && !errors.Is(err, fs.ErrNotExist) {
		return found, err
	}

	switch {
	case isUnusedLegacyLog(found):
		// Those releases write no marker, so only the time shows that the key has not voted with another log.
		if h.isFirstRoundDue() {
			const reason = "the log is the unused one of an earlier release's `oracle init`, and round 1 was due before this start"
			found = wal.Recovery{IsLost: true, IsCopied: true, Reason: reason}
		}
	case findInitialKey(found) == nil:
	case hasStarted:
		found = wal.Recovery{IsLost: true, IsCopied: true, Reason: "the log is the unused one of `oracle init`, but this key has run"}
	case h.isRestoredInitialLog(found):
		const reason = "the unused log of `oracle init` is a copy, and round 1 was due before this start"
		found = wal.Recovery{IsLost: true, IsCopied: true, Reason: reason}
	default:
		// Round 1 is not due yet, so no other copy has a vote.
		if found.IsRecreated {
			if err := log.MarkMoved(); err != nil {
				return found, err
			}
			found.IsMoved = true
		}
		// A second record marks the log as used. Otherwise a start that fails after the marker's write would lose it.
		if err := log.Append(found.Records); err != nil {
			return found, err
		}
	}
	if hasStarted {
		return found, nil
	}
	return found, disk.MakeDirectory(markerPath)
}

// isRestoredInitialLog finds a backup or a standby copy from before the first start. If every member started one,
// they would all agree on height 1.
func (h *Home) isRestoredInitialLog(found wal.Recovery) bool {
	return findInitialKey(found) != nil && found.IsRecreated && h.isFirstRoundDue()
}

func (h *Home) isFirstRoundDue() bool { return time.Now().UnixMilli() >= h.Genesis.SampleTimeMs(1) }

func (h *Home) isFirstStartWithoutLog() bool {
	_, err := os.Stat(h.getStartMarkerPath())
	return errors.Is(err, fs.ErrNotExist) && !wal.HasLog(h.DataDirectory)
}

// moveInitialLog follows a change of storage.data_directory before the first start. The initial log must not stay in
// the default directory, where a later loss of the configured one would find it again.
func (h *Home) moveInitialLog() error {
	source := NewConfig(RoleValidator).ResolveDataDirectory(h.Directory)
	// A directory in which a node has started, such as h.DataDirectory, holds more than the log. So does one that a command has opened.
	entries, _ := os.ReadDir(source)
	if len(entries) != 1 && !h.isFirstStartWithoutLog() || source == filepath.Clean(h.DataDirectory) {
		return nil
	}
	// readLog writes, and a node of a release without start markers may be running in source.
	if err := store.CheckUnlocked(source); errors.Is(err, store.ErrLocked) {
		return nil
	} else if err != nil {
		return err
	}
	found, err := readLog(source)
	key := h.Key.PublicKey()
	if err != nil || !bytes.Equal(findInitialKey(found), key[:]) {
		return err
	}

	if !h.isRestoredInitialLog(found) {
		if err := wal.Create(h.DataDirectory, found.Records...); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return wal.Remove(source)
}

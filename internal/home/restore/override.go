// Package restore holds the operator's repairs to the data directory of a stopped validator.
package restore

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/store/disk"
)

// overrideFileName is in the data directory, so that an override cannot outlive a later loss of it.
const overrideFileName = "override-lost-votes"

// openStore fails while the node runs.
func openStore(h *home.Home, logger *slog.Logger) (*store.Store, error) {
	if err := h.RequireRole(home.RoleValidator); err != nil {
		return nil, err
	}
	rounds, err := store.Open(h.DataDirectory, store.Options{
		Genesis: h.Genesis, TranscriptRetention: h.Config.Storage.RevealRetention.Duration, Logger: logger,
	})
	if errors.Is(err, store.ErrLocked) {
		return nil, fmt.Errorf("%w: stop the node first", err)
	}
	return rounds, err
}

// ReadLatestHeader returns the header of the newest stored round, or that of the genesis.
func ReadLatestHeader(h *home.Home, logger *slog.Logger) (*chain.Header, error) {
	rounds, err := openStore(h, logger)
	if err != nil {
		return nil, err
	}
	return rounds.LatestHeader(), rounds.Close()
}

// OverrideLostVotes lets the next start of the node vote where it may have voted before, which can
// fork the chain. latestRound must be the newest stored round.
func OverrideLostVotes(h *home.Home, latestRound uint64, logger *slog.Logger) (err error) {
	rounds, err := openStore(h, logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, rounds.Close()) }()
	if storedRound := rounds.LatestHeader().Round; storedRound != latestRound {
		return fmt.Errorf("the newest stored round is %d, not %d: if a node has a later round, fetch it with `oracle restore`",
			storedRound, latestRound)
	}
	return os.WriteFile(filepath.Join(h.DataDirectory, overrideFileName), nil, disk.FileMode)
}

// ConsumeOverride reports whether OverrideLostVotes was called since the last start, and durably
// forgets that. The caller holds the lock of dataDirectory.
func ConsumeOverride(dataDirectory string) (isOverridden bool, err error) {
	err = os.Remove(filepath.Join(dataDirectory, overrideFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, disk.SyncPath(dataDirectory)
}

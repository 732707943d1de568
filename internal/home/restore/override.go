// Package restore holds the operator's repairs to the data directory of a stopped validator.
package restore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/store/checkpoint"
	"github.com/pico-markets/oracle/internal/store/disk"
)

// overrideFileName is a disk.BoundFile in the data directory, so that no backup of it is valid.
const overrideFileName = "override-lost-votes"

// StalledLogReason is part of the wait_reason of a validator whose disk hangs, and refuses an override that asks it.
const StalledLogReason = "a write of the write-ahead log has not returned"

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
	return rounds.LatestHeader(), errors.Join(checkTailReadable(rounds), rounds.Close())
}

// checkTailReadable fails if a read error hides rounds after rounds.LatestHeader.
func checkTailReadable(rounds *store.Store) error {
	if rounds.HasUnreadableTail() {
		return fmt.Errorf("%w: they may be intact, so repair the disk first", rounds.CheckDroppedTail())
	}
	return nil
}

// OverrideLostVotes lets the next start of the node vote in the round after latestRound, where it may have voted before.
// That can fork the chain. latestRound must be the newest stored round, and no node of urls may have a later one.
func OverrideLostVotes(ctx context.Context, h *home.Home, latestRound uint64, urls []string, logger *slog.Logger) (err error) {
	rounds, err := openStore(h, logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, rounds.Close()) }()
	// A refusal must not leave an earlier override in effect.
	if _, _, err := ConsumeOverride(h, rounds.LatestHeader(), nil); err != nil {
		return err
	}
	if err := checkTailReadable(rounds); err != nil {
		return err
	}
	tip := rounds.LatestHeader()
	if tip.Round != latestRound {
		return fmt.Errorf("the newest stored round is %d, not %d: if a node has a later round, fetch it with `oracle restore`",
			tip.Round, latestRound)
	}
	trusted, err := checkpoint.LoadRoot(h.CheckpointFile, h.Genesis, rounds, time.Now(), true)
	if err != nil {
		return err
	}
	if refusal := explainLaterCheckpoint(tip, trusted); refusal != "" {
		return errors.New("the override is refused: " + refusal)
	}
	for _, url := range urls {
		if err := checkNoLaterRound(ctx, h.Genesis, url, latestRound); err != nil {
			return fmt.Errorf("the override is refused: %s: %w", url, err)
		}
	}
	return disk.WriteBoundFile(filepath.Join(h.DataDirectory, overrideFileName), encodeOverride(h, tip))
}

// explainLaterCheckpoint returns "" unless trusted, which may be nil, proves a round after tip.
func explainLaterCheckpoint(tip *chain.Header, trusted *client.Checkpoint) string {
	if trusted == nil || trusted.Header.Height <= tip.Height {
		return ""
	}
	return fmt.Sprintf("the checkpoint has round %d, which follows round %d: fetch it with `oracle restore`",
		trusted.Header.Round, tip.Round)
}

// checkNoLaterRound needs no proof, because a false claim only refuses the override.
func checkNoLaterRound(ctx context.Context, genesis *chain.Genesis, url string, latestRound uint64) error {
	reader, err := client.New(client.Options{Genesis: genesis, Endpoints: []string{url}, TrustExpiredCheckpoint: true})
	if err != nil {
		return err
	}
	defer reader.Close()
	status, err := reader.GetStatus(ctx)
	switch {
	case err != nil:
		return err
	case status.LatestRound > latestRound:
		return fmt.Errorf("its newest round is %d, which follows round %d: fetch it with `oracle restore`", status.LatestRound, latestRound)
	case status.UnwrittenRound != 0:
		return fmt.Errorf("it is still writing round %d, and may have received later ones: repair its disk, and run `oracle restore`",
			status.UnwrittenRound)
	case status.IsWritingCommittee == nil:
		return fmt.Errorf("its release %q reports no unfinished write, which could hide later rounds: upgrade it first", status.Release)
	case *status.IsWritingCommittee:
		return errors.New("it is still writing a committee, and may have received later rounds: repair its disk, and run `oracle restore`")
	case strings.Contains(status.WaitReason, StalledLogReason):
		return errors.New(StalledLogReason + ", so it may have received later rounds: repair its disk without a restart")
	case status.HasUnreadableRounds:
		return fmt.Errorf("it could not read its rounds after round %d: repair its disk, restart it, and run `oracle restore`",
			status.LatestRound)
	default:
		return nil
	}
}

func encodeOverride(h *home.Home, tip *chain.Header) []byte {
	key, hash := h.Key.PublicKey(), tip.Hash()
	return slices.Concat(key[:], hash[:])
}

// ConsumeOverride reports whether OverrideLostVotes was called for tip since the last start, and durably forgets that.
// refusal says why an override that it has found does not apply. trusted may be nil.
// The caller holds the lock of the data directory.
func ConsumeOverride(h *home.Home, tip *chain.Header, trusted *client.Checkpoint) (isOverridden bool, refusal string, err error) {
	path := filepath.Join(h.DataDirectory, overrideFileName)
	file, err := disk.ReadBoundFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, "", nil
	case err != nil:
		refusal = "its file is unreadable, or of another release"
	case !file.IsOriginal:
		refusal = "its file was copied, restored or given another owner or mode"
	case !bytes.Equal(file.Content, encodeOverride(h, tip)):
		refusal = fmt.Sprintf("it was not confirmed for this key and round %d, the newest stored one", tip.Round)
	default:
		refusal = explainLaterCheckpoint(tip, trusted)
	}
	return refusal == "", refusal, disk.RemoveBoundFile(path)
}

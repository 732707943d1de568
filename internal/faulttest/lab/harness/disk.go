package harness

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/wal"
)

const (
	tornTailBytes = 777
	flipsPerFile  = 3
	// logPrefixBytes is the part of a log file that is sure to hold data rather than padding.
	logPrefixBytes   = 100
	logDirectoryName = "wal"
	// copyAttemptCount allows for temporary files that vanish while a running node's disk is copied.
	copyAttemptCount = 5
)

func (h *harness) getBackupPath(o *scenario.Occurrence, id int) string {
	return filepath.Join(h.DataDirectory, "backups", fmt.Sprintf("%d-%d", o.Index, id))
}

// scheduleBackups copies the disks that rollbacks restore, at once if that time is before round 1.
func (h *harness) scheduleBackups(ctx context.Context, group *errgroup.Group) error {
	for _, o := range h.Plan.FilterOccurrences(scenario.Crash) {
		at := o.Start - time.Duration(o.RollbackRounds)*h.Plan.Network.Period.Duration
		for _, id := range o.Nodes {
			if h.nodes[id] == nil || o.Disk != scenario.DiskRollback {
				continue
			}
			if at < h.Plan.GetSampleTime(1) {
				if err := h.backUpDisk(o, h.nodes[id]); err != nil {
					return err
				}
				continue
			}
			group.Go(func() error {
				if !h.sleepUntil(ctx, at) {
					return nil
				}
				return h.backUpDisk(o, h.nodes[id])
			})
		}
	}
	return nil
}

func (h *harness) backUpDisk(o *scenario.Occurrence, n *node) (err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	source, path := n.getManifestEntry().DataDirectory, h.getBackupPath(o, n.id)
	for range copyAttemptCount {
		if err = errors.Join(os.MkdirAll(source, 0o750), os.RemoveAll(path), os.CopyFS(path, os.DirFS(source))); err == nil {
			break
		}
	}
	return err
}

// damageDisk applies the fault's disk key to a stopped node.
func (h *harness) damageDisk(o *scenario.Occurrence, n *node) error {
	directory := n.getManifestEntry().DataDirectory
	random := rand.New(rand.NewPCG(uint64(h.Plan.Seed), uint64(o.Index)<<32|uint64(n.id)))
	switch o.Disk {
	case scenario.DiskWipe:
		return os.RemoveAll(directory)
	case scenario.DiskRollback:
		return errors.Join(os.RemoveAll(directory), os.Rename(h.getBackupPath(o, n.id), directory))
	case scenario.DiskTorn:
		randomBytes := make([]byte, tornTailBytes)
		for index := range randomBytes {
			randomBytes[index] = byte(random.Uint32())
		}
		// A gateway has no log, and an overlapping fault may have removed or damaged a validator's.
		if err := wal.WriteTornTail(directory, randomBytes); !errors.Is(err, wal.ErrLost) {
			return err
		}
	case scenario.DiskCorrupt:
		return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if errors.Is(err, fs.ErrNotExist) || err == nil && !entry.Type().IsRegular() {
				return nil
			}
			return errors.Join(err, flipBits(path, random))
		})
	}
	return nil
}

func flipBits(path string, random *rand.Rand) error {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return err
	}
	size := len(data)
	if filepath.Base(filepath.Dir(path)) == logDirectoryName {
		size = min(size, logPrefixBytes)
	}
	for range flipsPerFile {
		data[random.IntN(size)] ^= 1 << random.IntN(8)
	}
	return os.WriteFile(path, data, 0o600)
}

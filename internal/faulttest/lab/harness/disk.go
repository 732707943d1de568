package harness

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/pico-markets/oracle/internal/faulttest/inject"
	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/store/wal"
)

const tornTailBytes = 777

func (h *harness) getBackupPath(o *scenario.Occurrence, id int) string {
	return filepath.Join(h.DataDirectory, "backups", fmt.Sprintf("%d-%d", o.Index, id))
}

// scheduleBackups copies the disks that rollbacks restore, at once if that time is before round 1.
func (h *harness) scheduleBackups() error {
	for _, o := range h.Plan.FilterOccurrences(scenario.Crash) {
		at := o.Start - time.Duration(o.RollbackRounds)*h.Plan.Network.Period.Duration
		for _, id := range o.Nodes {
			if h.nodes[id] == nil || o.Disk != scenario.DiskRollback {
				continue
			}
			backUp := func(context.Context) error {
				return inject.CopyDisk(h.nodes[id].getManifestEntry().DataDirectory, h.getBackupPath(o, id))
			}
			if at >= h.Plan.GetSampleTime(1) {
				h.scheduler.GoAt(at, backUp)
			} else if err := backUp(context.Background()); err != nil {
				return err
			}
		}
	}
	return nil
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
		return inject.CorruptDisk(directory, random)
	}
	return nil
}

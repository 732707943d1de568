package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/disk"
)

// checkpoint is the first round of a store that does not start at genesis, or else zero.
// It is stored as the name of an empty file.
type checkpoint struct {
	index, round uint64
	hash         chain.Hash
}

func (c checkpoint) firstIndex() uint64 { return max(c.index, 1) }

func (c checkpoint) getName() string {
	return fmt.Sprintf("checkpoint-%d-%d-%s", c.index, c.round, c.hash)
}

// StartAt makes a trusted round the first one of an empty store. Earlier rounds are ErrPruned.
// The caller has stored its ListCommitteeHashes.
func (s *Store) StartAt(round *chain.Round) error {
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	header, current := &round.Header, s.tip.Load()
	if current.record != nil || header.NetworkID != current.header.NetworkID || header.Height == 0 || header.Height%2 != 0 {
		return fmt.Errorf("checkpoint at height %d of network %s %w, which has height %d of network %s",
			header.Height, header.NetworkID, ErrConflict, current.header.Height, current.header.NetworkID)
	}
	start := checkpoint{header.Height / 2, header.Round, header.Hash()}
	err := errors.Join(os.WriteFile(filepath.Join(s.segments.directory, start.getName()), nil, disk.FileMode),
		disk.SyncPath(s.segments.directory))
	if err != nil {
		return err
	}
	if err := s.extendTip(nil, []*chain.Round{round}, start); err != nil {
		return errors.Join(err, s.removeCheckpoint(start))
	}
	return nil
}

// FirstHeight returns the height of the oldest round that the store can hold: 2, or that of its checkpoint.
func (s *Store) FirstHeight() uint64 { return 2 * s.tip.Load().checkpoint.firstIndex() }

// FirstRound returns the lowest round number that the store can hold: 1, or that of its checkpoint.
func (s *Store) FirstRound() uint64 { return max(s.tip.Load().checkpoint.round, 1) }

func (s *Store) loadCheckpoint() (checkpoint, error) {
	entries, err := os.ReadDir(s.segments.directory)
	for _, entry := range entries {
		var start checkpoint
		var hashText []byte
		_, err := fmt.Sscanf(entry.Name(), "checkpoint-%d-%d-%s", &start.index, &start.round, &hashText)
		if err == nil && start.hash.UnmarshalText(hashText) == nil {
			return start, nil
		}
	}
	return checkpoint{}, err
}

func (s *Store) removeCheckpoint(start checkpoint) error {
	return errors.Join(os.Remove(filepath.Join(s.segments.directory, start.getName())), disk.SyncPath(s.segments.directory))
}

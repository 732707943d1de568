package node

import (
	"errors"

	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/store"
)

// storeForks raises the alarm through the store, which logs each new fork and exports its metric.
func (d *driver) storeForks(forks []replica.Fork) {
	for _, fork := range forks {
		if err := d.store.RecordFork(fork.Other); err != nil && !errors.Is(err, store.ErrFork) {
			d.logger.Error("cannot store a fork", "round", fork.Other.Header.Round, "own_hash", fork.Own.Header.Hash(), "other_hash",
				fork.Other.Header.Hash(), "error", err)
		}
	}
}

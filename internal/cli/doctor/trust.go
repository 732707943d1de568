package doctor

import (
	"fmt"
	"math"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/store"
)

// readRoot returns the header from which the node continues: that of its newest round, or else of its checkpoint, or else an
// empty one for the genesis. newest is the later of the first two.
func (e *examination) readRoot() (root, newest *chain.Header, err error) {
	stored, err := store.ReadLatestHeader(e.home.DataDirectory)
	if err != nil {
		return nil, nil, fmt.Errorf("read the newest round: %w", err)
	}
	trusted := &chain.Header{}
	if e.home.CheckpointFile != "" {
		checkpoint, err := client.LoadCheckpoint(e.home.CheckpointFile, e.home.Genesis, math.MaxInt64, time.Now())
		if err != nil {
			return nil, nil, fmt.Errorf("checkpoint: %w", err)
		}
		trusted = &checkpoint.Header
	}

	switch {
	case stored == nil:
		return trusted, trusted, nil
	case trusted.Height > stored.Height:
		return stored, trusted, nil
	}
	return stored, stored, nil
}

// findAwaitedHeight returns the height of the checkpoint if the store is empty, or 0.
func (e *examination) findAwaitedHeight() uint64 {
	if stored, err := store.ReadLatestHeader(e.home.DataDirectory); err != nil || stored != nil {
		return 0
	}
	root, _, err := e.readRoot()
	if err != nil {
		return 0
	}
	return root.Height
}

// checkRoot returns the error with which the node would refuse its root of trust.
func (e *examination) checkRoot() error {
	_, newest, err := e.readRoot()
	if err != nil {
		return err
	}
	if err := client.CheckRootAge(e.home.Genesis, newest, client.DefaultMaxCheckpointAge, time.Now()); err != nil {
		return fmt.Errorf("%w; name that file as checkpoint in config.toml", err)
	}
	return nil
}

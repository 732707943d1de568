package gateway

import (
	"errors"
	"fmt"
	"math"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
)

// loadCheckpoint reads the file, and fails if the stored chain contradicts it. Its age matters
// only while the store is behind it, so a service can keep the flag.
func (g *gateway) loadCheckpoint(path string) (err error) {
	if g.checkpoint, err = client.LoadCheckpoint(path, g.genesis, math.MaxInt64, g.now()); err != nil {
		return err
	}
	if g.store.LatestHeight() < g.checkpoint.Header.Height {
		if g.checkpoint, err = client.LoadCheckpoint(path, g.genesis, client.DefaultMaxCheckpointAge, g.now()); err != nil {
			return err
		}
	}
	// The tip shows a false handover, and the rounds at and after the checkpoint show a fork.
	for _, height := range []uint64{g.store.LatestHeight(), g.checkpoint.Header.Height, g.checkpoint.Header.Height + 2} {
		if round, readErr := g.store.RoundAtHeight(height); readErr == nil {
			err = errors.Join(err, g.checkAgainstCheckpoint(&round.Header))
		}
	}
	if err != nil {
		return fmt.Errorf("the stored chain contradicts checkpoint file %s: %w", path, err)
	}
	return nil
}

func (g *gateway) checkAgainstCheckpoint(header *chain.Header) error {
	if g.checkpoint != nil {
		if err := g.checkpoint.CheckHeader(header); err != nil {
			return fmt.Errorf("%w: %w", client.ErrUnverifiable, err)
		}
	}
	return nil
}

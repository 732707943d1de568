// Package checkpoint loads the --checkpoint file of a validator or a gateway.
package checkpoint

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/store"
)

// Load reads the SDK checkpoint at path, and fails if the stored chain contradicts it. Its age
// matters only while the store is behind it, so a service can keep the flag.
func Load(path string, genesis *chain.Genesis, rounds *store.Store, now time.Time) (*client.Checkpoint, error) {
	trusted, err := client.LoadCheckpoint(path, genesis, math.MaxInt64, now)
	if err == nil && rounds.LatestHeight() < trusted.Header.Height {
		trusted, err = client.LoadCheckpoint(path, genesis, client.DefaultMaxCheckpointAge, now)
	}
	if err != nil {
		return nil, err
	}
	// The tip shows a false handover, and the rounds at and after the checkpoint show a fork.
	for _, height := range []uint64{rounds.LatestHeight(), trusted.Header.Height, trusted.Header.Height + 2} {
		if round, readErr := rounds.RoundAtHeight(height); readErr == nil {
			err = errors.Join(err, CheckRounds(trusted, round))
		}
	}
	if err != nil {
		return nil, fmt.Errorf("the stored chain contradicts checkpoint file %s: %w", path, err)
	}
	return trusted, nil
}

// CheckRounds returns client.ErrUnverifiable if a round contradicts trusted, which may be nil.
func CheckRounds(trusted *client.Checkpoint, rounds ...*chain.Round) error {
	if trusted == nil {
		return nil
	}
	for _, round := range rounds {
		if err := trusted.CheckHeader(&round.Header); err != nil {
			return fmt.Errorf("%w: %w", client.ErrUnverifiable, err)
		}
	}
	return nil
}

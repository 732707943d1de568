// Package checkpoint loads the root of trust of a validator or a gateway.
package checkpoint

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/store"
)

// LoadRoot loads the checkpoint at path, or none if path is empty, and applies the SDK's age limit
// to the newest of that checkpoint, the stored chain and the genesis file. So a service can keep the flag.
func LoadRoot(
	path string, genesis *chain.Genesis, rounds *store.Store, now time.Time, isExpiredTrusted bool,
) (trusted *client.Checkpoint, err error) {
	if path != "" {
		trusted, err = loadFile(path, genesis, rounds, now)
	}
	if err == nil && !isExpiredTrusted {
		err = CheckAge(genesis, rounds.LatestHeader(), trusted, now)
	}
	if err != nil {
		return nil, err
	}
	return trusted, nil
}

// CheckAge returns client.ErrCheckpointExpired if long-retired keys could extend the stored header tip. trusted may be nil.
func CheckAge(genesis *chain.Genesis, tip *chain.Header, trusted *client.Checkpoint, now time.Time) error {
	root := tip
	if trusted != nil && trusted.Header.Height > tip.Height {
		if err := checkStoredCommittee(genesis, tip, trusted, now); err != nil {
			return err
		}
		root = &trusted.Header
	}
	if err := client.CheckRootAge(genesis, root, client.DefaultMaxCheckpointAge, now); err != nil {
		return fmt.Errorf("%w; name that file as checkpoint in config.toml or with --checkpoint, "+
			"or start with --trust-expired-checkpoint if you trust the nodes that this one follows", err)
	}
	return nil
}

// checkStoredCommittee applies the age limit to the retirement of the committee that extends tip. A store that
// is not empty catches up under that committee's keys, and trusted fixes only the handovers, not the rounds between them.
func checkStoredCommittee(genesis *chain.Genesis, tip *chain.Header, trusted *client.Checkpoint, now time.Time) error {
	index := slices.IndexFunc(trusted.Terms, func(term client.Term) bool { return term.FirstRound > tip.Round+1 })
	if tip.Height == 0 || index < 0 {
		return nil
	}
	age := now.Sub(time.UnixMilli(genesis.SampleTimeMs(trusted.Terms[index].FirstRound)))
	if age <= client.DefaultMaxCheckpointAge {
		return nil
	}
	return fmt.Errorf("%w: the stored chain ends at round %d, whose committee retired %s ago, and the limit is %s; "+
		"move the data directory away to start at the checkpoint, "+
		"or start with --trust-expired-checkpoint if you trust the nodes that this one follows",
		client.ErrCheckpointExpired, tip.Round, age.Round(time.Second), client.DefaultMaxCheckpointAge)
}

// loadFile fails if the stored chain contradicts the checkpoint at path.
func loadFile(path string, genesis *chain.Genesis, rounds *store.Store, now time.Time) (*client.Checkpoint, error) {
	trusted, err := client.LoadCheckpoint(path, genesis, math.MaxInt64, now)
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

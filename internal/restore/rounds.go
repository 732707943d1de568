package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/store"
)

// FetchRounds stores the verified rounds that each of urls has beyond the newest stored one, and
// returns the newest header. If some of urls fail, it returns both the header and their errors.
// isExpiredTrusted lifts the age limit of the newest stored round, or of the genesis file.
func FetchRounds(ctx context.Context, h *home.Home, urls []string, isExpiredTrusted bool, logger *slog.Logger) (*chain.Header, error) {
	rounds, err := openStore(h, logger)
	if err != nil {
		return nil, err
	}
	for _, url := range urls {
		if fetchErr := fetchRoundsFrom(ctx, rounds, client.Options{Genesis: h.Genesis, Endpoints: []string{url}, TrustExpiredCheckpoint: isExpiredTrusted}); fetchErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", url, fetchErr))
		}
	}
	return rounds.LatestHeader(), errors.Join(err, rounds.Close())
}

func fetchRoundsFrom(ctx context.Context, rounds *store.Store, options client.Options) error {
	// A subscription would retry forever, so the first failure ends it.
	streamCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	options.OnEndpointError = func(_ string, err error) { cancel(err) }
	source, err := client.New(options)
	if err != nil {
		return err
	}
	defer source.Close()
	status, err := source.GetStatus(ctx)
	if err != nil || status.LatestRound <= rounds.LatestHeader().Round {
		return err
	}
	subscription := source.SubscribeAfter(streamCtx, rounds.LatestHeader())
	defer subscription.Close()
	for rounds.LatestHeader().Round < status.LatestRound {
		snapshots, err := subscription.NextBatch(streamCtx)
		if err != nil {
			return cmp.Or(context.Cause(streamCtx), err)
		}
		if err := storeBatch(ctx, source, rounds, snapshots); err != nil {
			return err
		}
	}
	return nil
}

func storeBatch(ctx context.Context, source *client.Client, rounds *store.Store, snapshots []*client.Snapshot) error {
	batch := make([]*chain.Round, len(snapshots))
	for index, snapshot := range snapshots {
		batch[index] = snapshot.WireRound()
		for _, hash := range store.ListCommitteeHashes(&snapshot.Header) {
			if _, err := rounds.Committee(hash); err == nil {
				continue
			}
			committee, err := source.GetCommittee(ctx, hash)
			if err == nil {
				err = rounds.PutCommittee(committee)
			}
			if err != nil {
				return fmt.Errorf("committee %s of round %d: %w", hash, snapshot.Header.Round, err)
			}
		}
	}
	return rounds.Append(batch...)
}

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
	"github.com/pico-markets/oracle/internal/ingest"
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
			err = errors.Join(err, fmt.Errorf("%s: %w", url, cmp.Or(ingest.RecordProvenFork(rounds, fetchErr), fetchErr)))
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
	if err == nil {
		err = compareChains(ctx, rounds, options, status)
	}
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

// compareChains records a fork between the stored chain and the newest round that a node has in
// common with it, or one that the node holds. The stream shows neither if the node is not ahead.
func compareChains(ctx context.Context, rounds *store.Store, options client.Options, status *client.Status) error {
	number := min(status.LatestRound, rounds.LatestHeader().Round)
	if number < rounds.FirstRound() {
		return nil
	}
	// The store verifies the answer under its own committees, so the age of the genesis file does not matter.
	options.TrustExpiredCheckpoint, options.OnEndpointError = true, nil
	source, err := client.New(options)
	if err != nil {
		return err
	}
	defer source.Close()
	if status.ForkRound != 0 {
		if _, err := source.GetLatestRound(ctx); errors.Is(err, client.ErrFork) {
			return err
		}
	}
	snapshots, err := source.GetRounds(ctx, number, 1)
	if errors.Is(err, client.ErrPruned) {
		return nil
	} else if err != nil {
		return err
	}
	// Damage that hides the stored round must not prevent a restore.
	if err := rounds.RecordFork(snapshots[0].WireRound()); !errors.Is(err, store.ErrDamaged) {
		return err
	}
	return nil
}

func storeBatch(ctx context.Context, source *client.Client, rounds *store.Store, snapshots []*client.Snapshot) error {
	batch := ingest.ExtractRounds(snapshots)
	committees, err := ingest.FetchMissingCommittees(ctx, source, rounds, batch)
	if err != nil {
		return err
	}
	if err := ingest.StoreCommittees(rounds, committees); err != nil {
		return err
	}
	return rounds.Append(batch...)
}

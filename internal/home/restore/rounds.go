package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/store/checkpoint"
	"github.com/pico-markets/oracle/internal/store/ingest"
	"github.com/pico-markets/oracle/internal/support/httpclient"
)

// restorer fills the store of a stopped validator from one node at a time.
type restorer struct {
	store   *store.Store
	genesis *chain.Genesis
	// trusted is the home's checkpoint, or nil.
	trusted    *client.Checkpoint
	httpClient *http.Client
	logger     *slog.Logger
}

// FetchRounds repairs the stored rounds from urls, stores the verified rounds that follow them, and returns the
// newest header. It returns both the header and an error if some of urls fail, or if damage remains.
// isExpiredTrusted lifts the age limit of the root of trust.
func FetchRounds(ctx context.Context, h *home.Home, urls []string, isExpiredTrusted bool, logger *slog.Logger) (*chain.Header, error) {
	rounds, err := openStore(h, logger)
	if err != nil {
		return nil, err
	}
	transport := httpclient.NewTransport(httpclient.Options{Timeout: client.DefaultRequestTimeout, MaxIdleConnections: 1})
	defer transport.CloseIdleConnections()
	r := &restorer{store: rounds, genesis: h.Genesis, httpClient: httpclient.NewClient(transport), logger: logger}
	if r.trusted, err = checkpoint.LoadRoot(h.CheckpointFile, h.Genesis, rounds, time.Now(), isExpiredTrusted); err != nil {
		return nil, errors.Join(err, rounds.Close())
	}

	initialHeight := rounds.LatestHeight()
	err = r.repairRounds(ctx, urls)
	for _, url := range urls {
		if fetchErr := r.fetchNewRounds(ctx, url); fetchErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", url, cmp.Or(ingest.RecordProvenFork(rounds, fetchErr), fetchErr)))
		}
	}
	// A disk can accept writes that it cannot read back.
	if err == nil && rounds.LatestHeight() > initialHeight {
		err = r.repairRounds(ctx, urls)
	}
	if latest := rounds.LatestHeader(); r.trusted != nil && latest.Height < r.trusted.Header.Height {
		err = errors.Join(err, fmt.Errorf("the newest stored round is %d, and checkpoint file %s has round %d: add a URL that has it",
			latest.Round, h.CheckpointFile, r.trusted.Header.Round))
	}
	err = errors.Join(err, rounds.CheckDroppedTail(), r.fetchPendingCommittee(ctx, urls))
	return rounds.LatestHeader(), errors.Join(err, rounds.Close())
}

// fetchPendingCommittee stores the document without which the chain halts at the next handover. Validators ask only each other for it.
func (r *restorer) fetchPendingCommittee(ctx context.Context, urls []string) error {
	hash := r.store.LatestHeader().PendingCommitteeHash
	if _, err := r.store.Committee(hash); hash.IsZero() || err == nil {
		return nil
	}
	hedgeDelay := client.DefaultRequestTimeout
	err := r.fetchFromNodes(ctx, urls, hedgeDelay, func(ctx context.Context, _ ingest.Source, reader *client.Client) error {
		committee, err := reader.GetCommittee(ctx, hash)
		if err != nil {
			return err
		}
		return r.store.PutCommittee(committee)
	})
	if err != nil {
		return fmt.Errorf("the pending committee %s stays missing: %w", hash, err)
	}
	return nil
}

func (r *restorer) connectNode(url string, onError func(endpoint string, err error)) (ingest.Source, *client.Client, error) {
	// The root of trust is the stored chain or the checkpoint, whose age FetchRounds has checked.
	reader, err := client.New(client.Options{
		Genesis: r.genesis, Endpoints: []string{url}, HTTPClient: r.httpClient, TrustExpiredCheckpoint: true, OnEndpointError: onError,
	})
	return ingest.Source{BaseURL: url, HTTPClient: r.httpClient}, reader, err
}

// damagedRun identifies consecutive damaged rounds.
type damagedRun struct{ firstHeight, roundCount uint64 }

var errRepairIneffective = errors.New("it was written again and cannot be read back, so repair the disk first")

// repairRounds searches again after each pass that has repaired a run, because the store lists a bounded number of them.
func (r *restorer) repairRounds(ctx context.Context, urls []string) error {
	isRepaired := map[damagedRun]bool{}
	for {
		if err := r.store.FindDamage(ctx); err != nil {
			return err
		}
		heights := r.store.DamagedHeights()
		var failures []error
		for _, height := range heights {
			run, err := damagedRun{height, r.store.CountDamagedRounds(height)}, errRepairIneffective
			if !isRepaired[run] {
				err = r.repairRun(ctx, urls, height)
				isRepaired[run] = err == nil
			}
			if err != nil {
				failures = append(failures, fmt.Errorf("the round at height %d stays damaged: %w", height, err))
			}
		}
		if len(failures) == len(heights) {
			return errors.Join(failures...)
		}
	}
}

func (r *restorer) repairRun(ctx context.Context, urls []string, height uint64) error {
	hedgeDelay := ingest.GetRepairHedgeDelay(r.store, height)
	return r.fetchFromNodes(ctx, urls, hedgeDelay, func(ctx context.Context, source ingest.Source, reader *client.Client) error {
		return ingest.RepairRun(ctx, source, reader, r.store, height)
	})
}

// fetchFromNodes is ingest.FetchHedged with a connection to each of urls.
func (r *restorer) fetchFromNodes(
	ctx context.Context, urls []string, hedgeDelay time.Duration, fetch func(context.Context, ingest.Source, *client.Client) error,
) error {
	if len(urls) == 0 {
		return errors.New("there is no URL to fetch it from")
	}
	return ingest.FetchHedged(ctx, urls, hedgeDelay, func(ctx context.Context, url string) error {
		source, reader, err := r.connectNode(url, nil)
		if err == nil {
			err = errors.Join(fetch(ctx, source, reader), reader.Close())
		}
		if err != nil {
			return fmt.Errorf("%s: %w", url, err)
		}
		return nil
	})
}

func (r *restorer) fetchNewRounds(ctx context.Context, url string) error {
	// A subscription would retry forever, so the first failure ends it.
	streamCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	source, reader, err := r.connectNode(url, func(_ string, err error) { cancel(err) })
	if err != nil {
		return err
	}
	defer reader.Close()
	status, err := reader.GetStatus(ctx)
	if err != nil {
		return err
	}
	if err := r.startAtCheckpoint(ctx, source, reader); err != nil {
		return err
	}
	// If the comparison fails, later rounds that extend the stored chain still prove that the chains agree.
	comparisonErr := r.compareChains(ctx, source, status)
	if comparisonErr != nil && (errors.Is(comparisonErr, store.ErrFork) || status.LatestRound <= r.store.LatestHeader().Round) {
		return comparisonErr
	}
	if err := r.followRounds(streamCtx, reader, status.LatestRound); err != nil {
		return errors.Join(comparisonErr, cmp.Or(context.Cause(streamCtx), err))
	}

	if r.store.LatestHeight() == 0 {
		return nil
	}
	// The validator runs without them.
	if err := ingest.FetchEarlierHandovers(ctx, source, reader, r.store, r.trusted); err != nil {
		r.logger.Warn("cannot fetch the handovers before the checkpoint", "url", url, "error", err)
	}
	return nil
}

func (r *restorer) compareChains(ctx context.Context, source ingest.Source, status *client.Status) error {
	err := ingest.CompareChains(ctx, source, r.store, status)
	// Damage that hides the stored round must not prevent a restore.
	if ingest.IsPruned(err) || errors.Is(err, store.ErrDamaged) {
		return nil
	}
	return err
}

// startAtCheckpoint gives an empty store the checkpoint's round, or its successor if the node starts there.
func (r *restorer) startAtCheckpoint(ctx context.Context, source ingest.Source, reader *client.Client) error {
	if r.store.LatestHeight() > 0 || r.trusted == nil || r.trusted.Header.Height == 0 {
		return nil
	}
	first, err := ingest.FetchCheckpointRound(ctx, source, reader, &r.trusted.Header)
	if err != nil {
		return err
	}
	if err := r.storeCommittees(ctx, reader, []*chain.Round{first}); err != nil {
		return err
	}
	return r.store.StartAt(first)
}

func (r *restorer) followRounds(ctx context.Context, reader *client.Client, lastRound uint64) error {
	if lastRound <= r.store.LatestHeader().Round {
		return nil
	}
	subscription := reader.SubscribeAfter(ctx, r.store.LatestHeader())
	defer subscription.Close()
	for r.store.LatestHeader().Round < lastRound {
		snapshots, err := subscription.NextBatch(ctx)
		if err != nil {
			return err
		}
		rounds := ingest.ExtractRounds(snapshots)
		if err := checkpoint.CheckRounds(r.trusted, rounds...); err != nil {
			return err
		}
		if err := r.storeCommittees(ctx, reader, rounds); err != nil {
			return err
		}
		if err := r.store.Append(rounds...); err != nil {
			return err
		}
	}
	return nil
}

func (r *restorer) storeCommittees(ctx context.Context, reader *client.Client, rounds []*chain.Round) error {
	committees, err := ingest.FetchMissingCommittees(ctx, reader, r.store, rounds)
	if err != nil {
		return err
	}
	return ingest.StoreCommittees(r.store, committees)
}

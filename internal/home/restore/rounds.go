package restore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/store"
)

// restorer fills the store of a stopped validator.
type restorer struct {
	store   *store.Store
	syncer  *historysync.Syncer
	sources []historysync.HTTPSource
}

// FetchRounds repairs the stored rounds from urls, stores the verified rounds that follow them, and returns the
// newest header. It returns both the header and an error if some of urls fail, or if damage remains.
// isExpiredTrusted lifts the age limit of the root of trust.
func FetchRounds(ctx context.Context, h *home.Home, urls []string, isExpiredTrusted bool, logger *slog.Logger) (*chain.Header, error) {
	r := new(restorer)
	var sources []historysync.Source
	for _, url := range urls {
		client, err := apiclient.New(url, apiclient.Options{})
		if err != nil {
			return nil, err
		}
		source := historysync.HTTPSource{Client: client}
		r.sources, sources = append(r.sources, source), append(sources, source)
	}
	defer r.closeConnections()
	rounds, err := openStore(h, logger)
	if err != nil {
		return nil, err
	}
	root, err := historysync.LoadRoot(h.CheckpointFile, h.Genesis, rounds, time.Now, isExpiredTrusted)
	if err != nil {
		return nil, errors.Join(err, rounds.Close())
	}
	r.store, r.syncer = rounds, historysync.New(historysync.Options{
		Store: rounds, Root: root, Logger: logger, ListSources: func() []historysync.Source { return sources }, IsValidator: true,
	})

	err = r.fetchAllRounds(ctx)
	// The validator runs without these, and asks its peers for them.
	if missing := errors.Join(r.syncer.BackfillHandovers(ctx), r.syncer.BackfillLeaves(ctx)); missing != nil {
		logger.Warn("cannot fetch the handovers or history leaves before the checkpoint", "error", missing)
	}
	if latest, trusted := rounds.LatestHeader(), &root.Checkpoint.Header; latest.Round < trusted.Round {
		err = errors.Join(err, fmt.Errorf("the newest stored round is %d, and checkpoint file %s has round %d: add a URL that has it",
			latest.Round, h.CheckpointFile, trusted.Round))
	}
	err = errors.Join(err, rounds.CheckDroppedTail(), r.syncer.FetchPendingCommittee(ctx))
	return rounds.LatestHeader(), errors.Join(err, rounds.Close())
}

func (r *restorer) closeConnections() {
	for _, source := range r.sources {
		source.CloseIdleConnections()
	}
}

// fetchAllRounds repairs first, so that damage hides no fork, and again last, because a disk can accept writes that it cannot read back.
func (r *restorer) fetchAllRounds(ctx context.Context) (failures error) {
	initialHash, repairErr := r.store.LatestHeader().Hash(), r.repairRounds(ctx)
	for _, source := range r.sources {
		if err := r.fetchNewRounds(ctx, source); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", source.Name(), err))
		}
	}
	if r.store.LatestHeader().Hash() != initialHash {
		repairErr = r.repairRounds(ctx)
	}
	for _, source := range r.sources {
		r.syncer.FetchBaseCertificates(ctx, source)
	}
	return errors.Join(repairErr, failures)
}

// repairRounds searches again after each pass that has changed the gaps, because the store lists a bounded number of them.
func (r *restorer) repairRounds(ctx context.Context) (failures error) {
	for previous := []store.Gap(nil); ; {
		if err := r.store.FindDamage(ctx); err != nil {
			return err
		}
		gaps := r.store.ListGaps()
		if !slices.Equal(gaps, previous) {
			previous, failures = gaps, r.syncer.BackfillRounds(ctx)
			continue
		}
		if index := slices.IndexFunc(gaps, func(gap store.Gap) bool { return gap.IsDamaged }); index >= 0 && failures == nil {
			return historysync.NewGapError(gaps[index], historysync.ErrWriteIneffective)
		}
		return failures
	}
}

func (r *restorer) fetchNewRounds(ctx context.Context, source historysync.HTTPSource) error {
	status, err := source.FetchStatus(ctx, r.store.LatestHeader().NetworkID)
	if err != nil {
		return err
	}
	if err := r.syncer.Bootstrap(ctx, source); err != nil {
		return err
	}
	err = r.syncer.CompareChains(ctx, source, status)
	switch {
	case errors.Is(err, store.ErrFork):
		return err
	case errors.Is(err, trust.ErrPruned) || errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrMissing):
		// A round that either node lacks must not prevent a restore.
		err = nil
	}
	if status.LatestRound <= r.store.LatestHeader().Round {
		return err
	}
	// If the comparison has failed, later rounds that extend the stored chain still prove that the chains agree.
	catchUpErr := r.syncer.CatchUp(ctx, source, status.LatestRound)
	if catchUpErr != nil && !errors.Is(catchUpErr, historysync.ErrDroppedBranch) {
		return errors.Join(err, catchUpErr)
	}
	return nil
}

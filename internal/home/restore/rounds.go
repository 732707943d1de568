package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/store"
)

// progressInterval separates the log lines of a long fetch.
const progressInterval = 5 * time.Second

// restorer fills the store of a stopped validator.
type restorer struct {
	store   *store.Store
	syncer  *historysync.Syncer
	sources []historysync.HTTPSource
}

// incompleteSource lacks the successor of the newest stored round. nextRound is the result of getNextHeldRound.
type incompleteSource struct {
	historysync.HTTPSource
	nextRound uint64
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
	progress := rate.Sometimes{Interval: progressInterval}
	progress.Do(func() {}) // A short restore logs nothing.
	logProgress := func() {
		progress.Do(func() {
			logger.Info("fetching rounds", "latest_round", rounds.LatestHeader().Round, "gap_count", len(rounds.ListGaps()))
		})
	}
	r.store, r.syncer = rounds, historysync.New(historysync.Options{
		OnDelivery: func(historysync.Source, int) { logProgress() }, OnHistoryChange: logProgress,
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
	err = errors.Join(err, rounds.CheckDroppedTail(), r.syncer.FetchPendingCommittee(ctx), r.checkFormat1History(ctx))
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
	// A source that lacks the next round waits until the others, which may have that round, are exhausted.
	var incomplete []incompleteSource
	for _, source := range r.sources {
		switch err := r.fetchNewRounds(ctx, source); {
		case historysync.IsAbsent(err):
			incomplete = append(incomplete, incompleteSource{source, getNextHeldRound(err)})
		case err != nil:
			failures = errors.Join(failures, fmt.Errorf("%s: %w", source.Name(), err))
		}
	}
	slices.SortStableFunc(incomplete, func(a, b incompleteSource) int { return cmp.Compare(a.nextRound, b.nextRound) })
	for _, source := range incomplete {
		if err := r.fetchRoundsAcrossGaps(ctx, source.HTTPSource); err != nil {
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

// fetchRoundsAcrossGaps is fetchNewRounds, but continues after each run of rounds that source lacks.
func (r *restorer) fetchRoundsAcrossGaps(ctx context.Context, source historysync.HTTPSource) error {
	status, err := source.FetchStatus(ctx, r.store.LatestHeader().NetworkID)
	if err != nil {
		return err
	}
	// An empty store starts only at its checkpoint, if it has one.
	if err = r.fetchNewRounds(ctx, source); r.syncer.NeedsBootstrap() {
		return err
	}
	for ; historysync.IsAbsent(err); err = r.syncer.CatchUp(ctx, source, status.LatestRound) {
		tipHeight := r.store.LatestHeight()
		// The round after the gap is no target if it lacks its own certificate. The backfill then fetches it.
		for _, number := range []uint64{min(getNextHeldRound(err), status.LatestRound), status.LatestRound} {
			if r.store.LatestHeight() != tipHeight {
				break
			}
			if jumpErr := r.syncer.JumpOverGap(ctx, source, number); jumpErr != nil && number == status.LatestRound {
				return errors.Join(err, jumpErr)
			}
		}
		if r.store.LatestHeight() == tipHeight {
			return err
		}
	}
	return err
}

// getNextHeldRound returns the round at which a node's history continues after it has refused a read with err, or the
// highest number if it names none.
func getNextHeldRound(err error) uint64 {
	if refusal, isRefusal := errors.AsType[*schema.Error](err); isRefusal && refusal.NextRound != 0 {
		return refusal.NextRound
	}
	return math.MaxUint64
}

// checkFormat1History reads everything that the first round of format 2 needs from the store. After that round, it does nothing.
func (r *restorer) checkFormat1History(ctx context.Context) error {
	if r.store.LatestHeight() == 0 || r.store.LatestHeader().FormatVersion != chain.Format1 {
		return nil
	}
	if _, err := r.store.LoadTip(ctx); err != nil {
		return fmt.Errorf("this validator cannot sign the first round of format 2, so do not switch the protocol yet: %w", err)
	}
	return nil
}

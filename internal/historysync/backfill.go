package historysync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

const (
	// firstHeight is that of a network's first round.
	firstHeight = 2
	// A backfill that has failed for warningDelay is logged once per warningInterval.
	warningDelay    = 2 * time.Second
	warningInterval = time.Minute
)

// ErrWriteIneffective is the cause of a loss that persists after its repair.
var ErrWriteIneffective = errors.New("it was written again and cannot be read back, so repair the disk first")

// RunBackfill fetches missing and damaged history until ctx ends. It is the receiver of the store's DamageFound.
func (s *Syncer) RunBackfill(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	// Each kind has its own task, so that data which no source has delays no other.
	var signals []wakeup.Signal
	known := s.getTipState()
	fetches := []func(context.Context) error{
		s.BackfillLeaves, s.BackfillHandovers, s.BackfillRestarts, s.BackfillRounds, s.searchBaseCertificates,
	}
	if s.options.IsValidator {
		fetches = append(fetches, s.newTranscriptRepair())
	}
	for _, fetch := range fetches {
		signal := wakeup.New()
		signals = append(signals, signal)
		tasks.Go(func() { s.repeatBackfill(ctx, signal, fetch) })
	}
	for {
		changed := s.store.Changed()
		if current := s.getTipState(); current != known {
			known = current
			s.workFound.Notify()
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
			continue
		case <-s.workFound:
		case <-s.store.DamageFound():
			s.options.OnHistoryChange()
		}
		for _, signal := range signals {
			signal.Notify()
		}
	}
}

// tipState changes when an append can have given the backfill work: the first history root makes missing leaves verifiable,
// and a restart or a handover can follow an uncertified base.
type tipState struct {
	formatVersion uint16
	incarnation   uint64
	committeeHash chain.Hash
}

func (s *Syncer) getTipState() tipState {
	tip := s.getStoredTip()
	return tipState{tip.FormatVersion, max(tip.Incarnation, tip.Certificate.Incarnation), tip.NextCommitteeHash}
}

func (s *Syncer) repeatBackfill(ctx context.Context, signal wakeup.Signal, fetch func(context.Context) error) {
	warning := rate.Sometimes{Interval: warningInterval}
	var failingSince time.Time
	RunWithRetries(ctx, func() <-chan struct{} { return signal }, func() bool {
		err := fetch(ctx)
		// The backoff is for data that no source has. An overload says nothing about that, and can end at any moment.
		if isOverload(err) && ctxtime.Sleep(ctx, overloadDelay) {
			signal.Notify()
		}
		switch {
		case err == nil:
			failingSince = time.Time{}
		case failingSince.IsZero():
			failingSince = time.Now()
		case time.Since(failingSince) >= warningDelay && ctx.Err() == nil && !errors.Is(err, chain.ErrUncertified):
			warning.Do(func() {
				s.options.Logger.Warn("cannot fetch missing or damaged history, retrying", "error", fmt.Sprintf("%.2000v", err))
			})
		}
		return err == nil
	})
}

// BackfillLeaves fetches the missing leaves of the history tree, newest first.
func (s *Syncer) BackfillLeaves(ctx context.Context) error {
	for previousEnd := uint64(0); ; {
		start, end := s.store.FindMissingHistory()
		if end == 0 {
			return nil
		}
		err := ErrWriteIneffective
		if end != previousEnd {
			err = s.leafRanking.FetchFromAny(ctx, s.options.ListSources(), func(ctx context.Context, source Source) (int, error) {
				window, err := source.FetchLeaves(ctx, end, int(min(end-start, chain.MaxWindowLeaves)))
				if err != nil || len(window.Leaves) == 0 {
					return 0, cmp.Or(err, trust.NewUnverifiableError("the history window has no leaf"))
				}
				return len(window.Leaves), s.store.PutHistoryWindow(end, *window)
			})
		}
		if err != nil {
			return fmt.Errorf("the history leaves before index %d stay missing: %w", end, err)
		}
		previousEnd = end
	}
}

// BackfillHandovers fetches the handovers of the rounds that the store lacks, with their committees, newest first.
func (s *Syncer) BackfillHandovers(ctx context.Context) error {
	for previousHash := (chain.Hash{}); s.store.LatestHeight() > 0; {
		next, err := s.store.FindCommitteeWithoutHandover()
		if next == nil {
			return err
		}
		err = ErrWriteIneffective
		if next.Hash() != previousHash {
			err = s.handoverRanking.FetchFromAny(ctx, s.options.ListSources(), func(ctx context.Context, source Source) (int, error) {
				return 1, s.fetchHandoverTo(ctx, source, next)
			})
		}
		if err != nil {
			return fmt.Errorf("the handover to committee %s stays missing: %w", next.Hash(), err)
		}
		previousHash = next.Hash()
	}
	return nil
}

func (s *Syncer) fetchHandoverTo(ctx context.Context, source Source, next *chain.Committee) error {
	handovers, err := source.FetchHandovers(ctx, next.PreviousHash, 1)
	if err != nil || len(handovers) == 0 {
		return cmp.Or(err, trust.ErrNotPublished)
	}
	if err := s.root.checkHeader(&handovers[0].Header); err != nil {
		return err
	}
	previous, err := s.loadCommittee(ctx, source, next.PreviousHash)
	if err != nil {
		return err
	}
	return s.store.PutHandover(&handovers[0], previous, next)
}

// BackfillRounds fills the store's gaps and replaces its damaged rounds, as far as the sources allow. It returns why the others remain.
func (s *Syncer) BackfillRounds(ctx context.Context) error {
	// A gap that is listed again after its page was stored has the error ErrWriteIneffective.
	failures := map[store.Gap]error{}
	pages := prefetcher{pageSize: s.computePageSize()}
	defer pages.cancelFetch()
	for ctx.Err() == nil {
		gaps := s.listRequiredGaps()
		maps.DeleteFunc(failures, func(gap store.Gap, _ error) bool { return !slices.Contains(gaps, gap) })
		untried := slices.DeleteFunc(slices.Clone(gaps), func(gap store.Gap) bool { return failures[gap] != nil })
		if len(untried) == 0 {
			return joinGapErrors(gaps, failures)
		}
		// The shortest goes first, so that a long backfill delays no repair.
		gap := slices.MinFunc(untried, func(a, b store.Gap) int { return cmp.Compare(countRounds(a), countRounds(b)) })
		failures[gap] = cmp.Or(s.fillPage(ctx, gap, &pages), ErrWriteIneffective)
	}
	return ctx.Err()
}

// computePageSize returns the number of rounds like the newest one that fit in one response.
func (s *Syncer) computePageSize() uint64 {
	pairCount := len(s.root.genesis.Committee.Pairs)
	if latest := s.store.Latest(); latest != nil {
		pairCount = len(latest.Results)
	}
	return uint64(min(PageSize, maxPageResults/pairCount))
}

func joinGapErrors(gaps []store.Gap, failures map[store.Gap]error) (joined error) {
	for _, gap := range gaps {
		joined = errors.Join(joined, NewGapError(gap, failures[gap]))
	}
	return joined
}

// NewGapError returns the error for a gap that remains because of cause.
func NewGapError(gap store.Gap, cause error) error {
	if gap.IsDamaged {
		return fmt.Errorf("the round at height %d stays damaged: %w", gap.FirstHeight, cause)
	}
	return fmt.Errorf("the %d rounds up to round %d stay missing: %w", countRounds(gap), gap.LastRound, cause)
}

func countRounds(gap store.Gap) uint64 { return (gap.LastHeight-gap.FirstHeight)/2 + 1 }

// listRequiredGaps omits the rounds before the checkpoint, unless Options.IsValidator applies.
func (s *Syncer) listRequiredGaps() []store.Gap {
	needsAllRounds := s.options.IsValidator && s.store.LatestHeader().FormatVersion == chain.Format1
	return slices.DeleteFunc(s.store.ListGaps(), func(gap store.Gap) bool {
		return gap.FirstHeight == firstHeight && !gap.IsDamaged && !needsAllRounds
	})
}

// fillPage stores rounds at the end of gap, where its successor authenticates them by hash. If no source
// has the last round, it stores rounds at the start, which the history leaves authenticate.
func (s *Syncer) fillPage(ctx context.Context, gap store.Gap, pages *prefetcher) error {
	limit := int(min(countRounds(gap), pages.pageSize))
	err := s.storePage(ctx, func(ctx context.Context, source Source) ([]*chain.Round, error) {
		return pages.fetchLastPage(ctx, source, gap)
	})
	if err == nil || limit == 1 {
		return err
	}
	first := Position{firstHeight, 1}
	if gap.FirstHeight > firstHeight {
		parent, readErr := s.store.RoundAtHeight(gap.FirstHeight - 2)
		if readErr != nil {
			return err
		}
		first = getNextPosition(&parent.Header)
	}
	fetchFirstRounds := func(ctx context.Context, source Source) ([]*chain.Round, error) {
		return source.FetchRounds(ctx, first, limit)
	}
	if s.storePage(ctx, fetchFirstRounds) == nil {
		return nil
	}
	return err
}

func (s *Syncer) storePage(ctx context.Context, fetch func(context.Context, Source) ([]*chain.Round, error)) error {
	return s.roundRanking.FetchFromAny(ctx, s.options.ListSources(), func(ctx context.Context, source Source) (int, error) {
		rounds, err := fetch(ctx, source)
		if err != nil {
			return 0, err
		}
		// Unverified rounds could name any number of large documents, so each term is stored before the next one's are fetched.
		for end := len(rounds); end > 0; {
			start := end - 1
			for start > 0 && !rounds[start-1].Header.IsHandover() {
				start--
			}
			if err := s.backfillTerm(ctx, source, rounds[start:end]); err != nil {
				return 0, err
			}
			s.options.OnHistoryChange()
			end = start
		}
		return len(rounds), nil
	})
}

// backfillTerm passes the unverified rounds of one term to the store, with the documents that it lacks.
func (s *Syncer) backfillTerm(ctx context.Context, source Source, rounds []*chain.Round) error {
	var committees []*chain.Committee
	for _, hash := range store.ListCommitteeHashes(&rounds[len(rounds)-1].Header) {
		if _, err := s.store.Committee(hash); err == nil {
			continue
		}
		committee, err := source.FetchCommittee(ctx, hash)
		if err != nil {
			return fmt.Errorf("committee %s: %w", hash, err)
		}
		committees = append(committees, committee)
	}
	return s.store.Backfill(rounds, committees...)
}

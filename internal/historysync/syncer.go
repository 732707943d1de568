package historysync

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

// ErrStoreWrite is wrapped by the error of a failed write of the newest rounds. No source has caused it.
var ErrStoreWrite = errors.New("write to the store")

// Options configure a Syncer.
type Options struct {
	Store  *store.Store
	Root   *Root
	Logger *slog.Logger
	// ListSources returns the nodes that a backfill may ask now.
	ListSources func() []Source
	// IsValidator makes the backfill include the rounds before the checkpoint while the newest round has format 1,
	// because the first header of format 2 is computed from all of them.
	IsValidator bool
	// OnDelivery, if set, precedes each write that moves the newest round. Its calls do not overlap.
	OnDelivery func(source Source, roundCount int)
	// OnHistoryChange, if set, follows each report of damage and each backfill that has stored rounds.
	OnHistoryChange func()
	// OnFailure is that of each Ranking.
	OnFailure func(Source, error)
}

// Syncer fills one store. It is safe for concurrent use.
type Syncer struct {
	options Options
	store   *store.Store
	root    *Root
	// tipMutex makes a truncation and the write that follows it one step, so that no source can append the dropped branch again.
	tipMutex  sync.Mutex
	workFound wakeup.Signal

	shownHandovers handoverCache
	// checkpointMissedAt is when a source first lacked the round of the checkpoint, or nil.
	checkpointMissedAt atomic.Pointer[time.Time]

	roundRanking, leafRanking, handoverRanking, committeeRanking Ranking[Source]
}

// New returns a Syncer that runs nothing yet.
func New(options Options) *Syncer {
	if options.OnDelivery == nil {
		options.OnDelivery = func(Source, int) {}
	}
	if options.OnHistoryChange == nil {
		options.OnHistoryChange = func() {}
	}
	s := &Syncer{options: options, store: options.Store, root: options.Root, workFound: wakeup.New()}
	for _, ranking := range []*Ranking[Source]{&s.roundRanking, &s.leafRanking, &s.handoverRanking, &s.committeeRanking} {
		ranking.OnFailure = options.OnFailure
	}
	return s
}

// loadCommittee returns the document with hash, which a verified header names. It fetches and stores one that the store lacks.
func (s *Syncer) loadCommittee(ctx context.Context, source Source, hash chain.Hash) (*chain.Committee, error) {
	if committee, err := s.store.Committee(hash); err == nil {
		return committee, nil
	}
	committee, err := source.FetchCommittee(ctx, hash)
	if err != nil {
		return nil, fmt.Errorf("committee %s: %w", hash, err)
	}
	return committee, classifyWriteError(s.store.PutCommittee(committee))
}

// newCommitteeLoader binds loadCommittee to a source.
func (s *Syncer) newCommitteeLoader(ctx context.Context, source Source) func(chain.Hash) (*chain.Committee, error) {
	return func(hash chain.Hash) (*chain.Committee, error) { return s.loadCommittee(ctx, source, hash) }
}

// storeCommittees stores the documents that the store needs beside the round of the verified header.
func (s *Syncer) storeCommittees(ctx context.Context, source Source, header *chain.Header) error {
	if header.Height == 0 {
		return nil
	}
	for _, hash := range store.ListCommitteeHashes(header) {
		if _, err := s.loadCommittee(ctx, source, hash); err != nil {
			return err
		}
	}
	return nil
}

// FetchPendingCommittee stores the document that the newest round names as pending, if the store lacks it.
func (s *Syncer) FetchPendingCommittee(ctx context.Context) error {
	hash := s.store.LatestHeader().PendingCommitteeHash
	if hash.IsZero() {
		return nil
	}
	if _, err := s.store.Committee(hash); err == nil {
		return nil
	}
	err := s.committeeRanking.FetchFromAny(ctx, s.options.ListSources(), func(ctx context.Context, source Source) (int, error) {
		_, err := s.loadCommittee(ctx, source, hash)
		return 1, err
	})
	if err != nil {
		return fmt.Errorf("the pending committee %s stays missing: %w", hash, err)
	}
	return nil
}

// classifyWriteError tells the store's refusal of a source's data from a failure of the disk. It passes nil through.
func classifyWriteError(err error) error {
	if err == nil || errors.Is(err, store.ErrConflict) || errors.Is(err, store.ErrGap) || errors.Is(err, chain.ErrNotAncestor) {
		return trust.MarkUnverifiable(err)
	}
	return fmt.Errorf("%w: %w", ErrStoreWrite, err)
}

// classifyVerificationError marks err as unverifiable, unless the verification failed to load a committee.
func classifyVerificationError(err error) error {
	if errors.Is(err, trust.ErrUnavailable) || errors.Is(err, ErrStoreWrite) {
		return err
	}
	return trust.MarkUnverifiable(err)
}

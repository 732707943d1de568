package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/pico-markets/oracle/chain"
)

// tip is an immutable snapshot of the visible chain.
type tip struct {
	// record is the newest round. It is nil in an empty store.
	record *record
	// header is that of record, or the genesis header.
	header *chain.Header
	// certified is the newest round with its own certificate, or nil if that is not readable.
	certified *chain.Round
	// gaps are sorted, and precede record.
	gaps        []gap
	droppedTail droppedTail
	// replaced is closed when a newer tip is visible.
	replaced chan struct{}
}

func (t *tip) index() uint64 { return t.header.Height / 2 }

// publishTip makes next visible, and wakes the readers of Changed. It requires appendMutex.
func (s *Store) publishTip(next tip) {
	next.replaced = make(chan struct{})
	close(s.tip.Swap(&next).replaced)
}

// droppedTail describes the damaged records after the newest intact one. It is zero if there are none.
type droppedTail struct {
	lastIndex uint64
	// cause is syscall.EIO if that of any record is.
	cause error
}

// CheckDroppedTail returns ErrDroppedTail until appends have replaced the damaged rounds that Open found after the newest
// intact one. The error also matches syscall.EIO if they were unreadable, and so may be intact.
func (s *Store) CheckDroppedTail() error {
	dropped := s.tip.Load().droppedTail
	if height := s.LatestHeight(); height < 2*dropped.lastIndex {
		return fmt.Errorf("%w, from height %d to %d: %w", ErrDroppedTail, height+2, 2*dropped.lastIndex, dropped.cause)
	}
	return nil
}

// HasUnreadableTail reports whether a read error during Open hides rounds after the newest one.
func (s *Store) HasUnreadableTail() bool { return errors.Is(s.CheckDroppedTail(), syscall.EIO) }

// saveContradictedTail calls saveOtherBranch for the hidden rounds that have become readable, before the verified rounds
// of another branch overwrite them. The caller must not hold appendMutex.
func (s *Store) saveContradictedTail(rounds []*chain.Round) error {
	if !s.HasUnreadableTail() {
		return nil
	}
	for _, round := range rounds {
		if hidden, err := s.segments.readRecord(round.Header.Height / 2); err == nil && hidden.index() > s.tip.Load().index() {
			if err := s.saveOtherBranch(hidden.round, round); err != nil {
				return err
			}
		}
	}
	return nil
}

// loadTip selects the newest readable round. Later records stay on disk until catch-up overwrites them.
func (s *Store) loadTip() error {
	newest, dropped, err := s.segments.findNewestRecord(func(*chain.Header) bool { return true })
	if err != nil {
		return err
	}
	if newest != nil {
		if err := s.segments.rewriteTail(newest); err != nil {
			return err
		}
		if newest, err = s.segments.adoptHiddenRecords(newest, math.MaxUint64); err != nil {
			return err
		}
		if err := s.segments.fillGaps(); err != nil {
			s.options.Logger.Warn("cannot copy the rounds that a later file hides", "error", err)
		}
	}
	current := &tip{header: s.options.Genesis.Header(), replaced: make(chan struct{})}
	// No other goroutine runs yet, so current may still change.
	s.tip.Store(current)
	if newest != nil {
		current.record, current.header = s.applyCertificate(newest), &newest.round.Header
		current.gaps = s.reconcileGaps(newest.index())
		current.certified = s.findNewestCertified(current)
	}
	// Unreadable rounds may be intact, and then need their gaps at the next start.
	if !errors.Is(dropped.cause, syscall.EIO) {
		reconciled := *s.getManifest()
		reconciled.Gaps = current.gaps
		s.manifest.current.Store(&reconciled)
	}
	current.droppedTail = dropped
	if err := s.CheckDroppedTail(); err != nil {
		s.options.Logger.Warn("dropped the damaged tail of the round store", "height",
			current.header.Height, "dropped_rounds", dropped.lastIndex-current.header.Height/2, "error", dropped.cause)
	}

	err = s.CheckLatestCommittees()
	if isLost(err) {
		s.reportDamage(newest.index(), err)
		return nil
	}
	return err
}

// ReadLatestHeader returns the header of the newest intact round in dataDirectory, or nil if there is none.
// It takes no lock and changes no file, so a node may start meanwhile.
func ReadLatestHeader(dataDirectory string) (*chain.Header, error) {
	return findNewestHeader(dataDirectory, func(*chain.Header) bool { return true })
}

// findNewestHeader is ReadLatestHeader for the headers that satisfy isUsable.
func findNewestHeader(dataDirectory string, isUsable func(*chain.Header) bool) (*chain.Header, error) {
	segments, err := openSegments(filepath.Join(dataDirectory, roundsDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return segments.findNewestHeader(isUsable)
}

func (s *segmentSet) findNewestHeader(isUsable func(*chain.Header) bool) (*chain.Header, error) {
	newest, dropped, err := s.findNewestRecord(isUsable)
	if newest == nil && err == nil && errors.Is(dropped.cause, syscall.EIO) {
		err = fmt.Errorf("no round in %s is readable: %w", s.directory, dropped.cause)
	}
	if newest == nil {
		return nil, err
	}
	if errors.Is(dropped.cause, syscall.EIO) {
		return nil, fmt.Errorf("a round after round %d in %s is unreadable: %w", newest.round.Header.Round, s.directory, dropped.cause)
	}
	for hidden := range s.iterateHiddenRecords(newest) {
		if isUsable(&hidden.round.Header) {
			newest = hidden
		}
	}
	return &newest.round.Header, nil
}

// findNewestRecord returns the newest intact record that satisfies isUsable. A store without one is empty
// only if the cause of dropped is no I/O error.
func (s *segmentSet) findNewestRecord(isUsable func(*chain.Header) bool) (newest *record, dropped droppedTail, err error) {
	search := func(run indexRange) {
		for index := run.Last; index >= run.First && err == nil && (newest == nil || index > newest.index()); index-- {
			switch stored, readErr := s.readRecord(index); {
			case readErr == nil && isUsable(&stored.round.Header):
				newest = stored
			case readErr == nil:
			case !isLost(readErr) || errors.Is(readErr, errOtherNetwork):
				err = readErr
			case dropped.cause == nil || errors.Is(readErr, syscall.EIO):
				dropped = droppedTail{max(dropped.lastIndex, index), readErr}
			}
		}
	}
	endIndex := uint64(math.MaxUint64)
	for _, source := range slices.Backward(*s.sorted.Load()) {
		if newest != nil || err != nil {
			break
		}
		var span indexRange
		if span, err = s.getSpan(source); err == nil && !span.isEmpty() {
			err = s.syncTail(source, span)
		}
		search(span.intersect(indexRange{1, endIndex - 1}))
		endIndex = source.firstIndex
	}
	// An archive is last after a crash during Truncate, or the loss of the later files.
	for _, span := range slices.Backward(*s.archives.Load()) {
		if newest == nil || newest.index() < span.Last {
			archived, _ := s.getArchivedRange(span) // search finds the error again.
			search(cmp.Or(archived, span))
		}
	}
	if err != nil {
		return nil, dropped, err
	}
	return newest, dropped, nil
}

// LoadTip returns the state that the next round depends on, with its history. If the newest round has format 1,
// that needs all earlier rounds, and the error wraps ErrHistoryMissing without them.
func (s *Store) LoadTip(ctx context.Context) (*chain.Tip, error) {
	current := s.tip.Load()
	if current.record == nil {
		return new(s.options.Genesis.Tip()), nil
	}
	committee, err := s.getResultCommittee(current.record.round)
	next, nextErr := s.Committee(current.header.NextCommitteeHash)
	if err := errors.Join(err, nextErr); err != nil {
		return nil, err
	}
	loaded := chain.NewTip(s.options.Genesis, current.record.round, committee, next)
	if !loaded.HasHistory() {
		if loaded.History, err = s.loadFormat1History(ctx, current, next); err != nil {
			return nil, fmt.Errorf("the history before round %d: %w", current.header.Round, err)
		}
	}
	return &loaded, nil
}

package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/store/archive"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	compactionInterval = time.Minute
	// A span is compacted once spanSize/spanLagDivisor later rounds are stored, so that reads of recent rounds stay cheap.
	spanLagDivisor = 16
	// compactionBurst is the work after which compaction pauses for as long, so it takes at most half a core.
	compactionBurst = 10 * time.Millisecond
)

// errPostponed means that the rounds of a span are incomplete or have changed, and that a later pass may succeed.
var errPostponed = fmt.Errorf("compaction is postponed: a round %w", ErrMissing)

var errBackupRunning = errors.New("a backup has locked the rounds directory")

// Compact removes the rounds and transcripts that are past their retention, and compresses the others, except the newest.
// The store calls it every minute. Before the first round of format 2 it leaves files that the earlier release can read.
//
// A backup holds a lock on the rounds directory, because it would miss the rounds that move to a new file after it has listed the
// directory. Compact changes files only under that lock, and otherwise leaves its work to a later call.
func (s *Store) Compact(ctx context.Context) error {
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	pacer := &compactionPacer{ctx: ctx, cancel: cancel, backupLock: flock.New(s.segments.directory, flock.SetFlag(os.O_RDONLY))}
	defer pacer.backupLock.Close()
	err := pacer.resume()
	if err == nil {
		err = s.runCompactionSteps(pacer)
	}
	if errors.Is(context.Cause(ctx), errBackupRunning) {
		s.options.Logger.Info("compaction waits for the end of a backup", "locked_directory", s.segments.directory)
		return nil
	}
	return err
}

func (s *Store) runCompactionSteps(pacer *compactionPacer) error {
	if s.LatestHeader().FormatVersion == chain.Format1 {
		return s.pruneTranscripts(pacer.ctx)
	}
	return errors.Join(s.pruneRounds(), s.pruneTranscripts(pacer.ctx), s.compactRounds(pacer), s.packTranscripts(pacer))
}

// compactionPacer holds backupLock except during its pauses, so a backup does not wait for the end of a long pass.
type compactionPacer struct {
	// ctx ends if backupLock cannot be taken.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	backupLock *flock.Flock
	resumedAt  time.Time
}

// pause sleeps after each compactionBurst, and returns the error of the context. After an error, the caller must change no file.
func (p *compactionPacer) pause() error {
	elapsed := time.Since(p.resumedAt)
	if elapsed < compactionBurst || p.ctx.Err() != nil {
		return context.Cause(p.ctx)
	}
	if err := p.backupLock.Unlock(); err != nil {
		p.cancel(err)
	}
	ctxtime.Sleep(p.ctx, min(elapsed, time.Second))
	return p.resume()
}

// resume takes backupLock, or else ends the context and returns its cause.
func (p *compactionPacer) resume() error {
	if isLocked, err := p.backupLock.TryLock(); !isLocked {
		p.cancel(cmp.Or(err, errBackupRunning))
	}
	p.resumedAt = time.Now()
	return context.Cause(p.ctx)
}

// compactRounds replaces each segment of old rounds with archives, and rewrites the archives whose metadata is damaged.
func (s *Store) compactRounds(pacer *compactionPacer) (failures error) {
	newestIndex, spanSize := s.tip.Load().index(), s.segments.spanSize
	lastIndex := (newestIndex - min(newestIndex, max(spanSize/spanLagDivisor, 1))) / spanSize * spanSize
	for _, source := range *s.segments.sorted.Load() {
		covered, err := s.segments.getSpan(source)
		if err == nil && max(covered.First, covered.Last) <= lastIndex {
			err = s.compactSegment(pacer, source, covered)
		}
		if failures = cmp.Or(failures, ignoreAbsence(err)); pacer.ctx.Err() != nil {
			return failures
		}
	}
	for _, span := range *s.segments.archives.Load() {
		if s.staleArchives.contains(span.First) && span.Last <= lastIndex {
			failures = cmp.Or(failures, ignoreAbsence(s.writeArchive(pacer, span)))
		}
	}
	return failures
}

// compactSegment removes source, whose indexes are covered, once archives on the disk hold all those rounds.
func (s *Store) compactSegment(pacer *compactionPacer, source segment, covered indexRange) error {
	revision := s.GetRevision()
	if s.hasAbsentRounds(covered) {
		return errPostponed
	}
	s.segments.caches.purge()
	for index := covered.First; index <= covered.Last; index = s.segments.getArchiveSpan(index).Last + 1 {
		span := s.segments.getArchiveSpan(index)
		err := s.checkArchivedCopies(pacer, source, span, covered)
		if errors.Is(err, ErrDamaged) {
			if err = s.writeArchive(pacer, span); err == nil {
				err = s.checkArchivedCopies(pacer, source, span, covered)
			}
		}
		if err != nil {
			return err
		}
	}

	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	if now, err := s.segments.getSpan(source); err != nil || now != covered || s.GetRevision() != revision {
		return cmp.Or(err, errPostponed)
	}
	return s.segments.removeSegment(source)
}

// hasAbsentRounds reports whether a gap or known damage overlaps run.
func (s *Store) hasAbsentRounds(run indexRange) bool {
	return slices.ContainsFunc(s.tip.Load().gaps, func(skipped gap) bool { return skipped.overlaps(run) }) ||
		slices.ContainsFunc(s.damage.list(), run.overlaps)
}

// checkArchivedCopies returns ErrDamaged unless the archive of span holds the chain's rounds at the indexes in covered.
// It saves what only source has: rounds of another branch, and the own certificates of bases.
func (s *Store) checkArchivedCopies(pacer *compactionPacer, source segment, span, covered indexRange) error {
	for run := span.intersect(covered); !run.isEmpty(); run.First++ {
		archived, err := s.segments.readArchivedRecord(span, run.First, wholeRecord)
		if err == nil {
			err = cmp.Or(pacer.pause(), s.checkLeaf(&archived.round.Header))
		}
		if err != nil {
			return err
		}
		switch plain, err := s.segments.readSegmentRecord(source, run.First, wholeRecord); {
		case err != nil && !isLost(err):
			return err
		case err != nil:
		case plain.round.Header.Hash() != archived.round.Header.Hash():
			if err := s.saveOtherBranch(plain.round, archived.round); err != nil {
				return err
			}
		case isBetterCertificate(&plain.round.Certificate, &s.applyCertificate(archived).round.Certificate):
			if err := s.saveCertificate(&plain.round.Header, &plain.round.Certificate); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeArchive durably replaces the archive of span. It needs every round of span, except those of a leading gap.
func (s *Store) writeArchive(pacer *compactionPacer, span indexRange) error {
	revision, current := s.GetRevision(), s.tip.Load()
	run := span.intersect(indexRange{current.getLeadingGap().Last + 1, span.Last})
	// An archive that reaches into a gap has rounds that this process does not serve, and the next one may.
	archived, err := s.segments.getArchivedRange(span)
	if run.isEmpty() || s.hasAbsentRounds(run) || err == nil && archived.First < run.First {
		return errPostponed
	}
	if err != nil && run != span && !isIrrecoverable(err) {
		return err
	}
	temporaryPath, err := s.prepareArchiveFile(func(target io.WriterAt) error { return s.encodeArchive(pacer, current, run, target) })
	if err != nil {
		return fmt.Errorf("compact the rounds from height %d: %w", 2*run.First, err)
	}

	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	if s.GetRevision() != revision {
		return cmp.Or(os.Remove(temporaryPath), errPostponed)
	}
	if err := s.files.commitFile(temporaryPath, s.segments.getArchivePath(span)); err != nil {
		return err
	}
	s.segments.setArchived(span, true)
	s.staleArchives.removeRange(span)
	return nil
}

func (s *Store) encodeArchive(pacer *compactionPacer, current *tip, run indexRange, target io.WriterAt) error {
	writer := archive.NewRoundWriter(target)
	for index := run.First; index <= run.Last; index++ {
		stored, err := s.getRecord(current, index)
		if err != nil {
			return err
		}
		committee, err := s.GetCommitteeOfRound(&stored.round.Header)
		if isLost(err) {
			return errPostponed
		}
		if err == nil {
			err = cmp.Or(writer.AddRound(stored.pack(), committee.Pairs), pacer.pause())
		}
		if err != nil {
			return err
		}
	}
	return writer.Finish()
}

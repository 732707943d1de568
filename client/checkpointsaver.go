package client

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// checkpointSaveInterval spaces the writes other than those of a handover, and the retries of a failed one.
const checkpointSaveInterval = time.Minute

// checkpointSaver writes the checkpoint file in the background. A lost write is harmless while the
// older checkpoint has not expired, so neither a failed nor a slow write stops a read.
type checkpointSaver struct {
	trust   *trustStore
	tasks   *backgroundTasks
	onError func(error)

	// mutex guards the fields below, and is not held during a write.
	mutex        sync.Mutex
	saved        *Checkpoint
	savedPending pendingState
	isWriting    bool
	isScheduled  bool
	// These describe the last write that was started. termCount is 0 while no file exists.
	startedAt time.Time
	termCount int
}

func newCheckpointSaver(trust *trustStore, tasks *backgroundTasks, onError func(error)) (*checkpointSaver, error) {
	if onError == nil {
		onError = func(err error) { slog.Warn("cannot save the oracle checkpoint, reads continue", "error", err) }
	}
	s := &checkpointSaver{trust: trust, tasks: tasks, onError: onError, saved: trust.current.Load(), savedPending: trust.exportPending()}
	switch {
	case s.saved.Header.Round > 0:
		s.termCount = len(s.saved.Terms)
	case trust.file.path != "":
		// A file that cannot be created is probably a wrong path. One that exists must not prevent a restart on a full disk.
		return s, trust.file.checkWritable()
	}
	return s, nil
}

// saveIfDue starts a write after a handover, and otherwise once per checkpointSaveInterval. It waits
// briefly for a write that creates the file or adds a handover, so that a short-lived process keeps that.
func (s *checkpointSaver) saveIfDue(ctx context.Context) {
	if s.trust.file.path == "" {
		return
	}
	isDue, hasNewTerm := s.beginWrite()
	if !isDue {
		s.scheduleWrite()
		return
	}

	done := s.tasks.start(func(ctx context.Context) {
		err := s.save(ctx)
		if err != nil && ctx.Err() == nil && !errors.Is(err, ErrFork) {
			s.onError(err)
		}
		s.mutex.Lock()
		s.isWriting = false
		s.mutex.Unlock()
	})
	if hasNewTerm {
		waitForTask(ctx, done, maxBackgroundWait)
	}
}

// scheduleWrite saves an unsaved checkpoint once that is due, because in a halt no round follows that would.
func (s *checkpointSaver) scheduleWrite() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isScheduled || s.trust.current.Load() == s.saved {
		return
	}
	s.isScheduled = true
	// The lower bound applies while a slow write is running.
	delay := max(checkpointSaveInterval-time.Since(s.startedAt), maxBackgroundWait)
	s.tasks.start(func(ctx context.Context) {
		isDue := ctxtime.Sleep(ctx, delay)
		s.mutex.Lock()
		s.isScheduled = false
		s.mutex.Unlock()
		if isDue {
			s.saveIfDue(ctx)
		}
	})
}

func (s *checkpointSaver) beginWrite() (isDue, hasNewTerm bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.trust.current.Load()
	hasNewTerm = len(current.Terms) > s.termCount
	if s.isWriting || current == s.saved || !hasNewTerm && time.Since(s.startedAt) < checkpointSaveInterval {
		return false, false
	}
	s.isWriting = true
	s.startedAt = time.Now()
	s.termCount = len(current.Terms)
	return true, hasNewTerm
}

// save writes the current checkpoint and the pending state, unless they are saved or a fork has stopped the client.
func (s *checkpointSaver) save(ctx context.Context) error {
	t := s.trust
	current, pending := t.current.Load(), t.exportPending()
	s.mutex.Lock()
	saved := s.saved
	isSaved := current == saved && reflect.DeepEqual(pending, s.savedPending)
	s.mutex.Unlock()
	if t.file.path == "" || isSaved || t.fork.Load() != nil {
		return nil
	}

	lock, err := t.file.acquireLock(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	isNewer, err := s.compareStored(current, saved)
	if err != nil {
		return err
	}
	// The checks come first, because the new checkpoint may be on another branch than their headers.
	err = t.file.updatePending(func(stored pendingState) pendingState {
		// An operator deletes the checkpoint of an abandoned branch, whose checks would repeat the alarm.
		if _, err := os.Stat(t.file.path); errors.Is(err, fs.ErrNotExist) {
			stored.Headers = nil
		}
		t.confirmRemovedChecks(stored)
		excess := t.importPending(stored, t.file.getPendingPath())
		pending = t.exportPending()
		return pendingState{Headers: slices.Concat(pending.Headers, excess), EarlyRound: pending.EarlyRound}
	})
	if err == nil && isNewer {
		err = t.file.save(current)
	}
	if err != nil {
		return err
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.saved, s.savedPending = current, pending
	return nil
}

// compareStored reports whether current is newer than the file, which another process may have replaced since saved was written.
func (s *checkpointSaver) compareStored(current, saved *Checkpoint) (isNewer bool, err error) {
	t := s.trust
	stored, err := readCheckpoint(t.file.path, t.genesis)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return true, nil
	case err != nil:
		return false, err
	case chain.CheckSameChain(&stored.Header, &current.Header) != nil:
		t.addStoredHeader(stored.getCertifiedHeader())
		return false, t.recordContradiction(stored.getCertifiedHeader(), current.getCertifiedHeader())
	case stored.Header.PreviousRound > current.Header.Round && current != saved:
		// The other process has not seen current, and may be on another branch.
		return false, t.postponedChecks.addHeader(current.getCertifiedHeader())
	case stored.Header.Round >= current.Header.Round:
		return false, nil
	case stored.Header.Round > saved.Header.Round && current.Header.CheckParent(&stored.Header) != nil:
		t.addStoredHeader(stored.getCertifiedHeader())
	}
	if err := stored.CheckHeader(&current.Header); err != nil {
		return false, newUnverifiableError("checkpoint file %s: %w", t.file.path, err)
	}
	return true, nil
}

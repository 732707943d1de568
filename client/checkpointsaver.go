package client

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"reflect"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/failover"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// checkpointSaveInterval spaces the writes other than those of a handover, and the retries of a failed one.
const checkpointSaveInterval = time.Minute

// checkpointSaver writes the checkpoint file in the background. A lost write is harmless while the
// older checkpoint has not expired, so neither a failed nor a slow write stops a read.
type checkpointSaver struct {
	client *Client

	// mutex guards the fields below, and is not held during a write.
	mutex       sync.Mutex
	saved       *Checkpoint
	isWriting   bool
	isScheduled bool
	// These describe the last write that was started. termCount is 0 while no file exists.
	startedAt  time.Time
	termCount  int
	truncation *TruncatedError
}

func newCheckpointSaver(c *Client) (*checkpointSaver, error) {
	s := &checkpointSaver{client: c, saved: c.trust.GetCheckpoint()}
	switch {
	case s.saved.Header.Round > 0:
		s.termCount = len(s.saved.Terms)
	case c.file.path != "":
		// A file that cannot be created is probably a wrong path. One that exists must not prevent a restart on a full disk.
		return s, c.file.checkWritable()
	}
	return s, nil
}

// saveIfDue starts a write after a handover or a truncation, and otherwise once per checkpointSaveInterval. It waits
// briefly for a write that creates the file or adds one of those, so that a short-lived process keeps that.
func (s *checkpointSaver) saveIfDue(ctx context.Context) {
	if s.client.file.path == "" {
		return
	}
	isDue, isUrgent := s.beginWrite()
	if !isDue {
		s.scheduleWrite()
		return
	}

	done := s.client.tasks.Start(func(ctx context.Context) {
		err := s.save(ctx)
		if err != nil && ctx.Err() == nil && !errors.Is(err, ErrFork) {
			s.client.options.OnCheckpointError(err)
		}
		s.mutex.Lock()
		s.isWriting = false
		s.mutex.Unlock()
	})
	if isUrgent {
		failover.WaitForTask(ctx, done, maxBackgroundWait)
	}
}

// scheduleWrite saves an unsaved checkpoint once that is due, because in a halt no round follows that would.
func (s *checkpointSaver) scheduleWrite() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isScheduled || s.client.trust.GetCheckpoint() == s.saved {
		return
	}
	s.isScheduled = true
	// The lower bound applies while a slow write is running.
	delay := max(checkpointSaveInterval-time.Since(s.startedAt), maxBackgroundWait)
	s.client.tasks.Start(func(ctx context.Context) {
		isDue := ctxtime.Sleep(ctx, delay)
		s.mutex.Lock()
		s.isScheduled = false
		s.mutex.Unlock()
		if isDue {
			s.saveIfDue(ctx)
		}
	})
}

func (s *checkpointSaver) beginWrite() (isDue, isUrgent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.client.trust.GetCheckpoint()
	isUrgent = len(current.Terms) > s.termCount || current.Truncation != s.truncation
	if s.isWriting || current == s.saved || !isUrgent && time.Since(s.startedAt) < checkpointSaveInterval {
		return false, false
	}
	s.isWriting = true
	s.startedAt = time.Now()
	s.termCount, s.truncation = len(current.Terms), current.Truncation
	return true, isUrgent
}

// save writes the current checkpoint, unless it is saved or a fork has stopped the client.
func (s *checkpointSaver) save(ctx context.Context) error {
	c := s.client
	s.mutex.Lock()
	saved := s.saved
	s.mutex.Unlock()
	if c.file.path == "" || c.trust.GetCheckpoint() == saved || c.trust.GetFork() != nil {
		return nil
	}
	if err := s.compareOtherWriter(ctx, saved); err != nil {
		return err
	}

	lock, err := c.file.acquireLock(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	current := c.trust.GetCheckpoint()
	if err := s.replaceOlderFile(*current); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.saved = current
	return nil
}

// compareOtherWriter returns the *ForkError if another process has replaced saved with a checkpoint of another branch,
// as far as the endpoints prove that within maxBackgroundWait. It also fails if ctx is canceled, as Close does before its own write.
func (s *checkpointSaver) compareOtherWriter(ctx context.Context, saved *Checkpoint) error {
	c := s.client
	stored, _ := readCheckpoint(c.file.path, c.genesis) // replaceOlderFile reports the error.
	if stored == nil || stored.Header.Hash() == saved.Header.Hash() {
		return nil
	}
	proofCtx, cancel := context.WithTimeout(ctx, maxBackgroundWait)
	defer cancel()
	endpoints, _ := c.pool.OrderEndpoints()
	fork := c.trust.FindFork(proofCtx, c.newSource(endpoints[0]), stored.GetCertifiedHeader())
	if errors.Is(ctx.Err(), context.Canceled) {
		return cmp.Or(fork, ctx.Err())
	}
	return fork
}

// replaceOlderFile requires the lock. It keeps a newer header of another process, and a truncation that this one has not seen.
func (s *checkpointSaver) replaceOlderFile(checkpoint Checkpoint) error {
	c := s.client
	stored, err := readCheckpoint(c.file.path, c.genesis)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if stored != nil {
		truncation, seen := checkpoint.Truncation, cmp.Or(c.lastTruncation.Load(), &TruncatedError{})
		if stored.Truncation != nil && stored.Truncation.Restart > seen.Restart {
			truncation = trust.MergeTruncations(truncation, stored.Truncation)
		}
		if stored.Header.Round > checkpoint.Header.Round {
			checkpoint = *stored
		}
		if checkpoint.Truncation = truncation; reflect.DeepEqual(&checkpoint, stored) {
			return nil
		}
	}
	return c.file.save(&checkpoint, c.trust.GetLoadedCommittee(checkpoint.Header.CommitteeHash))
}

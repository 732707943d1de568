package client

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/failover"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

// checkpointSaveInterval spaces the writes other than those of a handover, and the retries of a failed one.
const checkpointSaveInterval = time.Minute

// checkpointSaver writes the checkpoint file in the background. A lost write is harmless while the
// older checkpoint has not expired, so neither a failed nor a slow write stops a read.
type checkpointSaver struct {
	client         *Client
	writes, timers failover.RecurringTask
	// saved is the checkpoint of the last complete write, and attempted that of the last started one. Both begin as the root of trust.
	saved, attempted atomic.Pointer[Checkpoint]
}

func newCheckpointSaver(c *Client) (*checkpointSaver, error) {
	s, root := &checkpointSaver{client: c}, c.trust.GetCheckpoint()
	s.saved.Store(root)
	s.attempted.Store(root)
	if root.Header.Round == 0 && c.file.path != "" {
		// A file that cannot be created is probably a wrong path. One that exists must not prevent a restart on a full disk.
		return s, c.file.checkWritable()
	}
	return s, nil
}

func (s *checkpointSaver) needsWrite() bool {
	c := s.client
	return c.file.path != "" && c.trust.GetCheckpoint() != s.saved.Load() && c.trust.GetFork() == nil
}

// saveIfDue starts a write after a handover or a truncation, and otherwise once per checkpointSaveInterval. It waits
// briefly for a write that creates the file or adds one of those, so that a short-lived process keeps that.
func (s *checkpointSaver) saveIfDue(ctx context.Context) {
	if !s.needsWrite() {
		return
	}
	c, interval := s.client, checkpointSaveInterval
	current, attempted := c.trust.GetCheckpoint(), s.attempted.Load()
	if attempted.Header.Round == 0 || len(current.Terms) > len(attempted.Terms) || current.Truncation != attempted.Truncation {
		interval = 0
	}
	done, isStarted := s.writes.StartIfDue(c.tasks, time.Now(), interval, func(ctx context.Context) {
		s.attempted.Store(current)
		if err := s.save(ctx); err != nil && ctx.Err() == nil && !errors.Is(err, ErrFork) {
			c.options.OnCheckpointError(err)
		}
	})
	if isStarted && interval == 0 {
		failover.WaitForTask(ctx, done, maxBackgroundWait)
	}
	// In a halt, no round follows that would start the write once it is due.
	s.timers.StartIfDue(c.tasks, time.Now(), 0, func(ctx context.Context) {
		for ctxtime.Sleep(ctx, maxBackgroundWait) && s.needsWrite() {
			s.saveIfDue(ctx)
		}
	})
}

// save writes the current checkpoint, unless it is saved or a fork has stopped the client.
func (s *checkpointSaver) save(ctx context.Context) error {
	if !s.needsWrite() {
		return nil
	}
	truncation, err := s.compareOtherWriter(ctx)
	if err != nil {
		return err
	}
	lock, err := s.client.file.acquireLock(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	current := s.client.trust.GetCheckpoint()
	if err := s.replaceOlderFile(*current, truncation); err != nil {
		return err
	}
	s.saved.Store(current)
	return nil
}

// compareOtherWriter compares the checkpoint that another process has written. It returns the truncation between the two, and fails
// at a fork that the endpoints prove within maxBackgroundWait, or until they show whether a restart has dropped the earlier round.
// It also fails if ctx is canceled, as Close does before its own write.
func (s *checkpointSaver) compareOtherWriter(ctx context.Context) (*TruncatedError, error) {
	c := s.client
	stored, _ := readCheckpoint(c.file.path, c.genesis) // replaceOlderFile reports the error.
	if stored == nil || stored.Header.Hash() == s.saved.Load().Header.Hash() {
		return nil, nil
	}
	earlier, later := stored, c.trust.GetCheckpoint()
	endpoints, _ := c.pool.OrderEndpoints()
	proofCtx, cancel := context.WithTimeout(ctx, maxBackgroundWait)
	defer cancel()
	fork := c.trust.FindFork(proofCtx, source{endpoints[0], c, c.trust, true}, stored.GetCertifiedHeader())
	if fork != nil || errors.Is(ctx.Err(), context.Canceled) {
		return nil, cmp.Or(fork, ctx.Err())
	}
	if earlier.Header.Round > later.Header.Round {
		earlier, later = later, earlier
	}
	ctx, cancel = context.WithTimeout(ctx, c.options.RequestTimeout)
	defer cancel()
	return failover.Hedge(ctx, endpoints, 0, func(ctx context.Context, e *apiclient.Client) (*TruncatedError, error) {
		return c.trust.FindTruncation(ctx, c.newSource(e), &earlier.Header, later.GetCertifiedHeader())
	})
}

// replaceOlderFile requires the lock. It keeps a newer header of another process, and a truncation that this one has not seen.
func (s *checkpointSaver) replaceOlderFile(checkpoint Checkpoint, found *TruncatedError) error {
	c := s.client
	stored, err := readCheckpoint(c.file.path, c.genesis)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if checkpoint.UnconfirmedFrom = c.findUnconfirmedRound(); stored != nil {
		truncation, seen := checkpoint.Truncation, cmp.Or(c.lastTruncation.Load(), &TruncatedError{})
		if other := trust.MergeTruncations(stored.Truncation, found); other != nil && other.Restart > seen.Restart {
			truncation = trust.MergeTruncations(truncation, other)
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
